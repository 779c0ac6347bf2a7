//! Messages as bytes, claims, and proofs of equivocation.

use std::time::Duration;

use bytes::Bytes;
use lanternway_format::{
    EndorsementError, Epoch, Period, Purpose, Schedule, Seat, binary::BinaryError,
};
use lanternway_protocol::{
    Action, Claim, Equivocation, EquivocationError, Event, Input, Lane, MAX_MESSAGE_BYTES, Message,
    Offence, Step, Timing, Topic, View,
    message::{Item, MessageError, MessageKind},
};

use crate::rig::*;

fn hear_bytes(rig: &mut Rig, bytes: impl Into<Bytes>) -> Result<(), Offence> {
    let (from, bytes) = (rig.identity(1), bytes.into());
    rig.give(Input::Message { from, bytes })
}

#[test]
fn bytes_after_a_message_spoil_it() {
    let mut rig = Rig::new();
    let ping = Message::Ping { nonce: 7 }.encode();
    assert_eq!(
        hear_bytes(&mut rig, [&ping[..], &[0]].concat()),
        Err(MessageError::Malformed(BinaryError::Trailing(1)).into())
    );
    assert_eq!(count!(rig.sent(1), Message::Pong { .. }), 0);
    assert_eq!(hear_bytes(&mut rig, ping), Ok(()));
    assert_eq!(count!(rig.sent(1), Message::Pong { nonce: 7, .. }), 1);
}

#[test]
pub fn each_kind_of_message_has_a_limit_on_its_size() {
    let (small, rig) = (256 << 10, Rig::new());
    let holdings = Message::Holdings {
        nonce: 0,
        newest: None,
        uploads: Vec::new(),
        past: Default::default(),
    };
    for (message, limit) in [
        (Message::Ping { nonce: 0 }, small),
        (Message::Vote(rig.vote(1, |_| {})), (24 << 20) + small),
        (holdings, (24 << 20) + small),
        (body_message(rig.newest()), (96 << 20) + small),
    ] {
        assert_eq!(MessageKind::from(&message).max_bytes(), limit);
        assert!(limit <= MAX_MESSAGE_BYTES);
        let (mut padded, encoded) = (vec![0; limit + 1], message.encode());
        padded[..encoded.len()].copy_from_slice(&encoded);
        let bytes = limit + 1;
        assert_eq!(
            Message::decode(&padded),
            Err(MessageError::TooLarge { bytes, limit })
        );
        // At the limit it is read, and only then is the padding found.
        let padding = BinaryError::Trailing(limit - encoded.len());
        assert_eq!(Message::decode(&padded[..limit]), Err(padding.into()));
    }
}

#[test]
fn a_message_in_its_own_name_is_dropped() {
    let mut rig = Rig::voting();
    rig.hear_votes(1..=5);
    // What it tells itself is taken unchecked, so six of these would make it commit.
    for seat in 1..=6 {
        let prepare = Message::Claim(rig.sign(seat, rig.claim(PREPARE, digest(1))));
        rig.hear(0, prepare).unwrap();
    }
    assert_eq!(rig.said(COMMIT), None);
    rig.hear_claims(1..=6, PREPARE, digest(1));
    assert_eq!(rig.said(COMMIT), Some(digest(1)));
}

#[test]
fn uploads_and_fetched_things_keep_out_of_the_rounds_lane() {
    let rig = Rig::new();
    let certificate = rig.certificate(rig.relay(1));
    assert_eq!(Message::Hold(certificate.clone()).lane(), Lane::Uploads);
    assert_eq!(Message::Certificate(certificate).lane(), Lane::Bulk);
    assert_eq!(rig.decided(digest(1)).lane(), Lane::Round);
}

#[test]
fn a_document_signature_has_one_spelling() {
    assert_eq!(Topic::decode(Purpose::Document, 0), Some(Topic::Document));
    for purpose in [Purpose::Document, Purpose::Release] {
        assert_eq!(Topic::decode(purpose, 1), None);
    }
    assert_eq!(Topic::decode(Purpose::Confirmation, 2), None);
    assert_eq!(Topic::decode(Purpose::Stamp, 0), None);
}

