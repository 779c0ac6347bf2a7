//! The kinds of traffic on a link.

use super::{MAX_MESSAGE_BYTES, MAX_SMALL_MESSAGE_BYTES, MessageKind};

/// Kinds of traffic that must not queue behind each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// Clocks, votes and agreement.
    Round,
    /// Batches, acceptances and stamps.
    Uploads,
    /// What a peer fetched.
    Bulk,
}

impl Lane {
    /// The longest message that takes this lane. A link reads no longer one into memory.
    pub fn max_bytes(self) -> usize {
        match self {
            Self::Round => MessageKind::Vote.max_bytes(),
            Self::Uploads => MAX_SMALL_MESSAGE_BYTES,
            Self::Bulk => MAX_MESSAGE_BYTES,
        }
    }
}
