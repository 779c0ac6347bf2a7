//! Quiet votes: an authority repeats the listed weight unless it has news.
//!
//! The median of noisy measurements moves whenever the set of voters does, and every move costs
//! every client bytes. So a measurement is voted only while it is newer than the listed weight.

use std::collections::HashMap;

use lanternway_format::PublicKey;
use serde::{Deserialize, Serialize};

use crate::round_weight;

/// What one authority had measured when each listed weight last moved.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuietVotes(HashMap<PublicKey, Memory>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Memory {
    /// The measurement that the listed weight has already taken in.
    settled: u32,
    /// At the last vote: the parent's height, its weight, and the measurement.
    height: u64,
    listed: u32,
    measured: u32,
}

impl QuietVotes {
    /// The weight to vote for a relay that the parent of this height lists with weight `listed`.
    pub fn vote(&mut self, relay: PublicKey, height: u64, listed: u32, measured: u32) -> u32 {
        let measured = round_weight(measured);
        let settled = match self.0.get(&relay) {
            Some(last) if last.listed == listed => last.settled,
            Some(last) if last.height + 1 == height => last.measured,
            // It moved while we were away, so the others have probably told our news.
            _ => measured,
        };
        let memory = Memory {
            settled,
            height,
            listed,
            measured,
        };
        self.0.insert(relay, memory);
        static V: std::sync::LazyLock<String> = std::sync::LazyLock::new(|| std::env::var("V").unwrap());
        let m = f64::from(measured); let l = f64::from(listed);
        let r = (m / l).max(l / m);
        let fresh = settled != measured;
        let edge = |t: f64| round_weight(l.clamp(m / t, m * t) as u32);
        match V.as_str() {
            "design" => if fresh || r > 1.25 { measured } else { listed },
            "edge" => if fresh || r > 2.0 { measured } else { edge(1.25) },
            "half" => if fresh || r > 1.5 { measured } else { listed },
            "double" => if fresh || r > 2.0 { measured } else { listed },
            "dir" => if fresh && (measured > settled) == (measured > listed) || r > 1.5 { measured } else { listed },
            _ => measured,
        }
    }

    /// Forgets the relays that weren't voted on at this height.
    pub fn keep_only(&mut self, height: u64) {
        self.0.retain(|_, memory| memory.height == height);
    }
}
