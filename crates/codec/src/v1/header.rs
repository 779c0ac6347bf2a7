//! The header of a snapshot of version 1.

use lanternway_format::{Body, Digest, Format, Period, binary, limits::MAX_OTHER_LINES};
use serde::{Serialize, de::DeserializeOwned};

use crate::{DecodeError, coder::Coder, header::Header};

/// Codes the header of `new`, which is for `period`, and returns it as a body with no entries.
pub(super) fn code(
    coder: &mut impl Coder,
    period: Period,
    new: &Body,
) -> Result<Body, DecodeError> {
    let (header, nothing) = (&mut Header::new(coder), Body::default());
    let network = if header.choice(new.network == nothing.network) {
        nothing.network
    } else {
        item(header, Some(&new.network))?
    };
    let (valid_after, valid_until, height) = header.times(&nothing, period, new);
    Ok(Body {
        format: Format::V1,
        network,
        period,
        valid_after,
        valid_until,
        height,
        parent: header.parent(period, new.parent),
        merge_version: header.near(0, new.merge_version.into()) as u32,
        voters: list(header, new.voters.clone())?,
        votes: Digest(header.coder.raw(&new.votes.0)),
        params: list(header, new.params.clone())?,
        recommended_versions: list(header, new.recommended_versions.clone())?,
        position_weights: header.position_weights(nothing.position_weights, new.position_weights),
        handovers: list(header, new.handovers.clone())?,
        keys: list(header, new.keys.clone())?,
        ..nothing
    })
}

fn list<T: Serialize + DeserializeOwned, List: FromIterator<T>>(
    header: &mut Header<'_, impl Coder>,
    new: impl IntoIterator<Item = T, IntoIter: ExactSizeIterator>,
) -> Result<List, DecodeError> {
    let mut new = new.into_iter();
    let count = header.near(0, new.len() as u64);
    if count > MAX_OTHER_LINES as u64 {
        return Err(DecodeError::Invalid("number of header lines"));
    }
    (0..count)
        .map(|_| item(header, new.next().as_ref()))
        .collect()
}

fn item<T: Serialize + DeserializeOwned>(
    header: &mut Header<'_, impl Coder>,
    new: Option<&T>,
) -> Result<T, DecodeError> {
    let bytes = header.bytes(&new.map(binary::encode).unwrap_or_default())?;
    binary::decode(&bytes).map_err(|_| DecodeError::Invalid("header line"))
}
