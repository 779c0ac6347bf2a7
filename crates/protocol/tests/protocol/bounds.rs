//! What a liar can make a round cost: merges, decoded documents and answers.

use std::time::Duration;

use lanternway_format::{Period, UnverifiedDocument};
use lanternway_protocol::{Action, Event, Input, Lane, Message, Topic, View, Work, message::Item};

use crate::rig::*;

/// An authority that has just voted in this period's round, and reports its work.
fn voting_in(period: u64) -> Rig {
    let mut rig = Rig::stopped(period - 1, |_| {}).started();
    rig.rebuild(|authority| authority.with_stopwatch(|| Duration::ZERO));
    rig.wait_for_cut();
    rig
}

/// How often it has merged, and coded a document for its journal.
fn work_done(rig: &Rig) -> [usize; 2] {
    [Work::Merge, Work::Encode]
        .map(|step| count!(rig.events(), Event::Took { work, .. } if *work == step))
}

#[test]
fn a_follower_has_merged_by_the_time_that_the_proposal_comes() {
    let mut rig = voting_in(START + 1);
    let votes = [vec![rig.own_vote().unwrap()], rig.hear_votes(1..=8)].concat();
    assert_eq!(work_done(&rig), [1, 1]);
    let merged = rig.merge(&votes).digest();
    rig.hear_proposal(&rig.proposal(0, merged, &votes)).unwrap();
    assert_eq!((rig.said(PREPARE), work_done(&rig)), (Some(merged), [1, 1]));
}

#[test]
fn a_document_is_published_first_and_the_uploads_are_recounted_before_the_next_input() {
    let mut rig = voting_in(START + 1);
    let document = rig.net.sign(rig.child(Period(START + 1)));
    let recounts = |rig: &Rig| {
        count!(
            rig.events(),
            Event::Took {
                work: Work::Adopt,
                ..
            }
        )
    };
    rig.give_alone(Input::Document((*document).clone()));
    assert_eq!(
        (count!(&rig.actions, Action::Publish(_)), recounts(&rig)),
        (1, 0)
    );
    rig.give_alone(Input::FallbacksChecked);
    assert_eq!(recounts(&rig), 1);
}

#[test]
fn three_view_changes_repeat_no_merge() {
    let mut rig = voting_in(24);
    assert_eq!(rig.leader(3), 0);
    let votes = [vec![rig.own_vote().unwrap()], rig.hear_votes(1..=7)].concat();
    let merged = rig.merge(&votes).digest();
    // The first leader lies, the second never gets its prepares, and the third is silent.
    assert!(
        rig.hear_proposal(&rig.proposal(0, digest(1), &votes))
            .is_err()
    );
    let mut second = rig.proposal(1, merged, &votes);
    second.justification = Some(rig.new_view(1, None));
    rig.hear_proposal(&second).unwrap();
    rig.hear_requests(1..=6, 2);
    rig.hear_votes(8..=8);
    rig.hear_requests(1..=6, 3);
    assert_eq!(rig.said(Topic::Prepare(View(3))), Some(merged));
    assert_eq!(work_done(&rig), [1, 1]);
}

#[test]
fn a_lying_leader_causes_one_merge_however_many_proposals_it_sends() {
    let mut rig = voting_in(START + 1);
    let votes = rig.hear_votes(1..=8);
    for first in 0..3 {
        let _ = rig.hear_proposal(&rig.proposal(0, digest(1), &votes[first..]));
        rig.wait(GRACE);
    }
    assert_eq!(work_done(&rig), [2, 1]);
}

#[test]
fn a_peer_that_sends_a_useless_document_is_asked_for_no_other_in_four_views() {
    let mut rig = Rig::new();
    rig.script(1..=8, |peer| peer.tells_time = false);
    let unsigned = |period| UnverifiedDocument::new(rig.child(Period(period)), Vec::new());
    let [first, second] = [START + 1, START + 2].map(unsigned);
    let claim = |document: &UnverifiedDocument| Message::Published {
        id: document.id(),
        signatures: Vec::new(),
    };
    rig.hear(1, claim(&first)).unwrap();
    rig.hear(1, body_message(&first)).unwrap();
    rig.forget();
    for seat in [1, 2] {
        rig.hear(seat, claim(&second)).unwrap();
    }
    rig.assert_after(4 * VIEW, |rig| !rig.fetched(1).is_empty());
    assert!(rig.fetched(2).contains(&Item::Body(second.digest())));
}

