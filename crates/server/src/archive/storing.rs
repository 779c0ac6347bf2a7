//! The two ways in which a document enters the archive.
//!
//! An authority may have the only copy, so it stores and then serves. A follower's copy can be fetched
//! again, so it serves at once, and goes on without a disk that stalls.

use std::sync::MutexGuard;
use std::sync::atomic::Ordering;
use std::time::Duration;

use lanternway_codec::encode_from;
use lanternway_format::{Document, DocumentId, Period};
use tokio::sync::oneshot;

use super::{Archive, ArchiveError, Finished, Form, Item, parent_period};
use super::{DOCUMENTS_IN_MEMORY, rush::Rush, waiter::STALL};

/// How long the write of a document that is served already may hold up its follower.
const PATIENCE: Duration = Duration::from_secs(1);

/// A delta for servers, with its base.
type Step = (DocumentId, Vec<u8>);

/// Where a new document is served from.
enum Place {
    Memory,
    Disk,
}

/// What has become of another server's document.
enum Intake {
    Refused,
    /// From memory, while it is written.
    Served,
    /// It is served once it is written, and the channel tells whether it was.
    Coming(oneshot::Receiver<bool>),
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
        let (written, step) = self.write_beside_step(&document);
        match place {
            Place::Memory => {
                self.publish(document.clone(), written.is_ok(), step);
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

    /// Adds a document that another server has, and returns whether it is new and served.
    ///
    /// Only the caller waits for the disk, and not for long. Replies are built meanwhile.
    pub(crate) async fn insert_copy(&self, document: Document) -> bool {
        let begin = |archive: &Self| {
            archive.remove_twin_of_parent(&document);
            archive.begin_copy(document)
        };
        match self.work(begin).await {
            Intake::Refused => false,
            Intake::Served => {
                self.wait_for_writes().await;
                true
            }
            Intake::Coming(write) => self.shared.writer.result(STALL, write).await == Some(true),
        }
    }

    /// Waits until the copies that it serves are stored, but not for long.
    pub async fn wait_for_writes(&self) {
        let writer = &self.shared.writer;
        writer.result(PATIENCE, writer.begin(|| ())).await;
        if self.has_stalled() {
            let folder = self.shared.disk.folder.display();
            tracing::error!("can't store a document: the disk of {folder} has stalled");
        }
    }

    fn begin_copy(&self, document: Document) -> Intake {
        let (archive, writer) = (self.clone(), &self.shared.writer);
        match self.place_for(document.period()) {
            Some(Place::Memory) => {
                self.publish_copy(document);
                writer.begin(move || archive.write_what_is_unwritten());
                Intake::Served
            }
            // Each would wait in memory for as long as a stall lasts.
            Some(Place::Disk) if !self.has_stalled() => Intake::Coming(writer.begin(move || {
                matches!(archive.insert(document).inspect_err(log_failure), Ok(true))
            })),
            _ => Intake::Refused,
        }
    }

    fn publish_copy(&self, document: Document) {
        let (period, current) = (document.period(), self.schedule().period_at(self.now()));
        let follows = self.newest_period().is_some_and(|it| it < period);
        let is_late = self.is_a_caches() && follows && period <= current;
        if is_late {
            self.shared.index().rush = Some(Rush::begin(period));
        }
        self.shared.forget_past(period);
        self.publish(document, false, None);
        if is_late {
            self.shared.index().rush.iter().for_each(Rush::log_ready);
        }
        self.renew_replies();
    }

    /// Starts serving a document from memory, and builds the replies that are sure to be awaited.
    fn publish(&self, document: Document, is_written: bool, step: Option<Step>) {
        let (target, parent) = (document.period(), parent_period(&*document));
        let previous = self.newest_period().filter(|newest| *newest < target);
        // A follower may have brought a later base meanwhile, or replaced this one.
        let base = self.newest().map(|it| it.id());
        let step = step.filter(|it| Some(it.0) == base && Some(it.0.period) == previous);
        let mut step =
            step.map(|(_, bytes)| Finished::new(target, bytes.into_boxed_slice().into()));
        let mut index = self.shared.index();
        // An authority may have fetched it with its history meanwhile.
        if index.parents.contains_key(&target) {
            return;
        }
        if !is_written {
            index.unwritten.insert(target);
        }
        index.parents.insert(target, parent);
        index.remember(document);
        // Followers are waiting for the first, so nothing goes before it. Every running client wants one of the others.
        let of_list = previous.filter(|_| index.builds_ahead).map(Form::DeltaFrom);
        let of_map = of_list.filter(|_| index.maps.has(target)).map(Form::of_map);
        let forms = [previous.map(Some).map(Form::WholeFrom), of_list, of_map];
        let first = (forms.into_iter().flatten()).map(|form| Item { target, form });
        first.clone().for_each(|item| index.replies.reserve(item));
        drop(index);
        (self.shared.newest).send_modify(|newest| *newest = Some(target).max(*newest));
        for item in first {
            match step.take() {
                Some(step) => self.shared.finish(item, Some(step)),
                None => self.shared.build(item),
            }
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

    /// Meanwhile another thread encodes what followers will be sent, if this is the newest. Nobody has that until it is served.
    fn write_beside_step(&self, document: &Document) -> (Result<(), ArchiveError>, Option<Step>) {
        let previous = self.newest().filter(|it| it.period() < document.period());
        std::thread::scope(|scope| {
            let encoding = previous.and_then(|base| {
                let encode = move || (base.id(), encode_from(Some(&base), document));
                std::thread::Builder::new().spawn_scoped(scope, encode).ok()
            });
            (self.write(document), encoding.and_then(|it| it.join().ok()))
        })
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
