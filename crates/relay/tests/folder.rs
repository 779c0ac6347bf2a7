//! A folder that release 0.1 wrote, against an authority that only listens.

use std::fs;
use std::path::Path;
use std::time::Duration;

use lanternway_format::{ExitPolicy, Network, Profile, SignedDescriptor};
use lanternway_relay::{Relay, Settings};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};
use tokio::net::TcpListener;

/// What the agent uploads from a copy of the folder, after `change`.
async fn uploaded(change: impl FnOnce(&Path)) -> Profile {
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/relay-v1");
    let dir = tempfile::tempdir().unwrap();
    fs::create_dir(dir.path().join("documents")).unwrap();
    for name in [
        "identity.key",
        "onion.key",
        "descriptor",
        "receipt",
        "documents/document-1",
    ] {
        fs::copy(fixture.join(name), dir.path().join(name)).unwrap();
    }
    change(dir.path());
    let authority = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let network = lanternway_files::read_network(&fixture.join("network.toml")).unwrap();
    let mut file = network.file().clone();
    for member in &mut file.authorities {
        member.url = format!("http://{}", authority.local_addr().unwrap());
    }
    let relay = Relay::open(Network::new(file).unwrap(), dir.path(), None, true).unwrap();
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
        upload = first_upload(authority) => upload.profile().clone(),
    }
}

async fn first_upload(authority: TcpListener) -> SignedDescriptor {
    loop {
        let (mut stream, mut head) = (
            BufReader::new(authority.accept().await.unwrap().0),
            String::new(),
        );
        while stream
            .read_line(&mut head)
            .await
            .is_ok_and(|bytes| bytes > 2)
        {}
        if let Some((_, rest)) = head
            .split_once("content-length: ")
            .filter(|_| head.contains("/v1/upload"))
        {
            let mut body = vec![0; rest.lines().next().unwrap().parse().unwrap()];
            stream.read_exact(&mut body).await.unwrap();
            return SignedDescriptor::parse(body.into()).unwrap();
        }
    }
}

#[tokio::test]
async fn it_keeps_its_keys_and_counts_on_from_its_revision() {
    let profile = uploaded(|_| {}).await;
    assert_eq!(
        profile.identity.to_string(),
        "vrFO1gb6e0CzOEkE6itFbkqBKswB6PxjvRLvjTHIAJ8"
    );
    assert_eq!(
        profile.onion_key.to_string(),
        "R9grAL79nTwDITCfbARe2w00gGUI/kNkdBkiMf6sNUk"
    );
    assert_eq!(profile.revision, 2);
}

#[tokio::test]
async fn a_damaged_descriptor_does_not_stop_it() {
    let profile = uploaded(|dir| fs::write(dir.join("descriptor"), "junk").unwrap()).await;
    assert_eq!(profile.revision, 1);
}
