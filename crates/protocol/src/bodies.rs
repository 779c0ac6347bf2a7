//! Documents between peers and in the journal, as deltas from a recent one where possible.

use std::{collections::BTreeMap, ops::RangeInclusive};

use bytes::Bytes;
use lanternway_codec::DecodeError;
use lanternway_format::{Digest, Document, UnverifiedDocument};

use crate::{
    context::Context,
    message::{Encoded, PARTS},
};

/// The lengths that are sent in [parts](crate::parts). A shorter body isn't worth a second round trip,
/// and a longer one would let a liar have us keep more.
const IN_PARTS: RangeInclusive<usize> = 64 << 10..=3 << 20;

/// Coded documents, by their digest and their base's. We hold few documents, so however often peers
/// ask, there are few to code.
#[derive(Default)]
pub(crate) struct Coded {
    bodies: BTreeMap<(Digest, Option<Digest>), Encoded>,
    parts: BTreeMap<Digest, Bytes>,
}

impl Coded {
    pub fn get(&mut self, base: Option<&Document>, target: &UnverifiedDocument) -> Encoded {
        let base = base.filter(|base| base.period() < target.period());
        let key = (target.digest(), base.map(|base| base.digest()));
        let coded = self.bodies.entry(key).or_insert_with(|| {
            // Without signatures, every peer's parts are the same.
            let whole = encode(base, &target.with_signatures(Vec::new()));
            if !IN_PARTS.contains(&whole.len()) {
                return Encoded::Whole(whole);
            }
            Encoded::InParts(std::array::from_fn(|at| {
                let part = whole.slice(whole.len() * at / PARTS..whole.len() * (at + 1) / PARTS);
                let digest = Digest::of(&part);
                self.parts.insert(digest, part);
                digest
            }))
        });
        coded.clone()
    }

    pub fn part(&self, digest: &Digest) -> Option<&Bytes> {
        self.parts.get(digest)
    }
}

pub(crate) fn encode(base: Option<&Document>, target: &UnverifiedDocument) -> Bytes {
    let base = base.filter(|base| base.period() < target.period());
    lanternway_codec::encode_from(base.map(|base| &**base), target).into()
}

/// Whether it is a delta from a document that we don't hold.
pub(crate) fn lacks_base(cx: &Context, encoded: &[u8]) -> bool {
    let base = lanternway_codec::peek(encoded).ok().and_then(|it| it.base);
    base.is_some_and(|base| cx.documents().all(|it| it.period() != base))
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
