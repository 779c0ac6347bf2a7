//! Versions of the peer protocol, which let authorities upgrade one at a time.
//!
//! No kind of message ever changes, and a version only appends kinds. An authority always speaks the newest. Each
//! connection agrees on the newest that both ends know, and leaves out or replaces what its receiver can't read. So the
//! state machine needn't know any peer's version, and a message that it never gets is just a lost one.

use bytes::Bytes;
use lanternway_format::{Fingerprint, binary};

use crate::{
    Message,
    message::{MessageKind, Recall},
};

/// Which kinds of message a peer can read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum PeerVersion {
    /// Of release 0.4.
    V4 = 4,
    /// Of release 0.5.
    V5,
    /// Of this release.
    #[default]
    V6,
}

impl PeerVersion {
    /// Those that this release can speak, in order of preference.
    pub const ALL: [Self; 3] = [Self::V6, Self::V5, Self::V4];

    /// Whether a peer of this version can read this kind of message.
    pub fn reads(self, kind: MessageKind) -> bool {
        match self {
            Self::V4 => kind <= MessageKind::Retired,
            Self::V5 => kind <= MessageKind::Dropped,
            Self::V6 => true,
        }
    }

    /// What a peer of this version is sent for an encoded message, if anything.
    pub fn translate(self, bytes: &Bytes) -> Option<Bytes> {
        if binary::peek(bytes).is_none_or(|kind| self.reads(kind)) {
            return Some(bytes.clone());
        }
        Some(stand_in(Message::decode(bytes).ok()?)?.encode())
    }
}

/// What an earlier release is told in place of a newer message.
fn stand_in(message: Message) -> Option<Message> {
    match message {
        // It counts every pong, so it gets none from one that may have lost a document. One that has kept its memory
        // must tell it the time, since each may need the other before it can be ready.
        Message::UnreadyPong {
            nonce,
            clock,
            clock_setting,
            newest,
            recall: Recall::Kept,
        } => Some(Message::Pong {
            nonce,
            clock,
            clock_setting,
            newest,
        }),
        Message::HoldingsAndAccepted {
            nonce,
            newest,
            uploads,
            past,
            ..
        } => Some(Message::Holdings {
            nonce,
            newest,
            uploads,
            past,
        }),
        Message::AskTaken {
            question, mut keys, ..
        } => {
            keys.push((keys.first()?.0, 0, question.echo()));
            Some(Message::AskUnaccepted(keys))
        }
        Message::AskChoices(wanted) => {
            let echo = (Fingerprint::default(), 0, wanted.question.echo());
            Some(Message::AskUnaccepted(vec![echo]))
        }
        _ => None,
    }
}
