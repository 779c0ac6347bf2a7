//! The saves that have been asked for, and how long a disk is [waited for](crate::waiting).

use std::{
    path::Path,
    sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use lanternway_download::Guards;
use lanternway_files::config::FileError;
use lanternway_net::time::Instant;

/// The longest that any call waits for the folder. It is well above two waits for the lock and one for a slow save.
pub(crate) const LIMIT: Duration = Duration::from_secs(20);

/// A little longer than another client can keep the folder's lock.
pub(crate) const PATIENCE: Duration = Duration::from_secs(4);

/// [`LIMIT`] in parts, so that a pause of the whole program uses up only one, and isn't blamed on the disk.
pub(crate) fn waits_to_the_limit() -> impl Iterator<Item = Duration> {
    (0..LIMIT.as_secs() / PATIENCE.as_secs()).map(|_| PATIENCE)
}

/// Adds to the directory guards, while no other client can.
pub(crate) type Draw = Box<dyn Fn(&mut Guards) + Send>;

/// The saves that have been asked for.
#[derive(Default)]
pub(crate) struct Queue {
    /// The one that hasn't begun.
    pub next: Option<Arc<Ticket>>,
    pub unfinished: usize,
    /// When the turn of the oldest of them came.
    pub busy_since: Option<Instant>,
    /// That of the last one to end.
    pub failure: Option<FileError>,
    pub draws: Vec<Draw>,
    /// Whether nobody is to wait for them.
    pub is_stalled: bool,
    /// A save in whose course this changes has older lists than those that are shown.
    pub times_gone_on: u64,
}

/// The result of one save.
#[derive(Default)]
pub(crate) struct Ticket {
    result: Mutex<Option<Result<(), FileError>>>,
    pub ended: Condvar,
}

impl Ticket {
    pub(crate) fn result(&self) -> MutexGuard<'_, Option<Result<(), FileError>>> {
        self.result.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Blocks, and returns whether the save has ended.
    pub(crate) fn wait(&self, limit: Duration) -> bool {
        // Nothing can block there. Instead the host holds each answer back until the saves have ended.
        if cfg!(target_family = "wasm") {
            return true;
        }
        let waited = (self.ended).wait_timeout_while(self.result(), limit, |it| it.is_none());
        waited.unwrap_or_else(PoisonError::into_inner).0.is_some()
    }
}

pub(crate) fn stall_of(folder: &Path, waited: Duration) -> FileError {
    let cause = format!("its disk has taken over {} s", waited.as_secs_f32());
    FileError::new(folder, cause)
}

pub(crate) type Spawn = fn(Box<dyn FnOnce() + Send>) -> std::io::Result<()>;
