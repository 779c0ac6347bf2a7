//! The outside of a delta: what it rebuilds from what, its two sections, the signatures and any annex.

use lanternway_format::{
    AnyDocument, Body, Endorsement, Form, Format, KeyCertificate, KeyRecord, MAX_DOCUMENT_BYTES,
    Period, Seat, Signature, binary, limits::MAX_DELTA_BYTES,
};
use serde::Deserialize;

use crate::{
    DecodeError,
    coder::{Encoder, Sections},
    limits::{MAP_VERSION, VERSION},
};

const MAX_SIGNATURES: usize = 255;

/// In place of a seat: the signature doesn't use its seat's certificate in the body, and follows whole.
const WHOLE_SIGNATURE: u8 = 255;

/// What a delta says of itself. Nothing vouches for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Summary {
    /// Whether it rebuilds a whole list or a map.
    pub form: Form,
    /// The period of the document that it rebuilds.
    pub period: Period,
    /// The period of the document that it starts from. A snapshot has none.
    pub base: Option<Period>,
}

/// Reads the start of a delta, or of an annex's. The first 22 bytes are always enough.
pub fn peek(mut bytes: &[u8]) -> Result<Summary, DecodeError> {
    Ok(take_summary(&mut bytes)?.1)
}

/// Where the signatures of a whole delta start. Every source of one body sends the same bytes up to there.
pub fn signatures_offset(bytes: &[u8]) -> Result<usize, DecodeError> {
    Ok(Frame::read(bytes)?.signatures_offset)
}

/// A delta without its annex. That of a snapshot is the lean snapshot.
pub fn lean_part(bytes: &[u8]) -> Result<&[u8], DecodeError> {
    Ok(&bytes[..bytes.len() - Frame::read(bytes)?.annex.len()])
}

pub(crate) fn write(summary: Summary, encoder: Encoder, target: &impl AnyDocument) -> Vec<u8> {
    let body = target.unverified_body();
    let version = match summary.form {
        Form::List => body.format as u8,
        Form::Map => MAP_VERSION,
    };
    let mut bytes = binary::encode(&(version, summary.period, summary.base, checksum(target)));
    put_sections(encoder, &mut bytes);
    if body.format == Format::V2 {
        let seats = usual_seats(target).unwrap_or(0);
        bytes.extend(binary::encode(&seats));
        if seats != 0 {
            bytes.extend(target.signatures().iter().flat_map(|each| each.signature.0));
            return bytes;
        }
    }
    bytes.extend(binary::encode(&target.signatures().len()));
    for endorsement @ Endorsement {
        seat,
        certificate,
        signature,
    } in target.signatures()
    {
        let usual =
            seat.0 != WHOLE_SIGNATURE && certificate_of(&body.keys, *seat) == Some(*certificate);
        bytes.extend(if usual {
            binary::encode(&(seat, signature))
        } else {
            binary::encode(&(WHOLE_SIGNATURE, endorsement))
        });
    }
    bytes
}

/// A bit for each signer's seat, if they sign in order and under their certificates in the body.
fn usual_seats(target: &impl AnyDocument) -> Option<u32> {
    let keys = &target.unverified_body().keys;
    target.signatures().iter().try_fold(0, |seats, each| {
        let bit = 1u32.checked_shl(each.seat.0.into())?;
        (bit > seats && certificate_of(keys, each.seat) == Some(each.certificate))
            .then_some(seats | bit)
    })
}

pub(crate) fn write_annex(summary: Summary, encoder: Encoder) -> Vec<u8> {
    let mut bytes = binary::encode(&(VERSION, summary.period, summary.base));
    put_sections(encoder, &mut bytes);
    bytes
}

pub(crate) fn read_annex(mut bytes: &[u8]) -> Result<(Summary, Sections<'_>), DecodeError> {
    let (format, summary) = take_summary(&mut bytes)?;
    let sections = take_sections(&mut bytes)?;
    match (format, bytes) {
        _ if summary.form == Form::Map => Err(DecodeError::OnlyMap),
        (Format::V1, _) => Err(DecodeError::Version(format as u8)),
        (Format::V2, []) => Ok((summary, sections)),
        (Format::V2, _) => Err(DecodeError::TrailingBytes),
    }
}

/// A fuzzer can't guess a hash, so its build compares none.
#[allow(unexpected_cfgs, reason = "cargo-fuzz sets `fuzzing`")]
pub(crate) const IS_FUZZING: bool = cfg!(fuzzing);

pub(crate) struct Frame<'a> {
    pub(crate) format: Format,
    pub(crate) summary: Summary,
    pub(crate) sections: Sections<'a>,
    /// All that follows the signatures.
    pub(crate) annex: &'a [u8],
    checksum: [u8; 4],
    signatures_offset: usize,
    /// One that uses its seat's certificate in the body comes without it.
    signatures: Vec<(Seat, Option<KeyCertificate>, Signature)>,
}

impl<'a> Frame<'a> {
    pub(crate) fn read(whole: &'a [u8]) -> Result<Self, DecodeError> {
        if whole.len() > MAX_DELTA_BYTES {
            return Err(DecodeError::TooLarge(whole.len()));
        }
        let bytes = &mut &*whole;
        let (format, summary) = take_summary(bytes)?;
        Ok(Self {
            format,
            summary,
            checksum: take(bytes)?,
            sections: take_sections(bytes)?,
            signatures_offset: whole.len() - bytes.len(),
            signatures: take_signatures(format, bytes)?,
            annex: bytes,
        })
    }

