//! What a decoder takes: which versions, and how much it may rebuild.

use lanternway_format::{Format, MAX_DOCUMENT_BYTES, MAX_ENTRIES};

/// What a new entry counts towards a decoder's limit, besides its policy and its extension. It is
/// about the length of a usual line.
pub(crate) const ENTRY_BYTES: usize = 160;

/// No document that readers accept counts more than this.
pub(crate) const MAX_REBUILT_BYTES: usize = MAX_DOCUMENT_BYTES + 2 * MAX_ENTRIES * ENTRY_BYTES;

/// The format's version, and a delta's first byte.
pub(crate) const VERSION: u8 = Format::V2 as u8;

/// The first byte of a map's delta.
pub(crate) const MAP_VERSION: u8 = 3;
