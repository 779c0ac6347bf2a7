//! What a client's own link does is no server's fault, and shows the client to no more of them.
//!
//! These use only the client's public interface, and judge only who sees it and which guards it keeps. In virtual time.

mod link;

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use lanternway_client::Client;
use lanternway_format::Document;
use tokio::time::Instant;

use self::link::Barrier::{self, Answers, Drops, HangsUp, Rejects};
use self::link::{Link, Shape};
use crate::mock::Content;
use crate::scripted::*;

const LISTED: Range<u16> = 0..16;
const FALLBACKS: Range<u16> = 20..28;
const BARRIERS: [Barrier; 8] = [
    Drops,
    Rejects,
    HangsUp,
    Answers(302, ""),
    Answers(200, "<html>Sign in</html>"),
    Answers(200, "Your data allowance is used up."),
    Answers(400, ""),
    Answers(502, ""),
];

/// Honest servers with the list of period 100, whose delta from 99 takes several datagrams.
struct Scene {
    stage: Stage,
    old: Document,
    new: Content,
}

/// A client that holds the list of period 99, and its link.
struct Phone {
    client: Client,
    link: Link,
}

impl Scene {
    fn new() -> Self {
        let stage = Stage::new(HOUR, FALLBACKS);
        let caches = Vec::from_iter(LISTED.map(|it| cache(it, true)));
        let (old, new) = (
            stage.list(99, &caches, 0..9),
            stage.list(100, &caches, 0..40),
        );
        let new = holding(&[&old, &new]);
        assert!((1300..4000).contains(&new(99).1.unwrap().len()));
        Self { stage, old, new }
    }

    fn phone(&self, round_trip_ms: u64, shape: Shape) -> Phone {
        let mut stage = self.stage.anew();
        stage.round_trip = Duration::from_millis(round_trip_ms);
        let link = Link::new(&stage, &self.new, shape);
        for servers in [LISTED, FALLBACKS, AUTHORITY..AUTHORITY + 9] {
            let served = link.served.clone();
            let content: Content = std::sync::Arc::new(move |held| served.lock().unwrap().0(held));
            stage.serve(servers, &content, NO_QUEUE);
        }
        let client = stage.client().transport(link.clone());
        let client = client.holding(self.old.clone()).build().unwrap();
        Phone { client, link }
    }

    /// Asserts that a fetch over this link works, and is seen by at most so many guards and by nobody else.
    async fn assert_seen_by(&self, most: usize, round_trip_ms: u64, shape: Shape) {
        let case = format!("{round_trip_ms} ms, {shape:?}");
        let (period, seen) = self.phone(round_trip_ms, shape).fetch().await;
        assert_eq!(period, Some(100), "{case}");
        assert!(
            seen.len() <= most && seen.iter().all(|it| LISTED.contains(it)),
            "{case}: seen by {seen:?}"
        );
    }
}

impl Phone {
    /// The period in use after a refresh, and whom that addressed.
    async fn fetch(&self) -> (Option<u64>, BTreeSet<u16>) {
        self.link.addressed.lock().unwrap().clear();
        let (period, _) = refresh(&self.client).await;
        (period, self.link.addressed.lock().unwrap().clone())
    }

    /// The listed caches that it tries while it can reach nobody.
    async fn guards(&self) -> BTreeSet<u16> {
        self.set(Shape {
            against_datagrams: Some(Rejects),
            against_streams: Some(Rejects),
            ..Shape::default()
        });
        let (_, mut addressed) = self.fetch().await;
        addressed.retain(|it| LISTED.contains(it));
        assert_eq!(addressed.len(), 4);
        addressed
    }

    fn set(&self, shape: Shape) {
        *self.link.shape.lock().unwrap() = shape;
    }
}

