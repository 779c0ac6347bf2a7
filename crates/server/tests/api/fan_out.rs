//! One document spreads through simulated caches that choose their sources with the real code.
//!
//! Links and processors are modelled. Each server's followers share its uplink and all finish last, each
//! connection is in slow start, and no packet is lost.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use lanternway_server::{FOLLOWERS_PER_AUTHORITY, Kind, Limits, Sources, glances, search_step};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const AUTHORITIES: usize = 9;
const PERIOD: Duration = Duration::from_secs(60);
/// Those of `scenarios/herd/grown.toml`, in kB/s. An authority has the default.
const CACHE_UPLINKS: [u64; 8] = [2000, 3000, 5000, 8000, 10_000, 12_500, 16_000, 43_500];
/// What TCP sends in its first round trip.
const FIRST_WINDOW_BYTES: u64 = 14_000;
/// From the cut to publication.
const ROUND_MS: u64 = 1000;
/// From publication to the deadline, when a search starts.
const OVERDUE_MS: u64 = 14_000;
/// Long enough for a whole search.
const HORIZON_MS: u64 = OVERDUE_MS + 10_000;

/// What passing on one document takes.
#[derive(Clone, Copy, Debug)]
struct Hop {
    /// Decoding, verifying and encoding at one cache.
    work_ms: u64,
    bytes: u64,
}

/// With 8,000 relays.
const USUAL: Hop = Hop {
    work_ms: 30,
    bytes: 3200,
};
/// With 50,000. The work is several times what `bench/archive.py` measures, for volunteers' slower cores.
const GROWN: Hop = Hop {
    work_ms: 300,
    bytes: 20_000,
};

impl Hop {
    /// From when `source` starts to send so many copies until `cache` serves its own.
    fn ms(self, source: usize, copies: usize, cache: usize) -> u64 {
        let uplink = match source < AUTHORITIES {
            true => Limits::default().capacity_kb_s.into(),
            false => CACHE_UPLINKS[source % CACHE_UPLINKS.len()],
        };
        let doublings = u64::from(self.bytes.div_ceil(FIRST_WINDOW_BYTES).ilog2());
        let trip_ms = round_trip_ms(source, cache);
        self.bytes * copies as u64 / uplink + trip_ms / 2 + doublings * trip_ms + self.work_ms
    }
}

struct Outcome {
    /// When each good cache first serves the document, in order.
    served_ms: Vec<u64>,
    /// How many copies the busiest authority sends.
    most_copies: usize,
}

impl Outcome {
    fn percentile_ms(&self, percent: usize) -> u64 {
        self.served_ms[(self.served_ms.len() * percent).div_ceil(100) - 1]
    }
}

/// Nodes are spread over three sites.
fn round_trip_ms(a: usize, b: usize) -> u64 {
    [[40, 100, 180], [100, 40, 280], [180, 280, 40]][a % 3][b % 3]
}

