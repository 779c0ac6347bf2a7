//! The two ways in which a document enters the archive.
//!
//! An authority may have the only copy, so it stores and then serves. A follower's copy can be fetched
//! again, so it serves at once, and goes on without a disk that stalls.

use std::sync::MutexGuard;
use std::sync::atomic::Ordering;
use std::time::Duration;

use lanternway_format::{Document, Period};

use super::{Archive, ArchiveError, parent_period};
use super::{DOCUMENTS_IN_MEMORY, waiter::STALL};

/// How long the write of a document that is served already may hold up the building of replies.
const PATIENCE: Duration = Duration::from_secs(1);

/// Where a new document is served from.
enum Place {
    Memory,
    Disk,
}

impl Archive {
    /// Adds a document, and returns whether it was new. The first copy of a period stays.
    ///
    /// Blocks until the document is durable, and serves it only once the write has ended. If that fails,
    /// it is served from memory, and inserting it again repeats the write.
    pub fn insert(&self, document: Document) -> Result<bool, ArchiveError> {
        let _turn = self.turn_to_write();
        let (period, parent) = (document.period(), parent_period(&*document));
        let Some(place) = self.place_for(period) else {
            return self.write_from_memory(period).map(|()| false);
        };
        self.shared.forget_past(period);
        let written = self.write(&document);
        match place {
            Place::Memory => {
                self.publish(document.clone(), written.is_ok());
                self.prepare_feed(period);
                if written.is_ok() {
                    self.shared.disk.check_a_base(document.body().height.0);
                }
            }
            Place::Disk if written.is_ok() => {
                let mut index = self.shared.index();
                index.parents.insert(period, parent);
                index.last_old = Some((*document).clone());
            }
            Place::Disk => {}
        }
        self.tidy();
        written.map(|()| true)
    }

    /// Whether a read, or a follower's write, has been under way for over five seconds.
    pub fn has_stalled(&self) -> bool {
        let shared = &self.shared;
        shared.reader.has_stalled() || shared.writer.has_stalled() || shared.texts.reader.is_stuck()
    }

    /// Adds a document that another server has, and returns whether it is new and served. Blocks, but not for long.
    pub(crate) fn insert_copy(&self, document: Document) -> bool {
        let (period, archive, writer) = (document.period(), self.clone(), &self.shared.writer);
        match self.place_for(period) {
            Some(Place::Memory) => {
                self.shared.forget_past(period);
                self.publish(document, false);
                writer.run(PATIENCE, move || archive.write_what_is_unwritten());
                self.renew_replies();
                if self.has_stalled() {
                    let folder = self.shared.disk.folder.display();
                    tracing::error!("can't store a document: the disk of {folder} has stalled");
                }
                true
            }
            // Each would wait in memory for as long as a stall lasts.
            Some(Place::Disk) if !self.has_stalled() => {
                let insert = move || archive.insert(document).inspect_err(log_failure);
                matches!(writer.run(STALL, insert), Some(Ok(true)))
            }
            _ => false,
        }
    }

    /// `None` if the period is held, or too old.
    fn place_for(&self, period: Period) -> Option<Place> {
        let index = self.shared.index();
        match index.parents.range(period..).count() {
            _ if index.parents.contains_key(&period) => None,
            ..DOCUMENTS_IN_MEMORY => Some(Place::Memory),
            later => (later < index.depth()).then_some(Place::Disk),
        }
    }

    fn write_what_is_unwritten(&self) {
        let _turn = self.turn_to_write();
        let unwritten = self.shared.index().unwritten.clone();
        for period in unwritten {
            let _tried_again_with_the_next =
                self.write_from_memory(period).inspect_err(log_failure);
        }
        self.tidy();
    }

    fn write_from_memory(&self, period: Period) -> Result<(), ArchiveError> {
        let index = self.shared.index();
        let document = (index.unwritten.get(&period)).and_then(|it| index.recent.get(it).cloned());
        drop(index);
        if let Some(document) = document {
            self.write(&document)?;
            self.shared.index().unwritten.remove(&period);
            self.shared.disk.check_a_base(document.body().height.0);
        }
        Ok(())
    }

    fn write(&self, document: &Document) -> Result<(), ArchiveError> {
        let neighbour = self.shared.index().neighbour(document.period());
        let written =
            (self.write_doubt()).and_then(|()| self.shared.disk.write(document, neighbour));
        (self.shared.has_write_failed).store(written.is_err(), Ordering::Relaxed);
        written
    }

    fn turn_to_write(&self) -> MutexGuard<'_, ()> {
        self.shared.writing.lock().expect("no panic under the lock")
    }
}

pub(crate) fn log_failure(error: &ArchiveError) {
    tracing::error!("can't store a document: {error}");
}
