//! Documents with their exact text and their signatures.
//!
//! Authorities sign one text, the *document*, which names a second, its *annex*, by digest. Clients
//! hold the first alone, as a [`LeanDocument`]. Servers hold both, as a [`Document`].

use std::{fmt, ops::Deref, sync::Arc};

use bytes::Bytes;

use crate::{
    Body, Digest, DocumentId, Endorsement, Format, LeanBody, ParseError, Period,
    limits::{self, MAX_ANNEX_BYTES, PastLimit},
    text,
};

/// A document with its annex and a quorum of good signatures.
pub type Document = Verified<UnverifiedDocument>;

/// A document with a quorum of good signatures, without its annex.
pub type LeanDocument = Verified<UnverifiedLean>;

/// A document with a quorum of good signatures. Only [`Trust::verify`](crate::Trust::verify) makes
/// one. Its age is not checked: see [`Schedule::check_usable`](crate::Schedule::check_usable).
///
/// Cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verified<D>(pub(crate) D);

impl Document {
    /// What was signed, joined with the annex that it names.
    pub fn body(&self) -> &Arc<Body> {
        &self.0.body
    }

    /// What a client holds of it.
    pub fn lean(&self) -> LeanDocument {
        Verified(self.0.lean.clone())
    }
}

impl LeanDocument {
    /// What was signed.
    pub fn body(&self) -> &Arc<LeanBody> {
        &self.0.body
    }
}

impl From<Document> for LeanDocument {
    fn from(document: Document) -> Self {
        Self(document.0.lean)
    }
}

impl<D> Deref for Verified<D> {
    type Target = D;

    fn deref(&self) -> &D {
        &self.0
    }
}

/// A document and the annex that it names, which nobody may have signed. Cloning is cheap.
#[derive(Clone)]
pub struct UnverifiedDocument {
    lean: UnverifiedLean,
    body: Arc<Body>,
    annex_bytes: usize,
}

impl UnverifiedDocument {
    /// Writes out and hashes an annex and its document.
    pub fn new(body: impl Into<Arc<Body>>, signatures: Vec<Endorsement>) -> Self {
        let body = body.into();
        let mut annex_bytes = 0;
        let lean = match body.format {
            Format::V1 => {
                let mut text = text::render_header(&body, None);
                text::v1::render_entries(&body.entries, &mut text);
                UnverifiedLean::finish(body.lean(), None, text, Arc::default(), signatures)
            }
            Format::V2 => {
                let annex = text::annex::render(&body);
                annex_bytes = annex.len();
                let digest = Digest::of(&annex);
                drop(annex);
                UnverifiedLean::new(body.lean(), digest, signatures, None)
            }
        };
        Self {
            lean,
            body,
            annex_bytes,
        }
    }

    /// Checks it against every limit of its readers, however many signatures it gets. Those on
    /// deltas and snapshots, in an archive or on a link, are the sum of the two on its texts.
    pub fn check_limits(&self) -> Result<(), PastLimit> {
        let Self {
            lean,
            body,
            annex_bytes,
        } = self;
        let header = &lean.text[..lean.line_bounds.first().copied().unwrap_or(0)];
        let header = header.split_inclusive(|byte| *byte == b'\n');
        let unknown = body.unknown_lines.iter().map(|line| &line.text);
        let longest = unknown
            .chain(&body.unknown_annex_lines)
            .map(String::len)
            .max();
        let room = limits::MAX_DOCUMENT_BYTES - limits::MAX_SIGNATURES_BYTES;
        let counts = [
            ("bytes before its signatures", lean.body_bytes, room),
            ("bytes in its annex", *annex_bytes, MAX_ANNEX_BYTES),
            ("entries", body.entries.len(), limits::MAX_ENTRIES),
            ("retired keys", body.retired.len(), limits::MAX_RETIRED),
            (
                "lines before its entries",
                header.count(),
                limits::MAX_OTHER_LINES,
            ),
            (
                "unknown lines in its annex",
                body.unknown_annex_lines.len(),
                limits::MAX_OTHER_LINES,
            ),
            (
                "bytes in an unknown line",
                longest.unwrap_or(0),
                limits::MAX_LINE_BYTES,
            ),
        ];
        match counts.into_iter().find(|(_, count, limit)| count > limit) {
            Some((what, count, limit)) => Err(PastLimit { what, count, limit }),
            None => Ok(()),
        }
    }

    /// Reads a document's text and its annex's. A document of format 1 needs no annex.
    pub fn parse(text: &[u8], annex: &[u8]) -> Result<Self, ParseError> {
        UnverifiedLean::parse(text)?.with_annex(annex)
    }

    /// Joins a document with its annex, which is given as the body that the two make together.
    ///
    /// The result is always what [`parse`](Self::parse) makes of the two texts, so signatures on
    /// the document vouch for every field of both.
    pub fn join(lean: UnverifiedLean, body: Body) -> Result<Self, ParseError> {
        let annex = text::annex::render(&body);
        if annex.len() > MAX_ANNEX_BYTES {
            return Err(ParseError::TooLarge);
        }
        if lean.annex != Some(Digest::of(&annex))
            || body.lean() != *lean.body
            || !text::annex::is_unambiguous(&body)
        {
            return Err(ParseError::OtherAnnex);
        }
        let (body, annex_bytes) = (Arc::new(body), annex.len());
        Ok(Self {
            lean,
            body,
            annex_bytes,
        })
    }

