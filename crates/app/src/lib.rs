//! The client of the Lanternway directory, in terms that any language has: numbers, text, lists and records.
//!
//! Each binding only converts. All that it would otherwise decide for itself is decided once, in [`App`], which has
//! no thread and never blocks. With the feature `thread`, a `Session` runs one on a thread of its own.
//! Programs in Rust use `lanternway-client` instead.

#![warn(missing_docs)]

mod app;
mod errands;
mod error;
#[cfg(feature = "uniffi")]
mod foreign;
mod list;
mod names;
mod paths;
mod records;
mod requests;
#[cfg(feature = "thread")]
mod session;
mod wishes;

pub use app::App;
pub use error::{Failure, Result};
#[cfg(not(target_family = "wasm"))]
pub use lanternway_client::protect_sockets;
pub use records::*;
pub use requests::*;
#[cfg(feature = "thread")]
pub use session::{Session, Task};

#[cfg(feature = "uniffi")]
uniffi::setup_scaffolding!("lanternway");
