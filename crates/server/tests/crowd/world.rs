//! Empty caches that start together: the real follower, archive and server, in virtual time.
//!
//! Links are [modelled](super::net), and so is the processor: an archive's thread rests after each list that it takes.

use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::Arc;
use std::time::Duration;

use http::StatusCode;
use lanternway_format::testing::{TestNetwork, entry};
use lanternway_format::{Document, Flags, Period, Role, Timestamp};
use lanternway_net::Clock;
use lanternway_server::{Archive, Follower, Limits, Server, Worker, text_reply};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom as _;
use rand::{Rng as _, SeedableRng as _};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::net::{Conduct, Host, Way};

const AUTHORITIES: usize = 9;
/// Any fixed time would do. The documents' bytes depend on it.
const START: Timestamp = Timestamp(1_800_000_000_000);
const PERIOD: Duration = Duration::from_secs(3600);
/// From 16 to 400 Mbit/s, in kB/s, with a mean of 100 Mbit/s. An authority has the default.
const CACHE_LINKS: [u32; 8] = [2000, 3000, 5000, 8000, 10_000, 10_000, 12_000, 50_000];
/// With its annex, at 50,000 relays.
const SNAPSHOT_BYTES: usize = 4_400_000;
/// What a list of that size takes to rebuild, check and store.
const WORK: Duration = Duration::from_millis(300);
/// What an authority takes to make the deltas of a feed.
const FIRST_BUILD: Duration = Duration::from_secs(2);
const LOOK: Duration = Duration::from_millis(20);
const HORIZON: Duration = Duration::from_secs(120);

#[derive(Clone, Copy)]
pub struct Crowd {
    pub caches: usize,
    /// How many the authorities hold.
    pub lists: u64,
    /// The share of the caches that misbehave, each in one of these ways.
    pub bad: (f64, &'static [Conduct]),
    pub silent_authorities: usize,
    /// The caches start evenly over this time.
    pub spread: Duration,
    pub seed: u64,
}

pub struct Outcome {
    /// How long each honest cache took to open, in order.
    pub opened: Vec<Duration>,
    /// What the authorities had sent once each of those held every list, in snapshots.
    pub snapshots_sent: f64,
    /// How many bytes each real one stood for.
    pub scale: usize,
}

impl Outcome {
    pub fn percentile(&self, percent: usize) -> Duration {
        self.opened[(self.opened.len() * percent).div_ceil(100) - 1]
    }
}

fn address(node: usize) -> SocketAddrV4 {
    let [wide, narrow] = [1 + node % 250, node / 250].map(|it| it as u8);
    SocketAddrV4::new(Ipv4Addr::new(127, wide, narrow, 1), 9030)
}

impl Crowd {
    /// The list is as small as it can be, and every link is slower in proportion.
    #[tokio::main(flavor = "current_thread", start_paused = true)]
    pub async fn start(self) -> Outcome {
        lanternway_server::raise_open_files_limit();
        let (test, documents) = self.publish();
        let snapshot_bytes = lanternway_codec::encode(None, &documents[0]).len();
        let (scale, clock) = (SNAPSHOT_BYTES / snapshot_bytes, Clock::system());
        clock.run_from(START);
        let nodes = self.nodes(scale);
        let hosts = nodes.iter().map(|(host, _)| (host.address, host.clone()));
        let hosts = Arc::new(HashMap::<SocketAddr, _>::from_iter(hosts));
        let (folder, mut tasks) = (tempfile::tempdir().unwrap(), JoinSet::new());
        let (mut authorities, mut honest) = (Vec::new(), JoinSet::new());
        for (node, (own, limits)) in nodes.into_iter().enumerate() {
            let (folder, network) = (folder.path().join(node.to_string()), test.network.clone());
            let (archive, worker) =
                Archive::open_stepped(&folder, &network, clock.clone()).unwrap();
            let seed = self.seed << 32 | node as u64;
            let server = Server::carried(own.clone(), own.address, archive.clone(), limits, seed);
            let (gate, metrics) = (server.gate(), server.metrics());
            let serve = server.serve(async |_| text_reply(StatusCode::NOT_FOUND, "no such path"));
            if node < AUTHORITIES {
                assert!(
                    documents
                        .iter()
                        .all(|it| archive.insert(it.clone()).unwrap())
                );
                gate.open();
                authorities.push(metrics);
                tasks.spawn(work(archive, worker, FIRST_BUILD));
                tasks.spawn(async { match serve.await {} });
                continue;
            }
            archive.build_ahead();
            let follower = Follower::new(network, archive.clone(), gate.clone(), Some(own.address));
            let (hosts, is_honest) = (hosts.clone(), own.conduct == Conduct::Honest);
            let follower = follower
                .over(Arc::new(Way { own, hosts, scale }))
                .seeded(seed);
            let delay = self.spread * (node - AUTHORITIES) as u32 / self.caches as u32;
            tasks.spawn(work(archive.clone(), worker, Duration::ZERO));
            tasks.spawn(async move {
                sleep(delay).await;
                match tokio::select! { biased; never = serve => never, never = follower.run() => never } {}
            });
            let newest = documents.last().unwrap().id();
            let watch = async move {
                sleep(delay).await;
                let began = Instant::now();
                while !gate.is_open() && began.elapsed() < HORIZON {
                    sleep(LOOK).await;
                }
                let opened = began.elapsed() + WORK;
                while (archive.chain().len() as u64) < self.lists && began.elapsed() < HORIZON {
                    sleep(LOOK).await;
                }
                assert_eq!(archive.chain().len() as u64, self.lists);
                assert_eq!(archive.newest().unwrap().id(), newest);
                opened
            };
            if is_honest {
                honest.spawn(watch);
            }
        }
        let mut opened = honest.join_all().await;
        opened.sort();
        let sent_bytes = authorities.iter().map(|metrics| {
            let name = "lanternway_download_bytes_total ";
            let text = metrics.render();
            let value = text.lines().find_map(|line| line.strip_prefix(name));
            value.unwrap().parse::<f64>().unwrap()
        });
        Outcome {
            opened,
            snapshots_sent: sent_bytes.sum::<f64>() / snapshot_bytes as f64,
            scale,
        }
    }

