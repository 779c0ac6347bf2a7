use std::sync::atomic::{AtomicBool, Ordering};

use lanternway_format::{
    Body, Entry, Period, SecretKey, Timestamp,
    testing::{self, TestNetwork},
};
use lanternway_net::Clock;
use lanternway_server::Archive;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpListener,
};

use super::*;

fn prober(test_network: bool) -> Arc<Prober> {
    let genesis = Timestamp::from_secs(1_000_000);
    let net = TestNetwork::with(genesis, Duration::from_secs(60), |file| {
        file.test_network = test_network
    });
    Prober::new(net.network, Arc::default())
}

fn at(identity: PublicKey, address: SocketAddr) -> Target {
    Target {
        identity,
        address,
        probe_port: None,
    }
}

#[tokio::test]
async fn an_agent_on_a_probe_port_passes_only_while_the_relays_own_port_is_up() {
    let (prober, key) = (prober(true), testing::key("relay", 0));
    let [own, agent] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0"));
    let (own, agent) = (own.await.unwrap(), agent.await.unwrap());
    let target = Target {
        probe_port: Some(agent.local_addr().unwrap().port()),
        ..at(key.public(), own.local_addr().unwrap())
    };
    let lookup = move |_: &PublicKey, _: Option<&str>| Some((key.clone(), target.address));
    tokio::spawn(lanternway_announce::probe::serve(
        agent,
        prober.network.clone(),
        lookup,
    ));
    assert!(prober.admit(Source::Uploads, target).await);
    drop(own);
    assert!(!prober.admit(Source::Uploads, target).await);
}

#[tokio::test]
async fn only_the_key_itself_at_that_address_passes() {
    let prober = prober(true);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let [here, elsewhere, absent] = [0, 1, 2].map(|number| testing::key("relay", number));
    let known = [
        (here.clone(), address),
        (elsewhere.clone(), ([127, 0, 0, 2], 1).into()),
    ];
    let lookup = move |identity: &PublicKey, _: Option<&str>| {
        known
            .iter()
            .find(|(key, _)| key.public() == *identity)
            .cloned()
    };
    tokio::spawn(lanternway_announce::probe::serve(
        listener,
        prober.network.clone(),
        lookup,
    ));

    assert!(
        prober
            .admit(Source::Uploads, at(here.public(), address))
            .await
    );
    assert!(
        !prober
            .admit(Source::Uploads, at(elsewhere.public(), address))
            .await
    );
    assert!(
        !prober
            .admit(Source::Uploads, at(absent.public(), address))
            .await
    );
}

#[tokio::test]
async fn a_real_network_never_dials_a_private_address() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    assert!(
        !prober(false)
            .admit(
                Source::Uploads,
                at(PublicKey::default(), listener.local_addr().unwrap())
            )
            .await
    );
    assert_eq!(listener.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
}

#[tokio::test]
async fn silent_addresses_from_one_origin_hold_up_no_other() {
    let (prober, key) = (prober(true), testing::key("relay", 0));
    let [silent, answering] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0"));
    let (silent, answering) = (silent.await.unwrap(), answering.await.unwrap());
    let (identity, address) = (key.public(), answering.local_addr().unwrap());
    let lookup = move |_: &PublicKey, _: Option<&str>| Some((key.clone(), address));
    tokio::spawn(lanternway_announce::probe::serve(
        answering,
        prober.network.clone(),
        lookup,
    ));

    let liar = Source::Peer(PublicKey::default(), lanternway_protocol::Lane::Uploads);
    for _ in 0..3 * MAX_OPEN_PROBES {
        let (prober, silent) = (prober.clone(), silent.local_addr().unwrap());
        tokio::spawn(async move { prober.admit(liar, at(identity, silent)).await });
    }
    let _first = silent.accept().await.unwrap();
    assert!(prober.admit(Source::Uploads, at(identity, address)).await);
}

/// A sweep of a network with periods of a second, and one agent for relays 0 to 39. It signs for
/// relay 7 with another key while `lies` is set.
struct Swept {
    net: TestNetwork,
    findings: Arc<Findings>,
    list: watch::Sender<Option<Arc<Body>>>,
    unlisted: Arc<Unlisted>,
    entries: Vec<Entry>,
    lies: Arc<AtomicBool>,
    _archive: tempfile::TempDir,
}

