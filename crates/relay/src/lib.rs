//! A relay's agent towards the Lanternway directory. It carries no traffic itself.
//!
//! [`Relay`] holds a folder and a key. It gets the relay listed and keeps it so, or withdraws it.
//! [`Host`] runs many of them from one file.

#![warn(missing_docs)]

mod aside;
mod claims;
mod condition;
mod config;
mod credentials;
mod documents;
mod error;
mod evidence;
mod family;
mod farewell;
mod folder;
mod host;
mod key_watch;
pub mod keys;
mod missed;
mod offline;
mod ports;
mod proofs;
mod relay;
mod settings;
mod shared;

pub use condition::Report;
pub use config::RelayConfig;
pub use error::RelayError;
pub use evidence::{read_evidence, write as write_evidence};
pub use family::{read_family_key, read_or_create_family_key};
pub use host::{Board, Findings, Host, HostConfig, HostStatus};
pub use lanternway_announce::Margin;
pub use offline::Master;
pub use proofs::KeyProofs;
pub use relay::{Outcome, Relay};
pub use settings::Settings;
