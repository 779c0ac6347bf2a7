//! What a question asks and what a reply answers, before sealing.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Hint, Outline};

/// Every ask has this length, so that it tells nothing. The last half is kept for later releases.
pub(super) const ASK_BYTES: usize = 32;

/// What a client wants: the sealed form of `GET /v1/update/HELD`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ask {
    /// The period of the document that the client holds, or 0.
    pub held: u64,
    /// Only these bytes of the update. An empty range counts as none.
    pub range: Option<Range<u32>>,
}

impl Ask {
    /// Asks for the whole update from period `held`, or from nothing if it is 0.
    pub fn update(held: u64) -> Self {
        Self { held, range: None }
    }

    pub(super) fn to_bytes(&self) -> [u8; ASK_BYTES] {
        let range = self.range.clone().unwrap_or_default();
        let mut bytes = [0; ASK_BYTES];
        bytes[..8].copy_from_slice(&self.held.to_be_bytes());
        bytes[8..12].copy_from_slice(&range.start.to_be_bytes());
        bytes[12..16].copy_from_slice(&range.end.to_be_bytes());
        bytes
    }

    pub(super) fn from_bytes(bytes: &[u8; ASK_BYTES]) -> Self {
        let word = |index: usize| u32::from_be_bytes(bytes.as_chunks().0[index]);
        Self {
            held: u64::from_be_bytes(bytes.as_chunks().0[0]),
            range: Some(word(2)..word(3)).filter(|range| !range.is_empty()),
        }
    }
}

/// The head of a sealed reply. It is the server's word, which only signatures can bear out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    /// The server's clock, in seconds since 1970.
    pub now_s: u64,
    /// What it says.
    pub kind: AnswerKind,
}

/// What a server can say to an [`Ask`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AnswerKind {
    /// It has nothing after the period held.
    Unchanged {
        /// The latest period that it holds, or 0.
        newest: u64,
    },
    /// A delta, or a range of a delta or snapshot, follows.
    Body {
        /// The period of the document that the update rebuilds.
        period: u64,
        /// How many bytes follow.
        length: u32,
        /// How long the server expects to pass before it starts on them.
        wait_ms: u32,
        /// Where they belong, if a range was asked for. Past the end, `length` is 0.
        part: Option<Part>,
    },
    /// The client needs a snapshot, and should fetch its ranges from several caches.
    Outline(Outline),
    /// The reply doesn't fit in datagrams. Ask again over a stream.
    TooLarge {
        /// The period of the document that the update rebuilds.
        period: u64,
        /// The length of the body.
        length: u32,
    },
    /// It has no room now, or is catching up.
    Busy {
        /// Other caches, for a client that may know none.
        hints: Vec<Hint>,
    },
}

/// Where a range lies in its update.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// The offset of its first byte.
    pub start: u32,
    /// The length of the whole update.
    pub total: u32,
    /// The whole update's entity tag, which is equal on servers that send the same bytes.
    pub tag: [u8; 8],
}

impl Answer {
    /// How many bytes of body follow it.
    pub fn body_bytes(&self) -> usize {
        match self.kind {
            AnswerKind::Body { length, .. } => length as usize,
            _ => 0,
        }
    }

    /// Whether it keeps to the limits that a reader relies on.
    pub(super) fn is_well_formed(&self) -> bool {
        match &self.kind {
            AnswerKind::Body { length, part, .. } => {
                let end = u64::from(*length) + part.map_or(0, |part| part.start.into());
                let total = part.map_or(*length, |part| part.total);
                end <= total.into() && total as usize <= crate::wire::MAX_UPDATE_BYTES
            }
            AnswerKind::Outline(outline) => outline.is_well_formed(),
            AnswerKind::Busy { hints } => hints.len() <= crate::wire::MAX_HINTS,
            AnswerKind::Unchanged { .. } | AnswerKind::TooLarge { .. } => true,
        }
    }
}
