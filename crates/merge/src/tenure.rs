//! Says since when each relay has held its address, for clients that drew their guards from a map.
//!
//! Take a relay that is usable at an address now, and wasn't in the list of some period. Its `since` is after that
//! period, if any relay was usable there then. See `journal/design/how-a-map-names-a-guard.md`.

use std::collections::HashSet;

use lanternway_format::{
    Body, Entry, Network, Period, Role,
    admission::params::{GUARD_AGE, Rules},
    parts::{TENURE_PERIODS, stated_since},
};

use crate::continues;

/// Gives a body that has its entries and its log the words `since=` that follow from its parent's.
pub fn record_tenure(network: &Network, old: &Body, body: &mut Body) {
    let period = body.period;
    let is_recent = |then: &Period| period.0 < then.0.saturating_add(TENURE_PERIODS);
    if !body.proves_keys() {
        // Whole lists have ids, and pay nothing. But a client may sleep on guards from the last map.
        let Some(last_map) = old.last_map().filter(is_recent) else {
            return;
        };
        body.set_last_map(last_map);
    }
    let rules = Rules::after(network, Some(old));
    let [now, next] = [period, period.next()].map(|it| rounded_up(it, &rules));
    let is_relay = |entry: &Entry| entry.profile.role == Role::Relay;
    let usable = body.relays().filter(|it| it.is_usable());
    let in_use: HashSet<_> = usable.map(|it| it.profile.address()).collect();
    for entry in body.entries.iter_mut().filter(|it| is_relay(it)) {
        let stayed = || (old.find(entry.id())).filter(|it| continues(&it.profile, &entry.profile));
        // Anyone can claim an address. One who waits beside the relay that runs there has yet to come.
        let since = match !entry.is_usable() && in_use.contains(&entry.profile.address()) {
            true => Some(next),
            false => stayed().map_or(Some(now), stated_since),
        };
        if let Some(since) = since.filter(is_recent) {
            entry.state_since(since);
        }
    }
}

/// A map pays for each distinct value. No client can draw a relay before its value, and a newcomer waits as long for
/// `Guard` anyway. Founders don't, so theirs is exact.
fn rounded_up(period: Period, rules: &Rules) -> Period {
    let step = match rules.is_founding() {
        true => 1,
        false => rules.get(GUARD_AGE).max(1),
    };
    Period(period.0.next_multiple_of(step.into()))
}
