//! Documents with their signatures.
//!
//! Authorities sign one text, the *document*, which names a second, its *annex*, by digest. Clients
//! hold the first alone, as a [`LeanDocument`]. Servers hold both, as a [`Document`].
//!
//! Both hold their entries once, and write their texts out when they are asked for.

mod map;
mod map_head;

use std::{
    fmt, io,
    ops::Deref,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;

use crate::{
    Body, Digest, DocumentId, Endorsement, Entries, Entry, Form, Format, LeanBody, LeanEntry,
    ParseError, Period,
    limits::{self, MAX_ANNEX_BYTES, PastLimit},
    parts::HeldMap,
    text::{self, Hashed, check_spelling, read},
};
pub use map_head::MapHead;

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
        Verified(self.0.to_lean())
    }
}

impl LeanDocument {
    /// What was signed. That of a map has no relays: they are among its [`entries`](UnverifiedLean::entries).
    pub fn body(&self) -> &Arc<LeanBody> {
        &self.0.body
    }
}

impl From<Document> for LeanDocument {
    fn from(document: Document) -> Self {
        document.lean()
    }
}

impl<D> Deref for Verified<D> {
    type Target = D;

    fn deref(&self) -> &D {
        &self.0
    }
}

/// A document with or without its annex, which nobody may have signed.
pub trait AnyDocument {
    /// What it holds of each entry.
    type Entry;
    /// The body.
    fn unverified_body(&self) -> &Arc<Body<Self::Entry>>;
    /// The SHA-256 of the body's text.
    fn digest(&self) -> Digest;
    /// The SHA-256 of its annex's text. A document of format 1 has none.
    fn annex_digest(&self) -> Option<Digest>;
    /// The signature lines.
    fn signatures(&self) -> &[Endorsement];
    /// The length of the whole file.
    fn text_bytes(&self) -> usize;
}

/// Gives both kinds of document the methods of [`AnyDocument`], with no need to import it.
macro_rules! any_document {
    ($type:ident, $entry:ident) => {
        impl $type {
            /// The body, which nobody may have signed.
            pub fn unverified_body(&self) -> &Arc<Body<$entry>> {
                &self.body
            }

            /// The SHA-256 of the body's text.
            pub fn digest(&self) -> Digest {
                self.digest
            }

            /// The SHA-256 of its annex's text. A document of format 1 has none.
            pub fn annex_digest(&self) -> Option<Digest> {
                self.annex
            }

            /// The signature lines.
            pub fn signatures(&self) -> &[Endorsement] {
                &self.signatures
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

            /// The length of its text before the signatures.
            pub fn body_bytes(&self) -> usize {
                self.body_bytes
            }
        }

        impl AnyDocument for $type {
            type Entry = $entry;

            fn unverified_body(&self) -> &Arc<Body<$entry>> {
                &self.body
            }

            fn digest(&self) -> Digest {
                self.digest
            }

            fn annex_digest(&self) -> Option<Digest> {
                self.annex
            }

            fn signatures(&self) -> &[Endorsement] {
                &self.signatures
            }

            fn text_bytes(&self) -> usize {
                self.body_bytes + text::signatures_bytes(&self.signatures)
            }
        }

        impl PartialEq for $type {
            fn eq(&self, other: &Self) -> bool {
                self.digest == other.digest && self.signatures == other.signatures
            }
        }

        impl Eq for $type {}

        impl fmt::Debug for $type {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                let (digest, period, count) = (self.digest, self.period(), self.signatures.len());
                write!(
                    f,
                    "document {digest} of period {period}, {count} signatures"
                )
            }
        }
    };
}

any_document!(UnverifiedDocument, Entry);
any_document!(UnverifiedLean, LeanEntry);

/// A document and the annex that it names, which nobody may have signed. Cloning is cheap.
///
/// It dereferences to what a client holds. One that was [joined](Self::join) has that form already, and shares
/// most of it with the base that it was decoded from. Any other builds it at first use and then keeps it, which adds half
/// to its memory. So a server calls [`lean_body`](Self::lean_body), [`to_lean`](Self::to_lean) or [`to_text`](Self::to_text).
#[derive(Clone)]
pub struct UnverifiedDocument {
    body: Arc<Body>,
    digest: Digest,
    body_bytes: usize,
    annex: Option<Digest>,
    annex_bytes: usize,
    signatures: Vec<Endorsement>,
    lean: Arc<OnceLock<UnverifiedLean>>,
}

