//! The signed list.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    ops::Deref,
    sync::Arc,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Digest, Endorsement, Entry, Fingerprint, Flags, Handover, KeyRecord, NextHandover, ParseError,
    Period, PublicKey, Revocation, Role, Seat, Timestamp, Word, text,
};

/// A document with a quorum of good signatures. Only [`Trust::verify`](crate::Trust::verify) makes
/// one. Its age is not checked: see [`Schedule::check_usable`](crate::Schedule::check_usable).
///
/// Cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Document(pub(crate) UnverifiedDocument);

impl Document {
    /// What was signed.
    pub fn body(&self) -> &Arc<Body> {
        &self.0.body
    }
}

impl Deref for Document {
    type Target = UnverifiedDocument;

    fn deref(&self) -> &UnverifiedDocument {
        &self.0
    }
}

/// A body, any signature lines, and their exact text. Cloning is cheap.
#[derive(Clone)]
pub struct UnverifiedDocument {
    body: Arc<Body>,
    signatures: Vec<Endorsement>,
    text: Bytes,
    /// Where each entry's line starts in `text`, then where the body ends.
    line_bounds: Arc<[usize]>,
    digest: Digest,
}

impl UnverifiedDocument {
    /// Writes out and hashes a document.
    pub fn new(body: impl Into<Arc<Body>>, signatures: Vec<Endorsement>) -> Self {
        Self::write(body.into(), signatures, std::iter::empty())
    }

    /// As [`new`](Self::new), but faster for a body that has most of this document's entries.
    #[must_use]
    pub fn successor(&self, body: impl Into<Arc<Body>>, signatures: Vec<Endorsement>) -> Self {
        let lines = self
            .line_bounds
            .windows(2)
            .map(|bounds| &self.text[bounds[0]..bounds[1]]);
        Self::write(body.into(), signatures, self.body.entries.iter().zip(lines))
    }

    fn write<'a>(
        body: Arc<Body>,
        signatures: Vec<Endorsement>,
        known: impl Iterator<Item = (&'a Entry, &'a [u8])>,
    ) -> Self {
        let mut text = text::render_header(&body);
        let line_bounds = text::render_entries(&body.entries, known, &mut text);
        let digest = Digest::of(&text);
        text::render_signatures(&signatures, &mut text);
        Self {
            body,
            signatures,
            text: text.into(),
            line_bounds,
            digest,
        }
    }

    /// Reads a document's text, which has exactly one spelling.
    pub fn parse(text: &[u8]) -> Result<Self, ParseError> {
        text::parse(text)
    }

    /// The same body with other signature lines.
    #[must_use]
    pub fn with_signatures(&self, signatures: Vec<Endorsement>) -> Self {
        let mut lines = Vec::new();
        text::render_signatures(&signatures, &mut lines);
        let body_bytes = self.line_bounds[self.body.entries.len()];
        let text = [&self.text[..body_bytes], &lines].concat().into();
        Self {
            signatures,
            text,
            ..self.clone()
        }
    }

    /// The body, which nobody may have signed.
    pub fn unverified_body(&self) -> &Arc<Body> {
        &self.body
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

impl PartialEq for UnverifiedDocument {
    fn eq(&self, other: &Self) -> bool {
        self.digest == other.digest && self.signatures == other.signatures
    }
}

impl Eq for UnverifiedDocument {}

impl fmt::Debug for UnverifiedDocument {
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

/// Names a document. Orders by period.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DocumentId {
    /// Its period.
    pub period: Period,
    /// Its body's digest.
    pub digest: Digest,
}

/// What the authorities sign. It holds all the state that the next merge needs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Body {
    /// [`Network::id`](crate::Network::id).
    pub network: Digest,
    /// The period that it is for.
    pub period: Period,
    /// The period's start.
    pub valid_after: Timestamp,
    /// The period's end.
    pub valid_until: Timestamp,
    /// One more than the parent's; the first document's is 1.
    pub height: u64,
    /// The document that the votes were merged into.
    pub parent: Option<DocumentId>,
    /// The version of the merge's rules.
    pub merge_version: u32,
    /// Absent until the network first changes merge versions.
    pub merge_plan: Option<crate::MergePlan>,
    /// Whose votes were merged, ascending.
    pub voters: Vec<Seat>,
    /// The digest of those votes' digests.
    pub votes: Digest,
    /// Network parameters. None is zero: zero means unset.
    pub params: BTreeMap<Word, u32>,
    /// The software versions that a majority recommends.
    pub recommended_versions: BTreeSet<Word>,
    /// How relays' weights are shared between positions in a path.
    pub position_weights: PositionWeights,
    /// Every hand-over since the founding. Their number is the epoch that signs this document.
    pub handovers: Vec<Handover>,
    /// The authorities' signing keys, in order of seat.
    pub keys: Vec<KeyRecord>,
    /// Revocations older than those in `keys`, while a batch from their time could still be
    /// merged. In order of seat, then of age.
    pub earlier_revocations: Vec<Revocation>,
    /// The hand-over that is about to start.
    pub next_handover: Option<NextHandover>,
    /// Keys that are retired for good, each with its age then, in documents. Only the annex has them.
    pub retired: BTreeMap<Fingerprint, u32>,
    /// Relays and caches, in order of identity bytes.
    pub entries: Vec<Entry>,
}

