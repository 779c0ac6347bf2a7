//! Real Tor directory documents as Lanternway's.
//!
//! An [`Importer`] turns each [`Consensus`] in turn into the [`Relay`]s running in that hour, with new keys. A
//! [`Chain`] lists and signs them as successive documents. Nothing here opens a connection: the addresses in Tor's
//! documents are those of real machines, so a replay on a running network takes [`Addresses::Loopback`].

mod admission;
mod chain;
pub mod codec;
mod consensus;
mod importer;
mod microdescriptors;
pub mod sizes;

use std::path::Path;

use anyhow::Context;

pub use crate::{
    admission::{Refusal, refusals},
    chain::Chain,
    consensus::Consensus,
    importer::{Addresses, Importer, Relay},
    microdescriptors::Microdescriptors,
};

/// Reads a text file as if it had no byte-order mark and plain line ends, and names it in any error.
fn load<T>(path: &Path, parse: impl FnOnce(&str) -> anyhow::Result<T>) -> anyhow::Result<T> {
    let text = std::fs::read_to_string(path).map_err(anyhow::Error::from);
    text.and_then(|text| parse(&text.trim_start_matches('\u{feff}').replace("\r\n", "\n")))
        .with_context(|| format!("cannot import {}", path.display()))
}
