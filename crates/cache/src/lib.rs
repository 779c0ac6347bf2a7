//! Keeps the Lanternway directory's documents, and serves them to clients.
//!
//! An [`Archive`] holds verified documents and the replies made from them. A [`Server`] answers
//! downloads from an archive, and hands other requests to its host. Authorities use those two;
//! [`run`] adds what makes a cache: following the [`Sources`], and getting itself listed.

#![warn(missing_docs)]

mod archive;
mod config;
mod daemon;
mod follow;
mod metrics;
mod server;
mod takeover;

pub use archive::{Archive, ArchiveError, HISTORY_DOCUMENTS};
pub use config::Config;
pub use daemon::{CacheError, run};
pub use follow::fill_history;
pub use follow::sources::{FOLLOWERS_PER_AUTHORITY, Kind, Sources, search_step};
pub use metrics::Metrics;
pub use server::{BEFORE_PREFIX, Gate, Limits, MAX_HEAD_BYTES, NOW_QUERY, Server, text_reply};
pub use takeover::take_over;
