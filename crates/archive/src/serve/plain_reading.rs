//! Holds every path's replies against a plain reading of the lists: when the archive is whole, while it catches up,
//! and while reads fail. A reply is right, or is refused for now, or says what it lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::Response;
use lanternway_format::testing::{self, TestNetwork};
use lanternway_format::{Document, Period};
use lanternway_net::system_time;
use serde_json::Value;
use tempfile::TempDir;
use tokio::time::Instant;

use super::again::repeatable;
use super::routes::Route;
use crate::follow::{Shared, Want};

/// The chain, over three shelves. It has a short outage, and two long ones.
const CHAIN: [u64; 12] = [
    505, 506, 508, 511, 512, 513, 520, 521, 1030, 1031, 1032, 1033,
];
/// The chain passes over these, in which relay 3 returns and leaves again.
const PASSED_OVER: [u64; 2] = [514, 516];
const RELAYS: u32 = 6;

struct Scene {
    /// By period.
    lists: BTreeMap<u64, Document>,
    shared: Arc<Shared>,
    folder: TempDir,
}

impl Scene {
    fn new() -> Self {
        let hour = Duration::from_hours(1);
        let (net, folder) = (
            TestNetwork::new(system_time() - hour * 1032, hour),
            TempDir::new().unwrap(),
        );
        let mut lists = BTreeMap::new();
        let branch = [513].into_iter().chain(PASSED_OVER).zip(PASSED_OVER);
        let links = [0].into_iter().chain(CHAIN).zip(CHAIN).chain(branch);
        for (parent, period) in links {
            let is_listed = |number: &u32| match number {
                3 => period < 508 || period == 514,
                _ => !(period as u32 + number).is_multiple_of(4),
            };
            let entry = |number| {
                let mut entry = testing::entry(number);
                entry.weight = period as u32 / 2 + number;
                entry.profile.family = Some(testing::key("family", u64::from(number % 2)).public());
                entry
            };
            let entries = (0..RELAYS).filter(is_listed).map(entry).collect();
            lists.insert(
                period,
                net.sign(net.body(Period(period), lists.get(&parent), entries)),
            );
        }
        let shared = Shared::open(folder.path(), net.network.clone(), Vec::new()).unwrap();
        Self {
            lists,
            shared: shared.into(),
            folder,
        }
    }

    fn add(&self, periods: impl IntoIterator<Item = u64>) {
        for list in periods.into_iter().map(|it| &self.lists[&it]) {
            self.shared.store.add(list).unwrap();
            self.shared.store.add_votes(list.id(), list.text()).unwrap();
        }
        self.settle();
    }

    /// Does what a running archive does in the background.
    fn settle(&self) {
        self.shared.store.retry_reads();
        while self.shared.store.reinforce().unwrap() {}
        while self.shared.index.advance().unwrap_or(true) {}
        self.deny(|want| matches!(want, Want::Skipped(it) if !self.lists.contains_key(&it.0)));
    }

    /// Has every source say that it lacks these.
    fn deny(&self, is_denied: impl Fn(Want) -> bool) {
        let (mut progress, now) = (self.shared.progress(), Instant::now());
        for source in progress.sources() {
            for gap in progress
                .due(&source, now)
                .into_iter()
                .filter(|it| is_denied(it.want))
            {
                progress.begin(gap, &source, now);
                progress.note_miss(gap.want, &source, true, now);
            }
        }
    }

    fn get(&self, path: &str) -> Response<Bytes> {
        Route::of(&path.parse().unwrap())
            .unwrap()
            .answer(&self.shared)
    }