    /// As [`read`](Self::read), for one who needs the whole list.
    pub(crate) fn read_list(whole: &'a [u8]) -> Result<Self, DecodeError> {
        let frame = Self::read(whole)?;
        match frame.summary.form {
            Form::List => Ok(frame),
            Form::Map => Err(DecodeError::OnlyMap),
        }
    }

    pub(crate) fn signatures(&self, keys: &[KeyRecord]) -> Result<Vec<Endorsement>, DecodeError> {
        let complete = |&(seat, certificate, signature): &(_, Option<_>, _)| {
            let certificate = certificate.or_else(|| certificate_of(keys, seat));
            Ok(Endorsement {
                seat,
                certificate: certificate.ok_or(DecodeError::Invalid("signer"))?,
                signature,
            })
        };
        self.signatures.iter().map(complete).collect()
    }

    /// Tells damage and a wrong base from a forgery. It is no defence: the signatures are.
    pub(crate) fn check(&self, rebuilt: &impl AnyDocument) -> Result<(), DecodeError> {
        if rebuilt.text_bytes() > MAX_DOCUMENT_BYTES {
            Err(DecodeError::DocumentTooLarge)
        } else if checksum(rebuilt) == self.checksum || IS_FUZZING {
            Ok(())
        } else {
            Err(DecodeError::Mismatch)
        }
    }
}

/// Takes a delta up to its signatures.
pub(crate) fn take_unsigned<'a>(bytes: &mut &'a [u8]) -> Result<(Format, &'a [u8]), DecodeError> {
    let (whole, (format, _)) = (*bytes, take_summary(bytes)?);
    let _checksum: [u8; 4] = take(bytes)?;
    take_sections(bytes)?;
    Ok((format, &whole[..whole.len() - bytes.len()]))
}

pub(crate) fn take_signature_bytes<'a>(
    format: Format,
    bytes: &mut &'a [u8],
) -> Result<&'a [u8], DecodeError> {
    let (whole, _) = (*bytes, take_signatures(format, bytes)?);
    Ok(&whole[..whole.len() - bytes.len()])
}

fn take_summary(bytes: &mut &[u8]) -> Result<(Format, Summary), DecodeError> {
    let (format, form) = match take(bytes)? {
        1 => (Format::V1, Form::List),
        VERSION => (Format::V2, Form::List),
        MAP_VERSION => (Format::V2, Form::Map),
        version => return Err(DecodeError::Version(version)),
    };
    let (period, base) = take(bytes)?;
    Ok((format, Summary { form, period, base }))
}

fn put_sections(encoder: Encoder, bytes: &mut Vec<u8>) {
    let (coded, raw) = encoder.finish();
    bytes.extend(binary::encode(&(coded.len(), raw.len())));
    bytes.extend(coded);
    bytes.extend(raw);
}

fn take_sections<'a>(bytes: &mut &'a [u8]) -> Result<Sections<'a>, DecodeError> {
    let (coded_bytes, raw_bytes): (usize, usize) = take(bytes)?;
    let coded = bytes
        .split_off(..coded_bytes)
        .ok_or(DecodeError::Truncated)?;
    let raw = bytes.split_off(..raw_bytes).ok_or(DecodeError::Truncated)?;
    let (coded, []) = coded.as_chunks() else {
        return Err(DecodeError::Invalid("section length"));
    };
    Ok(Sections { coded, raw })
}

fn take_signatures(
    format: Format,
    bytes: &mut &[u8],
) -> Result<Vec<(Seat, Option<KeyCertificate>, Signature)>, DecodeError> {
    let seats: u32 = if format == Format::V2 {
        take(bytes)?
    } else {
        0
    };
    if seats != 0 {
        let signers = (0..u32::BITS as u8).filter(|seat| seats >> seat & 1 == 1);
        return signers
            .map(|seat| Ok((Seat(seat), None, take(bytes)?)))
            .collect();
    }
    let count: usize = take(bytes)?;
    if count > MAX_SIGNATURES {
        return Err(DecodeError::Invalid("number of signatures"));
    }
    let signature = |_| match take(bytes)? {
        WHOLE_SIGNATURE => {
            let whole: Endorsement = take(bytes)?;
            Ok((whole.seat, Some(whole.certificate), whole.signature))
        }
        seat => Ok((Seat(seat), None, take(bytes)?)),
    };
    (0..count).map(signature).collect()
}

fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, DecodeError> {
    let (value, rest) = postcard::take_from_bytes(bytes).map_err(|error| match error {
        postcard::Error::DeserializeUnexpectedEnd => DecodeError::Truncated,
        _ => DecodeError::Invalid("number in its frame"),
    })?;
    *bytes = rest;
    Ok(value)
}

fn certificate_of(keys: &[KeyRecord], seat: Seat) -> Option<KeyCertificate> {
    keys.iter()
        .find(|key| key.seat == seat)
        .map(|key| key.certificate)
}

fn checksum(document: &impl AnyDocument) -> [u8; 4] {
    let [a, b, c, d, ..] = document.digest().0;
    [a, b, c, d]
}

pub(crate) fn named_base<E>(
    base: Option<&Body<E>>,
    needed: Option<Period>,
) -> Result<Option<&Body<E>>, DecodeError> {
    let held = base.map(|base| base.period);
    match needed {
        None => Ok(None),
        Some(_) if held == needed => Ok(base),
        Some(needed) => Err(DecodeError::WrongBase { needed, held }),
    }
}
