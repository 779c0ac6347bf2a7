//! Revocations and hand-overs that only some authorities have seen.

use lanternway_format::{Body, Epoch, Period, RankedHandover, testing};
use lanternway_protocol::{Input, Message, StoragePlace, Topic};

use crate::{rig::*, rounds::*};

/// Gives a liar a key that revokes its first. Only its vote tells of that.
fn revoke_first_key(nine: &mut Nine, seat: usize) {
    let key = testing::signer(&nine.net.identities[seat], 2, 2);
    nine.give_now(seat, Input::NewKey(key));
}

/// Heals every link, and asserts that these seats then publish the tenth round from now on time.
#[track_caller]
fn assert_publishes_again(nine: &mut Nine, honest: &[usize]) {
    nine.heal();
    let period = nine.schedule().round_at(nine.time()).0 + 10;
    nine.wait_until(nine.cut(period) + DEADLINE);
    assert!(
        nine.served_after(honest, period).is_some(),
        "ten periods after the heal, in period {period}, the newest documents are {:?}; seat 0 last refused: {}",
        nine.newest_periods(),
        nine.hosts[0]
            .last_refusal
            .as_ref()
            .map_or("nothing".into(), ToString::to_string),
    );
}

// A revocation in a document that is passed over.

/// Seats 0 to 2 are cut off from the other honest ones, and seat 8 lies. It completes the first round's
/// document and shows it to those three alone. It then helps the other five to pass over that document,
/// for this many rounds, and falls silent.
fn passed_over(revokes: bool, rounds: u64) {
    let mut nine = Nine::without(&[], |_| 0);
    nine.connect(|from, to, message| match (from, to) {
        (8, _) if matches!(message, Message::Revocation { .. }) => false,
        (8, 3..=7) => !shows_document(ROUND, message),
        (8, _) | (_, 8) => true,
        _ => (from < 3) == (to < 3),
    });
    if revokes {
        revoke_first_key(&mut nine, 8);
    }
    nine.wait_until(nine.cut(ROUND) + secs(30));
    assert_eq!(nine.newest_periods(), [21, 21, 21, 20, 20, 20, 20, 20, 21]);

    nine.connect(|from, to, _| (from < 3) == (to < 3));
    nine.hosts[8].stored.retain(|(_, key), _| key != "revoked");
    nine.let_lie(&[8]);
    nine.hosts[8].hides_losses = true;
    nine.start_afresh(8);
    let last = ROUND + rounds;
    nine.wait_until(nine.cut(last) + secs(30));
    assert_eq!(nine.newest_periods()[2..4], [21, last]);

    nine.stop(8);
    assert_publishes_again(&mut nine, &[0, 1, 2, 3, 4, 5, 6, 7]);
}

#[test]
fn a_revocation_that_two_documents_have_passed_over_divides_nobody() {
    passed_over(true, 2);
}

#[test]
fn control_a_revocation_that_one_document_has_passed_over_divides_nobody() {
    passed_over(true, 1);
}

#[test]
fn control_two_documents_that_pass_over_no_revocation_divide_nobody() {
    passed_over(false, 2);
}

#[test]
fn it_takes_the_child_of_a_document_that_passed_over_its_own() {
    let mut rig = Rig::new();
    let (rival, later) = (rig.child(Period(ROUND + 1)), rig.child(Period(ROUND + 2)));
    rig.publish_revocation(1);
    let rival = rig.net.sign_by(rival, 1..=6);
    let child = Body {
        parent: Some(rival.id()),
        height: later.height.next(),
        ..later
    };
    assert!(rig.trust.verify(rival).is_ok());
    assert_eq!(
        rig.give(Input::Document(rig.net.sign_by(child, 1..=6))),
        Ok(())
    );
}

