//! The bounds that take thousands of uploads to reach.

use bytes::Bytes;
use lanternway_format::{Body, PublicKey, Seat, SignedDescriptor, Standing, testing};
use lanternway_protocol::{Offence, UploadError, message::Batch};

use crate::rig::*;

/// A batch of seat 1 with this many things that are no descriptors.
fn junk(rig: &Rig, first: usize, count: usize) -> Batch {
    let mut batch = rig.batch(&[]);
    batch.descriptors = vec![Bytes::new(); count];
    batch.header.descriptors = (first..first + count).map(digest).collect();
    batch
}

fn fill(body: &mut Body, entries: usize) {
    body.entries = vec![testing::entry(0); entries];
    for (number, entry) in body.entries.iter_mut().enumerate() {
        entry.profile.identity = PublicKey(digest(number).0);
    }
    body.entries.sort_by_cached_key(|entry| entry.id());
}

#[test]
pub fn an_origin_passes_on_32768_descriptors_between_documents_or_four_for_each_entry() {
    for (entries, quota) in [(0, 32_768), (8208, 32_832)] {
        let mut rig = Rig::with(|body| fill(body, entries));
        let (full, mut one) = (junk(&rig, 0, 64), junk(&rig, quota, 1));
        assert!((0..quota / 64).all(|at| rig.offer(&junk(&rig, 64 * at, 64)).is_ok()));
        assert_eq!(rig.offer(&junk(&rig, 7, 64)), Ok(0), "each counts once");
        assert_eq!(rig.offer(&one), Err(Offence::PastQuota));
        one.header.origin = Seat(2);
        assert_eq!(rig.offer(&one), Ok(0));
        rig.publish(|body| body.entries.clear());
        assert_eq!(rig.offer(&full), Ok(0));
    }
}

#[test]
fn an_origin_has_16384_descriptors_waiting_for_probes_at_a_peer() {
    let mut rig = Rig::new();
    rig.world.are_relays_up = None;
    let slow = rig.relay(0);
    for number in 0..16_383 / 43 {
        let mut batch = rig.batch(&vec![slow.clone(); 44]);
        batch.header.descriptors[43] = digest(number);
        rig.offer(&batch).unwrap();
    }
    let probes = |rig: &mut Rig, relay| {
        rig.offer(&rig.batch(&rig.relays([relay]))).unwrap();
        rig.probes()
    };
    assert_eq!([1, 2].map(|relay| probes(&mut rig, relay)), [1, 0]);
    rig.answer_probe(&rig.relay(1), false);
    assert_eq!([3, 4].map(|relay| probes(&mut rig, relay)), [1, 0]);
}

/// The same profile under another date, and so with another digest.
fn redated(rig: &Rig, relay: u32, standing: Standing, early_ms: u64) -> SignedDescriptor {
    rig.descriptor(relay, |it| {
        (it.published, it.profile.standing) = (it.published - millis(early_ms), standing)
    })
}

#[test]
fn a_key_says_again_what_is_listed_in_16_descriptors_between_documents() {
    for standing in [Standing::Active, Standing::Retired] {
        let mut rig = Rig::with(|body| {
            list(body, [1]);
            if standing == Standing::Retired {
                body.retired.insert(body.entries[0].id(), 1);
            }
        });
        let all: Vec<_> = (0..17).map(|ms| redated(&rig, 1, standing, ms)).collect();
        assert!(all[..16].iter().all(|each| rig.upload(each).is_ok()));
        assert_eq!(rig.upload(&all[16]).err(), Some(UploadError::TooOften));
        assert!(rig.upload(&all[0]).is_ok(), "the same bytes count once");
        rig.pass(1);
        assert!(rig.upload(&all[16]).is_ok());
    }
}

/// As when all agents restart. In a longer list nine origins must have room for all between them.
#[test]
#[ignore = "long"]
fn one_origin_takes_what_is_listed_again_from_all_of_8000_relays_or_a_seventh_of_63000() {
    for (listed, uploads) in [(8000, 8000), (63_000, 9000)] {
        let mut rig = Rig::with(|body| list(body, 0..listed));
        rig.post(&rig.relays(0..uploads));
        rig.wait(millis(5000));
        let receipts = rig.world.replies.values().filter(|reply| reply.is_ok());
        assert_eq!(receipts.count(), uploads as usize);
    }
}
