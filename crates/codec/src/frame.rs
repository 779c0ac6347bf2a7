//! The outside of a delta: what it rebuilds from what, its two sections, and the signatures.

use lanternway_format::{
    Body, Endorsement, KeyCertificate, Period, Seat, UnverifiedDocument, binary,
    limits::MAX_DELTA_BYTES,
};
use serde::Deserialize;

use crate::DecodeError;

/// The format's version, and a delta's first byte.
pub(crate) const VERSION: u8 = 1;

const MAX_SIGNATURES: usize = 255;

/// In place of a seat: the signature doesn't use its seat's certificate in the body, and follows whole.
const WHOLE_SIGNATURE: u8 = 255;

/// What a delta says of itself. Nothing vouches for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Summary {
    /// The period of the document that it rebuilds.
    pub period: Period,
    /// The period of the document that it starts from. A snapshot has none.
    pub base: Option<Period>,
}

/// Reads the start of a delta. The first 22 bytes are always enough.
pub fn peek(mut bytes: &[u8]) -> Result<Summary, DecodeError> {
    take_summary(&mut bytes)
}

/// Where the signatures of a whole delta start. Every source of one body sends the same bytes up to there.
pub fn signatures_offset(bytes: &[u8]) -> Result<usize, DecodeError> {
    Ok(bytes.len() - Frame::read(bytes)?.signatures.len())
}

pub(crate) fn write(
    summary: Summary,
    coded: &[u8],
    raw: &[u8],
    target: &UnverifiedDocument,
) -> Vec<u8> {
    let start = binary::encode(&(
        VERSION,
        summary.period,
        summary.base,
        checksum(target),
        coded.len(),
        raw.len(),
    ));
    let mut signatures = binary::encode(&target.signatures().len());
    for endorsement @ Endorsement {
        seat,
        certificate,
        signature,
    } in target.signatures()
    {
        let usual = seat.0 != WHOLE_SIGNATURE
            && certificate_of(target.unverified_body(), *seat) == Some(*certificate);
        signatures.extend(if usual {
            binary::encode(&(seat, signature))
        } else {
            binary::encode(&(WHOLE_SIGNATURE, endorsement))
        });
    }
    [&start, coded, raw, &signatures].concat()
}

pub(crate) struct Frame<'a> {
    pub(crate) summary: Summary,
    pub(crate) coded: &'a [[u8; 4]],
    pub(crate) raw: &'a [u8],
    checksum: [u8; 4],
    signatures: &'a [u8],
}

impl<'a> Frame<'a> {
    pub(crate) fn read(mut bytes: &'a [u8]) -> Result<Self, DecodeError> {
        if bytes.len() > MAX_DELTA_BYTES {
            return Err(DecodeError::TooLarge(bytes.len()));
        }
        let summary = take_summary(&mut bytes)?;
        let (checksum, coded_bytes, raw_bytes): (_, usize, usize) = take(&mut bytes)?;
        let coded = bytes
            .split_off(..coded_bytes)
            .ok_or(DecodeError::Truncated)?;
        let raw = bytes.split_off(..raw_bytes).ok_or(DecodeError::Truncated)?;
        let (coded, []) = coded.as_chunks() else {
            return Err(DecodeError::Invalid("section length"));
        };
        Ok(Self {
            summary,
            coded,
            raw,
            checksum,
            signatures: bytes,
        })
    }

    pub(crate) fn signatures(&self, body: &Body) -> Result<Vec<Endorsement>, DecodeError> {
        let mut bytes = self.signatures;
        let count: usize = take(&mut bytes)?;
        if count > MAX_SIGNATURES {
            return Err(DecodeError::Invalid("number of signatures"));
        }
        let signatures = (0..count)
            .map(|_| take_signature(&mut bytes, body))
            .collect::<Result<_, _>>()?;
        if bytes.is_empty() {
            Ok(signatures)
        } else {
            Err(DecodeError::TrailingBytes)
        }
    }

    /// Tells damage and a wrong base from a forgery. It is no defence: the signatures are.
    #[allow(unexpected_cfgs, reason = "cargo-fuzz sets `fuzzing`")]
    pub(crate) fn check(&self, rebuilt: &UnverifiedDocument) -> Result<(), DecodeError> {
        if checksum(rebuilt) == self.checksum || cfg!(fuzzing) {
            Ok(())
        } else {
            Err(DecodeError::Mismatch)
        }
    }
}

fn take_summary(bytes: &mut &[u8]) -> Result<Summary, DecodeError> {
    match take(bytes)? {
        VERSION => Ok(Summary {
            period: take(bytes)?,
            base: take(bytes)?,
        }),
        version => Err(DecodeError::Version(version)),
    }
}

fn take_signature(bytes: &mut &[u8], body: &Body) -> Result<Endorsement, DecodeError> {
    let seat = Seat(take(bytes)?);
    if seat.0 == WHOLE_SIGNATURE {
        return take(bytes);
    }
    let certificate = certificate_of(body, seat).ok_or(DecodeError::Invalid("signer"))?;
    Ok(Endorsement {
        seat,
        certificate,
        signature: take(bytes)?,
    })
}

fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, DecodeError> {
    let (value, rest) = postcard::take_from_bytes(bytes).map_err(|error| match error {
        postcard::Error::DeserializeUnexpectedEnd => DecodeError::Truncated,
        _ => DecodeError::Invalid("number in its frame"),
    })?;
    *bytes = rest;
    Ok(value)
}

fn certificate_of(body: &Body, seat: Seat) -> Option<KeyCertificate> {
    body.keys
        .iter()
        .find(|key| key.seat == seat)
        .map(|key| key.certificate)
}

fn checksum(document: &UnverifiedDocument) -> [u8; 4] {
    let [a, b, c, d, ..] = document.digest().0;
    [a, b, c, d]
}
