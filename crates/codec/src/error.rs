//! Why a delta is refused.

use lanternway_format::{
    FieldError, MAX_DOCUMENT_BYTES, MAX_ENTRIES, ParseError, Period, limits::MAX_DELTA_BYTES,
    parts::MapError,
};

use crate::limits::{MAP_VERSION, VERSION};

/// Why bytes don't rebuild a document.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message names its fields")]
pub enum DecodeError {
    #[error("the delta has {0} bytes, above the limit of {MAX_DELTA_BYTES}")]
    TooLarge(usize),
    #[error(
        "the delta has format version {0}, and this release reads versions {VERSION} and {MAP_VERSION}"
    )]
    Version(u8),
    #[error("the delta is from release 0.1, of which this release reads only snapshots")]
    OldDelta,
    #[error("the delta gives only a map, and the whole list is needed")]
    OnlyMap,
    #[error("the delta starts from a whole list, and only its map is held")]
    BaseIsMap,
    #[error("the delta is damaged: {0}")]
    Map(#[from] MapError),
    #[error("the delta is damaged, or was made from another base: {0}")]
    Annex(ParseError),
    #[error("the delta is cut short")]
    Truncated,
    #[error("the delta has bytes left over at the end of a section")]
    TrailingBytes,
    #[error("the delta starts from period {needed}, but {}", held.map_or("no document is held".into(), |held| format!("period {held} is held")))]
    WrongBase {
        needed: Period,
        held: Option<Period>,
    },
    #[error(
        "the delta expands past the limit of {MAX_DOCUMENT_BYTES} bytes or {MAX_ENTRIES} entries"
    )]
    DocumentTooLarge,
    #[error("the delta is damaged: it has an impossible {0}")]
    Invalid(&'static str),
    #[error("the delta is damaged: {0}")]
    Field(#[from] FieldError),
    #[error(
        "the delta doesn't rebuild the document that it names: it is damaged, or was made from another base"
    )]
    Mismatch,
}
