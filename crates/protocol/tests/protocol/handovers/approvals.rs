//! Operators approve a hand-over, and may replace it until a document names it.

use lanternway_format::{
    ApprovalError, CommitteeError, Epoch, Handover, HandoverError, Period, PublicKey,
    testing::TestNetwork,
};
use lanternway_protocol::{
    Event, EvidenceError, Input, Message, Offence,
    StoragePlace::{Disk, Journal},
};

use super::*;

#[test]
pub fn a_handover_and_its_rank_each_need_six_approvals() {
    let mut rig = Rig::new();
    let good = rig.handover(ROUND, 1);
    let (mut unapproved, mut unranked, mut promoted) = (good.clone(), good.clone(), good.clone());
    unapproved.handover.approvals.pop();
    unranked.rank.approvals.pop();
    promoted.rank.number += 1;
    let too_few = HandoverError::Approvals(ApprovalError::TooFewApprovals { got: 5, quorum: 6 });
    for (bad, cause) in [
        (unapproved, too_few.clone()),
        (unranked, too_few),
        (
            promoted,
            HandoverError::Approvals(ApprovalError::BadApproval(name(1))),
        ),
    ] {
        assert_eq!(install(&mut rig, &bad), Err(cause.clone().into()));
        assert_eq!(rig.hear(1, Message::Approved(bad)), Err(cause.into()));
    }
    assert_eq!(linked(&rig), Some(Epoch(0)));
    assert_eq!(install(&mut rig, &good), Ok(()));
    assert_eq!(linked(&rig), Some(Epoch(1)));
}

#[test]
fn a_newcomer_whose_key_has_small_order_is_refused_and_never_named() {
    let no_point = PublicKey([2; 32]);
    for (identity, rank) in [
        (no_point, 1),
        (PublicKey::default(), 1),
        (PublicKey::default(), 0),
    ] {
        let mut rig = Rig::new();
        let mut handover = rig.handover(ROUND, rank).handover;
        handover.member.identity = identity;
        let ranked = rig.approved(handover, rank);
        let refusal = HandoverError::from(CommitteeError::Forgeable(name(8)));
        let expected = (identity != no_point && rank > 0).then_some(refusal.into());
        assert_eq!(install(&mut rig, &ranked).err(), expected);
        assert_eq!(rig.hear(1, Message::Approved(ranked)).err(), expected);
        rig.wait_for_cut();
        assert_eq!(
            rig.opened_vote().next_handover.is_some(),
            identity == no_point
        );
    }
}

/// Documents carry approvals that release 0.1 took by ZIP 215. No new one can get into a document.
#[test]
fn an_approval_that_is_good_only_by_zip_215_is_taken_from_no_operator_peer_or_vote() {
    let net = TestNetwork::new("2027-01-01T00:00:00Z".parse().unwrap(), PERIOD);
    let vector = include_str!("../../../../../verifier/vectors/handover-odd-approval.txt");
    let line = vector.lines().find_map(|it| it.strip_prefix("handover "));
    let odd: Handover = line.unwrap().parse().unwrap();
    assert!(
        net.trust()
            .extended_as_recorded(std::slice::from_ref(&odd))
            .is_ok()
    );
    let bad = HandoverError::Approvals(ApprovalError::BadApproval(name(0)));

    let mut rig = Rig::stopped_in(net, START, |_| {}).started();
    let ranked = rig.approved(odd.clone(), 0);
    assert_eq!(install(&mut rig, &ranked), Err(bad.clone().into()));
    assert_eq!(
        rig.hear(1, Message::Approved(ranked.clone())),
        Err(bad.clone().into())
    );
    for seats in [1..=1, 1..=6] {
        let [confirmations, releases] =
            [Confirmation, Release].map(|topic| claims(&rig, topic, &odd, seats.clone(), ROUND));
        assert_eq!(
            hear(&mut rig, &odd, confirmations, releases),
            Err(bad.clone().into())
        );
    }
    rig.wait_for_cut();
    let refusal = Err(EvidenceError::Handover(bad).into());
    let naming = rig.vote(1, |vote| vote.next_handover = Some(odd.clone()));
    assert_eq!(rig.hear(1, Message::Vote(naming)), refusal);

    // Nor can a vote in the new committee swap it for the good approval.
    let mut good = odd.clone();
    good.approve(rig.net.network.id(), Seat(0), &rig.net.identities[0]);
    hear_confirmations(&mut rig, &good, 1..=6);
    hear_releases(&mut rig, &good, 1..=6, ROUND);
    let mut swapping = rig.vote(2, |vote| vote.handover = Some(odd));
    let epoch = Epoch(1);
    swapping.signed = rig.sign(
        2,
        Claim {
            epoch,
            ..swapping.signed.claim
        },
    );
    assert_eq!(rig.hear(2, Message::Vote(swapping)), refusal);
}

