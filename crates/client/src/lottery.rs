//! Draws relays by weight without reading the whole list.
//!
//! A relay that is drawn from all, and kept only if it fits, has the same chance as one drawn from those that fit.

use lanternway_format::{Entries, Flags, PositionWeights};
use rand::RngExt;

use crate::Hop;

/// A sum for each entry would take 800 kB at 50,000 relays. This takes 25 kB.
const BLOCK_ENTRIES: usize = 32;

/// For one list, the weight up to the end of each block of entries.
pub(crate) struct Lottery {
    shares: PositionWeights,
    middles: Vec<u64>,
    exits: Vec<u64>,
}

impl Lottery {
    pub fn new(entries: Entries<'_>, shares: PositionWeights) -> Self {
        let count = entries.len();
        let sums = |hop| {
            let tickets = tickets(entries, shares, hop);
            let add = |sum: &mut u64, first: usize| {
                *sum += (first..count)
                    .take(BLOCK_ENTRIES)
                    .map(&tickets)
                    .sum::<u64>();
                Some(*sum)
            };
            (0..count).step_by(BLOCK_ENTRIES).scan(0, add).collect()
        };
        Self {
            shares,
            middles: sums(Hop::Middle),
            exits: sums(Hop::Exit { port: 0 }),
        }
    }

    /// The index of a `Fast` entry of that list, by its weight for `hop`. Guards are drawn too seldom to need this.
    pub fn draw(&self, entries: Entries<'_>, hop: Hop, rng: &mut impl RngExt) -> Option<usize> {
        let sums = match hop {
            Hop::Guard => return None,
            Hop::Middle => &self.middles,
            Hop::Exit { .. } => &self.exits,
        };
        let ticket = rng.random_range(0..*sums.last().filter(|all| **all > 0)?);
        let block = sums.partition_point(|sum| *sum <= ticket);
        let mut sum = sums[..block].last().copied().unwrap_or(0);
        let tickets = tickets(entries, self.shares, hop);
        (block * BLOCK_ENTRIES..entries.len()).find(|index| {
            sum += tickets(*index);
            sum > ticket
        })
    }
}

fn tickets(entries: Entries<'_>, shares: PositionWeights, hop: Hop) -> impl Fn(usize) -> u64 {
    move |index| {
        let entry = entries.view(index);
        hop.weight_of(entry, &shares) * u64::from(entry.flags.contains(Flags::FAST))
    }
}
