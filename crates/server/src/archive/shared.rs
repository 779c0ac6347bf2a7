//! The state behind an archive's handles, and the thread that works on it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;
use std::sync::mpsc::Receiver;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use lanternway_codec::{encode, encode_annex, encode_without_annex};
use lanternway_format::{Digest, Document, LeanBody, Period, Trust, UnverifiedDocument};
use lanternway_net::Clock;
use tokio::sync::watch;

use super::disk::Disk;
use super::maps::Maps;
use super::replies::{Finished, Form, Item, Replies};
use super::text::SpentFiles;
use super::{ArchiveError, Hints, Text};

/// The one in use and the next.
pub(super) const DOCUMENTS_IN_MEMORY: usize = 2;

pub(super) type Job = Box<dyn FnOnce() + Send>;

pub(super) struct Shared {
    pub(super) disk: Disk,
    pub(super) spent_files: Arc<SpentFiles>,
    pub(super) clock: Clock,
    pub(super) trust: Trust,
    pub(super) index: Mutex<Index>,
    /// The periods whose write failed. It is held throughout an insertion.
    pub(super) unwritten: Mutex<BTreeSet<Period>>,
    /// Apart from those, whose lock is held for as long as a write takes.
    pub(super) has_write_failed: AtomicBool,
    pub(super) newest: watch::Sender<Option<Period>>,
}

#[derive(Default)]
pub(super) struct Index {
    pub(super) doubt: Option<super::doubt::Doubt>,
    /// Every period held, with its parent or zero.
    pub(super) parents: BTreeMap<Period, Period>,
    /// The latest period whose file may be whole, and couldn't be read.
    pub(super) unreadable: Option<Period>,
    /// The latest period whose file was set aside as damaged in this run.
    pub(super) damaged: Option<Period>,
    pub(super) recent: BTreeMap<Period, Document>,
    pub(super) maps: Maps,
    pub(super) hints: Option<Arc<Hints>>,
    pub(super) replies: Replies,
    pub(super) builds_ahead: bool,
    /// Whether no other server has yet shown how far the network has got.
    pub(super) is_clock_unchecked: bool,
    /// The latest period whose document another server has shown, though it may have been refused.
    pub(super) published: Period,
}

/// Does an archive's blocking work.
pub struct Worker {
    pub(super) shared: Arc<Shared>,
    pub(super) queue: Receiver<Option<Job>>,
}

impl Worker {
    /// Does all that has been asked for so far.
    pub fn catch_up(&self) {
        self.shared.work_until_idle(None, &self.queue);
    }

    pub(super) fn work_until_dropped(&self) {
        while let Ok(job) = self.queue.recv() {
            self.shared.work_until_idle(job, &self.queue);
        }
    }
}

