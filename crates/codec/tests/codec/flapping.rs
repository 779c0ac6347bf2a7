//! Relays that stop and start upload nothing, so no budget is charged. Their range's size bounds what they cost.

use lanternway_codec::encode_lean;
use lanternway_format::admission::params::{
    NARROW_RATE, NARROW_SNAPSHOT, WIDE_RATE, WIDE_SNAPSHOT,
};
use lanternway_format::{Digest, Flags, Period, testing};

/// The least that an entry takes of its range's size.
const ENTRY_BYTES: u32 = 62;

/// The bytes of a client's delta, if so many relays beside 8,000 others each stop or start by lot, or all do.
fn delta_bytes(flapping: u32, all_change: bool) -> usize {
    let network = crate::network();
    let list = |period: u64, parent| {
        let entry = |number| {
            let mut entry = testing::entry(number);
            let lot = |period: u64| Digest::of_value(&(number, period)).0[0] % 2 == 1;
            let is_down = if all_change {
                lot(0) == (period == 1)
            } else {
                lot(period)
            };
            if number < flapping && is_down {
                entry.flags -= Flags::RUNNING | Flags::STABLE | Flags::GUARD;
            }
            entry
        };
        let entries = (0..8000 + flapping).map(entry).collect();
        network.sign(network.body(Period(period), parent, entries))
    };
    let old = list(1, None);
    encode_lean(Some(&old), &list(2, Some(&old))).len()
}

#[test]
#[ignore = "long"]
fn a_full_range_that_keeps_stopping_and_starting_costs_under_half_its_budget() {
    let quiet = delta_bytes(0, false);
    for (size, rate) in [(NARROW_SNAPSHOT, NARROW_RATE), (WIDE_SNAPSHOT, WIDE_RATE)] {
        for all_change in [false, true] {
            let bytes = delta_bytes(size.default / ENTRY_BYTES, all_change) - quiet;
            assert!(bytes < rate.default as usize / 2, "{bytes}");
        }
    }
}
