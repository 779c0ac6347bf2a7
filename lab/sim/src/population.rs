//! The relays of a script's run, and the document that it starts from.

use std::{
    cell::RefCell,
    collections::HashMap,
    net::{Ipv4Addr, SocketAddrV4},
    sync::LazyLock,
};

use lanternway_format::{Descriptor, Profile, PublicKey, SecretKey, Timestamp, testing};

use crate::Plan;

/// The first listed relays are honest. The adversary has the others' keys.
pub(super) const HONEST: u32 = 32;

pub(super) const MAX_LISTED: u32 = 8000;

/// A relay at this port answers no probe once it is listed.
pub(crate) const GONE_PORT: u16 = 9002;

/// Making a key takes longer than all else that an upload costs a run, so keys are made once.
pub(crate) static LISTED: LazyLock<Vec<(SecretKey, Descriptor)>> = LazyLock::new(|| {
    let relay = |number: u32| {
        // Each has a /16 to itself.
        let ip = Ipv4Addr::new(128 + (number % 90) as u8, (number / 90) as u8, 0, 100);
        describe(
            testing::key("listed", number.into()),
            SocketAddrV4::new(ip, 9001),
        )
    };
    (0..MAX_LISTED).map(relay).collect()
});

static PROFILES: LazyLock<HashMap<PublicKey, &Profile>> = LazyLock::new(|| {
    let profiles = LISTED.iter().map(|(_, descriptor)| &descriptor.profile);
    profiles
        .map(|profile| (profile.identity, profile))
        .collect()
});

/// Newcomers' keys repeat after this many.
const MAX_NEWCOMERS: u32 = 1 << 17;

thread_local! {
    static NEWCOMERS: RefCell<HashMap<u32, SecretKey>> = RefCell::default();
}

/// How many relays a plan's first document lists.
pub(crate) fn count(plan: &Plan) -> u32 {
    (plan.script.as_ref()).map_or(0, |script| script.relays.clamp(2 * HONEST, MAX_LISTED))
}

/// The profile with which a relay is listed at the start.
pub(crate) fn first_profile(identity: &PublicKey) -> Option<&'static Profile> {
    PROFILES.get(identity).copied()
}

pub(super) fn listed(number: u32, published: Timestamp) -> (&'static SecretKey, Descriptor) {
    let (key, descriptor) = &LISTED[number as usize];
    (
        key,
        Descriptor {
            published,
            ..descriptor.clone()
        },
    )
}

pub(super) fn newcomer(
    number: u32,
    address: SocketAddrV4,
    published: Timestamp,
) -> (SecretKey, Descriptor) {
    let number = number % MAX_NEWCOMERS;
    let make = || testing::key("newcomer", number.into());
    let key = NEWCOMERS.with_borrow_mut(|keys| keys.entry(number).or_insert_with(make).clone());
    let (key, descriptor) = describe(key, address);
    (
        key,
        Descriptor {
            published,
            ..descriptor
        },
    )
}

fn describe(key: SecretKey, address: SocketAddrV4) -> (SecretKey, Descriptor) {
    static TEMPLATE: LazyLock<Descriptor> = LazyLock::new(|| testing::descriptor(0, Timestamp(0)));
    let mut descriptor = TEMPLATE.clone();
    let profile = &mut descriptor.profile;
    (profile.identity, profile.onion_key) = (key.public(), key.public());
    profile.ipv4 = Some(address);
    (key, descriptor)
}
