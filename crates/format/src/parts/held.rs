//! A document of which only the map is held.

use std::{fmt, ops::Deref};

use serde::{Deserialize, Serialize};

use super::{Map, Midstate, Ties};
use crate::{Digest, Hash256, LeanDocument, UnverifiedLean, Verified};

/// How much of a document is held, or sent.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(rename_all = "lowercase")]
pub enum Form {
    /// The whole list.
    #[default]
    List,
    /// Its [`Map`].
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

/// A map, and what ties it to its document's digest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HeldMap {
    map: Map,
    ties: Ties,
}

impl HeldMap {
    /// Nobody need vouch for any of the three: signatures on its [digest](Self::digest) do.
    pub fn new(map: Map, keys_root: Hash256, midstate: Midstate) -> Self {
        let ties = Ties {
            map: map.hash(),
            keys: keys_root,
            midstate,
        };
        Self { map, ties }
    }

    /// What travels ahead of its entries.
    pub fn ties(&self) -> &Ties {
        &self.ties
    }

    /// What key proofs are checked against.
    pub fn keys_root(&self) -> Hash256 {
        self.ties.keys
    }

    /// The hash of the text that isn't held.
    pub fn midstate(&self) -> &Midstate {
        &self.ties.midstate
    }

    /// The digest of the document that commits to it.
    pub fn digest(&self) -> Digest {
        self.ties.digest(self.map.body())
    }
}

impl Deref for HeldMap {
    type Target = Map;

    fn deref(&self) -> &Map {
        &self.map
    }
}

impl UnverifiedLean {
    /// How much of it is held.
    pub fn form(&self) -> Form {
        self.map().map_or(Form::List, |_| Form::Map)
    }

    /// The same document as a map. `None` unless it ends with a true `parts` line.
    pub fn to_map(&self) -> Option<Self> {
        if self.map().is_some() {
            return Some(self.clone());
        }
        let (midstate, list) = (Midstate::of(self)?, self.unverified_body());
        let held = HeldMap::new(Map::of(list), list.keys_root(), midstate);
        Some(Self::from_map(held, self.signatures().into())).filter(|map| map == self)
    }
}

impl LeanDocument {
    /// The same document as a map. `None` unless it ends with a true `parts` line.
    pub fn to_map(&self) -> Option<Self> {
        self.0.to_map().map(Verified)
    }
}
