//! Waves of clients against real download servers, with and without a bad cache among them.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lanternway_format::testing::{self, TestNetwork};
use lanternway_format::{Digest, Document, Period, Role, UnverifiedLean};
use lanternway_herd::bad_cache::Misconduct;
use lanternway_herd::{
    BadCache, Behind, Caches, Clients, Generator, Medium, Popularity, Setup, Shard, Via,
    WaveRecord, bad_cache, sim,
};
use lanternway_net::http::{Request, StatusCode};
use lanternway_net::seal::{Hint, SealingKey};
use lanternway_net::{Clock, system_time};
use lanternway_server::{Archive, Limits, Server, text_reply};
use lanternway_testnet::Ports;
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::sync::watch;

const PERIOD: Duration = Duration::from_secs(60);
/// The period that has just begun.
const NOW: Period = Period(4);

/// Four caches, all fallbacks, of which the first can turn bad.
struct Rig {
    setup: Setup,
    archive: Archive,
    documents: Vec<Document>,
    first_cache: watch::Sender<Option<Arc<Misconduct>>>,
    _folder: TempDir,
    _ports: Ports,
}

impl Rig {
    /// The caches hold every document before [`NOW`]'s.
    async fn start() -> Self {
        let (mut listeners, mut ports) = (Vec::new(), Ports::default());
        for _ in 0..4 {
            listeners.push(TcpListener::bind(ports.free().unwrap()).await.unwrap());
        }
        let caches = listeners.iter().map(|one| one.local_addr().unwrap());
        let rig = Self::new(caches.collect(), Medium::Direct, ports);
        let address = ([127, 0, 0, 1], 0).into();
        let server = Server::bind(address, rig.archive.clone(), Limits::default()).unwrap();
        for (index, listener) in listeners.into_iter().enumerate() {
            let how = rig.conduct(index);
            tokio::spawn(bad_cache::serve(listener, server.local_addr(), key(), how));
        }
        serve(server.with_key(key()));
        rig
    }

    /// The same in virtual time, where no answer is late because the machine is busy.
    fn simulate() -> Self {
        let network = sim::Network::new(1);
        let [own, caches @ ..] =
            [1, 2, 3, 4, 5].map(|it| SocketAddrV4::new(Ipv4Addr::LOCALHOST, it));
        let medium = Medium::Simulated(network.clone());
        let mut rig = Self::new(caches.map(Into::into).into(), medium, Ports::default());
        // A generator would fetch its documents from these over real sockets.
        rig.setup.honest_caches.clear();
        let key = || key().dangerously_unsealed();
        for (index, public) in caches.into_iter().enumerate() {
            let (clock, how) = (rig.setup.clock.clone(), rig.conduct(index));
            tokio::spawn(bad_cache::simulate(
                network.clone(),
                clock,
                [public, own],
                key(),
                how,
            ));
        }
        let (port, archive) = (network.bind(own), rig.archive.clone());
        serve(Server::carried(port, own.into(), archive, Limits::default(), 1).with_key(key()));
        rig
    }

    fn new(caches: Vec<SocketAddr>, medium: Medium, ports: Ports) -> Self {
        let test = TestNetwork::with(system_time() - PERIOD * 3, PERIOD, |file| {
            file.fallbacks = caches
                .iter()
                .map(|cache| format!("http://{cache}"))
                .collect();
            let urls = file.fallbacks.iter().cloned();
            file.sealing_keys = urls.map(|url| (url, key().public())).collect();
            for authority in &mut file.authorities {
                authority.url = file.fallbacks[1].clone();
            }
        });
        let documents = history(&test, &caches);

        let (folder, clock) = (tempfile::tempdir().unwrap(), Clock::system());
        let archive = if let Medium::Simulated(network) = &medium {
            clock.run_from(test.network.schedule().valid_after(NOW));
            let (archive, worker) =
                Archive::open_stepped(folder.path(), &test.network, clock.clone()).unwrap();
            tokio::spawn(network.clone().run(move || worker.catch_up()));
            archive
        } else {
            Archive::open(folder.path(), &test.network, clock.clone()).unwrap()
        };
        for document in &documents[..3] {
            archive.insert(document.clone()).unwrap();
        }
        let setup = Setup {
            network: test.network,
            honest_caches: caches[1..].to_vec(),
            caches,
            authorities: Vec::new(),
            seed: 1,
            shard: Shard { index: 0, count: 1 },
            medium,
            clock,
        };
        Self {
            setup,
            archive,
            documents,
            first_cache: watch::Sender::new(None),
            _folder: folder,
            _ports: ports,
        }
    }

