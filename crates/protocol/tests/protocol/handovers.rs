//! A hand-over's steps: approved, named, confirmed, released and started.

use std::ops::RangeInclusive;

use lanternway_format::{
    ApprovalError, EndorsementError, Epoch, Handover, HandoverError, NextHandover, Period,
    RankedHandover, Seat, testing,
};
use lanternway_protocol::{
    Action, Claim, Event, EvidenceError, Input, Message, Offence, Signed,
    StoragePlace::{Disk, Journal, Keys},
    Topic::{self, Confirmation, Release},
    Waiting,
};

use crate::{
    rig::*,
    rounds::{DEADLINE, ROUND},
};

pub fn claims(
    rig: &Rig,
    topic: Topic,
    handover: &Handover,
    seats: RangeInclusive<u8>,
    period: u64,
) -> Vec<Signed> {
    let claim = Claim {
        period: Period(period),
        ..rig.claim(topic, handover.digest())
    };
    seats.map(|seat| rig.sign(seat, claim)).collect()
}

pub fn hear(
    rig: &mut Rig,
    handover: &Handover,
    confirmations: Vec<Signed>,
    releases: Vec<Signed>,
) -> Result<(), Offence> {
    let handover = handover.clone();
    rig.hear(
        1,
        Message::Handover {
            handover,
            confirmations,
            releases,
        },
    )
}

pub fn hear_confirmations(rig: &mut Rig, handover: &Handover, seats: RangeInclusive<u8>) {
    hear(
        rig,
        handover,
        claims(rig, Confirmation, handover, seats, ROUND),
        vec![],
    )
    .unwrap();
}

pub fn hear_releases(rig: &mut Rig, handover: &Handover, seats: RangeInclusive<u8>, period: u64) {
    hear(
        rig,
        handover,
        vec![],
        claims(rig, Release, handover, seats, period),
    )
    .unwrap();
}

/// Its own latest confirmation or release, as its peers heard it.
pub fn own(rig: &Rig, topic: Topic) -> Option<Claim> {
    let signed = |message| find!([message], Message::Handover { confirmations, releases, .. } => [confirmations, releases].concat());
    let mut all = rig.sent(1).into_iter().filter_map(signed).flatten();
    let own = all.rfind(|signed| signed.seat() == Seat(0) && signed.claim.topic == topic);
    own.map(|signed| signed.claim)
}

pub fn released(rig: &Rig) -> Option<u64> {
    own(rig, Release).map(|claim| claim.period.0)
}

pub fn publish_naming(rig: &mut Rig, handover: &Handover) {
    rig.publish(|body| {
        let (named_in, handover) = (body.period, handover.clone());
        body.next_handover = Some(NextHandover { named_in, handover });
    });
}

pub fn install(rig: &mut Rig, ranked: &RankedHandover) -> Result<(), Offence> {
    rig.give(Input::Handover(ranked.clone()))
}

/// The epoch of the last committee that it has told its driver to keep links to.
pub fn linked(rig: &Rig) -> Option<Epoch> {
    find!(rig.actions.iter().rev(), Action::Peers { trust, .. } => trust.committee().epoch())
}

#[test]
pub fn a_handover_and_its_rank_each_need_six_approvals() {
    let mut rig = Rig::new();
    let good = rig.handover(ROUND, 1);
    let (mut unapproved, mut unranked, mut promoted) = (good.clone(), good.clone(), good.clone());
    unapproved.handover.approvals.pop();
    unranked.rank.approvals.pop();
    promoted.rank.number += 1;
    let too_few = HandoverError::Approvals(ApprovalError::TooFewApprovals { got: 5, quorum: 6 });
    for (bad, cause) in [
        (unapproved, too_few.clone()),
        (unranked, too_few),
        (
            promoted,
            HandoverError::Approvals(ApprovalError::BadApproval(name(1))),
        ),
    ] {
        assert_eq!(install(&mut rig, &bad), Err(cause.clone().into()));
        assert_eq!(rig.hear(1, Message::Approved(bad)), Err(cause.into()));
    }
    assert_eq!(linked(&rig), Some(Epoch(0)));
    assert_eq!(install(&mut rig, &good), Ok(()));
    assert_eq!(linked(&rig), Some(Epoch(1)));
}

#[test]
fn an_approved_handover_spreads_at_once_and_on_each_new_link_and_is_repeated() {
    let mut rig = Rig::new();
    let message = Message::Approved(rig.handover(ROUND + 100, 0));
    let told = |rig: &Rig| [2, 3].map(|seat| count!(rig.sent(seat), sent if *sent == message));
    for _ in 0..2 {
        rig.hear(1, message.clone()).unwrap();
        assert_eq!(told(&rig), [1, 1]);
    }
    rig.give(Input::Connected(rig.identity(2))).unwrap();
    rig.wait(PING);
    assert_eq!(told(&rig), [3, 2]);
}

