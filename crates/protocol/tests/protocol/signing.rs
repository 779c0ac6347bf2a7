//! Signing the decided document, and publishing it.

use lanternway_format::{Endorsement, Seat, UnverifiedDocument, VerifyError};
use lanternway_protocol::{Action, Input, Message, Offence, Topic, View};

use crate::rig::*;

/// An authority that has signed a document which was decided in this view.
fn decided_in(view: u64) -> (Rig, UnverifiedDocument) {
    let mut rig = Rig::voting();
    let document = rig.hear_good_proposal();
    rig.hear_claims(1..=6, Topic::Commit(View(view)), document.digest());
    (rig, document)
}

/// The view that seat 0 leads.
const OWN_VIEW: u64 = 6;

fn has_published(rig: &Rig) -> bool {
    rig.newest().period() == rig.round()
}

fn published(document: &UnverifiedDocument, signatures: &[Endorsement]) -> Message {
    Message::Published {
        id: document.id(),
        signatures: signatures.to_vec(),
    }
}

#[test]
fn it_signs_what_is_decided_and_not_what_it_prepared() {
    let mut rig = Rig::voting();
    let document = rig.hear_good_proposal().digest();
    rig.hear_claims(1..=6, PREPARE, document);
    assert_eq!(rig.said(Topic::Document), None);
    rig.hear_claims(1..=6, Topic::Commit(View(1)), digest(1));
    assert_eq!(rig.said(Topic::Document), Some(digest(1)));
    rig.forget();
    rig.assert_after(RESEND, |rig| rig.said(Topic::Document).is_some());
    assert_eq!(count!(rig.sent(1), Message::Decided(_)), 1);
}

#[test]
fn the_deciding_leader_publishes_a_grace_after_the_sixth_signature() {
    let (mut rig, document) = decided_in(OWN_VIEW);
    rig.hear_claims(1..=4, Topic::Document, document.digest());
    rig.hear_claims(5..=5, Topic::Document, digest(1));
    rig.wait(4 * GRACE);
    rig.hear_claims(6..=6, Topic::Document, document.digest());
    rig.assert_after(GRACE, has_published);
    assert_eq!(rig.newest().signatures().len(), 6);
    assert!(
        rig.sent(1)
            .contains(&published(&document, rig.newest().signatures()))
    );
}

#[test]
fn the_deciding_leader_publishes_at_once_with_nine_signatures() {
    let (mut rig, document) = decided_in(OWN_VIEW);
    rig.hear_claims(1..=7, Topic::Document, document.digest());
    assert!(!has_published(&rig));
    rig.hear_claims(8..=8, Topic::Document, document.digest());
    assert!(has_published(&rig));
}

#[test]
fn a_follower_waits_three_graces_for_the_leaders_signature_block() {
    let (mut rig, document) = decided_in(0);
    rig.hear_claims(1..=8, Topic::Document, document.digest());
    rig.assert_after(3 * GRACE, has_published);
}

#[test]
pub fn a_signature_block_has_six_signatures_and_at_most_nine() {
    for (signers, outcome) in [
        (
            5,
            Err(VerifyError::TooFewSignatures {
                got: 5,
                quorum: 6,
                revoked: 0,
            }
            .into()),
        ),
        (6, Ok(())),
        (9, Ok(())),
        (10, Err(Offence::TooManySignatures(10))),
    ] {
        let (mut rig, document) = decided_in(0);
        let body = (**document.unverified_body()).clone();
        let signed = rig.net.sign_by(body, (0..9).cycle().take(signers));
        assert_eq!(
            rig.hear(3, published(&document, signed.signatures())),
            outcome
        );
        assert_eq!(
            rig.newest().signatures() == signed.signatures(),
            outcome.is_ok()
        );
    }
}

#[test]
pub fn a_document_from_a_cache_needs_six_signatures_and_a_later_period() {
    let mut rig = Rig::voting();
    let (older, body) = (
        UnverifiedDocument::clone(rig.newest()),
        rig.child(rig.round()),
    );
    let too_few = VerifyError::TooFewSignatures {
        got: 5,
        quorum: 6,
        revoked: 0,
    };
    assert_eq!(
        rig.give(Input::Document(rig.net.sign_by(body.clone(), 0..5))),
        Err(too_few.into())
    );
    let good = rig.net.sign_by(body, 0..6);
    for document in [good.clone(), good.clone(), older] {
        assert_eq!(rig.give(Input::Document(document)), Ok(()));
    }
    assert_eq!(count!(&rig.actions, Action::Publish(_)), 1);
    assert_eq!(rig.newest().id(), good.id());
}

#[test]
fn a_decided_document_that_it_lacks_is_fetched() {
    let mut rig = Rig::voting();
    let document = UnverifiedDocument::new(rig.child(rig.round()), Vec::new());
    rig.hear(1, rig.decided(document.digest())).unwrap();
    rig.hear_claims(1..=5, Topic::Document, document.digest());
    assert_eq!(rig.hear(1, body_message(&document)), Ok(()));
    rig.assert_after(3 * GRACE, has_published);
}

#[test]
fn a_peer_that_is_still_in_a_published_round_is_told_once_a_grace() {
    let mut rig = Rig::voting();
    let told = |rig: &Rig| count!(rig.sent(1), Message::Published { .. });
    rig.hear_claims(1..=1, PREPARE, digest(1));
    assert_eq!(told(&rig), 0);
    rig.pass(1);
    for (wait, times) in [(GRACE, 1), (GRACE - INSTANT, 1), (INSTANT, 2)] {
        rig.wait(wait);
        rig.hear_claims(1..=1, PREPARE, digest(1));
        assert_eq!(told(&rig), times);
    }
}

#[test]
fn a_published_round_takes_no_more_steps() {
    let mut rig = Rig::voting();
    rig.pass(1);
    rig.forget();
    rig.hear(1, Message::NewView(rig.new_view(1, None)))
        .unwrap();
    rig.hear(1, rig.decided(digest(1))).unwrap();
    assert_eq!(count!(&rig.actions, Action::Store { .. }), 0);
}

#[test]
fn votes_that_the_document_left_out_are_shown_to_peers() {
    let mut rig = Rig::voting();
    rig.hear_votes(6..=7);
    rig.publish(|body| body.voters = (0..7).map(Seat).collect());
    let shown = rig
        .sent(1)
        .into_iter()
        .filter_map(|it| find!([it], Message::Claim(vote) => vote.seat()));
    assert_eq!(Vec::from_iter(shown), [Seat(7)]);
}
