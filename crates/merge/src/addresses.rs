//! The merge's limits on addresses: who keeps `Valid` on a crowded one, and whose second is listed.

use std::{collections::HashMap, net::SocketAddr};

use lanternway_format::{
    Entry, Flags,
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
    /// It was usable in the parent, on the same host.
    pub is_incumbent: bool,
    /// Its second address isn't listed, and the votes say that it answers.
    pub second_answers: bool,
}

pub(crate) fn limit(
    version: Version,
    rules: &Rules,
    mut crowding: Crowding,
    entries: &mut [Entry],
    claims: &[AddressClaim],
) {
    // Past the limit on an address, the newcomers lose `Valid`.
    for turn in [true, false] {
        let in_turn = entries.iter_mut().zip(claims);
        for (entry, _) in in_turn.filter(|(_, claim)| claim.is_incumbent == turn) {
            if !entry.is_usable() {
                continue;
            }
            if crowding.add(entry.profile.address()).is_err() {
                entry.flags -= Flags::VALID;
            } else if entry.second_confirmed {
                entry.second_confirmed = crowding.add(second(entry)).is_ok();
            }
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
