//! Phones that run only for moments: the real client and real caches, on a slow simulated line.

use std::convert::Infallible;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;
use std::time::Duration;

use lanternway_client::{Builder, Client};
use lanternway_format::testing::{self, TestNetwork, entry};
use lanternway_format::{Document, Entry, Period, Role, Timestamp};
use lanternway_net::Clock;
use lanternway_net::http::StatusCode;
use lanternway_net::seal::SealingKey;
use lanternway_server::{Archive, Limits, Server, text_reply};
use tempfile::TempDir;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::{Caches, Medium, sim};

const HOUR: Duration = Duration::from_secs(3600);
const RELAYS: u32 = 8000;
const CACHES: u16 = 8;
const FALLBACKS: u16 = 3;
/// The period of the first waking.
const FIRST: u64 = 230;
/// Each of these lists has few relays in common with that of the first waking.
const DAYS_AGO: u64 = FIRST - 100;
const WEEKS_AGO: u64 = 20;

#[derive(Clone, Copy, Debug, Default)]
struct Case {
    held: Option<u64>,
    blocks_datagrams: bool,
    /// Whether the client is told to ask only one cache.
    has_one_source: bool,
    has_keys: bool,
    /// Whether relays prove their keys, while the client wants whole lists.
    has_maps: bool,
    /// How many caches, the fallbacks first, build no updates to earlier lists.
    short_of_history: u16,
    /// Whether the path cuts each flow at 16 kB.
    cuts_flows: bool,
    /// How many relays join in each period, beyond the usual 20.
    more_relays: u32,
    /// How many fewer than the usual relays a list has.
    fewer_relays: u32,
}

struct World {
    case: Case,
    test: TestNetwork,
    network: Arc<sim::Network>,
    clock: Clock,
    /// With a long history, and without.
    archives: [Archive; 2],
    documents: Vec<Document>,
    /// The bytes of each period's delta since the first waking.
    delta_bytes: u64,
    _parts: (JoinSet<Infallible>, TempDir),
}

fn address(cache: u16) -> SocketAddrV4 {
    SocketAddrV4::new(Ipv4Addr::new(127, 0, cache as u8, 1), 9030)
}

fn key(cache: u16) -> SealingKey {
    SealingKey::from_secret([cache as u8 + 1; 32])
}

impl World {
    /// The client's guards and other draws follow from `DRAW`, which is 1 unless the environment sets it.
    fn new(case: Case) -> Self {
        Self::drawn(
            case,
            std::env::var("DRAW").map_or(1, |it| it.parse().unwrap()),
        )
    }

    fn drawn(case: Case, draw: u64) -> Self {
        lanternway_download::random::seed(draw);
        let test = TestNetwork::with(Timestamp::from_secs(1_800_000_000), HOUR, |file| {
            let url = |cache| format!("http://{}", address(cache));
            file.fallbacks = (0..FALLBACKS).map(url).collect();
            let keys = (0..FALLBACKS).map(|cache| (url(cache), key(cache).public()));
            file.sealing_keys = keys.filter(|_| case.has_keys).collect();
        });
        let (network, clock, folder) = (
            sim::Network::new(1),
            Clock::system(),
            TempDir::new().unwrap(),
        );
        let clients = format!(
            "round_trip_ms = [300, 400]\ndatagrams_blocked = {}\nspeeds = [{{ downlink = 12, share = 1{} }}]",
            u8::from(case.blocks_datagrams),
            if case.cuts_flows {
                ", flow_cut = 16"
            } else {
                ""
            },
        );
        let addresses = Vec::from_iter((0..CACHES).map(|it| address(it).into()));
        (network.paths()).configure(
            &toml::from_str(&clients).unwrap(),
            &Caches::default(),
            &addresses,
        );
        let open =
            |name| Archive::open_stepped(&folder.path().join(name), &test.network, clock.clone());
        let (archives, workers): (Vec<_>, Vec<_>) = ["long", "short"]
            .map(|it| open(it).unwrap())
            .into_iter()
            .unzip();
        archives[0].keep_long_history();
        let mut tasks = JoinSet::new();
        tasks.spawn((network.clone()).run(move || workers.iter().for_each(|it| it.catch_up())));
        for cache in 0..CACHES {
            let archive = archives[usize::from(cache < case.short_of_history)].clone();
            let (port, own) = (network.bind(address(cache)), address(cache).into());
            let server = Server::carried(port, own, archive, Limits::default(), cache.into());
            let server = server.with_key(key(cache).dangerously_unsealed());
            server.gate().open();
            tasks.spawn(
                server.serve(|_| async { text_reply(StatusCode::NOT_FOUND, "no such path") }),
            );
        }
        let mut world = Self {
            case,
            test,
            network,
            clock,
            archives: [0, 1].map(|it| archives[it].clone()),
            documents: Vec::new(),
            delta_bytes: 0,
            _parts: (tasks, folder),
        };
        for period in [WEEKS_AGO, 24, DAYS_AGO, FIRST] {
            world.publish(period);
        }
        world.delta_bytes = 0;
        world
    }

