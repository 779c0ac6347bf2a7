//! Requests that are divided between views.

use std::time::Duration;

use lanternway_format::{Digest, Period, Seat};
use lanternway_merge::Vote;
use lanternway_protocol::{
    Message, Signed, Topic, View,
    message::{NewView, Proposal, Request, SignedVote, ViewChange},
};

use crate::{rig::*, rounds::*};

/// Seats 3 and 4 lie, and lead the first two views.
const LIARS: [usize; 2] = [3, 4];
/// It is honest, and can reach only the liars.
const CUT_OFF: usize = 8;
const SIX: &[usize] = &[0, 1, 2, 5, 6, 7];

fn liars_vote(nine: &Nine, seat: usize) -> SignedVote {
    let content = Vote::new(nine.net.signers[seat].certificate).encode(&[]);
    let parent = Some(nine.first().id());
    let subject = SignedVote::subject(Seat(seat as u8), Period(ROUND), parent, &content);
    let topic = Topic::Vote {
        parent: Period(START),
    };
    SignedVote {
        signed: nine.sign(seat, topic, subject),
        parent,
        content: content.into(),
    }
}

fn liars_request(nine: &Nine, seat: usize, view: u64) -> ViewChange {
    let subject = Digest::of_value(&None::<(View, Digest)>);
    let request = Request {
        signed: nine.sign(seat, Topic::ViewChange(View(view)), subject),
        prepared: None,
    };
    ViewChange {
        request,
        prepared: None,
    }
}

/// The honest requests for a view that the liars have heard, if there are this many.
fn overheard(nine: &Nine, view: u64, least: usize) -> Option<Vec<ViewChange>> {
    let request = |message: &Message| find!([message.clone()], Message::ViewChange(it) => it);
    let mut all = Vec::from_iter(nine.heard_by(LIARS[0]).filter_map(request));
    all.retain(|it| it.request.signed.claim.view() == View(view));
    all.sort_by_key(|it| it.request.signed.seat());
    all.dedup();
    (all.len() >= least).then_some(all)
}

/// The liars start the second view for the seat that is cut off, and have it ask for the third. They may pass
/// that request on to seat 0, with their own. Then they fall silent.
fn divided_requests(slow_clock_ms: i64, liars_latency: Duration, passes_on: bool) {
    let mut nine = Nine::without(&LIARS, |seat| if seat == 7 { -slow_clock_ms } else { 0 });
    nine.let_lie(&LIARS);
    nine.links = Box::new(move |from, to, _| match (from, to) {
        _ if LIARS.contains(&from) || LIARS.contains(&to) => Some(liars_latency),
        (CUT_OFF, _) | (_, CUT_OFF) => None,
        _ => Some(LATENCY),
    });
    nine.wait_until(nine.cut(ROUND) + LATENCY);
    let vote = |message: &Message| find!([message.clone()], Message::Vote(vote) => vote);
    let mut votes = Vec::from_iter(nine.heard_by(LIARS[0]).filter_map(vote));
    votes.extend(LIARS.map(|seat| liars_vote(&nine, seat)));
    votes.sort_by_key(|vote| vote.signed.seat());
    let claims: Vec<Signed> = votes.iter().map(|vote| vote.signed).collect();
    let wrong_proposal = |nine: &Nine, view: usize, justification| {
        Message::Propose(Proposal {
            signed: nine.sign(LIARS[view], Topic::Proposal(View(view as u64)), digest(0)),
            votes: claims.clone(),
            justification,
        })
    };
    for to in [1, 2, 5, CUT_OFF] {
        (votes.iter()).for_each(|vote| nine.send(LIARS[0], to, Message::Vote(vote.clone())));
        nine.send(LIARS[0], to, wrong_proposal(&nine, 0, None));
    }

    let mut changes = nine.wait_for(|nine| overheard(nine, 1, 4)).unwrap();
    changes.extend(LIARS.map(|seat| liars_request(&nine, seat, 1)));
    changes.sort_by_key(|it| it.request.signed.seat());
    let new_view = NewView {
        requests: changes.iter().map(|it| it.request).collect(),
        prepared: None,
    };
    nine.send(LIARS[1], CUT_OFF, wrong_proposal(&nine, 1, Some(new_view)));

    let mut changes = nine.wait_for(|nine| overheard(nine, 2, 1)).unwrap();
    changes.retain(|_| passes_on);
    changes.extend(LIARS.map(|seat| liars_request(&nine, seat, 2)));
    (changes.into_iter()).for_each(|it| nine.send(LIARS[0], 0, Message::ViewChange(it)));

    nine.wait_until(nine.cut(ROUND + 1) - SKEW);
    let asked = |seat: &usize| {
        let sent = nine.heard.iter().rev().filter(|(from, ..)| from == seat);
        find!(sent, (_, _, Message::ViewChange(it)) => it.request.signed.claim.view().0)
    };
    assert!(
        nine.served_after(SIX, ROUND)
            .is_some_and(|time| time <= DEADLINE),
        "58 s after the cut the newest documents are {:?}, and the six ask for views {:?}",
        nine.newest_periods(),
        Vec::from_iter(SIX.iter().filter_map(asked)),
    );
}

#[test]
fn one_request_for_a_later_view_does_not_stop_six_of_whom_one_has_a_slow_clock() {
    divided_requests(1500, LATENCY, true);
}

#[test]
fn one_request_for_a_later_view_does_not_stop_six_whose_links_are_slower_than_the_liars() {
    divided_requests(0, millis(20), true);
}

#[test]
fn the_liars_own_requests_for_a_later_view_do_not_stop_six() {
    divided_requests(1500, LATENCY, false);
    divided_requests(0, millis(20), false);
}

fn asked(rig: &Rig) -> Option<u64> {
    let sent = rig.sent(1).into_iter().rev();
    find!(sent, Message::ViewChange(it) => it.request.signed.claim.view().0)
}

#[test]
fn it_skips_views_only_for_one_that_its_request_begins() {
    let mut rig = Rig::voting();
    rig.hear_requests(1..=4, 7);
    assert_eq!(asked(&rig), Some(1));
    rig.hear_requests(5..=5, 7);
    assert_eq!(asked(&rig), Some(7));
    assert_eq!(count!(rig.sent(1), Message::NewView(_)), 1);
}

#[test]
fn when_six_have_gone_on_and_no_view_begins_it_asks_for_the_next_or_the_third_highest() {
    for (ahead, view) in [(1, 2), (2, 2), (3, 8)] {
        let mut rig = Rig::voting();
        rig.hear_requests(1..=ahead, 8);
        rig.hear_requests(ahead + 1..=5, 1);
        assert_eq!(asked(&rig), Some(1));
        rig.assert_after(VIEW, |rig| asked(rig) != Some(1));
        assert_eq!(asked(&rig), Some(view));
    }
}

#[test]
fn while_only_five_have_gone_on_it_asks_for_no_later_view() {
    let mut rig = Rig::voting();
    rig.hear_requests(1..=2, 8);
    rig.hear_requests(3..=4, 1);
    rig.wait(10 * VIEW);
    assert_eq!(asked(&rig), Some(1));
}
