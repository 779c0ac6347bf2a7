//! Keeps the Lanternway directory's documents, and serves them. Authorities and caches share it.
//!
//! An [`Archive`] holds verified documents and the replies made from them. A [`Server`] answers
//! downloads from an archive, and hands other requests to its host. A [`Follower`] fills an
//! archive from other servers.

#![warn(missing_docs)]

mod allowance;
mod archive;
mod callers;
mod checkup;
mod courier;
mod families;
mod follow;
mod meter;
mod metrics;
mod open_files;
mod private;
mod restart;
mod sealing_key;
mod server;
mod waking;

pub use allowance::Allowance;
pub use archive::{
    Archive, ArchiveError, HISTORY_DOCUMENTS, LONG_HISTORY_DOCUMENTS, Text, Worker, etag,
};
pub use checkup::{Checkup, Finding};
pub use courier::Courier;
pub use families::Families;
pub use follow::Follower;
pub use follow::damaged::refetch_damaged;
pub use follow::fallbacks::{FallbackNews, ask_fallbacks};
pub use follow::history::fill_history;
pub use follow::sources::{FOLLOWERS_PER_AUTHORITY, Kind, Sources, glances, search_step};
pub use meter::Meter;
pub use metrics::Metrics;
pub use open_files::raise_open_files_limit;
pub use private::PrivatePort;
pub use restart::restarted;
pub use sealing_key::{read_sealing_key, temporary_sealing_key};
pub use server::{
    Carrier, Gate, Limits, MAX_HEAD_BYTES, Odds, ProberHosts, Probers, Server, text_reply,
};
pub use waking::only_when_woken;
