//! No view waits for a liar's vote: a leader proposes what six hold, and the rest take their word.

use std::{slice, time::Duration};

use lanternway_format::{Digest, Period, Seat};
use lanternway_protocol::{
    Input, Message, Topic, View,
    message::{Item, Ready, SignedVote},
};

use crate::rig::*;

/// An authority that leads this view and holds all nine votes. Its peers have yet to say what they hold.
fn leading(view: u64) -> (Rig, Vec<SignedVote>) {
    leading_after(view, &[])
}

/// The same, after a document that left out the votes of these seats.
fn leading_after(view: u64, left_out: &[u8]) -> (Rig, Vec<SignedVote>) {
    let voters = (0..9).filter(|seat| !left_out.contains(seat)).map(Seat);
    let mut rig = Rig::stopped(26 - view, |body| body.voters = voters.collect()).started();
    rig.script(1..=8, |peer| peer.is_ready = false);
    rig.wait_for_cut();
    assert_eq!(rig.leader(view), 0);
    let votes = [vec![rig.own_vote().unwrap()], rig.hear_votes(1..=8)].concat();
    (rig, votes)
}

const VOUCH: Topic = Topic::Vouch(View::FIRST);

/// What a vouch for this document signs, when its signer's newest is of this period.
fn vouched(document: Digest, newest: u64) -> Digest {
    Digest::of_value(&(document, Period(newest), 4_u64 << 20))
}

fn proposed(rig: &Rig) -> Option<Vec<u8>> {
    let votes = find!(rig.sent(1), Message::Propose(proposal) => proposal.votes)?;
    Some(votes.iter().map(|vote| vote.seat().0).collect())
}

/// The view and the number of votes in each word that it has sent to the peer in this seat.
fn readies(rig: &Rig, seat: u8) -> Vec<(u64, usize)> {
    let ready =
        |message| find!([message], Message::Ready(Ready { view, votes }) => (view.0, votes.len()));
    rig.sent(seat).into_iter().filter_map(ready).collect()
}

#[test]
fn it_tells_each_leader_of_the_votes_that_it_holds_with_all_that_they_name() {
    let mut rig = Rig::voting();
    let certificate = rig.certificate(rig.relay(1));
    rig.hear_vote(&rig.vote(8, |vote| vote.uploads = vec![upload_of(&certificate)]));
    rig.hear_votes(1..=5);
    assert_eq!(readies(&rig, rig.leader(0)), [(0, 6)]);
    rig.hear(8, Message::Certificate(certificate)).unwrap();
    rig.hear_requests(1..=3, 1);
    let told = [0, 1].map(|view| readies(&rig, rig.leader(view)));
    assert_eq!(told, [vec![(0, 6), (0, 7)], vec![(1, 7)]]);
}

#[test]
fn a_leader_proposes_nothing_until_six_hold_the_same_six_votes() {
    let (mut rig, votes) = leading(0);
    rig.hear_ready(1..=4, 0, &votes);
    rig.hear_ready(5..=8, 0, &votes[..5]);
    rig.wait(VIEW);
    assert_eq!(proposed(&rig), None);
    rig.hear_ready([5], 0, &votes);
    assert_eq!(proposed(&rig), Some(Vec::from_iter(0..=8)));
}

#[test]
fn half_a_view_before_its_turn_ends_a_leader_settles_for_four_holders() {
    for (peers, expected) in [(2, None), (3, Some(Vec::from_iter(0..=8)))] {
        let (mut rig, votes) = leading(0);
        rig.hear_ready(1..=peers, 0, &votes);
        rig.wait(2 * VIEW - VIEW / 2 - INSTANT);
        assert_eq!(proposed(&rig), None);
        rig.wait(INSTANT);
        assert_eq!(proposed(&rig), expected);
    }
}

#[test]
fn it_then_prefers_more_holders_to_more_votes() {
    let (mut rig, votes) = leading(0);
    rig.hear_ready(1..=3, 0, &votes);
    rig.hear_ready([4], 0, &votes[..6]);
    rig.wait(2 * VIEW - VIEW / 2);
    assert_eq!(proposed(&rig), Some(Vec::from_iter(0..=5)));
}

