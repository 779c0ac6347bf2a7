//! The last [`Row`](crate::index::row::Row) of each relay that has left the list.
//!
//! Each shelf has its own, so making one again loses nothing that another gave. Many rows share a value, since
//! stepping through the database costs more than reading a row.

use std::collections::BTreeMap;

use lanternway_format::{Fingerprint, binary};
use redb::{OwnedAccessGuard, ReadableTable as _, TableDefinition, WriteTransaction};

use super::View;
use crate::store::Shelf;

/// By shelf and [`Drawer`], ids and rows end to end, in order of id.
pub const LEAVERS: TableDefinition<(u64, u8), &[u8]> = TableDefinition::new("leavers");

type Leaver<'a> = (Fingerprint, &'a [u8]);

/// The rows whose ids start with one byte, the newest shelf's first.
pub struct Drawer(Vec<OwnedAccessGuard<&'static [u8]>>);

impl Drawer {
    pub fn of(id: Fingerprint) -> u8 {
        id.0[0]
    }

    pub fn open(view: &View, number: u8) -> anyhow::Result<Self> {
        let table = view.tables.open_table(LEAVERS)?;
        let each =
            (view.shelves.iter()).filter_map(|it| table.get_owned((it.0, number)).transpose());
        Ok(Self(each.collect::<Result<_, _>>()?))
    }

    /// Each relay's latest, in order of id.
    pub fn rows(&self) -> Vec<Leaver<'_>> {
        first_of_each(self.all())
    }

    pub fn row(&self, wanted: Fingerprint) -> Option<&[u8]> {
        (self.all()).find_map(|(id, row)| (id == wanted).then_some(row))
    }

    fn all(&self) -> impl Iterator<Item = Leaver<'_>> {
        self.0.iter().flat_map(|it| unpack(it.value()))
    }
}

/// Adds rows that are later than any which the shelf has.
pub fn add(
    transaction: &WriteTransaction,
    shelf: Shelf,
    rows: &BTreeMap<Fingerprint, Vec<u8>>,
) -> anyhow::Result<()> {
    let mut table = transaction.open_table(LEAVERS)?;
    let rows = Vec::from_iter(rows.iter().map(|(id, row)| (*id, &row[..])));
    for new in rows.chunk_by(|one, other| Drawer::of(one.0) == Drawer::of(other.0)) {
        let key = (shelf.0, Drawer::of(new[0].0));
        let (old, mut packed) = (table.get(key)?.map(|it| it.value().to_vec()), Vec::new());
        let old = old.iter().flat_map(|it| unpack(it));
        for (id, row) in first_of_each(new.iter().copied().chain(old)) {
            packed.extend(binary::encode(&(id.0, row)));
        }
        table.insert(key, &packed[..])?;
    }
    Ok(())
}

pub fn clear(transaction: &WriteTransaction, shelf: Shelf) -> anyhow::Result<()> {
    let mut table = transaction.open_table(LEAVERS)?;
    Ok(table.retain_in((shelf.0, 0)..=(shelf.0, u8::MAX), |_, _| false)?)
}

fn first_of_each<'a>(rows: impl Iterator<Item = Leaver<'a>>) -> Vec<Leaver<'a>> {
    let mut rows = Vec::from_iter(rows);
    rows.sort_by_key(|(id, _)| u128::from_be_bytes(id.0));
    rows.dedup_by_key(|(id, _)| *id);
    rows
}

fn unpack(mut bytes: &[u8]) -> impl Iterator<Item = Leaver<'_>> {
    std::iter::from_fn(move || {
        let (id, rest) = bytes.split_first_chunk()?;
        let (row, rest) = postcard::take_from_bytes(rest).expect("the index is whole");
        bytes = rest;
        Some((Fingerprint(*id), row))
    })
}
