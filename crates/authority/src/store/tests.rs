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
fn a_journal_outlives_a_lost_disk() {
    let folders = Folders::new();
    folders.run();
    fs::remove_dir_all(&folders.config.data_dir).unwrap();
    assert_eq!(
        folders.surviving_places(),
        [StoragePlace::Journal, StoragePlace::Keys]
    );
}

#[test]
fn a_journal_from_another_boot_is_discarded() {
    let folders = Folders::new();
    folders.run();
    let mut journal = Table::open(&folders.journal()).unwrap();
    let label = Label {
        boot: "another".into(),
        ..journal.label().unwrap().clone()
    };
    journal.set_label(&label).unwrap();
    drop(journal);
    assert_eq!(
        folders.surviving_places(),
        [StoragePlace::Disk, StoragePlace::Keys]
    );
}

#[test]
fn a_journal_that_missed_a_run_is_discarded() {
    let folders = Folders::new();
    folders.run();
    let copy = fs::read(folders.journal()).unwrap();
    folders.run();
    fs::write(folders.journal(), copy).unwrap();
    assert_eq!(
        folders.surviving_places(),
        [StoragePlace::Disk, StoragePlace::Keys]
    );
}

#[test]
fn a_journal_whose_count_cannot_be_read_is_set_aside() {
    let folders = Folders::new();
    folders.run();
    let count_file = folders.journal().with_file_name(COUNT_FILE);
    fs::remove_file(&count_file).unwrap();
    fs::create_dir(count_file).unwrap();
    let (store, stored) = folders.open().unwrap();
    assert_eq!(store.set_aside(), [JOURNAL_FILE]);
    assert!(stored.keys().all(|it| it.0 != StoragePlace::Journal));
}

