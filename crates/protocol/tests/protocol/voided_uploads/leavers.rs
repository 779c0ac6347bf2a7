//! After a voiding, a leaver and its newcomer make up for each other while three others are down.

use lanternway_format::{Epoch, Handover, Period, Seat, testing};
use lanternway_protocol::{Input, Message, StoragePlace::Keys, message::Voided};

use super::{
    go_ahead,
    handovers::{
        approve_handover, assert_retired_beside_liars, hand_over, install, retire_among, with_void,
    },
    next_document, void_from,
};
use crate::{relays::*, rig::*};

const FROM: u64 = START + 6;

/// Seats 5 to 7 are down. True documents have named a hand-over finally, and its first round is next.
fn truly_named() -> Nine {
    let mut nine = after_a_document();
    approve_handover(&mut nine, FROM);
    (5..8).for_each(|host| nine.stop(host));
    while next_document(&mut nine, 2).0 < FROM - 1 {}
    assert!((nine.hosts[8].stored).contains_key(&(Keys, "confirmed-1".into())));
    nine
}

#[test]
#[ignore = "long"]
fn a_true_handover_goes_ahead_after_a_voiding_while_three_are_down() {
    for (void, restarts) in [(FROM + 500, false), (FROM + 500, true), (FROM, false)] {
        let mut nine = truly_named();
        nine.void(Period(void), Period(void));
        if restarts {
            nine.restart(8);
        }
        next_document(&mut nine, 3);
        assert_eq!(nine.newest(0).body().epoch(), Epoch(1));
    }
}

#[test]
fn a_true_newcomer_counts_for_one_that_loses_its_disk_after_a_voiding() {
    let mut nine = after_a_document();
    approve_handover(&mut nine, FROM);
    while next_document(&mut nine, 2).0 < FROM + 3 {}
    nine.void(Period(FROM + 500), Period(FROM + 500));
    next_document(&mut nine, 3);
    [6, 7, 8].into_iter().for_each(|host| nine.stop(host));
    nine.wipe(1);
    next_document(&mut nine, 3);
    next_document(&mut nine, 3);
    // The next document needs the one that was lost.
    nine.stop(5);
    next_document(&mut nine, 3);
    assert_eq!(nine.newest(1).period(), nine.newest(0).period());
}

#[test]
#[ignore = "long"]
fn four_true_handovers_before_a_voiding_leave_all_eight_peers_enough() {
    let mut nine = after_a_document();
    hand_over(&mut nine, 4);
    nine.void(Period(FROM + 500), Period(FROM + 500));
    next_document(&mut nine, 3);
    (0..4).for_each(|host| nine.wipe(host));
    nine.pass(3);
    next_document(&mut nine, 3);
    assert_eq!(nine.newest(0).period(), nine.newest(4).period());
}

#[test]
fn no_handover_stays_undone_once_its_voiding_is_taken_back() {
    let mut rig = with_void(100, 110);
    let told = Voided {
        undone: vec![rig.handover(90, 0).handover],
        ..Voided::default()
    };
    rig.hear(1, Message::Voided(told)).unwrap();
    let undone = |rig: &mut Rig| {
        rig.restart();
        rig.hear(1, Message::FetchAhead { nonce: 7 }).unwrap();
        let sent = rig.sent(1);
        find!(sent.iter().rev(), Message::Holdings { past, .. } => past.voided.undone.len())
    };
    assert_eq!(undone(&mut rig), Some(1));
    rig.net = Rig::new().net;
    assert_eq!(undone(&mut rig), Some(0));
}

/// Void documents have seated host 9. It stamps a retirement with the liars and seats 5 to 7, which then go down.
fn stamped_by_a_void_newcomer() -> Nine {
    let mut nine = after_a_document();
    approve_handover(&mut nine, START + 50);
    let first = go_ahead(&mut nine, 60);
    assert_eq!(nine.newest(0).body().epoch(), Epoch(1));
    retire_among(&mut nine, &[3, 4, 5, 6, 7, 9]);
    nine.split(&[]);
    void_from(&mut nine, first);
    nine
}

/// The liars hide their stamps, and these others are with them.
fn publishes_the_retirement(nine: &mut Nine, others: &[usize]) {
    let last_true = nine.newest(0);
    let liars = [3, 4].map(|seat| nine.twin(seat, &last_true));
    nine.split(&[&[others, &liars].concat()]);
    next_document(nine, 3);
    assert!(is_retired(nine, 0, 1));
}

#[test]
#[ignore = "long"]
fn a_void_newcomer_is_its_leavers_sixth_and_gives_it_its_stamps() {
    for restarts in [false, true] {
        let mut nine = stamped_by_a_void_newcomer();
        if restarts {
            nine.wait(PING);
            [8, 9].into_iter().for_each(|host| nine.restart(host));
        }
        publishes_the_retirement(&mut nine, &[0, 1, 2, 8, 9]);
    }
}