impl Body {
    /// The entry with this identity.
    pub fn entry(&self, identity: &PublicKey) -> Option<&Entry> {
        self.index_of(identity).map(|index| &self.entries[index])
    }

    /// Where in `entries` this identity is. Keys with one [`Fingerprint`] are
    /// one relay.
    pub fn index_of(&self, identity: &PublicKey) -> Option<usize> {
        self.entries
            .binary_search_by_key(&identity.id(), Entry::id)
            .ok()
    }

    /// The listed relays, usable or not.
    pub fn relays(&self) -> impl Iterator<Item = &Entry> {
        self.entries
            .iter()
            .filter(|entry| entry.profile.role == Role::Relay)
    }

    /// The listed caches, usable or not.
    pub fn caches(&self) -> impl Iterator<Item = &Entry> {
        self.entries
            .iter()
            .filter(|entry| entry.profile.role == Role::Cache)
    }

    /// A network parameter, if it is set.
    pub fn param(&self, name: &str) -> Option<u32> {
        self.params
            .iter()
            .find(|(key, _)| key.as_str() == name)
            .map(|(_, value)| *value)
    }
}

/// A hop of a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Position {
    /// The first.
    Guard,
    /// The second.
    Middle,
    /// The last.
    Exit,
}

/// The share of its weight, out of [`Self::SCALE`], that each kind of relay gives to the ends of
/// a path. The rest goes to the middle.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PositionWeights {
    /// A guard that is no exit, as a guard.
    pub guard_as_guard: u16,
    /// An exit that is no guard, as an exit.
    pub exit_as_exit: u16,
    /// A relay that is both, as a guard.
    pub both_as_guard: u16,
    /// A relay that is both, as an exit.
    pub both_as_exit: u16,
}

impl PositionWeights {
    /// The whole of a relay's weight.
    pub const SCALE: u16 = 10_000;

    /// Whether a relay with these flags can be a guard, and whether an exit.
    pub fn ends(flags: Flags) -> (bool, bool) {
        (
            flags.contains(Flags::GUARD),
            flags.contains(Flags::EXIT) && !flags.contains(Flags::BAD_EXIT),
        )
    }

    /// The share that a relay with these flags gives to this position.
    pub fn share(&self, flags: Flags, position: Position) -> u16 {
        let (guard, exit) = match Self::ends(flags) {
            (true, true) => (self.both_as_guard, self.both_as_exit),
            (true, false) => (self.guard_as_guard, 0),
            (false, true) => (0, self.exit_as_exit),
            (false, false) => (0, 0),
        };
        match position {
            Position::Guard => guard,
            Position::Exit => exit,
            Position::Middle => Self::SCALE.saturating_sub(guard).saturating_sub(exit),
        }
    }
}
