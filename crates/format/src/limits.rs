//! The sizes past which a reader refuses a document or a descriptor.
//!
//! Every reader takes its limit from here: parser, decoder, archive, peer link and client. So
//! admission, which stops well short of them, keeps authorities from signing what nobody can read.
//! The merge stays within them too, and [a last check](crate::UnverifiedDocument::check_limits) comes before any prepare.

use crate::Committee;
pub use crate::entry::entry_bytes;

/// The most relays and caches in a document.
pub const MAX_ENTRIES: usize = 250_000;

/// The most lines before a document's entries.
pub const MAX_OTHER_LINES: usize = 4096;

/// The most network parameters that the merge puts in a document, each on a line.
pub const MAX_PARAMS: usize = 512;

/// Room for a document's signature lines.
pub const MAX_SIGNATURES_BYTES: usize = Committee::MAX_MEMBERS * 512;

/// The longest line that this release doesn't know, and the most that it doesn't know of an entry.
pub const MAX_LINE_BYTES: usize = 4096;

/// The most retired keys that an annex remembers.
pub const MAX_RETIRED: usize = 100_000;

/// The longest text of a document.
pub const MAX_DOCUMENT_BYTES: usize = 48 << 20;

/// The longest text of an annex. [`MAX_RETIRED`] keys take a tenth of it.
pub const MAX_ANNEX_BYTES: usize = 48 << 20;

/// The largest delta or snapshot of a list, of its map or of its annex, each by itself. Relays choose most of either text,
/// so it needn't shrink at all. A client with nobody else to ask reads this much on one source's word.
pub const MAX_PART_BYTES: usize = MAX_DOCUMENT_BYTES;
const _: () = assert!(MAX_ANNEX_BYTES <= MAX_PART_BYTES);

/// The largest delta or snapshot, with its annex. An encoding is shorter than its texts.
pub const MAX_DELTA_BYTES: usize = MAX_DOCUMENT_BYTES + MAX_ANNEX_BYTES;

/// The largest signed descriptor.
pub const MAX_DESCRIPTOR_BYTES: usize = 2048;

/// A limit of readers that a body passes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("it has {count} {what}, and readers refuse more than {limit}")]
pub struct PastLimit {
    /// What is counted.
    pub what: &'static str,
    /// How many the body has.
    pub count: usize,
    /// How many readers take.
    pub limit: usize,
}