/// Outages from and until so many milliseconds from now.
fn outages(barrier: Barrier, spans_ms: impl IntoIterator<Item = Range<u64>>) -> Shape {
    let at = |ms| Instant::now() + Duration::from_millis(ms);
    let spans = spans_ms.into_iter().map(|it| at(it.start)..at(it.end));
    Shape {
        outages: spans.map(|span| (span, barrier)).collect(),
        ..Shape::default()
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn no_outage_of_its_own_link_gives_a_client_a_new_guard() {
    let scene = Scene::new();
    let mut lengths_ms = vec![1, 30, 300, 700, 1500, 3000, 5000, 9000, 9900];
    lengths_ms.extend((10_100..26_000).step_by(1300).chain([60_000]));
    for barrier in BARRIERS {
        for (start_ms, length_ms) in
            (lengths_ms.iter()).flat_map(|it| [0, 30].map(|start| (start, it)))
        {
            let phone = scene.phone(50, Shape::default());
            let before = phone.guards().await;
            phone.set(outages(barrier, Some(start_ms..start_ms + length_ms)));
            phone.fetch().await;
            let case = format!("{barrier:?} for {length_ms} ms from {start_ms} ms");
            assert_eq!(phone.guards().await, before, "{case}");
        }
    }
}

/// The link works only for moments, in one of which a witness delivers.
#[tokio::test(start_paused = true)]
async fn a_link_that_comes_and_goes_gives_a_client_no_new_guard() {
    let (scene, mut deliveries) = (Scene::new(), 0);
    for barrier in [Drops, Rejects] {
        for dead_ms in [400, 1100, 2300, 5200, 10_400, 12_000, 15_000] {
            for alive_ms in [60, 130, 400, 1000] {
                let phone = scene.phone(50, Shape::default());
                let before = phone.guards().await;
                let starts = (0..120_000).step_by(dead_ms + alive_ms);
                phone.set(outages(barrier, starts.map(|it| it..it + dead_ms as u64)));
                let (period, seen) = phone.fetch().await;
                deliveries += u32::from(period == Some(100) && seen.len() > before.len());
                let case = format!("{barrier:?} for {dead_ms} ms, then {alive_ms} ms alive");
                assert_eq!(phone.guards().await, before, "{case}");
            }
        }
    }
    assert!(deliveries > 0, "no witness ever delivered");
}

/// An outage ends while the witnesses are asked, and the next begins just after one has delivered.
#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn a_second_outage_at_any_moment_gives_a_client_no_new_guard() {
    let scene = Scene::new();
    for barrier in [Drops, Rejects] {
        for start_ms in (15_000..18_000).step_by(70) {
            for length_ms in [200, 1500, 20_000] {
                let phone = scene.phone(50, Shape::default());
                let before = phone.guards().await;
                let mut shape = outages(Drops, Some(0..15_000));
                (shape.outages)
                    .extend(outages(barrier, Some(start_ms..start_ms + length_ms)).outages);
                phone.set(shape);
                phone.fetch().await;
                let case = format!("{barrier:?} for {length_ms} ms from {start_ms} ms");
                assert_eq!(phone.guards().await, before, "{case}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn guards_that_are_out_of_reach_while_the_link_works_earn_one_more() {
    let scene = Scene::new();
    for barrier in BARRIERS {
        for (round_trip_ms, against_datagrams) in [
            (50, None),
            (50, Some(Drops)),
            (50, Some(Rejects)),
            (1200, None),
        ] {
            let phone = scene.phone(round_trip_ms, Shape::default());
            let before = phone.guards().await;
            phone.set(Shape {
                cut_off: Some((before.clone(), barrier)),
                against_datagrams,
                ..Shape::default()
            });
            assert_eq!(phone.fetch().await.0, Some(100));
            let case = format!("{barrier:?}, {round_trip_ms} ms, {against_datagrams:?}");
            let after = phone.guards().await;
            assert_eq!(after.difference(&before).count(), 1, "{case}");
        }
    }
}

/// To the client that is the same as above. See `docs/proven-limits.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the network has given it a guard")]
async fn a_network_that_blocks_just_its_guards_leaves_no_trace_on_a_client() {
    let phone = Scene::new().phone(50, Shape::default());
    let before = phone.guards().await;
    phone.set(Shape {
        cut_off: Some((before.clone(), Drops)),
        ..Shape::default()
    });
    phone.fetch().await;
    let after = phone.guards().await;
    assert_eq!(after, before, "the network has given it a guard");
}

/// The most guards that may see a fetch whose first answer takes so long.
fn guards_allowed(first_answer_ms: u64) -> usize {
    if first_answer_ms < 1980 { 2 } else { 4 }
}

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn a_modem_that_answers_handshakes_shows_a_client_to_no_witness() {
    let scene = Scene::new();
    let modem = |against_datagrams| Shape {
        splits_tcp: true,
        against_datagrams,
        ..Shape::default()
    };
    for round_trip_ms in (20..4800).step_by(90) {
        let by_stream_ms = 330 + 2 * round_trip_ms;
        for (shape, first_answer_ms) in [
            (modem(None), round_trip_ms),
            (modem(Some(Drops)), by_stream_ms),
            (modem(Some(Rejects)), by_stream_ms),
        ] {
            let most = guards_allowed(first_answer_ms);
            scene.assert_seen_by(most, round_trip_ms, shape).await;
        }
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "seen by")]
async fn a_client_without_datagrams_behind_a_far_modem_is_seen_by_two_guards() {
    let shape = Shape {
        splits_tcp: true,
        against_datagrams: Some(Drops),
        ..Shape::default()
    };
    Scene::new().assert_seen_by(2, 1500, shape).await;
}

#[tokio::test(start_paused = true)]
async fn a_firewall_that_turns_one_protocol_away_shows_a_client_to_no_witness() {
    let scene = Scene::new();
    for round_trip_ms in (20..4800).step_by(170) {
        let shape = Shape {
            against_datagrams: Some(Rejects),
            ..Shape::default()
        };
        let most = guards_allowed(round_trip_ms);
        scene.assert_seen_by(most, round_trip_ms, shape).await;
        for barrier in BARRIERS.into_iter().chain([Answers(503, "")]) {
            let shape = Shape {
                against_streams: Some(barrier),
                ..Shape::default()
            };
            scene.assert_seen_by(most, round_trip_ms, shape).await;
        }
    }
}

/// Pairs of MTUs, from one that passes only knocks to one that passes all but a full datagram.
fn small_mtus() -> impl Iterator<Item = Option<(usize, usize)>> {
    let each_way = |mtu| [(mtu, mtu), (mtu, usize::MAX), (usize::MAX, mtu)];
    let mtus = [20, 200, 548, 772, 1096, 1215].into_iter();
    mtus.flat_map(each_way).map(Some)
}

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn no_mtu_shows_a_client_to_more_than_two_guards() {
    let scene = Scene::new();
    for (mtus, splits_tcp) in small_mtus().flat_map(|it| [(it, false), (it, true)]) {
        for round_trip_ms in [4, 20, 45, 60, 150, 300, 400, 650, 1200, 1600] {
            let shape = Shape {
                mtus,
                splits_tcp,
                ..Shape::default()
            };
            scene.assert_seen_by(2, round_trip_ms, shape).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_with_a_small_mtu_gets_the_list_from_guards_that_have_lines() {
    let scene = Scene::new();
    for (mtus, wait_ms) in small_mtus().flat_map(|it| [(it, 100), (it, 1500)]) {
        let shape = Shape {
            mtus,
            ..Shape::default()
        };
        let phone = scene.phone(20, shape);
        phone.link.served.lock().unwrap().1 = Duration::from_millis(wait_ms);
        let (period, seen) = phone.fetch().await;
        assert_eq!(period, Some(100), "{mtus:?}, {wait_ms} ms");
        assert!(seen.last() < Some(&AUTHORITY), "{mtus:?}: {seen:?}");
    }
}

/// Denials fit its link, and the delta that comes in the end doesn't.
#[tokio::test(start_paused = true)]
async fn a_running_client_with_a_small_mtu_gets_a_late_list_from_its_guards() {
    let scene = Scene::new();
    for mtus in small_mtus() {
        let shape = Shape {
            mtus,
            ..Shape::default()
        };
        let Phone { client, link } = scene.phone(20, shape);
        link.served.lock().unwrap().0 = holding(&[&scene.old]);
        let following = tokio::spawn(client.clone().follow());
        tokio::time::sleep(HOUR / 12).await;
        link.addressed.lock().unwrap().clear();
        link.served.lock().unwrap().0 = scene.new.clone();
        tokio::time::sleep(HOUR / 12).await;
        following.abort();
        let seen = link.addressed.lock().unwrap();
        assert_eq!(client.newest_period().unwrap().0, 100, "{mtus:?}");
        assert!(seen.last() < Some(&LISTED.end), "{mtus:?}: {seen:?}");
    }
}
