//! Draws relays by weight without reading the whole list.
//!
//! A relay that is drawn from all, and kept only if it fits, has the same chance as one drawn from those that fit.

use lanternway_format::{Flags, LeanBody, LeanEntry};
use rand::RngExt;

use crate::Hop;

/// A sum for each entry would take 800 kB at 50,000 relays. This takes 25 kB.
const BLOCK_ENTRIES: usize = 32;

/// For one list, the weight up to the end of each block of entries.
pub(crate) struct Lottery {
    middles: Vec<u64>,
    exits: Vec<u64>,
}

impl Lottery {
    pub fn new(list: &LeanBody) -> Self {
        let sums = |hop| {
            let add = |sum: &mut u64, block: &[LeanEntry]| {
                *sum += block.iter().map(|it| tickets(list, hop, it)).sum::<u64>();
                Some(*sum)
            };
            list.entries.chunks(BLOCK_ENTRIES).scan(0, add).collect()
        };
        Self {
            middles: sums(Hop::Middle),
            exits: sums(Hop::Exit { port: 0 }),
        }
    }

    /// A `Fast` entry of that list, by its weight for `hop`. Guards are drawn too seldom to need this.
    pub fn draw<'a>(
        &self,
        list: &'a LeanBody,
        hop: Hop,
        rng: &mut impl RngExt,
    ) -> Option<&'a LeanEntry> {
        let sums = match hop {
            Hop::Guard => return None,
            Hop::Middle => &self.middles,
            Hop::Exit { .. } => &self.exits,
        };
        let ticket = rng.random_range(0..*sums.last().filter(|all| **all > 0)?);
        let block = sums.partition_point(|sum| *sum <= ticket);
        let mut sum = sums[..block].last().copied().unwrap_or(0);
        list.entries[block * BLOCK_ENTRIES..].iter().find(|entry| {
            sum += tickets(list, hop, entry);
            sum > ticket
        })
    }
}

fn tickets(list: &LeanBody, hop: Hop, entry: &LeanEntry) -> u64 {
    hop.weight_of(entry, &list.position_weights) * u64::from(entry.flags.contains(Flags::FAST))
}
