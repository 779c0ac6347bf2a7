//! Within one view: proposing, preparing, committing and deciding.

use lanternway_format::{EndorsementError, Period, Purpose, Seat};
use lanternway_protocol::{
    Event, EvidenceError, Message, Offence, Topic, View, leader,
    message::{Item, Proposal},
};

use crate::rig::*;

/// An authority that has just voted in a round whose first view it leads.
fn leading() -> Rig {
    let mut rig = Rig::stopped(8, |_| {}).started();
    rig.wait_for_cut();
    rig
}

fn proposed_voters(rig: &Rig) -> Option<Vec<u8>> {
    let votes = find!(rig.sent(1), Message::Propose(proposal) => proposal.votes)?;
    Some(votes.iter().map(|vote| vote.seat().0).collect())
}

/// What a follower makes of a proposal of six good votes, after this change to it.
fn verdict(edit: impl FnOnce(&Rig, &mut Proposal)) -> Result<(), Offence> {
    let mut rig = Rig::voting();
    let votes = rig.hear_votes(1..=6);
    let mut proposal = rig.proposal(0, rig.merge(&votes).digest(), &votes);
    edit(&rig, &mut proposal);
    let outcome = rig.hear_proposal(&proposal);
    assert_eq!(rig.said(PREPARE).is_some(), outcome.is_ok());
    outcome
}

#[test]
fn the_lead_moves_one_seat_with_each_period_and_each_view() {
    let trust = Rig::new().trust;
    let seat = |period, view| leader(trust.committee(), Period(period), View(view)).0;
    assert_eq!(
        [seat(21, 0), seat(22, 0), seat(21, 2), seat(21, 15)],
        [3, 4, 5, 0]
    );
    assert_eq!(seat(u64::MAX, u64::MAX), 3);
}

#[test]
fn a_leader_waits_a_grace_past_the_sixth_vote() {
    let mut rig = leading();
    rig.hear_votes(1..=4);
    rig.wait(4 * VIEW);
    rig.hear_votes(5..=5);
    rig.assert_after(GRACE, |rig| proposed_voters(rig).is_some());
    assert_eq!(proposed_voters(&rig), Some(vec![0, 1, 2, 3, 4, 5]));
}

#[test]
fn a_leader_with_all_nine_votes_proposes_at_once_and_only_once() {
    let mut rig = leading();
    rig.hear_votes(1..=7);
    assert_eq!(proposed_voters(&rig), None);
    rig.hear_votes(8..=8);
    rig.wait(GRACE);
    assert_eq!(count!(rig.sent(1), Message::Propose(_)), 1);
    assert_eq!(rig.said(PREPARE), rig.said(Topic::Proposal(View::FIRST)));
    rig.wait(GRACE);
    assert_eq!(
        count!(rig.sent(1), Message::Propose(_)),
        2,
        "it is repeated"
    );
}

#[test]
fn a_follower_proposes_nothing() {
    let mut rig = Rig::voting();
    rig.hear_votes(1..=8);
    rig.wait(GRACE);
    assert_eq!(proposed_voters(&rig), None);
}

#[test]
fn a_leader_leaves_out_votes_that_are_incomplete_or_on_another_parent() {
    let mut rig = Rig::stopped(7, |_| {}).started();
    let older = rig.newest.clone();
    rig.pass(1);
    rig.wait_for_cut();
    rig.hear_vote(&rig.vote(1, |vote| vote.uploads = vec![digest(1)]));
    rig.hear_vote(&rig.vote_on(older.as_ref(), 2, |_| {}));
    rig.hear_votes(3..=8);
    rig.wait(GRACE);
    assert_eq!(proposed_voters(&rig), Some(vec![0, 3, 4, 5, 6, 7, 8]));
}

#[test]
pub fn only_the_views_leader_may_propose() {
    let refusal = Err(Offence::ProposalNotByLeader {
        view: View::FIRST,
        leader: Seat(3),
    });
    assert_eq!(
        verdict(|rig, it| it.signed = rig.sign(4, it.signed.claim)),
        refusal
    );
    assert_eq!(
        verdict(|rig, it| it.signed = rig.sign(3, rig.claim(PREPARE, it.signed.claim.subject))),
        refusal
    );
    assert_eq!(
        verdict(|_, it| it.signed.claim.subject = digest(1)),
        Err(EndorsementError::Bad(name(3)).into())
    );
    assert_eq!(verdict(|_, _| {}), Ok(()));
}