/// Seats 7 and 8 lie, and no fallback cache answers. They make two documents with seats 0 to 3, while seats 4 to 6 are cut off. Then seats
/// 0 to 2 are cut off, seat 3 comes back on an old disk, and the liars make these rounds' with seats 3 to 6.
fn final_document_passed_over(nine: &mut Nine, between: impl FnOnce(&mut Nine), rounds: u64) {
    // Its number, the marker and the revocations come back with a snapshot, so nothing shows the loss.
    nine.excuse(Check::AFTER_A_THIRD_FAULT);
    old_disk_changes_sides(nine, &["memory", "marker", "revoked"]);
    between(nine);
    let last = ROUND + 1 + rounds;
    nine.wait_until(nine.cut(last) + secs(30));
    assert_eq!(nine.newest_periods()[2..4], [22, last]);
    [7, 8].into_iter().for_each(|liar| nine.stop(liar));
}

/// The same with its key folder as it was. Seat 3 waits beside its five peers, and the liars fall silent.
fn final_document_stays(nine: &mut Nine, between: impl FnOnce(&mut Nine)) {
    old_disk_changes_sides(nine, &[]);
    between(nine);
    nine.wait_until(nine.cut(ROUND + 3) + secs(30));
    assert_eq!(nine.newest_periods(), [22, 22, 22, 20, 20, 20, 20, 20, 20]);
    [7, 8].into_iter().for_each(|liar| nine.stop(liar));
    let last = nine.newest(0);
    assert_publishes_again(nine, SEVEN);
    let newest = nine.newest(4);
    let since = nine.hosts[0]
        .published
        .range(last.period().next()..)
        .count();
    assert_eq!(newest.body().height, last.body().height.after(since as u64));
}

#[test]
#[ignore = "long"]
fn an_old_data_folder_waits_for_a_sixth_peer_and_keeps_a_final_revocation() {
    let mut nine = Nine::without(&[], |_| 0);
    nine.connect(|_, _, _| false);
    revoke_first_key(&mut nine, 8);
    final_document_stays(&mut nine, |_| {});
    let newest = nine.newest(4);
    assert!(newest.body().revocations().any(|it| it.seat.0 == 8));
}

#[test]
#[ignore = "long"]
fn an_old_data_folder_waits_for_a_sixth_peer_and_keeps_a_final_handover() {
    let handover = |rank| Rig::new().handover(ROUND + 2, rank);
    let mut nine = Nine::without(&[], |_| 0);
    nine.connect(|from, to, _| !(4..=6).contains(&from) && !(4..=6).contains(&to));
    nine.give_now(0, Input::Handover(handover(1)));
    final_document_stays(&mut nine, |it| it.give_now(4, Input::Handover(handover(2))));
    let recorded = &nine.hosts[4].newest().unwrap().body().handovers;
    assert_eq!(*recorded, [handover(1).handover]);
}

/// Seat 3 loses its data folder, and these records go back to what they are now.
fn old_disk_changes_sides(nine: &mut Nine, snapshot: &[&str]) {
    let mut old = nine.hosts[3].stored.clone();
    old.retain(|(place, key), _| *place != StoragePlace::Journal && snapshot.contains(&&key[..]));
    let is_away = |seat| (4..=6).contains(&seat);
    nine.connect(move |from, to, message| {
        is_away(from) == is_away(to) && !matches!(message, Message::Revocation { .. })
            // The liars keep their confirmations to themselves.
            && !(from >= 7 && matches!(message, Message::Handover { .. }))
    });
    nine.wait_until(nine.cut(ROUND + 1) + secs(30));
    assert_eq!(nine.newest_periods(), [22, 22, 22, 22, 20, 20, 20, 22, 22]);

    nine.connect(|from, to, message| {
        (from < 3) == (to < 3) && !(from >= 7 && matches!(message, Message::Handover { .. }))
    });
    nine.stop(3);
    let first = nine.first().clone();
    let host = &mut nine.hosts[3];
    (host.stored)
        .retain(|(place, key), _| *place == StoragePlace::Keys && !snapshot.contains(&&key[..]));
    host.stored.append(&mut old);
    host.documents = vec![first];
    for liar in [7, 8] {
        nine.let_lie(&[liar]);
        nine.hosts[liar].hides_losses = true;
        nine.hosts[liar].stored.clear();
        nine.stop(liar);
    }
    nine.wait(secs(1));
    nine.start(3);
    [7, 8].into_iter().for_each(|seat| nine.start_afresh(seat));
}

