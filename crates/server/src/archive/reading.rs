//! Reads stored documents, and goes on without those that are damaged, or that a stalled disk withholds.

use std::sync::{Arc, MutexGuard};

use lanternway_format::{Digest, Document, LeanBody, Period, UnverifiedDocument};

use super::disk::Disk;
use super::past::Past;
use super::shared::{Index, Shared};
use super::waiter::STALL;
use super::{ArchiveError, Form, Item};

impl Shared {
    /// What a client holds of a document, and its digest. Only the first call for a period is slow.
    pub(super) fn read_lean(self: &Arc<Self>, period: Period) -> Option<(Arc<LeanBody>, Digest)> {
        if let Some(known) = self.past().get(period) {
            return Some(known);
        }
        let in_memory = self.index().in_memory(period);
        if let Some(whole) = in_memory {
            let (body, digest) = (whole.lean_body(), whole.digest());
            self.past().add(body.clone(), digest);
            return Some((body, digest));
        }
        // The reader keeps it, since the caller may have given up by then.
        self.unless_stalled(period, move |shared| {
            shared.past().begin_read(period);
            let lean = shared.read_stored(period, Disk::read_lean)?;
            let lean = lean.map(|it| (it.unverified_body().clone(), it.digest()));
            Ok(lean.inspect(|(body, digest)| shared.past().end_read(body.clone(), *digest)))
        })
    }

    pub(super) fn read(self: &Arc<Self>, period: Period) -> Option<UnverifiedDocument> {
        self.unless_stalled(period, move |it| it.wait_for(period))
    }

    /// The `delta` from `held` if that is built or can be, and otherwise the `whole`.
    pub(super) fn delta_or(
        &self,
        index: &Index,
        target: Period,
        held: Period,
        delta: Form,
        whole: Form,
    ) -> Form {
        let is_at_hand = !self.reader.has_stalled()
            || index.recent.contains_key(&held)
            || index.replies.is_built(Item {
                target,
                form: delta,
            });
        let is_too_old = !matches!(delta, Form::Steps(..)) && held < index.week_start();
        if is_at_hand && index.base(held).is_some() && !is_too_old {
            delta
        } else {
            whole
        }
    }

    /// Has the reader do what may need the file of `period`. Nothing queues behind a read that has stalled.
    pub(super) fn unless_stalled<D: Send + 'static>(
        self: &Arc<Self>,
        period: Period,
        read: impl FnOnce(&Self) -> Result<Option<D>, ArchiveError> + Send + 'static,
    ) -> Option<D> {
        let (shared, is_in_memory) = (self.clone(), self.index().in_memory(period).is_some());
        let read = move || read(&shared).ok().flatten();
        match is_in_memory {
            true => read(),
            false if self.reader.has_stalled() => None,
            false => self.reader.run(STALL, read)?,
        }
    }

    /// Blocks for as long as the disk takes.
    pub(super) fn load(&self, period: Period) -> Result<Option<Document>, ArchiveError> {
        let verified = self.wait_for(period)?.map(|it| self.trust.verify(it));
        (verified.transpose())
            .map_err(|error| self.forget(period, self.disk.damaged(period, error)))
    }

    fn wait_for(&self, period: Period) -> Result<Option<UnverifiedDocument>, ArchiveError> {
        if let Some(document) = self.index().in_memory(period) {
            return Ok(Some(document));
        }
        let document = self.read_stored(period, Disk::read)?;
        self.index().last_old.clone_from(&document);
        Ok(document)
    }

    /// Comes when a period leaves the archive, and before it is stored again, since it may then have another document.
    pub(super) fn forget_past(&self, period: Period) {
        self.past().forget(period);
        let mut index = self.index();
        index.old_target.take_if(|it| it.period() == period);
        index.bygone.clear();
    }

    pub(super) fn past(&self) -> MutexGuard<'_, Past> {
        self.past.lock().expect("no panic under the lock")
    }

    fn read_stored<D>(
        &self,
        period: Period,
        read: fn(&Disk, Period) -> Result<D, ArchiveError>,
    ) -> Result<Option<D>, ArchiveError> {
        let is_held = self.index().parents.contains_key(&period);
        let document = is_held.then(|| read(&self.disk, period)).transpose();
        document.map_err(|error| self.forget(period, error))
    }

    /// Finds files that were deleted under it, before a client does.
    pub(super) fn forget_missing(&self) {
        let index = self.index();
        let periods = index.parents.keys().copied();
        let on_disk = Vec::from_iter(periods.filter(|it| !index.recent.contains_key(it)));
        drop(index);
        for period in on_disk {
            if let Err(error) = self.disk.check_exists(period) {
                self.forget(period, error);
            }
        }
    }

    /// Stops offering a document that can't be read, so that it can be fetched again.
    pub(super) fn forget(&self, period: Period, error: ArchiveError) -> ArchiveError {
        tracing::warn!("{error}");
        if matches!(error, ArchiveError::Damaged { .. }) {
            self.disk.set_aside(period);
        }
        let mut index = self.index();
        index.parents.remove(&period);
        match error {
            ArchiveError::File(_) => index.unreadable = index.unreadable.max(Some(period)),
            ArchiveError::Damaged { .. } => index.damaged = index.damaged.max(Some(period)),
            _ => {}
        }
        error
    }
}
