//! An annex, as changes to the base's. It follows its document, which says what entries it has.
//!
//! No client waits for it, so its models are plain.

use std::collections::BTreeMap;

use lanternway_format::{
    Allowance, AnnexEntry, Body, Contact, Extension, Fingerprint, Form, Format, Height, LeanBody,
    LeanEntry, PublicKey, Standing, UnverifiedDocument, UnverifiedLean, binary,
    limits::{MAX_ANNEX_BYTES, MAX_RETIRED},
};
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    DecodeError, Summary,
    adaptive::{Bit, Number},
    coder::{Coder, Decoder, Encoder},
    frame::{self, named_base},
    header::Header,
    model::{Likeness, nickname, shared::Shared},
};

/// The annex of `target` as a delta from that of `base`, for one who holds `target` without it.
///
/// A document of format 1 needs none, and gets no bytes.
pub fn encode_annex(base: Option<&Body>, target: &UnverifiedDocument) -> Vec<u8> {
    let body = target.unverified_body();
    match body.format {
        Format::V1 => Vec::new(),
        Format::V2 => write(base, &target.lean_body(), body),
    }
}

/// `lean` is what clients get of `body`, under any names for its families.
pub(crate) fn write(base: Option<&Body>, lean: &LeanBody, body: &Body) -> Vec<u8> {
    let mut encoder = Encoder::default();
    // This fails only for a body that can't be written as text. Decoding then refuses the output.
    let _ = code(&mut encoder, base.unwrap_or(&Body::default()), lean, body);
    let summary = Summary {
        form: Form::List,
        period: body.period,
        base: base.map(|base| base.period),
    };
    frame::write_annex(summary, encoder)
}

/// Joins a document with its annex. `base` is the body that [`peek`](crate::peek) names; a snapshot ignores it.
pub fn decode_annex(
    document: &UnverifiedLean,
    base: Option<&Body>,
    bytes: &[u8],
) -> Result<UnverifiedDocument, DecodeError> {
    decode_annex_within(document, base, bytes, MAX_ANNEX_BYTES)
}

/// As [`decode_annex`], but gives [`DecodeError::DocumentTooLarge`] as soon as the fields that have
/// no fixed length pass `limit_bytes`.
pub fn decode_annex_within(
    document: &UnverifiedLean,
    base: Option<&Body>,
    bytes: &[u8],
    limit_bytes: usize,
) -> Result<UnverifiedDocument, DecodeError> {
    if document.unverified_body().format == Format::V1 {
        return document.with_annex(&[]).map_err(DecodeError::Annex);
    }
    let body = decode_body(document.unverified_body(), base, bytes, limit_bytes)?;
    UnverifiedDocument::join(document.clone(), body).map_err(DecodeError::Annex)
}

/// The body that a document's and an annex make. The caller checks it against the annex's digest.
pub(crate) fn decode_body(
    lean: &LeanBody,
    base: Option<&Body>,
    bytes: &[u8],
    limit_bytes: usize,
) -> Result<Body, DecodeError> {
    let (summary, sections) = frame::read_annex(bytes)?;
    if summary.period != lean.period {
        return Err(DecodeError::Invalid("period of its annex"));
    }
    let mut decoder = Decoder::new(sections, limit_bytes.min(MAX_ANNEX_BYTES));
    let nothing = Body::default();
    let old = named_base(base, summary.base)?.unwrap_or(&nothing);
    let body = code(&mut decoder, old, lean, &nothing)?;
    decoder.finish()?;
    Ok(body)
}

