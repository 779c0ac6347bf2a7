use std::{
    io::ErrorKind,
    ops::Range,
    sync::atomic::{AtomicBool, AtomicU64, Ordering},
};

use lanternway_announce::{Agent, probe};
use lanternway_format::{
    Body, Entry, Period, SecretKey, Timestamp,
    testing::{self, TestNetwork},
};
use lanternway_net::Clock;
use lanternway_server::Archive;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpListener,
    sync::Semaphore,
};

use super::*;

fn prober(test_network: bool) -> Arc<Prober> {
    let genesis = Timestamp::from_secs(1_000_000);
    let net = TestNetwork::with(genesis, Duration::from_secs(60), |file| {
        file.test_network = test_network
    });
    Prober::new(net.network, Arc::default(), Clock::system())
}

async fn admit(prober: &Arc<Prober>, target: Target) -> bool {
    Newcomers::new(prober.clone()).admit((), target).await
}

fn at(number: u64, address: SocketAddr) -> Target {
    Target {
        identity: relay(number),
        address,
        probe_port: None,
        onion_key: None,
        is_cache: false,
    }
}

async fn listen() -> (TcpListener, SocketAddr) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    (listener, address)
}

/// Answers for each of these relays, which is announced at the address beside it.
fn serve(prober: &Prober, listener: TcpListener, relays: Vec<(u64, SocketAddr)>) {
    let lookup = move |identity: &PublicKey, _: Option<&str>| {
        let (number, address) = relays.iter().find(|(it, _)| relay(*it) == *identity)?;
        Some((testing::key("relay", *number), *address))
    };
    tokio::spawn(probe::serve(listener, prober.network.clone(), lookup));
}

fn relay(number: u64) -> PublicKey {
    testing::key("relay", number).public()
}

#[tokio::test]
async fn an_agent_on_a_probe_port_passes_only_while_the_relays_own_port_is_up() {
    let (prober, (own, address), (agent, agents)) = (prober(true), listen().await, listen().await);
    let mut target = at(0, address);
    target.probe_port = Some(agents.port());
    serve(&prober, agent, vec![(0, address)]);
    assert!(admit(&prober, target).await);
    drop(own);
    assert!(!admit(&prober, target).await);
}

#[tokio::test]
async fn only_the_key_itself_at_that_address_passes() {
    let (prober, (listener, address)) = (prober(true), listen().await);
    let elsewhere = ([127, 0, 0, 2], 1).into();
    serve(&prober, listener, vec![(0, address), (1, elsewhere)]);
    for number in 0..3 {
        let passes = admit(&prober, at(number, address)).await;
        assert_eq!(passes, number == 0);
    }
}

/// The judge doubts its own network while nobody answers or refuses, which would keep resting caches listed.
#[tokio::test]
async fn an_agent_that_declines_a_probe_has_refused_it() {
    let (prober, (listener, address)) = (prober(true), listen().await);
    let cache = async {
        let (mut stream, _) = listener.accept().await.unwrap();
        let _request = stream.read(&mut [0; 1024]).await;
        stream
            .write_all(b"HTTP/1.1 410 Gone\r\n\r\n")
            .await
            .unwrap();
        stream
    };
    let (outcome, _stream) = tokio::join!(prober.probe(at(0, address), address), cache);
    assert!(matches!(outcome, Outcome::Refused));
}

#[tokio::test]
async fn an_agent_that_has_replaced_the_listed_onion_key_is_admitted_and_disowns_it() {
    let (prober, (listener, address)) = (prober(true), listen().await);
    let mut own = testing::descriptor(0, Timestamp(0));
    own.profile.ipv4 = address.to_string().parse().ok();
    let replaced = Profile {
        onion_key: PublicKey([7; 32]),
        ..own.profile.clone()
    };
    let agent = Agent::new(
        prober.network.clone(),
        testing::key("relay", 0),
        own.clone(),
    );
    tokio::spawn(agent.responder().serve(listener));
    for listed in [&replaced, &own.profile] {
        assert!(admit(&prober, Target::of(listed).unwrap()).await);
        assert_eq!(prober.findings.has_disowned(&replaced), *listed == replaced);
        assert!(!prober.findings.has_disowned(&own.profile));
    }
}

