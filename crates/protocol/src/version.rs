//! Versions of the peer protocol, which let authorities upgrade one at a time.
//!
//! No kind of message ever changes, and a version only appends kinds. An authority always speaks the newest. Each
//! connection agrees on the newest that both ends know, and leaves out what its receiver can't read. So the
//! state machine needn't know any peer's version, and a message that it never gets is just a lost one.

use bytes::Bytes;
use lanternway_format::binary;

use crate::message::MessageKind;

/// Which kinds of message a peer can read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum PeerVersion {
    /// The oldest that this release links to.
    #[default]
    V7 = 7,
    /// Adds `Reached`, `Trial`, `Vouches`, `VoteDifference` and `Impatient`.
    V8 = 8,
}

impl PeerVersion {
    /// Those that this release can speak, in order of preference.
    pub const ALL: [Self; 2] = [Self::V8, Self::V7];

    /// Whether a peer of this version can read this kind of message.
    pub fn reads(self, kind: MessageKind) -> bool {
        match self {
            Self::V7 => kind <= MessageKind::Reserve,
            Self::V8 => kind <= MessageKind::Impatient,
        }
    }

    /// What a peer of this version is sent for an encoded message, if anything.
    pub fn translate(self, bytes: &Bytes) -> Option<Bytes> {
        (binary::peek(bytes).is_none_or(|kind| self.reads(kind))).then(|| bytes.clone())
    }
}
