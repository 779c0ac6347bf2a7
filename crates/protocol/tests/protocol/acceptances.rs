//! What the authority accepts of the batches that its peers pass on.

use bytes::Bytes;
use lanternway_format::{Epoch, Height, Period, Seat, testing, work::Work};
use lanternway_protocol::{CertificateError, Message, Offence};

use crate::rig::*;

#[test]
fn its_acceptance_counts_towards_a_certificate() {
    let mut rig = Rig::new();
    let batch = rig.batch(&rig.relays(1..=2));
    assert_eq!(rig.offer(&batch), Ok(0b11));
    let own = find!(rig.sent(1), Message::Accept { acceptance, .. } => acceptance);
    assert_eq!(own, Some(rig.acceptance(0, &batch, 0b11)));
}

#[test]
pub fn a_batch_is_taken_only_from_its_origin() {
    let mut rig = Rig::new();
    let batch = rig.batch(&rig.relays([1]));
    assert_eq!(
        rig.hear(2, Message::Admit(batch.clone())),
        Err(Offence::OtherOrigin(Seat(1)))
    );
    assert_eq!(rig.probes(), 0);
    assert_eq!(rig.offer(&batch), Ok(1));
}

#[test]
fn a_batch_has_at_most_64_descriptors_of_2048_bytes_and_a_digest_for_each() {
    let mut rig = Rig::new();
    let refusal = Err(CertificateError::Shape.into());
    let relays = rig.relays(0..65);
    assert_eq!(rig.offer(&rig.batch(&relays)), refusal);
    assert_eq!(rig.offer(&rig.batch(&relays[..64])), Ok(u64::MAX));
    let mut batch = rig.batch(&relays[..2]);
    batch.descriptors[1] = vec![0; 2049].into();
    assert_eq!(rig.offer(&batch), refusal);
    batch.descriptors[1] = vec![0; 2048].into();
    assert_eq!(rig.offer(&batch), Ok(1));
    batch.descriptors.pop();
    assert_eq!(rig.offer(&batch), refusal);
}

#[test]
fn a_batch_is_at_most_three_documents_and_three_periods_from_our_own() {
    for (off, mask) in [(-4, 0), (-3, 1), (3, 1), (4, 0)] {
        let mut rig = Rig::new();
        let mut batches = [1, 2].map(|relay| rig.batch(&rig.relays([relay])));
        batches[0].header.height = Height(START.strict_add_signed(off));
        batches[1].header.period = Period((START + 1).strict_add_signed(off));
        assert_eq!(batches.map(|batch| rig.offer(&batch)), [Ok(mask), Ok(mask)]);
    }
}

#[test]
fn a_batch_of_another_epoch_is_dropped() {
    let mut rig = Rig::new();
    let mut batch = rig.batch(&rig.relays([1]));
    batch.header.epoch = Epoch(1);
    assert_eq!(rig.offer(&batch), Ok(0));
}

#[test]
fn relays_that_need_no_probe_are_accepted_wherever_they_stand_in_a_batch() {
    let mut rig = Rig::with(|body| list(body, 1..=2));
    rig.world.are_relays_up = None;
    assert_eq!(rig.offer(&rig.batch(&rig.relays(0..=2))), Ok(0b110));
}

#[test]
fn one_bad_descriptor_does_not_spoil_its_batch() {
    let mut rig = Rig::new();
    let mut relays = rig.relays(0..6);
    relays[1] = (relays[1].descriptor().clone()).sign(&rig.net.network, &testing::key("thief", 0));
    rig.operator
        .desk()
        .rejected
        .push(relays[2].profile().identity);
    let mut batch = rig.batch(&relays);
    batch.header.descriptors[3] = digest(1);
    batch.descriptors[4] = Bytes::new();
    assert_eq!(rig.offer(&batch), Ok(0b10_0001));
}

#[test]
fn it_tells_an_origin_when_it_accepts_nothing_of_a_batch() {
    let mut rig = Rig::new();
    rig.world.are_relays_up = Some(false);
    rig.offer(&rig.batch(&rig.relays([1]))).unwrap();
    rig.wait(RESEND);
    assert_eq!(
        (
            rig.probes(),
            count!(rig.sent(1), Message::Accept { acceptance, .. } if acceptance.mask == 0)
        ),
        (1, 1)
    );
}

#[test]
fn a_descriptors_signature_is_checked_once_however_many_origins_pass_it_on() {
    let mut rig = Rig::with(|body| list(body, 0..32));
    let mut batch = rig.batch(&rig.relays(0..64));
    let checks = || Work::Check.done() + Work::BatchedCheck.done();
    let before = checks();
    for origin in (1..=8).chain(1..=8) {
        batch.header.origin = Seat(origin);
        assert_eq!(rig.offer(&batch), Ok(u64::MAX));
    }
    assert_eq!(checks() - before, 64);
}

#[test]
fn a_slow_probe_holds_up_the_rest_of_its_batch_for_250_ms_at_most() {
    let mut rig = Rig::with(|body| list(body, [0]));
    rig.world.are_relays_up = None;
    let relays = [rig.revision(0, 2), rig.relay(1), rig.relay(2), rig.relay(3)];
    let batch = rig.batch(&relays);
    assert_eq!(rig.offer(&batch), Ok(0b0001));
    rig.answer_probe(&relays[2], true);
    rig.wait(millis(100));
    rig.answer_probe(&relays[1], true);
    rig.assert_after(millis(150), |rig| rig.accepted(&batch) == 0b0111);
    rig.answer_probe(&relays[3], true);
    assert_eq!(rig.accepted(&batch), 0b1111);
}

#[test]
fn a_repeated_batch_is_answered_again_and_probed_once() {
    let mut rig = Rig::with(|body| list(body, [0]));
    rig.world.are_relays_up = None;
    let batch = rig.batch(&[rig.revision(0, 2), rig.relay(1)]);
    for probes in [1, 0] {
        assert_eq!((rig.offer(&batch), rig.probes()), (Ok(1), probes));
    }
}

#[test]
fn a_relay_that_is_rejected_while_it_is_probed_is_not_accepted() {
    let mut rig = Rig::new();
    rig.world.are_relays_up = None;
    let relays = rig.relays([1]);
    let batch = rig.batch(&relays);
    rig.offer(&batch).unwrap();
    rig.operator
        .desk()
        .rejected
        .push(relays[0].profile().identity);
    rig.answer_probe(&relays[0], true);
    assert_eq!(rig.accepted(&batch), 0);
}

/// The driver shares its time among senders by what their inputs take, and a tick is charged to nobody.
#[test]
fn a_flood_of_batches_that_need_no_probe_leaves_nothing_for_the_tick_to_sign() {
    let mut rig = Rig::with(|body| list(body, [1]));
    let batch = rig.batch(&rig.relays([1]));
    rig.offer(&batch).unwrap();
    rig.forget();
    for lead in 1..=3 {
        let mut batch = batch.clone();
        batch.header.height = Height(START + lead);
        rig.give_alone(rig.message(1, &Message::Admit(batch)));
    }
    let answers = |rig: &Rig| count!(rig.sent(1), Message::Accept { .. });
    assert_eq!(answers(&rig), 3);
    rig.give_all([]);
    assert_eq!(answers(&rig), 3);
}
