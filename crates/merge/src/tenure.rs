//! Says since when each relay has held its address, for clients that drew their guards from a map.
//!
//! Take a relay that is usable at an address now, and wasn't in the list of some period. Its `since` is after that
//! period, if any relay was usable there then. So one that returns to an address which nobody has used meanwhile gets
//! its word back, and its clients their guard. See `journal/design/how-a-map-names-a-guard.md`.

use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;

use lanternway_format::{
    Body, Entry, Network, Period, Role,
    admission::params::{GUARD_AGE, Rules},
    limits::{MAX_LINE_BYTES, MAX_OTHER_LINES},
    parts::{TENURE_PERIODS, Vacated, stated_since},
};

use crate::{budget::size::Size, continues, left};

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
    let vacated = Vec::from_iter(old.vacated());
    let had = HashMap::<_, _>::from_iter(
        (vacated.iter().flatten()).map(|it| ((it.relay, Some(it.address)), it.since)),
    );
    for entry in body.entries.iter_mut().filter(|it| is_relay(it)) {
        let stayed = || (old.find(entry.id())).filter(|it| continues(&it.profile, &entry.profile));
        let came = || match had.get(&(entry.id(), entry.profile.address())) {
            Some(since) => Some(*since).filter(|it| it.0 > 0),
            None => Some(now),
        };
        // Anyone can claim an address. One who waits beside the relay that runs there has yet to come.
        let since = match !entry.is_usable() && in_use.contains(&entry.profile.address()) {
            true => Some(next),
            false => stayed().map_or_else(came, stated_since),
        };
        if let Some(since) = since.filter(is_recent) {
            entry.state_since(since);
        }
    }
    record_vacated(vacated, old, body, &in_use);
}

/// Adds the addresses that relays have just left to the parent's `lines`, and takes out those that are occupied again.
fn record_vacated(
    mut lines: Vec<Vec<Vacated>>,
    old: &Body,
    body: &mut Body,
    in_use: &HashSet<Option<SocketAddr>>,
) {
    let is_vacant = |it: &Vacated| {
        let place = (Role::Relay, Some(it.address));
        !in_use.contains(&place.1)
            && (body.find(it.relay)).is_none_or(|entry| crate::place(&entry.profile) != place)
    };
    let held = old.relays().filter_map(|entry| {
        Some(Vacated {
            relay: entry.id(),
            address: entry.profile.address()?,
            since: stated_since(entry).unwrap_or_default(),
        })
    });
    // Lines are never joined, since a delta repeats each one that changes.
    lines.retain_mut(|line| {
        line.retain(is_vacant);
        !line.is_empty()
    });
    let just_left = Vec::from_iter(held.filter(is_vacant));
    lines.extend(just_left.chunks(Vacated::MAX_PER_LINE).map(<[_]>::to_vec));
    // To forget costs a client a spare, but the lines on who left protect uploads. So those keep most of the room.
    let free_lines = MAX_OTHER_LINES.saturating_sub(body.unknown_annex_lines.len());
    let free_bytes = (Size::of(&body.entries).spare_annex_bytes()).saturating_sub(left::MAX_BYTES);
    let most = (free_lines / 4).min(free_bytes / (MAX_LINE_BYTES + 1));
    body.add_vacated(&lines[lines.len().saturating_sub(most)..]);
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
