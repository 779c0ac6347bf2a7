//! Divides a limit among the addresses that uploads come from.
//!
//! A range may hold only a part of what is still free. So whoever asks for too much is refused while
//! there is room for others, and it takes a great many ranges to leave none.

use std::{collections::BTreeMap, net::IpAddr};

use lanternway_format::admission::{Prefix, Width};

/// An address may hold this part of what its range may.
const HOSTS_IN_A_RANGE: usize = 4;

/// This part of a small limit is kept for ranges that hold none of it.
const FIRST_PLACES_PART: usize = 4;

/// The IPv4 address or IPv6 /64 that an upload came from, and its /16 or /32. In a test network all
/// relays may share one address, so there it is unknown and nothing is divided.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Sender(Option<[Prefix; 2]>);

impl Sender {
    pub fn new(address: Option<IpAddr>) -> Self {
        let prefixes = |ip: IpAddr| [Width::Host, Width::Wide].map(|it| Prefix::of(ip, it));
        Self(address.map(|address| prefixes(address.to_canonical())))
    }

    pub fn may_be_at(self, address: IpAddr) -> bool {
        self.0.is_none() || self == Self::new(Some(address))
    }

    pub fn range(self) -> Option<Prefix> {
        self.0.map(|[_, range]| range)
    }
}

/// How much of a limit each sender holds. A range may take more while it holds less than one `PART`
/// of what is free.
#[derive(Default)]
pub(super) struct Held<const PART: usize> {
    by_prefix: BTreeMap<Prefix, usize>,
    total: usize,
}

impl<const PART: usize> Held<PART> {
    /// Whether a sender may take more of a limit of this size.
    pub fn has_room(&self, Sender(prefixes): Sender, limit: usize) -> bool {
        let free = limit.saturating_sub(self.total);
        let held = |prefix| self.by_prefix.get(prefix).copied().unwrap_or(0);
        let mut parts = prefixes
            .iter()
            .flatten()
            .zip([HOSTS_IN_A_RANGE * PART, PART]);
        free > 0 && parts.all(|(prefix, part)| held(prefix) * part < free)
    }

    /// As [`has_room`](Self::has_room), for a limit that a few dozen ranges could use up by their parts.
    /// Its last places go one to a range, so that it takes as many ranges as there are of those.
    pub fn has_scarce_room(&self, sender: Sender, limit: usize) -> bool {
        let is_first = (sender.range()).is_none_or(|range| !self.by_prefix.contains_key(&range));
        self.has_room(sender, limit) && (is_first || self.total < limit - limit / FIRST_PLACES_PART)
    }

    pub fn take(&mut self, Sender(prefixes): Sender) {
        self.total += 1;
        for prefix in prefixes.into_iter().flatten() {
            *self.by_prefix.entry(prefix).or_default() += 1;
        }
    }

    /// Gives back one that was taken.
    pub fn release(&mut self, Sender(prefixes): Sender) {
        self.total -= 1;
        for prefix in prefixes.into_iter().flatten() {
            if let Some(held @ 2..) = self.by_prefix.remove(&prefix) {
                self.by_prefix.insert(prefix, held - 1);
            }
        }
    }
}
