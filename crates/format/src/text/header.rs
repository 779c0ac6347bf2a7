//! The lines before the entries, and the signatures. A new header line needs only a field of
//! [`Body`], and its place in the writer and the reader here: deltas carry it as text.

use std::io::Write as _;

use super::FIRST_WORD;
use crate::{
    Body, Committee, Digest, DocumentId, Endorsement, FallbackKeys, FieldError, Handover,
    KeyCertificate, KeyRecord, Log, NextHandover, Period, PositionWeights, Random, RequiredVersion,
    Revocation, Seat, UnknownLine, VoidPeriods, field::Fields,
};

/// The keyword of the line that names the annex.
pub(super) const ANNEX: &str = "annex";

macro_rules! line {
    ($out:expr, $($format:tt)*) => {
        writeln!($out, $($format)*).expect("writing to memory")
    };
}

/// Writes a body's lines before its entries.
pub(crate) fn render_header<E>(body: &Body<E>, annex: Option<Digest>) -> Vec<u8> {
    let mut out = Vec::with_capacity(4096);
    line!(out, "{FIRST_WORD} {}", body.format as u8);
    line!(out, "network {}", body.network);
    line!(out, "period {}", body.period);
    line!(out, "valid-after {}", body.valid_after);
    line!(out, "valid-until {}", body.valid_until);
    line!(out, "height {}", body.height);
    if let Some(parent) = body.parent {
        line!(out, "parent {} {}", parent.period, parent.digest);
    }
    if let Some(Log { size, root }) = body.log {
        line!(out, "log {size} {root}");
    }
    if let Some(Random { period, value }) = body.random {
        line!(out, "random {period} {value}");
    }
    if let Some(height) = body.final_before_gap {
        line!(out, "final-height {height}");
    }
    if let Some(height) = body.founding_height {
        line!(out, "founding-height {height}");
    }
    if let Some(height) = body.founding_waits_since {
        line!(out, "founding-waits-since {height}");
    }
    for (VoidPeriods { first, last }, since) in &body.voidings.0 {
        line!(out, "voided {first} {last} {since}");
    }
    line!(out, "merge {}", body.merge_version);
    if let Some(plan) = body.merge_plan {
        line!(out, "merge-plan {plan}");
        if let Some(before) = plan.before {
            line!(out, "merge-before {before}");
        }
    }
    let voters: String = body.voters.iter().map(|seat| format!(" {seat}")).collect();
    line!(out, "votes {}{voters}", body.votes);
    if let Some(annex) = annex {
        line!(out, "{ANNEX} {annex}");
    }
    for (name, value) in &body.params {
        line!(out, "param {name} {value}");
    }
    for (name, value) in &body.int_params {
        line!(out, "int-param {name} {value}");
    }
    for version in &body.recommended_versions {
        line!(out, "recommended-version {version}");
    }
    for version in &body.recommended_relay_versions {
        line!(out, "recommended-relay-version {version}");
    }
    if let Some(RequiredVersion { version, from }) = &body.required_version {
        line!(out, "required-version {version} {from}");
    }
    for (url, FallbackKeys { sealing, identity }) in &body.fallbacks {
        let [sealing, identity] =
            [sealing, identity].map(|it| it.map_or("-".into(), |it| it.to_string()));
        line!(out, "fallback {} {sealing} {identity}", url.as_str());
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
    for (seat, key) in &body.sealing_keys {
        line!(out, "sealing-key {seat} {key}");
    }
    for record in &body.keys {
        line!(out, "key {}", spell_key(record));
    }
    for (identity, record) in &body.former_keys {
        line!(out, "former-key {identity} {}", spell_key(record));
    }
    for Revocation { seat, below, since } in &body.earlier_revocations {
        line!(out, "revoked {seat} {below} {since}");
    }
    if let Some(NextHandover { named_in, handover }) = &body.next_handover {
        line!(out, "next-handover {named_in} {handover}");
    }
    with_unknown_lines(out, &body.unknown_lines)
}

fn spell_key(record: &KeyRecord) -> String {
    let KeyRecord {
        seat,
        revoked_below,
        revoked_since,
        certificate,
    } = record;
    format!("{seat} {revoked_below} {revoked_since} {certificate}")
}

fn read_key(fields: &mut Fields<'_>) -> Result<KeyRecord, FieldError> {
    Ok(KeyRecord {
        seat: Seat(fields.next("a seat")?),
        revoked_below: fields.next("a serial number")?,
        revoked_since: fields.next("a height")?,
        certificate: KeyCertificate::read(fields)?,
    })
}

fn with_unknown_lines(known: Vec<u8>, unknown: &[UnknownLine]) -> Vec<u8> {
    if unknown.is_empty() {
        return known;
    }
    let (mut out, mut unknown) = (
        Vec::with_capacity(known.capacity()),
        unknown.iter().peekable(),
    );
    for (known, passed) in known.split_inclusive(|byte| *byte == b'\n').zip(1..) {
        out.extend_from_slice(known);
        while let Some(next) = unknown.next_if(|next| next.after <= passed) {
            line!(out, "{}", next.text);
        }
    }
    out
}

/// Reads the rest of a line into the body, and returns whether its keyword is a header line's.
pub(super) fn read_header_line<E>(
    keyword: &str,
    fields: &mut Fields<'_>,
    body: &mut Body<E>,
) -> Result<bool, FieldError> {
    match keyword {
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
        "log" => {
            body.log = Some(Log {
                size: fields.next("a size")?,
                root: fields.next("a hash")?,
            });
        }
        "random" => {
            body.random = Some(Random {
                period: Period(fields.next("a period")?),
                value: fields.next("a hash")?,
            });
        }
        "final-height" => body.final_before_gap = Some(fields.next("a height")?),
        "founding-height" => body.founding_height = Some(fields.next("a height")?),
        "founding-waits-since" => body.founding_waits_since = Some(fields.next("a height")?),
        "voided" => {
            let void = VoidPeriods {
                first: Period(fields.next("a period")?),
                last: Period(fields.next("a period")?),
            };
            body.voidings.0.insert(void, fields.next("a height")?);
        }
        "merge" => body.merge_version = fields.next("a merge version")?,
        "merge-plan" => body.merge_plan = Some(crate::MergePlan::read(fields)?),
        "merge-before" => {
            let before = fields.next("a merge version")?;
            if let Some(plan) = &mut body.merge_plan {
                plan.before = Some(before);
            }
        }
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
        "int-param" => {
            let name = fields.next("a parameter's name")?;
            (body.int_params).insert(name, fields.next("a signed 32-bit number")?);
        }
        "recommended-version" => {
            body.recommended_versions.insert(fields.next("a version")?);
        }
        "recommended-relay-version" => {
            body.recommended_relay_versions
                .insert(fields.next("a version")?);
        }
        "required-version" => {
            body.required_version = Some(RequiredVersion {
                version: fields.next("a version")?,
                from: fields.next("an RFC 3339 time")?,
            });
        }
        "fallback" => {
            let url = fields.next("a URL of at most 255 bytes")?;
            let (sealing, identity) = (fields.optional("a key")?, fields.optional("a key")?);
            body.fallbacks
                .insert(url, FallbackKeys { sealing, identity });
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
        "sealing-key" => {
            body.sealing_keys
                .insert(Seat(fields.next("a seat")?), fields.next("a key")?);
        }
        "key" => body.keys.push(read_key(fields)?),
        "former-key" => {
            (body.former_keys).insert(fields.next("an identity key")?, read_key(fields)?);
        }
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
        _ => return Ok(false),
    }
    Ok(true)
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

pub(super) fn read_signature(fields: &mut Fields<'_>) -> Result<Endorsement, FieldError> {
    Ok(Endorsement {
        seat: Seat(fields.next("a seat")?),
        certificate: KeyCertificate::read(fields)?,
        signature: fields.next("a signature")?,
    })
}
