//! A client behind a censor, in virtual time.

mod clock_table;
mod clocks;
mod cuts;
mod faults;
mod guesses;
mod hiding;
mod hosts;
mod imports;
mod listed;
mod marks;
mod newest;
mod privacy;
mod site;
mod splits;
mod wakings;

use std::time::Duration;

use lanternway_client::{Builder, Client, Mirror, Refresh, Via};
use lanternway_format::testing::{self, TestNetwork, entry};
use lanternway_format::{Body, Document, Form, Period};

use self::site::Censored;
use crate::mock::address;
use crate::world::{PERIOD, World};

const A: &str = "http://a.test/lists/";
const B: &str = "http://b.test/lists/";

/// It is the start of period 100.
struct Scene {
    world: World,
    net: Censored,
    history: Vec<Document>,
}

impl Scene {
    /// The network file names six fallbacks and these mirrors. The history has periods 85 to 106.
    fn new(mirrors: &[&str]) -> Self {
        Self::with(mirrors, |_| {})
    }

    fn with(mirrors: &[&str], edit: impl Fn(&mut Body)) -> Self {
        let mut world = World::new((0..6).map(address));
        let plain = world.test.network.clone();
        world.test = TestNetwork::with(plain.schedule().genesis, PERIOD, |file| {
            file.fallbacks = plain.fallbacks().into();
            file.fallbacks
                .extend(mirrors.iter().map(|it| it.to_string()));
        });
        assert_eq!(world.test.network.id(), plain.id());
        let mut history = Vec::new();
        for period in 85..=106 {
            let entries = (period..period + 600).map(entry).collect();
            let mut body = world
                .test
                .body(Period(period.into()), history.last(), entries);
            edit(&mut body);
            history.push(world.test.sign(body));
        }
        let net = Censored::default();
        for site in [&net.a, &net.b] {
            let world = world.clone();
            site.tell_time(move || world.now(), 0);
        }
        Self {
            world,
            net,
            history,
        }
    }

    fn list(&self, period: u64) -> Document {
        self.history[period as usize - 85].clone()
    }

    fn client(&self) -> Builder {
        self.world.client().transport(self.net.clone())
    }

    fn from(&self, sources: &[&str]) -> Builder {
        self.client()
            .only_from(sources.iter().map(|it| it.parse().unwrap()))
    }

    fn publish(&self, period: u64) {
        self.net.a.publish(&self.history, 90, period);
    }

    /// Has mirror A tell the true time, and give this `Age` with each reply to a URL without a query.
    fn tell_time(&self, age_s: u64) {
        let world = self.world.clone();
        self.net.a.tell_time(move || world.now(), age_s);
    }

    /// Publishes each list at its cut, and checks that the client uses it from the top of its period.
    async fn check_following(&self, client: &Client, periods: std::ops::RangeInclusive<u64>) {
        for period in periods {
            self.world
                .sleep_until(self.world.test.network.schedule().cut(Period(period)))
                .await;
            self.publish(period);
            self.world.sleep_until(self.world.top_of(period)).await;
            assert_eq!(client.directory().unwrap().period(), Period(period));
        }
    }
}

fn mirror(url: &str) -> [Mirror; 1] {
    [url.parse().unwrap()]
}

async fn refresh(client: Builder) -> Refresh {
    client.build().unwrap().refresh().await.unwrap()
}

fn outcome(refresh: &Refresh) -> (u64, Via) {
    (refresh.directory.period().0, refresh.via)
}