/// A known issue: seats 7 and 8 may be liars that won't vouch. Four honest ones hold only the first six votes.
#[test]
#[should_panic(expected = "liars can spoil the view")]
fn a_leader_that_lacks_six_holders_proposes_what_four_honest_ones_hold() {
    let (mut rig, votes) = leading(0);
    rig.hear_ready(1..=2, 0, &votes);
    rig.hear_ready([3], 0, &votes[..6]);
    rig.hear_ready(7..=8, 0, &[&votes[..4], &votes[7..]].concat());
    rig.wait(2 * VIEW - VIEW / 2);
    assert_eq!(
        proposed(&rig),
        Some(Vec::from_iter(0..=5)),
        "liars can spoil the view"
    );
}

#[test]
fn after_a_grace_it_proposes_the_most_votes_that_six_hold_together() {
    let (mut rig, votes) = leading(0);
    // Six hold the vote of seat 7, and six that of seat 8, but only five hold both.
    rig.hear_ready([1, 2], 0, &votes[..6]);
    rig.hear_ready([3], 0, &[&votes[..6], &votes[8..]].concat());
    rig.hear_ready([4], 0, &votes[..8]);
    rig.hear_ready(5..=8, 0, &votes);
    rig.assert_after(GRACE, |rig| proposed(rig).is_some());
    assert_eq!(proposed(&rig), Some(Vec::from_iter(0..=7)));
}

#[test]
fn a_vote_with_two_faces_is_left_out_unless_six_hold_the_leaders() {
    let (mut rig, votes) = leading(0);
    let other = rig.vote(8, |vote| vote.settings.merge.versions = vec![9]);
    rig.hear_ready(1..=4, 0, &votes);
    rig.hear_ready(5..=8, 0, &[&votes[..8], slice::from_ref(&other)].concat());
    rig.wait(GRACE);
    assert_eq!(proposed(&rig), Some(Vec::from_iter(0..=7)));
}

#[test]
fn a_later_leader_counts_only_those_who_tell_it_for_its_own_view_and_waits_no_grace() {
    let (mut rig, votes) = leading(1);
    rig.hear_ready(1..=8, 0, &votes);
    rig.hear_requests(1..=6, 1);
    assert_eq!(proposed(&rig), None);
    rig.hear_ready(1..=5, 1, &votes[..7]);
    assert_eq!(proposed(&rig), Some(Vec::from_iter(0..=6)));
}

#[test]
fn a_follower_that_lacks_a_vote_prepares_on_four_vouches_and_fetches_the_document() {
    let mut rig = Rig::voting();
    let mut votes = rig.hear_votes(1..=5);
    votes.push(rig.vote(8, |_| {}));
    let document = rig.merge(&votes);
    let merged = document.digest();
    rig.hear_proposal(&rig.proposal(0, merged, &votes)).unwrap();
    rig.hear_claims(1..=5, PREPARE, merged);
    rig.hear_claims(1..=3, VOUCH, vouched(merged, START));
    rig.hear_claims(4..=4, VOUCH, vouched(digest(1), START));
    rig.hear_claims(5..=5, Topic::Vouch(View(1)), vouched(merged, START));
    // This one is behind, and so may have merged votes by revoked keys.
    rig.hear_claims(6..=6, VOUCH, vouched(merged, START - 1));
    let mut forged = rig.sign(8, rig.claim(VOUCH, vouched(merged, START)));
    forged.endorsement.signature.0[0] ^= 1;
    assert!(rig.hear(8, Message::Claim(forged)).is_err());
    assert_eq!(rig.said(PREPARE), None);
    rig.hear_claims(7..=7, VOUCH, vouched(merged, START));
    assert_eq!((rig.said(PREPARE), rig.said(VOUCH)), (Some(merged), None));
    rig.hear(1, rig.decided(merged)).unwrap();
    assert_eq!(rig.said(Topic::Document), Some(merged));
    assert!(rig.fetched(1).contains(&Item::Body(merged)));
}

#[test]
fn a_leader_vouches_for_its_proposal_and_passes_on_the_vouches_of_others() {
    let (mut rig, votes) = leading(0);
    rig.hear_ready(1..=5, 0, &votes);
    let subject = vouched(rig.merge(&votes).digest(), 26);
    assert_eq!(rig.said(VOUCH), Some(subject));
    let vouch = Message::Claim(rig.sign(2, rig.claim(VOUCH, subject)));
    rig.hear(2, vouch.clone()).unwrap();
    rig.assert_after(RESEND, |rig| rig.sent(1).contains(&vouch));
}

