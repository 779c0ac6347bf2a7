//! Founding a folder and opening it again. The `lanternway` package's tests run the nodes.

use std::net::TcpListener;
use std::time::Duration;

use lanternway_testnet::{Plan, Ports, Testnet};

fn plan() -> Plan {
    Plan::loopback(Duration::from_secs(60), 2, &mut Ports::default()).unwrap()
}

#[test]
fn a_founded_network_opens_after_its_folder_is_moved() {
    let dir = tempfile::tempdir().unwrap();
    let (before, after) = (dir.path().join("before"), dir.path().join("after"));
    let founded = Testnet::found(&before, &plan()).unwrap();
    std::fs::rename(&before, &after).unwrap();

    let opened = Testnet::open(&after).unwrap().unwrap();
    assert_eq!(opened.network(), founded.network());
    assert_eq!((opened.authorities().len(), opened.caches().len()), (9, 2));
    for (node, member) in opened
        .authorities()
        .iter()
        .zip(opened.network().founders().members())
    {
        assert_eq!(node.keyring().signer().unwrap().identity, member.identity);
    }
    assert!(Testnet::open(&before).unwrap().is_none());
}

#[test]
fn a_network_file_is_never_replaced() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("network.toml"), "somebody's").unwrap();
    assert!(
        Testnet::found(dir.path(), &plan())
            .unwrap_err()
            .to_string()
            .ends_with("exists already")
    );
    assert!(
        Testnet::open(dir.path())
            .unwrap_err()
            .to_string()
            .ends_with("but not a test network")
    );
}

#[test]
fn a_claimed_port_is_free_for_its_node_and_not_for_another_network() {
    let (mut ours, mut theirs) = (Ports::default(), Ports::default());
    let address = ours.free().unwrap();
    assert!(theirs.claim(address).is_err());
    let node = TcpListener::bind(address).unwrap();
    assert!(ours.claim(address).is_err());
    drop(node);
    ours.claim(address).unwrap();
}

#[test]
fn a_port_that_a_dying_node_still_holds_is_waited_for() {
    let dir = tempfile::tempdir().unwrap();
    let testnet = Testnet::found(dir.path(), &plan()).unwrap();
    let nodes = testnet.authorities().to_vec();
    let dying = TcpListener::bind(nodes[0].listens[0]).unwrap();
    std::thread::spawn(move || {
        std::thread::sleep(Duration::from_millis(300));
        drop(dying);
    });
    let mut cluster =
        lanternway_testnet::Cluster::new(testnet, "unused".as_ref(), Ports::default());
    cluster.claim_ports(&nodes).unwrap();
}
