//! What the store lacks behind its newest list, and how soon the authorities will drop it.

use std::fmt;

use lanternway_format::{DocumentId, Network, Period};
use lanternway_protocol::Evidence;
use lanternway_server::HISTORY_DOCUMENTS;

use crate::Catalog;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Want {
    VotesOf(DocumentId),
    ParentOf(DocumentId),
    /// The chain has no list of this period, but one may have been passed over.
    Skipped(Period),
}

/// A want at one moment.
#[derive(Clone, Copy)]
pub struct Gap {
    pub want: Want,
    /// After how many more lists it is due. `None` if the authorities should have dropped it. Those are fetched
    /// when nothing else is due.
    pub lists_left: Option<usize>,
}

impl Want {
    pub fn period(self) -> Period {
        match self {
            Self::VotesOf(list) | Self::ParentOf(list) => list.period,
            Self::Skipped(period) => period,
        }
    }

    pub fn is_met(self, catalog: &Catalog) -> bool {
        match self {
            Self::VotesOf(list) => catalog.has_votes(list),
            Self::ParentOf(list) => !catalog.lacks_parent(list),
            Self::Skipped(period) => !catalog.of_period(period).is_empty(),
        }
    }

    /// Whether the authorities should still have it.
    pub fn is_kept(self, catalog: &Catalog) -> bool {
        self.later_lists(catalog) < HISTORY_DOCUMENTS
    }

    /// Whether they may drop it before a period is over, or soon after.
    pub fn is_about_to_expire(self, catalog: &Catalog) -> bool {
        (HISTORY_DOCUMENTS - 2..HISTORY_DOCUMENTS).contains(&self.later_lists(catalog))
    }

    fn later_lists(self, catalog: &Catalog) -> usize {
        let chain = catalog.chain();
        chain.len() - chain.partition_point(|it| it.period <= self.period())
    }

    fn lists_left(self, catalog: &Catalog) -> Option<usize> {
        let left = |kept: usize| kept.checked_sub(self.later_lists(catalog) + 1);
        match self {
            // Once they are overdue, they come first for as long as they are kept. So a liar that holds up a download,
            // or a link that breaks, costs no votes.
            Self::VotesOf(_) => left(HISTORY_DOCUMENTS).and(left(Evidence::DUE_LISTS).or(Some(0))),
            // Older votes wait behind it, and nothing says how old they are.
            Self::ParentOf(_) => left(HISTORY_DOCUMENTS).and(Some(0)),
            Self::Skipped(_) => left(HISTORY_DOCUMENTS),
        }
    }
}

impl fmt::Display for Want {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let what = match self {
            Self::VotesOf(_) => "votes of",
            Self::ParentOf(_) => "lists before",
            Self::Skipped(_) => "list of",
        };
        write!(f, "the {what} period {}", self.period())
    }
}

/// Those that are due first come first. The rest follow, the newest first.
pub fn gaps(catalog: &Catalog, network: &Network) -> Vec<Gap> {
    // Votes are differences from the parent, so nothing can be made of them without it.
    let of_list = |list| match catalog.lacks_parent(list) {
        true => Want::ParentOf(list),
        false => Want::VotesOf(list),
    };
    let skipped_by = |list: &DocumentId| {
        let after_parent = catalog.parent(*list).map_or(1, |it| it.period.next().0);
        let periods = after_parent..list.period.0;
        // An outage may be very long. Lists are signed around its ends, and in between there is no quorum.
        let late = (periods.end.saturating_sub(HISTORY_DOCUMENTS as u64)).max(periods.start);
        let early = (periods.start..late).take(HISTORY_DOCUMENTS);
        (late..periods.end).rev().chain(early).map(Period)
    };
    let skipped = catalog.chain().iter().rev().flat_map(skipped_by);
    let skipped = skipped.filter(|period| !network.is_void(*period));
    let wants = (catalog.lists().rev().map(of_list)).chain(skipped.map(Want::Skipped));
    let mut gaps = Vec::from_iter(wants.filter(|it| !it.is_met(catalog)).map(|want| Gap {
        want,
        lists_left: want.lists_left(catalog),
    }));
    gaps.sort_by_key(|gap| {
        let is_votes = matches!(gap.want, Want::VotesOf(_));
        let place = gap
            .lists_left
            .map(|left| (left, is_votes.then(|| gap.want.period())));
        (place.is_none(), place)
    });
    gaps
}
