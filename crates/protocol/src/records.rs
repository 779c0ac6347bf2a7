//! The names of stored records, and reading them back.

use lanternway_format::{
    DocumentId, Period,
    binary::{self, BinaryError},
};
use serde::de::DeserializeOwned;

use crate::{StoragePlace, Stored, context::Context};

/// A record's place, and its key or the start of its keys.
pub(crate) type Name = (StoragePlace, &'static str);

/// The highest period voted in or sat out.
pub(crate) const ENTERED: Name = (StoragePlace::Disk, "entered");
/// The newest document signed.
pub(crate) const SIGNED: Name = (StoragePlace::Disk, "signed");
pub(crate) const CERTIFICATE: Name = (StoragePlace::Disk, "certificate-");
pub(crate) const PROOF: Name = (StoragePlace::Disk, "proof-");
/// The first period of which the journal knows all that was said.
pub(crate) const FIRST_ROUND: Name = (StoragePlace::Journal, "floor");
pub(crate) const ROUND: Name = (StoragePlace::Journal, "round");
pub(crate) const VOTE: Name = (StoragePlace::Journal, "vote");
pub(crate) const BODY: Name = (StoragePlace::Journal, "body-");
/// By epoch: the hand-over of the highest rank, the one confirmed, and the pledge for it.
pub(crate) const APPROVED: Name = (StoragePlace::Keys, "approved-");
pub(crate) const CONFIRMED: Name = (StoragePlace::Keys, "confirmed-");
pub(crate) const PLEDGE: Name = (StoragePlace::Keys, "pledge-");

/// A stored record can't be read. Starting without it could break a promise that it holds.
#[derive(Debug, thiserror::Error)]
#[error("the record `{key}` ({place:?}) can't be read: {cause}")]
pub struct StartError {
    /// Where it is.
    pub place: StoragePlace,
    /// Its key.
    pub key: String,
    /// What is wrong.
    pub cause: BinaryError,
}

/// What is stored, less all memory of rounds if any was in a void period.
///
/// Such a round was entered ahead of time, and would bar every round before it. Forgetting is as
/// safe as losing the disk and the journal: the clocks then say which rounds to sit out, and
/// nothing is ever signed for a void period again.
pub(crate) fn forget_void_rounds(
    cx: &mut Context,
    mut stored: Stored,
) -> Result<Stored, StartError> {
    let signed = read::<DocumentId>(&stored, SIGNED)?.map(|id| id.period);
    let sat_out = read(&stored, FIRST_ROUND)?.map(Period::previous);
    let mut used = [read(&stored, ENTERED)?, signed, sat_out]
        .into_iter()
        .flatten();
    if used.any(|period| cx.network().is_void(period)) {
        let is_of_rounds = |(place, key): &(StoragePlace, String), _: &mut _| {
            *place == FIRST_ROUND.0 || [ENTERED, SIGNED].contains(&(*place, key))
        };
        for ((place, key), _) in stored.extract_if(.., is_of_rounds) {
            cx.store_bytes(place, key, None);
        }
    }
    Ok(stored)
}

pub(crate) fn read<T: DeserializeOwned>(
    stored: &Stored,
    name: Name,
) -> Result<Option<T>, StartError> {
    Ok(read_all(stored, name)?
        .into_iter()
        .next()
        .map(|(_, value)| value))
}

pub(crate) fn read_all<T: DeserializeOwned>(
    stored: &Stored,
    (place, prefix): Name,
) -> Result<Vec<(String, T)>, StartError> {
    let records = stored.range((place, prefix.to_owned())..);
    records
        .take_while(|((other, key), _)| *other == place && key.starts_with(prefix))
        .map(|((_, key), bytes)| match binary::open(bytes) {
            Ok(value) => Ok((key.clone(), value)),
            Err(cause) => Err(StartError {
                place,
                key: key.clone(),
                cause,
            }),
        })
        .collect()
}
