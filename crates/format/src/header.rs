//! The values of those lines of a [`Body`](crate::Body) whose rules rest on whole documents.

use serde::{Deserialize, Serialize};

use crate::{Hash256, Period, Timestamp, Word};

/// The head of an RFC 6962 tree over a document's latest ancestors, the oldest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Log {
    /// How many it has. The first is so many below the document in height.
    pub size: u64,
    /// The tree's root.
    pub root: Hash256,
}

/// A document's `random` line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Random {
    /// The period of the last document whose secret was opened, or 0 if none has been.
    pub period: Period,
    /// It is new in each document.
    pub value: Hash256,
}

/// Notice that releases before this one stop being supported.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RequiredVersion {
    /// The oldest release that will go on working.
    pub version: Word,
    /// From when.
    #[serde(with = "crate::rfc3339")]
    pub from: Timestamp,
}
