//! Files written by the first release, which every later one must open. Their keys guard nothing.

use std::fs;
use std::path::{Path, PathBuf};

use lanternway_files::keyring::Keyring;
use lanternway_files::{config, founding};
use lanternway_format::Trust;

use crate::support::{fail, run, succeed};

fn fixture(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("tests/fixtures")
        .join(name)
}

#[test]
fn an_operators_files_of_format_1_open() {
    let dir = fixture("operator-v1");
    let network = lanternway_files::read_network(&dir.join("network.toml")).unwrap();
    let member = founding::read_public(&dir.join("a.toml")).unwrap();
    assert_eq!(network.founders().members(), std::slice::from_ref(&member));
    assert_eq!(
        config::read_key(&dir.join("identity.key"))
            .unwrap()
            .public(),
        member.identity
    );

    let keyring = Keyring::new(dir.join("keys"));
    assert_eq!(keyring.signer().unwrap().identity, member.identity);
    let handovers = keyring.handovers(&network).unwrap();
    let trust = Trust::new(network)
        .extended(&[handovers[0].as_ref().unwrap().handover.clone()])
        .unwrap();
    assert_eq!(trust.committee().members()[0].peer, "127.0.0.1:9041");
    assert_eq!(
        succeed(&dir, "network fingerprint network.toml")["fingerprint"],
        "895dc0923748619d3f4648bcd042ce832f40d3fcef603cde9f247ecd27e54ef0"
    );
}

#[test]
fn a_folder_of_up_of_format_1_opens() {
    let copy = tempfile::tempdir().unwrap();
    for name in ["network.toml", "testnet.toml", "up.toml"] {
        fs::copy(fixture("up-v1").join(name), copy.path().join(name)).unwrap();
    }
    fail(
        copy.path(),
        "up --dir . --caches 2",
        1,
        "founded with --period 2s --relays 0 --caches 1",
    );
}

#[test]
fn a_relay_whose_folder_has_a_receipt_for_another_identity_warns_of_it() {
    let (old, copy) = (
        fixture("../../../relay/tests/fixtures/relay-v1"),
        tempfile::tempdir().unwrap(),
    );
    let dir = copy.path();
    for name in ["network.toml", "identity.key", "descriptor", "receipt"] {
        fs::copy(old.join(name), dir.join(name)).unwrap();
    }
    let id = config::read_key(&dir.join("identity.key"))
        .unwrap()
        .public()
        .id();
    // Its port is taken, so the agent ends before it uploads.
    let taken = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let line = format!(
        "relay --network network.toml --dir . --once --listen {}",
        taken.local_addr().unwrap()
    );
    let warns = || {
        let outcome = run(dir, &line);
        assert!(outcome.stderr.contains("in use"), "{outcome:#?}");
        outcome
            .stderr
            .contains(&format!("receipt is for relay {id}"))
    };
    assert!(!warns());
    fs::remove_file(dir.join("identity.key")).unwrap();
    assert!(warns());
}
