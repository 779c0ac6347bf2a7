//! What votes carry for the operators: merge orders and hand-overs.

use lanternway_format::{ApprovalError, HandoverError, MergeOrder, MergePlan, Period, Seat};
use lanternway_merge::{MERGE_VERSION, Merges, UnknownVersion};
use lanternway_protocol::{Event, EvidenceError, Input, Message, Topic, View, message::SignedVote};

use crate::{rig::*, votes::verdict};

/// The round that [`Rig::voting`] is in.
const ROUND: u64 = START + 1;
const UNKNOWN: u32 = MERGE_VERSION + 1;

fn order(rig: &Rig, version: u32, (from, until): (u64, u64), approvals: u8) -> MergeOrder {
    let mut order = MergeOrder {
        version,
        from: Period(from),
        until: Period(until),
        approvals: Vec::new(),
    };
    for (seat, identity) in (0..approvals).zip(&rig.net.identities) {
        order.approve(rig.net.network.id(), Seat(seat), identity);
    }
    order
}

/// Seats 1 to 6 vote, and the last carries an order for a version that this release lacks.
fn hear_unknown_order(rig: &mut Rig) -> Vec<SignedVote> {
    let order = order(rig, UNKNOWN, (1, 100), 8);
    let mut votes = rig.hear_votes(1..=5);
    votes.push(rig.vote(6, |vote| vote.settings.merge.order = Some(order)));
    rig.hear_vote(&votes[5]);
    votes
}

fn learn_unknown_version(rig: &mut Rig) {
    let merges = Merges::default().with(UNKNOWN, |network, period, parent, ballots, uploads| {
        lanternway_merge::merge(network, period, parent, ballots, uploads.iter().copied())
    });
    rig.rebuild(|authority| authority.with_merges(merges));
}

#[test]
fn a_merge_order_needs_six_approvals() {
    let carrying = |approvals, edit: fn(&mut MergeOrder)| {
        verdict(|rig, vote| {
            let order = order(rig, MERGE_VERSION, (1, 100), approvals);
            edit(vote.settings.merge.order.insert(order));
        })
    };
    let refusal = |cause| Err(EvidenceError::MergeOrder(cause).into());
    let (got, quorum) = (5, 6);
    assert_eq!(
        carrying(5, |_| {}),
        refusal(ApprovalError::TooFewApprovals { got, quorum })
    );
    assert_eq!(
        carrying(5, |order| order.approvals.push(order.approvals[4])),
        refusal(ApprovalError::Order)
    );
    let edits: [fn(&mut MergeOrder); 3] = [
        |order| order.version += 1,
        |order| order.from.0 += 1,
        |order| order.until.0 += 1,
    ];
    for edit in edits {
        assert_eq!(
            carrying(6, edit),
            refusal(ApprovalError::BadApproval(name(0)))
        );
    }
    assert_eq!(carrying(6, |_| {}), Ok(()));
}

#[test]
fn a_merge_order_is_carried_only_in_its_own_periods() {
    let carrying = |span| {
        verdict(|rig, vote| vote.settings.merge.order = Some(order(rig, MERGE_VERSION, span, 6)))
    };
    let refusal = Err(EvidenceError::LapsedOrder(Seat(1)).into());
    assert_eq!(carrying((1, ROUND - 1)), refusal);
    assert_eq!(carrying((ROUND + 1, 100)), refusal);
    assert_eq!(carrying((ROUND, ROUND)), Ok(()));
}

#[test]
fn its_own_vote_carries_only_an_order_that_is_good_pending_and_within_its_power() {
    let carries = |version, span, approvals| {
        let mut rig = Rig::with(|body| {
            body.merge_version = MERGE_VERSION;
            body.merge_plan = Some(MergePlan {
                next: MERGE_VERSION,
                highest: MERGE_VERSION,
                ordered_from: Period(5),
                before: None,
            })
        });
        let order = order(&rig, version, span, approvals);
        rig.give(Input::MergeOrder(Some(order))).unwrap();
        rig.wait_for_cut();
        let offer = rig.opened_vote().settings.merge;
        assert_eq!(offer.versions, [3, 4, 5, 6, 7, MERGE_VERSION]);
        offer.order.is_some()
    };
    assert!(carries(MERGE_VERSION, (6, ROUND), 6));
    assert!(!carries(MERGE_VERSION, (6, ROUND), 5));
    assert!(!carries(MERGE_VERSION, (6, ROUND - 1), 6));
    assert!(!carries(MERGE_VERSION, (5, ROUND), 6));
    assert!(!carries(UNKNOWN, (6, ROUND), 8));
}

#[test]
fn an_order_that_its_operator_has_deleted_is_not_carried() {
    let mut rig = Rig::new();
    for order in [Some(order(&rig, MERGE_VERSION, (6, ROUND), 8)), None] {
        rig.give(Input::MergeOrder(order)).unwrap();
    }
    rig.wait_for_cut();
    assert_eq!(rig.opened_vote().settings.merge.order, None);
}