    /// Goes to the start of this period, and publishes its list. From the first waking on, 20 relays join in each.
    fn publish(&mut self, period: u64) {
        let first = match period {
            WEEKS_AGO | 24 => period as u32 * 50,
            DAYS_AGO => 1300,
            _ => 8000 + (period - FIRST) as u32 * (20 + self.case.more_relays),
        };
        let cache = |number: u16| {
            let mut cache = entry(1_000_000 + u32::from(number));
            (cache.profile.role, cache.profile.onion_key) = (Role::Cache, key(number).public());
            cache.profile.ipv4 = Some(address(number));
            cache
        };
        let entries: Vec<Entry> = ((first..first + RELAYS - self.case.fewer_relays)
            .map(entry)
            .chain((0..CACHES).map(cache)))
        .collect();
        let mut body = (self.test).body(Period(period), self.documents.last(), entries);
        if self.case.has_maps {
            testing::prove_keys(&mut body);
        }
        let (document, parent) = (self.test.sign(body), self.documents.last());
        self.delta_bytes +=
            lanternway_codec::encode_lean(parent.map(|it| &***it), &document).len() as u64;
        self.clock.run_from(document.body().valid_after + HOUR / 60);
        for archive in &self.archives {
            archive.insert(document.clone()).unwrap();
        }
        self.documents.push(document);
    }

    fn present(&self) -> u64 {
        self.documents.last().unwrap().period().0
    }

    fn client(&self, number: u64, folder: &TempDir) -> Client {
        let clock = self.clock.clone();
        let mut builder: Builder = Client::builder(self.test.network.clone())
            .transport(Medium::Simulated(self.network.clone()).client(number))
            .clock(move || clock.now())
            .whole_lists()
            .blocking_on_saves()
            .state_dir(folder.path());
        if let Some(held) = self
            .documents
            .iter()
            .find(|it| Some(it.period().0) == self.case.held)
        {
            builder = builder.holding(held.clone());
        }
        if self.case.has_one_source {
            builder = builder.only(std::net::SocketAddr::V4(address(0)).into());
        }
        builder.build().unwrap()
    }

    fn sent_bytes(&self) -> u64 {
        self.network.paths().traffic().sent_bytes
    }

    /// The time and the bytes of a download that nothing stops.
    async fn one_download(&self) -> (Duration, u64) {
        let (began, before, folder) = (Instant::now(), self.sent_bytes(), TempDir::new().unwrap());
        self.client(0, &folder).refresh().await.unwrap();
        (began.elapsed(), self.sent_bytes() - before)
    }

    /// Kills a client after each `waking`, and starts it again so many periods later.
    /// Returns its bytes, as a multiple of one download and the deltas since.
    async fn waste_of_kills(&mut self, waking: Duration, periods_between: u64) -> f64 {
        let (_, bytes) = self.one_download().await;
        let (before, folder) = (self.sent_bytes(), TempDir::new().unwrap());
        for _ in 0..16 {
            let client = self.client(1, &folder);
            if let Ok(refresh) = timeout(waking, client.refresh()).await {
                assert_eq!(refresh.unwrap().directory.period().0, self.present());
                return (self.sent_bytes() - before) as f64 / (bytes + self.delta_bytes) as f64;
            }
            let is_expired = |it: lanternway_client::Directory| it.period().0 + 4 < self.present();
            assert!(!client.directory().is_ok_and(is_expired));
            drop(client);
            sleep(Duration::from_secs(15)).await;
            if periods_between > 0 {
                self.publish(self.present() + periods_between);
            }
        }
        f64::INFINITY
    }
}

