//! Each step of an upload waits for the stores that it rests on, and for no later one.

use lanternway_format::Period;
use lanternway_protocol::{Action, Message, StoragePlace, message::MessageKind};

use crate::{rig::*, senders::unanswered};

fn stores(actions: &[Action]) -> usize {
    count!(actions, Action::Store { place, .. } if *place != StoragePlace::Journal)
}

/// How many stores the last such action waits for, of those that the rig remembers.
fn awaited(rig: &Rig, is_meant: impl Fn(&Action) -> bool) -> usize {
    let at = rig.actions.iter().rposition(is_meant).unwrap();
    stores(&rig.actions[..at]).saturating_sub(rig.actions[at].passes())
}

fn awaited_by(rig: &Rig, kind: MessageKind) -> usize {
    let kind_of = |bytes: &[u8]| MessageKind::from(Message::decode(bytes).unwrap());
    awaited(
        rig,
        |it| matches!(it, Action::Send { bytes, .. } if kind_of(bytes) == kind),
    )
}

fn awaited_by_receipt(rig: &Rig) -> usize {
    awaited(rig, |it| matches!(it, Action::Reply { result: Ok(_), .. }))
}

fn stores_through_marker(rig: &Rig) -> usize {
    let is_marker =
        |it: &Action| matches!(it, Action::Store { place, .. } if *place == StoragePlace::Keys);
    stores(&rig.actions[..=rig.actions.iter().position(is_marker).unwrap()])
}

/// Returns how many stores there are, and then has another origin cause more.
fn store_more(rig: &mut Rig, relay: u32) -> usize {
    let (before, batch) = (stores(&rig.actions), rig.batch(&[rig.revision(relay, 2)]));
    rig.hear(1, Message::Admit(batch)).unwrap();
    assert!(stores(&rig.actions) > before);
    before
}

#[test]
fn acceptances_and_certificates_wait_for_no_store_and_a_receipt_for_its_stamp_or_vote() {
    for has_voted in [false, true] {
        let mut rig = unanswered(3);
        rig.publish(|body| body.add_left(Period(0), &[]));
        rig.script(1..=8, |peer| peer.stamps = false);
        rig.wait_until(rig.next_cut() - RESEND);
        rig.forget();
        rig.post([&rig.revision(0, 2)]);
        let (batch, accepted) = (rig.batches().remove(0), store_more(&mut rig, 1));
        for seat in 1..=5 {
            rig.hear(seat, rig.accept(seat, &batch, 1)).unwrap();
        }
        assert!(accepted > 0);
        assert_eq!(
            [MessageKind::Accept, MessageKind::Hold].map(|it| awaited_by(&rig, it)),
            [0; 2]
        );
        let stamped = store_more(&mut rig, 2);
        let (items, base) = (vec![rig.item(batch.header.descriptors[0])], None);
        rig.hear(1, Message::Fetch { items, base }).unwrap();
        assert_eq!(awaited_by(&rig, MessageKind::Certificate), 0);

        let id = find!(rig.sent(1), Message::Hold(it) => id_of(&it)).unwrap();
        if has_voted {
            rig.wait_for_cut();
        }
        for seat in 1..=5 {
            rig.hear(seat, rig.stamp(seat, id, rig.round().next()))
                .unwrap();
        }
        let expected = if has_voted {
            stores(&rig.actions)
        } else {
            stamped
        };
        assert_eq!(awaited_by_receipt(&rig), expected);
    }
}

#[test]
fn a_stamp_waits_for_its_certificate_and_so_does_the_refusal_of_a_lower_revision() {
    let mut rig = unanswered(2);
    rig.hold(&rig.certificate(rig.revision(0, 3)))
        .unwrap()
        .unwrap();
    assert_eq!(
        awaited_by(&rig, MessageKind::Stamp),
        stores_through_marker(&rig)
    );
    rig.post([&rig.revision(0, 2)]);
    let is_refusal = |it: &&Action| matches!(it, Action::Reply { result: Err(_), .. });
    let refusal = rig.actions.iter().rfind(is_refusal).unwrap();
    assert_eq!(refusal.passes(), 0);
}

#[test]
fn a_stamp_that_was_held_back_and_a_backing_wait_for_their_certificate() {
    let mut rig = unanswered(2);
    rig.script(1..=8, |peer| peer.stamps = false);
    let (nonce, tenure, is_lost) = (1, None, true);
    rig.hear(
        8,
        Message::CatchUp {
            nonce,
            tenure,
            is_lost,
        },
    )
    .unwrap();
    assert_eq!(rig.hold(&rig.certificate(rig.revision(0, 2))), Ok(None));
    store_more(&mut rig, 1);
    let question = find!(rig.sent(1), Message::AskBacking(it) => it).unwrap();
    rig.hear(1, Message::AskBacking(question)).unwrap();
    for seat in 1..=5 {
        let from = rig.round().next();
        rig.hear(seat, Message::Backing { question, from }).unwrap();
    }
    assert_eq!(awaited_by(&rig, MessageKind::AskBacking), 0);
    for kind in [MessageKind::Backing, MessageKind::Stamp] {
        assert_eq!(awaited_by(&rig, kind), stores_through_marker(&rig));
    }
}

#[test]
fn a_copy_waits_for_another_origin_once_a_batch_has_been_slow() {
    for (took_ms, batches) in [(1400, 1), (1600, 0)] {
        let mut rig = unanswered(2);
        rig.post([&rig.revision(0, 2)]);
        let (batch, copy) = (rig.batches().remove(0), rig.revision(1, 2));
        rig.wait(millis(took_ms));
        for seat in 1..=5 {
            rig.hear(seat, rig.accept(seat, &batch, 1)).unwrap();
        }
        assert!(rig.accepts(&copy));
        rig.post([&copy]);
        assert_eq!(rig.batches().len(), batches);
    }
}

#[test]
fn a_copy_waits_for_no_origin_whose_certificate_it_has_stamped() {
    let mut rig = unanswered(2);
    rig.post([&rig.revision(0, 2)]);
    let (batch, copy) = (rig.batches().remove(0), rig.revision(1, 2));
    rig.wait(millis(1600));
    for seat in 1..=5 {
        rig.hear(seat, rig.accept(seat, &batch, 1)).unwrap();
    }
    assert!(rig.accepts(&copy));
    rig.hold(&rig.certificate(copy.clone())).unwrap().unwrap();
    rig.post([&copy]);
    assert_eq!(rig.batches().len(), 1);
}
