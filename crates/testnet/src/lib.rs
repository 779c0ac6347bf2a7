//! Test networks of the Lanternway directory.
//!
//! A [`Plan`] says where the nodes listen. [`Testnet::found`] writes their keys and configuration
//! to a folder, and a [`Cluster`] runs them as processes that end when it does.

#![warn(missing_docs)]

mod cluster;
mod founding;
mod plan;
mod ports;
mod process;
pub mod swarm;

use std::io;
use std::net::SocketAddr;
use std::process::ExitStatus;

pub use cluster::Cluster;
pub use founding::{Node, Role, Testnet};
use lanternway_files::config::FileError;
use lanternway_format::NetworkError;
pub use plan::{AuthorityPlan, CachePlan, Listener, Plan};
pub use ports::Ports;
pub use process::Process;

/// Why a test network can't be founded or run.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message names its fields")]
pub enum Error {
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Network(#[from] NetworkError),
    #[error("cannot find a free port: {0}")]
    NoPort(io::Error),
    #[error("{name} needs {address}: {cause}. Is it still running?")]
    PortTaken {
        name: String,
        address: SocketAddr,
        cause: io::Error,
    },
    #[error("cannot start {name}: {cause}")]
    Start { name: String, cause: io::Error },
    #[error("{name} ended while starting ({status}): {last_words}")]
    Ended {
        name: String,
        status: ExitStatus,
        last_words: String,
    },
    #[error("{name} is not listening on {address} after a minute: {last_words}")]
    NotListening {
        name: String,
        address: SocketAddr,
        last_words: String,
    },
}
