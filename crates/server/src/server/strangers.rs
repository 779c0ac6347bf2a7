//! Tells a crowd's connections from a flood's.

use std::collections::VecDeque;
use std::net::IpAddr;

use lanternway_format::admission::{Prefix, Width};

/// A flood from more ranges than this passes for a crowd.
const REMEMBERED: usize = 64;

/// The ranges of the latest connections.
#[derive(Default)]
pub(super) struct Strangers {
    ranges: VecDeque<Prefix>,
    /// Whether the last connection came from none of those before it.
    pub was_last_new: bool,
}

impl Strangers {
    pub fn note(&mut self, from: IpAddr) {
        let range = Prefix::of(from.to_canonical(), Width::Wide);
        self.was_last_new = !self.ranges.contains(&range);
        if self.was_last_new {
            self.ranges.truncate(REMEMBERED - 1);
            self.ranges.push_front(range);
        }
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

#[test]
#[should_panic(expected = "it passed for a crowd")]
fn a_flood_from_a_hundred_ranges_is_told_from_a_crowd() {
    let mut strangers = Strangers::default();
    for range in (0..100).cycle().take(10_000) {
        strangers.note([10, range, 0, 1].into());
    }
    assert!(!strangers.was_last_new, "it passed for a crowd");
}
