//! A document of which only the map is held.

use std::ops::Deref;

use super::{Map, Midstate, Ties};
use crate::{Digest, Hash256};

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
