//! What an unfinished download leaves for the next.

use bytes::Bytes;
use lanternway_format::{Digest, Period};

/// The start of an update that a download didn't finish, for the next one to build on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Prefix {
    /// The digest of the outline. Under any other outline the bytes aren't used, so that a server
    /// can't find out how far they agree with bytes of its own choice.
    pub outline: Digest,
    /// The bytes. They are checked again before they are used.
    pub bytes: Bytes,
    /// How to ask for that very update. Without this it goes on only if a server offers it unasked.
    pub goal: Option<Goal>,
}

/// What was asked of the servers that described an unfinished update.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Goal {
    /// The period that it leads to.
    pub period: Period,
    /// As in [`Job`](crate::Job).
    pub starts_with_map: bool,
}
