//! For each seat, since which document it has had no part in any.

use std::collections::BTreeMap;

use lanternway_format::{Document, Height, Seat};

/// By seat, the first of the documents in a row, up to the newest, that it has no part in.
#[derive(Clone, Debug, Default)]
pub(crate) struct Absences(BTreeMap<Seat, Height>);

impl Absences {
    pub fn since(&self, seat: Seat) -> Option<Height> {
        self.0.get(&seat).copied()
    }

    pub fn add_newest(&mut self, document: &Document, seats: usize) {
        for seat in (0..seats as u8).map(Seat) {
            match has_part(document, seat) {
                true => drop(self.0.remove(&seat)),
                false => drop(self.0.entry(seat).or_insert(document.body().height)),
            }
        }
    }

    /// Returns whether any absence reaches back to this earlier document.
    pub(crate) fn add_earlier(&mut self, document: &Document) -> bool {
        let height = document.body().height;
        let next = (self.0.iter_mut())
            .filter(|(seat, since)| **since == height.after(1) && !has_part(document, **seat));
        next.map(|(_, since)| *since = height).count() > 0
    }
}

fn has_part(document: &Document, seat: Seat) -> bool {
    document.body().voters.contains(&seat) || document.signatures().iter().any(|it| it.seat == seat)
}
