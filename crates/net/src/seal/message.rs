//! What a question asks and what a reply answers, before sealing.

use serde::{Deserialize, Serialize};

use super::{Hint, Outline};

/// Every ask has this length, so that it tells nothing. All but 16 bytes are kept for later releases.
pub(super) const ASK_BYTES: usize = 32;

/// What a client wants: the sealed form of `GET /v1/update/HELD`, or of `/v1/annex-update/ANNEX/HELD`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ask {
    /// The period of the document that the client holds, or 0.
    pub held: u64,
    /// The period whose annex is wanted, or 0 for the list itself.
    pub annex: u64,
}

impl Ask {
    /// Asks for the update from period `held`, or from nothing if it is 0.
    pub fn update(held: u64) -> Self {
        Self { held, annex: 0 }
    }

    pub(super) fn to_bytes(&self) -> [u8; ASK_BYTES] {
        let mut bytes = [0; ASK_BYTES];
        bytes[..8].copy_from_slice(&self.held.to_be_bytes());
        bytes[8..16].copy_from_slice(&self.annex.to_be_bytes());
        bytes
    }

    pub(super) fn from_bytes(bytes: &[u8; ASK_BYTES]) -> Self {
        Self {
            held: u64::from_be_bytes(bytes.as_chunks().0[0]),
            annex: u64::from_be_bytes(bytes.as_chunks().0[1]),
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
    /// It has nothing after the period held, or lacks the annex.
    Unchanged {
        /// The latest period that it holds, or 0.
        newest: u64,
    },
    /// A delta follows.
    Body {
        /// The period of the document that the update rebuilds.
        period: u64,
        /// How many bytes follow.
        length: u32,
        /// How long the server expects to pass before it starts on them.
        wait_ms: u32,
    },
    /// The client needs a snapshot, and should fetch its ranges from several caches.
    Outline(Outline),
    /// The reply doesn't fit in datagrams. Ask again over a stream.
    TooLarge {
        /// The period of the document that the update rebuilds.
        period: u64,
        /// The length of the delta.
        length: u32,
        /// How long it would wait for the link there.
        wait_ms: u32,
    },
    /// It has no room now, or is catching up.
    Busy {
        /// Other caches, for a client that may know none.
        hints: Vec<Hint>,
    },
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
            AnswerKind::Body { length, .. } => *length as usize <= crate::wire::MAX_UPDATE_BYTES,
            AnswerKind::Outline(outline) => outline.is_well_formed(),
            AnswerKind::Busy { hints } => hints.len() <= crate::wire::MAX_HINTS,
            AnswerKind::Unchanged { .. } | AnswerKind::TooLarge { .. } => true,
        }
    }
}
