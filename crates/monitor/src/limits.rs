//! The limits that bear on a listed entry, in words, from the signed document alone.

use std::collections::BTreeSet;

use lanternway_format::{
    Body, Entry, Flags, Network, Role,
    admission::params::{
        ALLOWANCE_BYTES, ALLOWANCE_DOCUMENTS, FULL_WEIGHT_AGE, GUARD_AGE, Rules, UNLIMITED,
    },
    admission::{Prefix, Width},
};
use lanternway_merge::budget::{self, Footprint, Limits};

/// What the ranges of these entries take in `body`. It is one pass over the list, however many they are.
pub fn footprint<'a>(body: &Body, entries: impl Iterator<Item = &'a Entry>) -> Footprint {
    let wide = |ip| Prefix::of(ip, Width::Wide);
    let addresses = entries.filter_map(|entry| entry.profile.address());
    let ranges = BTreeSet::from_iter(addresses.map(|it| wide(it.ip())));
    Footprint::at(&body.entries, |ip| ranges.contains(&wide(ip)))
}

/// The [`footprint`] must cover the entry.
pub fn of(network: &Network, body: &Body, entry: &Entry, footprint: &Footprint) -> Vec<String> {
    let rules = Rules::after(network, Some(body));
    let (age, mut limits) = (rules.age(Some(entry)), Vec::new());
    let guard = (entry.profile.role == Role::Relay).then_some((GUARD_AGE, "Guard"));
    let full_weight = (FULL_WEIGHT_AGE, "all the weight that its own word can give");
    for (param, what) in guard.into_iter().chain([full_weight]) {
        let (needed, name) = (rules.get(param), param.name);
        if age < needed {
            limits.push(format!(
                "It has been listed for {age} documents, and {what} needs {needed} ({name})"
            ));
        }
    }
    if entry.flags.contains(Flags::BAD_EXIT) {
        limits.push("It has BadExit, so authorities vote against Guard".into());
    }
    if let Some(second) = entry
        .profile
        .second_address()
        .filter(|_| !entry.second_confirmed)
    {
        limits.push(format!(
            "Its second address, {second}, isn't listed: too few authorities have had an answer there, or its range has no room yet"
        ));
    }
    for prefix in entry.profile.prefixes() {
        let Limits { snapshot, rate, .. } = Limits::of(prefix);
        if rules.get(snapshot) != UNLIMITED {
            limits.push(format!(
                "{prefix} takes {} of its {} bytes in the list ({}), and may change {} a period ({})",
                footprint.bytes(prefix), rules.get(snapshot), snapshot.name, rules.get(rate), rate.name
            ));
        }
    }
    if let whole @ 1.. = rules.get(ALLOWANCE_BYTES) {
        let left = whole.saturating_sub(budget::allowance(&rules, entry).spent_bytes);
        limits.push(format!(
            "It has {left} of its own {whole} bytes in {} documents for a new key or address ({})",
            rules.get(ALLOWANCE_DOCUMENTS),
            ALLOWANCE_BYTES.name
        ));
    }
    limits
}