    /// The paths that were refused for now, or whose replies say that they are incomplete. All others must be right,
    /// but for a 404 of a period that `may_lack`.
    #[track_caller]
    fn unanswered(&self, may_lack: impl Fn(u64) -> bool) -> BTreeSet<String> {
        let mut unanswered = BTreeSet::new();
        let mut check = |path: String,
                         at: u64,
                         read: &dyn Fn(&[u8]) -> Option<String>,
                         right: Option<String>| {
            let reply = self.get(&path);
            match (reply.status().as_u16(), right) {
                (404, right) => assert!(right.is_none() || may_lack(at), "{path} is denied"),
                (200, right) if let Some(found) = read(reply.body()) => {
                    assert_eq!(Some(found), right, "{path}")
                }
                (200 | 503, _) => drop(unanswered.insert(path)),
                (other, _) => panic!("{path}: {other}"),
            }
        };
        let text = |body: &[u8]| Some(String::from_utf8_lossy(body).into_owned());
        let columns = |wanted: [usize; 3]| {
            move |body: &[u8]| {
                let rows = csv::Reader::from_reader(body).into_records().flatten();
                Some(
                    rows.map(|row| wanted.map(|it| &row[it]).join(" ") + "\n")
                        .collect(),
                )
            }
        };
        for at in (503..=525).chain(1029..=1033) {
            let own = self.lists.get(&at);
            let spelled =
                |text: fn(&Document) -> Vec<u8>| own.map(|it| String::from_utf8(text(it)).unwrap());
            check(
                format!("/v1/document/{at}"),
                at,
                &text,
                spelled(|it| it.to_text()),
            );
            check(
                format!("/v1/annex/{at}"),
                at,
                &text,
                spelled(|it| it.annex_text()),
            );
            check(
                format!("/v1/evidence/{at}"),
                at,
                &text,
                spelled(|it| it.text().to_vec()),
            );
            let parent = own.and_then(|it| it.body().parent);
            let rebuilt = |delta: &[u8]| {
                Some(
                    lanternway_codec::apply(own?, delta)
                        .unwrap()
                        .digest()
                        .to_string(),
                )
            };
            check(
                format!("/v1/before/{at}"),
                parent.map_or(0, |it| it.period.0),
                &rebuilt,
                parent.map(|it| it.digest.to_string()),
            );
            let digest = |body: &[u8]| {
                Some(
                    json(body)["lists"][0]["digest"]
                        .as_str()
                        .unwrap_or("")
                        .into(),
                )
            };
            let held = own
                .filter(|_| !may_lack(at))
                .map(|it| it.digest().to_string());
            check(
                format!("/v1/period/{at}"),
                at,
                &digest,
                Some(held.unwrap_or_default()),
            );

            // A client goes on with a list for three more periods.
            let in_use = self.lists.range(at - 3..=at).next_back();
            let last_of_chain = CHAIN.into_iter().rfind(|it| *it <= at).unwrap_or(0);
            for family in [None, Some(3)] {
                let filter = family.map_or(String::new(), |it| {
                    format!("&family={}", testing::entry(it).id())
                });
                let rows = in_use.map(|(period, list)| {
                    let key = testing::key("family", 1).public();
                    let relays = list
                        .body()
                        .relays()
                        .filter(|it| family.is_none() || it.profile.family == Some(key));
                    relays
                        .map(|it| format!("{period} {} {}\n", it.id(), it.weight))
                        .collect()
                });
                check(
                    format!("/v1/relays.csv?at={at}{filter}"),
                    own.map_or(last_of_chain, |_| at),
                    &columns([0, 1, 6]),
                    rows,
                );
            }
        }
        for (from, until) in [(0, 9999), (506, 513), (514, 521), (1031, 1032)] {
            let rows = self.lists.range(from..=until).map(|(period, list)| {
                let weights = Vec::from_iter(list.body().relays().map(|it| it.weight));
                format!(
                    "{period} {} {}\n",
                    weights.len(),
                    weights.iter().sum::<u32>()
                )
            });
            check(
                format!("/v1/totals.csv?from={from}&until={until}"),
                0,
                &columns([0, 3, 4]),
                Some(rows.collect()),
            );
        }
        for id in (0..RELAYS).map(|it| testing::entry(it).id()) {
            let weight = |period: u64| {
                (
                    period,
                    self.lists[&period]
                        .body()
                        .find(id)
                        .map_or(0, |it| it.weight),
                )
            };
            let mut history =
                Vec::from_iter(CHAIN.map(weight).into_iter().skip_while(|it| it.1 == 0));
            history.dedup_by_key(|it| it.1);
            let told = |body: &[u8]| {
                let found = Some(json(body)).filter(|it| it["complete"] == true)?;
                let points = found["relays"][0]["history"].as_array().unwrap().iter();
                Some(
                    points
                        .map(|it| format!("{} {}\n", it["period"], it["weight"]))
                        .collect(),
                )
            };
            let history = history
                .iter()
                .map(|(period, weight)| format!("{period} {weight}\n"));
            check(
                format!("/v1/relays?id={id}"),
                0,
                &told,
                Some(history.collect()),
            );
        }
        unanswered
    }

    /// A link to itself gives a system error at each read. Returns the files with their bytes.
    fn make_unreadable(&self, shelf: u64) -> Vec<(PathBuf, Vec<u8>)> {
        let files = fs::read_dir(self.folder.path().join(format!("lists/{shelf}"))).unwrap();
        let files = Vec::from_iter(files.map(|it| it.unwrap().path()));
        let swap = |path: PathBuf| {
            let bytes = fs::read(&path).unwrap();
            fs::remove_file(&path).unwrap();
            std::os::unix::fs::symlink(&path, &path).unwrap();
            (path, bytes)
        };
        files.into_iter().map(swap).collect()
    }
}

fn json(body: &[u8]) -> Value {
    serde_json::from_slice(body).unwrap()
}

#[test]
fn a_whole_archive_answers_everything() {
    let scene = Scene::new();
    // The lists that are passed over are the newest for a while.
    scene.add(CHAIN[..6].iter().copied().chain(PASSED_OVER));
    scene.add(CHAIN);
    assert_eq!(scene.unanswered(|_| false), [].into());
    assert_eq!(scene.get("/health").status(), 200);
    assert_eq!(
        scene.get("/v1/totals.csv").headers()["lanternway-missing"],
        "0"
    );
}

