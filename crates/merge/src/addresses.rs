//! The merge's limits on addresses: who keeps `Valid` on a crowded one, and whose second is listed.

use std::{collections::HashMap, net::SocketAddr};

use lanternway_format::{
    Entry, Flags, Height, Standing,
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
    pub turn: Turn,
    /// Its second address isn't listed, and the votes say that it answers.
    pub second_answers: bool,
}

/// The order in which entries get an address's places. Of equals, the lower id goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Turn {
    /// The parent gave it no place on this host.
    is_outsider: bool,
    /// The parent did not have it in use there.
    was_idle: bool,
    /// From version 8 on, the height from which its age counts.
    since: Height,
}

impl Turn {
    pub fn of(version: Version, before: Option<&Entry>, entry: &Entry) -> Self {
        let stays = before.filter(|it| Crowding::same_host(&it.profile, &entry.profile));
        let was_idle = !stays.is_some_and(Entry::is_usable);
        let (is_outsider, since) = match version >= Version::V8 {
            true => {
                let holds = stays.is_some_and(|it| wants_a_place(it) && !it.is_guest());
                (!holds, entry.listed_since)
            }
            false => (was_idle, Height::ZERO),
        };
        Self {
            is_outsider,
            was_idle,
            since,
        }
    }
}

/// Whether it would be in use if it were running.
fn wants_a_place(entry: &Entry) -> bool {
    entry.flags.contains(Flags::VALID) && entry.profile.standing == Standing::Active
}

pub(crate) fn limit(
    version: Version,
    rules: &Rules,
    mut crowding: Crowding,
    entries: &mut [Entry],
    claims: &[AddressClaim],
) {
    let mut in_turn = Vec::from_iter(0..entries.len());
    in_turn.sort_by_key(|index| claims[*index].turn);
    let mut places = crowding.clone();
    for index in in_turn {
        let entry = &mut entries[index];
        let has_no_place = version >= Version::V8
            && wants_a_place(entry)
            && places.add(entry.profile.address()).is_err();
        if entry.is_usable() {
            // Past the limit on an address, the newcomers lose `Valid`.
            if crowding.add(entry.profile.address()).is_err() {
                entry.flags -= Flags::VALID;
            } else if entry.second_confirmed {
                entry.second_confirmed = crowding.add(second(entry)).is_ok();
            }
        }
        // It may use the place of one that is down. The mark keeps it from passing for the holder when that returns.
        if has_no_place && wants_a_place(entry) {
            entry.mark_as_guest();
        }
    }
    if claims.iter().any(|claim| claim.second_answers) {
        confirm(version, rules, crowding, entries, claims);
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
            && prefixes.iter().all(has_room)
            && crowding.add(Some(address)).is_ok()
        {
            entry.second_confirmed = true;
            footprint.add_second(prefixes);
            for prefix in entry.profile.prefixes() {
                *confirmed.entry(prefix).or_default() += 1;
            }
        }
    }
}

fn second(entry: &Entry) -> Option<SocketAddr> {
    entry.profile.second_address().map(SocketAddr::V6)
}