#[test]
pub fn a_proposal_is_taken_only_from_the_leaders_own_link() {
    let mut rig = Rig::voting();
    let votes = rig.hear_votes(1..=6);
    let proposal = Message::Propose(rig.proposal(0, rig.merge(&votes).digest(), &votes));
    assert_eq!(
        rig.hear(4, proposal.clone()),
        Err(Offence::ProposalPassedOn { leader: Seat(3) })
    );
    assert_eq!(rig.said(PREPARE), None);
    assert_eq!(rig.hear(3, proposal), Ok(()));
    assert!(rig.said(PREPARE).is_some());
}

#[test]
pub fn a_proposal_needs_six_different_seats_votes_in_order() {
    let refusal = Err(Offence::ProposalLacksVotes(6));
    assert_eq!(verdict(|_, it| it.votes.truncate(5)), refusal);
    assert_eq!(verdict(|_, it| it.votes[5] = it.votes[4]), refusal);
    assert_eq!(verdict(|_, it| it.votes.swap(0, 1)), refusal);
}

#[test]
pub fn a_proposal_names_only_votes_of_its_round() {
    let refusal = Err(Offence::ProposalNamesOtherVote(Seat(6)));
    assert_eq!(
        verdict(|rig, it| it.votes[5] = rig.sign(6, rig.claim(PREPARE, digest(1)))),
        refusal
    );
    let of_next_round = |rig: &Rig, it: &mut Proposal| {
        it.votes[5].claim.period.0 += 1;
        it.votes[5] = rig.sign(6, it.votes[5].claim);
    };
    assert_eq!(verdict(of_next_round), refusal);
    assert_eq!(
        verdict(|_, it| it.votes[5].claim.subject = digest(1)),
        Err(EndorsementError::Bad(name(6)).into())
    );
}

#[test]
pub fn a_proposal_that_is_not_the_merge_ends_its_view_at_once() {
    let mut rig = Rig::voting();
    let votes = rig.hear_votes(1..=6);
    let (proposed, merged) = (digest(1), rig.merge(&votes).digest());
    assert_eq!(
        rig.hear_proposal(&rig.proposal(0, proposed, &votes)),
        Err(Offence::ProposalIsNotTheMerge { proposed, merged })
    );
    assert_eq!(rig.said(PREPARE), None);
    assert!(rig.has_asked_for_view(1));
}

#[test]
fn a_proposals_votes_are_all_on_one_parent() {
    let mut rig = Rig::new();
    let older = rig.newest.clone();
    rig.pass(1);
    rig.wait_for_cut();
    let mut votes = rig.hear_votes(1..=5);
    votes.push(rig.vote_on(older.as_ref(), 6, |_| {}));
    rig.hear_vote(&votes[5]);
    assert_eq!(
        rig.hear_proposal(&rig.proposal(0, digest(1), &votes)),
        Err(EvidenceError::Parent(Seat(6)).into())
    );
}

#[test]
fn a_leader_can_not_pass_one_seats_vote_for_anothers() {
    let mut rig = Rig::voting();
    let mut votes = rig.hear_votes(1..=5);
    votes.push(votes[4].clone());
    votes[5].signed = rig.sign(6, votes[4].signed.claim);
    // A merge would be refused as not the proposed one. It must not come to a merge.
    assert_eq!(
        rig.hear_proposal(&rig.proposal(0, digest(1), &votes)),
        Ok(())
    );
    assert_eq!(rig.said(PREPARE), None);
}

#[test]
fn it_prepares_only_once_it_holds_every_vote_and_certificate() {
    let mut rig = Rig::voting();
    let certificate = rig.certificate(rig.relay(1));
    let mut votes = rig.hear_votes(1..=5);
    votes.push(rig.vote(6, |vote| vote.uploads = vec![upload_of(&certificate)]));
    let mut evidence = rig.evidence(&votes);
    evidence.certificates.push(certificate.clone());
    let merged = evidence
        .recompute(&rig.trust, rig.newest.as_deref())
        .unwrap();
    (rig.hear_proposal(&rig.proposal(0, merged.document.digest(), &votes))).unwrap();
    rig.hear(3, Message::Vote(votes[5].clone())).unwrap();
    let lacked = [
        Item::Vote(votes[5].signed.claim.subject),
        rig.item(upload_of(&certificate)),
    ];
    assert_eq!(rig.fetched(3), lacked);
    assert_eq!(rig.said(PREPARE), None);
    rig.hear(3, Message::Certificate(certificate)).unwrap();
    assert_eq!(rig.said(PREPARE), Some(merged.document.digest()));
}

