//! A *mirror*: a folder of static files from which a client gets its list. `docs/formats/mirror.md` specifies it.
//!
//! A [`Publisher`] makes the files, and [`update`] reads them from any [`Folder`]. Neither has a socket, a file or a clock.

mod files;
mod publisher;
mod reader;
mod transfer;

pub use files::{INDEX_PATH, Index, LISTS_FOLDER, SNAPSHOTS_FOLDER, snapshot_period};
use lanternway_format::{Digest, VerifyError};
pub use publisher::{File, Publisher, SNAPSHOT_PERIODS};
pub use reader::{Base, Update, Want, annex, ceiling, floor, update};
pub use transfer::{Folder, Head};

use crate::DecodeError;

/// Why a mirror gave no list. `E` is its [`Folder`]'s own error.
#[derive(Debug, thiserror::Error)]
pub enum Error<E> {
    /// It wasn't reached, or its reply broke off.
    #[error(transparent)]
    Folder(E),
    /// Something is wrong with the file at this path.
    #[error("{0} {1}")]
    File(String, Flaw),
}

/// What is wrong with one of a mirror's files.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message names its fields")]
pub enum Flaw {
    #[error(
        "is missing (status {0}): the URL is not that of a mirror's folder, or the mirror is half written"
    )]
    Missing(u16),
    #[error("was answered with status {0}")]
    Status(u16),
    #[error(
        "is a web page (HTML), as a captive portal sends: this network may want you to sign in"
    )]
    WebPage,
    #[error("is longer than the limit of {0} bytes")]
    TooLarge(usize),
    #[error("is cut short or damaged: the mirror may be half written")]
    Damaged,
    #[error("belongs to network {got}, and the network file describes {expected}")]
    OtherNetwork { got: Digest, expected: Digest },
    #[error("has another list than its name says")]
    OtherList,
    #[error("can't be decoded: {0}")]
    Decode(#[from] DecodeError),
    #[error("has a list that is refused: {0}")]
    Verify(#[from] VerifyError),
}

impl<E> Error<E> {
    /// Whether a host, a proxy or a copy may have caused it, so that another request may do better.
    fn is_in_transit(&self) -> bool {
        use Flaw::{Damaged, Missing, Status, WebPage};
        matches!(
            self,
            Self::File(_, Missing(_) | Status(_) | WebPage | Damaged)
        )
    }
}

impl Flaw {
    fn at<E>(self, path: &str) -> Error<E> {
        Error::File(path.into(), self)
    }

    /// What to say of bytes that fail their digest.
    fn of_damaged(bytes: &[u8]) -> Self {
        let text = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
        match text.trim_ascii_start().starts_with(b"<") {
            true => Self::WebPage,
            false => Self::Damaged,
        }
    }

    fn check_network(got: Digest, expected: Digest) -> Result<(), Self> {
        (got == expected)
            .then_some(())
            .ok_or(Self::OtherNetwork { got, expected })
    }
}
