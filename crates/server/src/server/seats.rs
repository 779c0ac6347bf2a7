//! Bounds how many datagrams wait, whether for a turn or for a body to be built.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};

use super::scheduler::{Party, Range};

/// Each costs about a kB. They hold thirteen times a cache's usual clients.
const SEATS: usize = 65_536;
/// Unproved datagrams wait only a moment, so each counts this many times against their pool.
const UNPROVED_WEIGHT: usize = 8;

/// A wide range may take a seat while it has fewer than are free. So one has half at most, `n` leave
/// a part in `n + 1`, and the range that has the fewest is the last to be refused.
pub(super) struct Seats(Mutex<Taken>, usize);

#[derive(Default)]
struct Taken {
    all: usize,
    by_range: HashMap<Range, usize>,
}

/// Dropping it frees it.
pub(super) struct Seat<'a>(&'a Seats, Range);

impl Default for Seats {
    fn default() -> Self {
        Self::new(SEATS)
    }
}

impl Seats {
    pub(super) fn new(count: usize) -> Self {
        Self(Mutex::default(), count)
    }

    pub(super) fn has_room(&self, party: Party) -> bool {
        let taken = self.taken();
        let own = taken.by_range.get(&widest(party)).unwrap_or(&0);
        let weight = if party == Party::Unproved {
            UNPROVED_WEIGHT
        } else {
            1
        };
        taken.all + own * weight < self.1
    }

    pub(super) fn take(&self, party: Party) -> Option<Seat<'_>> {
        self.has_room(party).then(|| {
            let (mut taken, range) = (self.taken(), widest(party));
            taken.all += 1;
            *taken.by_range.entry(range).or_default() += 1;
            Seat(self, range)
        })
    }

    fn taken(&self) -> MutexGuard<'_, Taken> {
        self.0.lock().expect("no panic under the lock")
    }
}

impl Drop for Seat<'_> {
    fn drop(&mut self) {
        let mut taken = self.0.taken();
        taken.all -= 1;
        let others = taken.by_range.remove(&self.1).filter(|count| *count > 1);
        taken
            .by_range
            .extend(others.map(|count| (self.1, count - 1)));
    }
}

fn widest(party: Party) -> Range {
    party.ranges().last().expect("each party has a range")
}
