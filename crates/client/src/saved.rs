//! What a client has last read from its folder, or [written](crate::saving) there.

use lanternway_download::Prefix;
use lanternway_format::{Digest, DocumentId, Period};

use crate::{known_mirrors::Bucket, memory::Memory, precedence::Precedence};

/// What this client knows of the folder.
#[derive(Default)]
pub(crate) struct Saved {
    /// As it was last read or written. What differs now is another client's doing.
    pub memory: Memory,
    /// The documents that were verified or written. Any other file may be damaged.
    pub periods: Vec<Period>,
    /// The [extent](extent_of) of the unfinished download.
    pub prefix: Option<(Digest, usize)>,
    pub bucket: Option<Bucket>,
    pub precedence: Precedence,
    /// Whether it keeps a whole base apart, and the one that is there, if that is known.
    pub keeps_whole_base: bool,
    pub whole_base: Option<DocumentId>,
    pub expired: Option<Period>,
}

/// What tells the start of one download from any other.
pub(crate) fn extent_of(prefix: Option<&Prefix>) -> Option<(Digest, usize)> {
    prefix.map(|it| (it.outline, it.bytes.len()))
}
