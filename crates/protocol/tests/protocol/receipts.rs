//! An origin's way from an admitted upload to its receipt.

use lanternway_format::{EndorsementError, Epoch, Period};
use lanternway_protocol::{
    Action, Message, Offence, UploadError,
    message::{Batch, Certificate},
};

use crate::rig::*;

const NEXT: Period = Period(START + 1);

/// An origin whose peers do nothing by themselves, and the batch of this many relays that it sent.
fn offering(relays: u32) -> (Rig, Batch) {
    let mut rig = Rig::new();
    rig.script(1..=8, |peer| (peer.accepts, peer.stamps) = (false, false));
    rig.post(&rig.relays(0..relays));
    let batch = rig.batches().remove(0);
    (rig, batch)
}

fn hear_acceptances(rig: &mut Rig, seats: impl IntoIterator<Item = u8>, batch: &Batch, mask: u64) {
    for seat in seats {
        rig.hear(seat, rig.accept(seat, batch, mask)).unwrap();
    }
}

fn certificates(rig: &Rig) -> Vec<Certificate> {
    let held = |message| find!([message], Message::Hold(certificate) => certificate);
    rig.sent(8).into_iter().filter_map(held).collect()
}

fn hear_stamps(rig: &mut Rig, seats: impl IntoIterator<Item = u8>, from: Period) {
    let id = id_of(certificates(rig).last().unwrap());
    for seat in seats {
        rig.hear(seat, rig.stamp(seat, id, from)).unwrap();
    }
}

#[test]
fn a_receipt_names_the_next_period_that_the_origin_votes_in() {
    let mut rig = Rig::new();
    for (relay, period) in [(1, NEXT), (2, NEXT.next())] {
        let relay = rig.relay(relay);
        let receipt = rig.upload(&relay).unwrap();
        assert_eq!(receipt.verify(&rig.trust, relay.digest()), Ok(period));
        assert_eq!(receipt.stamps.len(), 6);
        rig.wait_for_cut();
    }
}

#[test]
fn six_acceptances_certify_an_upload_and_six_stamps_acknowledge_it() {
    let (mut rig, batch) = offering(1);
    hear_acceptances(&mut rig, [1, 2, 3, 4, 4], &batch, 1);
    rig.wait(GRACE);
    assert_eq!(certificates(&rig), []);
    hear_acceptances(&mut rig, [5], &batch, 1);
    hear_stamps(&mut rig, [1, 2, 3, 4, 4], NEXT);
    assert!(rig.world.replies.is_empty());
    hear_stamps(&mut rig, [5], NEXT);
    assert!(rig.world.replies[&1].is_ok());
}

#[test]
fn relays_that_answer_probes_one_by_one_draw_six_certificates_and_each_is_in_one() {
    let (mut rig, batch) = offering(64);
    rig.script(1..=8, |peer| peer.stamps = true);
    for answered in 1..=64 {
        hear_acceptances(&mut rig, 1..=5, &batch, u64::MAX >> (64 - answered));
        rig.wait(millis(75));
    }
    let all = certificates(&rig);
    let slots = all.iter().flat_map(|it| &it.batch.descriptors);
    assert_eq!((all.len(), count!(slots, it if !it.is_empty())), (6, 64));
    assert_eq!(rig.world.replies.values().flatten().count(), 64);
}

#[test]
fn stamps_for_a_later_period_count_only_once_the_origin_has_voted() {
    let mut rig = Rig::new();
    rig.wait_until(rig.next_cut() - RESEND);
    rig.script(1..=8, |peer| peer.stamps = false);
    let relay = rig.relay(0);
    rig.post([&relay]);
    hear_stamps(&mut rig, 1..=3, NEXT.next());
    hear_stamps(&mut rig, 4..=7, NEXT);
    rig.assert_after(RESEND, |rig| !rig.world.replies.is_empty());
    let receipt = rig.world.replies[&1].as_ref().unwrap();
    assert_eq!(receipt.verify(&rig.trust, relay.digest()), Ok(NEXT.next()));
    assert_eq!(
        count!(&receipt.stamps, stamp if stamp.from == NEXT),
        5,
        "the smallest are chosen"
    );
}

/// Its peers' clocks are ahead, so all its stamps are there before its own cut.
#[test]
fn a_receipt_that_waits_for_the_origins_vote_leaves_after_that_is_stored_and_sent() {
    let mut rig = Rig::new();
    rig.wait_until(rig.next_cut() - millis(30));
    rig.script(1..=8, |peer| peer.stamps = false);
    rig.post(&rig.relays([0]));
    hear_stamps(&mut rig, 1..=8, NEXT.next());
    rig.forget();
    rig.assert_after(millis(30), |rig| !rig.world.replies.is_empty());
    let step = |action: &Action| match action {
        Action::Store { key, .. } if key == "vote" => Some("stored"),
        Action::Send { bytes, .. } => find!(Message::decode(bytes), Message::Vote(_) => "sent"),
        Action::Reply { .. } => Some("acknowledged"),
        _ => None,
    };
    let mut steps = Vec::from_iter(rig.actions.iter().filter_map(step));
    steps.dedup();
    assert_eq!(steps, ["stored", "sent", "acknowledged"]);
}

#[test]
pub fn an_acceptance_covers_only_what_the_batch_holds() {
    let (mut rig, batch) = offering(2);
    assert_eq!(
        rig.hear(1, rig.accept(1, &batch, 0b111)),
        Err(Offence::AcceptsBeyondBatch)
    );
    assert_eq!(rig.hear(1, rig.accept(1, &batch, 0b11)), Ok(()));
}