#[test]
#[ignore = "long"]
fn it_is_not_if_either_has_lost_a_folder() {
    let losses: [fn(&mut Nine); 3] = [
        |nine| nine.wipe(8),
        |nine| nine.wipe(9),
        |nine| {
            nine.hosts[9].stored.clear();
            nine.wipe(9);
        },
    ];
    for loss in losses {
        let mut nine = stamped_by_a_void_newcomer();
        loss(&mut nine);
        let last_true = nine.newest(0);
        assert_retired_beside_liars(&mut nine, &last_true, &[0, 1, 2, 8, 9], 5);
    }
}

#[test]
fn nor_is_a_host_of_the_newcomer_that_another_has_replaced() {
    let mut nine = after_a_document();
    let last_true = nine.newest(0);
    approve_handover(&mut nine, START + 50);
    let first = go_ahead(&mut nine, 60);
    nine.stop(9);
    let (signer, document) = (nine.hosts[9].signer.clone(), (*nine.newest(0)).clone());
    let standby = nine.add(signer, None);
    nine.hosts[standby].stored = nine.hosts[9].stored.clone();
    nine.wipe(standby);
    nine.give(standby, Input::Document(document));
    nine.split(&[&[&ALL[..8], &[standby]].concat()]);
    nine.pass(3);
    retire_among(&mut nine, &[3, 4, 5, 6, 7, standby]);
    nine.split(&[]);
    void_from(&mut nine, first);
    // The liars' numbers make each of these store all that it keeps, before the first host is back.
    let liars = [3, 4].map(|seat| nine.twin(seat, &last_true));
    nine.split(&[&[&[0, 1, 2, 8][..], &liars].concat()]);
    nine.pass(1);
    liars.into_iter().for_each(|host| nine.stop(host));
    nine.restart(9);
    assert_retired_beside_liars(&mut nine, &last_true, &[0, 1, 2, 8, 9], 5);
}

/// A limit: the newcomer may have stamped with the three and two liars.
#[test]
#[should_panic(expected = "no document follows")]
fn six_with_a_leaver_publish_while_its_void_newcomer_and_three_others_are_down() {
    let mut nine = stamped_by_a_void_newcomer();
    nine.split(&[&[0, 1, 2, 3, 4, 8]]);
    next_document(&mut nine, 3);
}

/// A known issue: it can't be told from one that has stamped, and has lost both folders.
#[test]
#[should_panic(expected = "no document follows")]
fn a_void_newcomer_that_never_took_its_seat_is_its_leavers_sixth() {
    let mut nine = after_a_document();
    approve_handover(&mut nine, START + 50);
    nine.stop(9);
    let first = go_ahead(&mut nine, 60);
    assert_eq!(nine.newest(0).body().epoch(), Epoch(1));
    nine.split(&[&[0, 1, 2, 3, 4, 8, 9]]);
    void_from(&mut nine, first);
    nine.restart(9);
    next_document(&mut nine, 3);
}

/// Five peers that know no number of the newcomer's don't show that it never sat.
#[test]
fn a_leaver_waits_for_a_void_newcomer_that_went_on_without_a_sixth_peer() {
    let mut nine = after_a_document();
    let last_true = nine.newest(0);
    nine.lose(|from, to, _| from == 9 && !(3..8).contains(&to));
    approve_handover(&mut nine, START + 50);
    let first = go_ahead(&mut nine, 60);
    nine.give(9, Input::GoOnWithoutPeers);
    nine.wait(PERIOD / 2);
    retire_among(&mut nine, &[3, 4, 5, 6, 7, 9]);
    nine.split(&[]);
    void_from(&mut nine, first);
    assert_retired_beside_liars(&mut nine, &last_true, &[0, 1, 2, 8], 5);
}

/// The four newcomers are the only honest stampers. These hosts lose their disks at the voiding.
fn four_void_newcomers_stamp(wiped: &[usize]) {
    let mut nine = after_a_document();
    let last_true = nine.newest(0);
    let first = go_ahead(&mut nine, 60);
    hand_over(&mut nine, 4);
    retire_among(&mut nine, &[3, 4, 9, 10, 11, 12]);
    void_from(&mut nine, first);
    wiped.iter().for_each(|host| nine.wipe(*host));
    assert_retired_beside_liars(&mut nine, &last_true, &[0, 1, 2, 5, 6, 7, 8], 9);
}

#[test]
#[ignore = "long"]
fn two_liars_break_no_receipt_that_four_void_newcomers_stamped() {
    four_void_newcomers_stamp(&[]);
}

