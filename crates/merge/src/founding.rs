//! When a new network's founding window begins to close.

use std::collections::BTreeSet;

use lanternway_format::{
    Body, Height, Network,
    admission::{
        Prefix, Width,
        params::{FOUNDING_DOCUMENTS, FOUNDING_RANGES, FOUNDING_WAIT_DOCUMENTS, Rules},
    },
};

use crate::Version;

/// The height from which the founding's last documents are counted. While the window waits for more relays,
/// it is the height still to come at which that wait runs out.
pub(crate) fn height(
    version: Version,
    network: &Network,
    old: &Body,
    body: &Body,
) -> Option<Height> {
    let [before, rules] = [old, body].map(|it| Rules::after(network, Some(it)));
    let mut start = old.founding().or_else(|| body.founding())?;
    if version >= Version::V5 {
        if old.founding().is_none() {
            start = start.after(FOUNDING_WAIT_DOCUMENTS);
        }
        if start > body.height && !waits(&rules, body) {
            start = body.height;
        }
    }
    // A founding that is made shorter moves up, so that those who have come in it stay founders.
    let [was, is] = [before, rules].map(|it| it.get(FOUNDING_DOCUMENTS));
    let reached = start.after(was.into()).min(body.height.next());
    Some(start.max(reached.before(is.into())))
}

/// Whether the founders are too few to be all the guards. Operators who set the window's length have decided
/// that themselves, and in a test network a latecomer loses nothing.
fn waits(rules: &Rules, body: &Body) -> bool {
    let usable = body.relays().filter(|entry| entry.is_usable());
    let addresses = usable.filter_map(|entry| entry.profile.address());
    let ranges: BTreeSet<_> = addresses
        .map(|it| Prefix::of(it.ip(), Width::Wide))
        .collect();
    rules.are_strict()
        && body.param(FOUNDING_DOCUMENTS.name).is_none()
        && ranges.len() < FOUNDING_RANGES
}
