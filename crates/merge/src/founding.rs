//! When a new network's founding window begins to close.

use std::collections::BTreeSet;

use lanternway_format::{
    Body, Entry, Network,
    admission::{
        Prefix, Width,
        params::{FOUNDING_DOCUMENTS, FOUNDING_RANGES, FOUNDING_WAIT_DOCUMENTS, Rules},
    },
};

use crate::Version;

/// Records the height from which the founding's last documents are counted.
///
/// While the window waits for more relays, each document puts that off only to the next. Version 4 never
/// lowers it, so after an order back a later height would hold the window open whoever came.
pub(crate) fn record(version: Version, network: &Network, old: &Body, body: &mut Body) {
    let [before, rules] = [old, body].map(|it| Rules::after(network, Some(it)));
    let Some(mut start) = old.founding().or_else(|| body.founding()) else {
        return;
    };
    let first_relay = match old.founding() {
        Some(_) => old.founding_waits_since,
        None => Some(start),
    };
    body.founding_waits_since = first_relay.filter(|first| {
        version >= Version::V5
            && body.height < first.after(FOUNDING_WAIT_DOCUMENTS)
            && waits(&rules, body)
    });
    if body.founding_waits_since.is_some() {
        start = body.height.next();
    } else if version >= Version::V8 && was_missed(&before, body) {
        // It ends with this document, so that no budget is lifted.
        start = (body.height.next()).before(before.get(FOUNDING_DOCUMENTS).into());
    }
    // A founding that is made shorter moves up, so that those who have come in it stay founders.
    let [was, is] = [before, rules].map(|it| it.get(FOUNDING_DOCUMENTS));
    let reached = start.after(was.into()).min(body.height.next());
    body.founding_height = Some(start.max(reached.before(is.into())));
}

/// Whether the founders are too few to be all the guards.
fn waits(rules: &Rules, body: &Body) -> bool {
    is_ours_to_decide(rules, body) && ranges(body, Entry::is_usable) < FOUNDING_RANGES
}

/// Whether most ranges have come after the founding, and before anyone could have grown old enough for `Guard`. All who
/// are there then become founders, so that to be early gains nobody the guards, and a flood that comes now gains no more than it would
/// have by coming in time.
fn was_missed(rules: &Rules, body: &Body) -> bool {
    // The founding's own height moves with each opening, and a founder's doesn't.
    let first = body.relays().map(|it| it.listed_since).min();
    let documents = FOUNDING_WAIT_DOCUMENTS + u64::from(FOUNDING_DOCUMENTS.default);
    is_ours_to_decide(rules, body)
        && !rules.is_founding()
        && first.is_some_and(|it| body.height.since(it) <= documents)
        && ranges(body, Entry::is_usable) > 2 * ranges(body, |it| rules.age(Some(it)) == u32::MAX)
}

/// Operators who set the window's length have decided it themselves, and in a test network a latecomer loses nothing.
fn is_ours_to_decide(rules: &Rules, body: &Body) -> bool {
    rules.are_strict() && body.param(FOUNDING_DOCUMENTS.name).is_none()
}

/// How many wide ranges have a relay that `counts`.
fn ranges(body: &Body, counts: impl Fn(&Entry) -> bool) -> usize {
    let relays = body.relays().filter(|it| counts(it));
    let addresses = relays.filter_map(|entry| entry.profile.address());
    BTreeSet::from_iter(addresses.map(|it| Prefix::of(it.ip(), Width::Wide))).len()
}