impl UnverifiedDocument {
    /// Hashes an annex and its document.
    pub fn new(body: impl Into<Arc<Body>>, signatures: Vec<Endorsement>) -> Self {
        let body = body.into();
        let annex =
            (body.format == Format::V2).then(|| Hashed::of(|out| text::annex::write(&body, out)));
        let (annex, annex_bytes) = annex.unzip();
        let (digest, body_bytes) = Hashed::of(|out| text::write_body(&body, annex, out));
        Self {
            body,
            digest,
            body_bytes,
            annex,
            annex_bytes: annex_bytes.unwrap_or(0),
            signatures,
            lean: Arc::default(),
        }
    }

    /// Checks it against every limit of its readers, however many signatures it gets. Those on
    /// deltas and snapshots, in an archive or on a link, are the sum of the two on its texts.
    pub fn check_limits(&self) -> Result<(), PastLimit> {
        let Self {
            body,
            body_bytes,
            annex_bytes,
            ..
        } = self;
        let header = text::render_header(body, self.annex);
        let header = header.split_inclusive(|byte| *byte == b'\n');
        let unknown = body.unknown_lines.iter().map(|line| &line.text);
        let longest = unknown
            .chain(&body.unknown_annex_lines)
            .map(String::len)
            .max();
        let room = limits::MAX_DOCUMENT_BYTES - limits::MAX_SIGNATURES_BYTES;
        let counts = [
            ("bytes before its signatures", *body_bytes, room),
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
        let (annex, annex_bytes) = Hashed::of(|out| text::annex::write(&body, out));
        if annex_bytes > MAX_ANNEX_BYTES {
            return Err(ParseError::TooLarge);
        }
        let fits = body.format == Format::V2
            && lean.annex == Some(annex)
            && body.has_lean(&lean.body)
            && text::annex::is_unambiguous(&body);
        let joined = Self {
            body: body.into(),
            digest: lean.digest,
            body_bytes: lean.body_bytes,
            annex: Some(annex),
            annex_bytes,
            signatures: lean.signatures.clone(),
            lean: Arc::new(lean.into()),
        };
        fits.then_some(joined).ok_or(ParseError::OtherAnnex)
    }

    /// The same body with other signature lines.
    #[must_use]
    pub fn with_signatures(&self, signatures: Vec<Endorsement>) -> Self {
        Self {
            signatures,
            lean: Arc::default(),
            ..self.clone()
        }
    }

    /// The body that a client holds, which is built if it isn't kept.
    pub fn lean_body(&self) -> Arc<LeanBody> {
        (self.lean.get()).map_or_else(|| self.body.lean().into(), |lean| lean.body.clone())
    }

    /// What a client holds of it, likewise.
    pub fn to_lean(&self) -> UnverifiedLean {
        let text = match self.annex {
            Some(_) => OnceLock::new(),
            None => Bytes::from(self.to_text()).into(),
        };
        UnverifiedLean {
            body: self.lean_body(),
            annex: self.annex,
            signatures: self.signatures.clone(),
            body_bytes: self.body_bytes,
            digest: self.digest,
            map: None,
            text: Arc::new(text),
        }
    }

    /// Writes out the whole file: the body, then the signature lines.
    pub fn to_text(&self) -> Vec<u8> {
        let mut text = Vec::with_capacity(self.body_bytes + limits::MAX_SIGNATURES_BYTES);
        text::write_body(&self.body, self.annex, &mut text);
        text::render_signatures(&self.signatures, &mut text);
        text
    }

    /// Writes out the annex.
    pub fn annex_text(&self) -> Vec<u8> {
        let mut text = Vec::with_capacity(self.annex_bytes);
        text::annex::write(&self.body, &mut text);
        text
    }
}

impl Deref for UnverifiedDocument {
    type Target = UnverifiedLean;

    fn deref(&self) -> &UnverifiedLean {
        self.lean.get_or_init(|| self.to_lean())
    }
}

/// A body without its annex, and any signature lines. Cloning is cheap.
#[derive(Clone)]
pub struct UnverifiedLean {
    body: Arc<LeanBody>,
    annex: Option<Digest>,
    signatures: Vec<Endorsement>,
    body_bytes: usize,
    digest: Digest,
    map: Option<Arc<HeldMap>>,
    /// It is there once it has been asked for, and always for format 1, whose entries lack some of it.
    text: Arc<OnceLock<Bytes>>,
}

impl UnverifiedLean {
    /// Hashes a document of format 2.
    pub fn new(body: LeanBody, annex: Digest, signatures: Vec<Endorsement>) -> Self {
        let (digest, body_bytes) = Hashed::of(|out| text::write_lean(&body, annex, out));
        Self {
            body: Arc::new(body),
            annex: Some(annex),
            signatures,
            body_bytes,
            digest,
            map: None,
            text: Arc::default(),
        }
    }

