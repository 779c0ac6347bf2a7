//! What a run comes to.

use std::{collections::BTreeMap, fmt, time::Duration};

use crate::Check;

/// A run in which every check held.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// What happened in it.
    pub counts: Counts,
    /// A hash of every message and its time. Two runs of one plan have the same.
    pub fingerprint: u64,
}

/// How often things happened, so that a run that tests nothing shows.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    sums: BTreeMap<&'static str, u64>,
    maxima: BTreeMap<&'static str, u64>,
}

impl Counts {
    /// The sum or the maximum of this name.
    pub fn get(&self, name: &str) -> u64 {
        self.sums
            .get(name)
            .or(self.maxima.get(name))
            .copied()
            .unwrap_or(0)
    }

    /// Takes in another run's.
    pub fn absorb(&mut self, other: &Self) {
        other
            .sums
            .iter()
            .for_each(|(name, count)| self.add(name, *count));
        other
            .maxima
            .iter()
            .for_each(|(name, value)| self.raise(name, *value));
    }

    pub(crate) fn add(&mut self, name: &'static str, count: u64) {
        *self.sums.entry(name).or_default() += count;
    }

    pub(crate) fn raise(&mut self, name: &'static str, value: u64) {
        let maximum = self.maxima.entry(name).or_default();
        *maximum = value.max(*maximum);
    }
}

impl fmt::Display for Counts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.sums
            .iter()
            .chain(&self.maxima)
            .try_for_each(|(name, value)| writeln!(f, "{value:>14}  {name}"))
    }
}

/// The first check that failed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failure {
    /// Which.
    pub check: Check,
    /// When, since the run began.
    pub at: Duration,
    /// What was seen.
    pub detail: String,
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{:?} at {:.3} s: {}",
            self.check,
            self.at.as_secs_f64(),
            self.detail
        )
    }
}

impl std::error::Error for Failure {}
