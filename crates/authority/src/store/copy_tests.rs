//! Telling folders that were copied from those that the authority wrote.

use std::{fs, fs::File, path::PathBuf};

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
        Marker::new(&self.config.keys, MARKER_KEY).is_copy()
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

#[test]
fn data_that_moves_to_another_disk_at_a_reboot_is_no_copy() {
    let folders = Folders::new();
    folders.write_marker();
    folders.move_data();
    folders.reboot();
    assert_eq!(folders.has_copied_data(), [false; 2]);
}

#[test]
fn no_start_makes_a_standbys_journal_vouch_for_a_later_copy_of_the_same_run() {
    let (first, standby) = (Folders::new(), Folders::new());
    first.write_marker();
    standby.run();
    let copy = || {
        fs::copy(first.disk(), standby.disk()).unwrap();
        let [from, to] = [&first, &standby].map(|it| it.config.keys.join(MARKER_KEY));
        fs::copy(from, to).unwrap();
    };
    copy();
    standby.reboot();
    standby.run();
    copy();
    standby.start_on_a_full_disk();
    assert_eq!(standby.has_copied_data(), [true; 2]);
}
