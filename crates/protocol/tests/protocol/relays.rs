//! Relays' uploads, as the tests of nine authorities make them.

use lanternway_format::{
    Body, Profile, SignedDescriptor, Standing, admission::MAX_DATE_ERROR, testing,
};

use crate::{admission::set, rig::*};

pub const ALL: &[usize] = &[0, 1, 2, 3, 4, 5, 6, 7, 8];

pub fn descriptor(nine: &Nine, relay: u32, edit: impl FnOnce(&mut Profile)) -> SignedDescriptor {
    let mut descriptor = testing::descriptor(relay, nine.time());
    edit(&mut descriptor.profile);
    descriptor.profile.revision = nth(descriptor.profile.revision);
    descriptor.sign(&nine.net.network, &testing::key("relay", relay.into()))
}

pub fn retirement(nine: &Nine, relay: u32) -> SignedDescriptor {
    descriptor(nine, relay, |it| it.standing = Standing::Retired)
}

pub fn is_retired(nine: &Nine, host: usize, relay: u32) -> bool {
    (nine.newest(host).body().retired).contains_key(&testing::entry(relay).id())
}

pub fn in_production(body: &mut Body) {
    list(body, [0, 1]);
    set(body, "production-rules", 1);
}

/// Its date is about to be too old. So its origin admits it, and by the time that it reaches the peers they don't.
pub fn nearly_stale(nine: &Nine, relay: u32, edit: impl FnOnce(&mut Profile)) -> SignedDescriptor {
    let mut descriptor = first_upload(relay, nine.time() - MAX_DATE_ERROR + millis(10));
    edit(&mut descriptor.profile);
    descriptor.sign(&nine.net.network, &testing::key("relay", relay.into()))
}

pub fn after_a_document() -> Nine {
    let mut nine = Nine::with(in_production);
    nine.wait_for_document();
    nine
}
