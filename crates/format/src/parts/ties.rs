//! What ties a map to its document's digest.

use super::{Midstate, Parts, header_hash};
use crate::{Digest, Hash256, LeanBody};

/// The length of an entry's line whose fields are all as short as they can be.
const LEAST_LINE_BYTES: usize = 94;

/// What ties a header to its document's digest. Nobody need vouch for it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ties {
    /// The [hash](super::Map::hash) of the map.
    pub map: Hash256,
    /// The [root](super::KeyTree::root) of the keys.
    pub keys: Hash256,
    /// The hash of the text that isn't held.
    pub midstate: Midstate,
}

impl Ties {
    /// The digest of the document that commits to them and to this header.
    pub(crate) fn digest(&self, header: &LeanBody) -> Digest {
        self.midstate.finish(&Parts {
            header: header_hash(header),
            map: self.map,
            keys: self.keys,
        })
    }

    /// The most entries that a list of its length can have.
    pub fn most_entries(&self) -> usize {
        self.midstate.body_bytes() / LEAST_LINE_BYTES
    }
}
