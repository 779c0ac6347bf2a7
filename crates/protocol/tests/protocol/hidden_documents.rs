//! Documents that liars have hidden, and show one after another.

use lanternway_format::{Document, Period, Seat, UnverifiedDocument};
use lanternway_protocol::{
    Input, Message, Signed, Topic, View,
    message::{Encoded, Item, SignedVote},
};

use crate::{rig::*, rounds::*};

/// They lie.
const LIARS: [usize; 2] = [3, 4];
const SIX: &[usize] = &[0, 1, 2, 5, 6, 7];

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
/// starts. Returns half a period before the next cut, with that round and the documents.
fn after_an_outage(outage: u64) -> (Nine, u64, Vec<Document>) {
    let mut nine = Nine::without(&[7, 8], |_| 0);
    nine.let_lie(&LIARS);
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
    (nine, period, hidden)
}

/// The liars show each honest leader the documents, oldest first, one each 400 ms.
fn shown_one_by_one(outage: u64) {
    let (mut nine, period, hidden) = after_an_outage(outage);
    nine.wait_until(nine.cut(period));
    nine.heard.clear();
    for (document, liar) in hidden.iter().zip(LIARS.into_iter().cycle()) {
        let honest_leaders = |nine: &Nine| {
            let asked = |it: &Message| find!([it], Message::ViewChange(it) => it.request.signed.claim.view().0);
            let view = nine.heard_by(liar).filter_map(asked).max().unwrap_or(0);
            let leaders = [view, view + 1].map(|view| ((period + view) % 9) as usize);
            Some(leaders).filter(|leaders| leaders.iter().any(|it| SIX.contains(it)))
        };
        for leader in nine.wait_for(honest_leaders).into_iter().flatten() {
            let (id, signatures) = (document.id(), document.signatures().to_vec());
            nine.send(liar, leader, Message::Published { id, signatures });
            nine.send(liar, leader, body_message(document));
        }
        nine.wait(millis(400));
    }
    assert_on_time(&mut nine, period);
    assert_one_is_taken(&nine, &hidden);
}

/// Otherwise the liars have shown them in vain, and the round was an ordinary one.
#[track_caller]
fn assert_one_is_taken(nine: &Nine, hidden: &[Document]) {
    let has_taken = |seat: &usize| {
        let published = &nine.hosts[*seat].published;
        hidden.iter().any(|it| published.contains_key(&it.period()))
    };
    assert!(SIX.iter().any(has_taken));
}

#[track_caller]
fn assert_on_time(nine: &mut Nine, period: u64) {
    nine.wait_until(nine.cut(period + 1) - SKEW);
    let time = nine.served_after(SIX, period);
    assert!(
        time.is_some_and(|time| time <= DEADLINE),
        "served after {time:?}"
    );
}

#[test]
#[ignore = "long"]
fn thirty_five_hidden_documents_that_are_shown_one_by_one_cost_no_deadline() {
    shown_one_by_one(35);
}

#[test]
#[ignore = "long"]
fn control_eight_of_them_cost_none() {
    shown_one_by_one(8);
}

/// The liars vote on each document in turn, and are the first two leaders, whom the others follow.
#[test]
#[ignore = "long"]
fn hidden_documents_that_lying_leaders_vote_on_one_by_one_cost_no_deadline() {
    let (mut nine, period, hidden) = after_an_outage(35);
    nine.wait_until(nine.cut(period));
    for (at, document) in hidden.iter().enumerate() {
        let (liar, parent) = (LIARS[at % 2], document.id());
        let subject = SignedVote::subject(Seat(liar as u8), Period(period), Some(parent), &[]);
        let topic = Topic::Vote {
            parent: parent.period,
        };
        let vote = SignedVote {
            signed: nine.sign(liar, topic, subject),
            parent: Some(parent),
            content: Default::default(),
        };
        for seat in SIX {
            nine.send(liar, *seat, Message::Vote(vote.clone()));
            nine.send(liar, *seat, body_message(document));
        }
        nine.wait(millis(400));
    }
    assert_on_time(&mut nine, period);
    assert_one_is_taken(&nine, &hidden);
}

#[test]
#[ignore = "long"]
fn six_of_whom_some_vote_on_a_hidden_document_are_on_time_after_two_silent_leaders() {
    for holders in [1, 3, 4, 5] {
        let (mut nine, period, hidden) = after_an_outage(8);
        nine.wait_until(nine.cut(period) - INSTANT);
        for seat in &SIX[..holders] {
            nine.give_now(*seat, Input::Document((*hidden[3]).clone()));
        }
        assert_on_time(&mut nine, period);
    }
}