#[test]
fn an_acceptance_and_a_stamp_need_their_seats_signature() {
    let (mut rig, batch) = offering(2);
    let refusal = Err(EndorsementError::Bad(name(1)).into());
    let (digest, mut acceptance) = (batch.header.digest(), rig.acceptance(1, &batch, 1));
    acceptance.mask = 0b11;
    assert_eq!(
        rig.hear(
            1,
            Message::Accept {
                batch: digest,
                acceptance
            }
        ),
        refusal
    );
    hear_acceptances(&mut rig, 1..=5, &batch, 0b11);
    let mut forged = rig.stamp(1, id_of(&certificates(&rig)[0]), NEXT.next());
    find!([&mut forged], Message::Stamp { stamp, .. } => stamp)
        .unwrap()
        .from = NEXT;
    assert_eq!(rig.hear(1, forged), refusal);
}

#[test]
fn a_peer_can_not_take_back_an_acceptance_or_a_stamp() {
    let (mut rig, batch) = offering(2);
    for mask in [0b01, 0b11, 0b10] {
        hear_acceptances(&mut rig, [1], &batch, mask);
    }
    hear_acceptances(&mut rig, 2..=5, &batch, 0b11);
    hear_stamps(&mut rig, [1], NEXT);
    hear_stamps(&mut rig, [1], NEXT.next());
    hear_stamps(&mut rig, 2..=5, NEXT);
    assert_eq!(rig.world.replies.values().flatten().count(), 2);
}

#[test]
fn certified_uploads_wait_100_ms_for_the_rest_of_their_batch() {
    let (mut rig, batch) = offering(2);
    hear_acceptances(&mut rig, 1..=5, &batch, 0b10);
    rig.assert_after(millis(100), |rig| !certificates(rig).is_empty());
    hear_stamps(&mut rig, 1..=5, NEXT);
    assert_eq!(Vec::from_iter(rig.world.replies.keys()), [&2]);
    hear_acceptances(&mut rig, [6], &batch, 0b10);
    rig.wait(GRACE);
    assert_eq!(certificates(&rig).len(), 1);
    hear_acceptances(&mut rig, 1..=5, &batch, 0b11);
    hear_stamps(&mut rig, 1..=5, NEXT);
    assert!(
        rig.world.replies[&1]
            .as_ref()
            .unwrap()
            .covers(batch.header.descriptors[0])
    );
}

#[test]
fn it_asks_again_only_those_who_have_not_answered_and_ever_less_often() {
    let (mut rig, batch) = offering(2);
    hear_acceptances(&mut rig, [1], &batch, 0b11);
    hear_acceptances(&mut rig, [2], &batch, 0b01);
    let offers = |rig: &Rig| [1, 2, 3].map(|seat| count!(rig.sent(seat), Message::Admit(_)));
    rig.assert_after(millis(1500), |rig| offers(rig) == [1, 2, 2]);
    hear_acceptances(&mut rig, 2..=5, &batch, 0b11);
    hear_stamps(&mut rig, [1], NEXT);
    let holds = |rig: &Rig| [1, 2].map(|seat| count!(rig.sent(seat), Message::Hold(_)));
    rig.assert_after(millis(1500), |rig| holds(rig) == [1, 2]);
    rig.assert_after(millis(3000), |rig| holds(rig) == [1, 3]);
    assert_eq!(count!(rig.sent(8), Message::Admit(_)), 2);
}

#[test]
fn without_a_quorum_an_upload_is_refused_after_ten_seconds() {
    let (mut rig, _) = offering(1);
    rig.assert_after(millis(10_000), |rig| !rig.world.replies.is_empty());
    assert_eq!(rig.world.replies[&1], Err(UploadError::NoQuorum));
}

#[test]
fn a_repeated_upload_costs_the_peers_nothing_until_two_documents_later() {
    let mut rig = Rig::new();
    let relay = rig.relay(1);
    rig.post([&relay, &relay]);
    assert_eq!(rig.batches()[0].descriptors.len(), 1);
    let first = rig.world.replies[&1].clone();
    assert_eq!((first.is_ok(), &rig.world.replies[&2]), (true, &first));
    for is_same in [true, true, false] {
        assert_eq!(rig.upload(&relay) == first, is_same);
        rig.pass(1);
    }
}

fn sizes(rig: &Rig) -> Vec<usize> {
    let mut batches = rig.batches();
    batches.sort_by_key(|batch| batch.header.digest());
    batches.dedup();
    let mut sizes: Vec<_> = batches
        .iter()
        .map(|batch| batch.descriptors.len())
        .collect();
    sizes.sort_unstable();
    sizes
}

#[test]
fn full_batches_go_at_once_and_others_50_ms_apart_for_each_under_way() {
    let (mut rig, _) = offering(2 * 64 + 63);
    assert_eq!(sizes(&rig), [64, 64]);
    rig.assert_after(millis(100), |rig| sizes(rig) == [63, 64, 64]);
}

#[test]
fn uploads_under_way_at_a_handover_start_again_in_the_new_committee() {
    let mut rig = Rig::voting();
    rig.script(1..=8, |peer| peer.accepts = false);
    rig.post(&rig.relays([1]));
    rig.script(1..=8, |peer| peer.accepts = true);
    rig.publish_handover();
    rig.wait(GRACE);
    assert_eq!(
        rig.world.replies[&1].as_ref().unwrap().batch.epoch,
        Epoch(1)
    );
}
