//! When a journal is believed.

use super::*;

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
fn a_first_start_that_ends_before_the_journal_is_counted_leaves_nothing_damaged() {
    let folders = Folders::new();
    let count = folders.journal().with_file_name(COUNT_FILE);
    folders::claim(count.parent().unwrap()).unwrap();
    fs::create_dir(&count).unwrap();
    folders.open().unwrap();
    fs::remove_dir(&count).unwrap();
    assert!(folders.open().unwrap().0.set_aside().is_empty());
}
