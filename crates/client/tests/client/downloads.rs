//! Choosing, hedging and splitting, in virtual time, with bytes that are only compared.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lanternway_client::download::{
    self, Caches, Job, Offence, Outcome, Receiver, Rejection, ReplyHead, Report,
};
use lanternway_format::testing::TestNetwork;
use lanternway_format::{Period, Timestamp};
use lanternway_net::Endpoint;
use tokio::time::Instant;

use crate::mock::Conduct::{self, *};
use crate::mock::{Cache, Content, Links, ROUND_TRIP, address};
use crate::world::{PERIOD, World};

const WANTED: Period = Period(100);
const WARM: Option<Period> = Some(Period(99));
/// The delta from this period is outsized.
const HUGE_BASE: Period = Period(77);
const SNAPSHOT_BYTES: u64 = 640_000;
const DELTA_BYTES: u64 = 8_000;

#[tokio::test(start_paused = true)]
async fn a_warm_refresh_is_one_request_and_two_round_trips() {
    let (report, took) = Net::of(&[Honest; 5]).warm(0).await;
    assert_eq!(
        (report.outcome, report.requests, report.wire_bytes),
        (Outcome::Current, 1, DELTA_BYTES)
    );
    assert_eq!(took, 2 * ROUND_TRIP);
}

#[tokio::test(start_paused = true)]
async fn a_busy_cache_costs_one_hop_and_no_pause() {
    let (report, took) = Net::of(&[Busy, Honest]).warm(0).await;
    assert_eq!(
        (report.outcome, report.requests, took),
        (Outcome::Current, 2, 4 * ROUND_TRIP)
    );
}

