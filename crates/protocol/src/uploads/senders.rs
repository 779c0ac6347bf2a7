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

/// And this part for those that have had none of it for so many documents. It is small, since a lesser flood leaves
/// it unused.
const RATIONED_PART: usize = 16;
const RATION_DOCUMENTS: u8 = 24;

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

/// A limit that a few dozen ranges could use up by their parts. Its last places go one to a range, and the very last
/// only to ranges that haven't had one lately. So a flood that goes on needs new ranges all the time.
#[derive(Default)]
pub(super) struct Scarce<const PART: usize> {
    pub held: Held<PART>,
    /// The ranges that have had one of the very last places, and for how many more documents that counts.
    served: BTreeMap<Prefix, u8>,
}

impl<const PART: usize> Scarce<PART> {
    pub fn has_room(&self, sender: Sender, limit: usize) -> bool {
        let has_turn = |range| {
            !(self.is_in_last(FIRST_PLACES_PART, limit) && self.held.by_prefix.contains_key(&range)
                || self.is_in_last(RATIONED_PART, limit) && self.served.contains_key(&range))
        };
        self.held.has_room(sender, limit) && sender.range().is_none_or(has_turn)
    }

    pub fn take(&mut self, sender: Sender, limit: usize) {
        if self.is_in_last(RATIONED_PART, limit) {
            (self.served).extend(sender.range().map(|it| (it, RATION_DOCUMENTS)));
        }
        self.held.take(sender);
    }

    pub fn handle_document(&mut self) {
        self.served.values_mut().for_each(|left| *left -= 1);
        self.served.retain(|_, left| *left > 0);
    }

    fn is_in_last(&self, part: usize, limit: usize) -> bool {
        self.held.total >= limit - limit / part
    }
}