#[tokio::test(start_paused = true)]
async fn a_cold_start_takes_two_requests_on_one_connection_and_dials_nobody_else() {
    let scene = Scene::new(&[B]);
    scene.publish(100);
    let got = refresh(scene.from(&[A])).await;
    assert_eq!(
        got.directory.document().unwrap().text(),
        scene.list(100).text()
    );
    assert_eq!((got.via, got.report.requests), (Via::Snapshot, 2));
    assert_eq!(
        (
            scene.net.a.state().connections,
            scene.net.b.state().connections
        ),
        (1, 0)
    );
    assert_eq!(*scene.net.links.dialled.lock().unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn a_plain_web_server_is_found_to_be_a_mirror_without_a_path() {
    let scene = Scene::new(&[]);
    scene.publish(100);
    let got = refresh(scene.from(&["http://a.test"])).await;
    assert_eq!(
        (outcome(&got), got.report.faults.len()),
        ((100, Via::Snapshot), 0)
    );
}

#[tokio::test(start_paused = true)]
async fn with_every_server_blocked_the_network_files_mirror_keeps_a_client_on_time() {
    let scene = Scene::new(&[A]);
    scene.publish(100);
    let client = scene.client().build().unwrap();
    tokio::spawn(client.clone().follow());
    scene.check_following(&client, 101..=104).await;
    let paths = scene.net.a.take_paths();
    assert_eq!(
        paths[2..],
        [101, 102, 103, 104].map(|it| format!("v1/list/{it}/list-1.bin"))
    );
}

#[tokio::test(start_paused = true)]
async fn a_late_list_is_polled_for_though_the_servers_stay_silent() {
    let scene = Scene::new(&[]);
    scene.publish(100);
    let client = scene.client().mirrors(mirror(A)).build().unwrap();
    tokio::spawn(client.clone().follow());
    scene.world.sleep_until(scene.world.top_of(101)).await;
    scene.net.a.take_paths();
    tokio::time::sleep(Duration::from_secs(50)).await;
    let polls = scene.net.a.take_paths().len() / 2;
    assert!(polls >= 5, "{polls}");
}

#[tokio::test(start_paused = true)]
async fn a_mirror_that_is_named_at_run_time_is_tried_at_once() {
    let scene = Scene::new(&[]);
    scene.publish(100);
    let client = scene.client().build().unwrap();
    tokio::spawn(client.clone().follow());
    tokio::time::sleep(Duration::from_secs(2)).await;
    client.set_mirrors(mirror(A));
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(client.directory().unwrap().period(), Period(100));
    scene.check_following(&client, 101..=102).await;
}

#[tokio::test(start_paused = true)]
async fn a_proxy_that_remembers_a_missing_file_delays_no_list() {
    let scene = Scene::new(&[]);
    scene.net.a.state().remembered = Some(Default::default());
    scene.publish(99);
    let client = scene.from(&[A]).build().unwrap();
    assert_eq!(
        outcome(&client.refresh().await.unwrap()),
        (99, Via::Snapshot)
    );
    scene.publish(100);
    assert_eq!(outcome(&client.refresh().await.unwrap()), (100, Via::Delta));
}

#[tokio::test(start_paused = true)]
async fn a_new_process_resumes_a_snapshot_in_a_later_period() {
    for ignores_ranges in [false, true] {
        let (scene, state) = (Scene::new(&[]), tempfile::tempdir().unwrap());
        let client = || scene.from(&[A]).state_dir(state.path()).build().unwrap();
        scene.publish(100);
        let whole = refresh(scene.from(&[A])).await.report.wire_bytes;
        scene.net.a.state().breaks_at = Some(whole as usize * 2 / 3);
        scene.net.a.state().ignores_ranges = ignores_ranges;
        let error = client().refresh().await.unwrap_err().to_string();
        assert!(error.contains("broken reply"), "{error}");
        scene.net.a.state().breaks_at = None;
        scene.world.sleep_until(scene.world.top_of(103)).await;
        scene.publish(103);
        let got = client().refresh().await.unwrap();
        assert_eq!(outcome(&got), (103, Via::Snapshot));
        assert_eq!(got.report.wire_bytes > whole / 2, ignores_ranges);
        assert!(!state.path().join("partial").exists());
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the deltas began again")]
async fn a_new_process_resumes_deltas() {
    let (scene, state) = (Scene::new(&[]), tempfile::tempdir().unwrap());
    let client = || (scene.from(&[A]).state_dir(state.path())).holding(scene.list(88));
    scene.publish(100);
    let length = scene.net.a.state().files["v1/list/100/list-12.bin"].len();
    scene.net.a.state().breaks_at = Some(length * 2 / 3);
    client().build().unwrap().refresh().await.unwrap_err();
    scene.net.a.state().breaks_at = None;
    let got = refresh(client()).await;
    assert_eq!(outcome(&got), (100, Via::Delta));
    assert!(
        got.report.wire_bytes < length as u64,
        "the deltas began again"
    );
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a snapshot came after 97 periods")]
async fn a_client_that_is_over_96_periods_behind_gets_deltas() {
    let (scene, mut history) = (Scene::new(&[]), Vec::<Document>::new());
    for period in [3, 4, 100].map(Period) {
        let (test, entries) = (&scene.world.test, (0..600).map(entry).collect());
        history.push(test.sign(test.body(period, history.last(), entries)));
    }
    scene.net.a.publish(&history, 100, 100);
    for held in history[..2].iter().rev() {
        let got = refresh(scene.from(&[A]).holding(held.clone())).await;
        let lag = got.directory.period().0 - held.period().0;
        assert_eq!(got.via, Via::Delta, "a snapshot came after {lag} periods");
    }
}

#[tokio::test(start_paused = true)]
async fn a_path_that_breaks_each_connection_only_slows_a_snapshot() {
    let scene = Scene::new(&[]);
    scene.publish(100);
    scene.net.a.state().breaks_after = Some(5000);
    assert_eq!(
        outcome(&refresh(scene.from(&[A])).await),
        (100, Via::Snapshot)
    );
}

#[tokio::test(start_paused = true)]
async fn clients_of_maps_and_of_whole_lists_follow_as_key_proofs_come_and_go() {
    let proves = |period: u64| [100, 101, 104, 105].contains(&period);
    let scene = Scene::with(&[], |body| {
        if proves(body.period.0) {
            testing::prove_keys(body);
        }
    });
    let [map, whole] =
        [scene.from(&[A]), scene.from(&[A]).whole_lists()].map(|it| it.build().unwrap());
    for period in 100..=106 {
        scene.world.sleep_until(scene.world.top_of(period)).await;
        scene.publish(period);
        let new = scene.from(&[A]).build().unwrap();
        for (client, is_map) in [
            (&map, proves(period)),
            (&new, proves(period)),
            (&whole, false),
        ] {
            let directory = client.refresh().await.unwrap().directory;
            let list = directory.document().unwrap();
            assert_eq!(
                (list.id(), list.form() == Form::Map),
                (scene.list(period).id(), is_map)
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_annex_comes_whole_and_then_as_its_changes() {
    let (scene, mut held) = (Scene::new(&[]), None);
    let client = scene.from(&[A]).build().unwrap();
    for (period, name) in [(100, "new"), (101, "1"), (103, "new")] {
        scene.world.sleep_until(scene.world.top_of(period)).await;
        scene.publish(period);
        let directory = client.refresh().await.unwrap().directory;
        let whole = client.with_annex(&directory, held.as_ref()).await.unwrap();
        assert_eq!(held.insert(whole).body(), scene.list(period).body());
        assert_eq!(
            scene.net.a.take_paths().pop().unwrap(),
            format!("v1/list/{period}/annex-{name}.bin")
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_mirror_that_trickles_the_annex_is_joined_by_the_next() {
    let scene = Scene::new(&[]);
    scene.publish(100);
    scene.net.b.publish(&scene.history, 90, 100);
    let client = scene.from(&[A, B]).build().unwrap();
    let directory = client.refresh().await.unwrap().directory;
    let endless = [("v1/list/100/annex-new.bin".into(), vec![0; 200_000])];
    scene.net.a.state().files.extend(endless);
    scene.net.a.state().time_per_kb = Duration::from_secs(1);
    let began = tokio::time::Instant::now();
    client.with_annex(&directory, None).await.unwrap();
    assert!(began.elapsed().as_secs() < 32, "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn clients_far_behind_get_through_a_handover_and_the_revocation_of_every_key() {
    let scene = Scene::new(&[]);
    let (mut test, mut history) = (scene.world.test.clone(), Vec::<Document>::new());
    let handovers = test
        .lapsing_with_handover(Period(60))
        .body()
        .handovers
        .clone();
    for period in [2, 10, 60, 70, 80, 90, 100] {
        if period == 60 {
            test.identities[0] = testing::key("authority", 9);
        }
        let serial = period as u32;
        test.signers = Vec::from_iter(
            test.identities
                .iter()
                .map(|it| testing::signer(it, serial, serial)),
        );
        let mut body = test.body(
            Period(period),
            history.last(),
            (0..600).map(entry).collect(),
        );
        body.keys
            .iter_mut()
            .for_each(|key| key.revoked_below = serial);
        body.handovers = if period >= 60 {
            handovers.clone()
        } else {
            Vec::new()
        };
        history.push(test.sign(body));
    }
    scene.net.a.publish(&history, 80, 100);
    for (held, via) in [(0, Via::Snapshot), (1, Via::Delta), (3, Via::Delta)] {
        let client = scene
            .from(&[A])
            .holding(history[held].clone())
            .build()
            .unwrap();
        assert_eq!(outcome(&client.refresh().await.unwrap()), (100, via));
        assert_eq!(client.trust().handovers(), handovers);
    }
    // The founders' first keys no longer count with a client that knows better.
    scene.net.b.publish(&scene.history, 100, 100);
    let client = scene
        .from(&[B])
        .holding(history[5].clone())
        .build()
        .unwrap();
    let error = client.refresh().await.unwrap_err().to_string();
    assert!(error.contains("who have handed over"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_client_that_is_up_to_date_asks_for_one_delta_and_no_list_twice() {
    let scene = Scene::new(&[]);
    let client = scene.from(&[A]).holding(scene.list(100)).build().unwrap();
    for (newest, asked) in [
        (100, &["v1/list/101/list-1.bin", "v1/newest.txt"][..]),
        (101, &["v1/list/101/list-1.bin"]),
        (101, &["v1/list/102/list-1.bin", "v1/newest.txt"]),
    ] {
        scene.publish(newest);
        client.refresh().await.unwrap();
        assert_eq!(scene.net.a.take_paths(), asked);
    }
}