impl Shared {
    pub(super) fn index(&self) -> MutexGuard<'_, Index> {
        self.index.lock().expect("no panic under the lock")
    }

    /// Takes all waiting jobs and one build in turn, so that neither can starve the other. A job whose
    /// caller has gone costs nothing, so strangers who hang up can't put builds before the follower's.
    fn work_until_idle(&self, first: Option<Job>, queue: &Receiver<Option<Job>>) {
        let mut jobs = Vec::from_iter(first);
        loop {
            jobs.into_iter().for_each(|job| job());
            self.spent_files.close();
            let item = self.index().replies.next_to_build();
            if let Some(item) = item {
                // Slow downloads ask for replaced snapshots, which are so built at most once a period.
                self.drop_replies_but(Form::is_snapshot);
                self.build(item);
            }
            jobs = queue.try_iter().flatten().collect();
            if jobs.is_empty() && !self.index().replies.has_work() {
                break;
            }
        }
    }

    /// Keeps replies for the document in use and later ones, and each document's way to its parent.
    pub(super) fn drop_unwanted_replies(&self) {
        self.drop_replies_but(|_| false);
    }

    fn drop_replies_but(&self, is_spared: fn(Form) -> bool) {
        let mut index = self.index();
        let in_use = index.in_use(self.trust.network().schedule().period_at(self.clock.now()));
        let Index {
            parents,
            recent,
            replies,
            ..
        } = &mut *index;
        replies.retain(|Item { target, form }| match form {
            Form::WholeFrom(Some(child)) if target < child => parents.contains_key(&target),
            Form::Text | Form::AnnexText | Form::AnnexFrom(_) => recent.contains_key(&target),
            _ if is_spared(form) => true,
            _ => Some(target) == in_use || Some(target) > in_use && recent.contains_key(&target),
        });
    }

    pub(super) fn build(&self, item: Item) {
        let read = |period| self.read(period).ok().flatten();
        let body = |base: Option<Period>| match base {
            Some(base) => Some(Some(read(base)?.unverified_body().clone())),
            None => Some(None),
        };
        let finished = || {
            let target = read(item.target)?;
            let bytes = match item.form {
                Form::Text | Form::AnnexText => return Some(self.text(item, &target)),
                Form::Snapshot => encode_without_annex(None, &target).into(),
                Form::DeltaFrom(base) => {
                    let (body, digest) = self.read_lean(base)?;
                    encode_without_annex(Some((&body, digest)), &target).into()
                }
                Form::MapSnapshot | Form::MapDeltaFrom(_) => self
                    .build_map(item.form.clients_base(), item.target)?
                    .into(),
                Form::WholeFrom(base) => encode(body(base)?.as_deref(), &target).into(),
                Form::AnnexFrom(base) => encode_annex(body(base)?.as_deref(), &target).into(),
            };
            Some(Finished::new(item.target, bytes))
        };
        self.finish(item, finished());
    }

    /// It stays in memory only if the disk won't take it.
    pub(super) fn text(&self, item: Item, document: &UnverifiedDocument) -> Arc<Finished> {
        let text = match item.form {
            Form::AnnexText => document.annex_text(),
            _ => document.to_text(),
        };
        let copy = self.disk.unnamed_copy(&text);
        let bytes = Bytes::from(text);
        let text = Text::new(bytes.clone(), copy, self.spent_files.clone());
        Finished::text(item.target, bytes, text)
    }

    pub(super) fn finish(&self, item: Item, finished: Option<Arc<Finished>>) {
        self.index().replies.finish(item, finished.clone());
        // Only a cache sends enough snapshots for the copy to pay.
        if item.form.is_snapshot()
            && self.index().builds_ahead
            && let Some(finished) = finished
        {
            let _sent_by_copying_if_this_fails = finished.keep_copy();
        }
    }

    /// What a client holds of a document, and its digest. That is faster than [`read`](Self::read).
    pub(super) fn read_lean(&self, period: Period) -> Option<(Arc<LeanBody>, Digest)> {
        let in_memory = self.index().recent.get(&period).cloned();
        if let Some(document) = in_memory {
            return Some((document.body().lean().into(), document.digest()));
        }
        let document = self.read_stored(period, Disk::read_lean).ok()??;
        Some((document.unverified_body().clone(), document.digest()))
    }

    pub(super) fn read(&self, period: Period) -> Result<Option<UnverifiedDocument>, ArchiveError> {
        if let Some(document) = self.index().recent.get(&period) {
            return Ok(Some(UnverifiedDocument::clone(document)));
        }
        self.read_stored(period, Disk::read)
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

impl Index {
    pub(super) fn remember(&mut self, document: Document) {
        if self
            .recent
            .last_key_value()
            .is_none_or(|(newest, _)| *newest < document.period())
        {
            self.hints = Hints::new(document.body()).map(Arc::new);
        }
        self.maps.add(&document);
        self.recent.insert(document.period(), document);
        if self.recent.len() > DOCUMENTS_IN_MEMORY {
            self.recent.pop_first();
        }
    }

    pub(super) fn in_use(&self, current: Period) -> Option<Period> {
        self.parents
            .range(..=current)
            .next_back()
            .map(|(period, _)| *period)
    }

    /// The held period that is next to this one. History is fetched backwards, so a later one comes first.
    pub(super) fn neighbour(&self, period: Period) -> Option<Period> {
        let later = self.parents.range(period.next()..).next();
        let (found, _) = later.or(self.parents.range(..period).next_back())?;
        Some(*found)
    }

    /// The period, if a delta can be made from it.
    pub(super) fn base(&self, held: Period) -> Option<Period> {
        self.parents.contains_key(&held).then_some(held)
    }
}
