//! Members confirm one hand-over an epoch, once its naming is final.

use lanternway_format::{ApprovalError, EndorsementError, Epoch, HandoverError, Seat};
use lanternway_protocol::{
    Action, Event, Message, Offence,
    StoragePlace::{Disk, Journal, Keys},
    Topic::{self, Confirmation, Release},
};

use super::*;

#[test]
fn it_confirms_a_handover_only_once_the_document_that_names_it_is_final() {
    let mut rig = Rig::new();
    let handover = rig.handover(ROUND + 2, 0).handover;
    publish_naming(&mut rig, &handover);
    assert_eq!(own(&rig, Confirmation), None);
    rig.wait(2 * PERIOD);
    rig.pass(1);
    assert_eq!(
        own(&rig, Confirmation),
        None,
        "a rival fits between the two"
    );
    rig.pass(1);
    assert_eq!(own(&rig, Confirmation).unwrap().subject, handover.digest());
    assert_eq!(released(&rig), None);
}

#[test]
fn it_confirms_at_once_when_it_publishes_that_document_itself() {
    let mut rig = Rig::new();
    let handover = rig.handover(ROUND + 2, 0).handover;
    publish_naming(&mut rig, &handover);
    rig.wait_for_cut();
    let child = rig.hear_good_proposal().digest();
    rig.hear(1, rig.decided(child)).unwrap();
    rig.hear_claims(1..=5, Topic::Document, child);
    rig.assert_after(3 * GRACE, |rig| own(rig, Confirmation).is_some());
}

#[test]
fn it_follows_only_five_confirmations_of_a_handover_that_its_document_does_not_name() {
    let mut rig = Rig::new();
    let [handover, named] = [0, 1].map(|rank| rig.handover(ROUND + 1, rank).handover);
    publish_naming(&mut rig, &named);
    for seat in 1..=5 {
        hear_confirmations(&mut rig, &handover, seat..=seat);
        assert_eq!(own(&rig, Confirmation).is_some(), seat == 5);
    }
}

#[test]
fn it_follows_three_confirmations_and_releases_on_six() {
    let mut rig = Rig::new();
    let handover = rig.handover(ROUND + 1, 0).handover;
    publish_naming(&mut rig, &handover);
    for seat in 1..=5 {
        hear_confirmations(&mut rig, &handover, seat..=seat);
        assert_eq!(own(&rig, Confirmation).is_some(), seat >= 3);
        assert_eq!(released(&rig), (seat == 5).then_some(ROUND + 1));
    }
    rig.give_all([]);
    assert_eq!(count!(rig.sent(1), Message::Handover { .. }), 2);
    assert_eq!(count!(rig.events(), Event::Handover { .. }), 1);
    let last_store = rig
        .actions
        .iter()
        .rposition(|action| matches!(action, Action::Store { place: Keys, .. }));
    rig.actions.truncate(last_store.unwrap());
    assert_eq!(released(&rig), None, "the pledge is stored first");
}

#[test]
fn confirmations_do_not_stand_in_for_approvals() {
    let mut rig = Rig::new();
    let mut handover = rig.handover(ROUND, 0).handover;
    handover.approvals.clear();
    let confirmations = claims(&rig, Confirmation, &handover, 1..=5, ROUND);
    let too_few = HandoverError::Approvals(ApprovalError::TooFewApprovals { got: 0, quorum: 6 });
    assert_eq!(
        hear(&mut rig, &handover, confirmations, vec![]),
        Err(too_few.into())
    );
    assert_eq!(own(&rig, Confirmation), None);
}

