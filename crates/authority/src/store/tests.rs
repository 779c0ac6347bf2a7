//! What the store's tests share, and what a start finds of an earlier run's records.

mod claims;
mod journal;
mod tables;

use lanternway_format::{Epoch, Period, VoidPeriods, binary, testing::TestNetwork};
use lanternway_net::Clock;
use lanternway_protocol::REVOCATIONS_KEY;
use lanternway_protocol::message::{Batch, Certificate};
use lanternway_server::Archive;
use std::{fs, fs::File, path::PathBuf};

use tempfile::TempDir;

use super::*;
use crate::files::voids;

pub const NETWORK: Digest = Digest([1; 32]);
pub const IDENTITY: PublicKey = PublicKey([2; 32]);
const PLACES: [StoragePlace; 3] = [
    StoragePlace::Disk,
    StoragePlace::Journal,
    StoragePlace::Keys,
];

impl Store {
    /// What the committer's threads do, one after the other.
    pub(super) fn apply(&mut self, changes: &[Change]) -> Result<(), FileError> {
        self.write_label()?;
        if let Some(mut next) = self.leases.guard(|| self.records.apply(changes))? {
            self.marker.take(&mut next)?;
        }
        self.journal.apply(changes)
    }

    pub(super) fn set_aside(&self) -> Vec<String> {
        let tables = [&self.records.table, &self.journal.table].into_iter();
        tables.filter_map(Table::name_if_set_aside).collect()
    }
}

pub struct Folders {
    pub config: Config,
    _temporary: [TempDir; 2],
}

impl Folders {
    pub fn new() -> Self {
        Self::on(TempDir::new().unwrap())
    }

    /// For tests that sync thousands of times.
    pub fn in_memory() -> Self {
        Self::on(TempDir::new_in("/dev/shm").unwrap())
    }

    fn on(disk: TempDir) -> Self {
        let memory = TempDir::new_in("/dev/shm").unwrap();
        let (at, unused) = (|name| disk.path().join(name), ([127, 0, 0, 1], 0).into());
        let mut config = Config::new(at("network"), at("keys"), at("data"), unused, unused);
        config.runtime_dir = Some(memory.path().join("run"));
        Self {
            config,
            _temporary: [disk, memory],
        }
    }

    pub fn open(&self) -> Result<(Store, Stored), FileError> {
        Store::open(&self.config, NETWORK, IDENTITY, Clock::system().now())
    }

    /// A run that leaves a record in each place.
    pub fn run(&self) {
        let changes = PLACES.map(|place| change(place, "key", Some("value")));
        self.open().unwrap().0.apply(&changes).unwrap();
    }

    fn surviving_places(&self) -> Vec<StoragePlace> {
        self.open()
            .unwrap()
            .1
            .into_keys()
            .map(|(place, _)| place)
            .collect()
    }

    pub fn journal(&self) -> PathBuf {
        self.config.runtime_dir.as_ref().unwrap().join(JOURNAL_FILE)
    }
}

pub fn change(place: StoragePlace, key: &str, value: Option<&'static str>) -> Change {
    Change {
        place,
        key: key.into(),
        value: value.map(Bytes::from),
    }
}

#[test]
fn a_restart_finds_the_last_value_of_each_key_in_each_place() {
    let folders = Folders::new();
    let writes = [
        ("kept", Some("old")),
        ("gone", Some("old")),
        ("kept", Some("new")),
        ("gone", None),
        ("never", None),
    ];
    let changes = PLACES.map(|place| writes.map(|(key, value)| change(place, key, value)));
    folders
        .open()
        .unwrap()
        .0
        .apply(changes.as_flattened())
        .unwrap();
    let expected = PLACES.map(|place| ((place, "kept".into()), "new".into()));
    assert_eq!(folders.open().unwrap().1, Stored::from(expected));
}

#[test]
fn the_marker_outlives_a_lost_disk_and_a_damaged_one_is_none() {
    let folders = Folders::new();
    let (name, changes) = (
        (StoragePlace::Keys, MARKER_KEY.to_owned()),
        ["longer", "new"].map(|value| change(StoragePlace::Keys, MARKER_KEY, Some(value))),
    );
    for change in changes {
        folders.open().unwrap().0.apply(&[change]).unwrap();
    }
    fs::remove_dir_all(&folders.config.data_dir).unwrap();
    assert_eq!(folders.open().unwrap().1[&name], "new");
    fs::write(folders.config.keys.join(MARKER_KEY), "damaged").unwrap();
    assert!(!folders.open().unwrap().1.contains_key(&name));
}