/// `lean` is the document. Only a decoder gets the entries back.
fn code<C: Coder>(
    coder: &mut C,
    old: &Body,
    lean: &LeanBody,
    new: &Body,
) -> Result<Body, DecodeError> {
    let mut body = lean.with_entries(Vec::with_capacity(if C::ENCODING {
        0
    } else {
        lean.entries.len()
    }));
    let [old_lines, new_lines] = [old, new].map(|body| {
        body.unknown_annex_lines
            .iter()
            .map(String::as_bytes)
            .collect::<Vec<_>>()
    });
    let unknown = Header::new(coder).lines(&old_lines, &new_lines)?;
    body.unknown_annex_lines = unknown.into_iter().map(text).collect::<Result<_, _>>()?;
    body.retired = code_retired(coder, &old.retired, &new.retired)?;

    let (mut models, blank) = ([Model::new(), Model::new()], blank());
    let (mut before, mut last_newcomer) = (old.entries.iter().peekable(), blank.clone());
    for (index, line) in LeanEntry::walk(&lean.entries).enumerate() {
        while before.next_if(|old| old.id() < line.id).is_some() {}
        let (old, new) = (
            before.next_if(|old| old.id() == line.id),
            new.entries.get(index),
        );
        let wanted = || new.map_or_else(|| blank.clone(), AnnexEntry::of);
        let differs = |old| new.is_some_and(|new| !new.has_annex_of(old));
        let entry = match old {
            Some(old) if models[0].touched.code(coder, differs(old)) => {
                models[0].code(coder, line, &AnnexEntry::of(old), &wanted())?
            }
            Some(_) if C::ENCODING => continue,
            Some(old) => AnnexEntry::of(old),
            None => {
                last_newcomer = models[1].code(coder, line, &last_newcomer, &wanted())?;
                last_newcomer.clone()
            }
        };
        coder.spend(entry.extension.as_str().len())?;
        if !C::ENCODING {
            body.entries.push(entry.join(line));
        }
    }
    Ok(body)
}

/// Codes which of the base's stay as they are, then the others.
fn code_retired(
    coder: &mut impl Coder,
    old: &BTreeMap<Fingerprint, u32>,
    new: &BTreeMap<Fingerprint, u32>,
) -> Result<BTreeMap<Fingerprint, u32>, DecodeError> {
    let (mut stays, mut number, mut retired) = (Bit::NEW, Number::NEW, old.clone());
    retired.retain(|id, age| stays.code(coder, new.get(id) == Some(age)));
    let added: Vec<_> = new
        .iter()
        .filter(|(id, _)| !retired.contains_key(id))
        .collect();
    let count = number.code(coder, added.len() as u64);
    if count > MAX_RETIRED as u64 {
        return Err(DecodeError::DocumentTooLarge);
    }
    for index in 0..count as usize {
        let (id, age) = added
            .get(index)
            .map_or_else(Default::default, |(id, age)| (**id, **age));
        retired.insert(
            Fingerprint(coder.raw(&id.0)),
            number.code(coder, age.into()) as u32,
        );
        coder.check()?;
    }
    Ok(retired)
}

/// Codes an entry given a like one: itself in the base, or else the last newcomer.
struct Model {
    touched: Bit,
    same_identity: Bit,
    nickname: nickname::Model,
    numbers: [Number; 5],
    small: [Bit; 5],
    family: Shared<'static, Option<PublicKey>>,
    contact: Shared<'static, Option<Contact>>,
    extension: Shared<'static, Extension>,
    length: Number,
}

impl Model {
    fn new() -> Self {
        Self {
            touched: Bit::NEW,
            same_identity: Bit::NEW,
            nickname: nickname::Model::new(),
            numbers: [Number::NEW; 5],
            small: [Bit::NEW; 5],
            family: Shared::new(),
            contact: Shared::new(),
            extension: Shared::new(),
            length: Number::NEW,
        }
    }

    fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        line: &LeanEntry,
        like: &AnnexEntry,
        new: &AnnexEntry,
    ) -> Result<AnnexEntry, DecodeError> {
        let mut identity = like.identity;
        if !self
            .same_identity
            .code(coder, new.identity == like.identity)
        {
            let (start, rest) = identity.0.split_at_mut(size_of::<Fingerprint>());
            start.copy_from_slice(&line.id.0);
            rest.copy_from_slice(&coder.raw_bytes(rest.len(), &new.identity.0[start.len()..])?);
        }
        let [revision, listed_since, bandwidth, spent, since] = &mut self.numbers;
        let [standing, confirmed, address, port, idle] = &mut self.small;
        let (length, context) = (&mut self.length, (Likeness::Nothing, line.family.is_some()));
        let entry = AnnexEntry {
            identity,
            nickname: self.nickname.code(
                coder,
                Likeness::Nothing,
                &like.nickname,
                &new.nickname,
            )?,
            revision: revision.code_near(coder, like.revision.into(), new.revision.into()) as u32,
            standing: code_small(coder, (standing, length), &like.standing, &new.standing)?,
            family: self
                .family
                .code(coder, context, &like.family, &new.family, |coder, key| {
                    spell(coder, length, key)
                })?,
            second_confirmed: confirmed.code(coder, new.second_confirmed != is_second(line))
                != is_second(line),
            unconfirmed_address: code_small(
                coder,
                (address, length),
                &like.unconfirmed_address,
                &new.unconfirmed_address,
            )?,
            probe_port: code_small(coder, (port, length), &like.probe_port, &new.probe_port)?,
            idle_since: code_small(coder, (idle, length), &like.idle_since, &new.idle_since)?,
            listed_since: Height(listed_since.code_near(
                coder,
                like.listed_since.0,
                new.listed_since.0,
            )),
            bandwidth: bandwidth.code_near(coder, like.bandwidth.into(), new.bandwidth.into())
                as u32,
            allowance: Allowance {
                spent_bytes: spent.code_near(
                    coder,
                    like.allowance.spent_bytes.into(),
                    new.allowance.spent_bytes.into(),
                ) as u32,
                since: Height(since.code_near(
                    coder,
                    like.allowance.since.0,
                    new.allowance.since.0,
                )),
            },
            contact: self.contact.code(
                coder,
                context,
                &like.contact,
                &new.contact,
                |coder, contact| spell(coder, length, contact),
            )?,
            extension: self.extension.code(
                coder,
                context,
                &like.extension,
                &new.extension,
                |coder, extension| Ok(length.code_text(coder, extension.as_str())?.parse()?),
            )?,
        };
        coder.check()?;
        Ok(entry)
    }
}

fn is_second(line: &LeanEntry) -> bool {
    line.ipv4.and(line.ipv6).is_some()
}

fn code_small<T: Clone + PartialEq + Serialize + DeserializeOwned>(
    coder: &mut impl Coder,
    (same, length): (&mut Bit, &mut Number),
    like: &T,
    new: &T,
) -> Result<T, DecodeError> {
    if same.code(coder, like == new) {
        return Ok(like.clone());
    }
    spell(coder, length, new)
}

fn spell<T: Serialize + DeserializeOwned>(
    coder: &mut impl Coder,
    length: &mut Number,
    value: &T,
) -> Result<T, DecodeError> {
    let bytes = length.code_bytes(coder, &binary::encode(value))?;
    binary::decode(&bytes).map_err(|_| DecodeError::Invalid("field of its annex"))
}

fn text(bytes: Vec<u8>) -> Result<String, DecodeError> {
    String::from_utf8(bytes).map_err(|_| DecodeError::Invalid("text"))
}

pub(crate) fn blank() -> AnnexEntry {
    AnnexEntry {
        identity: PublicKey::default(),
        nickname: "0".parse().expect("a nickname"),
        revision: 0,
        standing: Standing::Active,
        family: None,
        second_confirmed: false,
        unconfirmed_address: None,
        probe_port: None,
        idle_since: None,
        listed_since: Height::ZERO,
        bandwidth: 0,
        allowance: Allowance::default(),
        contact: None,
        extension: Extension::default(),
    }
}
