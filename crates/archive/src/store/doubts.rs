//! A failed read is no proof that a file is gone. So it is tried again, and until then the store doesn't know what it has.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use lanternway_files::config::{self, FileError};
use lanternway_format::Period;

use super::Store;
use super::record::{MAX_FILE_BYTES, Shelf};
use crate::locked;

impl Store {
    /// Whether it may have more of these periods than its catalog shows.
    pub fn doubts(&self, periods: RangeInclusive<Period>) -> bool {
        let shelves = Shelf::of(*periods.start())..=Shelf::of(*periods.end());
        // In this order, since a shelf passes from either to the other before it leaves the first.
        let is_harmed = || locked(&self.harmed).iter().any(|it| shelves.contains(it));
        is_harmed()
            || locked(&self.unreadable)
                .values()
                .any(|it| shelves.contains(it))
            || is_harmed()
    }

    /// A file or folder whose last read failed, if there is any.
    pub fn unreadable(&self) -> Option<PathBuf> {
        locked(&self.unreadable).keys().next().cloned()
    }

    /// Tries those again. The next [reinforcing](Self::reinforce) takes up each that is readable or gone by now.
    pub fn retry_reads(&self) {
        let unreadable = locked(&self.unreadable).clone();
        for (path, shelf) in unreadable {
            let _use = self.stalls.begin();
            let is_readable = match path == shelf.path(&self.shelves) {
                true => self.paths_in(&path).is_ok(),
                false => config::read_bytes(&path, MAX_FILE_BYTES).is_ok(),
            };
            if is_readable || is_gone(&path) {
                locked(&self.harmed).insert(shelf);
                locked(&self.unreadable).remove(&path);
            }
        }
    }

    /// Takes note of how a read went.
    pub(super) fn note_read<T>(
        &self,
        shelf: Shelf,
        path: &Path,
        read: Result<T, FileError>,
    ) -> Result<T, FileError> {
        match &read {
            Err(error) if is_gone(path) => tracing::warn!("{error}"),
            Err(error)
                if locked(&self.unreadable)
                    .insert(path.into(), shelf)
                    .is_none() =>
            {
                tracing::error!("{error}");
            }
            _ => {}
        }
        read
    }
}

pub(super) fn is_gone(path: &Path) -> bool {
    matches!(path.try_exists(), Ok(false))
}
