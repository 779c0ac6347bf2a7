//! The merge's limits on addresses: who keeps `Valid` on a crowded one, and whose second is listed.

use std::{collections::HashMap, net::SocketAddr};

use lanternway_format::{
    Entry, Flags, Standing,
    admission::{Crowding, Prefix, Width, params::Rules},
};

use crate::{
    Version,
    budget::{Footprint, Limits, cost},
};

/// Second addresses that one document may add for the relays of a narrow prefix. Nothing is
/// uploaded when one starts to answer, so no budget pays for it.
const NARROW_CONFIRMATIONS: u32 = 16;
/// The same for a wide prefix.
const WIDE_CONFIRMATIONS: u32 = 4 * NARROW_CONFIRMATIONS;

/// What an entry is to the limits on addresses.
#[derive(Clone, Copy)]
pub(crate) struct AddressClaim {
    /// At its first address and at its second.
    turns: [Turn; 2],
    /// Its second address isn't listed, and the votes say that it answers.
    second_answers: bool,
    /// Its second address isn't listed, and keeps the place that it had.
    is_reserved: bool,
}

impl AddressClaim {
    /// The `verdict` is whether the second address answers, and the entry has taken it in.
    pub fn of(
        version: Version,
        before: Option<&Entry>,
        entry: &Entry,
        verdict: Option<bool>,
    ) -> Self {
        // The two addresses are probed apart, so one failure beside `Running` may be the edge of an outage.
        let fails_alone =
            |before: &Entry| verdict == Some(false) && before.is_usable() && entry.is_usable();
        let keeps = |before: &Entry| {
            holds(before, second(entry)) && (before.second_confirmed || !fails_alone(before))
        };
        let addresses = [entry.profile.address(), second(entry)];
        Self {
            turns: addresses.map(|it| Turn::of(version, before, entry, it)),
            second_answers: verdict == Some(true) && !entry.second_confirmed,
            is_reserved: version >= Version::V8
                && !entry.second_confirmed
                && wants_a_place(entry)
                && before.is_some_and(keeps),
        }
    }

    /// The first and second addresses at which an entry counts, if it does.
    fn places(&self, version: Version, entry: &Entry) -> Option<[Option<SocketAddr>; 2]> {
        let counts = match version >= Version::V8 {
            true => wants_a_place(entry),
            false => entry.is_usable(),
        };
        let second = second(entry).filter(|_| entry.second_confirmed || self.is_reserved);
        counts.then(|| [entry.profile.address(), second])
    }
}

/// The order in which entries get an address's places. Of equals, the older goes first from version 8 on, and then
/// the lower id.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Turn {
    /// The parent gave it no place on this host.
    is_outsider: bool,
    /// The parent did not have it in use there.
    was_idle: bool,
}

impl Turn {
    fn of(
        version: Version,
        before: Option<&Entry>,
        entry: &Entry,
        address: Option<SocketAddr>,
    ) -> Self {
        if version < Version::V8 {
            let stays = before.filter(|it| Crowding::same_host(&it.profile, &entry.profile));
            let was_idle = !stays.is_some_and(Entry::is_usable);
            return Self {
                is_outsider: was_idle,
                was_idle,
            };
        }
        let is_there = |it: &Entry| (it.profile.addresses()).any(|it| is_at(Some(it), address));
        Self {
            is_outsider: !before.is_some_and(|it| holds(it, address)),
            was_idle: !before.is_some_and(|it| it.is_usable() && is_there(it)),
        }
    }
}

/// Whether an entry has a place on this address's host, by either of its own.
fn holds(entry: &Entry, address: Option<SocketAddr>) -> bool {
    wants_a_place(entry)
        && (is_at(entry.profile.address(), address) && !entry.is_guest()
            || is_at(second(entry), address)
                && (entry.second_confirmed || entry.is_second_reserved()))
}

fn is_at(one: Option<SocketAddr>, other: Option<SocketAddr>) -> bool {
    let host = |address: SocketAddr| Prefix::of(address.ip(), Width::Host);
    one.zip(other).is_some_and(|(a, b)| host(a) == host(b))
}

/// Whether it would be in use if it were running.
fn wants_a_place(entry: &Entry) -> bool {
    entry.flags.contains(Flags::VALID) && entry.profile.standing == Standing::Active
}

