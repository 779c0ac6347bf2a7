//! Telling folders that were copied from those that the authority wrote.

use std::fs;

use lanternway_net::Clock;

use super::{
    tests::{Folders, change},
    *,
};

impl Folders {
    fn write_marker(&self) {
        let marker = change(StoragePlace::Keys, MARKER_KEY, Some("count"));
        self.open().unwrap().0.apply(&[marker]).unwrap();
    }

    fn has_copied_marker(&self) -> bool {
        let name = (StoragePlace::Keys, COPIED_KEY.into());
        self.open().unwrap().1.contains_key(&name)
    }
}

#[test]
fn a_marker_that_is_put_back_from_a_backup_is_known_for_a_copy_until_it_is_written() {
    let folders = Folders::new();
    let path = folders.config.keys.join(MARKER_KEY);
    folders.write_marker();
    // A file system may give every second marker the same inode, and a removed one's to its copy.
    for (later_writes, is_in_place) in [(1, true), (2, true), (0, false), (1, false)] {
        let (backup, modified) = (
            fs::read(&path).unwrap(),
            path.metadata().unwrap().modified(),
        );
        // No restore is within the kernel's tick in which its original was made.
        std::thread::sleep(Duration::from_millis(20));
        (0..later_writes).for_each(|_| folders.write_marker());
        assert!(!folders.has_copied_marker());
        if !is_in_place {
            fs::remove_file(&path).unwrap();
        }
        fs::write(&path, backup).unwrap();
        (File::open(&path).unwrap())
            .set_modified(modified.unwrap())
            .unwrap();
        assert!(folders.has_copied_marker() && folders.has_copied_marker());
        folders.write_marker();
    }
    assert!(!folders.has_copied_marker());
}

#[test]
fn a_marker_that_is_copied_at_once_is_known_for_a_copy() {
    let (folders, standby) = (Folders::in_memory(), Folders::in_memory());
    standby.write_marker();
    folders.write_marker();
    let [from, to] = [&folders, &standby].map(|it| it.config.keys.join(MARKER_KEY));
    fs::copy(from, to).unwrap();
    assert!(standby.has_copied_marker() && !folders.has_copied_marker());
}

#[test]
fn a_marker_whose_mode_times_or_path_have_changed_is_no_copy() {
    let mut folders = Folders::new();
    folders.write_marker();
    std::thread::sleep(Duration::from_millis(300));
    let file = File::open(folders.config.keys.join(MARKER_KEY)).unwrap();
    (file.set_permissions(std::os::unix::fs::PermissionsExt::from_mode(0o400))).unwrap();
    file.set_modified(std::time::UNIX_EPOCH).unwrap();
    let moved = folders.config.keys.with_file_name("moved");
    fs::rename(&folders.config.keys, &moved).unwrap();
    folders.config.keys = moved;
    assert!(!folders.has_copied_marker());
}

impl Folders {
    /// At the first start and at the next.
    fn has_copied_data(&self) -> [bool; 2] {
        let name = (StoragePlace::Disk, COPIED_KEY.into());
        [(); 2].map(|()| self.open().unwrap().1.contains_key(&name))
    }
}

#[test]
fn a_standbys_journal_does_not_vouch_for_folders_that_were_copied_there_since() {
    for has_marker in [true, false] {
        let (first, standby) = (Folders::new(), Folders::new());
        first.write_marker();
        std::thread::sleep(Duration::from_millis(20));
        standby.run();
        assert_eq!(standby.has_copied_data(), [false; 2]);
        let [from, to] = [&first, &standby].map(|it| &it.config);
        fs::copy(from.data_dir.join(DISK_FILE), to.data_dir.join(DISK_FILE)).unwrap();
        if has_marker {
            fs::copy(from.keys.join(MARKER_KEY), to.keys.join(MARKER_KEY)).unwrap();
        }
        assert_eq!(standby.has_copied_data(), [true; 2]);
    }
}

