//! Operators approve a hand-over, and may replace it until a document names it.

use lanternway_format::{ApprovalError, Epoch, Handover, HandoverError, Period};
use lanternway_protocol::{
    Event, Input, Message, Offence,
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
