//! What each list of the chain adds up to.

use std::ops::RangeInclusive;

use lanternway_format::{Document, Flags, Period, Role, binary};
use redb::{ReadableTable as _, TableDefinition, WriteTransaction};
use serde::{Deserialize, Serialize};

use super::{View, row::Row};
use crate::{Hole, store::Shelf};

/// By period.
pub const TOTALS: TableDefinition<u64, &[u8]> = TableDefinition::new("totals");

/// The totals of some periods.
pub struct Table {
    /// One for each list, the oldest first.
    pub rows: Vec<(Period, Totals)>,
    /// Where lists were missing, in any period.
    pub holes: Vec<Hole>,
}

/// The sums of one list.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// How many caches it has. They count in nothing else.
    pub caches: u32,
    /// All relays.
    pub relays: Sum,
    /// Those with an IPv6 address that clients learn of.
    pub ipv6: Sum,
    /// Those with each flag, in the order of [`Flags::NAMES`].
    pub flags: [Sum; Flags::NAMES.len()],
}

/// Some relays of a list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sum {
    /// How many.
    pub count: u32,
    /// Their weights, in kB/s.
    pub weight: u64,
}

impl Totals {
    pub(super) fn of(list: &Document) -> Self {
        let mut totals = Self::default();
        for entry in &list.body().entries {
            if entry.profile.role != Role::Relay {
                totals.caches += 1;
                continue;
            }
            let has_ipv6 = (Row::of(entry, list.period()).addresses()).any(|it| it.is_ipv6());
            let flags = Flags::all().iter().map(|flag| entry.flags.contains(flag));
            let sums = [(&mut totals.relays, true), (&mut totals.ipv6, has_ipv6)].into_iter();
            for (sum, counts) in sums.chain(totals.flags.iter_mut().zip(flags)) {
                sum.count += u32::from(counts);
                sum.weight += u64::from(counts) * u64::from(entry.weight);
            }
        }
        totals
    }
}

pub fn add(transaction: &WriteTransaction, all: &[(Period, Totals)]) -> anyhow::Result<()> {
    let mut table = transaction.open_table(TOTALS)?;
    for (period, totals) in all {
        table.insert(period.0, &binary::encode(totals)[..])?;
    }
    Ok(())
}

pub fn clear(transaction: &WriteTransaction, shelf: Shelf) -> anyhow::Result<()> {
    let (first, mut table) = (shelf.0 * Shelf::PERIODS, transaction.open_table(TOTALS)?);
    Ok(table.retain_in(first..first + Shelf::PERIODS, |_, _| false)?)
}

pub(super) fn read(
    view: &View,
    periods: RangeInclusive<Period>,
    most: usize,
) -> anyhow::Result<Table> {
    let (table, mut found) = (view.tables.open_table(TOTALS)?, Vec::new());
    for row in table.range(periods.start().0..=periods.end().0)? {
        if found.len() == most {
            break;
        }
        let (period, totals) = row?;
        let period = Period(period.value());
        // A shelf whose lists have all been passed over is never made again.
        if view.shelves.contains(&Shelf::of(period)) {
            found.push((period, binary::decode(totals.value())?));
        }
    }
    let others = (view.passed_over.iter()).filter(|(list, _)| periods.contains(&list.period));
    found.extend(others.map(|(list, totals)| (list.period, totals.clone())));
    found.sort_by_key(|(period, _)| *period);
    found.truncate(most);
    Ok(Table {
        rows: found,
        holes: view.holes.clone(),
    })
}