#[tokio::test(start_paused = true)]
async fn a_hedge_is_dropped_unasked_when_the_first_connection_opens_after_all() {
    let net = Net::of(&[SlowToConnect, Honest]);
    let (report, took) = net.warm(0).await;
    assert_eq!(
        (report.outcome, report.hedges, took),
        (Outcome::Current, 1, ROUND_TRIP * 7 / 2)
    );
    assert_eq!(net.caches[1].request_count(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_minute_of_refusals_costs_few_requests_and_no_range_twice() {
    let net = Net::of(&[Honest, Busy, Busy, Busy]);
    let overload = async {
        for (conduct, after) in [
            (Busy, ROUND_TRIP * 3 / 2),
            (Honest, Duration::from_secs(60)),
        ] {
            tokio::time::sleep(after).await;
            net.links.put(0, Cache::new(&content(WANTED.0), conduct));
        }
    };
    let ((report, _), ()) = tokio::join!(net.cold(0), overload);
    assert_eq!(
        (report.outcome, report.wire_bytes),
        (Outcome::Current, SNAPSHOT_BYTES)
    );
    assert!(report.requests < 100, "{}", report.requests);
}

#[tokio::test(start_paused = true)]
async fn each_kind_of_bad_cache_is_left_within_about_a_second() {
    for conduct in [
        Silent,
        Unreachable,
        Corrupt,
        Truncated,
        Trickling,
        Stalling,
        Endless,
    ] {
        let (report, took) = Net::of(&[conduct, Honest]).warm(0).await;
        assert_eq!(
            (report.outcome, report.requests),
            (Outcome::Current, 2),
            "{conduct:?}"
        );
        assert!(
            took < Duration::from_millis(1400),
            "{conduct:?} took {took:?}"
        );
        let blamed: Vec<_> = report.faults.iter().map(|fault| &fault.cache).collect();
        assert_eq!(blamed, [&Endpoint::from(address(0))], "{conduct:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_cache_still_wins_when_no_other_is_better() {
    let (report, _) = Net::of(&[Trickling, Silent, Silent, Silent, Silent])
        .warm(0)
        .await;
    assert_eq!(
        (report.outcome, report.source),
        (Outcome::Current, Some(address(0).into()))
    );
}

#[tokio::test(start_paused = true)]
async fn tries_are_bounded_when_every_cache_is_bad() {
    for conduct in [Busy, Silent, Unreachable, Corrupt, Truncated, Stalling] {
        for held in [WARM, None] {
            let (report, took) = Net::of(&[conduct; 100]).download(held, 0).await;
            assert_eq!(report.outcome, Outcome::Exhausted, "{conduct:?}");
            assert!(
                report.requests <= 28,
                "{conduct:?}: {} requests",
                report.requests
            );
            assert!(took < Duration::from_secs(60), "{conduct:?} took {took:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn general_overload_is_met_with_growing_pauses() {
    let net = Net::of(&[Busy]);
    net.warm(0).await;
    let times: Vec<_> = net.caches[0]
        .requests
        .lock()
        .unwrap()
        .iter()
        .map(|(_, time)| *time)
        .collect();
    assert!(
        times[times.len() - 1] - times[times.len() - 2] >= 2 * ROUND_TRIP + Duration::from_secs(1)
    );
    assert_eq!(
        net.links.dialled.lock().unwrap().len(),
        times.len(),
        "busy caches send nobody to the authorities"
    );
}

#[tokio::test(start_paused = true)]
async fn two_frozen_caches_of_three_cost_two_requests_at_most() {
    for seed in 0..20 {
        let net = Net::of(&[Honest; 3]);
        for frozen in 0..2 {
            net.links.put(frozen, Cache::new(&content(99), Honest));
        }
        let (report, _) = net.warm(seed).await;
        assert_eq!(report.outcome, Outcome::Current);
        assert!(report.requests <= 3);
    }
}

#[tokio::test(start_paused = true)]
async fn six_caches_without_the_period_end_the_search() {
    let net = Net::of(&[Honest; 50]);
    (0..50).for_each(|number| drop(net.links.put(number, Cache::new(&content(99), Honest))));
    let (report, _) = net.warm(0).await;
    assert_eq!(
        (report.outcome, report.requests, report.held),
        (Outcome::Exhausted, 6, WARM)
    );
}

#[tokio::test(start_paused = true)]
async fn caches_are_chosen_by_capacity() {
    let net = Net::of(&[Honest; 2]);
    let caches = net
        .table(None)
        .with_listed([(address(0), 1000), (address(1), 3000)]);
    for seed in 0..1000 {
        download::run(
            Job {
                seed,
                ..Job::new(&caches, WARM, WANTED)
            },
            &net.links,
            &mut Comparer,
        )
        .await;
    }
    assert!((700..800).contains(&net.caches[1].request_count()));
}

#[tokio::test(start_paused = true)]
async fn a_cold_start_takes_a_little_from_a_fallback_and_the_rest_from_four_caches() {
    for fallback in [Honest, Busy] {
        let mut conducts = [Honest; 17];
        conducts[0] = fallback;
        let net = Net::of(&conducts);
        let (report, took) = net.cold(0).await;
        assert_eq!(
            (report.outcome, report.wire_bytes, report.hedges),
            (Outcome::Current, SNAPSHOT_BYTES, 0)
        );
        assert_eq!(took, ROUND_TRIP * if fallback == Busy { 6 } else { 4 });
        assert!(net.caches.iter().all(|cache| cache.request_count() <= 1));
    }
}

#[tokio::test(start_paused = true)]
async fn a_lone_server_gives_every_range_or_ignores_ranges() {
    for conduct in [Honest, IgnoringRanges] {
        let (report, _) = Net::of(&[conduct]).cold(0).await;
        assert_eq!(
            (report.outcome, report.wire_bytes),
            (Outcome::Current, SNAPSHOT_BYTES)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_failed_range_alone_is_fetched_again() {
    for conduct in [
        Silent,
        Unreachable,
        Truncated,
        Trickling,
        Stalling,
        IgnoringRanges,
        Endless,
        Busy,
    ] {
        let mut conducts = [Honest; 5];
        conducts[3] = conduct;
        let (report, took) = Net::of(&conducts).cold(0).await;
        assert_eq!(
            (report.outcome, report.requests),
            (Outcome::Current, 6),
            "{conduct:?}"
        );
        assert!(report.wire_bytes < SNAPSHOT_BYTES + 100_000, "{conduct:?}");
        assert!(took < Duration::from_secs(2), "{conduct:?} took {took:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_shorter_queue_is_joined_and_no_byte_is_wasted() {
    let (long, short) = (
        Queued(Duration::from_secs(4)),
        Queued(Duration::from_secs(1)),
    );
    for (seed, rest) in (0..20).zip([short, Honest].into_iter().cycle()) {
        let mut conducts = [rest; 17];
        (conducts[0], conducts[1]) = (Honest, long);
        let (report, took) = Net::of(&conducts).cold(seed).await;
        assert_eq!(
            (report.outcome, report.wire_bytes),
            (Outcome::Current, SNAPSHOT_BYTES)
        );
        assert!(took <= 6 * ROUND_TRIP + Duration::from_secs(1), "{took:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_queue_everywhere_brings_one_more_request_a_range() {
    let mut conducts = [Queued(Duration::from_secs(4)); 17];
    conducts[0] = Honest;
    let (report, took) = Net::of(&conducts).cold(0).await;
    assert_eq!(
        (report.outcome, report.requests, report.wire_bytes),
        (Outcome::Current, 9, SNAPSHOT_BYTES)
    );
    assert_eq!(took, 4 * ROUND_TRIP + Duration::from_secs(4));
}

#[tokio::test(start_paused = true)]
async fn a_false_range_is_escaped_from_and_no_honest_cache_is_blamed() {
    for seed in 0..30 {
        let mut conducts = [Honest; 5];
        conducts[seed as usize % 5] = Corrupt;
        let (report, _) = Net::of(&conducts).cold(seed).await;
        assert_eq!(report.outcome, Outcome::Current);
        assert!(
            report
                .faults
                .iter()
                .all(|fault| fault.cache == address(seed as u16 % 5).into())
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_frozen_fallback_does_not_hold_a_cold_client_back() {
    let net = Net::of(&[Honest; 17]);
    net.links.put(
        0,
        Cache::new(&content(90), Honest).hinting((1..17).map(address)),
    );
    let (report, took) = net.cold(0).await;
    assert_eq!(
        (report.outcome, report.held),
        (Outcome::Current, Some(WANTED))
    );
    assert!(took <= 8 * ROUND_TRIP, "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn false_hints_are_dropped_for_another_fallback() {
    for (hinted, guide) in [Silent, Unreachable, Corrupt, Trickling]
        .into_iter()
        .flat_map(|c| [(c, Busy), (c, Honest)])
    {
        let mut conducts = [hinted; 17];
        conducts[0] = guide;
        let mut net = Net::of(&conducts);
        net.world = World::new([0, 50].map(address));
        net.links.put(50, Cache::new(&content(100), Honest));
        let (report, took) = net.cold(0).await;
        assert_eq!(
            report.outcome,
            Outcome::Current,
            "{hinted:?} from {guide:?}"
        );
        assert!(
            took < Duration::from_secs(5),
            "{hinted:?} from {guide:?} took {took:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_test_network_dials_private_addresses_on_a_caches_word() {
    let links = Links::default();
    links.put(0, Cache::new(&content(100), Busy).hinting([address(1)]));
    let test = TestNetwork::with(Timestamp::now(), PERIOD, |file| {
        file.test_network = false;
        file.fallbacks = vec![format!("http://{}", address(0))];
    });
    let caches = Caches::new(&test.network, None).with_listed([(address(2), 1000)]);
    let report = download::run(Job::new(&caches, None, WANTED), &links, &mut Comparer).await;
    assert!(matches!(report.faults[0].offence, Offence::Busy));
    assert!(
        links
            .dialled
            .lock()
            .unwrap()
            .iter()
            .all(|server| *server == address(0).into())
    );
}

#[tokio::test(start_paused = true)]
async fn a_request_says_only_what_is_held_and_a_fixed_range() {
    let net = Net::of(&[Busy, Honest]);
    net.warm(0).await;
    net.cold(0).await;
    let heads: Vec<_> = net.caches[1]
        .requests
        .lock()
        .unwrap()
        .iter()
        .map(|(head, _)| head.clone())
        .collect();
    let tail = format!("host: {}\r\nconnection: close\r\n\r\n", address(1));
    assert_eq!(heads[0], format!("GET /v1/update/99 HTTP/1.1\r\n{tail}"));
    let last_range = format!("GET /v1/update/0 HTTP/1.1\r\nrange: bytes=602112-798719\r\n{tail}");
    assert!(heads.contains(&last_range), "{heads:?}");
}

#[tokio::test(start_paused = true)]
async fn a_slow_link_of_the_clients_own_is_not_choked_with_hedges() {
    for bytes_per_second in [4_000, 12_500, 31_250, 125_000] {
        let mut net = Net::of(&[Honest; 17]);
        net.links.downlink = Some((bytes_per_second, Arc::new(Instant::now().into())));
        let (report, took) = net.cold(0).await;
        let least = Duration::from_secs(SNAPSHOT_BYTES) / bytes_per_second + 4 * ROUND_TRIP;
        assert_eq!(report.outcome, Outcome::Current, "{bytes_per_second}");
        assert!(
            took < least.mul_f64(1.4),
            "{bytes_per_second}: {took:?} against {least:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn an_endless_delta_is_not_read_while_another_cache_may_do_better() {
    for seed in 0..10 {
        let (report, _) = Net::of(&[Endless, Endless, Endless, Honest])
            .warm(seed)
            .await;
        assert_eq!(
            (report.outcome, report.wire_bytes),
            (Outcome::Current, DELTA_BYTES)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_huge_delta_that_every_cache_offers_is_read_once() {
    let net = Net::of(&[Honest; 10]);
    let huge = update(HUGE_BASE.0, WANTED.0).len() as u64;
    let (report, _) = net.download(Some(HUGE_BASE), 0).await;
    assert_eq!(
        (report.outcome, report.requests, report.wire_bytes),
        (Outcome::Current, 4, huge)
    );
}

#[tokio::test(start_paused = true)]
async fn three_fallbacks_with_dead_hints_cost_about_two_seconds_each() {
    for seed in 0..20 {
        let mut net = Net::of(&[Unreachable; 60]);
        net.world = World::new([0, 1, 2, 3].map(address));
        for liar in 0..3 {
            net.links.put(
                liar,
                Cache::new(&content(100), Busy).hinting((10..26).map(|n| address(n + 16 * liar))),
            );
        }
        net.links.put(3, Cache::new(&content(100), Honest));
        let (report, took) = net.cold(seed).await;
        assert!(
            report.outcome == Outcome::Current && took < Duration::from_secs(7),
            "{took:?} {report:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn silent_servers_are_not_waited_out_when_others_have_nothing_newer() {
    for seed in 0..20 {
        let net = Net::of(&[Silent; 4]);
        for frozen in 0..2 {
            net.links.put(frozen, Cache::new(&content(99), Honest));
        }
        let (report, took) = net.warm(seed).await;
        assert!(
            report.outcome == Outcome::Exhausted && took < Duration::from_secs(3),
            "{took:?}"
        );
    }
}

/// Caches numbered from 0. Cache 0 is the one fallback and the first choice, and all hint at the rest.
struct Net {
    world: World,
    links: Links,
    caches: Vec<Cache>,
}

impl Net {
    fn of(conducts: &[Conduct]) -> Self {
        let (links, content) = (Links::default(), content(WANTED.0));
        let hints = (1..conducts.len() as u16).map(address);
        let caches = (0..).zip(conducts).map(|(n, conduct)| {
            links.put(n, Cache::new(&content, *conduct).hinting(hints.clone()))
        });
        Self {
            world: World::new([address(0)]),
            caches: caches.collect(),
            links,
        }
    }

    fn table(&self, held: Option<Period>) -> Caches {
        let listed = (0..self.caches.len() as u16).filter(|_| held.is_some());
        Caches::new(&self.world.test.network, None).with_listed(listed.map(|n| (address(n), 1000)))
    }

    async fn warm(&self, seed: u64) -> (Report, Duration) {
        self.download(WARM, seed).await
    }

    async fn cold(&self, seed: u64) -> (Report, Duration) {
        self.download(None, seed).await
    }

    async fn download(&self, held: Option<Period>, seed: u64) -> (Report, Duration) {
        let (caches, start) = (self.table(held), Instant::now());
        let job = Job {
            seed,
            first: Some(address(0).into()),
            ..Job::new(&caches, held, WANTED)
        };
        (
            download::run(job, &self.links, &mut Comparer).await,
            start.elapsed(),
        )
    }
}

fn update(held: u64, period: u64) -> Bytes {
    let length = match Period(held) {
        Period(0) => SNAPSHOT_BYTES,
        HUGE_BASE => 3_000_000,
        _ => DELTA_BYTES,
    };
    (0..length)
        .map(|index| (index % 251 + period) as u8)
        .collect()
}

fn content(period: u64) -> Content {
    Arc::new(move |held| (period, (held < period).then(|| update(held, period))))
}

struct Comparer;

impl Receiver for Comparer {
    type Part = Vec<u8>;

    fn begin(&mut self, _: &ReplyHead<'_>) -> Vec<u8> {
        Vec::new()
    }

    fn append(&mut self, part: &mut Vec<u8>, bytes: Bytes) {
        part.extend_from_slice(&bytes);
    }

    fn check(&mut self, held: Option<Period>, parts: Vec<Vec<u8>>) -> Result<Period, Rejection> {
        let bytes = parts.concat();
        let period = u64::from(*bytes.first().ok_or("empty")?);
        (bytes == update(held.unwrap_or_default().0, period))
            .then_some(Period(period))
            .ok_or("wrong bytes".into())
    }
}
