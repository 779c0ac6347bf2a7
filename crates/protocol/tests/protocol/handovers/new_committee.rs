//! When the new committee starts to act.

use lanternway_format::{Epoch, Handover, Seat, testing};
use lanternway_protocol::{
    Claim, EvidenceError, Input, Message,
    Topic::{Confirmation, Release},
};

use super::*;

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