const SEVEN: &[usize] = &[0, 1, 2, 3, 4, 5, 6];

// A proven limit: a whole disk, key folder included, comes back old beside two liars. Those who saw the
// revocation become final can't tell the rival document from a thief's.
#[test]
#[should_panic(expected = "1 more are by revoked keys")]
#[ignore = "long"]
fn a_final_revocation_that_an_old_disk_lets_be_passed_over_divides_nobody() {
    let mut nine = Nine::without(&[], |_| 0);
    nine.connect(|_, _, _| false);
    revoke_first_key(&mut nine, 8);
    final_document_passed_over(&mut nine, |_| {}, 1);
    assert_publishes_again(&mut nine, SEVEN);
}

/// The seven stop, and start with a network file that voids these periods.
fn void(nine: &mut Nine, first: u64, last: u64) {
    let (first, last) = (Period(first), Period(last));
    nine.declare_void(first, last);
    SEVEN.iter().for_each(|seat| nine.stop(*seat));
    for seat in SEVEN {
        if nine.net.network.is_void(nine.hosts[*seat].serves()) {
            nine.hosts[*seat].documents = vec![nine.first().clone()];
        }
        nine.start(*seat);
    }
}

#[test]
fn they_publish_again_once_the_document_that_passed_over_it_is_void() {
    let mut nine = Nine::without(&[], |_| 0);
    nine.connect(|_, _, _| false);
    revoke_first_key(&mut nine, 8);
    final_document_passed_over(&mut nine, |_| {}, 1);
    nine.heal();
    nine.wait(2 * PERIOD);
    void(&mut nine, ROUND + 2, ROUND + 2);
    assert_publishes_again(&mut nine, SEVEN);
    let newest = nine.newest(4);
    assert!(newest.body().revocations().any(|it| it.seat.0 == 8));
}

#[test]
fn control_a_final_document_that_an_old_disk_lets_be_passed_over_divides_nobody() {
    let mut nine = Nine::without(&[], |_| 0);
    final_document_passed_over(&mut nine, |_| {}, 1);
    assert_publishes_again(&mut nine, SEVEN);
}

/// No disk is lost. Seats 0 to 2 and seats 4 to 6 are cut off in turn, and the liars help each side to a chain of
/// this length. Seat 3 votes on both, since it sees each document only two rounds later.
fn chains_take_turns(length: u64) {
    let mut nine = Nine::without(&[], |_| 0);
    for period in ROUND..ROUND + 2 * length {
        let is_first = (period - ROUND).is_multiple_of(2);
        let (side, away) = if is_first { (0, 4) } else { (4, 0) };
        nine.connect(|_, _, _| false);
        nine.wait(secs(1));
        for liar in [7, 8] {
            let (serial, revokes) = match liar {
                8 if is_first => (2, 2),
                8 => (3, 0),
                _ => (1, 1),
            };
            let key = testing::signer(&nine.net.identities[liar], serial, revokes);
            nine.hosts[liar].stored.clear();
            nine.let_lie(&[liar]);
            nine.hosts[liar].hides_losses = true;
            nine.hosts[liar].documents = vec![nine.newest(side)];
            nine.hosts[liar].signer = key;
            nine.start(liar);
        }
        let arrives = move |from, to, message: &Message| {
            let is_hidden = to == 3 && shows_document(period, message);
            (away..away + 3).contains(&from) == (away..away + 3).contains(&to)
                && !(is_hidden || matches!(message, Message::Revocation { .. }))
        };
        // Seat 3 joins at the cut, when it has given up the last round.
        nine.connect(move |from, to, it| from != 3 && to != 3 && arrives(from, to, it));
        nine.wait_until(nine.cut(period));
        nine.connect(arrives);
        nine.wait_until(nine.cut(period) + secs(30));
        assert_eq!(nine.newest_periods()[side], period);
    }
    assert_eq!(nine.newest(0).body().height.0, START + length);
    [7, 8].into_iter().for_each(|liar| nine.stop(liar));
    // Seat 3 counts no vote by the revoked key, so the liar has voted with a third. It signs the second
    // chain's newest document with the revoked one all the same.
    let newest = nine.newest(4);
    let resigned = nine.net.sign_by(Body::clone(newest.body()), 3..9);
    for seat in 3..=6 {
        if nine.newest(seat).id() == newest.id() {
            nine.hosts[seat].documents = vec![nine.net.trust().verify(resigned.clone()).unwrap()];
        }
        nine.start(seat);
    }
    nine.wait(PERIOD);
    assert_publishes_again(&mut nine, SEVEN);
}