    /// The same body with other signature lines.
    #[must_use]
    pub fn with_signatures(&self, signatures: Vec<Endorsement>) -> Self {
        Self {
            lean: self.lean.with_signatures(signatures),
            body: self.body.clone(),
            annex_bytes: self.annex_bytes,
        }
    }

    /// The body joined with its annex, which nobody may have signed.
    pub fn unverified_body(&self) -> &Arc<Body> {
        &self.body
    }

    /// Writes out the annex.
    pub fn annex_text(&self) -> Vec<u8> {
        text::annex::render(&self.body)
    }

    /// The period that it is for.
    pub fn period(&self) -> Period {
        self.lean.period()
    }

    /// Its period and digest.
    pub fn id(&self) -> DocumentId {
        self.lean.id()
    }
}

impl Deref for UnverifiedDocument {
    type Target = UnverifiedLean;

    fn deref(&self) -> &UnverifiedLean {
        &self.lean
    }
}

/// A body without its annex, any signature lines, and their exact text. Cloning is cheap.
#[derive(Clone)]
pub struct UnverifiedLean {
    body: Arc<LeanBody>,
    annex: Option<Digest>,
    signatures: Vec<Endorsement>,
    text: Bytes,
    body_bytes: usize,
    /// Where each entry's line starts in `text`, then where the last ends. Empty for format 1.
    line_bounds: Arc<[usize]>,
    digest: Digest,
}

impl UnverifiedLean {
    /// Writes out and hashes a document of format 2. That is faster with a document `like` it,
    /// whose lines are copied where they haven't changed.
    pub fn new(
        body: LeanBody,
        annex: Digest,
        signatures: Vec<Endorsement>,
        like: Option<&Self>,
    ) -> Self {
        let mut text = text::render_header(&body, Some(annex));
        let known = like.map(Self::lines).unwrap_or_default();
        let line_bounds = text::render_entries(&body.entries, known, &mut text);
        Self::finish(body, Some(annex), text, line_bounds, signatures)
    }

    fn lines(&self) -> text::Lines<'_> {
        text::Lines {
            entries: &self.body.entries[..self.line_bounds.len().saturating_sub(1)],
            bounds: &self.line_bounds,
            text: &self.text,
        }
    }

    fn finish(
        body: LeanBody,
        annex: Option<Digest>,
        mut text: Vec<u8>,
        line_bounds: Arc<[usize]>,
        signatures: Vec<Endorsement>,
    ) -> Self {
        let (digest, body_bytes) = (Digest::of(&text), text.len());
        text::render_signatures(&signatures, &mut text);
        Self {
            body: Arc::new(body),
            annex,
            signatures,
            text: text.into(),
            body_bytes,
            line_bounds,
            digest,
        }
    }

    /// Reads a document's text, of either format. It has exactly one spelling.
    pub fn parse(text: &[u8]) -> Result<Self, ParseError> {
        match text::format_of(text)? {
            Format::V1 => Ok(text::v1::parse(text)?.lean),
            Format::V2 => text::parse(text),
        }
    }

    /// Joins it with the text of its annex. A document of format 1 needs none.
    pub fn with_annex(&self, annex: &[u8]) -> Result<UnverifiedDocument, ParseError> {
        match self.annex {
            None => text::v1::parse(&self.text),
            Some(named) if named == Digest::of(annex) => {
                UnverifiedDocument::join(self.clone(), text::annex::parse(&self.body, annex)?)
            }
            Some(_) => Err(ParseError::OtherAnnex),
        }
    }

    /// The same body with other signature lines.
    #[must_use]
    pub fn with_signatures(&self, signatures: Vec<Endorsement>) -> Self {
        let mut lines = Vec::new();
        text::render_signatures(&signatures, &mut lines);
        let text = [&self.text[..self.body_bytes], &lines].concat().into();
        Self {
            signatures,
            text,
            ..self.clone()
        }
    }

    /// The body, which nobody may have signed.
    pub fn unverified_body(&self) -> &Arc<LeanBody> {
        &self.body
    }

    /// The SHA-256 of its annex's text. A document of format 1 has none.
    pub fn annex_digest(&self) -> Option<Digest> {
        self.annex
    }

    /// The signature lines.
    pub fn signatures(&self) -> &[Endorsement] {
        &self.signatures
    }

    /// The whole file: the body, then the signature lines.
    pub fn text(&self) -> &Bytes {
        &self.text
    }

    /// The SHA-256 of the body's text.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// The period that it is for.
    pub fn period(&self) -> Period {
        self.body.period
    }

    /// Its period and digest.
    pub fn id(&self) -> DocumentId {
        DocumentId {
            period: self.period(),
            digest: self.digest,
        }
    }
}

impl AsRef<UnverifiedLean> for UnverifiedLean {
    fn as_ref(&self) -> &Self {
        self
    }
}

impl AsRef<UnverifiedLean> for UnverifiedDocument {
    fn as_ref(&self) -> &UnverifiedLean {
        &self.lean
    }
}

impl PartialEq for UnverifiedLean {
    fn eq(&self, other: &Self) -> bool {
        self.digest == other.digest && self.signatures == other.signatures
    }
}

impl Eq for UnverifiedLean {}

impl PartialEq for UnverifiedDocument {
    fn eq(&self, other: &Self) -> bool {
        self.lean == other.lean
    }
}

impl Eq for UnverifiedDocument {}

impl fmt::Debug for UnverifiedLean {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "document {} of period {}, {} signatures",
            self.digest,
            self.period(),
            self.signatures.len()
        )
    }
}

impl fmt::Debug for UnverifiedDocument {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.lean.fmt(f)
    }
}
