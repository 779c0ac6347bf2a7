//! Quiet votes: an authority repeats the listed weight unless it has news.
//!
//! The median of noisy measurements moves whenever the set of voters does, and every move costs
//! every client bytes. So a measurement is voted only while it is newer than the listed weight.

use std::collections::BTreeMap;

use lanternway_format::{Period, PublicKey};
use serde::{Deserialize, Serialize};

use crate::round_weight;

/// What one authority had measured when each listed weight last moved.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuietVotes(BTreeMap<PublicKey, Memory>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Memory {
    /// The measurement that the listed weight has already taken in.
    settled: u32,
    /// At the last vote: its period, the listed weight, and the measurement.
    period: Period,
    listed: u32,
    measured: u32,
}

impl QuietVotes {
    /// The weight to vote for a relay that the parent lists with weight `listed`.
    pub fn vote(&mut self, relay: PublicKey, period: Period, listed: u32, measured: u32) -> u32 {
        let measured = round_weight(measured);
        let settled = match self.0.get(&relay) {
            Some(last) if last.listed == listed => last.settled,
            // However long ago that vote was. The others may have no scanner, and so can't have told our news.
            Some(last) => last.measured,
            None => measured,
        };
        let memory = Memory {
            settled,
            period,
            listed,
            measured,
        };
        self.0.insert(relay, memory);
        // An old measurement is still voted against a weight that is far off, so that neither
        // liars nor a lost memory can keep it there.
        let (low, high) = (listed.min(measured), listed.max(measured));
        if settled != measured || high - low > low / 4 {
            measured
        } else {
            listed
        }
    }

    /// Forgets the relays that weren't voted on in this period.
    pub fn keep_only(&mut self, period: Period) {
        self.0.retain(|_, memory| memory.period == period);
    }
}
