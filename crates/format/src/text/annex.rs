//! An annex's text.

use base64_simd::STANDARD_NO_PAD as BASE64;

use super::{Sink, entry_line::Line, numbered_lines};
use crate::{
    Allowance, AnnexEntry, Body, Contact, Entry, FieldError, LeanBody, ParseError, Standing,
    field::{Fields, is_words},
    limits::{MAX_ANNEX_BYTES, MAX_LINE_BYTES, MAX_OTHER_LINES, MAX_RETIRED},
};

const FIRST_LINE: &str = "lanternway-annex 2";
const CONFIRMED: &str = "confirmed";
const STANDINGS: [(Standing, &str); 3] = [
    (Standing::Active, "active"),
    (Standing::Leaving, "leaving"),
    (Standing::Retired, "retired"),
];

pub(crate) fn write(body: &Body, out: &mut impl Sink) {
    let unknown = body.unknown_annex_lines.iter().map(String::as_str);
    for line in [FIRST_LINE].into_iter().chain(unknown) {
        Line::start(out.buffer(), line).end("");
    }
    for (id, age) in &body.retired {
        let mut line = Line::start(out.buffer(), "retired");
        line.base64(&id.0);
        line.number(*age);
        line.end("");
    }
    for entry in &body.entries {
        write_entry(entry, out.buffer());
    }
}

fn write_entry(entry: &Entry, out: &mut Vec<u8>) {
    let (profile, mut line) = (&entry.profile, Line::start(out, "entry"));
    line.base64(&profile.identity.0);
    line.text(profile.nickname.as_bytes());
    line.number(profile.revision);
    line.text(STANDINGS[profile.standing as usize].1.as_bytes());
    line.optional(profile.family, |line, key| line.base64(&key.0));
    if entry.second_confirmed {
        line.text(CONFIRMED.as_bytes());
    } else {
        line.optional(entry.unconfirmed_address(), Line::ipv6);
    }
    line.optional(profile.probe_port, Line::number);
    line.optional(entry.idle_since, Line::height);
    line.height(entry.listed_since);
    line.number(entry.bandwidth);
    line.number(entry.allowance.spent_bytes);
    line.height(entry.allowance.since);
    line.optional(profile.contact.as_ref(), |line, contact| {
        line.base64(contact.as_str().as_bytes());
    });
    line.end(entry.annex_extension.as_str());
}

/// Whether no other body has this one's annex. An unknown part could otherwise swallow known lines,
/// and the digest would pass for fields that nobody signed.
pub(crate) fn is_unambiguous(body: &Body) -> bool {
    let is_only_words =
        |extension: &str| extension.is_empty() || extension.strip_prefix(' ').is_some_and(is_words);
    let mut extensions = body
        .entries
        .iter()
        .map(|entry| entry.annex_extension.as_str());
    body.retired.len() <= MAX_RETIRED
        && body.unknown_annex_lines.len() <= MAX_OTHER_LINES
        && body.unknown_annex_lines.iter().all(|line| is_unknown(line))
        && extensions.all(is_only_words)
}

fn is_unknown(line: &str) -> bool {
    let keyword = line.split(' ').next();
    line.len() <= MAX_LINE_BYTES && is_words(line) && !matches!(keyword, Some("entry" | "retired"))
}

/// The body that a document and this annex make. The caller checks the spelling, by the digest.
pub(crate) fn parse(lean: &LeanBody, bytes: &[u8]) -> Result<Body, ParseError> {
    if bytes.len() > MAX_ANNEX_BYTES {
        return Err(ParseError::TooLarge);
    }
    let mut body = lean.with_entries(Vec::with_capacity(lean.entries.len()));
    for numbered in numbered_lines(bytes) {
        let (line, text) = numbered?;
        let read = |fields: &mut Fields<'_>| {
            match fields.word() {
                "entry" => {
                    let listed = lean.entries.get(body.entries.len());
                    let listed = listed.ok_or_else(|| FieldError::new("the annex's end", text))?;
                    body.entries.push(read_entry(fields)?.join(listed));
                }
                "retired" => {
                    body.retired
                        .insert(fields.next("an id")?, fields.next("an age")?);
                }
                _ => {
                    fields.rest();
                    body.unknown_annex_lines.push(text.into());
                }
            }
            Ok(())
        };
        Fields::whole(text, read).map_err(|cause| ParseError::Field { line, cause })?;
        if body.unknown_annex_lines.len() > MAX_OTHER_LINES {
            return Err(ParseError::TooLarge);
        }
    }
    Ok(body)
}

fn read_entry(fields: &mut Fields<'_>) -> Result<AnnexEntry, FieldError> {
    let second_confirmed;
    Ok(AnnexEntry {
        identity: fields.next("an identity key")?,
        nickname: fields.next("a nickname")?,
        revision: fields.next("a revision")?,
        standing: read_standing(fields.word())?,
        family: fields.optional("a family key")?,
        unconfirmed_address: {
            second_confirmed = fields.take(CONFIRMED);
            if second_confirmed {
                None
            } else {
                fields.optional("an IPv6 address and port")?
            }
        },
        second_confirmed,
        probe_port: fields.optional("a port")?,
        idle_since: fields.optional("a height")?,
        listed_since: fields.next("a height")?,
        bandwidth: fields.next("a bandwidth")?,
        allowance: Allowance {
            spent_bytes: fields.next("a number of bytes")?,
            since: fields.next("a height")?,
        },
        contact: read_contact(fields.word())?,
        extension: fields.rest().parse()?,
    })
}

fn read_standing(word: &str) -> Result<Standing, FieldError> {
    let found = STANDINGS.into_iter().find(|(_, name)| *name == word);
    let (standing, _) = found.ok_or_else(|| FieldError::new("a standing", word))?;
    Ok(standing)
}

fn read_contact(word: &str) -> Result<Option<Contact>, FieldError> {
    if word == "-" {
        return Ok(None);
    }
    let bytes = BASE64.decode_to_vec(word).ok();
    let text = bytes.and_then(|bytes| String::from_utf8(bytes).ok());
    let text = text.ok_or_else(|| FieldError::new("a contact in base64", word))?;
    text.parse().map(Some)
}
