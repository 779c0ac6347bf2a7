//! The two things that the chain of documents counts, beside periods.

use std::{fmt, num::ParseIntError, str::FromStr};

use serde::{Deserialize, Serialize};

/// How many documents a batch's height may be ahead of the newest document of an authority that
/// accepts, holds or stamps it.
pub const MAX_BATCH_LEAD: u64 = 3;

/// Names a committee by the number of hand-overs that led to it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Epoch(pub u32);

impl Epoch {
    /// The founders'.
    pub const FOUNDING: Self = Self(0);

    /// The one after it.
    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    /// The one before it, or the founders' again.
    #[must_use]
    pub fn previous(self) -> Self {
        Self(self.0.saturating_sub(1))
    }

    /// Its place in a list that starts with the founders'.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// How many documents a chain has. Unlike the period, it stands still in an outage, so whatever
/// expires by it outlasts one.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Height(pub u64);

impl Height {
    /// That of a chain with no document yet.
    pub const ZERO: Self = Self(0);

    /// That of a network's first document.
    pub const FIRST: Self = Self(1);

    /// That of the next document.
    #[must_use]
    pub fn next(self) -> Self {
        self.after(1)
    }

    /// The height after this many more documents.
    #[must_use]
    pub fn after(self, documents: u64) -> Self {
        Self(self.0.saturating_add(documents))
    }

    /// The height this many documents earlier, or zero.
    #[must_use]
    pub fn before(self, documents: u64) -> Self {
        Self(self.0.saturating_sub(documents))
    }

    /// How many documents have come since `earlier`, or zero if that is later.
    pub fn since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

impl FromStr for Height {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Self)
    }
}

impl fmt::Display for Height {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
