//! A map before its entries have been read.

use std::sync::Arc;

use super::{Midstate, Parts, header_hash};
use crate::{AnyDocument, Digest, Endorsement, Hash256, LeanBody, LeanEntry, text};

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
    pub(super) fn digest(&self, header: &LeanBody) -> Digest {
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

/// All of a map but its entries, which is enough to check the signatures. A few hundred bytes can describe
/// 100,000 entries, so a reader checks those first. See `journal/design/a-map-is-verified-before-it-is-expanded.md`.
#[derive(Clone, Debug)]
pub struct MapHead {
    header: Arc<LeanBody>,
    digest: Digest,
    body_bytes: usize,
    signatures: Vec<Endorsement>,
}

impl MapHead {
    /// From a [map's header](crate::Body::map_header).
    pub fn new(header: LeanBody, ties: &Ties, signatures: Vec<Endorsement>) -> Self {
        Self {
            digest: ties.digest(&header),
            header: header.into(),
            body_bytes: ties.midstate.body_bytes(),
            signatures,
        }
    }
}

impl AnyDocument for MapHead {
    type Entry = LeanEntry;

    fn unverified_body(&self) -> &Arc<LeanBody> {
        &self.header
    }

    fn digest(&self) -> Digest {
        self.digest
    }

    fn annex_digest(&self) -> Option<Digest> {
        Some(Digest::default())
    }

    fn signatures(&self) -> &[Endorsement] {
        &self.signatures
    }

    fn text_bytes(&self) -> usize {
        self.body_bytes + text::signatures_bytes(&self.signatures)
    }
}
