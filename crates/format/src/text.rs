//! A document's text. `docs/formats/document.md` specifies it.
//!
//! The writer defines the one spelling: the parser writes out what it read and compares.

mod entry_line;

use std::{
    io::Write as _,
    iter::{Peekable, once},
    str::FromStr,
    str::Split,
    sync::Arc,
};

use crate::{
    Body, Committee, DocumentId, Endorsement, Entry, FieldError, Handover, KeyCertificate,
    KeyRecord, MAX_DOCUMENT_BYTES, MAX_ENTRIES, NextHandover, Period, PositionWeights, Profile,
    Revocation, Role, Seat, UnverifiedDocument, limits::MAX_OTHER_LINES,
};

const FIRST_LINE: &str = "lanternway-directory 1";

/// Why text is not a document.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message names its fields")]
pub enum ParseError {
    #[error("it is larger than the limit of {MAX_DOCUMENT_BYTES} bytes or {MAX_ENTRIES} entries")]
    TooLarge,
    #[error("it is not a document: its first line is not exactly `{FIRST_LINE}`")]
    NotADocument,
    #[error(
        "it has a byte-order mark or CRLF line ends; signed bytes are exact, so copy it unchanged"
    )]
    Resaved,
    #[error("it is cut short: its last line has no line end")]
    Truncated,
    #[error("line {line}: {cause}")]
    Field { line: usize, cause: FieldError },
    #[error("line {line} is missing, out of order or not in its one allowed spelling")]
    Spelling { line: usize },
}

macro_rules! line {
    ($out:expr, $($format:tt)*) => {
        writeln!($out, $($format)*).expect("writing to memory")
    };
}

/// Writes a body's lines before its entries, with room for the rest of the document.
pub(crate) fn render_header(body: &Body) -> Vec<u8> {
    let mut out = Vec::with_capacity(8192 + body.entries.len() * 240);
    line!(out, "{FIRST_LINE}");
    line!(out, "network {}", body.network);
    line!(out, "period {}", body.period);
    line!(out, "valid-after {}", body.valid_after);
    line!(out, "valid-until {}", body.valid_until);
    line!(out, "height {}", body.height);
    if let Some(parent) = body.parent {
        line!(out, "parent {} {}", parent.period, parent.digest);
    }
    line!(out, "merge {}", body.merge_version);
    if let Some(plan) = body.merge_plan {
        line!(out, "merge-plan {plan}");
    }
    let voters: String = body.voters.iter().map(|seat| format!(" {seat}")).collect();
    line!(out, "votes {}{voters}", body.votes);
    for (name, value) in &body.params {
        line!(out, "param {name} {value}");
    }
    for version in &body.recommended_versions {
        line!(out, "recommended-version {version}");
    }
    let PositionWeights {
        guard_as_guard,
        exit_as_exit,
        both_as_guard,
        both_as_exit,
    } = body.position_weights;
    line!(
        out,
        "position-weights {guard_as_guard} {exit_as_exit} {both_as_guard} {both_as_exit}"
    );
    for handover in &body.handovers {
        line!(out, "handover {handover}");
    }
    for KeyRecord {
        seat,
        floor,
        floor_since,
        certificate,
    } in &body.keys
    {
        line!(out, "key {seat} {floor} {floor_since} {certificate}");
    }
    for Revocation { seat, below, since } in &body.earlier_revocations {
        line!(out, "revoked {seat} {below} {since}");
    }
    if let Some(NextHandover { named_in, handover }) = &body.next_handover {
        line!(out, "next-handover {named_in} {handover}");
    }
    out
}

