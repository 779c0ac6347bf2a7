//! The two forms in which a document is held, and why entries make no map.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::MAX_ENTRIES;

/// How much of a document is held, or sent.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(rename_all = "lowercase")]
pub enum Form {
    /// The whole list.
    #[default]
    List,
    /// Its [`Map`](crate::parts::Map).
    Map,
}

impl fmt::Display for Form {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::List => "list",
            Self::Map => "map",
        })
    }
}

/// Why entries are no map.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message names its fields")]
pub enum MapError {
    #[error("the map has more than {MAX_ENTRIES} entries")]
    TooLarge,
    #[error("the map's entries are not in order of address")]
    Order,
    #[error("two of the map's entries have one id")]
    RepeatedId,
}
