//! The authority's one public error.

use std::io;

use lanternway_files::config::FileError;
use lanternway_net::Endpoint;
use lanternway_protocol::StartError;
use lanternway_server::ArchiveError;

/// Why an authority didn't start, or stopped unasked.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message names its fields")]
pub enum Error {
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error(transparent)]
    Protocol(#[from] StartError),
    #[error("can't listen on {address}: {cause}")]
    Listen { address: Endpoint, cause: io::Error },
    #[error("the system refused a thread or a socket: {0}")]
    System(#[from] io::Error),
    #[error("a part of the authority failed; its message is above")]
    Crashed,
}
