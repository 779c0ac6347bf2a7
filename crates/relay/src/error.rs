//! Why the agent stops.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use lanternway_announce::AddressError;
use lanternway_files::config::FileError;
use lanternway_format::{Fingerprint, Span, Timestamp, Word};

/// Why a relay's agent can't start or go on.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message names its fields")]
pub enum RelayError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Address(#[from] AddressError),
    #[error("cannot listen on {address}: {cause}{}", beside(cause))]
    Listen { address: String, cause: io::Error },
    #[error("--listen {0} is every address; say with --address which to announce")]
    Unspecified(SocketAddr),
    #[error("the probe port and the relay's own are both {0}; two programs can't share a port")]
    SamePort(u16),
    #[error(
        "{0} is missing, and this relay is in family {1}; to put it in a new family, first run it once without --family-key"
    )]
    NoFamilyKey(PathBuf, Fingerprint),
    #[error(
        "{0} is missing, and this relay is in family {1}; renew with --family-key, or to leave that family, delete the folder's `descriptor` and start the relay anew"
    )]
    NoFamilyCertificate(PathBuf, Fingerprint),
    #[error(
        "{} is missing, and the relay in {} has a family, so no new one is made; bring this relay a family certificate, or put that key back",
        key.display(),
        member.display()
    )]
    FamilyElsewhere { key: PathBuf, member: PathBuf },
    #[error(
        "{} is missing, and other relays may be in its family; bring this relay a family certificate, put that key back, or delete {} to found another family",
        key.display(),
        trace.display()
    )]
    FamilyKeyGone { key: PathBuf, trace: PathBuf },
    #[error("the relay in {} has {what} too; each needs its own", other.display())]
    Taken { what: String, other: PathBuf },
    #[error("there is no authority {name}; they are {known}")]
    NoSuchAuthority { name: Word, known: String },
    #[error("{0}")]
    Refused(String),
    #[error(
        "the relay may stay in use if it has been started since the newest list, which has it as leaving, because a further farewell is refused; then give its present --address, or try again after the next list: {0}"
    )]
    HasLeft(String),
    #[error("a later command has taken the relay out of use")]
    Withdrawn,
    #[error("{cause}; try again at {retry_at}")]
    Postponed { cause: String, retry_at: Timestamp },
    #[error("gave up after {}: {cause}", Span::from(*limit))]
    TimedOut { limit: Duration, cause: String },
    #[error("{0}; it may still take effect, so run the command again until it has a receipt")]
    Unsettled(Box<Self>),
    #[error("the key of relay {id} has been retired for good; make a new one, and delete {}", note.display())]
    Retired { id: Fingerprint, note: PathBuf },
    #[error("{} now holds another identity key; start the agent again to list that one", .0.display())]
    OtherIdentity(PathBuf),
    #[error(
        "the address of relay {0} is not in this folder, nor in a current list that could be fetched; give it with --address"
    )]
    Unknown(Fingerprint),
    #[error("cannot follow the list: {0}")]
    Client(Box<dyn std::error::Error + Send + Sync>),
}

fn beside(cause: &io::Error) -> &'static str {
    match cause.kind() {
        io::ErrorKind::AddrInUse => {
            ". If the relay itself has that port, listen on another, and add --probe-port and --address"
        }
        _ => "",
    }
}
