//! Documents that liars have hidden, and show one after another.

use lanternway_format::{Document, UnverifiedDocument};
use lanternway_protocol::{
    Message, Signed, Topic,
    message::{Encoded, Item},
};

use crate::{rig::*, rounds::*};

/// They lie.
const LIARS: [u8; 2] = [3, 4];
const SIX: &[u8] = &[0, 1, 2, 5, 6, 7];

/// The document that five honest authorities have just signed, with the signature of seat 3 too.
fn complete_in_secret(nine: &mut Nine, period: u64) -> Document {
    let signed = |message: &Message| find!([message], Message::Claim(it) if is_signature(message) && it.claim.period.0 == period => *it);
    let mut all = Vec::from_iter(nine.heard.iter().filter_map(|(.., it)| signed(it)));
    let digest = all[0].claim.subject;
    all.push(nine.sign(LIARS[0], Topic::Document, digest));
    all.sort_by_key(Signed::seat);
    all.dedup();
    let (items, base) = (vec![Item::Body(digest)], None);
    nine.stop(LIARS[0]);
    nine.send(LIARS[0], 0, Message::Fetch { items, base });
    nine.wait(secs(1));
    let encoded = find!(nine.heard_by(LIARS[0]).rev(), Message::Body { encoded: Encoded::Whole(it), .. } => it);
    let body: UnverifiedDocument = lanternway_codec::decode(None, encoded.unwrap()).unwrap();
    let document = body.with_signatures(all.iter().map(|it| it.endorsement).collect());
    nine.net.trust().verify(document).unwrap()
}

/// Only five honest authorities run for some periods, and liars complete each document in secret. Then a sixth
/// starts. In the next round the liars show each honest leader those documents, oldest first, one each 400 ms.
fn shown_one_by_one(outage: u64) {
    let mut nine = Nine::without(&[7, 8], |_| 0);
    let is_honest = |seat| !LIARS.contains(&seat);
    nine.connect(move |from, to, it| !is_signature(it) || is_honest(from) && is_honest(to));
    let mut hidden = Vec::new();
    for period in ROUND..ROUND + outage {
        nine.wait_until(nine.cut(period) + secs(30));
        hidden.push(complete_in_secret(&mut nine, period));
        nine.start_afresh(LIARS[0]);
        nine.heard.clear();
    }
    LIARS.into_iter().for_each(|liar| nine.stop(liar));
    // They let the last round fail, or the sixth would sign its document.
    let period = ROUND + outage + 1;
    nine.wait_until(nine.cut(period) - secs(30));
    nine.start_afresh(7);
    nine.wait_until(nine.cut(period));
    nine.heard.clear();
    for (document, liar) in hidden.iter().zip(LIARS.into_iter().cycle()) {
        let honest_leaders = |nine: &Nine| {
            let asked = |it: &Message| find!([it], Message::ViewChange(it) => it.request.signed.claim.view().0);
            let view = nine.heard_by(liar).filter_map(asked).max().unwrap_or(0);
            let leaders = [view, view + 1].map(|view| ((period + view) % 9) as u8);
            Some(leaders).filter(|leaders| leaders.iter().any(|it| SIX.contains(it)))
        };
        for leader in nine.wait_for(honest_leaders).into_iter().flatten() {
            let (id, signatures) = (document.id(), document.signatures().to_vec());
            nine.send(liar, leader, Message::Published { id, signatures });
            nine.send(liar, leader, body_message(document));
        }
        nine.wait(millis(400));
    }
    nine.wait_until(nine.cut(period + 1) - SKEW);
    let time = nine.served_after(SIX, period);
    assert!(
        time.is_some_and(|time| time <= DEADLINE),
        "served after {time:?}"
    );
}

/// A known issue: each newer document makes all vote again, which takes about 0.4 s.
#[test]
#[should_panic(expected = "served after Some(")]
fn thirty_five_hidden_documents_that_are_shown_one_by_one_cost_no_deadline() {
    shown_one_by_one(35);
}

#[test]
fn control_eight_of_them_cost_none() {
    shown_one_by_one(8);
}