#[test]
fn it_confirms_one_handover_an_epoch_even_after_losing_its_disk() {
    let mut rig = Rig::new();
    let [first, rival] = [0, 1].map(|rank| rig.handover(ROUND + 2, rank).handover);
    hear_confirmations(&mut rig, &rival, 1..=2);
    publish_naming(&mut rig, &first);
    hear_confirmations(&mut rig, &first, 1..=3);
    rig.restart_without(&[Disk, Journal]);
    let five = claims(&rig, Confirmation, &rival, 1..=5, ROUND);
    hear(&mut rig, &rival, five.repeat(2), vec![]).unwrap();
    hear_releases(&mut rig, &rival, 1..=6, ROUND);
    publish_naming(&mut rig, &rival);
    rig.pass(1);
    assert_eq!(own(&rig, Confirmation).unwrap().subject, first.digest());
    assert_eq!(released(&rig), None);
    rig.wait_for_cut();
    rig.wait(2 * SKEW);
    assert_eq!(rig.own_vote().unwrap().signed.claim.epoch, Epoch(0));
}

#[test]
fn it_goes_over_to_a_rival_that_six_have_confirmed_unless_it_has_pledged() {
    for (last, goes_over) in [(3, true), (5, false)] {
        let mut rig = Rig::new();
        let [first, rival] = [0, 1].map(|rank| rig.handover(ROUND + 2, rank).handover);
        publish_naming(&mut rig, &first);
        hear_confirmations(&mut rig, &first, 1..=last);
        hear_confirmations(&mut rig, &rival, 1..=6);
        let expected = if goes_over { &rival } else { &first };
        for _ in 0..2 {
            for topic in [Confirmation, Release] {
                assert_eq!(own(&rig, topic).unwrap().subject, expected.digest());
            }
            rig.restart_without(&[Disk, Journal]);
        }
    }
}

#[test]
pub fn a_peer_passes_on_at_most_32_confirmations_and_32_releases() {
    let mut rig = Rig::new();
    let handover = rig.handover(ROUND, 0).handover;
    let [confirmation, release] =
        [Confirmation, Release].map(|topic| claims(&rig, topic, &handover, 1..=1, ROUND));
    let refusal = Err(Offence::TooManyReleases(33));
    for (confirmations, releases, outcome) in
        [(33, 0, refusal.clone()), (0, 33, refusal), (32, 32, Ok(()))]
    {
        assert_eq!(
            hear(
                &mut rig,
                &handover,
                confirmation.repeat(confirmations),
                release.repeat(releases)
            ),
            outcome
        );
    }
}

#[test]
pub fn a_confirmation_or_release_counts_only_as_that_and_for_its_own_handover() {
    let mut rig = Rig::new();
    let [handover, other] = [0, 1].map(|rank| rig.handover(ROUND, rank).handover);
    let refusal = Err(Offence::ReleaseOfOtherHandover(Seat(1)));
    let by_three = |topic, handover| claims(&rig, topic, handover, 1..=3, ROUND);
    for (confirmations, releases) in [
        (by_three(Confirmation, &other), vec![]),
        (by_three(Release, &handover), vec![]),
        (vec![], by_three(Release, &other)),
        (vec![], by_three(Confirmation, &handover)),
    ] {
        assert_eq!(hear(&mut rig, &handover, confirmations, releases), refusal);
    }
}

#[test]
fn one_bad_confirmation_does_not_count_and_does_not_spoil_the_rest() {
    for (last, is_followed) in [(5, false), (6, true)] {
        let mut rig = Rig::new();
        let handover = rig.handover(ROUND, 0).handover;
        let mut confirmations = claims(&rig, Confirmation, &handover, 1..=last, ROUND);
        confirmations[0].claim.period.0 += 1;
        assert_eq!(
            hear(&mut rig, &handover, confirmations, vec![]),
            Err(EndorsementError::Bad(name(1)).into())
        );
        assert_eq!(own(&rig, Confirmation).is_some(), is_followed);
    }
}

#[test]
fn a_confirmation_stops_counting_when_its_key_is_revoked() {
    let mut rig = Rig::new();
    let handover = rig.handover(ROUND + 1, 0).handover;
    publish_naming(&mut rig, &handover);
    hear_confirmations(&mut rig, &handover, 1..=4);
    rig.publish_revocation(2);
    hear_confirmations(&mut rig, &handover, 5..=5);
    assert_eq!(released(&rig), None);
    hear_confirmations(&mut rig, &handover, 6..=6);
    assert!(released(&rig).is_some());
}
