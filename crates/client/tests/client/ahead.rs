//! True lists that come before their time: the next one, and one that wrong clocks signed.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use lanternway_client::{Builder, Via};
use lanternway_download::Guards;
use lanternway_format::testing::entry;
use lanternway_format::{Document, Flags, Period, Timestamp};

use crate::mock::{Cache, Conduct::Honest, Content, Links, address, signed_time};
use crate::sim::{self, Net};
use crate::world::{PERIOD, World};

/// A day ahead, at periods of a minute.
const FAR: u64 = 1540;

/// Cache 0 is the client's first guard, and caches 1 to 3 are the fallbacks.
struct Scene {
    world: World,
    links: Links,
}

impl Scene {
    fn new() -> Self {
        let world = World::with((1..4).map(address), |file| {
            for (number, authority) in (500..).zip(&mut file.authorities) {
                authority.url = format!("http://{}", address(number));
            }
        });
        let links = Links::default();
        Self { world, links }
    }

    /// Each of these serves `content`, by a clock that is `behind_s` slow.
    fn serve(&self, caches: std::ops::Range<u16>, content: &Content, behind_s: u64) {
        for number in caches {
            let dated = Some((behind_s, 0));
            let cache = Cache::new(content, Honest);
            self.links.put(number, Cache { dated, ..cache });
        }
    }

    /// The network has no sealing keys, so only their signed word can take a list away.
    fn let_authorities_tell_the_time(&self) {
        let members = self.world.test.network.founders().members();
        for (seat, member) in members.iter().enumerate() {
            let world = self.world.clone();
            let testify = move |head: &str| signed_time(&world.test, seat, head, world.now());
            let authority = Cache {
                testimony: Some(Arc::new(testify)),
                ..Cache::new(&self.world.up_to(100), Honest)
            };
            (self.links.caches.lock().unwrap()).insert(member.url.parse().unwrap(), authority);
        }
    }

    fn client(&self) -> Builder {
        let client = self.world.client().transport(self.links.clone());
        client.first_choice(address(0).into())
    }

    fn child_of(&self, parent: u64, period: u64) -> Document {
        let (test, parent) = (&self.world.test, self.world.document(parent));
        test.sign(test.body(Period(period), Some(&parent), vec![entry(0)]))
    }