#[tokio::test]
async fn a_real_network_never_dials_a_private_address() {
    let (listener, address) = listen().await;
    assert!(!admit(&prober(false), at(0, address)).await);
    let nobody = listener.into_std().unwrap().accept().unwrap_err();
    assert_eq!(nobody.kind(), ErrorKind::WouldBlock);
}

#[tokio::test]
async fn silent_addresses_from_one_origin_hold_up_no_other() {
    let (prober, (silent, dead), (agent, address)) = (prober(true), listen().await, listen().await);
    serve(&prober, agent, vec![(0, address)]);
    let newcomers = Newcomers::new(prober);
    let target = at(0, dead);
    for _ in 0..3 * MAX_OPEN_PROBES {
        let newcomers = newcomers.clone();
        tokio::spawn(async move { newcomers.admit("liar", target).await });
    }
    let _first = silent.accept().await.unwrap();
    assert!(newcomers.admit("honest", at(0, address)).await);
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
        let (listener, address) = listen().await;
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
        tokio::spawn(probe::serve(listener, network.clone(), lookup));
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
        let prober = Prober::new(network.clone(), swept.findings.clone(), Clock::system());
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
#[ignore = "long"]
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
#[ignore = "long"]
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
#[ignore = "long"]
async fn a_listed_relay_is_probed_at_the_probe_port_of_its_upload() {
    let mut swept = Swept::start().await;
    let (_silent, old) = listen().await;
    let upload = Profile {
        revision: 2,
        ..swept.entries[3].profile.clone()
    };
    swept.entries[3].profile.probe_port = Some(old.port());
    swept.publish();
    assert_eq!(swept.next_failures().await, [3]);
    swept.unlisted.add(&upload, swept.list.borrow().as_deref());
    // A probe of the old port may still be open.
    tokio::time::sleep(Duration::from_secs(3)).await;
    for _ in 0..3 {
        assert_eq!(swept.next_failures().await, [0; 0]);
    }
}

#[test]
fn a_relay_is_asked_about_the_onion_key_that_waits_until_two_lists_have_gone_without_it() {
    let listed = testing::entry(0);
    let waiting = Profile {
        revision: 2,
        onion_key: PublicKey([7; 32]),
        ..listed.profile.clone()
    };
    let (unlisted, target) = (Unlisted::default(), Target::of(&listed.profile).unwrap());
    let list = Body {
        entries: vec![listed],
        ..Body::default()
    };
    unlisted.add(&waiting, Some(&list));
    for key in [waiting.onion_key; 2]
        .map(Some)
        .into_iter()
        .chain([target.onion_key])
    {
        assert_eq!(unlisted.newest(target).onion_key, key);
        unlisted.settle(&list);
    }
}

#[test]
fn a_late_certificate_of_a_revision_that_the_list_has_passed_moves_no_probe() {
    let listed = Profile {
        revision: 3,
        ..testing::entry(0).profile
    };
    let list = Body {
        entries: vec![Entry::new(listed.clone())],
        ..Body::default()
    };
    let target = Target::of(&listed).unwrap();
    // A rival of the listed revision can't be listed either.
    for (revision, is_news) in [(2, false), (3, false), (4, true)] {
        let certified = Profile {
            revision,
            probe_port: Some(7),
            onion_key: PublicKey([7; 32]),
            ..listed.clone()
        };
        let unlisted = Unlisted::default();
        assert_eq!(unlisted.add(&certified, Some(&list)), is_news);
        let probed = Target::of(if is_news { &certified } else { &listed });
        assert_eq!(Some(unlisted.newest(target)), probed, "{revision}");
        assert_eq!(unlisted.count(), usize::from(is_news));
    }
}

#[test]
fn a_relay_that_moves_and_comes_back_is_swept_at_home_while_the_list_has_it_away() {
    let list = |profile: &Profile| Body {
        entries: vec![Entry::new(profile.clone())],
        ..Body::default()
    };
    let at = |revision, place| Profile {
        revision,
        ipv4: testing::entry(place).profile.ipv4,
        ..testing::entry(0).profile
    };
    let (home, away, back) = (at(1, 0), at(2, 1), at(3, 0));
    for certified in [[&away, &back], [&back, &away]] {
        let unlisted = Unlisted::default();
        certified
            .iter()
            .for_each(|it| _ = unlisted.add(it, Some(&list(&home))));
        unlisted.settle(&list(&away));
        let swept = unlisted.after(PublicKey::default(), unlisted.count());
        assert_eq!(swept, [Target::of(&back).unwrap()]);
    }
}

/// The kernel gives up on a handshake that a full queue ignores, as it does at a router's "unreachable".
#[tokio::test]
async fn a_connection_that_fails_after_it_has_begun_is_a_failure() {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let listener = socket.listen(0).unwrap();
    let address = listener.local_addr().unwrap();
    let _fills_the_queue = tokio::net::TcpStream::connect(address).await.unwrap();
    let stream = challenge::start_connecting(address).unwrap();
    rustix::net::sockopt::set_tcp_user_timeout(&stream, 1).unwrap();
    let cause = challenge::finish_connecting(stream).await.unwrap_err();
    assert_eq!(cause, NoConnection::Failed);
}

#[tokio::test]
async fn a_sweep_notes_that_closed_ports_have_refused() {
    let mut swept = Swept::start().await;
    let (listener, closed) = listen().await;
    drop(listener);
    swept.entries[3].profile.probe_port = Some(closed.port());
    swept.publish();
    assert_eq!(swept.next_failures().await, [3]);
    assert!((swept.findings).was_refused(Duration::from_secs(60), Question::First));
}

#[tokio::test]
async fn only_a_connection_that_this_host_cannot_begin_is_not_a_failure() {
    let (listener, closed) = listen().await;
    drop(listener);
    // TCP has no route to the loopback's broadcast address.
    let no_route = ([127, 255, 255, 255], 1).into();
    for (address, cause) in [
        (closed, NoConnection::Refused),
        (no_route, NoConnection::NotAsked),
    ] {
        assert_eq!(challenge::connect(address).await.unwrap_err(), cause);
    }

    let hour = Duration::from_secs(3600);
    let net = TestNetwork::new(Clock::system().now() - hour / 6, hour);
    let folder = tempfile::tempdir().unwrap();
    let archive = Archive::open(folder.path(), &net.network, Clock::system()).unwrap();
    (archive.insert(net.sign(net.body(Period(1), None, Vec::new())))).unwrap();
    let downloads = Downloads::new(net.network.clone(), archive);
    let name = "authority0".parse().unwrap();
    assert_eq!(downloads.test(closed, &name, None, hour).await, Some(false));
    assert_eq!(downloads.test(no_route, &name, None, hour).await, None);
}

#[tokio::test]
async fn only_a_cache_is_shown_a_pass_and_only_its_own() {
    let net = TestNetwork::new(Timestamp::from_secs(1_000_000), Duration::from_secs(3600));
    let prober = Prober::new(net.network.clone(), Arc::default(), Clock::system());
    let signer = watch::Sender::new(net.signers[2].clone());
    prober.signer.set(signer.subscribe()).unwrap();
    let (mut target, now) = (at(0, listen().await.1), Clock::system().now());
    assert_eq!(prober.pass(&target), None);
    target.is_cache = true;
    let pass = prober.pass(&target).unwrap();
    let seat = |cache, now| Pass::verify(pass.as_bytes(), &net.trust(), &relay(cache), now);
    assert_eq!(seat(0, now), Some(lanternway_format::Seat(2)));
    assert_eq!(seat(1, now), None);
    assert_eq!(seat(0, now + Duration::from_secs(7200)), None);
}

#[tokio::test]
async fn a_probe_ends_with_a_reset_and_nothing_before_it() {
    let (listener, address) = listen().await;
    let target = at(0, address);
    let probing = tokio::spawn(async move { admit(&prober(true), target).await });
    let (mut stream, _) = listener.accept().await.unwrap();
    assert!(stream.read(&mut [0; 1024]).await.unwrap() > 0);
    let head = b"HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: 64\r\n\r\n";
    stream.write_all(head).await.unwrap();
    stream.write_all(&[0; 64]).await.unwrap();
    assert!(!probing.await.unwrap());
    let end = stream.read(&mut [0; 1]).await.unwrap_err();
    assert_eq!(end.kind(), ErrorKind::ConnectionReset);
}

#[tokio::test]
async fn a_reply_may_have_16_kib_with_its_headers() {
    for (reply_bytes, is_read) in [(16 << 10, true), ((16 << 10) + 1, false)] {
        let (listener, address) = listen().await;
        let stream = challenge::connect(address).await.unwrap();
        let asking = tokio::spawn(challenge::ask(stream, "?"));
        let rest = format!("\r\n\r\n{:64}", "");
        let head = "HTTP/1.1 200 OK\r\npadding: ";
        let reply = format!("{head:x<0$}{rest}", reply_bytes - rest.len());
        let (mut stream, _) = listener.accept().await.unwrap();
        stream.write_all(reply.as_bytes()).await.unwrap();
        assert_eq!(asking.await.unwrap().is_some(), is_read);
    }
}

/// The processor time that the prober's thread spends on a test download that gets `reply`.
async fn cost_of_test_download(downloads: &Downloads, reply: &[u8]) -> (Option<bool>, Duration) {
    let spent = || {
        let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
        Duration::try_from(time).unwrap()
    };
    let (listener, address) = listen().await;
    let cache = async {
        let (mut stream, _) = listener.accept().await.unwrap();
        let _request = stream.read(&mut [0; 1024]).await;
        let head = format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n", reply.len());
        let _refused = stream.write_all(&[head.as_bytes(), reply].concat()).await;
    };
    let (name, before) = ("authority0".parse().unwrap(), spent());
    let (passed, ()) = tokio::join!(
        downloads.test(address, &name, None, Duration::from_secs(30)),
        cache
    );
    (passed, spent() - before)
}

/// A list of these entries that is in use, and what tests caches for it.
fn tester_of(
    entries: Vec<Entry>,
) -> (
    TestNetwork,
    lanternway_format::Document,
    Downloads,
    tempfile::TempDir,
) {
    let hour = Duration::from_secs(3600);
    let net = TestNetwork::new(Clock::system().now() - hour / 6, hour);
    let folder = tempfile::tempdir().unwrap();
    let archive = Archive::open(folder.path(), &net.network, Clock::system()).unwrap();
    let list = net.sign(net.body(Period(1), None, entries));
    archive.insert(list.clone()).unwrap();
    let downloads = Downloads::new(net.network.clone(), archive);
    (net, list, downloads, folder)
}

#[tokio::test]
async fn a_test_download_names_its_authority_and_a_cache_that_is_busy_even_for_that_fails() {
    let (_, _, downloads, _folder) = tester_of(Vec::new());
    let ((listener, address), name) = (listen().await, "authority0".parse().unwrap());
    let cache = async {
        let ((mut stream, _), mut request) = (listener.accept().await.unwrap(), vec![0; 1024]);
        let length = stream.read(&mut request).await.unwrap();
        let refusal = b"HTTP/1.1 503 Service Unavailable\r\ncontent-length: 4\r\n\r\nbusy";
        stream.write_all(refusal).await.unwrap();
        String::from_utf8_lossy(&request[..length]).into_owned()
    };
    let (passed, request) =
        tokio::join!(downloads.test(address, &name, None, Duration::MAX), cache);
    assert!(request.contains("lanternway-prober: authority0\r\n"));
    assert_eq!(passed, Some(false));
}

#[tokio::test]
async fn a_listed_cache_costs_the_prober_little_more_than_the_true_list_does() {
    let (net, list, downloads, _folder) = tester_of((0..8000).map(testing::entry).collect());

    let mut like = testing::entry(0);
    (like.profile.role, like.profile.onion_key) = (Role::Cache, PublicKey::default());
    like.extension = format!(" {}", "x".repeat(500)).parse().unwrap();
    let numbered = |number: u64| {
        let mut entry = like.clone();
        entry.profile.identity.0[..8].copy_from_slice(&number.to_be_bytes());
        entry
    };
    let body = net.body(Period(1), None, (0..60_000).map(numbered).collect());
    let unsigned = lanternway_format::UnverifiedDocument::new(body, Vec::new());
    let unsigned = lanternway_codec::encode_without_annex(None, &unsigned);
    let true_reply = lanternway_codec::encode_without_annex(None, &list);

    let (passed, usual) = cost_of_test_download(&downloads, &true_reply).await;
    assert_eq!(passed, Some(true), "the control");
    let (passed, costly) = cost_of_test_download(&downloads, &unsigned).await;
    assert_eq!(passed, Some(false));
    assert!(costly < 4 * usual, "{costly:?} against {usual:?}");
}

#[tokio::test]
async fn a_cache_passes_with_a_later_list_that_is_in_use_and_that_its_tester_lacks() {
    let hour = Duration::from_secs(3600);
    let net = TestNetwork::new(Clock::system().now() - hour * 13 / 6, hour);
    let list = |period| net.sign(net.body(Period(period), None, Vec::new()));
    let folder = tempfile::tempdir().unwrap();
    let archive = Archive::open(folder.path(), &net.network, Clock::system()).unwrap();
    archive.insert(list(2)).unwrap();
    let downloads = Downloads::new(net.network.clone(), archive);
    for (period, passes) in [(1, false), (2, true), (3, true), (4, false)] {
        let reply = lanternway_codec::encode_without_annex(None, &list(period));
        let (passed, _) = cost_of_test_download(&downloads, &reply).await;
        assert_eq!(passed, Some(passes), "period {period}");
    }
    let weak = net.sign_by(net.body(Period(3), None, Vec::new()), 0..5);
    let reply = lanternway_codec::encode_without_annex(None, &weak);
    assert_eq!(
        cost_of_test_download(&downloads, &reply).await.0,
        Some(false)
    );
}

/// Relays 0 to 10, which are probed when a test says so.
struct Stepped {
    sweep: Arc<Sweep>,
    findings: Arc<Findings>,
    address: SocketAddr,
    /// Relays from this number on answer.
    first_up: Arc<AtomicU64>,
    _archive: tempfile::TempDir,
}

impl Stepped {
    async fn start() -> Self {
        let net = TestNetwork::new(Timestamp::from_secs(1_000_000), Duration::from_secs(16));
        let ((listener, address), network) = (listen().await, net.network.clone());
        let first_up = Arc::new(AtomicU64::new(0));
        let first = first_up.clone();
        let lookup = move |identity: &PublicKey, _: Option<&str>| {
            let number = (first.load(Ordering::Relaxed)..=10).find(|it| relay(*it) == *identity)?;
            Some((testing::key("relay", number), address))
        };
        tokio::spawn(probe::serve(listener, network.clone(), lookup));
        let (folder, findings) = (tempfile::tempdir().unwrap(), Arc::<Findings>::default());
        let archive = Archive::open(folder.path(), &network, Clock::system()).unwrap();
        let prober = Prober::new(network.clone(), findings.clone(), Clock::system());
        Self {
            sweep: Sweep::new(prober, Downloads::new(network, archive)),
            findings,
            address,
            first_up,
            _archive: folder,
        }
    }

    fn asked(&self, number: u64) -> findings::Asked {
        (relay(number), self.address, Question::First)
    }

    async fn ask(&self, numbers: Range<u64>, up_from: u64) {
        self.first_up.store(up_from, Ordering::Relaxed);
        let mut probes = tokio::task::JoinSet::new();
        for number in numbers {
            let permit = Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap();
            let target = at(number, self.address);
            probes.spawn(self.sweep.clone().ask(target, self.asked(number), permit));
        }
        probes.join_all().await;
        tokio::time::pause();
        tokio::time::advance(2 * MAX_PROBE_TIME).await;
        tokio::time::resume();
    }

    fn found(&self, numbers: Range<u64>) -> Vec<Option<bool>> {
        let asked = numbers.map(|it| Some(self.asked(it)));
        self.findings.fresh(Duration::from_secs(3600), asked)
    }
}

#[tokio::test]
#[ignore = "long"]
async fn a_drop_that_meets_only_relays_that_were_excused_is_told_from_their_death() {
    for has_died in [false, true] {
        let relays = Stepped::start().await;
        relays.ask(0..11, 0).await;
        relays.ask(0..10, 11).await;
        relays.ask(10..11, 10).await;
        relays.ask(0..10, if has_died { 10 } else { 11 }).await;
        let witness = relays.findings.latest(relays.asked(10)).unwrap();
        assert!(witness.0, "nothing is held against the witness");
        relays.ask(10..11, 10).await;
        assert_eq!(relays.found(0..10), [has_died.then_some(false); 10]);
    }
}

#[tokio::test]
#[ignore = "long"]
async fn a_drop_that_meets_one_relay_is_told_from_its_death() {
    let relays = Stepped::start().await;
    relays.ask(0..10, 0).await;
    relays.ask(10..11, 0).await;
    for (up_from, found) in [(11, None), (1, Some(false))] {
        relays.ask(0..1, up_from).await;
        assert_eq!(relays.found(0..1), [found]);
        relays.ask(10..11, 1).await;
        assert_eq!(relays.found(0..1), [found]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_drop_of_its_own_link_in_which_few_relays_fail_costs_them_nothing() {
    let (findings, address) = (Findings::default(), ([127, 0, 0, 1], 1).into());
    let asked = || (0..7).map(|number| (relay(number), address, Question::First));
    asked().for_each(|it| findings.record(it, true));
    asked().for_each(|it| findings.record(it, false));
    findings.lose_witness(Question::First);
    tokio::time::advance(MAX_PROBE_TIME).await;
    let found = findings.fresh(Duration::from_secs(60), asked().map(Some));
    assert!(!found.contains(&Some(false)), "it is held against them");
}

/// See `journal/bugs/a-cache-that-serves-only-its-testers.md`.
#[tokio::test]
#[should_panic(expected = "it passed")]
async fn a_cache_that_serves_only_an_authoritys_address_fails_its_test_download() {
    let (_, list, downloads, _folder) = tester_of(Vec::new());
    let ((listener, address), name) = (listen().await, "authority0".parse().unwrap());
    let body = lanternway_codec::encode_lean(None, &list);
    let head = format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n", body.len());
    tokio::spawn(async move {
        while let Ok((mut stream, from)) = listener.accept().await {
            if from.ip() == address.ip() {
                let _request = stream.read(&mut [0; 1024]).await;
                let _sent = stream.write_all(&[head.as_bytes(), &body].concat()).await;
            }
        }
    });
    let client = tokio::net::TcpSocket::new_v4().unwrap();
    client.bind(([127, 9, 0, 1], 0).into()).unwrap();
    let mut client = client.connect(address).await.unwrap();
    assert_eq!(client.read(&mut [0]).await.unwrap(), 0);
    let passed = downloads.test(address, &name, None, Duration::MAX).await;
    assert_ne!(passed, Some(true), "it passed");
}

/// Relay 0, as it answers with a signing key.
struct Certified(
    lanternway_format::RelayCertificate,
    lanternway_format::SecretKey,
);

impl lanternway_announce::Identity for Certified {
    fn public(&self) -> PublicKey {
        relay(0)
    }

    fn sign(&self, statement: &Statement) -> Signature {
        self.1.sign(statement)
    }

    fn certificate(&self) -> Option<lanternway_format::RelayCertificate> {
        Some(self.0)
    }
}

#[tokio::test]
async fn a_signing_key_answers_for_the_identity_that_certified_it_until_it_expires() {
    let (prober, now) = (prober(true), Clock::system().now());
    let later = now + Duration::from_secs(3600);
    let cases = [
        (0, 5, later, true),
        (0, 5, now, false),
        (1, 5, later, false),
        (0, 6, later, false),
    ];
    for (issuer, signer, expires, passes) in cases {
        let (listener, address) = listen().await;
        let mut own = testing::descriptor(0, now);
        own.profile.ipv4 = address.to_string().parse().ok();
        let sign = |statement: &_| testing::key("relay", issuer).sign(statement);
        let certificate =
            lanternway_format::RelayCertificate::issue(&prober.network, relay(5), 1, expires, sign);
        let key = Certified(certificate, testing::key("relay", signer));
        let agent = Agent::new(prober.network.clone(), key, own);
        tokio::spawn(agent.responder().serve(listener));
        for onion_key in [None, Some(PublicKey([7; 32]))] {
            let target = Target {
                onion_key,
                ..at(0, address)
            };
            assert_eq!(admit(&prober, target).await, passes);
        }
    }
}
