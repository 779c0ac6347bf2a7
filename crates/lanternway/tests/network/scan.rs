//! `scan` and the example's hook. `bench/scanner.py` joins the two, with shaped relays.

use std::fs;
use std::os::unix::{fs::symlink, net::UnixListener};
use std::process::Stdio;
use std::time::Duration;

use curve25519_dalek::MontgomeryPoint;
use lanternway_files::config;
use lanternway_format::PublicKey;
use lanternway_net::system_time;
use lanternway_router::{Measurement, Relay};
use lanternway_testnet::Process;
use tokio::net::TcpListener;

use crate::net::{Net, await_some, sleep_until};
use crate::support::{command, fail};

#[test]
#[ignore = "long"]
fn the_hooks_results_become_the_weights_in_the_signed_list() {
    let net = Net::start(0);
    let file = net.dir().join("bandwidth.txt").display().to_string();
    for node in &net.authorities {
        let file = file.as_str();
        node.configure(toml::toml! { bandwidth_file = file })
            .unwrap();
    }
    let [good, bad] = ["good", "bad"].map(|name| net.upload_once(name, "").0);
    let _relays = ["good", "bad"].map(|name| net.start_relay(name));
    let hook = format!(
        "[ $LANTERNWAY_RELAY = {} ] && echo bytes=40000000",
        good.id()
    );
    fs::write(net.dir().join("hook"), hook).unwrap();
    symlink("bandwidth.txt", net.dir().join("link")).unwrap();
    let _socket = UnixListener::bind(net.dir().join("socket")).unwrap();
    let line = "scan --network network.toml --out socket --json -- sh hook";
    fail(net.dir(), line, 1, "socket: it isn't a plain file");
    let line = "scan --network network.toml --out link --length 1s --log-level error -- sh hook";
    let mut scan = command(net.dir(), line);
    scan.stdout(Stdio::null());
    let mut scan = Process::spawn(scan).unwrap();

    net.await_document(&net.authorities[0], "measured weights", |list| {
        let measured = list.body().relays().filter(|it| it.is_measured());
        let weights = Vec::from_iter(measured.map(|it| (it.profile.identity, it.weight)));
        weights.contains(&(good, 40_000)) && weights.contains(&(bad, 1))
    });
    scan.terminate();
    assert!(await_some("its end", || scan.exit_status()).success());
}

#[test]
#[ignore = "long"]
fn a_scanner_stops_when_its_list_expires() {
    let mut net = Net::start(0);
    let _relay = net.start_relay("relay");
    fs::write(net.dir().join("hook"), "echo >> runs; echo bytes=50000").unwrap();
    let line = "scan --network network.toml --out file --length 1s --every 1s -- sh hook";
    let (mut scan, log) = (command(net.dir(), line), net.dir().join("scan.log"));
    scan.stdout(Stdio::null())
        .stderr(fs::File::create(&log).unwrap());
    let _scan = Process::spawn(scan).unwrap();
    let file = net.dir().join("runs");
    let runs = || fs::read(&file).unwrap_or_default().len();
    await_some("a measurement", || (runs() > 0).then_some(()));

    let all = net.authorities.clone();
    net.cluster.kill(&all);
    let is_told = || {
        fs::read_to_string(&log)
            .unwrap()
            .contains("nothing is measured")
    };
    await_some("the expiry", || is_told().then_some(()));
    let before = runs();
    sleep_until(system_time() + Duration::from_secs(5));
    // One may have been under way.
    assert!(runs() <= before + 1);
    net.cluster.start(&all).unwrap();
    await_some("another measurement", || {
        (runs() > before + 1).then_some(())
    });
}

#[tokio::test]
#[ignore = "long"]
async fn the_examples_hook_counts_bytes_only_from_the_relay_with_the_listed_key() {
    let folder = tempfile::tempdir().unwrap();
    let relay = Relay {
        onion_key: folder.path().join("onion.key"),
        proofs: folder.path().into(),
    };
    let secret = config::read_or_create_key(&relay.onion_key).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut measurement = Measurement {
        addresses: vec![listener.local_addr().unwrap()],
        onion_key: PublicKey(MontgomeryPoint::mul_base_clamped(secret.expose_seed()).0),
        period: 1,
        seconds: 1,
    };
    tokio::spawn(lanternway_router::serve(listener, relay, None));
    assert!(measurement.run().await.unwrap() > 0);
    measurement.onion_key.0[0] ^= 1;
    let refusal = measurement.run().await.unwrap_err();
    assert!(refusal.to_string().contains("another key"));
}