/// Each leader then proposes on the older parent at once. Nobody commits while one of the six has a newer.
#[test]
#[ignore = "long"]
fn liars_that_are_ready_on_the_older_parent_and_then_stall_cost_no_deadline() {
    let (mut nine, period, hidden) = after_an_outage(8);
    LIARS.into_iter().for_each(|liar| nine.start_afresh(liar));
    nine.connect(|from, to, it| match it {
        Message::Claim(it) if LIARS.contains(&from) => matches!(it.claim.topic, Topic::Vote { .. }),
        Message::Pong { .. } | Message::UnreadyPong { .. } | Message::Propose(_) => {
            !LIARS.contains(&from)
        }
        Message::Body { .. } => !LIARS.contains(&to),
        _ => true,
    });
    nine.wait_until(nine.cut(period) - INSTANT);
    nine.give_now(0, Input::Document((*hidden[3]).clone()));
    assert_on_time(&mut nine, period);
}

/// It has voted in this round on the document of period [`START`]. Seat 0 leads round 27, and seat 1 the next.
fn voting_in(round: u64) -> Rig {
    let mut rig = Rig::new();
    rig.wait_until(rig.schedule().cut(Period(round)));
    rig
}

/// These seats vote on a document of this period, and the first gives it. Returns whether it was taken.
fn takes(rig: &mut Rig, period: u64, voters: &[u8]) -> bool {
    let document = rig.net.sign(rig.child(Period(period)));
    for seat in voters {
        let vote = rig.vote_on(Some(&document), *seat, |_| {});
        rig.hear(*seat, Message::Vote(vote)).unwrap();
    }
    rig.wait(GRACE);
    rig.hear(voters[0], body_message(&document)).unwrap();
    rig.newest.as_ref().unwrap().period() == Period(period)
}

#[test]
fn once_it_has_voted_it_takes_an_old_document_only_if_the_leader_or_four_vote_on_it() {
    for (period, voters, is_taken) in [
        (26, &[2, 3, 4][..], false),
        (26, &[2, 3, 4, 5], true),
        (26, &[1], true),
        (27, &[2], true),
    ] {
        let mut rig = voting_in(28);
        assert_eq!(takes(&mut rig, period, voters), is_taken, "{voters:?}");
        assert_eq!(rig.fetched(voters[0]).is_empty(), !is_taken);
    }
}

#[test]
fn it_puts_off_no_document_of_a_later_committee() {
    for is_later in [true, false] {
        let mut rig = voting_in(28);
        let mut body = rig.child(Period(26));
        if is_later {
            body.handovers.push(rig.handover(26, 0).handover);
        }
        let document = rig.net.sign_by(body, 0..6);
        let (id, signatures) = (document.id(), document.signatures().to_vec());
        let mut vote = rig.vote(2, |_| {});
        vote.signed.claim.epoch = lanternway_format::Epoch(1);
        vote.signed = (vote.signed.claim).sign(&rig.net.network, &rig.net.signers[2], Seat(2));
        rig.hear(2, Message::Vote(vote)).unwrap();
        rig.hear(2, Message::Published { id, signatures }).unwrap();
        rig.wait(GRACE);
        assert!(!rig.fetched(2).is_empty());
        rig.hear(2, body_message(&document)).unwrap();
        assert_eq!(rig.newest().period() == Period(26), is_later);
    }
}

#[test]
fn it_takes_a_document_that_it_has_put_off_once_the_deadline_has_passed() {
    let mut rig = voting_in(28);
    assert!(!takes(&mut rig, 26, &[2]));
    rig.assert_after(DEADLINE - GRACE, |rig| !rig.fetched(2).is_empty());
    assert!(takes(&mut rig, 26, &[2]));
}

#[test]
fn a_leader_takes_one_old_document_from_each_peer_even_once_it_has_proposed() {
    let mut rig = voting_in(27);
    let shown = [(21, 1), (22, 1), (23, 2)];
    let taken = shown.map(|(period, seat)| takes(&mut rig, period, &[seat]));
    assert_eq!(taken, [true, false, true]);
    rig.hear_votes(3..=7);
    rig.wait(GRACE);
    assert!(rig.said(Topic::Proposal(View::FIRST)).is_some());
    assert!(takes(&mut rig, 24, &[8]));
}