#[test]
fn a_start_whose_marker_cannot_be_written_leaves_the_data_as_the_old_marker_knows_it() {
    let folders = Folders::new();
    folders.run();
    // Permissions wouldn't stop a test that runs as root.
    let [file, aside] = [MARKER_KEY, "aside"].map(|it| folders.config.keys.join(it));
    fs::rename(&file, &aside).unwrap();
    fs::create_dir(&file).unwrap();
    let failure = folders.open().unwrap().0.apply(&[]).unwrap_err();
    assert_eq!(failure.path, file);
    fs::remove_dir(&file).unwrap();
    fs::rename(&aside, &file).unwrap();
    fs::remove_file(folders.journal()).unwrap();
    let name = (StoragePlace::Disk, COPIED_KEY.into());
    assert!(!folders.open().unwrap().1.contains_key(&name));
}

#[test]
fn a_voiding_of_the_newest_list_is_refused_if_an_upload_was_stamped_too_long_after_it() {
    let (folders, length) = (Folders::new(), Duration::from_secs(60));
    let (config, genesis) = (&folders.config, Clock::system().now() - 30 * length);
    let net = TestNetwork::new(genesis, length);
    let header = net
        .receipt_in(Epoch(0), Digest::default(), Period(20), 0)
        .batch;
    let certificate = Certificate {
        batch: Batch {
            header,
            descriptors: Vec::new(),
        },
        acceptances: Vec::new(),
    };
    let stamped = Change {
        value: Some(binary::seal(&certificate).into()),
        ..change(StoragePlace::Disk, "certificate-1", None)
    };
    folders.open().unwrap().0.apply(&[stamped]).unwrap();
    let documents = config.data_dir.join(DOCUMENTS_FOLDER);
    let archive = Archive::open(&documents, &net.network, Clock::system()).unwrap();
    let parent = net.sign(net.body(Period(9), None, Vec::new()));
    let newest = net.sign(net.body(Period(10), Some(&parent), Vec::new()));
    for list in [parent, newest] {
        assert!(archive.insert(list).unwrap());
    }
    let refusal = |first, last| {
        let (first, last) = (Period(first), Period(last));
        let new = TestNetwork::with(genesis, length, |it| {
            it.void.push(VoidPeriods { first, last })
        });
        voids::check_is_whole(config, &new.network).err()
    };
    let cause = refusal(10, 15).unwrap().cause;
    assert!(
        cause.contains("not period 20, in which an upload was stamped"),
        "{cause}"
    );
    assert!(refusal(10, 16).is_none() && refusal(11, 15).is_none());
}

#[test]
fn revocations_that_the_key_folder_does_not_take_stop_nothing() {
    let folders = Folders::new();
    let (mut store, _) = folders.open().unwrap();
    for (key, is_stored) in [(REVOCATIONS_KEY, true), ("pledge-1", false)] {
        fs::create_dir(folders.config.keys.join(format!("{key}.pledge"))).unwrap();
        let outcome = store.apply(&[change(StoragePlace::Keys, key, Some("value"))]);
        assert_eq!(outcome.is_ok(), is_stored);
    }
    assert!(store.records.revocations_failure().is_some());
}

#[test]
fn the_marker_is_written_once_the_key_folder_has_room_again() {
    let folders = Folders::new();
    let file = folders.config.keys.join(MARKER_KEY);
    fs::create_dir_all(&file).unwrap();
    let (mut store, _) = folders.open().unwrap();
    fs::remove_dir(&file).unwrap();
    store.apply(&[]).unwrap();
    let written = Marked::read(&store.marker).unwrap().runs;
    assert_eq!(
        written.latest.started,
        store.records.table.label().unwrap().run
    );
}

#[test]
fn the_data_of_a_later_release_is_refused_and_left_alone() {
    let folders = Folders::new();
    let raised = change(StoragePlace::Disk, VERSION_KEY, Some("\x06"));
    folders.open().unwrap().0.apply(&[raised]).unwrap();
    let before = folders.files();
    let cause = folders.open().err().unwrap().cause;
    assert!(
        cause.starts_with("a later release has raised it to version 6"),
        "{cause}"
    );
    assert!(folders.files() == before);
}

#[test]
fn nothing_is_stored_until_the_fence_is_made() {
    let folders = Folders::new();
    let fence = folders.config.keys.join(lanternway_files::pledges::FENCE);
    folders::claim(&folders.config.keys).unwrap();
    std::os::unix::fs::symlink("nowhere", &fence).unwrap();
    let (mut store, _) = folders.open().unwrap();
    assert!(store.apply(&[]).is_err());
    fs::remove_file(&fence).unwrap();
    store.apply(&[]).unwrap();
    assert!(fence.is_dir());
}