#[test]
#[ignore = "long"]
fn nor_do_they_if_a_leaver_has_lost_its_disk_too() {
    four_void_newcomers_stamp(&[5]);
}

/// These hosts are all that are left after void documents have handed so many seats over.
fn publish_after_void_handovers(seats: u8, hosts: &[usize]) {
    let mut nine = after_a_document();
    let first = go_ahead(&mut nine, 60);
    hand_over(&mut nine, seats);
    nine.split(&[hosts]);
    void_from(&mut nine, first);
    next_document(&mut nine, 3);
}

#[test]
#[ignore = "long"]
fn two_void_leavers_and_their_newcomers_publish_while_three_others_are_down() {
    publish_after_void_handovers(2, &[0, 1, 2, 3, 7, 8, 9, 10]);
}

/// Void documents have seated hosts 9 and 10. One stamps a retirement with the liars and seats 2, 5 and 6.
fn stamped_by_one_of_two_void_newcomers(stamper: usize) -> Nine {
    let mut nine = after_a_document();
    let first = go_ahead(&mut nine, 60);
    hand_over(&mut nine, 2);
    retire_among(&mut nine, &[3, 4, 2, 5, 6, stamper]);
    nine.split(&[]);
    void_from(&mut nine, first);
    nine
}

#[test]
#[ignore = "long"]
fn two_void_leavers_list_what_either_newcomer_has_stamped() {
    for stamper in [9, 10] {
        let mut nine = stamped_by_one_of_two_void_newcomers(stamper);
        publishes_the_retirement(&mut nine, &[0, 1, 7, 8, 9, 10]);
    }
}

#[test]
#[ignore = "long"]
fn a_leaver_and_its_newcomer_count_for_another_only_while_both_have_their_stamps() {
    let faults: [fn(&mut Nine, usize); 2] = [|nine, host| nine.stop(host), Nine::wipe];
    for (fault, host) in faults
        .into_iter()
        .flat_map(|it| (7..=10).map(move |host| (it, host)))
    {
        let mut nine = stamped_by_one_of_two_void_newcomers(9);
        fault(&mut nine, host);
        nine.split(&[&[0, 1, 3, 4, 7, 8, 9, 10]]);
        nine.pass(2);
        for leaver in [7, 8].into_iter().filter(|it| *it != host) {
            assert!(nine.hosts[leaver].awaited > Some(0), "{host} {leaver}");
        }
    }
}

#[test]
#[ignore = "long"]
fn nor_do_they_count_for_another_by_a_host_of_the_newcomer_that_was_replaced() {
    for newcomer in [9, 10] {
        let mut nine = after_a_document();
        let first = go_ahead(&mut nine, 60);
        hand_over(&mut nine, 2);
        nine.stop(newcomer);
        let document = (*nine.newest(0)).clone();
        let standby = nine.add(nine.hosts[newcomer].signer.clone(), None);
        nine.hosts[standby].stored = nine.hosts[newcomer].stored.clone();
        nine.wipe(standby);
        nine.give(standby, Input::Document(document));
        nine.split(&[&Vec::from_iter(0..=standby)]);
        nine.pass(3);
        nine.split(&[]);
        void_from(&mut nine, first);
        nine.split(&[&[0, 1, 2, 3, 7, 8, 9, 10]]);
        nine.restart(newcomer);
        nine.pass(2);
        assert!([7, 8].iter().all(|it| nine.hosts[*it].awaited > Some(0)));
    }
}

#[test]
#[ignore = "long"]
fn control_they_publish_while_two_others_are_down() {
    publish_after_void_handovers(2, &[0, 1, 2, 3, 4, 7, 8, 9, 10]);
}

/// The clocks are still wrong at the first voiding, so a second follows. Only these hosts are up for that.
fn publish_after_two_voidings(hosts: &[usize]) {
    let mut nine = after_a_document();
    let first = go_ahead(&mut nine, 60);
    hand_over(&mut nine, 1);
    void_from(&mut nine, first);
    nine.split(&[&[0, 1, 2, 3, 4, 5, 6, 7, 8, 9]]);
    nine.restart_ahead(100);
    let first = next_document(&mut nine, 3);
    nine.split(&[hosts]);
    void_from(&mut nine, first.previous());
    next_document(&mut nine, 3);
}

#[test]
fn a_void_newcomer_is_its_leavers_sixth_after_a_second_voiding() {
    publish_after_two_voidings(&[0, 1, 2, 3, 4, 8, 9]);
}

#[test]
fn control_they_publish_after_a_second_voiding_while_two_others_are_down() {
    publish_after_two_voidings(&[0, 1, 2, 3, 4, 5, 8, 9]);
}