/// Writes the entries' lines, and returns where each starts and the last ends. A line that is
/// among `known`, in order of identity, is copied: that takes a fraction of the time.
pub(crate) fn render_entries<'a>(
    entries: &[Entry],
    known: impl Iterator<Item = (&'a Entry, &'a [u8])>,
    out: &mut Vec<u8>,
) -> Arc<[usize]> {
    let (start, mut known) = (out.len(), known.peekable());
    let write = |entry: &Entry| {
        let identity = &entry.profile.identity;
        let is_gone = |(old, _): &(&Entry, _)| {
            old.profile.identity != *identity && old.profile.identity < *identity
        };
        while known.next_if(is_gone).is_some() {}
        match known.next_if(|(old, _)| *old == entry) {
            Some((_, line)) => out.extend_from_slice(line),
            None => entry_line::write(entry, out),
        }
        out.len()
    };
    once(start).chain(entries.iter().map(write)).collect()
}

pub(crate) fn render_signatures(signatures: &[Endorsement], out: &mut Vec<u8>) {
    for Endorsement {
        seat,
        certificate,
        signature,
    } in signatures
    {
        line!(out, "signature {seat} {certificate} {signature}");
    }
}

pub(crate) fn parse(bytes: &[u8]) -> Result<UnverifiedDocument, ParseError> {
    if bytes.len() > MAX_DOCUMENT_BYTES {
        return Err(ParseError::TooLarge);
    }
    let mut lines = bytes.split_inclusive(|byte| *byte == b'\n');
    let first = lines.next().unwrap_or_default();
    if first.starts_with("\u{feff}".as_bytes()) || first.ends_with(b"\r\n") {
        return Err(ParseError::Resaved);
    }
    if first.strip_suffix(b"\n") != Some(FIRST_LINE.as_bytes()) {
        return Err(ParseError::NotADocument);
    }
    let (mut body, mut signatures) = (Body::default(), Vec::new());
    for (line, text) in (2..).zip(lines) {
        let text = String::from_utf8_lossy(text.strip_suffix(b"\n").ok_or(ParseError::Truncated)?);
        Fields::whole(&text, |fields| {
            read_line(fields, &mut body, &mut signatures)
        })
        .map_err(|cause| ParseError::Field { line, cause })?;
        if let [.., before, last] = &body.entries[..]
            && before.profile.identity >= last.profile.identity
        {
            return Err(ParseError::Spelling { line });
        }
        if body.entries.len() > MAX_ENTRIES || line - body.entries.len() > MAX_OTHER_LINES {
            return Err(ParseError::TooLarge);
        }
    }
    let document = UnverifiedDocument::new(body, signatures);
    if document.text() != bytes {
        let same = bytes
            .iter()
            .zip(document.text())
            .take_while(|(a, b)| a == b);
        return Err(ParseError::Spelling {
            line: 1 + same.filter(|(byte, _)| **byte == b'\n').count(),
        });
    }
    Ok(document)
}

fn read_line(
    fields: &mut Fields<'_>,
    body: &mut Body,
    signatures: &mut Vec<Endorsement>,
) -> Result<(), FieldError> {
    match fields.word() {
        "relay" => body.entries.push(read_entry(Role::Relay, fields)?),
        "cache" => body.entries.push(read_entry(Role::Cache, fields)?),
        "network" => body.network = fields.next("a digest")?,
        "period" => body.period = Period(fields.next("a period")?),
        "valid-after" => body.valid_after = fields.next("an RFC 3339 time")?,
        "valid-until" => body.valid_until = fields.next("an RFC 3339 time")?,
        "height" => body.height = fields.next("a height")?,
        "parent" => {
            body.parent = Some(DocumentId {
                period: Period(fields.next("a period")?),
                digest: fields.next("a digest")?,
            });
        }
        "merge" => body.merge_version = fields.next("a merge version")?,
        "merge-plan" => body.merge_plan = Some(crate::MergePlan::read(fields)?),
        "votes" => {
            body.votes = fields.next("a digest")?;
            while !fields.is_done() && body.voters.len() < Committee::MAX_MEMBERS {
                body.voters.push(Seat(fields.next("a seat")?));
            }
        }
        "param" => {
            body.params
                .insert(fields.next("a parameter's name")?, fields.next("a number")?);
        }
        "recommended-version" => {
            body.recommended_versions.insert(fields.next("a version")?);
        }
        "position-weights" => {
            body.position_weights = PositionWeights {
                guard_as_guard: fields.next("a share")?,
                exit_as_exit: fields.next("a share")?,
                both_as_guard: fields.next("a share")?,
                both_as_exit: fields.next("a share")?,
            };
        }
        "handover" => body.handovers.push(Handover::read(fields)?),
        "key" => body.keys.push(KeyRecord {
            seat: Seat(fields.next("a seat")?),
            floor: fields.next("a serial number")?,
            floor_since: fields.next("a height")?,
            certificate: KeyCertificate::read(fields)?,
        }),
        "revoked" => body.earlier_revocations.push(Revocation {
            seat: Seat(fields.next("a seat")?),
            below: fields.next("a serial number")?,
            since: fields.next("a height")?,
        }),
        "next-handover" => {
            body.next_handover = Some(NextHandover {
                named_in: Period(fields.next("a period")?),
                handover: Handover::read(fields)?,
            });
        }
        "signature" => signatures.push(Endorsement {
            seat: Seat(fields.next("a seat")?),
            certificate: KeyCertificate::read(fields)?,
            signature: fields.next("a signature")?,
        }),
        other => return Err(FieldError::new("a known keyword", other)),
    }
    Ok(())
}