/// Bad caches and silent authorities hold every request and never answer, which is the worst that
/// they can do: a wrong answer only makes the asker move on.
fn spread(
    seed: u64,
    hop: Hop,
    caches: usize,
    bad_share: f64,
    silent_authorities: usize,
) -> Outcome {
    #[derive(PartialEq, Eq, PartialOrd, Ord)]
    enum Event {
        Serves,
        Asks { source: usize },
    }
    let mut random = StdRng::seed_from_u64(seed);
    let nodes = AUTHORITIES + caches;
    let sources = Sources {
        authorities: (0..AUTHORITIES).collect(),
        caches: (AUTHORITIES..nodes).collect(),
    };
    let good: Vec<_> = (AUTHORITIES..nodes)
        .filter(|_| !random.random_bool(bad_share))
        .collect();
    let step_ms = search_step(PERIOD).as_millis() as u64;

    let mut followers = vec![Vec::new(); nodes];
    let mut events: BinaryHeap<_> = (silent_authorities..AUTHORITIES)
        .map(|node| Reverse((0, node, Event::Serves)))
        .collect();
    for &cache in &good {
        for kind in sources.waits(true, &mut random) {
            followers[*sources.pick(kind, &mut random).unwrap()].push(cache);
        }
        for time in glances(search_step(PERIOD), PERIOD / 4) {
            let source = *sources.pick(Kind::Cache, &mut random).unwrap();
            let time_ms = time.as_millis() as u64 - ROUND_MS;
            events.push(Reverse((time_ms, cache, Event::Asks { source })));
        }
        for (turn, source) in (1..).zip(sources.search(&mut random)) {
            events.push(Reverse((
                OVERDUE_MS + turn * step_ms,
                cache,
                Event::Asks { source },
            )));
        }
    }

    let (mut served_ms, mut copies) = (vec![None; nodes], vec![0; nodes]);
    while let Some(Reverse((now, node, event))) = events.pop() {
        match event {
            _ if served_ms[node].is_some() => {}
            Event::Serves => {
                served_ms[node] = Some(now);
                copies[node] += followers[node].len();
                for &follower in &followers[node] {
                    events.push(Reverse((
                        now + hop.ms(node, followers[node].len(), follower),
                        follower,
                        Event::Serves,
                    )));
                }
            }
            Event::Asks { source } if served_ms[source].is_some() => {
                copies[source] += 1;
                events.push(Reverse((
                    now + round_trip_ms(node, source) * 3 / 2 + hop.ms(source, 1, node),
                    node,
                    Event::Serves,
                )));
            }
            Event::Asks { .. } => {}
        }
    }
    let mut served_ms: Vec<_> = good
        .iter()
        .map(|cache| served_ms[*cache].unwrap_or(u64::MAX))
        .collect();
    served_ms.sort_unstable();
    Outcome {
        served_ms,
        most_copies: copies[..AUTHORITIES].iter().copied().max().unwrap(),
    }
}

/// The worst 99th percentile, last cache and busiest authority over twenty seeds.
fn worst(hop: Hop, caches: usize, bad_share: f64, silent_authorities: usize) -> (u64, u64, usize) {
    let outcomes: Vec<_> = (0..20)
        .map(|seed| spread(seed, hop, caches, bad_share, silent_authorities))
        .collect();
    let percentile = |percent| {
        outcomes
            .iter()
            .map(|outcome| outcome.percentile_ms(percent))
            .max()
            .unwrap()
    };
    let copies = outcomes
        .iter()
        .map(|outcome| outcome.most_copies)
        .max()
        .unwrap();
    let (p99, last) = (percentile(99), percentile(100));
    println!(
        "{hop:?}, {caches} caches, {bad_share} bad, {silent_authorities} authorities silent: p99 {p99} ms, last {last} ms, {copies} copies"
    );
    (p99, last, copies)
}

#[test]
fn four_hundred_caches_serve_it_within_a_second() {
    for (bad_share, silent_authorities) in [(0.0, 0), (0.05, 3)] {
        assert!(worst(USUAL, 400, bad_share, silent_authorities).0 < 1000);
    }
}

#[test]
fn an_authority_sends_no_more_copies_to_ten_times_the_caches() {
    for caches in [400, 4000] {
        let (p99, _, copies) = worst(USUAL, caches, 0.0, 0);
        assert!(p99 < 1000 && copies < FOLLOWERS_PER_AUTHORITY * 3 / 2);
    }
}

#[test]
fn bad_caches_cannot_keep_it_from_good_ones() {
    for bad_share in [0.2, 0.5, 0.9, 0.99] {
        let (_, last, copies) = worst(USUAL, 4000, bad_share, 3);
        assert!(last < HORIZON_MS && copies < FOLLOWERS_PER_AUTHORITY * 3);
    }
}

/// An authority needs up to a second from the sixth signature until it sends.
#[test]
fn every_one_of_two_thousand_caches_serves_a_grown_list_within_four_seconds() {
    for (bad_share, silent_authorities) in [(0.0, 0), (0.05, 3), (0.3, 3)] {
        assert!(worst(GROWN, 2000, bad_share, silent_authorities).1 < 4000);
    }
}

/// An authority's link alone needs over 3 s for its followers.
#[test]
fn they_serve_it_before_the_deadline_when_a_quarter_of_the_relays_change_keys() {
    let hop = Hop {
        bytes: 420_000,
        ..GROWN
    };
    assert!(worst(hop, 2000, 0.05, 3).1 < OVERDUE_MS);
}