#[test]
fn its_vote_carries_a_handover_from_two_periods_before_its_start_until_a_document_names_it() {
    let mut rig = Rig::new();
    let ranked = rig.handover(ROUND + 3, 0);
    install(&mut rig, &ranked).unwrap();
    for carried in [None, Some(ranked.handover.clone())] {
        rig.wait_for_cut();
        assert_eq!(rig.opened_vote().next_handover, carried);
    }
    publish_naming(&mut rig, &ranked.handover);
    rig.wait_for_cut();
    assert_eq!(rig.opened_vote().next_handover, None);
}

#[test]
pub fn a_higher_rank_replaces_a_handover_until_a_document_names_it() {
    let mut rig = Rig::new();
    let [far, near, late] = [(1_000_000, 1), (ROUND + 2, 2), (ROUND + 2, 3)]
        .map(|(from, rank)| rig.handover(from, rank));
    let refusal = Err(Offence::HandoverSuperseded { epoch: Epoch(1) });
    assert_eq!(
        [&far, &near].map(|each| install(&mut rig, each)),
        [Ok(()), Ok(())]
    );
    rig.restart_without(&[Disk, Journal]);
    assert_eq!(install(&mut rig, &far), refusal);
    assert_eq!(
        rig.hear(1, Message::Approved(far)),
        Ok(()),
        "a peer may just be behind"
    );
    rig.wait_for_cut();
    assert_eq!(
        rig.opened_vote().next_handover.as_ref(),
        Some(&near.handover)
    );
    publish_naming(&mut rig, &near.handover);
    assert_eq!(
        [&late, &near].map(|each| install(&mut rig, each)),
        [refusal, Ok(())]
    );
}

#[test]
fn a_handover_of_another_epoch_is_dropped_unless_the_operator_lines_it_up() {
    let mut rig = Rig::new();
    let first = rig.handover(ROUND, 0);
    let second = Handover {
        epoch: Epoch(2),
        from: Period(ROUND + 9),
        ..first.handover.clone()
    };
    let second = rig.approved(second, 0);
    install(&mut rig, &first).unwrap();
    rig.hear(1, Message::Approved(second.clone())).unwrap();
    hear_confirmations(&mut rig, &second.handover, 1..=6);
    assert_eq!(linked(&rig), Some(Epoch(1)));
    install(&mut rig, &second).unwrap();
    assert_eq!(linked(&rig), Some(Epoch(2)));
    rig.publish_handover();
    let past = rig.approved(first.handover, 5);
    assert_eq!(install(&mut rig, &past), Ok(()));
    assert_eq!(count!(rig.events(), Event::HandoverApproved(_)), 0);
}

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

/// An authority that has just pledged, this long before the next cut, for a hand-over from [`ROUND`].
pub fn pledged(early: std::time::Duration) -> (Rig, Handover) {
    let mut rig = Rig::new();
    rig.wait_until(rig.next_cut() - early);
    let handover = rig.handover(ROUND, 0).handover;
    hear_confirmations(&mut rig, &handover, 1..=5);
    (rig, handover)
}

#[test]
fn by_itself_it_pledges_no_round_that_opens_within_three_skews() {
    assert_eq!(released(&pledged(3 * SKEW + INSTANT).0), Some(ROUND));
    assert_eq!(released(&pledged(3 * SKEW).0), Some(ROUND + 1));
}

#[test]
fn each_release_of_a_round_gives_it_a_skew_and_a_grace_longer_to_follow() {
    for releases in 1..=4 {
        let time = u32::from(releases) * (SKEW + GRACE);
        for (wait, period) in [(time - INSTANT, ROUND), (time, ROUND + 1)] {
            let (mut rig, handover) = pledged(3 * SKEW);
            // A release of a later round doesn't count, and one of an earlier round does.
            hear_releases(&mut rig, &handover, 5..=8, ROUND + 1);
            rig.wait(wait);
            hear_releases(&mut rig, &handover, 1..=releases, ROUND - 1);
            // Four leave the old committee no quorum, so it follows them even after its vote.
            let expected = if releases == 4 { ROUND } else { period };
            assert_eq!(released(&rig), Some(expected), "{releases} after {wait:?}");
            assert_eq!(rig.has_voted(), releases == 4 && period > ROUND);
        }
    }
}

#[test]
fn the_old_committee_votes_two_skews_late_in_a_period_whose_handover_has_not_started() {
    let mut rig = Rig::new();
    let handover = rig.handover(ROUND + 1, 0).handover;
    publish_naming(&mut rig, &handover);
    rig.wait_for_cut();
    rig.assert_after(2 * SKEW, Rig::has_voted);
}