    fn conduct(&self, cache: usize) -> watch::Receiver<Option<Arc<Misconduct>>> {
        match cache {
            0 => self.first_cache.subscribe(),
            _ => watch::channel(None).1,
        }
    }

    fn publish(&self) {
        self.archive.insert(self.documents[3].clone()).unwrap();
    }

    async fn wave(&self, generator: &Generator, clients: &Clients) -> WaveRecord {
        let caches = Caches {
            popularity: Popularity::Uniform,
            ..Caches::default()
        };
        generator.wave(NOW, clients, &caches).await.unwrap()
    }

    fn assert_all_hold_the_signed_file(&self, record: &WaveRecord, count: u64) {
        let file = Digest::of(self.documents[3].text());
        let right = record
            .refreshes
            .iter()
            .filter(|one| one.period == NOW.0 && one.held.file == file);
        assert_eq!(right.map(|one| one.count).sum::<u64>(), count, "{record}");
    }
}

fn serve(server: Server) {
    server.gate().open();
    let no_routes = |_: Request<Bytes>| async { text_reply(StatusCode::NOT_FOUND, "no") };
    tokio::spawn(server.serve(no_routes));
}

/// The sealing key of all four caches.
fn key() -> SealingKey {
    SealingKey::from_secret([7; 32])
}

fn history(test: &TestNetwork, caches: &[SocketAddr]) -> Vec<Document> {
    let cache_entries = (1000..).zip(caches).map(|(number, address)| {
        let mut entry = testing::entry(number);
        entry.profile.role = Role::Cache;
        entry.profile.onion_key = key().public();
        entry.profile.ipv4 = address.to_string().parse().ok();
        entry
    });
    let mut documents: Vec<Document> = Vec::new();
    for period in 1..=NOW.0 as u32 {
        let relays = (period..period + 300).map(testing::entry);
        let entries = relays.chain(cache_entries.clone()).collect();
        documents.push(test.sign(test.body(Period(period.into()), documents.last(), entries)));
    }
    documents
}

fn clients() -> Clients {
    Clients {
        count: 100,
        cold: 0.2,
        behind: vec![Behind {
            periods: [1, 3],
            share: 1.0,
        }],
        window: Duration::from_millis(100),
        real: 0.1,
        ..Clients::default()
    }
}

#[tokio::test]
async fn two_shards_bring_every_client_the_signed_file() {
    let rig = Rig::start().await;
    rig.publish();
    let mut record = WaveRecord::default();
    for index in 0..2 {
        let shard = Shard { index, count: 2 };
        let part = rig
            .wave(
                &Generator::new(Setup {
                    shard,
                    ..rig.setup.clone()
                }),
                &clients(),
            )
            .await;
        record.merge(&serde_json::from_str(&serde_json::to_string(&part).unwrap()).unwrap());
    }
    rig.assert_all_hold_the_signed_file(&record, 100);
    let deltas = record.refreshes.iter().filter(|one| one.via == Via::Delta);
    assert_eq!(
        deltas.map(|one| one.count).sum::<u64>(),
        record.warm.waits.count()
    );
    assert!((10..30).contains(&record.cold.waits.count()), "{record}");
    for (_, class) in record.classes() {
        assert!(
            class.real_waits.count() * 10 >= class.waits.count(),
            "{record}"
        );
    }
    assert_eq!(record.lateness.count(), 100);
}

#[tokio::test]
#[ignore = "long"]
async fn clients_that_never_get_the_document_wait_for_ever() {
    let rig = Rig::start().await;
    let clients = Clients {
        patience_periods: 0.05,
        ..clients()
    };
    let record = rig.wave(&Generator::new(rig.setup.clone()), &clients).await;
    assert_eq!(
        record.warm.waits.unfinished() + record.cold.waits.unfinished(),
        100
    );
    assert_eq!(record.warm.waits.quantile(0.5), f64::INFINITY);
    assert_eq!(record.refreshes, []);
}

