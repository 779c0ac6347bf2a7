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

/// These seats answer the trials that they have been sent so far.
fn answer_trials(rig: &mut Rig, votes: &[SignedVote], seats: &[u8]) {
    for &seat in seats {
        for message in rig.sent(seat) {
            if let Message::Trial(Ready { votes: tried, .. }) = message {
                let mut votes = votes.to_vec();
                votes.retain(|it| tried.contains(&it.signed.claim));
                let claim = rig.claim(VOUCH, vouched(rig.merge(&votes).digest(), 26));
                (rig.hear(seat, Message::Vouches(vec![rig.sign(seat, claim)]))).unwrap();
            }
        }
    }
}

/// Seats 7 and 8 are liars that won't vouch, and spoil one choice together or one each. Four honest ones hold only the first six votes.
#[test]
fn a_leader_that_lacks_six_holders_proposes_what_four_honest_ones_hold() {
    let both = [0, 1, 2, 3, 7, 8].as_slice();
    for claimed in [
        [both, both],
        [&[0, 1, 2, 3, 4, 7, 8], &[0, 1, 2, 3, 5, 7, 8]],
    ] {
        let (mut rig, votes) = leading(0);
        rig.hear_ready(1..=2, 0, &votes);
        rig.hear_ready([3], 0, &votes[..6]);
        for (liar, seats) in (7..).zip(claimed) {
            rig.hear_ready(
                [liar],
                0,
                &Vec::from_iter(seats.iter().map(|it| votes[*it].clone())),
            );
        }
        rig.wait(VIEW);
        for _ in 0..2 {
            rig.wait(VIEW / 4);
            answer_trials(&mut rig, &votes, &[1, 2, 3]);
        }
        assert_eq!(
            proposed(&rig),
            Some(Vec::from_iter(0..=5)),
            "liars can spoil the view"
        );
    }
}

#[test]
fn a_leader_sends_the_vouches_of_a_trial_with_its_proposal_and_repeats_them() {
    let (mut rig, votes) = leading(0);
    rig.hear_ready(1..=3, 0, &votes);
    rig.wait(VIEW);
    answer_trials(&mut rig, &votes, &[1, 2, 3]);
    assert_eq!(proposed(&rig), None);
    for wait in [VIEW / 2, RESEND] {
        rig.forget();
        rig.wait(wait);
        assert_eq!(
            find!(rig.sent(5), Message::Vouches(it) => it.len()),
            Some(4)
        );
    }
}

#[test]
fn it_vouches_for_two_trials_of_a_views_leader_and_prepares_none() {
    let mut rig = Rig::voting();
    let (votes, leader, view) = (rig.hear_votes(1..=8), rig.leader(0), View::FIRST);
    for (from, count, answers) in [(8, 6, 0), (leader, 6, 1), (leader, 7, 2), (leader, 8, 2)] {
        let votes = votes[..count].iter().map(|it| it.signed.claim).collect();
        rig.hear(from, Message::Trial(Ready { view, votes }))
            .unwrap();
        assert_eq!(count!(rig.sent(leader), Message::Vouches(_)), answers);
    }
    let subject = find!(rig.sent(leader), Message::Vouches(it) => it[0].claim.subject);
    assert_eq!(
        subject,
        Some(vouched(rig.merge(&votes[..6]).digest(), START))
    );
    assert_eq!(rig.said(PREPARE), None);
}

#[test]
fn it_prepares_on_four_seats_vouches_from_the_leader_whatever_else_the_liars_have_signed() {
    for (seats, is_prepared) in [
        (&[1, 2, 7, 8][..], true),
        (&[1, 7, 8], false),
        (&[1, 7, 8, 8], false),
    ] {
        let mut rig = Rig::voting();
        let mut votes = rig.hear_votes(1..=5);
        votes.push(rig.vote(8, |_| {}));
        let merged = rig.merge(&votes).digest();
        let claim = rig.claim(VOUCH, vouched(merged, START));
        let vouches = seats.iter().map(|seat| rig.sign(*seat, claim)).collect();
        rig.hear(rig.leader(0), Message::Vouches(vouches)).unwrap();
        rig.hear_claims(7..=8, Topic::Vouch(View(1)), digest(1));
        rig.hear_proposal(&rig.proposal(0, merged, &votes)).unwrap();
        assert_eq!(rig.said(PREPARE).is_some(), is_prepared);
    }
}

#[test]
fn a_vote_that_comes_in_a_later_view_saves_it_fetching_the_document_too() {
    let mut rig = Rig::voting();
    let mut votes = rig.hear_votes(1..=5);
    votes.push(rig.vote(8, |_| {}));
    let merged = rig.merge(&votes).digest();
    // It knows the liar by another vote, so only the proposal makes it want this one.
    rig.hear_vote(&rig.vote(8, |vote| vote.settings.merge.versions = vec![9]));
    rig.hear_proposal(&rig.proposal(0, merged, &votes)).unwrap();
    rig.hear_claims(1..=4, VOUCH, vouched(merged, START));
    rig.hear_requests(1..=6, 1);
    rig.hear_vote(&votes[5]);
    rig.hear(1, rig.decided(merged)).unwrap();
    assert!(!rig.fetched(1).contains(&Item::Body(merged)));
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
