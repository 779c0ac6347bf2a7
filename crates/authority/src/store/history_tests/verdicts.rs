//! The histories, each with its verdict.

use super::*;

#[test]
fn restarts_reboots_and_power_cuts_lose_nothing() {
    let histories: &[&[Step]] = &[
        &[Run],
        &[Run, Reboot],
        &[Run, NewContainer],
        &[Trial, Reboot],
        &[Run, Trial, Reboot],
        &[Run, FullDisk, Reboot],
        &[Run, FullDisk, Reboot, FullDisk, Reboot],
        &[CutAfterData, Reboot],
        &[Run, CutAfterData],
        &[Run, CutAfterData, Reboot],
        &[Run, CutAfterData, Reboot, CutAfterData, Reboot],
        &[CutBeforeMarker, Reboot],
        &[Run, CutBeforeMarker, Reboot],
    ];
    assert_all(Kept, ALWAYS, histories);
}

#[test]
fn moves_and_changes_of_mode_lose_nothing() {
    let histories: &[&[Step]] = &[
        &[Run, RenameFolders, Reboot],
        &[Run, MoveData],
        &[Run, FullDisk, MoveData],
        &[Run, Chmod],
        &[ChmodInRun, Reboot],
        &[ChmodInRun, MoveData],
        &[Run, BackUp, Reboot],
    ];
    assert_all(Kept, ALWAYS, histories);
    assert_all(Kept, WITH_BIRTHS, &[&[Run, Chmod, Reboot]]);
}

#[test]
fn upgrades_and_going_back_lose_nothing() {
    let histories: &[&[Step]] = &[
        &[Run0_3],
        &[Killed0_3],
        &[Run0_3, Reboot],
        &[Killed0_3, Reboot],
        &[Run0_3, NewContainer],
        &[Run0_3, Reboot, Run0_3],
        &[Run0_3, BackUp],
        &[Run0_3, RenameFolders],
        &[Run0_3, Chmod, Run0_3],
        &[Run0_3, MoveData, Run0_3],
        &[Run0_3, FullDisk, Reboot],
        &[Run0_3, FullDisk, Run0_3],
        &[Run0_3, CutAfterData, Reboot],
        &[Run0_3, Run, Run0_3],
        &[Run0_3, Run, Run0_3, Reboot],
        &[Run0_3, Run, Reboot, Killed0_3],
        &[Run0_3, Run, Run0_3, CutAfterData, Reboot],
    ];
    assert_all(Kept, ALWAYS, histories);
}

#[test]
fn every_backup_of_this_release_is_a_loss() {
    with_each_tool(|tool| {
        let [data, both] = [Data, Both].map(|what| Restore(what, tool));
        let histories: &[&[Step]] = &[
            &[Run, BackUp, Run, data],
            &[Run, BackUp, Run, data, Reboot],
            &[Run, BackUp, Run, both],
            &[Run, BackUp, Run, both, Reboot],
            &[Run, BackUp, Run, Reboot, both, FullDisk, Reboot],
        ];
        assert_all(Lost, ALWAYS, histories);
    });
}

#[test]
fn every_copy_on_a_standby_is_a_loss() {
    with_each_tool(|tool| {
        let [data, more, both] = [Data, DataAndLastRun, Both].map(|what| Restore(what, tool));
        let histories: &[&[Step]] = &[
            &[Run, BackUp, OtherHost, both],
            &[Run, BackUp, OtherHost, Trial, both],
            &[Run, BackUp, OtherHost, Trial, data],
            &[Run, BackUp, OtherHost, Trial, data, Reboot],
            &[Run, BackUp, OtherHost, Trial, more, Reboot],
            &[Trial, OtherHost, Run, BackUp, OtherHost, data, Reboot],
            &[
                Trial, OtherHost, Run, Run0_3, BackUp, OtherHost, data, Reboot,
            ],
            &[
                Trial,
                OtherHost,
                Run0_3,
                BackUp,
                OtherHost,
                Restore(Records, tool),
                Reboot,
            ],
        ];
        assert_all(Lost, ALWAYS, histories);
    });
}

#[test]
fn without_births_a_copy_of_the_records_with_the_same_inode_is_another_file() {
    let (both, more) = (Restore(Both, CpA), Restore(DataAndLastRun, CpA));
    let histories: &[&[Step]] = &[
        &[Trial, OtherHost, Run, OtherHost, TakeInode],
        &[Trial, OtherHost, Run, OtherHost, TakeInode, Reboot],
        &[Run, OtherHost, Trial, TakeInode, Reboot],
        &[Run, OtherHost, Trial, TakeInode, FullDisk, Reboot],
        &[Run, BackUp, OtherHost, Trial, more, TakeInode, Reboot],
        // The former host takes over again.
        &[
            Run, BackUp, OtherHost, both, Run, OtherHost, TakeInode, Reboot,
        ],
    ];
    assert_all(Lost, WITHOUT_BIRTHS, histories);
}

#[test]
fn a_backup_that_is_written_into_the_file_of_release_0_3_is_a_copy() {
    with_each_tool(|tool| {
        let records = Restore(Records, tool);
        let histories: &[&[Step]] = &[
            &[Run0_3, BackUp, records],
            &[Run0_3, BackUp, Run0_3, records],
            &[Run0_3, BackUp, Killed0_3, records],
            &[Run0_3, BackUp, Reboot, records],
            &[Killed0_3, BackUp, Reboot, records],
            &[Run0_3, BackUp, FullDisk, records],
            &[Run0_3, BackUp, records, FullDisk, Reboot],
            &[Run, Run0_3, BackUp, records],
            &[Run0_3, OtherHost, Run0_3, BackUp, OtherHost, records],
        ];
        assert_all(Lost, ALWAYS, histories);
    });
}