impl Folders {
    pub fn disk(&self) -> PathBuf {
        self.config.data_dir.join(DISK_FILE)
    }

    fn reboot(&self) {
        fs::remove_file(self.journal()).unwrap();
    }

    /// Puts a new file with the same content in the place of its records.
    fn move_data(&self) {
        let moved = self.disk().with_file_name("moved");
        fs::copy(self.disk(), &moved).unwrap();
        fs::rename(moved, self.disk()).unwrap();
    }

    pub fn start_on_a_full_disk(&self) {
        let obstacle = self.config.data_dir.join(table::NEW_FOLDER);
        fs::write(&obstacle, "").unwrap();
        assert!(self.open().unwrap().0.apply(&[]).is_err());
        fs::remove_file(obstacle).unwrap();
    }
}

#[test]
fn a_standbys_own_marker_does_not_vouch_for_data_that_was_copied_there_since() {
    for (is_first_older, has_rebooted) in [(true, true), (true, false), (false, true)] {
        let (first, standby) = (Folders::new(), Folders::new());
        let order = match is_first_older {
            true => [&first, &standby],
            false => [&standby, &first],
        };
        for host in order {
            host.write_marker();
            std::thread::sleep(Duration::from_millis(20));
        }
        fs::copy(first.disk(), standby.disk()).unwrap();
        if has_rebooted {
            standby.reboot();
        }
        standby.start_on_a_full_disk();
        assert_eq!(standby.has_copied_data(), [true; 2]);
    }
}

#[test]
fn data_that_moves_to_another_disk_beside_its_own_key_folder_is_no_copy() {
    let folders = Folders::new();
    folders.write_marker();
    folders.move_data();
    assert_eq!(folders.has_copied_data(), [false; 2]);
}

/// A known issue: so does a backup come back from before a run of release 0.3, and data comes before time.
#[test]
#[should_panic(expected = "it is taken for a copy")]
fn data_that_moves_to_another_disk_at_a_reboot_is_no_copy() {
    let folders = Folders::new();
    folders.write_marker();
    folders.move_data();
    folders.reboot();
    assert_eq!(
        folders.has_copied_data(),
        [false; 2],
        "it is taken for a copy"
    );
}

#[test]
fn a_power_cut_before_the_key_folder_names_the_run_makes_no_copy() {
    let folders = Folders::new();
    folders.write_marker();
    let path = folders.config.keys.join(LAST_RUN_FILE);
    let before = fs::read(&path).unwrap();
    folders.run();
    fs::write(path, before).unwrap();
    folders.reboot();
    assert_eq!(folders.has_copied_data(), [false; 2]);
}

#[test]
fn starts_on_a_full_disk_after_an_upgrade_make_no_copy() {
    for has_rebooted in [false, true] {
        let folders = after(LastRun::Of0_3, Duration::ZERO);
        if has_rebooted {
            folders.reboot();
        }
        (0..2).for_each(|_| folders.start_on_a_full_disk());
        assert_eq!(folders.has_copied_data(), [false; 2]);
    }
}

#[test]
fn no_start_makes_a_standbys_journal_vouch_for_a_later_copy_of_the_same_run() {
    let (first, standby) = (Folders::new(), Folders::new());
    first.write_marker();
    standby.run();
    let copy = || {
        fs::copy(first.disk(), standby.disk()).unwrap();
        for name in [MARKER_KEY, LAST_RUN_FILE] {
            fs::copy(first.config.keys.join(name), standby.config.keys.join(name)).unwrap();
        }
    };
    copy();
    standby.reboot();
    standby.run();
    copy();
    standby.start_on_a_full_disk();
    assert_eq!(standby.has_copied_data(), [true; 2]);
}

#[derive(Clone, Copy, PartialEq)]
enum LastRun {
    OfThisRelease,
    Of0_3,
    Of0_3AfterGoingBack,
}

