//! A hand-over's steps: approved, named, confirmed, released and started.

pub mod approvals;
pub mod confirmations;
mod cut_off;
mod new_committee;
mod partings;
mod releases;

use std::ops::RangeInclusive;

use lanternway_format::{Epoch, Handover, NextHandover, Period, RankedHandover, Seat};
use lanternway_protocol::{
    Action, Claim, Input, Message, Offence, Signed,
    Topic::{self, Confirmation, Release},
};

use crate::{rig::*, rounds::ROUND};

pub fn claims(
    rig: &Rig,
    topic: Topic,
    handover: &Handover,
    seats: RangeInclusive<u8>,
    period: u64,
) -> Vec<Signed> {
    let claim = Claim {
        period: Period(period),
        ..rig.claim(topic, handover.digest())
    };
    seats.map(|seat| rig.sign(seat, claim)).collect()
}

pub fn hear(
    rig: &mut Rig,
    handover: &Handover,
    confirmations: Vec<Signed>,
    releases: Vec<Signed>,
) -> Result<(), Offence> {
    let handover = handover.clone();
    rig.hear(
        1,
        Message::Handover {
            handover,
            confirmations,
            releases,
        },
    )
}

pub fn hear_confirmations(rig: &mut Rig, handover: &Handover, seats: RangeInclusive<u8>) {
    hear(
        rig,
        handover,
        claims(rig, Confirmation, handover, seats, ROUND),
        vec![],
    )
    .unwrap();
}

pub fn hear_releases(rig: &mut Rig, handover: &Handover, seats: RangeInclusive<u8>, period: u64) {
    hear(
        rig,
        handover,
        vec![],
        claims(rig, Release, handover, seats, period),
    )
    .unwrap();
}

/// Its own latest confirmation or release, as its peers heard it.
pub fn own(rig: &Rig, topic: Topic) -> Option<Claim> {
    let signed = |message| find!([message], Message::Handover { confirmations, releases, .. } => [confirmations, releases].concat());
    let mut all = rig.sent(1).into_iter().filter_map(signed).flatten();
    let own = all.rfind(|signed| signed.seat() == Seat(0) && signed.claim.topic == topic);
    own.map(|signed| signed.claim)
}

pub fn released(rig: &Rig) -> Option<u64> {
    own(rig, Release).map(|claim| claim.period.0)
}

pub fn publish_naming(rig: &mut Rig, handover: &Handover) {
    rig.publish(|body| {
        let (named_in, handover) = (body.period, handover.clone());
        body.next_handover = Some(NextHandover { named_in, handover });
    });
}

pub fn install(rig: &mut Rig, ranked: &RankedHandover) -> Result<(), Offence> {
    rig.give(Input::Handover(ranked.clone()))
}

/// The epoch of the last committee that it has told its driver to keep links to.
pub fn linked(rig: &Rig) -> Option<Epoch> {
    find!(rig.actions.iter().rev(), Action::Peers { trust, .. } => trust.committee().epoch())
}

/// An authority that has just pledged, this long before the next cut, for a hand-over from [`ROUND`].
pub fn pledged(early: std::time::Duration) -> (Rig, Handover) {
    let mut rig = Rig::new();
    rig.wait_until(rig.next_cut() - early);
    let handover = rig.handover(ROUND, 0).handover;
    hear_confirmations(&mut rig, &handover, 1..=5);
    (rig, handover)
}
