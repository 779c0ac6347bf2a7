//! The versions of the merge's rules, and what a vote says of those that its authority can run.

use lanternway_format::{Body, MergeOrder};
use serde::{Deserialize, Serialize};

/// The version of this crate's [`merge`](crate::merge), which is the newest that it has.
pub const MERGE_VERSION: u32 = Version::NEWEST as u32;

/// The rules that this release has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Version {
    /// Those of release 0.3, faults and all. Its documents are audited by them, and a network uses them
    /// until all have upgraded.
    V3 = 3,
    /// Those of release 0.4.
    V4 = 4,
    /// Those of release 0.5. All that they add to a document or an annex is in its room to grow, so
    /// clients and caches of 0.4 carry it.
    V5 = 5,
    /// The same, but a relay that has just become usable lacks `Stable`.
    V6 = 6,
    /// Those of release 0.6. They too add only what readers of earlier releases carry unread.
    V7 = 7,
    /// Those of release 0.7. A relay keeps its place on a crowded address through an outage, the annex
    /// remembers voidings and revocations, and a founding that most ranges have missed takes them in.
    V8 = 8,
}

impl Version {
    /// A network whose last document is of an earlier version moves to this one at once, since those
    /// merged votes of another form.
    pub const OLDEST: Self = Self::V3;

    /// The rules that a new network starts with.
    pub const NEWEST: Self = Self::V8;

    /// All that this release has, ascending.
    pub const ALL: [Self; 6] = [Self::V3, Self::V4, Self::V5, Self::V6, Self::V7, Self::V8];

    /// The rules that made a document, or the nearest that this release has.
    pub fn of<E>(body: &Body<E>) -> Self {
        (Self::ALL.into_iter())
            .rfind(|version| *version as u32 <= body.merge_version)
            .unwrap_or(Self::OLDEST)
    }
}

/// What a vote says of merge versions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MergeOffer {
    /// Those that its authority can run.
    pub versions: Vec<u32>,
    /// An order that its operator installed.
    pub order: Option<MergeOrder>,
}

impl MergeOffer {
    /// The most versions in a vote.
    pub const MAX_VERSIONS: usize = 16;
}
