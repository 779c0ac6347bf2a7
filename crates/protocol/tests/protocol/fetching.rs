//! Asking for things by digest, and answering those who ask.

use lanternway_codec::DecodeError;
use lanternway_format::{Document, Height, Period, VerifyError};
use lanternway_protocol::{
    Event, Input, Message, Offence, StoragePlace,
    message::{Encoded, Item},
};

use crate::{rig::*, votes::has_opened};

fn announce(rig: &mut Rig, seat: u8, document: &Document) {
    let (id, signatures) = (document.id(), Vec::new());
    rig.hear(seat, Message::Published { id, signatures })
        .unwrap();
}

/// An authority that has asked seat 1 for the next document.
fn asking() -> (Rig, Document) {
    let mut rig = Rig::new();
    rig.script(1..=8, |peer| peer.tells_time = false);
    let document = rig.net.sign(rig.child(Period(START + 1)));
    announce(&mut rig, 1, &document);
    assert_eq!(rig.fetched(1), [Item::Body(document.digest())]);
    (rig, document)
}

#[test]
pub fn a_peer_asks_for_at_most_512_things() {
    let mut rig = Rig::voting();
    let vote = Item::Vote(rig.own_vote().unwrap().signed.claim.subject);
    for (items, expected) in [(513, Err(Offence::FetchTooLarge(513))), (512, Ok(1))] {
        assert_eq!(
            rig.fetch(vec![vote; items]).map(|answers| answers.len()),
            expected
        );
    }
}

#[test]
fn a_peer_is_sent_one_document_each_grace_and_only_the_two_newest() {
    let mut rig = Rig::new();
    let digests = [(); 3].map(|()| {
        rig.pass(1);
        Item::Body(rig.newest().digest())
    });
    for (wait, item, answers) in [
        (GRACE, 0, 0),
        (INSTANT, 1, 1),
        (GRACE - INSTANT, 2, 0),
        (INSTANT, 2, 1),
    ] {
        rig.wait(wait);
        assert_eq!(rig.fetch([digests[item]]).unwrap().len(), answers);
    }
}

#[test]
fn a_document_is_sent_as_a_delta_from_an_earlier_one_that_both_have() {
    let mut rig = Rig::new();
    let older = rig.newest().digest();
    rig.pass(1);
    let newer = rig.newest().digest();
    for (target, base, from) in [
        (newer, older, Some(Period(START))),
        (newer, digest(1), None),
        (newer, newer, None),
        (older, newer, None),
    ] {
        rig.wait(GRACE);
        rig.forget();
        let (items, base) = (vec![Item::Body(target)], Some(base));
        rig.hear(1, Message::Fetch { items, base }).unwrap();
        let encoded =
            find!(rig.sent(1), Message::Body { encoded: Encoded::Whole(encoded), .. } => encoded)
                .unwrap();
        assert_eq!(lanternway_codec::peek(&encoded).unwrap().base, from);
    }
}

#[test]
fn a_newer_document_that_a_peer_names_is_fetched_as_a_delta() {
    let (mut rig, document) = asking();
    let base = find!(rig.sent(1), Message::Fetch { base, .. } => base).unwrap();
    assert_eq!(base, Some(rig.newest().digest()));
    let encoded = lanternway_codec::encode(Some(rig.newest().body()), &document).into();
    rig.hear(1, answer(&document, Encoded::Whole(encoded)))
        .unwrap();
    assert_eq!(rig.newest().id(), document.id());
    rig.forget();
    rig.wait(PING);
    assert_eq!(rig.fetched(1), []);
}

#[test]
pub fn a_fetched_document_is_the_one_asked_for() {
    let (mut rig, document) = asking();
    let other = rig.net.sign(rig.child(Period(START + 2)));
    let (asked, got) = (document.digest(), other.digest());
    let encoded = lanternway_codec::encode(None, &other).into();
    assert_eq!(
        rig.hear(1, answer(&document, Encoded::Whole(encoded))),
        Err(Offence::OtherBody { asked, got })
    );
    assert_eq!(rig.newest().period(), Period(START));
}

#[test]
pub fn a_fetched_document_must_decode_and_have_six_signatures() {
    let (mut rig, document) = asking();
    assert_eq!(
        rig.hear(1, answer(&document, Encoded::Whole(bytes::Bytes::new()))),
        Err(DecodeError::Truncated.into())
    );
    rig.wait(4 * VIEW);
    let short = document.with_signatures(document.signatures()[..5].to_vec());
    let too_few = VerifyError::TooFewSignatures {
        got: 5,
        quorum: 6,
        revoked: 0,
    };
    assert_eq!(rig.hear(1, body_message(&short)), Err(too_few.into()));
}

#[test]
fn only_the_first_answer_of_a_peer_that_was_asked_is_read() {
    let (mut rig, document) = asking();
    rig.hear(1, body_message(&document.with_signatures(Vec::new())))
        .unwrap();
    for seat in [1, 2] {
        rig.hear(seat, body_message(&document)).unwrap();
    }
    assert_eq!(rig.newest().period(), Period(START));
    assert_eq!(
        rig.fetch([Item::Body(document.digest())]),
        Ok(vec![]),
        "nor is a body kept that no round needs"
    );
    rig.hear(1, Message::Certificate(rig.certificate(rig.relay(1))))
        .unwrap();
    assert_eq!(rig.records(StoragePlace::Disk, "certificate-"), 0);
}