#[test]
fn a_peer_draws_one_copy_of_a_huge_vote_each_grace_and_not_on_the_rounds_lane() {
    let mut rig = Rig::voting();
    let huge = rig.envelope(
        rig.newest.as_ref(),
        1,
        vec![0; lanternway_merge::Vote::MAX_BYTES],
    );
    let item = Item::Vote(huge.signed.claim.subject);
    assert!(rig.hear(1, Message::Vote(huge)).is_err());
    for (wait, copies) in [(INSTANT, 1), (GRACE - INSTANT, 0), (INSTANT, 1)] {
        rig.wait(wait);
        assert_eq!(rig.fetch([item; 18]).unwrap().len(), copies);
        assert_eq!(
            count!(
                &rig.actions,
                Action::Send {
                    lane: Lane::Bulk,
                    ..
                }
            ),
            copies
        );
    }
}

/// A child of its document with 45 MB of text, nearly all of it one policy again and again.
fn swollen(rig: &Rig) -> lanternway_format::Body {
    let ports: Vec<_> = (0..160).map(|at| (10_000 + 2 * at).to_string()).collect();
    let mut entry = lanternway_format::testing::entry(0);
    entry.profile.policy = format!("accept:{}", ports.join(",")).parse().unwrap();
    let mut body = rig.child(rig.round());
    body.entries = vec![entry; 40_000];
    for (number, entry) in body.entries.iter_mut().enumerate() {
        entry.profile.identity.0 = digest(number).0;
    }
    body.entries.sort_by_key(lanternway_format::Entry::id);
    body
}

#[test]
fn while_six_vote_on_its_document_a_peers_word_alone_makes_it_expand_no_huge_one() {
    let mut rig = Rig::voting();
    rig.script(1..=8, |peer| peer.tells_time = false);
    rig.hear_votes(1..=5);
    let document = rig.net.sign(swollen(&rig));
    let (id, signatures) = (document.id(), Vec::new());
    let (claim, body) = (
        Message::Published { id, signatures },
        body_message(&document),
    );
    rig.hear(1, claim).unwrap();
    let before = lanternway_format::work::Work::HashedByte.done();
    let _ = rig.hear(1, body.clone());
    let hashed = lanternway_format::work::Work::HashedByte.done() - before;
    assert!(hashed < 5_000_000, "{hashed} bytes");

    // It is asked for again once the round's time is over.
    rig.wait_until(rig.schedule().deadline(rig.round()));
    rig.hear(1, body).unwrap();
    assert_eq!(rig.newest().id(), id);
}

#[test]
fn a_peer_that_is_still_answering_is_not_asked_again_for_what_is_on_its_way() {
    let mut rig = Rig::voting();
    let mut all: Vec<_> = (rig.relays(0..20).into_iter().map(|it| rig.certificate(it))).collect();
    all.sort_by_key(upload_of);
    rig.hear_vote(&rig.vote(1, |vote| vote.uploads = all.iter().map(upload_of).collect()));
    rig.forget();
    for certificate in &all[1..] {
        rig.wait(GRACE);
        rig.hear(1, Message::Certificate(certificate.clone()))
            .unwrap();
    }
    assert_eq!(rig.fetched(1), []);
    rig.assert_after(RESEND, |rig| {
        rig.fetched(1) == [rig.item(upload_of(&all[0]))]
    });
}

#[test]
fn answers_that_are_no_longer_needed_still_show_that_a_peer_is_answering() {
    let mut rig = Rig::voting();
    let mut all = [0, 1].map(|relay| rig.certificate(rig.relay(relay)));
    all.sort_by_key(upload_of);
    rig.hear_vote(&rig.vote(1, |vote| vote.uploads = all.iter().map(upload_of).collect()));
    rig.forget();
    for _ in 0..4 {
        rig.wait(GRACE);
        rig.hear(1, Message::Certificate(all[0].clone())).unwrap();
    }
    assert_eq!(rig.fetched(1), []);
}

#[test]
fn the_leader_is_asked_for_one_vote_at_a_time_and_a_voter_only_once_it_has_spoken() {
    let mut rig = Rig::voting();
    let mut votes = rig.hear_votes(1..=4);
    votes.extend((5..=8).map(|seat| rig.vote(seat, |_| {})));
    let item = |seat: usize| Item::Vote(votes[seat - 1].signed.claim.subject);
    let leader = rig.leader(0);
    rig.hear_proposal(&rig.proposal(0, digest(0), &votes))
        .unwrap();
    rig.wait(GRACE);
    let asked = [leader, 6].map(|seat| rig.fetched(seat));
    assert_eq!(asked, [vec![item(5)], vec![]]);

    rig.hear(6, Message::Claim(votes[5].signed)).unwrap();
    rig.hear(leader, Message::Vote(votes[4].clone())).unwrap();
    rig.wait(GRACE / 2);
    let asked = [leader, 6].map(|seat| rig.fetched(seat));
    assert_eq!(asked, [vec![item(5), item(6)], vec![item(6)]]);
}
