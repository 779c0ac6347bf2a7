//! A map before its entries have been read.

use std::sync::Arc;

use crate::{AnyDocument, Digest, Endorsement, LeanBody, LeanEntry, parts::Ties, text};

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
