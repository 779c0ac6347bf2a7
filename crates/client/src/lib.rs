//! The client of the Lanternway directory: fetches the signed relay list from untrusted caches,
//! verifies it, keeps it current, and chooses relays from it.
//!
//! ```no_run
#![doc = include_str!("../examples/embed.rs")]
//! ```
//!
//! [`Client`] holds the list and [`Directory`] serves it. A [`Transport`] of your own lets the
//! client refresh over the anonymity network. Below them, [`download`] and [`pace`] decide whom to
//! ask and when.

#![warn(missing_docs)]

mod annex;
mod assembler;
mod builder;
mod client;
mod clock;
mod directory;
pub mod download;
mod error;
mod follow;
mod future;
mod memory;
mod network;
pub mod pace;
mod path_guards;
mod random;
mod refresh;
mod store;

pub use annex::AnnexError;
pub use builder::Builder;
pub use client::Client;
pub use clock::WrongClock;
pub use directory::{ChoiceError, Directory, Hop, Path};
pub use error::{NoList, RefreshError, Unusable};
pub use lanternway_files::config::FileError;
pub use lanternway_format::{self as format, Fingerprint, LeanEntry, Period};
pub use lanternway_net::{
    Binding, Connecting, Endpoint, EndpointError, Host, ProxyError, Socks5, Stream, Tcp, Transport,
};
pub use network::Network;
pub use refresh::{Progress, Refresh, Via};
