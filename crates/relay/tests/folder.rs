//! A folder that release 0.1 wrote, against authorities that only tell the time.

#[path = "support/seats.rs"]
mod seats;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{OnceLock, mpsc::channel};
use std::time::Duration;

use lanternway_format::testing::TestNetwork;
use lanternway_format::{ExitPolicy, Network, Profile, revision};
use lanternway_net::system_time;
use lanternway_relay::{Relay, Settings};
use tokio::sync::oneshot;

fn fixture() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/relay-v1")
}

/// Runs the agent on a copy of the folder, after `change`, until `watch` has seen enough.
async fn run<T>(network: Network, change: impl FnOnce(&Path), watch: impl Future<Output = T>) -> T {
    let dir = tempfile::tempdir().unwrap();
    fs::create_dir(dir.path().join("documents")).unwrap();
    for name in [
        "identity.key",
        "onion.key",
        "descriptor",
        "receipt",
        "documents/document-1",
    ] {
        fs::copy(fixture().join(name), dir.path().join(name)).unwrap();
    }
    change(dir.path());
    let relay = Relay::open(network, dir.path(), None, true).unwrap();
    let settings = Settings {
        listen: "127.0.0.1:0".into(),
        addresses: Vec::new(),
        probe_port: None,
        nickname: "Unnamed".parse().unwrap(),
        bandwidth: 1000,
        exit_policy: ExitPolicy::reject_all(),
        version: None,
        contact: None,
        onion_key: None,
        family_key: None,
    };
    tokio::select! {
        outcome = relay.list_once(&settings, Duration::from_secs(60)) => panic!("{outcome:?}"),
        seen = watch => seen,
    }
}

/// What it uploads to another network, since the keys of its own authorities are gone.
async fn uploaded(change: impl FnOnce(&Path)) -> Profile {
    let (seats, before) = (seats::Seats::bind().await, system_time());
    let net = TestNetwork::with(before, Duration::from_secs(60), |it| seats.put_in(it));
    let change = |dir: &Path| {
        fs::remove_dir_all(dir.join("documents")).unwrap();
        change(dir)
    };
    let upload = run(
        Network::clone(&net.network),
        change,
        seats.first_upload(&net),
    )
    .await;
    let profile = upload.profile().clone();
    assert!((revision::at(before)..=revision::at(system_time())).contains(&profile.revision));
    profile
}

#[tokio::test]
async fn it_opens_whole_and_asks_its_own_authorities_for_the_time() {
    let seats = seats::Seats::bind().await;
    let network = lanternway_files::read_network(&fixture().join("network.toml")).unwrap();
    let mut file = network.file().clone();
    seats.put_in(&mut file);
    let asked = async { while seats.next().await.nonce().is_none() {} };
    run(Network::new(file).unwrap(), |_| {}, asked).await;
}

#[tokio::test]
async fn it_keeps_its_keys() {
    let profile = uploaded(|_| {}).await;
    assert_eq!(
        profile.identity.to_string(),
        "vrFO1gb6e0CzOEkE6itFbkqBKswB6PxjvRLvjTHIAJ8"
    );
    assert_eq!(
        profile.onion_key.to_string(),
        "R9grAL79nTwDITCfbARe2w00gGUI/kNkdBkiMf6sNUk"
    );
}

#[tokio::test]
async fn a_damaged_descriptor_does_not_stop_it() {
    let profile = uploaded(|dir| fs::write(dir.join("descriptor"), "junk").unwrap()).await;
    assert_eq!(profile.identity, uploaded(|_| {}).await.identity);
}

/// A pipe answers a look at the folder, and then holds up its reader for as long as a writer has it open.
#[tokio::test]
async fn a_key_file_whose_read_hangs_does_not_hold_up_the_task_that_answers_probes() {
    for name in ["signing.key", "family.cert"] {
        let seats = seats::Seats::bind().await;
        let net = TestNetwork::with(system_time(), Duration::from_secs(60), |it| {
            seats.put_in(it)
        });
        let pipe = OnceLock::new();
        let change = |dir: &Path| {
            fs::remove_dir_all(dir.join("documents")).unwrap();
            pipe.set(dir.join(name)).unwrap();
        };
        let hang = async {
            seats.first_upload(&net).await;
            let pipe = pipe.get().unwrap().clone();
            let made = Command::new("mkfifo").arg(&pipe).status();
            assert!(made.unwrap().success());
            let ((begun, has_begun), (went_on, has_gone_on)) = (oneshot::channel(), channel());
            let writer = std::thread::spawn(move || {
                let _open = fs::File::options().write(true).open(&pipe).unwrap();
                begun.send(()).unwrap();
                let has_gone_on = has_gone_on.recv_timeout(Duration::from_secs(30)).is_ok();
                fs::remove_file(pipe).unwrap();
                has_gone_on
            });
            has_begun.await.unwrap();
            let _ = went_on.send(());
            writer.join().unwrap()
        };
        let has_gone_on = run(Network::clone(&net.network), change, hang).await;
        assert!(has_gone_on, "the task waits for {name}");
    }
}
