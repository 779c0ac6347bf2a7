//! Every file that an authority of release 0.1 stored, resumed by this one.
//!
//! The fixture is a network of one, whose keys guard nothing. It moved its address by a hand-over,
//! published period 5, acknowledged an upload, and was killed.

use std::fs;
use std::path::Path;

use lanternway_files::config::read_network;
use lanternway_format::{Height, Period};
use lanternway_testnet::{Ports, Process};

use crate::checks::not_checked;
use crate::net::{await_document, await_some, document};
use crate::support::{command, succeed};

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/authority-v1");

/// Copies a folder, and unpacks what is packed.
fn unpack(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap() {
        let path = entry.unwrap().path();
        let copy = to.join(path.file_name().unwrap());
        if path.is_dir() {
            unpack(&path, &copy);
        } else if path.extension().is_some_and(|extension| extension == "zst") {
            let bytes = zstd::decode_all(fs::File::open(path).unwrap()).unwrap();
            fs::write(copy.with_extension(""), bytes).unwrap();
        } else {
            fs::copy(path, copy).unwrap();
        }
    }
}

#[test]
fn its_chain_its_hand_over_and_its_promise_go_on() {
    let folder = tempfile::tempdir().unwrap();
    let runtime = tempfile::tempdir_in("/dev/shm").unwrap();
    let dir = folder.path();
    unpack(Path::new(FIXTURE), dir);
    let mut ports = Ports::default();
    let (public, peer) = (ports.free().unwrap(), ports.free().unwrap());
    let config = format!(
        "network = 'network.toml'\nkeys = 'keys'\ndata_dir = 'data'\nruntime_dir = '{}/a'\n\
         listen = '{public}'\npeer_listen = '{peer}'",
        runtime.path().display()
    );
    fs::write(dir.join("authority.toml"), config).unwrap();
    let pledge = dir.join("keys/pledge-1.pledge");
    let bare = fs::read(&pledge).unwrap();
    // Its signing key expired in 2020.
    succeed(dir, "keys rotate --identity identity.key --keys keys");
    let authority = command(dir, "authority --config authority.toml --log-level error");
    let _authority = Process::spawn(authority).unwrap();

    let network = read_network(&dir.join("network.toml")).unwrap();
    let url = format!("http://{public}");
    let mut first = await_document(&network, &url, "a new document", |_| true);
    while first.body().height > Height(6) {
        first = document(&network, &url, first.body().parent.unwrap().period).unwrap();
    }
    let body = first.body();
    assert_eq!(body.parent.unwrap().period, Period(5));
    assert_eq!(body.handovers.len(), 1);
    let listed: Vec<_> = body.relays().map(|entry| entry.profile.nickname).collect();
    assert_eq!(listed, ["promised".parse().unwrap()]);

    let source = format!("--network network.toml --from {url}");
    succeed(dir, &format!("audit chain {source} --to 1"));
    not_checked(
        dir,
        &format!("audit merge {source} --period 5"),
        "only the release",
    );
    let receipt = succeed(dir, &format!("audit receipt {source} relay"));
    assert_eq!(receipt["verdict"], "honoured");
    // The pledge has got a checksum and a second copy.
    let protected = lanternway_files::checked::wrap(&bare).repeat(2);
    await_some("a protected pledge", || {
        (fs::read(&pledge).unwrap() == protected).then_some(())
    });
    let record = dir.join("identity.key.approved-1.toml");
    lanternway_files::keyring::read_handover(&record, &network).unwrap();
}
