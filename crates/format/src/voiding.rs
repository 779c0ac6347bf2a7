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
            void.may_have_dated(period) && height <= self.highest_void(period, **since)
        };
        let since = self.0.iter().filter(doubts).map(|(_, since)| *since);
        since.fold(height, Height::min)
    }

    /// The runs without their periods after `period`, since a document rests on none of those.
    pub(crate) fn until(&self, period: Period) -> Self {
        let mut runs = BTreeMap::new();
        for (void, since) in self.0.iter().filter(|it| it.0.first <= period) {
            let (first, last) = (void.first, void.last.min(period));
            // Two runs may have become one, though each can have had its own documents.
            if runs.insert(VoidPeriods { first, last }, *since).is_some() {
                return self.clone();
            }
        }
        Self(runs)
    }

    /// A higher batch is surely from after the voiding at this height. Each void period had at most one document.
    /// A batch may lead those, and the true chain may have passed over a few of its own.
    ///
    /// It may rest on documents of earlier voidings too. But it rests on none from after its `period`, and those
    /// of each voiding left the true chain before that voiding's own height.
    fn highest_void(&self, period: Period, since: Height) -> Height {
        let mut known = Vec::from_iter(
            (self.0.iter()).filter(|(void, it)| **it <= since && void.first_batch() <= period),
        );
        known.sort_by_key(|(_, since)| **since);
        known.into_iter().fold(Height(0), |height, (void, since)| {
            let start = height.max(since.after(2 * MAX_BATCH_LEAD));
            start.after(void.last.0.saturating_sub(void.first.0).saturating_add(1))
        })
    }
}

impl VoidPeriods {
    /// Whether a batch of this period may have been made on top of a document of these.
    pub fn may_have_dated(self, batch: Period) -> bool {
        self.first_batch() <= batch && batch <= self.last_batch()
    }

    fn first_batch(self) -> Period {
        Period(self.first.0.saturating_sub(MAX_BATCH_LEAD))
    }

    /// The latest such period. Those who accepted the batch were to vote next in a void period, or in the one
    /// after, and allow a batch some lead.
    pub fn last_batch(self) -> Period {
        Period(self.last.0.saturating_add(1 + MAX_BATCH_LEAD))
    }
}
