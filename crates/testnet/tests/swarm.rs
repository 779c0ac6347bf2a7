//! A swarm's listeners and its folder.

use std::path::Path;
use std::time::Duration;

use lanternway_format::testing::TestNetwork;
use lanternway_format::{Digest, Height, Network, Signature};
use lanternway_net::probe;
use lanternway_net::{Tcp, http, system_time};
use lanternway_testnet::Ports;
use lanternway_testnet::swarm::{Addressing, Population, Relay, Responder, Swarm};

fn network() -> TestNetwork {
    TestNetwork::new(system_time(), Duration::from_secs(3600))
}

async fn answers(network: &Network, relay: &Relay, prober: &str) -> bool {
    let (address, nonce) = (relay.profile.address().unwrap(), Digest::of(b"nonce"));
    let mut request = http::get(&probe::path(&relay.profile.identity, &nonce));
    request
        .headers_mut()
        .insert(lanternway_net::wire::PROBER, prober.parse().unwrap());
    let reply = http::exchange(
        &Tcp,
        &address.into(),
        request,
        1000,
        Duration::from_secs(30),
    )
    .await
    .unwrap();
    let statement = probe::statement(network, address, &nonce);
    reply.body()[..]
        .try_into()
        .is_ok_and(|bytes| relay.profile.identity.verify(&statement, &Signature(bytes)))
}

#[tokio::test]
async fn only_running_relays_answer_and_each_authority_misses_its_own() {
    let (network, mut ports) = (network().network, Ports::default());
    let addressing = Addressing {
        hosts: Vec::new(),
        ports: vec![ports.free().unwrap().port()],
    };
    let responder = Responder::bind(&network, &addressing).unwrap();
    let mut relays = Population::new(100, [1; 32], addressing).relays().to_vec();
    relays[0].stopped_at = Some(Height(1));
    responder.update(&relays, 0.0);
    assert!(!answers(&network, &relays[0], "a").await);
    assert!(answers(&network, &relays[1], "a").await);

    responder.update(&relays, 0.25);
    let mut missed = [Vec::new(), Vec::new()];
    for (missed, prober) in missed.iter_mut().zip(["a", "b"]) {
        for relay in &relays {
            missed.push(!answers(&network, relay, prober).await);
        }
        assert!((10..40).contains(&missed.iter().filter(|missed| **missed).count()));
    }
    assert_ne!(missed[0], missed[1]);
}

/// The relay lines of the bandwidth file of the swarm in `dir`.
fn measured(dir: &Path) -> Vec<String> {
    let file = dir.join("bandwidth.txt");
    Swarm::open(dir, network().network, 20, vec![file.clone()]).unwrap();
    std::fs::read_to_string(file)
        .unwrap()
        .lines()
        .skip(3)
        .map(str::to_owned)
        .collect()
}

#[tokio::test]
async fn a_folder_resumes_its_own_relays() {
    let (first, second) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let before = measured(first.path());
    assert_eq!(before.len(), 20);
    assert_eq!(measured(first.path()), before);
    assert_ne!(measured(second.path()), before);
}

#[tokio::test]
async fn a_folder_of_format_1_opens() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("swarm.toml"), include_str!("swarm-v1.toml")).unwrap();
    assert_eq!(measured(dir.path()).len(), 7);
}
