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
mod choice_error;
mod client;
mod derived;
mod directory;
mod doubts;
mod error;
mod follow;
mod geography;
mod guard_choice;
mod holding;
mod hop;
mod import;
mod kept_splits;
mod known_mirrors;
mod lease;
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
mod precedence;
mod progress;
mod reach;
mod refresh;
mod responsible;
mod resting;
mod retrial;
mod roster;
mod runtime;
mod save_queue;
mod saved;
mod saving;
mod sleeping;
mod split;
mod store;
mod target;
mod time;
mod waiting;
mod watching;
mod wishes;

use lanternway_download::random;

pub use annex::AnnexError;
pub use assembler::Via;
pub use builder::Builder;
pub use choice_error::ChoiceError;
pub use client::{Client, Errand, ErrandError, ErrandGuard, Router};
pub use directory::Directory;
pub use error::{NoList, RefreshError, Unusable};
pub use geography::{Country, Geography};
pub use hop::Hop;
pub use import::{ImportError, Imported};
pub use kept_splits::Split;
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
pub use path::{Path, Route};
pub use progress::Progress;
pub use reach::{Family, Reach};
pub use refresh::Refresh;
pub use resting::Rested;
pub use target::{ProofError, Target};
pub use time::WrongClock;
pub use wishes::{Exclusion, Wishes};

/// How a download is set up, and its account of what happened.
pub mod download {
    pub use lanternway_download::{
        Fault, Offence, OtherBase, Outcome, Policy, Rejection, Report, ServerTime, Way,
    };
}
