//! A document's text. `docs/formats/document.md` specifies it.
//!
//! The writer defines the one spelling: the parser writes out what it read and compares.

pub(crate) mod annex;
mod entry_line;
mod header;
mod sink;
pub(crate) mod v1;

use std::{borrow::Borrow, iter::Peekable, str::FromStr};

use bytes::Bytes;

use self::header::{ANNEX, read_header_line, read_signature};
use self::sink::PIECE_BYTES;
pub(crate) use self::{
    entry_line::Line,
    header::{render_header, render_signatures},
    sink::{Hashed, Sink},
};
use crate::{
    Body, Digest, Endorsement, Extension, FieldError, Form, Format, LeanBody, LeanEntry, Role,
    UnknownLine,
    field::{Fields, is_words},
    form::MapError,
    limits::{MAX_DOCUMENT_BYTES, MAX_ENTRIES, MAX_LINE_BYTES, MAX_OTHER_LINES},
};

const FIRST_WORD: &str = "lanternway-directory";

pub(crate) const MAP_WORD: &str = "lanternway-map";

/// Why text is not a document, or not its annex.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message names its fields")]
pub enum ParseError {
    #[error("it is larger than the limit of {MAX_DOCUMENT_BYTES} bytes or {MAX_ENTRIES} entries")]
    TooLarge,
    #[error("it is not a document: its first line is not exactly `{FIRST_WORD} 2`")]
    NotADocument,
    #[error("it has format {0}, and this release is too old to read it")]
    NewerFormat(u32),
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
    #[error("the annex is not the one that the document names")]
    OtherAnnex,
    #[error("it is only a map, which lacks the relays' ids and keys")]
    IsMap,
    #[error(transparent)]
    Map(#[from] MapError),
}

/// Writes all of a document but its signatures.
pub(crate) fn write_body(body: &Body, annex: Option<Digest>, out: &mut impl Sink) {
    out.buffer().extend(render_header(body, annex));
    match body.format {
        Format::V1 => v1::render_entries(&body.entries, out.buffer()),
        Format::V2 => body
            .lines()
            .for_each(|line| entry_line::write(&line, out.buffer())),
    }
}

/// The same for a document of format 2 without its annex.
pub(crate) fn write_lean(body: &LeanBody, annex: Digest, out: &mut impl Sink) {
    out.buffer().extend(render_header(body, Some(annex)));
    LeanEntry::walk(&body.entries).for_each(|entry| entry_line::write(entry, out.buffer()));
}

/// A whole text, given all that comes before its entries.
pub(crate) fn pieces(
    head: Vec<u8>,
    mut entries: impl Iterator<Item: Borrow<LeanEntry>>,
    signatures: &[Endorsement],
) -> impl Iterator<Item = Bytes> {
    let lines = std::iter::from_fn(move || {
        let mut piece = Vec::with_capacity(PIECE_BYTES + MAX_LINE_BYTES);
        while piece.len() < PIECE_BYTES
            && let Some(entry) = entries.next()
        {
            entry_line::write(entry.borrow(), &mut piece);
        }
        (!piece.is_empty()).then_some(piece)
    });
    let mut tail = Vec::new();
    render_signatures(signatures, &mut tail);
    [head]
        .into_iter()
        .chain(lines)
        .chain([tail])
        .map(Bytes::from)
}

/// The length of these signatures' lines.
pub(crate) fn signatures_bytes(signatures: &[Endorsement]) -> usize {
    let mut lines = Vec::new();
    render_signatures(signatures, &mut lines);
    lines.len()
}

/// Checks a document's size, and reads its first line.
pub(crate) fn format_of(bytes: &[u8]) -> Result<Format, ParseError> {
    if bytes.len() > MAX_DOCUMENT_BYTES {
        return Err(ParseError::TooLarge);
    }
    let first = bytes
        .split_inclusive(|byte| *byte == b'\n')
        .next()
        .unwrap_or_default();
    let unmarked = first.strip_prefix("\u{feff}".as_bytes()).unwrap_or(first);
    if unmarked.starts_with(FIRST_WORD.as_bytes())
        && (unmarked != first || first.ends_with(b"\r\n"))
    {
        return Err(ParseError::Resaved);
    }
    let version = str::from_utf8(first).ok().and_then(|line| {
        let version = line.strip_prefix(FIRST_WORD)?.strip_prefix(' ')?;
        version.strip_suffix('\n')?.parse().ok()
    });
    match version {
        Some(1) => Ok(Format::V1),
        Some(2) => Ok(Format::V2),
        Some(newer @ 3..) => Err(ParseError::NewerFormat(newer)),
        _ if is_map(bytes) => Err(ParseError::IsMap),
        _ => Err(ParseError::NotADocument),
    }
}

pub(crate) fn read(bytes: &[u8], form: Form) -> Result<Reader, ParseError> {
    let mut reader = Reader {
        body: Body::default().with_entries(Vec::new()),
        annex: Digest::default(),
        signatures: Vec::new(),
    };
    let mut lines = numbered_lines(bytes).peekable();
    while let Some(numbered) = lines.next() {
        let (line, text) = numbered?;
        Fields::whole(text, |fields| reader.read(line, text, fields))
            .map_err(|cause| ParseError::Field { line, cause })?;
        if let Some(entry) = reader.body.entries.last_mut() {
            read_lines_after(entry, &mut lines)?;
        }
        let entries = &reader.body.entries;
        if let [.., before, last] = &entries[..]
            && before.id >= last.id
            && form == Form::List
        {
            return Err(ParseError::Spelling { line });
        }
        let others = if entries.is_empty() {
            line
        } else {
            reader.signatures.len()
        };
        if entries.len() > MAX_ENTRIES || others > MAX_OTHER_LINES {
            return Err(ParseError::TooLarge);
        }
    }
    Ok(reader)
}

/// Adds the unknown lines that come next to an entry's extension. It is parsed once, with all of
/// them: parsing it anew for each would let a few kilobytes cost a reader millions of steps.
fn read_lines_after<'a>(
    entry: &mut LeanEntry,
    lines: &mut Peekable<impl Iterator<Item = Result<(usize, &'a str), ParseError>>>,
) -> Result<(), ParseError> {
    let (mut following, mut last) = (String::new(), None);
    while following.len() <= MAX_LINE_BYTES
        && let Some(Ok((line, text))) =
            lines.next_if(|next| matches!(next, Ok((_, text)) if is_unknown_line(text)))
    {
        following.extend(["\n", text]);
        last = Some(line);
    }
    if let Some(line) = last {
        let whole = entry.extension.as_str().to_owned() + &following;
        entry.extension = (whole.parse()).map_err(|cause| ParseError::Field { line, cause })?;
    }
    Ok(())
}

/// What a text of format 2 says. Its spelling has yet to be checked.
pub(crate) struct Reader {
    pub body: LeanBody,
    pub annex: Digest,
    pub signatures: Vec<Endorsement>,
}

impl Reader {
    fn read(&mut self, line: usize, text: &str, fields: &mut Fields<'_>) -> Result<(), FieldError> {
        let body = &mut self.body;
        match (fields.word(), body.entries.last()) {
            ("relay", _) => body.entries.push(entry_line::read(Role::Relay, fields)?),
            ("cache", _) => body.entries.push(entry_line::read(Role::Cache, fields)?),
            ("signature", _) => self.signatures.push(read_signature(fields)?),
            (_, None) if is_unknown_line(text) => {
                fields.rest();
                let after = line - 1 - body.unknown_lines.len();
                body.unknown_lines.push(UnknownLine {
                    after,
                    text: text.into(),
                });
            }
            (ANNEX, None) => self.annex = fields.next("a digest")?,
            (_, Some(_)) => return Err(FieldError::new("an entry or a signature", text)),
            (keyword, None) => {
                if !read_header_line(keyword, fields, body)? {
                    return Err(FieldError::new(
                        "at most 4096 bytes of printable ASCII words",
                        text,
                    ));
                }
            }
        }
        Ok(())
    }
}

impl FromStr for Extension {
    type Err = FieldError;

