//! The ways in which a cache can fail its clients.

use lanternway_net::seal::Hint;
use serde::{Deserialize, Serialize};

const INFLATION: u32 = 1000;

/// A way for a cache to fail its clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum BadCache {
    /// Serves the document that was in use when it turned bad, for ever.
    Stale,
    /// Flips a bit in each kB of each body, before any sealing.
    Corrupt,
    /// Stops in the middle of each reply.
    Truncated,
    /// Sends 80 bytes a second.
    Trickling,
    /// Serves the document in use with only five of its signatures.
    FiveSignatures,
    /// Follows a true update with bytes that never end, and sends each piece of a pull four times.
    Expanding,
    /// Serves well, but advertises a thousand times its capacity: see [`BadCache::advertised`].
    InflatedCapacity,
    /// Says that it is busy, and points to addresses that never answer.
    FalseHints,
    /// Takes connections and never answers, not even a probe.
    Silent,
    /// Announces 2 MiB, and sends 26 KiB a second: fast enough to look like a slow link.
    Dawdling,
    /// Serves a genuine old snapshot, and points only to caches that do the same.
    Accomplices,
    /// Says only that it is busy.
    AlwaysBusy,
    /// Offers an empty line, confirms each place in it, and never sends a reply.
    FalsePromises,
    /// Serves well, but for one false bit in one range of each client's snapshot.
    FalseRange,
}

impl BadCache {
    /// The pace of one that is slow on purpose.
    pub(super) fn bytes_per_s(self) -> Option<u32> {
        match self {
            Self::Trickling => Some(80),
            Self::Dawdling => Some(26 * 1024),
            _ => None,
        }
    }

    /// Whether its trick needs a long exchange, so that it puts no bytes in its first reply.
    pub(super) fn is_slow_or_endless(self) -> bool {
        self.bytes_per_s().is_some() || self == Self::Expanding
    }

    /// Whether every delta that it sends is still true.
    pub fn serves_deltas(self) -> bool {
        matches!(self, Self::InflatedCapacity | Self::FalseRange)
    }

    /// The capacity to configure a cache with that will be bad in this way.
    pub fn advertised(self, capacity: u32) -> u32 {
        match self {
            Self::InflatedCapacity => capacity.saturating_mul(INFLATION),
            _ => capacity,
        }
    }
}

/// How a cache is bad at present.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Misconduct {
    /// The way.
    pub how: BadCache,
    /// The period of the document that a stale cache, or an accomplice, serves.
    pub old_period: u64,
    /// The caches that are bad in the same way, this one included.
    pub accomplices: Vec<Hint>,
}
