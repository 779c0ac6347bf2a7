//! A relay's agent towards the Lanternway directory. It carries no traffic itself.
//!
//! [`Relay`] holds a folder and a key. It gets the relay listed and keeps it so, or withdraws it.

#![warn(missing_docs)]

mod documents;
mod error;
mod evidence;
mod farewell;
mod folder;
mod key_watch;
pub mod keys;
mod missed;
mod proofs;
mod relay;
mod settings;

pub use error::RelayError;
pub use evidence::{read_evidence, write as write_evidence};
pub use lanternway_announce::Margin;
pub use proofs::KeyProofs;
pub use relay::{Outcome, Relay};
pub use settings::Settings;