#[test]
fn a_revocation_four_deep_in_one_of_two_rival_chains_divides_nobody() {
    chains_take_turns(4);
}

#[test]
fn control_one_that_is_three_deep_divides_nobody() {
    chains_take_turns(3);
}

// Honest authorities that have confirmed different hand-overs.

/// Seats 0 to 3 confirm a hand-over of rank 1, and seats 4 to 6 its replacement. Seats 0 to 2 are still cut off.
fn divided() -> Nine {
    let handover = |rank| -> RankedHandover { Rig::new().handover(ROUND + 2, rank) };
    let mut nine = Nine::without(&[], |_| 0);
    nine.excuse(&[Check::OneHandover]);
    nine.connect(|from, to, _| !(4..=6).contains(&from) && !(4..=6).contains(&to));
    nine.give_now(0, Input::Handover(handover(1)));
    let replace = |nine: &mut Nine| nine.give_now(4, Input::Handover(handover(2)));
    final_document_passed_over(&mut nine, replace, 2);
    nine
}

/// The liars show this seat their confirmations of the hand-over of this rank.
fn show_confirmations(nine: &mut Nine, rank: u64, seat: usize) {
    let handover = Rig::new().handover(ROUND + 2, rank).handover;
    let confirmations = [7, 8].map(|seat| nine.sign(seat, Topic::Confirmation, handover.digest()));
    let message = Message::Handover {
        handover,
        confirmations: confirmations.into(),
        releases: Vec::new(),
    };
    let (from, bytes) = (nine.net.signers[8].identity, message.encode());
    nine.give_now(seat, Input::Message { from, bytes });
}

/// They heal, and the liars may then confirm the first.
fn rival_handovers(liars_confirm: bool) -> Nine {
    let mut nine = divided();
    nine.heal();
    if liars_confirm {
        show_confirmations(&mut nine, 1, 0);
    }
    assert_publishes_again(&mut nine, SEVEN);
    nine
}

/// If a member went over to the hand-over that its newest document names, each would get six confirmations.
#[test]
fn liars_that_confirm_both_handovers_do_not_stop_a_divided_committee() {
    let mut nine = divided();
    show_confirmations(&mut nine, 1, 0);
    show_confirmations(&mut nine, 2, 4);
    nine.wait(2 * PING);
    assert_publishes_again(&mut nine, SEVEN);
}

#[test]
fn authorities_that_are_divided_between_two_handovers_go_on_publishing() {
    rival_handovers(true);
}