#[test]
fn an_approval_by_one_that_has_left_spoils_no_order_and_counts_for_nothing() {
    let carried = |approvals| {
        let mut rig = Rig::new();
        let mut order = order(&rig, MERGE_VERSION, (6, ROUND), approvals);
        let leaver = lanternway_format::testing::key("leaver", 0);
        order.approve(rig.net.network.id(), Seat(8), &leaver);
        rig.give(Input::MergeOrder(Some(order))).unwrap();
        rig.wait_for_cut();
        let order = rig.opened_vote().settings.merge.order;
        order.map(|order| order.approvals.len())
    };
    assert_eq!([carried(8), carried(5)], [Some(8), None]);
}

#[test]
fn votes_that_order_an_unknown_version_can_not_be_recomputed() {
    let mut rig = Rig::voting();
    let votes = hear_unknown_order(&mut rig);
    let (evidence, parent) = (rig.evidence(&votes), rig.newest.as_deref());
    assert_eq!(
        evidence.recompute(&rig.trust, parent).err(),
        Some(EvidenceError::MergeVersion(UnknownVersion(UNKNOWN)))
    );
    assert!(evidence.check_signatures(&rig.trust, parent).is_ok());
}

#[test]
fn a_follower_that_lacks_the_ordered_version_leaves_the_view_its_whole_time() {
    let mut rig = Rig::voting();
    let votes = hear_unknown_order(&mut rig);
    assert_eq!(
        rig.hear_proposal(&rig.proposal(0, digest(1), &votes)),
        Ok(())
    );
    rig.assert_after(2 * VIEW, |rig| rig.has_asked_for_view(1));
    assert_eq!(rig.said(PREPARE), None);
    assert_eq!(count!(rig.events(), Event::Refused { .. }), 0);
}

#[test]
fn a_leader_leaves_out_a_vote_whose_order_it_can_not_follow() {
    for (can_run, voters) in [(false, 6), (true, 7)] {
        let mut rig = Rig::stopped(8, |_| {}).started();
        if can_run {
            learn_unknown_version(&mut rig);
        }
        rig.wait_for_cut();
        hear_unknown_order(&mut rig);
        rig.wait(GRACE);
        assert!(rig.said(Topic::Proposal(View::FIRST)).is_some());
        let proposed = find!(rig.sent(1), Message::Propose(proposal) => proposal.votes.len());
        assert_eq!(proposed, Some(voters));
    }
}

#[test]
fn an_order_up_with_fewer_than_eight_approvals_leaves_the_old_release_able_to_merge() {
    for (approvals, can_merge) in [(6, true), (7, true), (8, false)] {
        let mut rig = Rig::voting();
        let order = order(&rig, UNKNOWN, (1, 100), approvals);
        let mut votes = rig.hear_votes(1..=5);
        votes.push(rig.vote(6, |vote| vote.settings.merge.order = Some(order)));
        let merged = (rig.evidence(&votes)).recompute(&rig.trust, rig.newest.as_deref());
        assert_eq!(merged.is_ok(), can_merge);
    }
}

#[test]
fn a_vote_names_a_handover_at_most_two_periods_before_it_starts() {
    let naming =
        |from| verdict(|rig, vote| vote.next_handover = Some(rig.handover(from, 0).handover));
    assert_eq!(
        naming(ROUND + 3),
        Err(EvidenceError::EarlyHandover(Seat(1)).into())
    );
    assert_eq!(naming(ROUND + 2), Ok(()));
}

#[test]
fn a_vote_names_only_a_handover_with_six_approvals() {
    let naming = |approvals| {
        verdict(|rig, vote| {
            let handover = vote.next_handover.insert(rig.handover(ROUND, 0).handover);
            handover.approvals.truncate(approvals);
        })
    };
    let too_few = HandoverError::Approvals(ApprovalError::TooFewApprovals { got: 5, quorum: 6 });
    assert_eq!(naming(5), Err(EvidenceError::Handover(too_few).into()));
    assert_eq!(naming(6), Ok(()));
}

#[test]
fn a_vote_of_the_old_committee_can_not_put_a_handover_into_effect() {
    assert_eq!(
        verdict(|rig, vote| vote.handover = Some(rig.handover(ROUND, 0).handover)),
        Err(EvidenceError::Envelope(Seat(1)).into())
    );
}