fn commit(rig: &mut Rig) {
    rig.hear_votes(1..=5);
    rig.hear_claims(1..=6, PREPARE, digest(1));
    assert!(rig.said(COMMIT).is_some());
}

#[test]
fn it_never_pledges_a_round_that_it_has_committed_in_or_sits_out() {
    for lost in [None, Some(&[][..]), Some(&[Disk]), Some(&[Journal])] {
        let (mut rig, handover) = pledged(std::time::Duration::ZERO);
        commit(&mut rig);
        lost.inspect(|lost| rig.restart_without(lost));
        hear_releases(&mut rig, &handover, 1..=5, ROUND);
        rig.wait(DEADLINE + PING);
        assert_eq!(released(&rig), Some(ROUND + 1));
    }
}

#[test]
fn it_says_no_more_in_a_round_that_it_has_left_after_its_vote() {
    let (mut rig, handover) = pledged(std::time::Duration::ZERO);
    rig.hear_votes(1..=5);
    hear_releases(&mut rig, &handover, 1..=4, ROUND);
    assert_eq!((rig.has_voted(), released(&rig)), (true, Some(ROUND)));
    rig.hear_claims(1..=6, PREPARE, digest(1));
    assert_eq!(rig.said(COMMIT), None);
}

#[test]
fn after_the_deadline_it_follows_three_releases_or_any_that_leave_too_few_voters() {
    for (releases, voters, follows) in [(3, 8, true), (2, 7, false), (2, 6, true), (1, 5, true)] {
        let (mut rig, handover) = pledged(std::time::Duration::ZERO);
        rig.hear_votes(1..=voters);
        hear_releases(&mut rig, &handover, 1..=releases, ROUND);
        rig.wait(DEADLINE - INSTANT);
        assert_eq!(released(&rig), Some(ROUND + 1));
        rig.wait(RESEND);
        assert_eq!(
            released(&rig) == Some(ROUND),
            follows,
            "{releases} {voters}"
        );
    }
}

#[test]
fn it_keeps_its_pledge_even_after_losing_its_disk() {
    let (mut rig, _) = pledged(PERIOD / 4);
    rig.restart_without(&[Disk, Journal]);
    assert_eq!(released(&rig), Some(ROUND));
    rig.wait_for_cut();
    rig.hear(1, rig.decided(digest(1))).unwrap();
    assert_eq!((rig.has_voted(), rig.said(Topic::Document)), (false, None));
    assert_eq!(rig.waiting(), [Waiting::NotSeated]);
}

#[test]
fn a_pledge_that_release_0_1_stored_outlasts_a_later_approval() {
    let (mut rig, handover) = pledged(PERIOD / 4);
    // That release stored no confirmation beside its pledge.
    let records = rig.stored.len();
    rig.stored
        .retain(|(_, key), _| !key.starts_with("confirmed-"));
    assert_eq!(rig.stored.len(), records - 1);
    rig.restart_without(&[Disk, Journal]);
    let later = rig.handover(ROUND, 1);
    let superseded = Offence::HandoverSuperseded { epoch: Epoch(1) };
    assert_eq!(install(&mut rig, &later), Err(superseded));
    assert_eq!(own(&rig, Release).unwrap().subject, handover.digest());
    hear_releases(&mut rig, &handover, 1..=5, ROUND);
    rig.wait_for_cut();
    assert!(rig.has_voted());
}

#[test]
fn after_a_restart_it_releases_the_period_that_it_pledged_though_that_has_passed() {
    let (mut rig, _) = pledged(PERIOD / 4);
    rig.stop_for(2 * PERIOD);
    rig.restart_without(&[Journal]);
    assert_eq!(released(&rig), Some(ROUND));
}

#[test]
fn the_new_committee_acts_once_six_have_released_the_period() {
    let (mut rig, handover) = pledged(PERIOD / 4);
    hear_releases(&mut rig, &handover, 1..=4, ROUND);
    hear_releases(&mut rig, &handover, 4..=5, ROUND + 1);
    rig.wait_for_cut();
    assert!(!rig.has_voted());
    hear_releases(&mut rig, &handover, 5..=5, ROUND);
    let (vote, trust) = (
        rig.own_vote().unwrap(),
        rig.trust.extended(std::slice::from_ref(&handover)).unwrap(),
    );
    assert_eq!(vote.signed.claim.epoch, Epoch(1));
    assert_eq!(
        vote.open(&trust, rig.newest.as_deref()).unwrap().handover,
        Some(handover)
    );
    rig.restart();
    rig.give(Input::Connected(rig.identity(1))).unwrap();
    assert_eq!(
        rig.own_vote(),
        Some(vote),
        "it stays in the new committee's round"
    );
}