#[test]
fn a_backup_from_before_going_back_to_release_0_3_is_a_copy() {
    with_each_tool(|tool| {
        let history = [Run, BackUp, Run0_3, Restore(Data, tool)];
        assert_all(Lost, ALWAYS, &[&history]);
        if matches!(tool, RmCp | Rsync) {
            assert_all(Lost, ALWAYS, &[&[&history[..], &[Reboot]].concat()]);
        }
    });
    let history = [Run0_3, Run, BackUp, Run0_3, Restore(Data, Cp), Reboot];
    assert_all(Lost, WITH_BIRTHS, &[&history]);
}

#[test]
fn a_backup_from_before_going_back_is_a_copy_though_it_is_written_into_the_file_at_a_reboot() {
    with_each_tool(|tool| {
        let [records, data, both] = [Records, Data, Both].map(|what| Restore(what, tool));
        let histories: &[&[Step]] = &[
            &[Run, BackUp, Run0_3, data, Reboot],
            &[Run, BackUp, Run0_3, both, Reboot],
            &[Run, BackUp, Killed0_3, records, NewContainer],
            &[Run, BackUp, Run0_3, Reboot, records],
            &[Run, BackUp, Run0_3, records, FullDisk, Reboot],
            &[Run, BackUp, Run0_3, FullDisk, records, Reboot],
            &[Run, Run0_3, Run, BackUp, Run0_3, records, Reboot],
            &[Trial, BackUp, Run0_3, records, Reboot],
            &[Run, BackUp, Elsewhere0_3, records],
            &[RunWithoutTripwire, BackUp, Run0_3, records, Reboot],
        ];
        assert_all(Lost, ALWAYS, histories);
    });
}

#[test]
fn what_release_0_3_did_to_the_key_folder_makes_no_later_reboot_a_loss() {
    let histories: &[&[Step]] = &[
        &[Run, Run0_3, Run, Reboot],
        &[Run, Run0_3, Trial, Reboot],
        &[Run, Run0_3, FullDisk, Reboot],
        &[Run, Run0_3, CutAfterData, Reboot, CutAfterData, Reboot],
        &[Run, FullDisk, Run0_3, Reboot],
        &[Run, MoveKeys],
        &[Run, MoveKeys, Run, Reboot],
    ];
    assert_all(Kept, ALWAYS, histories);
}

#[test]
fn a_damaged_tripwire_shows_nothing_and_stops_no_start() {
    let folders = Folders::in_memory();
    folders.promise(&mut folders.start(), true);
    let path = folders.config.keys.join(TRIPWIRE_FILE);
    for byte in 0..fs::read(&path).unwrap().len() {
        let mut file = fs::read(&path).unwrap();
        // Its length varies with the numbers in it.
        let byte = byte % file.len();
        file[byte] ^= 1;
        fs::write(&path, file).unwrap();
        fs::remove_file(folders.journal()).unwrap();
        assert_eq!(judge(&folders.open().unwrap().1), Kept);
    }
}

/// Histories in which nothing shows when release 0.3 stopped.
fn unwitnessed(restore: Step) -> [Vec<Step>; 3] {
    [
        vec![Run0_3, BackUp, restore, Reboot],
        vec![Run0_3, BackUp, restore, NewContainer],
        vec![Killed0_3, BackUp, restore],
    ]
}

fn assert_unwitnessed_are_lost(births: &[bool], restores: &[(What, Tool)]) {
    let histories: Vec<_> = (restores.iter())
        .flat_map(|(what, tool)| unwitnessed(Restore(*what, *tool)))
        .collect();
    let histories: Vec<_> = histories.iter().map(Vec::as_slice).collect();
    assert_all(Lost, births, &histories);
}

#[test]
fn a_backup_of_release_0_3_that_keeps_its_times_is_a_copy_whenever_it_came() {
    assert_unwitnessed_are_lost(ALWAYS, &[(Records, CpA), (Records, Rsync)]);
}

#[test]
fn with_births_so_is_a_new_file_or_a_whole_folder() {
    assert_unwitnessed_are_lost(WITH_BIRTHS, &[(Records, RmCp), (Data, Cp)]);
}

/// A known issue: release 0.3 leaves the same file if it is cut off after the backup, and stopped at the restore.
#[test]
#[should_panic(expected = "wrongly Kept")]
fn a_plain_cp_into_the_file_of_release_0_3_is_a_copy_though_nothing_shows_when_it_stopped() {
    assert_unwitnessed_are_lost(ALWAYS, &[(Records, Cp)]);
}

/// Its files are those of a failed start alone, which is why that counts as a loss.
#[test]
fn a_backup_on_which_release_0_3_failed_to_start_is_a_copy() {
    let history = [Run0_3, BackUp, Run0_3, Restore(Records, CpA), Failed0_3];
    assert_all(Lost, ALWAYS, &[&history]);
}

/// A known issue: `cp -a` into the file leaves its times as this does.
#[test]
#[should_panic(expected = "wrongly Lost")]
fn a_change_of_mode_just_before_the_upgrade_makes_no_copy() {
    assert_all(Kept, ALWAYS, &[&[Run0_3, Chmod]]);
}