#[test]
fn a_vote_that_it_has_said_it_holds_is_kept_when_its_seat_claims_a_later_one() {
    let mut rig = Rig::voting();
    let missed = rig.net.sign(rig.child(rig.round()));
    rig.wait_for_cut();
    let votes = rig.hear_votes(1..=6);
    rig.hear_vote(&rig.vote_on(Some(&missed), 6, |_| {}));
    let merged = rig.merge(&votes).digest();
    rig.hear_proposal(&rig.proposal(0, merged, &votes)).unwrap();
    assert_eq!(rig.said(PREPARE), Some(merged));
}

#[test]
fn a_first_leader_that_has_voted_has_two_views_from_the_cut_and_a_silent_one_has_one() {
    for (has_voted, views) in [(false, 1), (true, 2)] {
        let mut rig = Rig::voting();
        assert_eq!(rig.leader(0), 3);
        rig.hear_votes(if has_voted { 3..=8 } else { 4..=8 });
        rig.assert_after(views * VIEW, |rig| rig.has_asked_for_view(1));
    }
}

#[test]
fn a_vote_that_comes_after_it_has_prepared_saves_it_fetching_the_document() {
    let mut rig = Rig::voting();
    let mut votes = rig.hear_votes(1..=5);
    votes.push(rig.vote(8, |_| {}));
    let merged = rig.merge(&votes).digest();
    rig.hear_proposal(&rig.proposal(0, merged, &votes)).unwrap();
    rig.hear_claims(1..=4, VOUCH, vouched(merged, START));
    assert_eq!(rig.said(PREPARE), Some(merged));
    rig.hear_vote(&votes[5]);
    rig.hear(1, rig.decided(merged)).unwrap();
    assert!(!rig.fetched(1).contains(&Item::Body(merged)));
}

#[test]
fn liars_cannot_push_out_the_leaders_own_vote_or_one_that_the_last_document_left_out() {
    for (victim, left_out, is_merged) in [(0, &[][..], true), (5, &[5], true), (5, &[], false)] {
        let (mut rig, votes) = leading_after(0, left_out);
        // Seats 7 and 8 give their votes to four, and deny holding the victim's.
        rig.hear_ready(1..=3, 0, &votes);
        rig.hear_ready(4..=6, 0, &votes[..7]);
        rig.hear_ready(7..=8, 0, &[&votes[..victim], &votes[victim + 1..]].concat());
        rig.wait(GRACE);
        assert_eq!(proposed(&rig).unwrap().contains(&(victim as u8)), is_merged);
    }
}

#[test]
fn it_tells_only_a_leader_that_it_has_just_heard_what_it_holds() {
    let mut rig = Rig::voting();
    let leader = rig.leader(0);
    for seat in 1..=6 {
        rig.hear(8, Message::Vote(rig.vote(seat, |_| {}))).unwrap();
    }
    assert_eq!(readies(&rig, leader), []);
    let own = Message::Claim(rig.vote(leader, |_| {}).signed);
    rig.hear(leader, own).unwrap();
    assert_eq!(readies(&rig, leader), [(0, 7)]);
    rig.wait(2 * RESEND + INSTANT);
    rig.forget();
    rig.hear(8, Message::Vote(rig.vote(7, |_| {}))).unwrap();
    assert_eq!(readies(&rig, leader), []);
}

#[test]
fn a_new_link_to_one_that_holds_its_vote_gets_only_the_votes_name_and_its_roll_after_the_deadline()
{
    let mut rig = Rig::new();
    rig.hold(&rig.certificate(rig.relay(1))).unwrap();
    rig.wait_for_cut();
    let own = rig.own_vote().unwrap();
    let (view, votes) = (View::FIRST, vec![own.signed.claim]);
    rig.hear(1, Message::Ready(Ready { view, votes })).unwrap();
    rig.forget();
    rig.give_all([1, 2].map(|seat| Input::Connected(rig.identity(seat))));
    let bulk = |rig: &Rig, seat| count!(rig.sent(seat), Message::Vote(_) | Message::Told(_));
    assert_eq!([1, 2].map(|seat| bulk(&rig, seat)), [0, 2]);
    assert!(rig.sent(1).contains(&Message::Claim(own.signed)));
    rig.assert_after(Duration::from_secs(15), |rig| bulk(rig, 1) == 1);
}
