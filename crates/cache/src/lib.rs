//! A cache of the Lanternway directory: it follows other servers, serves clients, and gets itself
//! listed.

#![warn(missing_docs)]

mod cap;
mod config;
mod daemon;
mod own_ports;
mod parts_check;
mod probers;
mod routes;
mod status;

pub use config::Config;
pub use daemon::{CacheError, check, run, run_until};
