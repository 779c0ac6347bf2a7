//! Keeps every list, annex and vote of a Lanternway network, and answers queries about its relays.
//!
//! A [`Store`] is the folder, and an [`Index`] is made from it. An [`Archive`] fills both, and serves them.

#![warn(missing_docs)]

mod daemon;
mod follow;
mod index;
mod recheck;
mod serve;
mod store;

use std::sync::{Mutex, MutexGuard};

pub use daemon::Archive;
pub use index::{Found, Index, MAX_CHANGES, MAX_RELAYS, Point, Query, Relay, Sum, Table, Totals};
pub use store::{Catalog, Hole, Store};

/// Where an archive says what it holds.
pub const SUMMARY_PATH: &str = "/v1/archive";
/// The same for the period that follows this.
pub const PERIOD_PREFIX: &str = "/v1/period/";
/// The most that an authority serves for one period.
const MAX_VOTES_BYTES: usize = 256 << 20;

fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}