    /// A document of which only the map is held. Its text is the map's, and its lengths are the whole list's.
    pub fn from_map(map: HeldMap, signatures: Vec<Endorsement>) -> Self {
        Self {
            body: map.body().clone(),
            annex: Some(Digest::default()),
            signatures,
            body_bytes: map.midstate().body_bytes(),
            text: Arc::default(),
            digest: map.digest(),
            map: Some(Arc::new(map)),
        }
    }

    /// Its relays and caches. A map's [body](Self::unverified_body) has only the caches.
    pub fn entries(&self) -> Entries<'_> {
        (self.map()).map_or(Entries::List(&self.body.entries), |map| map.entries())
    }

    /// Its map, if that is all that is held.
    pub fn map(&self) -> Option<&HeldMap> {
        self.map.as_deref()
    }

    /// Reads a document's text, of either format. It has exactly one spelling.
    pub fn parse(text: &[u8]) -> Result<Self, ParseError> {
        match text::format_of(text)? {
            Format::V1 => Ok(parse_v1(text)?.to_lean()),
            Format::V2 => parse_v2(text),
        }
    }

    /// The same, for one who takes a map's text too.
    pub fn parse_held(text: &[u8]) -> Result<Self, ParseError> {
        match Self::parse(text) {
            Err(ParseError::IsMap) => map::parse(text),
            parsed => parsed,
        }
    }

    /// Joins it with the text of its annex. A document of format 1 needs none.
    pub fn with_annex(&self, annex: &[u8]) -> Result<UnverifiedDocument, ParseError> {
        match self.annex {
            None => parse_v1(self.text()),
            Some(named) if named == Digest::of(annex) => {
                UnverifiedDocument::join(self.clone(), text::annex::parse(&self.body, annex)?)
            }
            Some(_) => Err(ParseError::OtherAnnex),
        }
    }

    /// The same body with other signature lines.
    #[must_use]
    pub fn with_signatures(&self, signatures: Vec<Endorsement>) -> Self {
        let text = match self.annex {
            Some(_) => OnceLock::new(),
            None => {
                let mut text = self.text()[..self.body_bytes].to_vec();
                text::render_signatures(&signatures, &mut text);
                Bytes::from(text).into()
            }
        };
        Self {
            signatures,
            text: Arc::new(text),
            ..self.clone()
        }
    }

    /// The whole file: the body, then the signature lines.
    ///
    /// It is written at the first call and then kept, which doubles the memory. [`text_pieces`](Self::text_pieces)
    /// keeps nothing.
    pub fn text(&self) -> &Bytes {
        self.text.get_or_init(|| self.to_text().into())
    }

    /// Writes out the whole file, and doesn't keep it.
    pub fn to_text(&self) -> Vec<u8> {
        let mut text = Vec::new();
        (self.text_pieces()).for_each(|piece| text.extend_from_slice(&piece));
        text.shrink_to_fit();
        text
    }

    /// The whole file, in pieces that are written as they are asked for.
    pub fn text_pieces(&self) -> Box<dyn Iterator<Item = Bytes> + Send + '_> {
        let signatures = &self.signatures;
        match (self.text.get(), self.map()) {
            (Some(text), _) => Box::new(std::iter::once(text.clone())),
            (None, Some(map)) => Box::new(text::pieces(
                map::head(map),
                map.entries().read_all(),
                signatures,
            )),
            (None, None) => {
                let header = text::render_header(&self.body, self.annex);
                Box::new(text::pieces(header, self.body.entries.iter(), signatures))
            }
        }
    }

    /// Writes the whole file to `out`, a piece at a time.
    pub fn write_text(&self, out: &mut impl io::Write) -> io::Result<()> {
        self.text_pieces()
            .try_for_each(|piece| out.write_all(&piece))
    }
}

fn parse_v2(bytes: &[u8]) -> Result<UnverifiedLean, ParseError> {
    let mut reader = read(bytes, Form::List)?;
    LeanEntry::name_families(&mut reader.body.entries);
    let document = UnverifiedLean::new(reader.body, reader.annex, reader.signatures);
    check_spelling(bytes, document.text_pieces())?;
    Ok(document)
}

fn parse_v1(bytes: &[u8]) -> Result<UnverifiedDocument, ParseError> {
    let (body, signatures) = text::v1::read(bytes)?;
    let document = UnverifiedDocument::new(body, signatures);
    check_spelling(bytes, [document.to_text()])?;
    Ok(document)
}
