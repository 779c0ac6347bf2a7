//! The client of the Lanternway directory: fetches the signed relay list from untrusted caches,
//! verifies it, keeps it current, and chooses relays from it.
//!
//! ```no_run
#![doc = include_str!("../examples/embed.rs")]
//! ```
//!
//! [`Client`] holds the list and [`Directory`] serves it. A [`Transport`] of your own lets the
//! client refresh over the anonymity network. Below them, [`download`] and [`pace`] decide whom to
//! ask and when, and [`http`] and [`wire`] are shared with the directory's servers.

#![warn(missing_docs)]

mod assembler;
mod builder;
mod client;
mod clock;
mod directory;
pub mod download;
mod endpoint;
mod error;
mod follow;
pub mod http;
pub mod pace;
mod store;
mod transport;
pub mod wire;

pub use builder::Builder;
pub use client::{Client, Refresh, Via};
pub use clock::WrongClock;
pub use directory::{ChoiceError, Directory, Hop, Path};
pub use endpoint::{Endpoint, EndpointError, Host};
pub use error::{NoList, RefreshError, Unusable};
pub use lanternway_format::{self as format, Entry, Network, Period};
pub use transport::{Connecting, Socks5, Stream, Tcp, Transport};
