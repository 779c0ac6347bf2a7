//! Deltas and snapshots of [maps](Map). `docs/formats/map-delta.md` specifies the bytes.

mod entries;

use lanternway_format::{
    AnyDocument, Body, Digest, Form, Hash256, LeanBody, Log, Period, UnverifiedLean,
    parts::{HeldMap, Map, MapHead, Midstate, Ties},
};

use crate::{
    DecodeError, Summary,
    adaptive::Number,
    coder::{Coder, Decoder, Encoder},
    frame::{self, Frame, named_base},
    header,
    limits::MAX_REBUILT_BYTES,
};

/// The delta from `base`, which is a map and its document's digest, to `target`. Without a base it is a snapshot.
///
/// The same inputs give the same bytes. The signatures come last, and nothing before them depends on them.
///
/// # Panics
/// If `target` is not [a map](UnverifiedLean::to_map).
pub fn encode_map(base: Option<(&Map, Digest)>, target: &UnverifiedLean) -> Vec<u8> {
    let new = target.map().expect("the target is a map");
    let ((base, digest), nothing) = (base.unzip(), nothing());
    let old = base.unwrap_or(&nothing);
    let mut encoder = Encoder::default();
    // This fails only for a body that can't be written as text. Decoding then refuses the output.
    let _ = code_header(
        &mut encoder,
        old.body(),
        digest,
        target.period(),
        new.body(),
    )
    .and_then(|_| code_ties(&mut encoder, Some(new.ties())))
    .and_then(|_| entries::encode(&mut encoder, old, new));
    let summary = Summary {
        form: Form::Map,
        period: target.period(),
        base: base.map(|base| base.body().period),
    };
    frame::write(summary, encoder, target)
}

/// As [`decode_lean_within`](crate::decode_lean_within), for one who takes a map as well as a whole list. The
/// result has the form that was sent.
///
/// A whole list serves as the base of a map, but a map can't be that of a list: [`DecodeError::BaseIsMap`].
pub fn decode_held_within(
    base: Option<&UnverifiedLean>,
    bytes: &[u8],
    limit_bytes: usize,
) -> Result<UnverifiedLean, DecodeError> {
    let frame = Frame::read(bytes)?;
    if frame.summary.form == Form::List {
        return crate::decode_lean_within(base, bytes, limit_bytes);
    }
    let mut start = Start::read(base, &frame, limit_bytes)?;
    let old = start.base.map_or_else(nothing, of);
    let entries = entries::decode(&mut start.decoder, &old, start.ties.most_entries())?;
    start.decoder.finish()?;

    let map = entries.finish(LeanBody::clone(start.head.unverified_body()))?;
    let map = HeldMap::new(map, start.ties.keys, start.ties.midstate);
    if map.ties().map != start.ties.map && !frame::IS_FUZZING {
        return Err(DecodeError::Mismatch);
    }
    Ok(UnverifiedLean::from_map(
        map,
        start.head.signatures().into(),
    ))
}

/// All but the entries of what [`decode_held_within`] would give, if that is a map. It has the same digest.
pub fn decode_map_head(
    base: Option<&UnverifiedLean>,
    bytes: &[u8],
) -> Result<Option<MapHead>, DecodeError> {
    let frame = Frame::read(bytes)?;
    match frame.summary.form {
        Form::List => Ok(None),
        Form::Map => Ok(Some(Start::read(base, &frame, MAX_REBUILT_BYTES)?.head)),
    }
}

/// A map's frame, read up to its entries.
struct Start<'a> {
    base: Option<&'a UnverifiedLean>,
    decoder: Decoder<'a>,
    head: MapHead,
    ties: Ties,
}

impl<'a> Start<'a> {
    fn read(
        base: Option<&'a UnverifiedLean>,
        frame: &Frame<'a>,
        limit_bytes: usize,
    ) -> Result<Self, DecodeError> {
        if !frame.annex.is_empty() {
            return Err(DecodeError::TrailingBytes);
        }
        let body = base.map(|base| &**base.unverified_body());
        let base = named_base(body, frame.summary.base)?.and(base);
        let blank = Body::default().map_header();
        let old = base.map(|base| match base.form() {
            Form::List => base.unverified_body().map_header(),
            Form::Map => base.unverified_body().with_entries(Vec::new()),
        });
        let (old, digest) = (
            old.as_ref().unwrap_or(&blank),
            base.map(UnverifiedLean::digest),
        );

        let mut decoder = Decoder::new(frame.sections, limit_bytes.min(MAX_REBUILT_BYTES));
        let header = code_header(&mut decoder, old, digest, frame.summary.period, &blank)?;
        let signatures = frame.signatures(&header.keys)?;
        header::check_spelling(&header, &signatures)?;
        let ties = code_ties(&mut decoder, None)?;
        decoder.check()?;
        let head = MapHead::new(header, &ties, signatures);
        frame.check(&head)?;
        Ok(Self {
            base,
            decoder,
            head,
            ties,
        })
    }
}

/// The map of a base of either form.
pub(crate) fn of(base: &UnverifiedLean) -> Map {
    match base.map() {
        Some(held) => Map::clone(held),
        None => Map::of(base.unverified_body()),
    }
}

/// A snapshot's base.
fn nothing() -> Map {
    Map::of(&Body::default().lean())
}

/// As a list's header, but the `log` and `random` lines have models.
fn code_header(
    coder: &mut impl Coder,
    old: &LeanBody,
    old_digest: Option<Digest>,
    period: Period,
    new: &LeanBody,
) -> Result<LeanBody, DecodeError> {
    const BLANK: Log = Log {
        size: 0,
        root: Hash256([0; 32]),
    };
    let [(old, old_log, _), (new, new_log, new_random)] = [old, new].map(|body| {
        let mut header = body.with_entries(Vec::new());
        let log = (header.log.as_mut()).map_or(BLANK, |log| std::mem::replace(log, BLANK));
        let random = header.random.as_mut().map(std::mem::take);
        (header, log, random.unwrap_or_default())
    });
    let wanted = (&new, Digest::default());
    let (mut header, _) = header::code(coder, Form::Map, (&old, old_digest), period, wanted)?;
    if let Some(log) = &mut header.log {
        let expected = (old_log.size).wrapping_add(header.height.0.wrapping_sub(old.height.0));
        log.size = Number::NEW.clone().code_near(coder, expected, new_log.size);
        log.root = Hash256(coder.raw(&new_log.root.0));
    }
    if let Some(random) = &mut header.random {
        let expected = header.parent.map_or(0, |parent| parent.period.0);
        random.period.0 = (Number::NEW.clone()).code_near(coder, expected, new_random.period.0);
        random.value = Hash256(coder.raw(&new_random.value.0));
    }
    Ok(header)
}

/// Only an encoder has `new`.
fn code_ties(coder: &mut impl Coder, new: Option<&Ties>) -> Result<Ties, DecodeError> {
    let hashes = new.map(|new| [new.map, new.keys]).unwrap_or_default();
    let [map, keys] = hashes.map(|hash| Hash256(coder.raw(&hash.0)));
    let midstate = new.map_or(Vec::new(), |new| new.midstate.to_bytes());
    let midstate = Midstate::from_bytes(&Number::NEW.clone().code_bytes(coder, &midstate)?);
    let midstate = midstate.ok_or(DecodeError::Invalid("midstate"))?;
    Ok(Ties {
        map,
        keys,
        midstate,
    })
}