/// Folders and their journal, whose last run began so long before the data folder's file was made.
fn after(last: LastRun, before: Duration) -> Folders {
    let folders = Folders::new();
    folders.run();
    let disk = folders.disk();
    let run = Clock::system().now() - before;
    for path in [&folders.journal(), &disk] {
        let mut table = Table::open(path).unwrap();
        let label = table.label().unwrap().clone();
        table.set_label(&Label { run, ..label }).unwrap();
    }
    fs::remove_file(folders.config.keys.join(LAST_RUN_FILE)).unwrap();
    let database = redb::Database::open(disk).unwrap();
    let transaction = database.begin_write().unwrap();
    let table = redb::TableDefinition::<(), &[u8]>::new("summed-in");
    if last != LastRun::OfThisRelease {
        assert!(transaction.delete_table(table).unwrap());
    }
    if last == LastRun::Of0_3AfterGoingBack {
        let earlier = binary::seal(&(1u64, Timestamp(run.0 - 1)));
        let mut table = transaction.open_table(table).unwrap();
        table.insert((), &earlier[..]).unwrap();
    }
    transaction.commit().unwrap();
    drop(database);
    // Each release closes its journal last.
    drop(redb::Database::open(folders.journal()).unwrap());
    folders
}

#[test]
fn a_file_of_release_0_3_that_is_younger_than_its_last_run_is_a_copy() {
    let minute = Duration::from_secs(60);
    for last in [LastRun::Of0_3, LastRun::Of0_3AfterGoingBack] {
        assert_eq!(after(last, minute).has_copied_data(), [true; 2]);
        assert_eq!(after(last, Duration::ZERO).has_copied_data(), [false; 2]);
    }
    let own = after(LastRun::OfThisRelease, minute);
    assert_eq!(own.has_copied_data(), [false; 2]);
}

/// A known issue: it looks like the copy in the next test, and data comes before time.
#[test]
#[should_panic(expected = "it is taken for a copy")]
fn data_that_moved_while_release_0_3_was_back_is_no_copy() {
    let folders = after(LastRun::Of0_3AfterGoingBack, Duration::ZERO);
    folders.move_data();
    assert_eq!(
        folders.has_copied_data(),
        [false; 2],
        "it is taken for a copy"
    );
}

#[test]
fn data_of_release_0_3_that_is_written_over_a_standbys_older_file_is_a_copy() {
    let standby = Folders::new();
    standby.write_marker();
    std::thread::sleep(Duration::from_millis(20));
    let first = after(LastRun::Of0_3AfterGoingBack, Duration::ZERO);
    fs::copy(first.disk(), standby.disk()).unwrap();
    standby.reboot();
    assert_eq!(standby.has_copied_data(), [true; 2]);
}

#[test]
fn a_last_run_that_was_copied_to_a_standby_does_not_vouch_for_the_data_that_came_with_it() {
    let (first, standby) = (Folders::new(), Folders::new());
    for host in [&standby, &first] {
        host.write_marker();
        std::thread::sleep(Duration::from_millis(20));
    }
    fs::copy(first.disk(), standby.disk()).unwrap();
    let [from, to] = [&first, &standby].map(|it| it.config.keys.join(LAST_RUN_FILE));
    fs::copy(from, to).unwrap();
    assert_eq!(standby.has_copied_data(), [true; 2]);
}

/// A known issue: its journal then names a later run than its data folder, as a standby's does.
#[test]
#[should_panic(expected = "it is taken for a copy")]
fn an_upgrade_after_release_0_3_failed_to_start_on_a_full_disk_makes_no_copy() {
    let folders = after(LastRun::Of0_3, Duration::ZERO);
    let mut journal = Table::open(&folders.journal()).unwrap();
    let label = journal.label().unwrap().clone();
    let run = label.run + Duration::from_millis(1);
    journal.set_label(&Label { run, ..label }).unwrap();
    drop(journal);
    assert_eq!(
        folders.has_copied_data(),
        [false; 2],
        "it is taken for a copy"
    );
}
