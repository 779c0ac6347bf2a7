//! Lists that are stored as their changes from earlier ones.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::sync::{Arc, Mutex};

use lanternway_client::{Builder, Client, Period};
use lanternway_format::{Body, Document, Flags, Form, Role, UnverifiedLean};
use tempfile::TempDir;

use crate::scripted::*;
use crate::state::guard;

struct Folder {
    stage: Stage,
    state: TempDir,
}

impl Folder {
    fn new() -> Self {
        Self {
            stage: Stage::new(HOUR, 0..0),
            state: tempfile::tempdir().unwrap(),
        }
    }

    /// In each period a relay joins, one leaves, and one in fifty has another weight. Some have every rare field.
    fn list(&self, period: u64, relays: u32) -> Document {
        let first = period as u32;
        let relay = |number: u32| {
            let mut relay = guard(number);
            relay.weight = 100 + (number + first) / 50;
            if number.is_multiple_of(100) {
                relay.profile.ipv6 = "[2001:db8::1]:443".parse().ok();
                relay.profile.policy = "accept:80,443".parse().unwrap();
                relay.profile.family = Some(key(1).public());
                (relay.second_confirmed, relay.flags) = (true, Flags::FAST);
                relay.extension = "Fast,Newer word\nanother line".parse().unwrap();
            }
            if number.is_multiple_of(300) {
                relay.profile.role = Role::Cache;
            }
            relay
        };
        let (test, entries) = (&self.stage.test, (first..first + relays).map(relay));
        let mut body: Body = test.body(Period(period), None, entries.collect());
        body.commit_to_parts();
        test.sign(body)
    }

    /// The same where relays prove their keys.
    fn proving(&self, period: u64, relays: u32) -> Document {
        let mut body = Body::clone(self.list(period, relays).body());
        lanternway_format::testing::prove_keys(&mut body);
        self.stage.test.sign(body)
    }

    fn client_in(&self, period: u64) -> Builder {
        let now = self.stage.top_of(period);
        (self.stage.client().clock(move || now)).state_dir(self.state.path())
    }

    fn store(&self, list: &Document) -> Client {
        let client = self.client_in(list.period().0).holding(list.clone());
        client.build().unwrap()
    }

    /// Whether a client that starts in the period of this list has exactly it.
    fn gives(&self, list: &Document) -> bool {
        let directory = self.client_in(list.period().0).build().unwrap().directory();
        directory.is_ok_and(|it| it.document().unwrap().text() == list.text())
    }

    fn files(&self) -> BTreeMap<String, Vec<u8>> {
        let entries = fs::read_dir(&self.state).unwrap().flatten();
        let files = entries.map(|it| (it.file_name().into_string().unwrap(), it.path()));
        (files.filter(|(name, _)| name.contains("document-") || name.starts_with("base-")))
            .map(|(name, path)| (name, fs::read(path).unwrap()))
            .collect()
    }

    fn names(&self) -> Vec<String> {
        self.files().into_keys().collect()
    }

    fn write(&self, name: &str, bytes: impl AsRef<[u8]>) {
        fs::write(self.state.path().join(name), bytes).unwrap();
    }
}

#[test]
#[ignore = "long"]
fn a_period_costs_a_small_part_of_the_list_and_the_folder_stays_bounded() {
    let (folder, mut written_bytes, mut text_bytes) = (Folder::new(), 0, 0);
    for period in 100..170 {
        let list = folder.list(period, 8000);
        folder.store(&list);
        assert!(folder.gives(&list), "{period}");
        let files = folder.files();
        let held = Vec::from_iter(files.iter().filter(|it| it.0.starts_with("document-")));
        assert!(held.len() == 1 && files.len() <= 32, "{:?}", files.keys());
        assert!(files.values().map(Vec::len).sum::<usize>() < list.text().len());
        written_bytes += held[0].1.len();
        text_bytes += list.text().len();
    }
    assert!(written_bytes < text_bytes / 30, "{written_bytes} bytes");
}

#[test]
fn maps_are_stored_as_changes_too_and_apart_from_whole_lists() {
    let folder = Folder::new();
    let lists = [100, 101, 102].map(|period| folder.proving(period, 8000));
    for map in lists.iter().map(|list| list.lean().to_map().unwrap()) {
        let client = || folder.client_in(map.period().0);
        client().holding(map.clone()).build().unwrap();
        // A whole list of the same period is no base of a map's, whatever it holds.
        folder.write("document-100", &lists[0].text()[..100]);
        let directory = client().build().unwrap().directory().unwrap();
        let stored = directory.document().unwrap();
        assert!(stored.form() == Form::Map && stored.map() == map.map());
    }
    let names = [
        "base-100.map",
        "base-101.map.from-100",
        "document-102.map.from-101",
    ];
    assert_eq!(folder.names(), names);
}