/// A waking loses what follows its last whole quarter, and several sources what they send before one is chosen. So the
/// aim of 1.3 holds only for long wakings at one source: see `journal/design/no-waking-is-wasted.md`.
async fn assert_kills_waste_little(cases: impl IntoIterator<Item = Case>) {
    for case in cases {
        for (waking_s, periods_between, most) in [(20, 1, 1.5), (25, 24, 1.3)] {
            let (waking, mut world) = (Duration::from_secs(waking_s), World::new(case));
            let waste = world.waste_of_kills(waking, periods_between).await;
            eprintln!("{waste:.2}: {periods_between} apart, {case:?}");
            assert!(waste <= most || !case.has_one_source && waste.is_finite());
        }
    }
}

fn in_every_way(held: Option<u64>) -> impl Iterator<Item = Case> {
    let ways = [(false, false), (true, false), (false, true), (true, true)];
    ways.into_iter()
        .map(move |(blocks_datagrams, has_one_source)| Case {
            held,
            blocks_datagrams,
            has_one_source,
            has_keys: true,
            ..Case::default()
        })
}

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn a_snapshot_goes_on_across_kills_and_periods() {
    assert_kills_waste_little(in_every_way(None)).await;
}

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn a_long_delta_goes_on_in_the_next_period() {
    assert_kills_waste_little(in_every_way(Some(DAYS_AGO))).await;
}

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn two_steps_go_on_across_kills_and_periods() {
    assert_kills_waste_little(in_every_way(Some(WEEKS_AGO))).await;
}

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn a_snapshot_goes_on_without_keys_after_a_map_and_beside_a_cache_that_lacks_it() {
    let plain = Case::default();
    let sealed = Case {
        has_keys: true,
        ..plain
    };
    let after_a_map = Case {
        has_maps: true,
        ..sealed
    };
    let beside_another = Case {
        short_of_history: 1,
        ..sealed
    };
    assert_kills_waste_little([plain, after_a_map, beside_another]).await;
}

/// Its start would fill the line unseen. See `journal/bugs/discarded-bytes-stalled-every-waking.md`.
#[tokio::test(start_paused = true)]
async fn the_answer_to_a_resumed_download_brings_none_of_the_delta() {
    let world = World::new(Case {
        held: Some(DAYS_AGO),
        blocks_datagrams: true,
        has_one_source: true,
        has_keys: true,
        ..Case::default()
    });
    let folder = TempDir::new().unwrap();
    let waking = async |length| {
        let (before, client) = (world.sent_bytes(), world.client(1, &folder));
        assert!(timeout(length, client.refresh()).await.is_err());
        drop(client);
        sleep(Duration::from_secs(15)).await;
        world.sent_bytes() - before
    };
    waking(Duration::from_secs(15)).await;
    // By then the question has been answered, and no range can have been asked for.
    let sent_bytes = waking(Duration::from_millis(1200)).await;
    assert!((800..3000).contains(&sent_bytes), "{sent_bytes}");
}

/// It would fit one sealed record, which can't be read unless it comes whole.
#[tokio::test(start_paused = true)]
async fn a_delta_just_over_the_cut_comes_where_datagrams_are_blocked() {
    let mut world = World::new(Case {
        held: Some(FIRST),
        blocks_datagrams: true,
        has_keys: true,
        cuts_flows: true,
        more_relays: 295,
        ..Case::default()
    });
    world.publish(FIRST + 1);
    let bytes = world.delta_bytes;
    assert!((15_900..16_384).contains(&bytes), "{bytes}");
    let (time, _) = world.one_download().await;
    assert!(time < Duration::from_secs(15), "{time:?}");
}