    fn nodes(self, scale: usize) -> Vec<(Arc<Host>, Limits)> {
        let mut random = StdRng::seed_from_u64(self.seed);
        let node = |node| {
            let mut limits = Limits::default();
            let conduct = match node {
                _ if node < self.silent_authorities => Conduct::Silent,
                AUTHORITIES.. if random.random_bool(self.bad.0) => {
                    *self.bad.1.choose(&mut random).unwrap()
                }
                _ => Conduct::Honest,
            };
            if node >= AUTHORITIES {
                limits.capacity_kb_s = *CACHE_LINKS.choose(&mut random).unwrap();
            }
            limits.capacity_kb_s /= scale as u32;
            (
                Host::new(address(node).into(), node, limits.capacity_kb_s, conduct),
                limits,
            )
        };
        (0..AUTHORITIES + self.caches).map(node).collect()
    }

    /// Each delta has about a hundredth of a snapshot's bytes. One cache in fifty is a fallback.
    fn publish(self) -> (TestNetwork, Vec<Document>) {
        let url = |node| format!("http://{}", address(node));
        let genesis = START - PERIOD * (self.lists as u32 - 1) - PERIOD / 6;
        let test = TestNetwork::with(genesis, PERIOD, |file| {
            for (node, member) in file.authorities.iter_mut().enumerate() {
                member.url = url(node);
            }
            file.fallbacks = (AUTHORITIES..).take(self.caches / 50).map(url).collect();
        });
        let mut entries = Vec::from_iter((0..self.caches as u32 + 1200).map(entry));
        for (node, cache) in (AUTHORITIES..).zip(&mut entries[..self.caches]) {
            (cache.profile.role, cache.flags) = (Role::Cache, Flags::RUNNING | Flags::VALID);
            cache.profile.ipv4 = Some(address(node));
        }
        let mut documents = Vec::new();
        for period in 1..=self.lists {
            for (place, relay) in (0..).zip(&mut entries[self.caches..][..self.caches / 200]) {
                *relay = entry(1_000_000 + 1000 * period as u32 + place);
            }
            documents.push(test.sign(test.body(Period(period), documents.last(), entries.clone())));
        }
        (test, documents)
    }
}

async fn work(archive: Archive, worker: Worker, first_rest: Duration) {
    sleep(first_rest).await;
    loop {
        let held = archive.periods().len();
        worker.catch_up();
        // A snapshot takes twice as long, since a cache then makes its own.
        sleep(match (held, archive.periods().len()) {
            (0, 1..) => 2 * WORK,
            (before, now) if now > before => WORK,
            _ => LOOK,
        })
        .await;
    }
}