    /// The last quarter of period 100, when the next list is out.
    async fn near_the_top(&self) {
        let time = self.world.top_of(101) - PERIOD / 4;
        self.world.sleep_until(time).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_guard_that_gives_the_next_list_does_not_hide_the_one_in_use() {
    for held in [Some(98), None] {
        let scene = Scene::new();
        scene.serve(0..1, &scene.world.only(&scene.child_of(100, 101)), 0);
        scene.serve(1..4, &scene.world.up_to(100), 0);
        scene.near_the_top().await;
        let held = held.map(|period| scene.world.document(period));
        let client = held.into_iter().fold(scene.client(), Builder::holding);
        let refresh = client.build().unwrap().refresh().await.unwrap();
        assert_eq!(refresh.directory.period(), Period(100));
    }
}

#[tokio::test(start_paused = true)]
async fn the_next_list_is_taken_at_once_if_it_shows_that_none_was_missed() {
    let scene = Scene::new();
    scene.serve(0..4, &scene.world.only(&scene.child_of(99, 101)), 0);
    scene.near_the_top().await;
    let client = scene.client().holding(scene.world.document(99));
    let client = client.build().unwrap();
    assert_eq!(client.refresh().await.unwrap().report.requests, 1);
    assert_eq!(client.newest_period(), Some(Period(101)));
}

#[tokio::test(start_paused = true)]
async fn the_next_list_is_read_once_and_kept_if_nobody_gives_the_one_in_use() {
    let scene = Scene::new();
    let next = scene.world.only(&scene.child_of(100, 101));
    scene.serve(0..4, &next, 0);
    scene.near_the_top().await;
    let client = scene.client().holding(scene.world.document(99));
    let client = client.build().unwrap();
    let refresh = client.refresh().await.unwrap();
    assert_eq!(
        (client.newest_period(), refresh.via),
        (Some(Period(101)), Via::Snapshot)
    );
    assert_eq!(refresh.report.wire_bytes, next(0).1.unwrap().len() as u64);
}

#[tokio::test(start_paused = true)]
async fn a_guard_with_a_list_of_the_far_future_holds_nobody_back() {
    let scene = Scene::new();
    scene.serve(0..1, &scene.world.only(&scene.world.document(FAR)), 0);
    scene.serve(1..4, &scene.world.up_to(100), 0);
    let client = scene.client().holding(scene.world.document(99));
    let refresh = client.build().unwrap().refresh().await.unwrap();
    assert_eq!(refresh.directory.period(), Period(100));
}

#[tokio::test(start_paused = true)]
async fn one_guards_word_on_the_time_does_not_make_a_list_of_the_far_future_stick() {
    for held in [99, 100] {
        let scene = Scene::new();
        scene.serve(0..1, &scene.world.only(&scene.world.document(FAR)), 86_400);
        scene.serve(1..4, &scene.world.up_to(100), 0);
        let client = scene.client().holding(scene.world.document(held));
        let refresh = client.build().unwrap().refresh().await.unwrap();
        assert_eq!(refresh.directory.period(), Period(100));
    }
}

#[tokio::test(start_paused = true)]
async fn a_stored_list_of_the_far_future_goes_once_the_clock_and_the_authorities_agree() {
    let (scene, state) = (Scene::new(), tempfile::tempdir().unwrap());
    let far = state.path().join(format!("document-{FAR}"));
    std::fs::write(&far, scene.world.document(FAR).text()).unwrap();
    scene.let_authorities_tell_the_time();
    scene.serve(0..4, &scene.world.up_to(100), 0);
    for via in [Via::Snapshot, Via::Unchanged] {
        let client = scene.client().state_dir(state.path()).build().unwrap();
        let refresh = client.refresh().await.unwrap();
        assert_eq!(
            (refresh.directory.period(), refresh.via),
            (Period(100), via)
        );
    }
    assert!(!far.exists());
}

#[tokio::test(start_paused = true)]
async fn a_running_client_leaves_a_list_of_the_far_future_when_its_clock_is_set_right() {
    let (scene, ahead_ms) = (Scene::new(), Arc::new(AtomicU64::new(86_400_000)));
    let (world, error) = (scene.world.clone(), ahead_ms.clone());
    let clock = move || Timestamp(world.now().0 + error.load(Ordering::Relaxed));
    let client = scene.client().clock(clock);
    let client = client.holding(scene.world.document(FAR)).build().unwrap();
    assert_eq!(client.directory().unwrap().period(), Period(FAR));
    scene.let_authorities_tell_the_time();
    scene.serve(0..4, &scene.world.up_to(100), 0);
    tokio::spawn(client.clone().follow());
    tokio::time::sleep(Duration::from_secs(1)).await;

    ahead_ms.store(0, Ordering::Relaxed);
    let next = client.directory_after(Some(Period(FAR)));
    let next = tokio::time::timeout(Duration::from_secs(20), next).await;
    assert_eq!(next.unwrap().period(), Period(100));
}

/// The program last saw a list that later ones had replaced before the client gave them up.
#[tokio::test(start_paused = true)]
async fn whoever_waits_after_any_list_of_the_far_future_gets_the_true_one() {
    let scene = Scene::new();
    scene.let_authorities_tell_the_time();
    scene.serve(0..4, &scene.world.up_to(100), 0);
    let client = scene.client().holding(scene.world.document(FAR));
    let client = client.build().unwrap();
    client.refresh().await.unwrap();
    let after = async |period| {
        let next = client.directory_after(Some(Period(period)));
        let next = tokio::time::timeout(Duration::from_secs(10), next).await;
        next.ok().map(|it| it.period().0)
    };
    for (seen, next) in [(FAR - 2, Some(100)), (102, Some(100)), (100, None)] {
        assert_eq!(after(seen).await, next, "after {seen}");
    }
    assert_eq!(after(FAR + 1).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_guard_and_a_fallback_that_echo_a_slow_clock_bring_no_old_list_back() {
    let scene = Scene::new();
    scene.serve(0..2, &scene.world.up_to(40), 3600);
    scene.serve(2..4, &scene.world.up_to(100), 0);
    let slow = scene.world.top_of(40);
    let client = scene.client().clock(move || slow);
    let client = client.holding(scene.world.document(100)).build().unwrap();
    assert!(client.refresh().await.is_err());
    assert_eq!(client.newest_period(), Some(Period(100)));
}

#[test]
fn a_list_that_came_while_the_clock_was_ahead_has_path_guards_once_it_is_right() {
    let (world, ahead_ms) = (World::new([]), Arc::new(AtomicU64::new(86_400_000)));
    let (time, error) = (world.now(), ahead_ms.clone());
    let clock = move || Timestamp(time.0 + error.load(Ordering::Relaxed));
    let list = list_of_guards(&world, 100, 30);
    let client = world.client().clock(clock).holding(list).build().unwrap();
    ahead_ms.store(0, Ordering::Relaxed);
    assert!(client.directory().unwrap().guards().unwrap().count() > 0);
}

#[tokio::test(start_paused = true)]
async fn a_stored_list_is_not_given_up_because_most_witnesses_are_cut_off() {
    let (world, links) = (World::new((0..6).map(address)), Links::default());
    for number in 0..2 {
        let (echo, dated) = (Cache::new(&world.up_to(40), Honest), Some((3600, 0)));
        links.put(number, Cache { dated, ..echo });
    }
    let slow = world.top_of(40);
    let client = world.client().transport(links).clock(move || slow);
    let client = client.holding(world.document(100)).build().unwrap();
    assert!(client.refresh().await.is_err());
    assert_eq!(client.newest_period(), Some(Period(100)));
}

#[tokio::test(start_paused = true)]
async fn a_slow_clock_costs_the_witnesses_one_question_a_period() {
    let scene = Scene::new();
    scene.serve(0..4, &scene.world.up_to(100), 0);
    let slow = scene.world.top_of(40);
    let client = scene.client().clock(move || slow);
    let client = client.holding(scene.world.document(100)).build().unwrap();
    for _ in 0..10 {
        client.refresh().await.unwrap_err();
    }
    let caches = scene.links.caches.lock().unwrap();
    let asked = |number| caches[&address(number).into()].request_count();
    assert_eq!([1, 2, 3].map(asked), [1; 3]);
}

#[test]
fn directory_guards_drawn_from_a_list_of_the_far_future_leave_in_the_usual_time() {
    let mut net = Net::without_guards(&[sim::Conduct::Frozen(0); 1000]);
    let mut guards_in = |period| {
        net.wanted = period;
        let mut seen = net.warm(period).seen_by;
        seen.remove(&net.fallbacks[0]);
        seen
    };
    let drawn = guards_in(60_000);
    assert_eq!(guards_in(100), drawn);
    assert!(guards_in(100 + 2 * Guards::MIN_LIFETIME_PERIODS).is_disjoint(&drawn));
}

#[tokio::test(start_paused = true)]
async fn path_guards_drawn_from_a_list_of_the_far_future_leave_in_the_usual_time() {
    let (world, state) = (World::new([]), tempfile::tempdir().unwrap());
    let guards_in = async |period| {
        let (list, time) = (list_of_guards(&world, period, 300), world.top_of(period));
        let client = world.client().clock(move || time).state_dir(state.path());
        let client = client.transport(Links::default()).holding(list).build();
        let directory = client.unwrap().refresh().await.unwrap().directory;
        std::fs::remove_file(state.path().join(format!("document-{period}"))).unwrap();
        Vec::from_iter(directory.guards().unwrap().map(|guard| guard.id))
    };
    let drawn = guards_in(60_000).await;
    assert_eq!(guards_in(100).await, drawn);
    assert_ne!(guards_in(100 + 4320).await, drawn);
}

fn list_of_guards(world: &World, period: u64, count: u32) -> Document {
    let mut relays: Vec<_> = (0..count).map(entry).collect();
    for relay in &mut relays {
        relay.flags = Flags::all() - Flags::EXIT - Flags::BAD_EXIT;
    }
    world
        .test
        .sign(world.test.body(Period(period), None, relays))
}