/// So many of the four pledge, on confirmations that the rest then no longer count.
fn liars_confirm_and_revoke(pledgers: usize) {
    let mut nine = divided();
    let divide_at = |nine: &mut Nine, seat| {
        nine.connect(move |from, to, it| match it {
            Message::Handover { .. } => (from < seat) == (to < seat),
            it => matches!(it, Message::Revocation { .. }),
        });
    };
    divide_at(&mut nine, 4);
    nine.wait(2 * PING);
    divide_at(&mut nine, pledgers);
    show_confirmations(&mut nine, 1, 0);
    nine.wait(2 * PING);
    for (liar, seat) in (7..=8).flat_map(|liar| SEVEN.iter().map(move |seat| (liar, *seat))) {
        let key = testing::signer(&nine.net.identities[liar], 2, 2);
        let (identity, certificate) = (key.identity, key.certificate);
        nine.send(
            liar,
            seat,
            Message::Revocation {
                identity,
                certificate,
            },
        );
    }
    nine.wait(PING);
    assert_publishes_again(&mut nine, SEVEN);
}

/// A known issue.
#[test]
#[should_panic(expected = "ten periods after the heal")]
fn they_go_on_publishing_if_the_liars_confirm_one_and_then_revoke_those_keys() {
    liars_confirm_and_revoke(4);
}

/// Two are enough to leave five, and two releases could be the liars' own.
#[test]
#[should_panic(expected = "ten periods after the heal")]
fn so_they_do_if_only_two_have_pledged() {
    liars_confirm_and_revoke(2);
}

#[test]
#[ignore = "long"]
fn control_they_go_on_publishing_if_the_liars_confirm_neither() {
    rival_handovers(false);
}

/// Operators then give every honest member a third hand-over, of a still higher rank.
fn divided_committee_hands_over(liars_confirm: bool) {
    let mut nine = rival_handovers(liars_confirm);
    let from = nine.schedule().round_at(nine.time()).0 + 2;
    let third = Rig::new().handover(from, 3);
    (SEVEN.iter()).for_each(|seat| nine.give_now(*seat, Input::Handover(third.clone())));
    assert_publishes_again(&mut nine, SEVEN);
    let epoch = nine.newest(0).body().epoch();
    assert_eq!(
        epoch,
        Epoch(1),
        "the committee publishes, and has not handed over"
    );
}

/// A known issue: a confirmation can't be taken back, and neither hand-over gets six.
#[test]
#[should_panic(expected = "the committee publishes, and has not handed over")]
#[ignore = "long"]
fn a_committee_that_is_divided_between_two_handovers_can_still_hand_over() {
    divided_committee_hands_over(false);
}

#[test]
#[ignore = "long"]
fn it_hands_over_once_operators_have_voided_one_coming_period() {
    let mut nine = rival_handovers(false);
    let coming = nine.schedule().round_at(nine.time()).0 + 3;
    void(&mut nine, coming, coming);
    assert_publishes_again(&mut nine, SEVEN);
    let recorded = &nine.hosts[0].newest().unwrap().body().handovers;
    assert_eq!(*recorded, [Rig::new().handover(ROUND + 2, 2).handover]);
}

#[test]
#[ignore = "long"]
fn control_it_hands_over_if_the_liars_confirm_one() {
    divided_committee_hands_over(true);
}

// A document that only liars can complete.

/// So many honest seats run. Seats 7 and 8 take part in the round, and keep their signatures to themselves.
fn liars_keep_their_signatures(honest: usize) {
    let mut nine = Nine::without(&Vec::from_iter(honest..7), |_| 0);
    nine.connect(|from, _, message| from < 7 || !shows_document(ROUND, message));
    nine.wait_until(nine.cut(ROUND + 1) - SKEW);
    assert_eq!(nine.newest_periods()[7..], [ROUND; 2]);
    assert!(
        nine.served_after(&Vec::from_iter(0..honest), ROUND)
            .is_some(),
        "the liars have a document that honest signers lack: {:?}",
        nine.newest_periods()
    );
}

/// A proven limit: whoever adds the sixth signature chooses who sees the document.
#[test]
#[should_panic(expected = "the liars have a document that honest signers lack")]
fn five_honest_signers_get_the_document_that_liars_complete() {
    liars_keep_their_signatures(5);
}

#[test]
fn control_six_honest_signers_get_it() {
    liars_keep_their_signatures(6);
}