#[test]
fn a_journal_that_missed_a_run_is_discarded_though_the_disk_is_lost() {
    let folders = Folders::new();
    folders.run();
    let copy = fs::read(folders.journal()).unwrap();
    let count_file = folders.journal().with_file_name(COUNT_FILE);
    let count = fs::read(&count_file).unwrap();
    folders.run();
    fs::write(folders.journal(), copy).unwrap();
    fs::write(count_file, count).unwrap();
    fs::remove_dir_all(&folders.config.data_dir).unwrap();
    assert_eq!(folders.surviving_places(), [StoragePlace::Keys]);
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
fn nothing_is_written_once_another_host_has_taken_a_folder() {
    let places: [fn(&Config) -> &PathBuf; 2] = [|it| &it.keys, |it| &it.data_dir];
    for folder in places {
        let folders = Folders::new();
        let (mut store, _) = folders.open().unwrap();
        fs::write(folder(&folders.config).join(".in-use"), "another").unwrap();
        let changes = PLACES.map(|place| change(place, "key", Some("value")));
        assert!(store.apply(&changes).is_err() && store.leases.loss().is_some());
        drop(store);
        assert_eq!(folders.surviving_places(), []);
    }
}

/// Where locks don't reach other hosts, the earlier one goes on until it finds another name. The start would miss what
/// it wrote between the reading and that.
#[test]
fn a_start_writes_its_name_into_both_folders_before_it_reads_them() {
    let folders = Folders::new();
    folders.run();
    let config = &folders.config;
    let names = || [&config.keys, &config.data_dir].map(|it| fs::read(it.join(".in-use")).unwrap());
    let before = names();
    let _claimed = claim_all(
        config,
        config.runtime_dir.as_ref().unwrap(),
        NETWORK,
        IDENTITY,
    )
    .unwrap();
    assert!(names().iter().zip(&before).all(|(new, old)| new != old));
}

/// A folder in the place of the lease's file stands for a disk without room to make that.
#[test]
fn a_start_that_could_not_write_its_name_goes_on_only_if_nobody_has_written_since() {
    for has_other_written in [false, true] {
        let folders = Folders::new();
        folders.run();
        let (config, lease) = (&folders.config, folders.config.keys.join(".in-use"));
        fs::remove_file(&lease).unwrap();
        let claimed =
            claim_all(config, &runtime_dir(config, &IDENTITY), NETWORK, IDENTITY).unwrap();
        fs::remove_file(&lease).unwrap();
        fs::create_dir(&lease).unwrap();
        let now = Clock::system().now();
        let (mut store, _) = Store::read(config, claimed, NETWORK, IDENTITY, now).unwrap();
        assert!(store.write_label().is_err() && store.leases.loss().is_none());
        if has_other_written {
            let mut table = Table::open(&config.data_dir.join(DISK_FILE)).unwrap();
            table
                .apply(&[("signed", Some(&"more".into()))].into())
                .unwrap();
        }
        fs::remove_dir(&lease).unwrap();
        assert_eq!(store.write_label().is_err(), has_other_written);
        assert_eq!(store.leases.loss().is_some(), has_other_written);
    }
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
fn a_journal_dated_in_the_future_is_discarded_unless_the_disk_agrees() {
    let folders = Folders::new();
    folders.run();
    let mut journal = Table::open(&folders.journal()).unwrap();
    let mut label = journal.label().unwrap().clone();
    label.run = label.run + Duration::from_secs(86_400);
    journal.set_label(&label).unwrap();
    drop(journal);
    assert_eq!(
        folders.surviving_places(),
        [StoragePlace::Disk, StoragePlace::Keys]
    );
}

#[test]
fn a_damaged_journal_and_a_damaged_disk_are_set_aside() {
    let folders = Folders::new();
    folders.run();
    let disk = folders.config.data_dir.join(DISK_FILE);
    fs::write(folders.journal(), [0x55; 10_000]).unwrap();
    assert_eq!(
        folders.surviving_places(),
        [StoragePlace::Disk, StoragePlace::Keys]
    );
    fs::write(&disk, [0x55; 10_000]).unwrap();
    assert_eq!(folders.surviving_places(), [StoragePlace::Keys]);
    for path in [folders.journal(), disk] {
        assert_eq!(
            fs::read(checked::aside_path(&path)).unwrap(),
            [0x55; 10_000]
        );
    }
}

#[test]
fn a_journal_is_believed_only_in_memory() {
    let mut folders = Folders::new();
    let beside_the_tests =
        TempDir::new_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
    folders.config.runtime_dir = Some(beside_the_tests.path().join("run"));
    folders.run();
    let in_memory = folders::is_in_memory(&File::open(beside_the_tests.path()).unwrap());
    assert_eq!(
        folders.surviving_places().contains(&StoragePlace::Journal),
        in_memory
    );
    assert!(!folders::is_in_memory(&File::open("/proc").unwrap()));
}

#[test]
#[ignore = "long"]
fn no_folder_serves_two_processes_or_two_authorities() {
    let first = Folders::new();
    let running = first.open().unwrap();
    let shares: [fn(&mut Config, &Config); 3] = [
        |config, first| config.keys = first.keys.clone(),
        |config, first| config.data_dir = first.data_dir.clone(),
        |config, first| config.runtime_dir = first.runtime_dir.clone(),
    ];
    std::thread::scope(|scope| {
        for share in shares {
            let mut second = Folders::new();
            share(&mut second.config, &first.config);
            scope.spawn(move || {
                assert!(
                    second
                        .open()
                        .err()
                        .unwrap()
                        .cause
                        .contains("another authority is using")
                )
            });
        }
    });
    drop(running);
    let other = Store::open(&first.config, NETWORK, PublicKey([3; 32]), Timestamp(0));
    assert!(
        other
            .err()
            .unwrap()
            .cause
            .contains("belongs to another authority")
    );
}

#[test]
fn a_start_waits_for_a_predecessor_that_is_still_ending() {
    let folders = Folders::new();
    let predecessor = folders.open().unwrap();
    std::thread::scope(|scope| {
        let successor = scope.spawn(|| folders.open().map(drop));
        std::thread::sleep(Duration::from_millis(100));
        drop(predecessor);
        successor.join().unwrap().unwrap();
    });
}

#[test]
fn the_file_stops_growing_when_old_records_are_forgotten() {
    let folders = Folders::new();
    let (mut store, _) = folders.open().unwrap();
    let files = [tail::path_of(&folders.journal()), folders.journal()];
    let size = || {
        files
            .iter()
            .map(|it| it.metadata().unwrap().len())
            .sum::<u64>()
    };
    for period in 3..1003 {
        let value = Some(vec![0; 20_000 + period % 7 * 1000].into());
        let new = Change {
            place: StoragePlace::Journal,
            key: format!("round-{period}"),
            value,
        };
        store
            .apply(&[
                new,
                change(
                    StoragePlace::Journal,
                    &format!("round-{}", period - 3),
                    None,
                ),
            ])
            .unwrap();
        assert!(size() < 9 << 20, "{} bytes in period {period}", size());
    }
}

/// A failed sync of an earlier run may have left pages that only seem to be on the disk.
#[test]
fn no_run_builds_on_the_file_of_another() {
    let folders = Folders::new();
    folders.run();
    let path = folders.config.data_dir.join(DISK_FILE);
    let other_name = path.with_file_name("before");
    fs::hard_link(&path, &other_name).unwrap();
    let before = fs::read(&path).unwrap();
    folders.run();
    assert!(fs::read(other_name).unwrap() == before && fs::read(path).unwrap() != before);
}

#[test]
fn an_operators_folder_beside_the_records_is_left_alone() {
    let folders = Folders::new();
    let notes = folders.config.data_dir.join("new/notes.txt");
    fs::create_dir_all(notes.parent().unwrap()).unwrap();
    fs::write(&notes, "mine").unwrap();
    folders.run();
    assert_eq!(fs::read_to_string(notes).unwrap(), "mine");
}

#[test]
fn it_starts_on_a_disk_that_takes_no_writes_and_stores_once_it_does() {
    let folders = Folders::new();
    folders.run();
    // No folder can be made in its place.
    let obstacle = folders.config.data_dir.join(super::table::NEW_FOLDER);
    fs::write(&obstacle, "").unwrap();
    let (mut store, stored) = folders.open().unwrap();
    assert_eq!(stored.len(), 3);
    let changes = [change(StoragePlace::Journal, "other", Some("value"))];
    assert!(store.apply(&changes).is_err());
    fs::remove_file(obstacle).unwrap();
    store.apply(&changes).unwrap();
    drop(store);
    assert_eq!(folders.open().unwrap().1.len(), 4);
}

#[test]
fn a_write_to_a_folder_that_was_removed_fails_and_the_folder_is_named() {
    let folders = Folders::new();
    let (mut store, _) = folders.open().unwrap();
    assert_eq!(store.folders.missing().or(store.missing_file()), None);
    let runtime_dir = folders.config.runtime_dir.as_deref().unwrap();
    fs::remove_dir_all(runtime_dir).unwrap();
    assert!(
        store
            .apply(&[change(StoragePlace::Journal, "key", None)])
            .is_err()
    );
    assert_eq!(store.folders.missing(), Some(runtime_dir));
}

#[test]
fn a_write_to_a_file_that_was_removed_or_replaced_fails_and_the_file_is_named() {
    for (place, is_replaced) in [StoragePlace::Disk, StoragePlace::Journal]
        .into_iter()
        .flat_map(|place| [(place, false), (place, true)])
    {
        let folders = Folders::new();
        let (mut store, _) = folders.open().unwrap();
        let path = match place {
            StoragePlace::Disk => folders.config.data_dir.join(DISK_FILE),
            _ => (folders.config.runtime_dir.as_ref().unwrap()).join(JOURNAL_FILE),
        };
        let backup = fs::read(&path).unwrap();
        fs::remove_file(&path).unwrap();
        if is_replaced {
            fs::write(&path, backup).unwrap();
        }
        for _ in 0..2 {
            assert!(store.apply(&[change(place, "key", None)]).is_err());
            assert_eq!(store.missing_file(), Some(&*path));
        }
    }
}

#[test]
fn the_same_holds_for_its_file_of_changes() {
    let folders = Folders::new();
    let (mut store, _) = folders.open().unwrap();
    let path = tail::path_of(&folders.disk());
    fs::remove_file(&path).unwrap();
    let changes = [change(StoragePlace::Disk, "key", None)];
    assert!(store.apply(&changes).is_err());
    assert_eq!(store.missing_file(), Some(&*path));
}

#[test]
fn a_tables_files_grow_by_what_changes_and_are_written_anew_before_they_are_mostly_waste() {
    let folders = Folders::new();
    folders.run();
    let path = folders.disk();
    let (mut table, tail) = (Table::open(&path).unwrap(), tail::path_of(&path));
    table
        .apply(&[("kept", Some(&"value".into()))].into())
        .unwrap();
    let commits = table.commits();
    let mut lengths = Vec::new();
    for turn in 1..=13 {
        let former_tail = fs::read(&tail).unwrap();
        let value = Bytes::from(vec![turn; 1 << 20]);
        table.apply(&[("key", Some(&value))].into()).unwrap();
        lengths.push(tail.metadata().unwrap().len() >> 20);
        if lengths.ends_with(&[0]) {
            // As after a crash between the two files.
            let other = path.with_file_name("other");
            fs::copy(&path, &other).unwrap();
            fs::write(tail::path_of(&other), former_tail).unwrap();
            assert_eq!(Table::open(&other).unwrap().records(), table.records());
        }
        let read = Table::open(&path).unwrap();
        assert!(read.records() == table.records() && read.records()["kept"] == "value");
        assert_eq!(read.commits(), commits + u64::from(turn));
    }
    assert_eq!(lengths, [1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 0, 1, 2]);
}

#[test]
fn a_draft_that_a_kill_left_in_the_data_folder_is_cleared_away() {
    let folders = Folders::new();
    drop(folders.open().unwrap());
    let left = Draft::write(&folders.config.data_dir.join("uptime"), b"half").unwrap();
    folders.open().unwrap();
    assert!(left.is_cancelled());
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
fn a_first_start_that_ends_before_the_journal_is_counted_leaves_nothing_damaged() {
    let folders = Folders::new();
    let count = folders.journal().with_file_name(COUNT_FILE);
    folders::claim(count.parent().unwrap()).unwrap();
    fs::create_dir(&count).unwrap();
    folders.open().unwrap();
    fs::remove_dir(&count).unwrap();
    assert!(folders.open().unwrap().0.set_aside().is_empty());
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
