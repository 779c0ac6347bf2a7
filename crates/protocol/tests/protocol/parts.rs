//! An authority that lacks a long decided document fetches different parts of it from each holder.

use bytes::Bytes;
use lanternway_format::{Digest, Document, UnverifiedDocument};
use lanternway_protocol::{
    Event, Message,
    message::{Encoded, Item, PARTS},
};

use crate::rig::*;

/// An authority that has learnt of a decision on a document of 3,000 new relays, with that
/// document's parts.
fn lacking() -> (Rig, Document, [Bytes; PARTS]) {
    let mut rig = Rig::voting();
    let mut body = rig.child(rig.round());
    list(&mut body, 0..3000);
    let document = rig.net.sign(body);
    let whole = Bytes::from(lanternway_codec::encode(None, &unsigned(&document)));
    let end = |part: usize| whole.len() * part / PARTS;
    rig.hear(1, rig.decided(document.digest())).unwrap();
    let parts = std::array::from_fn(|part| whole.slice(end(part)..end(part + 1)));
    (rig, document, parts)
}

fn unsigned(document: &Document) -> UnverifiedDocument {
    document.with_signatures(Vec::new())
}

fn offer(document: &UnverifiedDocument, parts: &[Bytes; PARTS]) -> Message {
    answer(
        document,
        Encoded::InParts(parts.each_ref().map(|it| Digest::of(it))),
    )
}

/// These seats answer what they have been asked for. Returns how many parts they gave.
fn give(rig: &mut Rig, seats: &[u8], parts: &[Bytes]) -> usize {
    let mut answers = Vec::new();
    for &seat in seats {
        let asked = rig.fetched(seat);
        let due = (parts.iter()).filter(|it| asked.contains(&Item::Part(Digest::of(it))));
        answers.extend(due.map(|part| rig.message(seat, &Message::Part(part.clone()))));
    }
    let count = answers.len();
    rig.forget();
    rig.give_all(answers);
    count
}

#[test]
fn every_peer_is_asked_at_once_and_four_holders_give_the_document_in_two_round_trips() {
    let (mut rig, document, parts) = lacking();
    assert!((1..=8).all(|seat| rig.fetched(seat) == [Item::Body(document.digest())]));
    for seat in 1..=4 {
        rig.hear(seat, offer(&document, &parts)).unwrap();
    }
    let given = [(); 2].map(|()| give(&mut rig, &[1, 2, 3, 4], &parts));
    assert_eq!((given, rig.newest().id()), ([8, 8], document.id()));
}

#[test]
fn liars_that_keep_parts_back_or_offer_others_cost_one_round_trip_and_no_wait() {
    let (mut rig, document, parts) = lacking();
    let mut forged = parts.clone();
    forged[0] = Bytes::from_static(b"forged");
    rig.hear(7, offer(&document, &parts)).unwrap();
    rig.hear(8, offer(&document, &forged)).unwrap();
    rig.hear(8, Message::Part(forged[0].clone())).unwrap();
    for seat in 1..=4 {
        rig.hear(seat, offer(&document, &parts)).unwrap();
    }
    for _ in 0..3 {
        give(&mut rig, &[1, 2, 3, 4], &parts);
        assert_eq!(
            count!(rig.events(), Event::Refused { from, .. } if *from != Some(rig.identity(8))),
            0
        );
    }
    assert_eq!(rig.newest().id(), document.id());
}

#[test]
fn signatures_that_were_published_while_it_fetched_are_the_ones_that_it_serves() {
    let (mut rig, document, parts) = lacking();
    rig.hear(1, offer(&unsigned(&document), &parts)).unwrap();
    let (id, signatures) = (document.id(), document.signatures().to_vec());
    rig.hear(2, Message::Published { id, signatures }).unwrap();
    while give(&mut rig, &[1], &parts) > 0 {}
    assert_eq!(rig.newest().signatures(), document.signatures());
    assert_eq!(rig.newest().id(), id);
}

#[test]
fn a_long_document_is_offered_in_parts_and_each_is_sent_once_a_grace() {
    let (mut rig, document, parts) = lacking();
    rig.hear(1, body_message(&document)).unwrap();
    let offered = rig.fetch([Item::Body(document.digest())]);
    assert_eq!(offered, Ok(vec![offer(&document, &parts)]));
    let item = Item::Part(Digest::of(&parts[3]));
    for (wait, copies) in [(INSTANT, 1), (GRACE - INSTANT, 0), (INSTANT, 1)] {
        rig.wait(wait);
        let sent = rig.fetch([item; 2]).unwrap();
        assert_eq!(sent, vec![Message::Part(parts[3].clone()); copies]);
    }
}

#[test]
fn those_that_fetch_from_one_holder_take_parts_from_each_other_and_give_theirs() {
    let (mut rig, document, parts) = lacking();
    for part in &parts[1..] {
        rig.hear(2, Message::HasPart(Digest::of(part))).unwrap();
    }
    rig.hear(1, offer(&document, &parts)).unwrap();
    let rarest = Digest::of(&parts[0]);
    assert!(rig.fetched(1).contains(&Item::Part(rarest)));
    assert_eq!(give(&mut rig, &[1, 2], &parts), 4);
    assert!(rig.sent(3).contains(&Message::HasPart(rarest)));
    let given = [(); 3].map(|()| give(&mut rig, &[1, 2], &parts));
    assert_eq!((given, rig.newest().id()), ([4; 3], document.id()));
    let sent = rig.fetch([Item::Part(rarest)]);
    assert_eq!(sent, Ok(vec![Message::Part(parts[0].clone())]));
}
