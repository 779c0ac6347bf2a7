//! The histories that begin under an earlier release.

use super::*;

#[test]
#[ignore = "long"]
fn an_upgrade_from_0_4_loses_nothing() {
    let histories: &[&[Step]] = &[
        &[Run0_4],
        &[Run0_4, Reboot],
        &[Run0_4, BackUp, Reboot],
        &[Run0_4, RenameFolders, Reboot],
        &[Run0_4, MoveData],
        &[Run0_4, Chmod],
        &[Run0_4, DamageDocument, Reboot],
        &[Run0_4, FullDisk0_4],
        &[Run0_4, FullDisk0_4, Reboot],
        &[Run0_4, FullDisk, FullDisk],
        &[Run0_4, Reboot, FullDisk, Reboot],
        &[Run0_4, CutAfterData, Reboot],
        &[Run0_4, CutBeforeProtocol, Reboot],
        &[Run0_4, Trial, Reboot],
        &[Run0_3, Run0_4, Reboot],
        &[Run0_4, Run0_3, Run0_4, Reboot],
    ];
    assert_all(Kept, ALWAYS, histories);
}

#[test]
fn data_of_0_3_is_a_loss_once() {
    let lost: &[&[Step]] = &[
        &[Run0_3],
        &[Run0_3, Reboot],
        &[Run0_3, FullDisk, Reboot],
        &[Run0_3, CutAfterData, Reboot],
        &[Run0_3, CutBeforeProtocol, Reboot],
        &[Run0_4, Run0_3],
        &[Run0_4, Run0_3, RemoveTripwire, Reboot],
    ];
    assert_all(Lost, ALWAYS, lost);
    let kept: &[&[Step]] = &[&[Run0_3, Run, Reboot], &[Run0_4, Run0_3, Run, Reboot]];
    assert_all(Kept, ALWAYS, kept);
}

#[test]
#[ignore = "long"]
fn every_backup_of_0_4_is_a_loss() {
    with_each_tool(|tool| {
        let [data, more, both] = [Data, DataAndLastRun, Both].map(|what| Restore(what, tool));
        let histories: &[&[Step]] = &[
            &[Run0_4, BackUp, Run0_4, data],
            &[Run0_4, BackUp, Run0_4, data, Reboot],
            &[Run0_4, BackUp, Run0_4, both],
            &[Run0_4, BackUp, Run0_4, both, Reboot],
            &[BackUpIn0_4, data, Reboot],
            &[BackUpIn0_4, both],
            &[BackUpIn0_4, both, FullDisk, Reboot],
            &[Run0_4, BackUp, Trial, data],
            &[Run0_4, BackUp, Trial, more, Reboot],
            &[Run0_4, BackUp, Trial, both, Reboot],
            &[Run0_4, BackUp, OtherHost, both],
            &[Run0_4, BackUp, OtherHost, Run0_4, data],
            &[Run0_4, BackUp, OtherHost, Run0_4, more, Reboot],
            &[Run0_4, BackUp, OtherHost, Run0_4, more, TakeInode, Reboot],
            &[Run0_4, MoveData, Reboot],
        ];
        assert_all(Lost, ALWAYS, histories);
    });
}

#[test]
#[ignore = "long"]
fn a_backup_from_before_going_back_to_0_3_is_a_loss() {
    with_each_tool(|tool| {
        let [records, data, both] = [Records, Data, Both].map(|what| Restore(what, tool));
        let histories: &[&[Step]] = &[
            &[Run0_4, BackUp, Run0_3, data],
            &[Run0_4, BackUp, Run0_3, data, Reboot],
            &[Run0_4, BackUp, Run0_3, both, Reboot],
            &[Run0_4, BackUp, Run0_3, Reboot, records],
            &[Run0_4, Run0_3, Run0_4, BackUp, Run0_3, records, Reboot],
            &[Run0_4, BackUp, Run0_3, records, FullDisk, Reboot],
            &[Run0_4, BackUp, Run0_3, FullDisk, records, Reboot],
            &[Run0_4, BackUp, Run0_3, RemoveTripwire, records, Reboot],
            &[Run0_4, BackUp, Elsewhere0_3, records],
            &[Run0_4, BackUp, Elsewhere0_3, both],
        ];
        assert_all(Lost, ALWAYS, histories);
    });
}

#[test]
#[ignore = "long"]
fn earlier_data_on_a_standby_of_this_release_is_a_loss() {
    with_each_tool(|tool| {
        for run in [Run0_3, Run0_4] {
            let data = Restore(Data, tool);
            let history = [Trial, OtherHost, run, BackUp, OtherHost, data, Reboot];
            assert_all(Lost, ALWAYS, &[&history, &history[..6]]);
        }
    });
}

#[test]
fn a_damaged_tripwire_stops_no_start_and_costs_no_record() {
    for byte in 0.. {
        let folders = Folders::in_memory();
        folders.run_0_4(true);
        let path = folders.config.keys.join("tripwire.pledge");
        let mut file = fs::read(&path).unwrap();
        let Some(byte) = file.get_mut(byte) else {
            break;
        };
        *byte ^= 1;
        fs::write(&path, file).unwrap();
        assert_eq!(counts(&folders.open().unwrap().1), [Some(1); 3]);
    }
}
