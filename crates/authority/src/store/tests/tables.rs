//! The tables' files: how they grow, and what happens when they can't be written.

use super::*;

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