#[test]
fn it_prepares_one_proposal_in_a_view() {
    let mut rig = Rig::voting();
    let first = rig.hear_good_proposal().digest();
    let votes = rig.hear_votes(2..=7);
    (rig.hear_proposal(&rig.proposal(0, rig.merge(&votes).digest(), &votes))).unwrap();
    assert_eq!(
        count!(rig.sent(1), Message::Claim(it) if it.claim.topic == PREPARE),
        1
    );
    assert_eq!(rig.said(PREPARE), Some(first));
    assert_eq!(count!(rig.events(), Event::Equivocation(_)), 1);
}

#[test]
fn a_second_proposal_does_not_replace_one_that_is_still_being_checked() {
    let mut rig = Rig::voting();
    let mut votes = vec![rig.vote(1, |_| {})];
    votes.extend(rig.hear_votes(2..=7));
    let [first, second] =
        [&votes[..6], &votes[1..]].map(|votes| rig.proposal(0, rig.merge(votes).digest(), votes));
    rig.hear_proposal(&first).unwrap();
    rig.hear_proposal(&second).unwrap();
    rig.hear_vote(&votes[0]);
    assert_eq!(rig.said(PREPARE), Some(first.signed.claim.subject));
}

#[test]
fn a_peer_that_prepares_another_document_is_shown_our_proposal() {
    let mut rig = Rig::voting();
    let ours = rig.hear_good_proposal().digest();
    rig.hear_claims(1..=1, PREPARE, ours);
    rig.hear_claims(2..=2, PREPARE, digest(1));
    rig.hear_claims(2..=2, PREPARE, digest(1));
    rig.hear_claims(4..=4, Topic::Prepare(View(9)), digest(1));
    rig.hear_claims(5..=5, COMMIT, digest(1));
    let shown = |seat| count!(rig.sent(seat), Message::Claim(it) if it.seat() == Seat(3));
    assert_eq!([1, 2, 4, 5].map(shown), [0, 1, 0, 0]);
}

#[test]
fn it_commits_once_on_six_prepares_of_one_document_in_its_view() {
    let mut rig = Rig::voting();
    let document = rig.hear_good_proposal().digest();
    rig.hear_claims(1..=4, PREPARE, document);
    rig.hear_claims(5..=5, PREPARE, digest(1));
    rig.hear_claims(6..=6, Topic::Prepare(View(1)), document);
    assert_eq!(rig.said(COMMIT), None);
    rig.hear_claims(7..=8, PREPARE, document);
    assert_eq!(rig.said(COMMIT), Some(document));
    assert_eq!(
        count!(rig.sent(1), Message::Claim(it) if it.claim.topic == COMMIT),
        1
    );
}

#[test]
fn six_prepares_of_another_view_bring_no_commit() {
    let mut rig = Rig::voting();
    rig.hear_claims(1..=6, Topic::Prepare(View(1)), digest(1));
    assert_eq!(
        [COMMIT, Topic::Commit(View(1))].map(|it| rig.said(it)),
        [None; 2]
    );
}

#[test]
fn six_commits_of_one_view_decide_and_five_do_not() {
    let mut rig = Rig::voting();
    let decided = |rig: &Rig| find!(rig.events(), Event::Decided { digest, .. } => *digest);
    rig.hear_claims(1..=5, COMMIT, digest(1));
    rig.hear_claims(6..=6, Topic::Commit(View(1)), digest(1));
    assert_eq!(decided(&rig), None);
    rig.hear_claims(7..=7, COMMIT, digest(1));
    assert_eq!(decided(&rig), Some(digest(1)));
    let passed_on = find!(rig.sent(1), Message::Decided(commits) => commits).unwrap();
    assert!(passed_on.check(&rig.trust).is_ok());
}

#[test]
pub fn only_six_commits_are_a_commit_certificate() {
    let mut rig = Rig::voting();
    for (seats, topic, outcome) in [
        (
            1..=6,
            PREPARE,
            Err(Offence::NotACommitCertificate(Purpose::Prepare)),
        ),
        (1..=5, COMMIT, Err(EndorsementError::NoQuorum(6).into())),
        (1..=6, COMMIT, Ok(())),
    ] {
        let quorum = rig.quorum(seats, rig.claim(topic, digest(1)));
        assert_eq!(rig.hear(1, Message::Decided(quorum)), outcome);
        assert_eq!(rig.said(Topic::Document).is_some(), outcome.is_ok());
    }
    rig.hear(2, rig.decided(digest(1))).unwrap();
    assert_eq!(count!(rig.events(), Event::Decided { .. }), 1);
}
