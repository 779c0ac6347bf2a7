//! Fetches lists from servers, any of which may be silent, slow or lying. Caches, authorities, archives, audits and
//! relays' agents share it. Clients don't, since they must also limit who sees them.
//!
//! | A source that | Is met by |
//! |---|---|
//! | Says nothing | A [`Search`], which asks the next one a step later |
//! | Trickles | A [`Link`], on which others join it at growing intervals, and the deadline on progress of [`Reply::read`] |
//! | Sends too much | The limit that reading and [rebuilding](rebuild) both take |
//! | Sends something else | The caller's check. What [`rebuild`] gives is of no use until it is verified |
//!
//! The caller says which list it wants, whom to ask, and in what order.

#![warn(missing_docs)]

mod link;
mod reply;
mod search;

use lanternway_codec::DecodeError;
use lanternway_format::{Period, UnverifiedDocument, VerifyError};
use lanternway_net::http::{HeaderMap, HttpError, StatusCode};

pub use link::{Link, Rank, Transfer};
pub use reply::{ANSWER_TIMEOUT, Reply, get, open, open_patiently};
pub use search::Search;

/// Why a source gave nothing of use.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each has its message")]
pub enum SourceError {
    #[error(transparent)]
    Http(#[from] HttpError),
    #[error("it answered {0}")]
    Status(StatusCode),
    /// It has what was asked for. The headers may name others that do.
    #[error("it is busy")]
    Busy(Box<HeaderMap>),
    #[error("another source answered first")]
    Forestalled,
    #[error("its reply can't be decoded: {0}")]
    Decode(#[from] DecodeError),
    /// It may hold a twin of the base, so a snapshot is worth asking for.
    #[error("its delta doesn't fit the document held: {0}")]
    Misfit(DecodeError),
    #[error("its document is refused: {0}")]
    Verify(#[from] VerifyError),
    #[error("it sent period {0}, which was not asked for")]
    Unwanted(Period),
    #[error(
        "it sent period {0}, which is far ahead of this machine's clock; either that is wrong, or the authorities' clocks were"
    )]
    FarAhead(Period),
}

impl SourceError {
    /// Whether an honest source may cause it in the ordinary course.
    pub fn is_ordinary(&self) -> bool {
        use SourceError::{Busy, Forestalled, Http, Misfit, Status};
        matches!(
            self,
            Http(_) | Status(_) | Busy(_) | Forestalled | Misfit(_)
        )
    }
}

/// The list and annex that a snapshot, or a delta from `base`, stands for. Neither may exceed about `limit_bytes`.
pub fn rebuild(
    base: Option<&UnverifiedDocument>,
    bytes: &[u8],
    limit_bytes: usize,
) -> Result<UnverifiedDocument, SourceError> {
    let from = lanternway_codec::peek(bytes)?.base;
    let decoded = lanternway_codec::decode_within(base, bytes, limit_bytes);
    match base.is_some_and(|base| Some(base.period()) == from) {
        true => decoded.map_err(SourceError::Misfit),
        false => Ok(decoded?),
    }
}