/// Runs a wave whose first cache is bad, and checks that every client gets the list.
async fn wave_with(rig: &Rig, how: BadCache, clients: &Clients) -> WaveRecord {
    let generator = Generator::new(rig.setup.clone());
    if rig.setup.honest_caches.is_empty() {
        for document in &rig.documents {
            generator.add(UnverifiedLean::clone(document)).unwrap();
        }
    }
    let own = Hint {
        address: rig.setup.caches[0],
        second: None,
        key: Some(key().public()),
    };
    let conduct = Misconduct {
        how,
        old_period: NOW.0 - 1,
        accomplices: vec![own],
    };
    rig.first_cache.send_replace(Some(conduct.into()));
    rig.publish();

    let record = rig.wave(&generator, clients).await;
    rig.assert_all_hold_the_signed_file(&record, 100);
    record
}

/// On a busy machine, clients leave the bad cache before it has answered. So faults are counted in virtual time.
async fn assert_clients_get_past(how: BadCache, fault: &str) {
    let get_past = async move |rig: Rig, clients: Clients| {
        let record = wave_with(&rig, how, &clients).await;
        let from_bad = record
            .refreshes
            .iter()
            .find(|one| one.source == Some(rig.setup.caches[0]));
        assert_eq!(from_bad, None);
        record
    };
    let real = get_past(Rig::start().await, clients()).await;
    // Whichever fault each saw, they must have met the bad cache, or the run shows nothing.
    assert!(real.faults.values().sum::<u64>() >= 10, "{real}");
    // A warm client gets its delta from the next guard before it has read a false snapshot.
    let mut counted = clients();
    if how == BadCache::FiveSignatures {
        counted.cold = 1.0;
    }
    let simulated = tokio::task::spawn_blocking(move || {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.enable_time().start_paused(true).build().unwrap();
        runtime.block_on(async { get_past(Rig::simulate(), counted).await })
    });
    let record = simulated.await.unwrap();
    assert!(
        record.faults.get(fault).is_some_and(|count| *count >= 10),
        "{record}"
    );
}

#[tokio::test]
async fn clients_get_past_a_stale_cache() {
    assert_clients_get_past(BadCache::Stale, "stale").await;
}

#[tokio::test]
async fn clients_get_past_corrupt_bytes() {
    assert_clients_get_past(BadCache::Corrupt, "wrong").await;
}

#[tokio::test]
async fn clients_get_past_truncated_replies() {
    // By datagram, the end of a reply is simply missed.
    assert_clients_get_past(BadCache::Truncated, "slow").await;
}

#[tokio::test]
async fn clients_get_past_a_trickle() {
    assert_clients_get_past(BadCache::Trickling, "slow").await;
}

#[tokio::test]
async fn clients_get_past_five_signatures() {
    assert_clients_get_past(BadCache::FiveSignatures, "wrong").await;
}

#[tokio::test]
async fn clients_get_past_a_reply_without_end() {
    // A sealed reply states its length, so what follows a true update is never read.
    let record = wave_with(&Rig::start().await, BadCache::Expanding, &clients()).await;
    assert!(record.warm.wire_bytes < 85 * 2000, "{record}");
}

#[tokio::test]
async fn clients_get_past_false_hints() {
    assert_clients_get_past(BadCache::FalseHints, "busy").await;
}

#[tokio::test]
async fn clients_get_past_a_silent_cache() {
    assert_clients_get_past(BadCache::Silent, "slow").await;
}

#[tokio::test]
async fn a_first_guard_that_the_list_does_not_show_as_usable_is_passed_over() {
    let mut rig = Rig::start().await;
    let unlisted = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    rig.setup.caches.push(unlisted.local_addr().unwrap());
    rig.publish();
    let record = (rig.wave(&Generator::new(rig.setup.clone()), &clients())).await;
    rig.assert_all_hold_the_signed_file(&record, 100);
    unlisted.set_nonblocking(true).unwrap();
    assert!(unlisted.accept().is_err(), "it was asked in plain text");
}