/// Release 0.1 pledged as soon as it had a hand-over, and gave it no rank.
#[test]
fn its_vote_carries_a_handover_that_only_two_peers_have_pledged_to_unless_one_has_a_rank() {
    for is_withdrawn in [false, true] {
        let mut rig = Rig::new();
        let handover = rig.handover(ROUND, 0).handover;
        let [confirmations, releases] =
            [Confirmation, Release].map(|topic| claims(&rig, topic, &handover, 1..=2, ROUND));
        hear(&mut rig, &handover, confirmations, releases).unwrap();
        if is_withdrawn {
            let distant = rig.handover(1_000_000, 0);
            install(&mut rig, &distant).unwrap();
        }
        rig.wait_for_cut();
        let carried = (!is_withdrawn).then_some(handover);
        assert_eq!(rig.opened_vote().next_handover, carried);
        assert_eq!(own(&rig, Confirmation), None);
    }
}

#[test]
fn an_approved_handover_spreads_at_once_and_on_each_new_link_and_is_repeated() {
    let mut rig = Rig::new();
    let message = Message::Approved(rig.handover(ROUND + 100, 0));
    let told = |rig: &Rig| [2, 3].map(|seat| count!(rig.sent(seat), sent if *sent == message));
    for _ in 0..2 {
        rig.hear(1, message.clone()).unwrap();
        assert_eq!(told(&rig), [1, 1]);
    }
    rig.give(Input::Connected(rig.identity(2))).unwrap();
    rig.wait(PING);
    assert_eq!(told(&rig), [3, 2]);
}

#[test]
fn its_vote_carries_a_handover_from_two_periods_before_its_start_until_a_document_names_it() {
    let mut rig = Rig::new();
    let ranked = rig.handover(ROUND + 3, 0);
    install(&mut rig, &ranked).unwrap();
    for carried in [None, Some(ranked.handover.clone())] {
        rig.wait_for_cut();
        assert_eq!(rig.opened_vote().next_handover, carried);
    }
    publish_naming(&mut rig, &ranked.handover);
    rig.wait_for_cut();
    assert_eq!(rig.opened_vote().next_handover, None);
}

#[test]
pub fn a_higher_rank_replaces_a_handover_until_a_document_names_it() {
    let mut rig = Rig::new();
    let [far, near, late] = [(1_000_000, 1), (ROUND + 2, 2), (ROUND + 2, 3)]
        .map(|(from, rank)| rig.handover(from, rank));
    let refusal = Err(Offence::HandoverSuperseded { epoch: Epoch(1) });
    assert_eq!(
        [&far, &near].map(|each| install(&mut rig, each)),
        [Ok(()), Ok(())]
    );
    rig.restart_without(&[Disk, Journal]);
    assert_eq!(install(&mut rig, &far), refusal);
    assert_eq!(
        rig.hear(1, Message::Approved(far)),
        Ok(()),
        "a peer may just be behind"
    );
    rig.wait_for_cut();
    assert_eq!(
        rig.opened_vote().next_handover.as_ref(),
        Some(&near.handover)
    );
    publish_naming(&mut rig, &near.handover);
    assert_eq!(
        [&late, &near].map(|each| install(&mut rig, each)),
        [refusal, Ok(())]
    );
}

#[test]
fn a_handover_of_another_epoch_is_dropped_unless_the_operator_lines_it_up() {
    let mut rig = Rig::new();
    let first = rig.handover(ROUND, 0);
    let second = Handover {
        epoch: Epoch(2),
        from: Period(ROUND + 9),
        ..first.handover.clone()
    };
    let second = rig.approved(second, 0);
    install(&mut rig, &first).unwrap();
    rig.hear(1, Message::Approved(second.clone())).unwrap();
    hear_confirmations(&mut rig, &second.handover, 1..=6);
    assert_eq!(linked(&rig), Some(Epoch(1)));
    install(&mut rig, &second).unwrap();
    assert_eq!(linked(&rig), Some(Epoch(2)));
    rig.publish_handover();
    let past = rig.approved(first.handover, 5);
    assert_eq!(install(&mut rig, &past), Ok(()));
    assert_eq!(count!(rig.events(), Event::HandoverApproved(_)), 0);
}
