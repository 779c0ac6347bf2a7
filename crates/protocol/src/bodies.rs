//! Documents between peers and in the journal, as deltas from a recent one where possible.

use std::collections::BTreeMap;

use bytes::Bytes;
use lanternway_codec::DecodeError;
use lanternway_format::{Digest, Document, UnverifiedDocument};

use crate::context::Context;

/// Coded documents, by their digest and their base's. We hold few documents, so however often peers
/// ask, there are few to code.
#[derive(Default)]
pub(crate) struct Coded(BTreeMap<(Digest, Option<Digest>), Bytes>);

impl Coded {
    pub fn get(&mut self, base: Option<&Document>, target: &UnverifiedDocument) -> Bytes {
        let base = base.filter(|base| base.period() < target.period());
        let key = (target.digest(), base.map(|base| base.digest()));
        let coded = self.0.entry(key).or_insert_with(|| encode(base, target));
        coded.clone()
    }
}

pub(crate) fn encode(base: Option<&Document>, target: &UnverifiedDocument) -> Bytes {
    let base = base.filter(|base| base.period() < target.period());
    lanternway_codec::encode(base.map(|base| &**base.body()), target).into()
}

/// Gives up once the new and changed entries take `limit_bytes` of text.
pub(crate) fn decode(
    cx: &Context,
    encoded: &[u8],
    limit_bytes: usize,
) -> Result<UnverifiedDocument, DecodeError> {
    let period = lanternway_codec::peek(encoded)?.base;
    let base = cx
        .documents()
        .find(|document| Some(document.period()) == period);
    lanternway_codec::decode_within(base.map(|base| &**base), encoded, limit_bytes)
}
