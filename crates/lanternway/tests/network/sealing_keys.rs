//! Servers replace their sealing keys, and clients keep the network file that they were shipped with.

use std::fs;

use lanternway_files::keyring::SEALING_KEY_FILE;
use lanternway_format::{Document, Seat};
use lanternway_testnet::Node;
use serde_json::{Value, json};

use crate::net::{Net, sleep_until};
use crate::support::{fail, run, succeed};

fn fetch(state: &str, server: &Node) -> String {
    format!(
        "fetch --network network.toml --state {state} --from {}",
        server.url
    )
}

fn wrong_keys(net: &Net) -> Value {
    succeed(net.dir(), "status --network network.toml")["wrong_sealing_keys"].clone()
}

/// Restarts the node, and waits until a list with its new key is in use.
fn restart(net: &mut Net, node: &Node) {
    net.cluster.kill(std::slice::from_ref(node));
    net.cluster.start(std::slice::from_ref(node)).unwrap();
    let key = node.sealing_key().unwrap().public();
    let has_key = |document: &Document| {
        let body = document.body();
        body.sealing_keys.get(&Seat(0)) == Some(&key)
            || body.caches().any(|cache| cache.profile.onion_key == key)
    };
    sleep_until(
        net.await_document(node, "the new key", has_key)
            .body()
            .valid_after,
    );
}

#[test]
#[ignore = "long"]
fn a_replaced_key_cuts_nobody_off_and_a_lost_one_only_new_clients() {
    let mut net = Net::start(1);
    let other = net.authorities[8].clone();
    for node in [net.testnet.caches()[0].clone(), net.authorities[0].clone()] {
        let (name, before) = (&node.name, node.sealing_key().unwrap().public());
        let printed = succeed(
            net.dir(),
            &format!("keys sealing --keys {name}/keys --replace"),
        );
        assert_ne!(printed["sealing_key"], json!(before));
        restart(&mut net, &node);
        let cold = succeed(net.dir(), &fetch(&format!("{name}-cold"), &node));
        assert_eq!(cold["via"], "snapshot");
        assert_eq!(wrong_keys(&net), json!([]));

        let retired = node.keys_dir().join("sealing-retired-1.key");
        let backup = fs::read(&retired).unwrap();
        fs::remove_file(&retired).unwrap();
        fs::remove_file(node.keys_dir().join(SEALING_KEY_FILE)).unwrap();
        restart(&mut net, &node);
        assert_eq!(wrong_keys(&net), json!([node.url]));
        let status = run(net.dir(), "status --network network.toml").stdout;
        assert!(status.contains("can't open the sealing key"), "{status}");
        // A refusal doesn't make it ask in plain text, which would have worked.
        fail(
            net.dir(),
            &fetch("refused", &node),
            1,
            "not sealed to this server's key",
        );

        let warm = format!("{name}-warm");
        succeed(net.dir(), &fetch(&warm, &other));
        sleep_until(
            net.await_document(&node, "a later list", |_| true)
                .body()
                .valid_after,
        );
        let fetched = succeed(net.dir(), &fetch(&warm, &node));
        assert_eq!(fetched["via"], "delta");
        assert_ne!(fetched["transport"], "plain");

        fs::write(&retired, backup).unwrap();
        restart(&mut net, &node);
        assert_eq!(wrong_keys(&net), json!([]));
    }
}
