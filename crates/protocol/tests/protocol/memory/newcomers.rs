//! When a newcomer counts as new, and may take its leaver for a sixth peer.

use lanternway_format::{Epoch, Handover, testing};
use lanternway_protocol::{Action, Input, StoragePlace};

use super::{back_up, mark_as_copy, publish, remove_marker, restore};
use crate::{relays::*, rig::*};

/// The committee that it keeps links to beside the newest.
fn epoch_in_reach(rig: &Rig) -> Option<Epoch> {
    find!(rig.actions.iter().rev(), Action::Peers { epoch, .. } => *epoch)
}

#[test]
fn a_leaver_stays_in_reach_for_one_more_document() {
    let mut rig = Rig::new();
    rig.publish_handover();
    assert_eq!(epoch_in_reach(&rig), Some(Epoch(0)));
    rig.pass(1);
    assert_eq!(epoch_in_reach(&rig), Some(Epoch(1)));
}

/// Seat 8 is handed over while the newcomer is away. Returns the newcomer, which is on no side yet.
fn with_late_newcomer() -> (Nine, usize) {
    let mut nine = Nine::with(|_| {});
    let (rig, identity) = (Rig::new(), testing::key("newcomer", 0));
    let handover = Handover {
        member: testing::member(9, &identity),
        approvals: Vec::new(),
        ..rig.handover(START + 3, 0).handover
    };
    nine.give(0, Input::Handover(rig.approved(handover, 0)));
    nine.pass(7);
    assert_eq!(nine.newest(0).body().epoch(), Epoch(1));

    let newcomer = nine.add(testing::signer(&identity, 1, 0), None);
    nine.give(newcomer, Input::Document((*nine.newest(0)).clone()));
    (nine, newcomer)
}

#[test]
#[ignore = "long"]
fn a_newcomer_that_has_lost_both_folders_before_its_first_vote_does_not_pass_for_new() {
    for is_wiped in [false, true] {
        let (mut nine, newcomer) = with_late_newcomer();
        nine.lose(|from, _, message| from == 9 && message.round_claim().is_some());
        let six = [newcomer, 0, 1, 2, 3, 4];
        nine.split(&[&six, &[newcomer, if is_wiped { 5 } else { 0 }]]);
        nine.wait(millis(12_000));
        assert_eq!(nine.hosts[newcomer].awaited.is_none(), is_wiped);
        if is_wiped {
            nine.hosts[newcomer].stored.clear();
            nine.wipe(newcomer);
            // Its peers have now heard a second number.
            nine.split(&[&six]);
            nine.wait(millis(30));
        }
        nine.restart(newcomer);
        nine.give(newcomer, Input::Document((*nine.newest(0)).clone()));
        nine.lose(|_, _, _| false);
        // The leaver has none of the stamps that the newcomer gave itself.
        nine.split(&[&six, &[newcomer, 8]]);
        nine.wait(millis(15_000));
        assert_eq!(nine.hosts[newcomer].awaited, is_wiped.then_some(1));
    }
}

#[test]
#[ignore = "long"]
fn a_newcomer_that_is_restored_from_before_its_seat_does_not_pass_for_new() {
    for (has_run, has_marker) in [(false, true), (true, true), (true, false)] {
        let (mut nine, newcomer) = with_late_newcomer();
        let mut backup = nine.hosts[newcomer].stored.clone();
        backup.retain(|(place, _), _| *place != StoragePlace::Journal);
        match has_marker {
            true => mark_as_copy(&mut backup),
            false => backup.retain(|(_, key), _| key != "marker"),
        }
        let six = [newcomer, 0, 1, 2, 3, 4];
        if has_run {
            nine.lose(|from, _, message| from == 9 && message.round_claim().is_some());
            nine.split(&[&six, &[newcomer, 5]]);
            nine.wait(millis(12_000));
        }
        nine.split(&[]);
        nine.hosts[newcomer].stored = backup;
        nine.restart(newcomer);
        nine.give(newcomer, Input::Document((*nine.newest(0)).clone()));
        nine.lose(|_, _, _| false);
        nine.split(&[&six, &[newcomer, 8]]);
        nine.wait(millis(15_000));
        assert_eq!(nine.hosts[newcomer].awaited, has_run.then_some(1));
    }
}

/// Both of its folders were copied to another host before it had a seat. Seats 5 to 7 are down.
#[test]
#[ignore = "long"]
fn a_moved_newcomer_that_restarts_while_it_catches_up_still_counts_its_leaver() {
    for (is_reboot, takes_writes) in [(false, true), (true, true), (false, false)] {
        let (mut nine, newcomer) = with_late_newcomer();
        let mut moved = back_up(&nine, newcomer);
        mark_as_copy(&mut moved.stored);
        restore(&mut nine, newcomer, moved, false);
        nine.give(newcomer, Input::Document((*nine.newest(0)).clone()));
        let six = [newcomer, 0, 1, 2, 3, 4];
        nine.split(&[&six]);
        nine.wait(millis(3000));
        let stored = &mut nine.hosts[newcomer].stored;
        stored.retain(|(place, _), _| !is_reboot || *place != StoragePlace::Journal);
        if !takes_writes {
            remove_marker(stored);
        }
        nine.restart(newcomer);
        nine.split(&[&six, &[newcomer, 8]]);
        nine.wait(millis(3000));
        assert!(publish(&mut nine, &six), "{is_reboot}, {takes_writes}");
    }
}

/// Seats 5 to 7 are down.
#[test]
fn a_late_newcomer_keeps_its_leaver_in_reach_and_counts_it() {
    let (mut nine, newcomer) = with_late_newcomer();
    let six = [newcomer, 0, 1, 2, 3, 4];
    assert!(!publish(&mut nine, &six));
    assert_eq!(nine.hosts[newcomer].epoch_in_reach, Epoch(0));
    nine.split(&[&six, &[newcomer, 8]]);
    nine.wait(millis(3000));
    assert!(publish(&mut nine, &six));
    assert_eq!(nine.hosts[newcomer].epoch_in_reach, Epoch(1));
}

/// Seat 8 is handed over, and the first round of this newcomer opens in 20 s.
pub fn with_confirmed_newcomer() -> (Nine, usize) {
    let mut nine = Nine::with(|_| {});
    let (rig, identity) = (Rig::new(), testing::key("newcomer", 0));
    let handover = Handover {
        member: testing::member(9, &identity),
        approvals: Vec::new(),
        ..rig.handover(START + 3, 0).handover
    };
    let newcomer = nine.add(testing::signer(&identity, 1, 0), None);
    nine.split(&[&[ALL, &[newcomer]].concat()]);
    for host in [0, newcomer] {
        nine.give(host, Input::Handover(rig.approved(handover.clone(), 0)));
    }
    let cut = nine.net.network.schedule().cut(handover.from);
    nine.wait_until(cut - millis(20_000));
    (nine, newcomer)
}

#[test]
fn a_confirmed_newcomer_fetches_ahead_and_counts_none_of_those_answers() {
    let (mut nine, newcomer) = with_confirmed_newcomer();
    nine.receipt(0, &retirement(&nine, 1)).unwrap();
    let schedule = *nine.net.network.schedule();
    nine.wait_until(schedule.cut(schedule.round_at(nine.time()).next()) - millis(5000));
    let mut keys = nine.hosts[newcomer].stored.keys();
    assert!(keys.any(|(_, key)| key.starts_with("certificate-")));

    // Seats 5 to 8 have answered it, but not since it was seated.
    let six = [newcomer, 0, 1, 2, 3, 4];
    assert!(!publish(&mut nine, &six));
}
