//! For how many documents a certified upload can be merged, and which entries are sure to outlast that.

use lanternway_format::{Entry, Height, MAX_BATCH_LEAD};

/// For how many documents a certified upload can be merged. Fewer than
/// [`Entry::IDLE_DOCUMENTS`], so that an old one can't
/// revive a relay that was dropped.
pub const CERTIFICATE_DOCUMENTS: u64 = 12;

/// An entry that has been idle for this many documents may be dropped while an upload that is certified now
/// can still be merged. Its batch may be dated [`MAX_BATCH_LEAD`] ahead, and the last document that can list
/// it is the child of the last parent that allows it.
pub(crate) const LONG_IDLE_DOCUMENTS: u64 =
    Entry::IDLE_DOCUMENTS - (MAX_BATCH_LEAD + CERTIFICATE_DOCUMENTS + 1);

/// Whether an upload certified at one height is too old to merge into a parent of the other.
pub fn is_expired(certified_at: Height, parent_height: Height) -> bool {
    parent_height > certified_at.after(CERTIFICATE_DOCUMENTS)
}

/// Whether an entry of the document of this height is sure to be listed for as long as an upload
/// that is certified now can be merged.
pub fn outlasts_a_certificate(entry: &Entry, height: Height) -> bool {
    (entry.idle_since).is_none_or(|since| height.since(since) < LONG_IDLE_DOCUMENTS)
}
