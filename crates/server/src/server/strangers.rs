//! Tells a crowd's connections from a flood's.

use std::collections::{HashMap, VecDeque};
use std::net::IpAddr;

use lanternway_format::admission::{Prefix, Width};

/// A range that is among so many of the latest is a flood's, however short that is.
const REMEMBERED: usize = 64;
/// So is one that has made `FLOODS_COUNT` of so many connections. A flood from over 256 ranges passes for a crowd.
const COUNTED: usize = 8192;
/// A client in a crowd opens up to a dozen.
const FLOODS_COUNT: usize = 32;

/// The ranges of the latest connections.
#[derive(Default)]
pub(super) struct Strangers {
    ranges: VecDeque<Prefix>,
    /// The range of each connection, the oldest first, and how often each is there.
    counted: VecDeque<Prefix>,
    counts: HashMap<Prefix, usize>,
    /// Whether the last connection came from a range that has made few.
    pub was_last_new: bool,
}

impl Strangers {
    pub fn note(&mut self, from: IpAddr) {
        let range = Prefix::of(from.to_canonical(), Width::Wide);
        let is_recent = self.ranges.contains(&range);
        if !is_recent {
            self.ranges.truncate(REMEMBERED - 1);
            self.ranges.push_front(range);
        }
        self.was_last_new = self.count(range) < FLOODS_COUNT && !is_recent;
    }

    fn count(&mut self, range: Prefix) -> usize {
        if self.counted.len() == COUNTED
            && let Some(oldest) = self.counted.pop_front()
            && let Some(count) = self.counts.remove(&oldest).filter(|count| *count > 1)
        {
            self.counts.insert(oldest, count - 1);
        }
        self.counted.push_back(range);
        *(self.counts.entry(range).and_modify(|count| *count += 1)).or_insert(1)
    }
}

#[test]
fn a_flood_from_one_range_is_new_once_and_each_of_a_crowd_is() {
    let mut strangers = Strangers::default();
    let mut is_new = |ip: [u8; 4]| {
        strangers.note(ip.into());
        strangers.was_last_new
    };
    for each in 0..50 {
        assert_eq!(is_new([10, 0, each, 1]), each == 0);
        assert!(is_new([11, each, 0, 1]));
    }
}

#[cfg(test)]
fn assert_is_flood(ranges: u16) {
    let mut strangers = Strangers::default();
    for [high, low] in (0..ranges).map(u16::to_be_bytes).cycle().take(10_000) {
        strangers.note([10 + high, low, 0, 1].into());
    }
    assert!(!strangers.was_last_new, "it passed for a crowd");
}

#[test]
fn a_flood_from_a_hundred_ranges_is_told_from_a_crowd() {
    assert_is_flood(100);
}

#[test]
#[should_panic(expected = "it passed for a crowd")]
fn a_flood_from_a_thousand_ranges_is_told_from_a_crowd() {
    assert_is_flood(1000);
}
