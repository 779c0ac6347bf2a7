//! Documents between peers and in the journal, as deltas from a recent one where possible.

use bytes::Bytes;
use lanternway_codec::DecodeError;
use lanternway_format::{Document, UnverifiedDocument};

use crate::context::Context;

pub(crate) fn encode(base: Option<&Document>, target: &UnverifiedDocument) -> Bytes {
    let base = base.filter(|base| base.period() < target.period());
    lanternway_codec::encode(base.map(|base| &**base.body()), target).into()
}

pub(crate) fn decode(cx: &Context, encoded: &[u8]) -> Result<UnverifiedDocument, DecodeError> {
    let period = lanternway_codec::peek(encoded)?.base;
    let base = cx
        .documents()
        .find(|document| Some(document.period()) == period);
    lanternway_codec::decode(base.map(|base| &**base.body()), encoded)
}
