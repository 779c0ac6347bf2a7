//! Waits, counted so that records from many hosts add up exactly.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Times are rounded up to this many leading bits of a millisecond count: by 1.6% at most.
const SIGNIFICANT_BITS: u32 = 7;
/// And by this much at most, since a late list's seconds are counted at the end of an outage's minutes.
const MAX_STEP_MS: u64 = 64;

/// A distribution of times, some of which may never have ended.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Stored", from = "Stored")]
pub struct Histogram {
    counts: BTreeMap<u64, u64>,
    unfinished: u64,
}

/// Pairs rather than a map, whose numeric keys wouldn't survive inside a tagged JSON event.
#[derive(Serialize, Deserialize)]
struct Stored {
    ms_counts: Vec<(u64, u64)>,
    unfinished: u64,
}

impl Histogram {
    /// Counts one time, or with `None` one that never ended.
    pub fn record(&mut self, time: Option<Duration>) {
        let Some(time) = time else {
            self.unfinished += 1;
            return;
        };
        let ms = time.as_micros().div_ceil(1000) as u64;
        let step = 1 << (u64::BITS - ms.leading_zeros()).saturating_sub(SIGNIFICANT_BITS);
        *self
            .counts
            .entry(ms.next_multiple_of(MAX_STEP_MS.min(step)))
            .or_default() += 1;
    }

    /// Adds all of `other`'s times.
    pub fn merge(&mut self, other: &Self) {
        for (ms, count) in &other.counts {
            *self.counts.entry(*ms).or_default() += count;
        }
        self.unfinished += other.unfinished;
    }

    /// How many were counted, the unfinished included.
    pub fn count(&self) -> u64 {
        self.counts.values().sum::<u64>() + self.unfinished
    }

    /// How many never ended.
    pub fn unfinished(&self) -> u64 {
        self.unfinished
    }

    /// How many ended within `time`.
    pub fn within(&self, time: Duration) -> u64 {
        let early = self.counts.range(..=time.as_millis() as u64);
        early.map(|(_, count)| count).sum()
    }

    /// In seconds. It is infinite if one never ended.
    pub fn mean(&self) -> f64 {
        let sum_ms: u64 = self.counts.iter().map(|(ms, count)| ms * count).sum();
        match self.unfinished {
            0 => sum_ms as f64 / 1000.0 / self.count() as f64,
            _ => f64::INFINITY,
        }
    }

    /// The seconds within which `share` of all ended: infinite if too few did, 0 if there are none.
    pub fn quantile(&self, share: f64) -> f64 {
        let mut left = (share * self.count() as f64).ceil() as u64;
        for (ms, count) in &self.counts {
            left = left.saturating_sub(*count);
            if left == 0 {
                return *ms as f64 / 1000.0;
            }
        }
        if left == 0 { 0.0 } else { f64::INFINITY }
    }
}

impl From<Histogram> for Stored {
    fn from(histogram: Histogram) -> Self {
        Self {
            ms_counts: histogram.counts.into_iter().collect(),
            unfinished: histogram.unfinished,
        }
    }
}

impl From<Stored> for Histogram {
    fn from(stored: Stored) -> Self {
        Self {
            counts: stored.ms_counts.into_iter().collect(),
            unfinished: stored.unfinished,
        }
    }
}