/// The process stays, and finds its links dead and the list that it was fetching expired.
#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn a_download_goes_on_after_a_night_asleep() {
    for case in [None, Some(DAYS_AGO)].into_iter().flat_map(in_every_way) {
        let mut world = World::new(case);
        let (time, bytes) = world.one_download().await;
        let (before, folder) = (world.sent_bytes(), TempDir::new().unwrap());
        let client = world.client(1, &folder);
        let mut following = std::pin::pin!(client.clone().follow_with(drop));
        assert!(timeout(time * 2 / 3, &mut following).await.is_err());
        sleep(Duration::from_secs(30)).await;
        world.publish(FIRST + 9);
        let directory = tokio::select! {
            never = following => match never {},
            directory = timeout(time * 3, client.directory_after(None)) => directory.unwrap(),
        };
        assert_eq!(directory.period().0, world.present());
        let waste = (world.sent_bytes() - before) as f64 / (bytes + world.delta_bytes) as f64;
        eprintln!("{waste:.2}: asleep, {case:?}");
        assert!(waste <= if case.has_one_source { 1.6 } else { 2.0 });
    }
}

/// The phone loses its link and sleeps, for longer than any server may be silent.
#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn a_pause_is_not_blamed_on_the_only_source() {
    for case in in_every_way(None).filter(|it| it.has_one_source) {
        let (world, folder) = (World::new(case), TempDir::new().unwrap());
        let client = world.client(1, &folder);
        let mut refresh = std::pin::pin!(client.refresh());
        assert!(timeout(Duration::from_secs(5), &mut refresh).await.is_err());
        let silence = |is_silent| world.network.paths().silence(address(0).into(), is_silent);
        silence(true);
        assert!(timeout(Duration::from_secs(6), &mut refresh).await.is_err());
        sleep(Duration::from_secs(20)).await;
        silence(false);
        assert_eq!(refresh.await.unwrap().directory.period().0, FIRST);
    }
}

/// A known issue: finer steps would give a server more marks. See `journal/design/no-waking-is-wasted.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "each waking began again")]
async fn wakings_that_bring_less_than_a_quarter_add_up() {
    let mut world = World::new(Case {
        has_one_source: true,
        has_keys: true,
        ..Case::default()
    });
    let waste = world.waste_of_kills(Duration::from_secs(7), 0).await;
    assert!(waste.is_finite(), "each waking began again");
}

/// With these guards, a block of the first quarter was taken from a stream that had nearly brought it, in every waking.
#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn a_stream_that_loses_its_seat_finishes_its_block() {
    for draw in [101, 113, 122] {
        let mut world = World::drawn(Case::default(), draw);
        let waste = world.waste_of_kills(Duration::from_secs(20), 1).await;
        assert!(waste <= 1.5, "{draw}: {waste}");
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn wakings_that_bring_half_of_a_short_snapshot_on_streams_add_up() {
    assert_wakings_on_streams_add_up(12).await;
}

/// A known issue: see `journal/bugs/wakings-on-streams-kept-nothing.md`.
#[tokio::test(start_paused = true)]
#[ignore = "long"]
#[should_panic(expected = "the wakings don't add up")]
async fn wakings_that_bring_two_fifths_of_it_add_up_on_a_long_path() {
    assert_wakings_on_streams_add_up(10).await;
}

async fn assert_wakings_on_streams_add_up(waking_s: u64) {
    let case = Case {
        blocks_datagrams: true,
        has_keys: true,
        fewer_relays: RELAYS / 2,
        ..Case::default()
    };
    for draw in 1..=4 {
        let waste = World::drawn(case, draw)
            .waste_of_kills(Duration::from_secs(waking_s), 0)
            .await;
        assert!(waste.is_finite(), "the wakings don't add up");
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn a_snapshot_that_is_begun_just_before_the_top_goes_on_after_a_kill() {
    let case = Case {
        has_keys: true,
        ..Case::default()
    };
    let (mut world, folder) = (World::new(case), TempDir::new().unwrap());
    let (time, _) = world.one_download().await;
    let client = world.client(1, &folder);
    let top = async {
        sleep(Duration::from_millis(500)).await;
        world.publish(FIRST + 1);
    };
    assert!(
        tokio::join!(timeout(time * 3 / 4, client.refresh()), top)
            .0
            .is_err()
    );
    drop(client);
    sleep(Duration::from_secs(15)).await;
    let rest = timeout(time * 3 / 4, world.client(1, &folder).refresh()).await;
    assert_eq!(rest.unwrap().unwrap().directory.period().0, FIRST + 1);
}