impl Swept {
    async fn start() -> Self {
        let net = TestNetwork::new(Timestamp::from_secs(1_000_000), Duration::from_secs(1));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let (lies, network) = (Arc::<AtomicBool>::default(), net.network.clone());
        let keys: Vec<_> = (0..40)
            .map(|number| testing::key("relay", number))
            .collect();
        let is_lying = lies.clone();
        let lookup = move |identity: &PublicKey, _: Option<&str>| {
            let number = keys.iter().position(|key| key.public() == *identity)?;
            let is_false = number == 7 && is_lying.load(Ordering::Relaxed);
            let signer = keys[if is_false { 0 } else { number }].clone();
            Some((Claimed(*identity, signer), address))
        };
        tokio::spawn(lanternway_announce::probe::serve(
            listener,
            network.clone(),
            lookup,
        ));
        let entry = |number| {
            let mut entry = testing::entry(number);
            entry.profile.ipv4 = address.to_string().parse().ok();
            entry
        };
        let swept = Self {
            net,
            findings: Arc::default(),
            list: watch::Sender::new(None),
            unlisted: Arc::default(),
            entries: (0..40).map(entry).collect(),
            lies,
            _archive: tempfile::tempdir().unwrap(),
        };
        let archive = Archive::open(swept._archive.path(), &network, Clock::system()).unwrap();
        let prober = Prober::new(network.clone(), swept.findings.clone());
        let sweep = Sweep::new(prober, Downloads::new(network, archive));
        let cursor = PublicKey::default();
        tokio::spawn(sweep.run(swept.list.subscribe(), swept.unlisted.clone(), cursor));
        swept
    }

    fn publish(&self) {
        let body = self.net.body(Period(1), None, self.entries.clone());
        self.list.send_replace(Some(body.into()));
    }

    /// Waits until every relay has a finding that is newer than this call, and gives those that failed.
    async fn next_failures(&self) -> Vec<usize> {
        let start = tokio::time::Instant::now();
        loop {
            tokio::time::sleep(Duration::from_millis(20)).await;
            let waited = start.elapsed();
            assert!(waited < Duration::from_secs(60), "some are not probed");
            let finding = |Entry { profile, .. }: &Entry| {
                let asked = (profile.identity, profile.address()?, Question::First);
                let (answered, age) = self.findings.latest(asked)?;
                (age < waited).then_some(answered)
            };
            if let Some(all) = self.entries.iter().map(finding).collect::<Option<Vec<_>>>() {
                return (0..all.len()).filter(|number| !all[*number]).collect();
            }
        }
    }
}

/// Answers for one key with the signature of another.
struct Claimed(PublicKey, SecretKey);

impl lanternway_announce::Identity for Claimed {
    fn public(&self) -> PublicKey {
        self.0
    }

    fn sign(&self, statement: &Statement) -> Signature {
        self.1.sign(statement)
    }
}

#[tokio::test]
async fn a_false_answer_in_a_batch_fails_only_its_own_relay() {
    let swept = Swept::start().await;
    swept.publish();
    assert_eq!(swept.next_failures().await, [0; 0]);
    swept.lies.store(true, Ordering::Relaxed);
    // An answer from before the lie may still be on its way.
    swept.next_failures().await;
    assert_eq!(swept.next_failures().await, [7]);
}

#[tokio::test]
async fn certified_relays_are_probed_again_and_again_until_a_list_has_them() {
    let swept = Swept::start().await;
    for entry in &swept.entries {
        swept.unlisted.add(&entry.profile, None);
    }
    for _ in 0..2 {
        assert_eq!(swept.next_failures().await, [0; 0]);
    }
    swept.publish();
    swept.next_failures().await;
    swept.next_failures().await;
    assert_eq!(swept.unlisted.count(), 0);
}

#[tokio::test]
async fn a_probe_ends_with_a_reset_and_nothing_before_it() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let target = at(PublicKey::default(), listener.local_addr().unwrap());
    let probing = tokio::spawn(async move { prober(true).admit(Source::Uploads, target).await });
    let (mut stream, _) = listener.accept().await.unwrap();
    assert!(stream.read(&mut [0; 1024]).await.unwrap() > 0);
    let reply = b"HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: 0\r\n\r\n";
    stream.write_all(reply).await.unwrap();
    assert!(!probing.await.unwrap());
    let end = stream.read(&mut [0; 1]).await.unwrap_err();
    assert_eq!(end.kind(), ErrorKind::ConnectionReset);
}