#[test]
fn an_archive_that_catches_up_gives_no_part_for_the_whole() {
    let scene = Scene::new();
    for &oldest in scene.lists.keys().rev() {
        scene.add([oldest]);
        let unanswered = scene.unanswered(|period| period < oldest);
        assert_eq!(unanswered.is_empty(), oldest == CHAIN[0], "{unanswered:?}");
        assert!(oldest > 1031 || !unanswered.contains("/v1/totals.csv?from=1031&until=1032"));
        assert_eq!(scene.get("/health").status() == 200, oldest == CHAIN[0]);
    }
}

#[test]
fn a_table_with_a_hole_comes_once_every_source_has_denied_it_and_says_what_it_lacks() {
    let scene = Scene::new();
    scene.add(CHAIN.into_iter().filter(|it| ![511, 512].contains(it)));
    assert_eq!(scene.get("/v1/totals.csv").status(), 503);
    scene.deny(|_| true);
    for (query, missing) in [("", "4"), ("?from=512", "1"), ("?until=508", "0")] {
        let reply = scene.get(&format!("/v1/totals.csv{query}"));
        assert_eq!(reply.headers()["lanternway-missing"], missing);
    }
}

/// Strangers who read no replies have a long one made again, and it is broken off if it has changed.
#[test]
#[should_panic(expected = "the table has changed under its reader")]
fn a_table_with_a_hole_is_made_again_as_it_was_once_that_is_filled() {
    let (scene, hole) = (Scene::new(), [511, 512]);
    scene.add(CHAIN.into_iter().filter(|it| !hole.contains(it)));
    scene.deny(|_| true);
    let route = Route::of(&"/v1/totals.csv".parse().unwrap()).unwrap();
    let work = repeatable(scene.shared.clone(), move |it| route.answer(it));
    let first = work.clone()();
    assert_eq!(first.status(), 200);
    assert_eq!(work.clone()().body(), first.body());
    scene.add(hole);
    assert!(
        work().body() == first.body(),
        "the table has changed under its reader"
    );
}

#[test]
fn an_archive_that_is_behind_waits_for_its_sources_and_counts_the_periods_that_none_tells_of() {
    let scene = Scene::new();
    scene.add(CHAIN[..5].iter().copied());
    let hear = |as_of| {
        let mut progress = scene.shared.progress();
        (progress.sources().iter()).for_each(|it| progress.news.note(it, as_of));
    };
    let missing = |until: u64| {
        let reply = scene.get(&format!("/v1/totals.csv?until={until}"));
        (reply.status() == 200).then(|| reply.headers()["lanternway-missing"].clone())
    };
    assert_eq!((missing(512).unwrap(), missing(513)), (0.into(), None));
    for path in ["/v1/relays.csv", "/v1/relays.csv?at=513"] {
        assert_eq!(scene.get(path).status(), 503);
    }
    assert_eq!(json(scene.get("/v1/relays").body())["complete"], false);
    hear(None);
    assert_eq!(missing(520).unwrap(), "8");
    let schedule = scene.shared.store.network().schedule();
    hear(Some(schedule.valid_after(Period(520))));
    assert_eq!((missing(519).unwrap(), missing(520)), (0.into(), None));
    hear(Some(system_time()));
    assert_eq!(missing(9999).unwrap(), "0");
}

#[test]
fn a_list_that_is_not_yet_indexed_has_its_row_and_hides_no_hole() {
    let scene = Scene::new();
    scene.add(CHAIN[..4].iter().copied());
    scene.shared.store.add(&scene.lists[&512]).unwrap();
    let table = scene.get("/v1/totals.csv?from=512&until=512").into_body();
    assert!(String::from_utf8_lossy(&table).contains("\n512,"));
    scene.settle();
    scene.shared.store.add(&scene.lists[&1033]).unwrap();
    assert_eq!(scene.get("/v1/totals.csv?until=513").status(), 503);
}

#[test]
fn failed_reads_deny_nothing_and_are_forgotten_as_soon_as_the_disk_is_well() {
    for shelf in 0..3 {
        let scene = Scene::new();
        scene.add(scene.lists.keys().copied());
        let files = scene.make_unreadable(shelf);
        for _ in 0..2 {
            assert!(!scene.unanswered(|_| false).is_empty());
            assert_eq!(scene.get("/health").status(), 503);
            scene.settle();
        }
        for (path, bytes) in files {
            fs::remove_file(&path).unwrap();
            fs::write(path, bytes).unwrap();
        }
        scene.settle();
        assert_eq!(scene.unanswered(|_| false), [].into());
        assert_eq!(scene.get("/health").status(), 200);
    }
}

#[test]
fn the_page_says_when_it_was_made_and_points_to_the_former_relays() {
    let scene = Scene::new();
    scene.add(CHAIN);
    let page = |path| String::from_utf8(scene.get(path).into_body().into()).unwrap();
    let (listed, link) = (
        page("/?nickname=relay3"),
        "/?nickname=relay3&amp;listed=false",
    );
    assert!(listed.contains(link) && listed.contains("As of 20") && listed.contains("maxlength"));
    assert!(page("/?nickname=relay3&listed=false").contains(">relay3</a>"));
}
