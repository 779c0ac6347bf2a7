//! The client of the Lanternway directory: fetches the signed relay list from untrusted caches,
//! verifies it, keeps it current, and chooses relays from it.
//!
//! ```no_run
#![doc = include_str!("../examples/embed.rs")]
//! ```
//!
//! [`Client`] holds the list and [`Directory`] serves it. A [`Router`] of your own lets the
//! client refresh over the anonymity network.

#![warn(missing_docs)]

mod annex;
mod assembler;
mod builder;
mod client;
mod derived;
mod directory;
mod errand;
mod error;
mod follow;
mod geography;
mod holding;
mod import;
mod lists;
mod lottery;
mod memory;
mod mirrors;
#[cfg(feature = "mmdb")]
mod mmdb;
mod network;
mod opening;
mod path;
mod path_guards;
mod pins;
mod reach;
mod refresh;
mod responsible;
mod resting;
mod retrial;
mod runtime;
mod saving;
mod sleeping;
mod split;
mod store;
mod target;
mod time;
mod turns;
mod waiting;
mod wishes;

use lanternway_download::random;

pub use annex::AnnexError;
pub use assembler::Via;
pub use builder::Builder;
pub use client::Client;
pub use directory::Directory;
pub use errand::{Errand, ErrandError, ErrandGuard, Router};
pub use error::{NoList, RefreshError, Unusable};
pub use geography::{Country, Geography};
pub use import::{ImportError, Imported};
pub use lanternway_files::config::FileError;
pub use lanternway_format::parts::EntryKeys;
pub use lanternway_format::{
    self as format, Capabilities, Fingerprint, LeanEntry, MirrorUrl as Mirror, Period, Position,
};
#[cfg(not(target_family = "wasm"))]
pub use lanternway_net::{Binding, Protector, ProxyError, Socks5, Tcp, protect_sockets};
pub use lanternway_net::{Connecting, Endpoint, EndpointError, Host, Roots, Stream, Transport};
pub use mirrors::{Source, SourceError};
#[cfg(feature = "mmdb")]
pub use mmdb::MmdbError;
pub use network::Network;
pub use path::{ChoiceError, Hop, Path, Route};
pub use reach::{Family, Reach};
pub use refresh::{Progress, Refresh};
pub use resting::Rested;
pub use split::Split;
pub use target::{ProofError, Target};
pub use time::WrongClock;
pub use wishes::{Exclusion, Wishes};

/// How a download is set up, and its account of what happened.
pub mod download {
    pub use lanternway_download::{
        Fault, Offence, OtherBase, Outcome, Policy, Rejection, Report, ServerTime, Way,
    };
}
