//! What the index stores, and how a run of lists is added to it.

use std::collections::BTreeMap;

use lanternway_format::{Document, DocumentId, Entry, Fingerprint, Period, Role, binary};
use redb::{ReadableTable as _, TableDefinition, WriteTransaction};
use serde::{Deserialize, Serialize};

use super::totals::{self, Totals};
use super::{
    leavers,
    row::{Listing, Row},
};
use crate::store::Shelf;

pub type Id = [u8; size_of::<Fingerprint>()];

/// By shelf, the ids of the lists that it was made from.
pub const SHELVES: TableDefinition<u64, &[u8]> = TableDefinition::new("shelves");
/// By shelf and relay, its [`Change`]s end to end. A shelf starts with one for every relay, so each is made by itself.
pub const CHANGES: TableDefinition<(u64, &Id), &[u8]> = TableDefinition::new("changes");

/// How a relay is listed from a period on, if at all.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Change {
    pub period: Period,
    pub listing: Option<Listing>,
}

/// What some successive lists of one shelf add.
#[derive(Default)]
pub struct Batch {
    changes: BTreeMap<Fingerprint, Vec<u8>>,
    leavers: BTreeMap<Fingerprint, Vec<u8>>,
    totals: Vec<(Period, Totals)>,
}

impl Batch {
    /// Notes how `list` differs from the one before it in the chain.
    pub fn add(&mut self, previous: Option<&Document>, list: &Document) {
        let period = list.period();
        self.totals.push((period, Totals::of(list)));
        let starts_shelf = previous.is_none_or(|it| Shelf::of(it.period()) != Shelf::of(period));
        let mut note = |id, listing| {
            let change = binary::encode(&Change { period, listing });
            self.changes.entry(id).or_default().extend(change);
        };
        let mut before = previous.iter().flat_map(|it| it.body().relays()).peekable();
        let mut left = Vec::new();
        for entry in list.body().relays() {
            let (id, listing) = (entry.id(), Some(Listing::of(entry)));
            left.extend(std::iter::from_fn(|| before.next_if(|it| it.id() < id)));
            let old = before.next_if(|it| it.id() == id).map(Listing::of);
            if starts_shelf || old != listing {
                note(id, listing);
            }
        }
        let last_listed = previous.map_or(period, |it| it.period());
        for entry in left.into_iter().chain(before) {
            note(entry.id(), None);
            let row = binary::encode(&Row::of(entry, last_listed));
            self.leavers.insert(entry.id(), row);
        }
    }

    /// Afterwards the shelf is made from `lists`.
    pub fn write(
        self,
        transaction: &WriteTransaction,
        shelf: Shelf,
        lists: &[DocumentId],
    ) -> anyhow::Result<()> {
        let mut changes = transaction.open_table(CHANGES)?;
        for (id, new) in self.changes {
            let old = changes.get((shelf.0, &id.0))?.map(|it| it.value().to_vec());
            let all = [old.unwrap_or_default(), new].concat();
            changes.insert((shelf.0, &id.0), &all[..])?;
        }
        leavers::add(transaction, shelf, &self.leavers)?;
        totals::add(transaction, &self.totals)?;
        let mut shelves = transaction.open_table(SHELVES)?;
        shelves.insert(shelf.0, &binary::encode(&lists)[..])?;
        Ok(())
    }
}

/// Forgets all that a shelf's lists added.
pub fn clear(transaction: &WriteTransaction, shelf: Shelf) -> anyhow::Result<()> {
    let (first, mut changes) = (&Id::default(), transaction.open_table(CHANGES)?);
    changes.retain_in((shelf.0, first)..(shelf.0 + 1, first), |_, _| false)?;
    totals::clear(transaction, shelf)?;
    leavers::clear(transaction, shelf)
}

/// The relay with this id, if `list` has one.
pub fn relay_in(list: &Document, id: Fingerprint) -> Option<&Entry> {
    (list.body().find(id)).filter(|entry| entry.profile.role == Role::Relay)
}