fn read_entry(role: Role, fields: &mut Fields<'_>) -> Result<Entry, FieldError> {
    let nickname = fields.next("a nickname")?;
    let identity = fields.next("an identity key")?;
    let onion_key = fields.next("an onion key")?;
    let ipv4 = fields.optional("an IPv4 address and port")?;
    let ipv6 = fields.optional("an IPv6 address and port")?;
    let flags = fields.next("flags")?;
    let weight = fields.next("a weight")?;
    let version = fields.next("a version")?;
    let policy = fields.next("an exit policy")?;
    let family = fields.optional("a family key")?;
    let revision = fields.next("a revision")?;
    let idle_since = fields.optional("a height")?;
    let profile = Profile {
        role,
        identity,
        revision,
        nickname,
        onion_key,
        ipv4,
        ipv6,
        version,
        policy,
        family,
        probe_port: None,
        contact: None,
        standing: crate::Standing::Active,
    };
    let mut entry = Entry {
        flags,
        weight,
        idle_since,
        ..Entry::new(profile)
    };
    if !fields.is_done() {
        let word = fields.word();
        hex::decode(word)
            .ok()
            .and_then(|bytes| entry.set_additions(&bytes))
            .ok_or_else(|| FieldError::new("the end of the line", word))?;
    }
    Ok(entry)
}

/// The space-separated fields of a line.
pub(crate) struct Fields<'a>(Peekable<Split<'a, char>>);

impl<'a> Fields<'a> {
    /// Reads a line, refusing fields that `read` leaves over.
    pub(crate) fn whole<T>(
        line: &'a str,
        read: impl FnOnce(&mut Self) -> Result<T, FieldError>,
    ) -> Result<T, FieldError> {
        let mut fields = Self(line.split(' ').peekable());
        let value = read(&mut fields)?;
        fields.0.next().map_or(Ok(value), |extra| {
            Err(FieldError::new("the end of the line", extra))
        })
    }

    pub(crate) fn next<T: FromStr>(&mut self, expected: &'static str) -> Result<T, FieldError> {
        let word = self.word();
        word.parse().map_err(|_| FieldError::new(expected, word))
    }

    pub(crate) fn is_done(&mut self) -> bool {
        self.0.peek().is_none()
    }

    fn optional<T: FromStr>(&mut self, expected: &'static str) -> Result<Option<T>, FieldError> {
        match self.0.next_if_eq(&"-") {
            Some(_) => Ok(None),
            None => self.next(expected).map(Some),
        }
    }

    fn word(&mut self) -> &'a str {
        self.0.next().unwrap_or_default()
    }
}