/// An authority whose network has moved to a version that writes more lines than readers take.
fn with_unreadable_merge(period: u64) -> Rig {
    let mut rig = Rig::stopped(period, |body| {
        body.merge_version = UNKNOWN;
        body.merge_plan = Some(MergePlan {
            next: UNKNOWN,
            highest: UNKNOWN,
            ordered_from: Period(0),
            before: Some(MERGE_VERSION),
        });
    })
    .started();
    let merges = Merges::default().with(UNKNOWN, |network, period, parent, ballots, _| {
        let mut body = lanternway_merge::merge(network, period, parent, ballots, []);
        body.unknown_annex_lines = vec!["x".into(); 4097];
        body
    });
    rig.rebuild(|authority| authority.with_merges(merges));
    rig.wait_for_cut();
    rig
}

#[test]
fn a_body_that_readers_would_refuse_is_not_prepared() {
    let mut rig = with_unreadable_merge(START);
    let votes = rig.hear_votes(1..=6);
    let refusal = rig.hear_proposal(&rig.proposal(0, digest(0), &votes));
    let past = lanternway_format::limits::PastLimit {
        what: "unknown lines in its annex",
        count: 4097,
        limit: 4096,
    };
    assert_eq!(refusal, Err(EvidenceError::Unreadable(past).into()));
    assert_eq!(rig.said(Topic::Prepare(View::FIRST)), None);
}

#[test]
fn a_leader_proposes_no_such_body_and_an_order_to_go_back_ends_the_fault() {
    for is_ordered_back in [false, true] {
        let mut rig = with_unreadable_merge(8);
        let back = Some(order(&rig, MERGE_VERSION, (1, 100), 6)).filter(|_| is_ordered_back);
        rig.hear_vote(&rig.vote(5, |vote| vote.settings.merge.order = back));
        rig.hear_votes(1..=4);
        rig.wait(GRACE);
        let has_prepared = rig.said(Topic::Prepare(View::FIRST)).is_some();
        assert_eq!(
            (has_prepared, rig.has_asked_for_view(1)),
            (is_ordered_back, !is_ordered_back)
        );
    }
}

#[test]
fn it_neither_carries_nor_takes_an_order_back_to_a_version_that_drops_capabilities() {
    for before in [4, 5] {
        let mut rig = Rig::with(|body| {
            body.merge_version = 6;
            body.merge_plan = Some(MergePlan {
                next: 6,
                highest: 6,
                ordered_from: Period(0),
                before: Some(before),
            });
        });
        let order = order(&rig, before, (6, ROUND), 6);
        rig.give(Input::MergeOrder(Some(order.clone()))).unwrap();
        rig.wait_for_cut();
        let carried = rig.opened_vote().settings.merge.order;
        assert_eq!(carried.is_some(), before == 5);
        let vote = rig.vote(1, |vote| vote.settings.merge.order = Some(order));
        let refusal = EvidenceError::LossyOrder(lanternway_format::OrderError::LossyReturn(4));
        let outcome = rig.hear(1, Message::Vote(vote));
        assert_eq!(outcome.err(), (before == 4).then(|| refusal.into()));
    }
}

/// It has voted in a round without a parent, and so have seats 1 to 5. The last offers only these versions.
fn founding(offered: &[u32]) -> (Rig, Vec<SignedVote>) {
    let mut rig = Rig::stopped(START, |_| {});
    rig.newest = None;
    rig.stored.clear();
    rig.restart();
    rig.give(Input::FallbacksChecked).unwrap();
    rig.wait_for_cut();
    let mut votes = vec![rig.own_vote().unwrap()];
    votes.extend(rig.hear_votes(1..=4));
    votes.push(rig.vote(5, |vote| vote.settings.merge.versions = offered.into()));
    rig.hear_vote(&votes[5]);
    (rig, votes)
}

#[test]
fn no_first_document_of_an_old_merge_version_is_prepared() {
    for (offered, has_seventh, version) in [
        (3, false, 3),
        (4, false, 4),
        (5, false, 5),
        (6, false, 6),
        (7, false, 7),
        (8, false, 8),
        (3, true, 8),
    ] {
        let (mut rig, mut votes) = founding(&[offered]);
        if has_seventh {
            votes.extend(rig.hear_votes(6..=6));
        }
        let document = rig.merge(&votes);
        assert_eq!(document.unverified_body().merge_version, version);
        (rig.hear_proposal(&rig.proposal(0, document.digest(), &votes))).unwrap();
        let prepared = rig.said(Topic::Prepare(View::FIRST));
        assert_eq!(prepared.is_some(), version == MERGE_VERSION);
    }
}

#[test]
fn a_founder_is_ready_only_with_six_votes_that_offer_the_newest_version() {
    let (mut rig, _) = founding(&[3]);
    let ready = |rig: &Rig| find!(rig.sent(rig.leader(0)), Message::Ready(it) => it.votes.len());
    rig.wait(RESEND);
    assert_eq!(ready(&rig), None);
    rig.hear_votes(6..=6);
    rig.wait(GRACE);
    assert_eq!(ready(&rig), Some(6));
}