#[test]
pub fn a_claim_needs_its_seats_signature() {
    let mut rig = Rig::voting();
    let good = rig.sign(1, rig.claim(PREPARE, digest(1)));
    let edits: [fn(&mut Claim); 3] = [
        |claim| claim.subject = digest(2),
        |claim| claim.topic = COMMIT,
        |claim| claim.topic = Topic::Prepare(View(1)),
    ];
    for edit in edits {
        let mut forged = good;
        edit(&mut forged.claim);
        let refusal = Err(EndorsementError::Bad(name(1)).into());
        assert_eq!(rig.hear(1, Message::Claim(forged)), refusal);
    }
    let mut unseated = good;
    unseated.endorsement.seat = Seat(9);
    let refusal = Err(EndorsementError::NoSuchSeat(Seat(9)).into());
    assert_eq!(rig.hear(1, Message::Claim(unseated)), refusal);
    let steps = |rig: &Rig| {
        count!(
            rig.events(),
            Event::Step {
                step: Step::Prepare,
                ..
            }
        )
    };
    assert_eq!(steps(&rig), 0);
    assert_eq!(rig.hear(1, Message::Claim(good)), Ok(()));
    assert_eq!(steps(&rig), 1);
}

#[test]
pub fn a_release_is_no_step_of_a_round() {
    let mut rig = Rig::voting();
    for (topic, outcome) in [
        (Topic::Release, Err(Offence::NotAStep(Purpose::Release))),
        (
            Topic::Confirmation,
            Err(Offence::NotAStep(Purpose::Confirmation)),
        ),
        (Topic::Document, Ok(())),
    ] {
        let signed = rig.sign(1, rig.claim(topic, digest(1)));
        assert_eq!(rig.hear(1, Message::Claim(signed)), outcome);
    }
}

#[test]
fn of_messages_for_a_later_round_a_peers_last_of_each_kind_is_kept() {
    let mut rig = Rig::new();
    let early = |rig: &Rig, seat, topic, subject| {
        let mut claim = rig.claim(topic, digest(subject));
        claim.period = claim.period.next();
        Message::Claim(rig.sign(seat, claim))
    };
    for seat in 1..=6 {
        for (topic, subject) in [(PREPARE, 1), (PREPARE, 2), (Topic::Document, 3)] {
            rig.hear(seat, early(&rig, seat, topic, subject)).unwrap();
        }
    }
    rig.wait_for_cut();
    rig.hear_votes(1..=5);
    assert_eq!(rig.said(COMMIT), Some(digest(2)));
    assert_eq!(count!(rig.events(), Event::Equivocation(_)), 0);
}

#[test]
fn an_early_vote_is_kept_only_if_it_claims_to_be_one() {
    let mut peer = Rig::new();
    peer.wait_for_cut();
    let (vote, mut false_vote) = (peer.vote(1, |_| {}), peer.vote(2, |_| {}));
    false_vote.signed = peer.sign(2, peer.claim(PREPARE, digest(1)));
    let mut rig = Rig::new();
    rig.hear_vote(&vote);
    rig.hear_vote(&false_vote);
    rig.wait_for_cut();
    assert_eq!(
        count!(rig.events(), Event::MergeVersions { seat: Seat(1), .. }),
        1
    );
    assert_eq!(count!(rig.events(), Event::Refused { .. }), 0);
}

#[test]
fn claims_of_another_round_or_epoch_do_not_count() {
    let edits: [fn(&mut Claim); 3] = [
        |claim| claim.period = claim.period.previous(),
        |claim| claim.period = claim.period.next(),
        |claim| claim.epoch = Epoch(1),
    ];
    for edit in edits {
        let mut rig = Rig::voting();
        let mut claim = rig.claim(COMMIT, digest(1));
        edit(&mut claim);
        assert_eq!(
            rig.hear(1, Message::Decided(rig.quorum(1..=6, claim))),
            Ok(())
        );
        assert_eq!(count!(rig.events(), Event::Decided { .. }), 0);
    }
}

fn proof(rig: &Rig, period: u64) -> Equivocation {
    let [first, second] = [1, 2].map(|subject| {
        let mut claim = rig.claim(PREPARE, digest(subject));
        claim.period = Period(period);
        rig.sign(8, claim)
    });
    Equivocation { first, second }
}

fn proofs(rig: &Rig) -> usize {
    count!(rig.events(), Event::Equivocation(_))
}

#[test]
fn two_answers_to_one_question_are_kept_and_passed_on_as_proof() {
    let mut rig = Rig::voting();
    rig.hear_claims(8..=8, PREPARE, digest(1));
    rig.hear_claims(8..=8, Topic::Prepare(View(1)), digest(2));
    assert_eq!(proofs(&rig), 0);
    rig.hear_claims(8..=8, Topic::Prepare(View(1)), digest(3));
    let proof = find!(rig.sent(1), Message::Equivocation(proof) => proof).unwrap();
    assert_eq!(proof.verify(&rig.trust), Ok(Seat(8)));
    rig.restart();
    assert_eq!(proofs(&rig), 1);
}

