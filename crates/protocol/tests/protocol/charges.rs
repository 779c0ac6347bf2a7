//! What accepted uploads cost their prefix: by origin, on a repeat, and after a restart.

use lanternway_format::{Seat, SignedDescriptor, Standing};
use lanternway_protocol::{Action, StoragePlace::Disk, UploadError};

use crate::{
    admission::{NEWCOMER_BYTES, set},
    rig::*,
};

/// An authority whose /24 of relays may add this many newcomers to a delta, and earns this many
/// bytes back with each document.
fn limited(newcomers: u32, rate_bytes: u32) -> Rig {
    Rig::with(|body| {
        list(body, [0]);
        set(body, "narrow-burst-bytes", newcomers * NEWCOMER_BYTES);
        set(body, "narrow-rate-bytes", rate_bytes);
    })
}

fn accepts(rig: &mut Rig, origin: u8, descriptor: &SignedDescriptor) -> bool {
    let mut batch = rig.batch(std::slice::from_ref(descriptor));
    batch.header.origin = Seat(origin);
    rig.offer(&batch).unwrap() == 1
}

fn accepts_relay(rig: &mut Rig, origin: u8, relay: u32) -> bool {
    accepts(rig, origin, &rig.relay(relay))
}

#[test]
fn only_the_certificate_of_that_very_upload_frees_its_origins_share() {
    // A sixth of this is just short of two newcomers.
    let mut rig = limited(11, 1);
    let (relay, twin) = (
        rig.relay(1),
        rig.profile(1, |profile| profile.probe_port = Some(1)),
    );
    assert!(accepts(&mut rig, 1, &relay));
    for (certified, is_free) in [(twin, false), (relay, true)] {
        rig.hold(&rig.certificate(certified)).unwrap();
        assert_eq!(accepts_relay(&mut rig, 1, 2), is_free);
    }
}

#[test]
fn a_change_that_costs_its_prefix_nothing_needs_no_share_and_no_record() {
    let mut rig = limited(1, 1);
    assert!(accepts_relay(&mut rig, 1, 1));
    let leaving = rig.profile(0, |profile| {
        (profile.revision, profile.standing) = (2, Standing::Leaving)
    });
    assert!(accepts(&mut rig, 1, &leaving));
    assert_eq!(rig.records(Disk, "charge-"), 1);
}

#[test]
fn a_charge_is_stored_before_the_acceptance_and_kept_while_a_certificate_could_live() {
    let mut rig = limited(1, NEWCOMER_BYTES);
    assert!(accepts_relay(&mut rig, 1, 1));
    assert!(matches!(
        rig.actions[..],
        [.., Action::Store { .. }, Action::Send { .. }]
    ));
    rig.pass(3 + 12);
    rig.restart();
    assert!(!accepts_relay(&mut rig, 2, 2));
    rig.pass(1);
    assert_eq!(rig.records(Disk, "charge-"), 0);
    assert!(accepts_relay(&mut rig, 2, 2));
}

#[test]
fn the_revisions_that_relays_sign_in_an_outage_hold_the_room_of_one_each() {
    let mut rig = limited(12, 12 * NEWCOMER_BYTES);
    for (revision, relay) in (1..=6).flat_map(|revision| [(revision, 1), (revision, 2)]) {
        let descriptor = rig.revision(relay, revision);
        assert!(accepts(&mut rig, revision as u8, &descriptor));
    }
    assert!(!accepts_relay(&mut rig, 7, 3));
    rig.pass(1);
    let others = (3..20).filter(|relay| accepts_relay(&mut rig, 1 + *relay as u8 % 8, *relay));
    assert_eq!(others.count(), 10);
}

#[test]
fn a_paid_repeat_by_another_origin_needs_room_in_that_origins_share() {
    let mut rig = limited(6, 1);
    let relay = rig.relay(1);
    assert!(accepts(&mut rig, 1, &relay) && accepts_relay(&mut rig, 2, 2));
    for (origin, is_taken) in [(2, false), (1, true), (3, true)] {
        rig.pass(4);
        assert_eq!(accepts(&mut rig, origin, &relay), is_taken);
    }
}

#[test]
fn an_origin_refuses_a_relay_only_once_its_peers_have_counted_what_fills_the_budget() {
    let mut rig = limited(2, 1);
    rig.script(1..=8, |peer| peer.accepts = false);
    let tickets = rig.post(&rig.relays([1, 2]));
    rig.wait(millis(1000));
    assert!(rig.world.replies.is_empty());
    let batch = rig.batches().remove(0);
    for seat in 1..=5 {
        rig.hear(seat, rig.accept(seat, &batch, 1)).unwrap();
    }
    rig.wait(millis(20));
    assert!(rig.world.replies[&tickets[0]].is_ok());
    let refusal = &rig.world.replies[&tickets[1]];
    assert!(matches!(refusal, Err(UploadError::Budget { .. })));
}
