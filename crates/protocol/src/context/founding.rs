//! What is known of the [founding](crate::founding).

use std::collections::{BTreeMap, BTreeSet};

use lanternway_format::{Period, PublicKey, Seat};

use super::Context;

#[derive(Default)]
pub(crate) struct Founding {
    /// The seats that have had a document, each with the period of one, in case that is voided.
    pub seats: BTreeMap<Seat, Period>,
    /// The peers that say that they know of seven.
    pub sure_peers: BTreeSet<PublicKey>,
    /// Whether an earlier run has counted the documents on its disk, and no voiding has undone that count.
    pub has_counted: bool,
    /// What the last [`Event::Founding`] said.
    pub reported: Option<usize>,
}

impl Context {
    /// Whether it has a document, and knows that seven seats have had one.
    pub fn is_founded(&self) -> bool {
        self.newest().is_some() && self.founding.seats.len() >= self.founding_holders()
    }

    /// How many must store an upload until then.
    pub fn founding_holders(&self) -> usize {
        (self.committee.quorum() + 1).min(self.committee.members().len())
    }
}