    fn from_str(text: &str) -> Result<Self, FieldError> {
        Self::read(text, is_unknown_line)
    }
}

/// Whether this line is well formed, and has a keyword that this release doesn't know.
pub(crate) fn is_unknown_line(line: &str) -> bool {
    let keyword = line.split(' ').next().unwrap_or_default();
    let is_header = || {
        let read =
            |fields: &mut Fields<'_>| read_header_line(fields.word(), fields, &mut Body::default());
        Fields::whole(keyword, read) != Ok(false)
    };
    !matches!(
        keyword,
        FIRST_WORD | ANNEX | "relay" | "cache" | "signature"
    ) && !is_header()
        && line.len() <= MAX_LINE_BYTES
        && is_words(line)
}

/// The lines after the first, without their ends.
fn numbered_lines(bytes: &[u8]) -> impl Iterator<Item = Result<(usize, &str), ParseError>> {
    let lines = bytes.split_inclusive(|byte| *byte == b'\n');
    (1..).zip(lines).skip(1).map(|(line, text)| {
        let text = text.strip_suffix(b"\n").ok_or(ParseError::Truncated)?;
        let text = str::from_utf8(text).map_err(|_| {
            let cause = FieldError::new("ASCII text", &String::from_utf8_lossy(text));
            ParseError::Field { line, cause }
        })?;
        Ok((line, text))
    })
}

pub(crate) fn check_spelling(
    read: &[u8],
    written: impl IntoIterator<Item: AsRef<[u8]>>,
) -> Result<(), ParseError> {
    let fault_at = |same_bytes: usize| ParseError::Spelling {
        line: 1 + read[..same_bytes].iter().filter(|it| **it == b'\n').count(),
    };
    let mut at = 0;
    for piece in written {
        let (piece, rest) = (piece.as_ref(), &read[at..]);
        if !rest.starts_with(piece) {
            let same = rest.iter().zip(piece).take_while(|(a, b)| a == b);
            return Err(fault_at(at + same.count()));
        }
        at += piece.len();
    }
    (at == read.len()).then_some(()).ok_or_else(|| fault_at(at))
}

fn is_map(bytes: &[u8]) -> bool {
    (bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes)).starts_with(MAP_WORD.as_bytes())
}
