//! What a client keeps besides its documents.

use lanternway_format::{Period, binary};
use serde::{Deserialize, Serialize};

use crate::path_guards::PathGuards;
use crate::pins::Pinned;
use lanternway_download::Guards;

/// The content of the state folder's file `guards`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Memory {
    pub directory_guards: Guards,
    pub path_guards: PathGuards,
    pub base: Base,
    /// As of a read or a write of the folder, where they have a file of their own.
    #[serde(skip)]
    pub pins: Pinned,
}

impl Memory {
    /// In place of one that is damaged or can't be read. That may have said that the newest list must not be named.
    pub fn lost() -> Self {
        Self {
            base: Base::Earlier(None),
            ..Self::default()
        }
    }
}

/// The document that requests name, and that deltas start from.
///
/// A cache can choose which stale list to give. If the client then named that period to the next
/// cache, the two could recognise it. So a stale list is used, but isn't named until independent
/// sources have agreed on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum Base {
    #[default]
    Newest,
    /// The one that was named before the stale list came, if there was one.
    Earlier(Option<Period>),
}

impl Base {
    /// Whether a request may show that the list of this period is held.
    pub fn may_name(self, period: Period) -> bool {
        match self {
            Self::Newest => true,
            Self::Earlier(base) => Some(period) <= base,
        }
    }
}

/// Whether two values are the same in all that the file `guards` has of them.
pub(crate) fn is_stored_alike<T: Serialize>(one: &T, other: &T) -> bool {
    binary::encode(one) == binary::encode(other)
}
