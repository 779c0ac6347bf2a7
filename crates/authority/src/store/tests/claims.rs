//! One host and one process to a folder.

use super::*;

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
fn an_operators_folder_beside_the_records_is_left_alone() {
    let folders = Folders::new();
    let notes = folders.config.data_dir.join("new/notes.txt");
    fs::create_dir_all(notes.parent().unwrap()).unwrap();
    fs::write(&notes, "mine").unwrap();
    folders.run();
    assert_eq!(fs::read_to_string(notes).unwrap(), "mine");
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