#[test]
fn a_silent_peer_is_asked_again_after_one_two_four_and_then_every_eight_seconds() {
    let (mut rig, _) = asking();
    for seconds in [1, 2, 4, 8, 8] {
        rig.forget();
        rig.assert_after(seconds * RESEND, |rig| !rig.fetched(1).is_empty());
    }
}

#[test]
fn a_second_source_is_asked_half_a_grace_after_the_first() {
    let (mut rig, document) = asking();
    announce(&mut rig, 2, &document);
    rig.assert_after(GRACE / 2, |rig| !rig.fetched(2).is_empty());
}

#[test]
fn peers_that_keep_hanging_up_do_not_put_off_asking_another() {
    let (mut rig, document) = asking();
    for seat in 2..=4 {
        announce(&mut rig, seat, &document);
    }
    // Two liars and one that is down come first.
    for _ in 0..15 {
        assert_eq!(rig.fetched(4), []);
        rig.give_all([1, 2, 3].map(|seat| Input::Connected(rig.identity(seat))));
        rig.wait(GRACE / 10);
    }
    assert_eq!(rig.fetched(4), [Item::Body(document.digest())]);
}

#[test]
fn a_peer_that_keeps_hanging_up_is_sent_its_vote_once_a_second() {
    let mut rig = Rig::voting();
    rig.forget();
    for _ in 0..50 {
        rig.give(Input::Connected(rig.identity(1))).unwrap();
        rig.wait(RESEND / 20);
    }
    assert_eq!(count!(rig.sent(1), Message::Vote(_)), 3);
    rig.assert_after(RESEND / 2, |rig| count!(rig.sent(1), Message::Vote(_)) == 4);
}

#[test]
fn a_peer_that_claims_one_new_document_after_another_is_asked_for_one_each_grace() {
    let mut rig = Rig::new();
    for number in 0..100 {
        let (period, digest) = (Period(START + 1), digest(number));
        let (id, signatures) = (lanternway_format::DocumentId { period, digest }, Vec::new());
        rig.hear(1, Message::Published { id, signatures }).unwrap();
        rig.wait(GRACE / 40);
    }
    assert_eq!(rig.fetched(1).len(), 3);
}

#[test]
fn a_vote_has_1024_certificates_fetched_at_a_time_and_512_in_a_request() {
    let mut rig = Rig::voting();
    let mut uploads = Vec::from_iter((0..1025).map(digest));
    uploads.sort();
    rig.hear_vote(&rig.vote(1, |vote| vote.uploads = uploads));
    assert_eq!(rig.fetched(1).len(), 1024);
    assert_eq!(
        count!(rig.sent(1), Message::Fetch { items, .. } if items.len() == 512),
        2
    );
}

#[test]
fn one_peer_is_asked_for_4096_things_at_once() {
    let mut rig = Rig::voting();
    let votes = Vec::from_iter((1..=6).map(|seat| {
        let mut uploads =
            Vec::from_iter((0..700).map(|number| digest(1000 * usize::from(seat) + number)));
        uploads.sort();
        rig.vote(seat, |vote| vote.uploads = uploads)
    }));
    let proposal = Message::Propose(rig.proposal(0, digest(0), &votes));
    let messages = [proposal]
        .into_iter()
        .chain(votes.into_iter().map(Message::Vote));
    rig.give_all(Vec::from_iter(
        messages.map(|message| rig.message(3, &message)),
    ));
    assert_eq!(rig.fetched(3).len(), 4096);
}

#[test]
fn a_certificate_too_far_ahead_to_hold_still_completes_a_vote_and_is_served() {
    let mut rig = Rig::voting();
    let certificate = rig.certificate_at(Height(START + 4), rig.relay(1));
    let item = rig.item(upload_of(&certificate));
    rig.hear_vote(&rig.vote(1, |vote| vote.uploads = vec![upload_of(&certificate)]));
    rig.hear(1, Message::Certificate(certificate.clone()))
        .unwrap();
    rig.hear_votes(2..=5);
    assert!(has_opened(&rig, 1));
    assert_eq!(
        count!(rig.events(), Event::View { .. }),
        1,
        "six votes are complete"
    );
    assert_eq!(rig.records(StoragePlace::Disk, "certificate-"), 0);
    assert_eq!(
        rig.fetch([item]),
        Ok(vec![Message::Certificate(certificate)])
    );
}

#[test]
fn only_a_seats_latest_vote_is_kept() {
    let mut rig = Rig::voting();
    let [older, newer] = [rig.vote_on(None, 2, |_| {}), rig.vote(2, |_| {})];
    rig.hear_vote(&older);
    rig.hear_vote(&newer);
    let items = [&older, &newer].map(|vote| Item::Vote(vote.signed.claim.subject));
    assert_eq!(rig.fetch(items), Ok(vec![Message::Vote(newer)]));
}