/// Its peers left out what was final when it made up for the disk, and the second voiding reaches back to that.
#[test]
fn a_leaver_whose_recovery_from_a_lost_disk_is_voided_later_needs_six_members() {
    let mut nine = after_a_document();
    let before_the_loss = nine.newest(0).period();
    nine.pass(1);
    nine.wipe(8);
    nine.pass(2);
    let first = go_ahead(&mut nine, 60);
    hand_over(&mut nine, 1);
    void_from(&mut nine, first);
    nine.split(&[&[0, 1, 2, 3, 4, 5, 6, 7, 8, 9]]);
    next_document(&mut nine, 3);
    nine.split(&[&[0, 1, 2, 3, 4, 8, 9]]);
    void_from(&mut nine, before_the_loss.next());
    nine.pass(3);
    assert_eq!(nine.hosts[8].awaited, Some(1));
    assert_eq!(nine.newest(0).period(), before_the_loss);
    nine.split(&[&[0, 1, 2, 3, 4, 5, 8, 9]]);
    next_document(&mut nine, 3);
}

/// A period far ahead is void, and a hand-over is approved after `before`. Returns whether one member's word that the
/// voiding has undone it makes its leaver wait, while three are down.
fn is_lost_on_one_word(nine: &mut Nine, before: impl FnOnce(&mut Nine)) -> bool {
    nine.void(Period(5000), Period(5000));
    next_document(nine, 3);
    before(nine);
    let (newcomer, handover) = approve_handover(nine, 1000);
    [newcomer, 6, 7]
        .into_iter()
        .for_each(|host| nine.stop(host));
    let lie = Message::Voided(Voided {
        undone: vec![handover],
        ..Voided::default()
    });
    let (from, bytes) = (nine.hosts[3].signer.identity, lie.encode());
    nine.stop(3);
    nine.give(8, Input::Message { from, bytes });
    nine.wait(PING);
    nine.hosts[8].awaited.is_some()
}

#[test]
fn a_liar_can_not_call_a_handover_undone_that_was_approved_after_the_voiding() {
    let mut nine = after_a_document();
    assert!(
        !is_lost_on_one_word(&mut nine, |_| {}),
        "the leaver is lost"
    );
    next_document(&mut nine, 3);
    nine.restart(8);
    next_document(&mut nine, 3);
}

#[test]
fn nor_can_it_after_the_leavers_restart() {
    assert!(!is_lost_on_one_word(&mut after_a_document(), |nine| {
        nine.lose(|_, _, it| matches!(it, Message::Voided(_)));
        nine.restart(8);
        nine.wait(PING);
    }));
}

#[test]
fn one_word_counts_until_five_peers_have_known_of_no_undone_handover() {
    let mut nine = after_a_document();
    nine.lose(|from, _, it| from >= 4 && matches!(it, Message::Voided(_)));
    assert!(is_lost_on_one_word(&mut nine, |_| {}));
    let mut nine = after_a_document();
    nine.lose(|from, _, it| from >= 5 && matches!(it, Message::Voided(_)));
    assert!(!is_lost_on_one_word(&mut nine, |_| {}));
}

/// A known issue: nobody has told it that the voiding undid nothing.
#[test]
#[should_panic(expected = "the leaver is lost")]
fn a_liar_can_not_call_a_handover_undone_whose_leaver_has_no_word_of_five() {
    let mut nine = after_a_document();
    nine.lose(|_, _, it| matches!(it, Message::Voided(_)));
    assert!(
        !is_lost_on_one_word(&mut nine, |_| {}),
        "the leaver is lost"
    );
}

/// Nor does anybody, if the voiding has truly undone the hand-over of another seat.
#[test]
#[should_panic(expected = "the leaver is lost")]
fn nor_can_it_after_a_voiding_that_undid_another_handover() {
    let mut nine = after_a_document();
    approve_handover(&mut nine, START + 50);
    let first = go_ahead(&mut nine, 60);
    void_from(&mut nine, first);
    next_document(&mut nine, 3);
    let handover = Handover {
        epoch: Epoch(1),
        from: Period(START + 55),
        seat: Seat(2),
        member: testing::member(10, &testing::key("authority", 10)),
        approvals: Vec::new(),
    };
    let lie = Message::Voided(Voided {
        undone: vec![install(&mut nine, &[], handover)],
        ..Voided::default()
    });
    [3, 6, 7].into_iter().for_each(|host| nine.stop(host));
    let (from, bytes) = (nine.hosts[3].signer.identity, lie.encode());
    nine.give(2, Input::Message { from, bytes });
    nine.wait(PING);
    assert!(nine.hosts[2].awaited.is_none(), "the leaver is lost");
}
