//! The histories, each with its verdict.

use super::*;

#[test]
fn restarts_reboots_and_power_cuts_lose_nothing() {
    let histories: &[&[Step]] = &[
        &[Run],
        &[Run, Reboot],
        &[Run, CutBeforeProtocol, Reboot],
        &[Run, Reboot, CutBeforeProtocol],
        &[CutBeforeProtocol, Reboot],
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
#[ignore = "long"]
fn moves_and_changes_of_mode_lose_nothing() {
    let histories: &[&[Step]] = &[
        &[Run, RenameFolders, Reboot],
        &[Run, MoveData],
        &[Run, MoveData, Reboot],
        &[Run, MoveKeys],
        &[Run, MoveKeys, Trial, Reboot],
        &[Run, MoveKeys, Run, Reboot],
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
#[ignore = "long"]
fn a_damaged_document_is_no_copy() {
    assert_all(
        Kept,
        ALWAYS,
        &[&[Run, DamageDocument], &[Run, DamageDocument, Reboot]],
    );
}

#[test]
fn records_that_lack_a_promise_from_their_file_of_changes_are_a_loss() {
    for damage in [RemoveChanges, CutChanges] {
        let histories: &[&[Step]] = &[
            &[Run, damage],
            &[Run, damage, Reboot],
            &[Run, Run, damage, Reboot],
            &[Run, damage, CutBeforeProtocol, Reboot],
        ];
        assert_all(Lost, ALWAYS, histories);
    }
}

#[test]
#[ignore = "long"]
fn every_backup_of_this_release_is_a_loss() {
    with_each_tool(|tool| {
        let [data, both] = [Data, Both].map(|what| Restore(what, tool));
        let histories: &[&[Step]] = &[
            &[Run, BackUp, Run, data],
            &[Run, BackUp, Run, data, Reboot],
            &[Run, BackUp, Run, both],
            &[Run, BackUp, Run, both, Reboot],
            &[Run, BackUp, Run, Reboot, both, FullDisk, Reboot],
            &[Run, BackUp, Trial, data],
            &[Run, BackUp, Trial, data, Reboot],
            &[BackUpInRun, data],
            &[BackUpInRun, data, Reboot],
            &[BackUpInRun, both],
            &[BackUpInRun, both, Reboot],
            &[BackUpInRun, both, FullDisk, Reboot],
            &[BackUpInRun, both, CutBeforeProtocol, Reboot],
            &[BackUpInRun, Reboot, FullDisk, both],
        ];
        assert_all(Lost, ALWAYS, histories);
    });
}

#[test]
#[ignore = "long"]
fn every_copy_on_a_standby_is_a_loss() {
    with_each_tool(|tool| {
        let [data, both] = [Data, Both].map(|what| Restore(what, tool));
        let histories: &[&[Step]] = &[
            &[Run, BackUp, OtherHost, both],
            &[Run, BackUp, OtherHost, Trial, both],
            &[Run, BackUp, OtherHost, Trial, data],
            &[Run, BackUp, OtherHost, Trial, data, Reboot],
            &[Trial, OtherHost, Run, BackUp, OtherHost, data, Reboot],
        ];
        assert_all(Lost, ALWAYS, histories);
    });
}

#[test]
#[ignore = "long"]
fn without_births_a_copy_of_the_records_with_the_same_inode_is_another_file() {
    let both = Restore(Both, CpA);
    let histories: &[&[Step]] = &[
        &[Trial, OtherHost, Run, OtherHost, TakeInode],
        &[Trial, OtherHost, Run, OtherHost, TakeInode, Reboot],
        &[Run, OtherHost, Trial, TakeInode, Reboot],
        &[Run, OtherHost, Trial, TakeInode, FullDisk, Reboot],
        &[Run, BackUp, OtherHost, Trial, both, TakeInode, Reboot],
        // The former host takes over again.
        &[
            Run, BackUp, OtherHost, both, Run, OtherHost, TakeInode, Reboot,
        ],
    ];
    assert_all(Lost, WITHOUT_BIRTHS, histories);
}
