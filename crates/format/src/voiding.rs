//! What a chain records of void periods, so that the batches from them can be dated.
//!
//! A batch's height counts its origin's documents. If those were voided since, it is ahead of the true chain, and
//! its certificate would outlast the entry that keeps a dropped relay out. So it counts as made at the voiding.

use std::collections::BTreeMap;

use crate::{Height, MAX_BATCH_LEAD, Period, VoidPeriods};

/// Runs of void periods, each with the height of the first document whose voters knew of it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Voidings(pub BTreeMap<VoidPeriods, Height>);

impl Voidings {
    /// The most runs in a vote, and in a document.
    pub const MAX_RUNS: usize = 16;

    /// The height that counts for a batch of this period and height.
    pub fn counted_height(&self, period: Period, height: Height) -> Height {
        let doubts = |(void, since): &(&VoidPeriods, &Height)| {
            void.may_have_dated(period) && height <= self.highest_void(**since)
        };
        let since = self.0.iter().filter(doubts).map(|(_, since)| *since);
        since.fold(height, Height::min)
    }

    /// A higher batch is surely from after the voiding at this height. Each void period had at most one document.
    /// A batch may lead those, and the true chain may have passed over a few of its own.
    fn highest_void(&self, since: Height) -> Height {
        let known = self.0.iter().filter(|(_, it)| **it <= since);
        known.fold(since.after(2 * MAX_BATCH_LEAD), |height, (void, _)| {
            height.after(void.last.0.saturating_sub(void.first.0).saturating_add(1))
        })
    }
}

impl VoidPeriods {
    /// Whether a batch of this period may have been made on top of a document of these.
    pub fn may_have_dated(self, batch: Period) -> bool {
        self.first.0.saturating_sub(MAX_BATCH_LEAD) <= batch.0 && batch <= self.last_batch()
    }

    /// The latest such period. Those who accepted the batch were to vote next in a void period, or in the one
    /// after, and allow a batch some lead.
    pub fn last_batch(self) -> Period {
        Period(self.last.0.saturating_add(1 + MAX_BATCH_LEAD))
    }
}