#[test]
pub fn a_proof_needs_one_seats_two_answers_to_one_question() {
    let mut rig = Rig::new();
    let good = proof(&rig, START);
    let other = |seat, edit: fn(&mut Claim)| {
        let mut claim = good.second.claim;
        edit(&mut claim);
        (good.first, rig.sign(seat, claim))
    };
    let releases = [1, 2].map(|subject| rig.sign(8, rig.claim(Topic::Release, digest(subject))));
    for (first, second) in [
        other(7, |_| {}),
        other(8, |claim| claim.subject = digest(1)),
        other(8, |claim| claim.topic = COMMIT),
        other(8, |claim| claim.period = Period(1)),
        other(8, |claim| claim.epoch = Epoch(1)),
        releases.into(),
    ] {
        let message = Message::Equivocation(Box::new(Equivocation { first, second }));
        assert_eq!(
            rig.hear(1, message),
            Err(EquivocationError::NoContradiction.into())
        );
    }
    assert_eq!(proofs(&rig), 0);
    assert_eq!(rig.hear(1, Message::Equivocation(good.into())), Ok(()));
    assert_eq!(proofs(&rig), 1);
}

#[test]
fn a_proof_needs_both_signatures_and_outlasts_its_key_but_a_revoked_key_makes_no_new_one() {
    let mut rig = Rig::new();
    let (good, mut forged) = (proof(&rig, START), proof(&rig, START));
    forged.second.claim.subject = digest(3);
    assert_eq!(
        rig.hear(1, Message::Equivocation(forged.into())),
        Err(EquivocationError::Signature(EndorsementError::Bad(name(8))).into())
    );
    assert_eq!(rig.hear(1, Message::Equivocation(good.into())), Ok(()));
    assert_eq!(proofs(&rig), 1);

    rig.publish_revocation(8);
    // A thief can name any period.
    for period in [START - 1, START + 20] {
        let message = Message::Equivocation(proof(&rig, period).into());
        assert_eq!(rig.hear(1, message), Ok(()));
    }
    rig.restart();
    assert_eq!(proofs(&rig), 1);
}

#[test]
fn one_proof_a_period_is_kept_against_an_authority_and_eight_in_all() {
    let mut rig = Rig::new();
    for (period, kept) in [(1, 1), (1, 1)]
        .into_iter()
        .chain((2..=8).zip(2..))
        .chain([(9, 8)])
    {
        let message = Message::Equivocation(proof(&rig, period).into());
        rig.hear(1, message).unwrap();
        assert_eq!(proofs(&rig), kept);
    }
    rig.restart();
    rig.hear(1, Message::Equivocation(proof(&rig, 9).into()))
        .unwrap();
    assert_eq!(proofs(&rig), 8);
}

#[test]
fn waits_follow_the_period_within_bounds() {
    let waits = |seconds| {
        let timing = Timing::new(&Schedule {
            genesis: GENESIS,
            length: Duration::from_secs(seconds),
        });
        let Timing {
            grace,
            view,
            resend,
            ping,
            probe,
            upload,
        } = timing;
        [grace, view, resend, ping, probe, upload].map(|wait| wait.as_millis())
    };
    assert_eq!(waits(1), [10, 50, 50, 200, 5000, 10_000]);
    assert_eq!(waits(30), [250, 1250, 500, 2500, 5000, 10_000]);
    assert_eq!(waits(3600), [2000, 20_000, 1000, 10_000, 5000, 10_000]);
}

#[test]
fn a_new_link_gets_again_what_the_old_one_may_have_lost() {
    let mut rig = Rig::voting();
    let vote = rig.vote(2, |_| {});
    rig.hear(2, Message::Claim(vote.signed)).unwrap();
    rig.wait(GRACE);
    rig.forget();
    rig.give(Input::Connected(rig.identity(0))).unwrap();
    assert_eq!(
        count!(&rig.actions, Action::Send { .. } | Action::Event(_)),
        0
    );
    rig.give(Input::Connected(rig.identity(2))).unwrap();
    assert_eq!(
        count!(rig.sent(2), Message::Vote(_) | Message::Ping { .. }),
        2
    );
    assert_eq!(rig.fetched(2), [Item::Vote(vote.signed.claim.subject)]);
    assert_eq!(rig.sent(1), []);
}

/// A liar that revokes its key just after it has lied sends the same, and so goes free.
#[test]
fn a_thief_convicts_nobody_with_a_key_whose_revocation_no_list_has_yet() {
    let mut rig = Rig::voting();
    let proof = proof(&rig, rig.round().0);
    let (identity, certificate) = (
        rig.identity(8),
        lanternway_format::testing::signer(&rig.net.identities[8], 2, 2).certificate,
    );
    rig.hear(
        8,
        Message::Revocation {
            identity,
            certificate,
        },
    )
    .unwrap();
    rig.hear(1, Message::Equivocation(proof.into())).unwrap();
    assert_eq!(proofs(&rig), 0);
}