#[test]
fn one_message_can_seat_the_new_committee_whose_votes_carry_that_handover_and_no_rival() {
    let mut rig = Rig::new();
    let [handover, rival] = [0, 1].map(|rank| rig.handover(ROUND, rank).handover);
    let [confirmations, releases] =
        [Confirmation, Release].map(|topic| claims(&rig, topic, &handover, 1..=6, ROUND));
    hear(&mut rig, &handover, confirmations, releases).unwrap();
    rig.wait_for_cut();
    assert_eq!(rig.own_vote().unwrap().signed.claim.epoch, Epoch(1));
    for (seat, carried, is_taken) in [
        (1, Some(handover), true),
        (2, Some(rival), false),
        (3, None, false),
    ] {
        let mut vote = rig.vote(seat, |vote| vote.handover = carried);
        vote.signed = rig.sign(
            seat,
            Claim {
                epoch: Epoch(1),
                ..vote.signed.claim
            },
        );
        let refusal = (!is_taken).then_some(EvidenceError::Envelope(Seat(seat)).into());
        assert_eq!(rig.hear(seat, Message::Vote(vote)).err(), refusal);
    }
}

#[test]
fn releases_start_no_committee_before_its_period() {
    let mut rig = Rig::new();
    let handover = rig.handover(ROUND + 1, 0).handover;
    hear_confirmations(&mut rig, &handover, 1..=5);
    hear_releases(&mut rig, &handover, 1..=6, ROUND);
    for epoch in [0, 1] {
        rig.wait_for_cut();
        assert_eq!(rig.own_vote().unwrap().signed.claim.epoch, Epoch(epoch));
    }
}

#[test]
fn releases_of_one_handover_do_not_start_the_next() {
    let (mut rig, handover) = pledged(PERIOD / 4);
    hear_releases(&mut rig, &handover, 1..=8, ROUND);
    rig.publish(|body| body.handovers.push(handover));
    let next = rig.handover(ROUND + 1, 1).handover;
    publish_naming(&mut rig, &next);
    hear_confirmations(&mut rig, &next, 1..=3);
    rig.wait_for_cut();
    rig.wait(2 * SKEW);
    assert_eq!(rig.own_vote().unwrap().signed.claim.epoch, Epoch(1));
}

#[test]
fn a_newcomer_catches_up_once_it_is_seated_and_waits_for_slow_clocks() {
    for (is_all_heard, is_one_partial) in [(true, false), (false, false), (false, true)] {
        let mut rig = Rig::stopped(START, |_| {});
        let identity = testing::key("newcomer", 0);
        let handover = Handover {
            seat: Seat(0),
            member: testing::member(9, &identity),
            ..rig.handover(ROUND, 0).handover
        };
        let handover = rig
            .approved(
                Handover {
                    approvals: vec![],
                    ..handover
                },
                0,
            )
            .handover;
        rig.script(7..=8, |peer| peer.helps_catch_up = is_all_heard);
        rig.start_as(testing::signer(&identity, 1, 0)).unwrap();
        hear_confirmations(&mut rig, &handover, 1..=6);
        hear_releases(&mut rig, &handover, 1..=6, ROUND);
        rig.give(Input::Connected(rig.identity(1))).unwrap();
        assert_eq!(count!(rig.sent(1), Message::CatchUp { .. }), 0);
        rig.wait_for_cut();
        if is_one_partial {
            let nonce = find!(rig.sent(7), Message::CatchUp { nonce, .. } => nonce).unwrap();
            let (newest, uploads) = (None, vec![crate::catch_up::invented(1)]);
            rig.hear(
                7,
                Message::Holdings {
                    nonce,
                    newest,
                    uploads,
                    past: Default::default(),
                },
            )
            .unwrap();
        }
        if !is_all_heard {
            rig.assert_after(SKEW + RESEND + GRACE, Rig::has_voted);
        }
        assert_eq!(rig.own_vote().unwrap().signed.claim.epoch, Epoch(1));
    }
}

#[test]
fn its_journal_keeps_it_from_releasing_a_round_that_it_committed_in_before_the_committee_changed() {
    let mut rig = Rig::voting();
    commit(&mut rig);
    let handover = rig.handover(ROUND, 0).handover;
    // Without catching up it casts no second vote, and the journal's round is the new committee's.
    rig.script(1..=8, |peer| peer.helps_catch_up = false);
    rig.restart();
    hear_confirmations(&mut rig, &handover, 1..=5);
    hear_releases(&mut rig, &handover, 1..=6, ROUND);
    let commit = Claim {
        epoch: Epoch(1),
        ..rig.claim(COMMIT, digest(1))
    };
    rig.hear(1, Message::Decided(rig.quorum(1..=6, commit)))
        .unwrap();
    rig.restart_without(&[Disk]);
    hear_releases(&mut rig, &handover, 1..=6, ROUND);
    assert_eq!(released(&rig), Some(ROUND + 1));
}