/// `empty` has the limits, and no entries.
pub(crate) fn limit(
    version: Version,
    rules: &Rules,
    empty: &Crowding,
    entries: &mut [Entry],
    claims: &mut [AddressClaim],
) {
    let mut demand = count(version, empty, entries, claims);
    let is_contested = |index: &usize| {
        (claims[*index].places(version, &entries[*index])).is_some_and(|[first, second]| {
            first.is_none_or(|it| demand.is_exceeded(it))
                || second.map_or(entries[*index].second_confirmed, |it| {
                    demand.is_exceeded(it)
                })
        })
    };
    let contested = (0..entries.len()).filter(is_contested);
    let mut contested = Vec::from_iter(contested.flat_map(|it| [(it, false), (it, true)]));
    // IPv4 goes first, since an entry that loses `Valid` there needs no place for its second address.
    contested.sort_by_key(|&(index, is_second)| {
        let is_ipv6 = is_second || entries[index].profile.ipv4.is_none();
        let since = (version >= Version::V8).then_some(entries[index].listed_since);
        (is_ipv6, claims[index].turns[usize::from(is_second)], since)
    });
    let (mut held, mut in_use) = (empty.clone(), empty.clone());
    for &(index, is_second) in &contested {
        let seat = if is_second { seat_second } else { seat_first };
        let (entry, claim) = (&mut entries[index], &mut claims[index]);
        seat(version, (&mut held, &mut in_use), entry, claim);
    }
    if claims.iter().any(|claim| claim.second_answers) {
        if !contested.is_empty() {
            demand = count(version, empty, entries, claims);
        }
        confirm(version, rules, demand, entries, claims);
    }
    for (entry, claim) in entries.iter_mut().zip(claims) {
        if claim.is_reserved && !entry.second_confirmed {
            entry.mark_second_as_reserved();
        }
    }
}

fn count(
    version: Version,
    empty: &Crowding,
    entries: &[Entry],
    claims: &[AddressClaim],
) -> Crowding {
    let mut demand = empty.clone();
    let places = (entries.iter().zip(claims)).filter_map(|(it, claim)| claim.places(version, it));
    places.flatten().for_each(|address| demand.count(address));
    demand
}

/// Gives an entry what those before it have left of the places that are `held`, and of those that are `in_use`.
fn seat_first(
    version: Version,
    (held, in_use): (&mut Crowding, &mut Crowding),
    entry: &mut Entry,
    claim: &mut AddressClaim,
) {
    let first = entry.profile.address();
    let is_guest = version >= Version::V8 && held.add(first).is_err();
    // Past the limit on an address, the newcomers lose `Valid`.
    if entry.is_usable() && in_use.add(first).is_err() {
        entry.flags -= Flags::VALID;
        claim.is_reserved = false;
        return;
    }
    // It may use the place of one that is down. The mark keeps it from passing for the holder when that returns.
    if is_guest {
        entry.mark_as_guest();
    }
}

fn seat_second(
    version: Version,
    (held, in_use): (&mut Crowding, &mut Crowding),
    entry: &mut Entry,
    claim: &mut AddressClaim,
) {
    if entry.flags.contains(Flags::VALID) && (entry.second_confirmed || claim.is_reserved) {
        let is_used = entry.is_usable() && (entry.second_confirmed || claim.second_answers);
        let has_place = (version < Version::V8 || held.add(second(entry)).is_ok())
            && (!is_used || in_use.add(second(entry)).is_ok());
        entry.second_confirmed &= has_place;
        claim.is_reserved &= has_place;
    }
}

fn confirm(
    version: Version,
    rules: &Rules,
    mut crowding: Crowding,
    entries: &mut [Entry],
    claims: &[AddressClaim],
) {
    let is_unlimited = match version >= Version::V5 {
        true => rules.lifts_rates(),
        false => rules.is_founding(),
    };
    let mut footprint = Footprint::at(entries, |ip| ip.is_ipv6());
    let reserved = (entries.iter().zip(claims)).filter(|(_, claim)| claim.is_reserved);
    for address in reserved.filter_map(|(entry, _)| second(entry)) {
        footprint.add_second(Prefix::budgeted(address.ip()));
    }
    let mut confirmed = HashMap::<Prefix, u32>::new();
    for (entry, claim) in entries.iter_mut().zip(claims) {
        let Some(address) = second(entry).filter(|_| claim.second_answers && entry.is_usable())
        else {
            continue;
        };
        let has_turn = |prefix: Prefix| {
            let most = match prefix.width() {
                Width::Wide => WIDE_CONFIRMATIONS,
                _ => NARROW_CONFIRMATIONS,
            };
            is_unlimited || confirmed.get(&prefix).is_none_or(|count| *count < most)
        };
        let has_room = |prefix: &Prefix| {
            footprint.bytes(*prefix) + cost::IPV6_BYTES <= rules.get(Limits::of(*prefix).snapshot)
        };
        let prefixes = Prefix::budgeted(address.ip());
        if entry.profile.prefixes().all(has_turn)
            && (claim.is_reserved
                || prefixes.iter().all(has_room) && crowding.add(Some(address)).is_ok())
        {
            entry.second_confirmed = true;
            if !claim.is_reserved {
                footprint.add_second(prefixes);
            }
            for prefix in entry.profile.prefixes() {
                *confirmed.entry(prefix).or_default() += 1;
            }
        }
    }
}

fn second(entry: &Entry) -> Option<SocketAddr> {
    entry.profile.second_address().map(SocketAddr::V6)
}