#[test]
fn a_list_shares_its_unchanged_entries_with_the_one_before_after_a_delta_and_after_a_start() {
    for form in [Form::List, Form::Map] {
        let folder = Folder::new();
        let [old, new] = [100, 101].map(|period| match form {
            Form::List => folder.list(period, 1000).lean(),
            Form::Map => folder.proving(period, 1000).lean().to_map().unwrap(),
        });
        let count_own = |old: &UnverifiedLean, new: &UnverifiedLean| {
            let places = |list: &UnverifiedLean| {
                let entries = list.unverified_body().entries.iter();
                BTreeSet::from_iter(entries.map(|entry| &raw const **entry))
            };
            places(new).difference(&places(old)).count()
        };
        // Twenty have a new weight, one joins, and the last has a new `parts` line.
        let delta = lanternway_codec::encode_lean(Some(&old), &new);
        let rebuilt = lanternway_codec::decode_held_within(Some(&old), &delta, usize::MAX);
        assert!(count_own(&old, &rebuilt.unwrap()) <= 22, "{form}");

        for list in [old, new] {
            folder.client_in(100).holding(list).build().unwrap();
        }
        let time = Arc::new(Mutex::new(folder.stage.top_of(100)));
        let clock = time.clone();
        let client = folder.client_in(100).clock(move || *clock.lock().unwrap());
        let client = client.build().unwrap();
        let first = client.directory().unwrap();
        *time.lock().unwrap() = folder.stage.top_of(101);
        let second = client.directory().unwrap();
        let own = count_own(first.document().unwrap(), second.document().unwrap());
        assert!((1..=22).contains(&own), "{form}: {own}");
    }
}

#[test]
fn a_list_that_shares_little_with_the_last_is_stored_whole() {
    let folder = Folder::new();
    for period in [100, 101, 1000] {
        folder.store(&folder.list(period, 1000));
    }
    assert_eq!(folder.names(), ["document-1000"]);
}

#[test]
fn the_texts_of_earlier_releases_are_read_and_then_replaced() {
    let folder = Folder::new();
    let lists = [100, 101, 102, 103].map(|period| folder.list(period, 1000));
    folder.write("document-100", lists[0].text());
    folder.write("document-101", lists[1].text());
    assert!(folder.gives(&lists[0]) && folder.gives(&lists[1]));
    lists[2..].iter().for_each(|list| drop(folder.store(list)));
    assert_eq!(folder.names(), ["base-102", "document-103.from-102"]);
}

#[tokio::test]
#[ignore = "long"]
async fn damage_to_any_file_gives_no_other_list_and_is_mended() {
    let folder = Folder::new();
    let lists = [100, 101, 102].map(|period| folder.list(period, 1000));
    lists.iter().for_each(|list| drop(folder.store(list)));
    let files = folder.files();
    assert_eq!(files.len(), 3);
    for (name, whole) in &files {
        let places = (0..40).chain((40..whole.len()).step_by(whole.len() / 40));
        for at in places {
            let mut flipped = whole.clone();
            flipped[at] ^= 1 << (at % 8);
            for damaged in [&flipped, &whole[..at]] {
                let _ = fs::remove_file(folder.state.path().join("document-102"));
                files.iter().for_each(|it| folder.write(it.0, it.1));
                folder.write(name, damaged);
                let held = folder.client_in(102).build().unwrap().newest_period();
                assert!(held.is_none() || folder.gives(&lists[2]), "{name} {at}");
                folder.store(&lists[2]);
                assert!(folder.gives(&lists[2]), "{name} {at}");
            }
        }
    }
}

#[tokio::test]
async fn a_running_client_stores_its_list_again_when_its_base_is_removed() {
    let folder = Folder::new();
    let lists = [100, 101].map(|period| folder.list(period, 1000));
    let [_, client] = lists.each_ref().map(|list| folder.store(list));
    fs::remove_file(folder.state.path().join("base-100")).unwrap();
    client.flush().await.unwrap();
    assert!(folder.gives(&lists[1]));
}

#[test]
#[ignore = "long"]
fn clients_that_store_and_tidy_at_once_never_set_the_folder_back() {
    let folder = &Folder::new();
    let lists = &Vec::from_iter((100..220).map(|period| folder.list(period, 500)));
    std::thread::scope(|threads| {
        for step in [1, 1, 1, 2] {
            threads.spawn(move || {
                for list in lists.iter().step_by(step) {
                    folder.store(list);
                    let restarted = folder.client_in(list.period().0).build().unwrap();
                    assert!(restarted.newest_period() >= Some(list.period()));
                }
            });
        }
    });
}
