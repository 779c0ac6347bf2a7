//! Verified documents on disk, and the replies made from them in memory.
//!
//! The newest two documents, the one in use and the next, stay in memory whole, and of the others
//! [what changed](past). One thread builds each delta once: when it is first asked for, or in a cache
//! ahead, though not during a [rush]. So whatever is requested, a period costs at most one build for each document held. Clients that have been
//! away for over a week are served in [two steps](steps), which keeps that small. Updates to
//! [older lists](bygone) have a share of their own.

mod bygone;
mod bygone_bodies;
mod content;
mod disk;
mod doubt;
mod feed;
mod hints;
mod maps;
mod old_target;
mod padded;
mod past;
mod reading;
mod replies;
mod rush;
mod shared;
mod split;
mod steps;
mod storing;
mod text;
mod waiter;
mod worker;

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Mutex};
use std::{
    collections::BTreeMap,
    ops::Bound::{Excluded, Unbounded},
};

use lanternway_files::config::FileError;
use lanternway_format::{
    AnyDocument, Document, Form as Asked, Network, Period, Schedule, Timestamp, Trust,
};
use lanternway_net::Clock;
use lanternway_net::seal::MAX_DIRECT_LAG;
use tokio::sync::{oneshot, watch};
use tokio::time::Instant;

pub(crate) use bygone_bodies::Asker;
use bygone_bodies::Reuse;
pub(crate) use content::{Content, Padded, Taking};
use disk::Disk;
pub(crate) use feed::{Feed, Head, Offer, longer_text_bytes};
pub(crate) use hints::Hints;
pub use replies::etag;
pub(crate) use replies::{Finished, Form, Item};
use shared::{Index, Shared};
pub(crate) use storing::log_failure;
pub use text::Text;
use waiter::{Job, Waiter};
pub use worker::Worker;

/// How many documents every server keeps: a week, at hourly periods.
pub const HISTORY_DOCUMENTS: usize = MAX_DIRECT_LAG as usize + DOCUMENTS_IN_MEMORY;
/// How many a cache keeps: those of the bucket of lags that has 30 days in it, which ends at 32.
pub const LONG_HISTORY_DOCUMENTS: usize = 768 + DOCUMENTS_IN_MEMORY;
/// Nearly every client that isn't cold is at most this many documents behind.
pub(crate) const COMMON_LAG: usize = 12;

/// The one in use and the next.
const DOCUMENTS_IN_MEMORY: usize = 2;

/// First steps grow with this, and there are fewer second ones. At a day, a month of each takes about as much memory.
const MILESTONE_PERIODS: u64 = 24;

/// A history of documents in one folder. Cloning is cheap, and clones share everything.
#[derive(Clone)]
pub struct Archive {
    shared: Arc<Shared>,
    /// `None` only wakes the worker, which ends when the last of these is dropped.
    jobs: Sender<Option<Job>>,
}

/// Why an archive can't be opened, read or written.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message names its fields")]
pub enum ArchiveError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error("{} is damaged, and is not served: {cause}", path.display())]
    Damaged { path: PathBuf, cause: String },
    #[error("{} has format {format}, which this release doesn't read", path.display())]
    Format { path: PathBuf, format: u8 },
    #[error("{} belongs to another network; give each network its own data folder", path.display())]
    OtherNetwork { path: PathBuf },
}

impl Archive {
    /// Opens or creates the archive in `folder`. A damaged or unreadable document is logged and left out.
    pub fn open(folder: &Path, network: &Network, clock: Clock) -> Result<Self, ArchiveError> {
        let spawn = |name| Waiter::spawn(name).map_err(|error| FileError::new(folder, error));
        let waiters = [
            spawn("archive-reader")?,
            spawn("archive-writer")?,
            spawn("archive-texts")?,
        ];
        let (archive, worker) = Self::open_with(folder, network, clock, waiters)?;
        std::thread::Builder::new()
            .name("archive".into())
            .spawn(move || worker.work_until_dropped())
            .map_err(|error| FileError::new(folder, error))?;
        Ok(archive)
    }

    /// Whether [`open`](Self::open) would refuse `folder`, or could store nothing there. It changes nothing.
    pub fn check(folder: &Path, network: &Network) -> Result<(), ArchiveError> {
        Disk::check(folder, network)
    }

    /// The period of each document in `folder`, with its parent's. It changes nothing.
    pub fn parents_in(folder: &Path, network: &Network) -> Vec<(Period, Period)> {
        Disk::parents(folder, network)
    }

    /// Opens it without a thread, for a simulation. Replies are built only when the worker is called.
    pub fn open_stepped(
        folder: &Path,
        network: &Network,
        clock: Clock,
    ) -> Result<(Self, Worker), ArchiveError> {
        Self::open_with(folder, network, clock, Default::default())
    }

    fn open_with(
        folder: &Path,
        network: &Network,
        clock: Clock,
        [reader, writer, of_texts]: [Waiter; 3],
    ) -> Result<(Self, Worker), ArchiveError> {
        let (disk, found) = Disk::open(folder, network)?;
        let mut index = Index {
            parents: found.parents,
            unreadable: found.unreadable,
            damaged: found.damaged,
            ..Index::default()
        };
        index.read_doubt(folder);
        let shared = Arc::new(Shared {
            disk: Arc::new(disk),
            reader,
            writer,
            texts: text::TextFiles::new(of_texts).into(),
            clock,
            trust: Trust::new(network.clone()),
            index: Mutex::new(index),
            past: Mutex::default(),
            writing: Mutex::default(),
            has_write_failed: AtomicBool::new(false),
            has_split: split::is_in(folder).into(),
            replaced_twin: watch::Sender::new(split::replaced_in(folder)),
            newest: watch::Sender::new(None),
        });
        let (jobs, queue) = mpsc::channel();
        let archive = Self {
            shared: shared.clone(),
            jobs,
        };
        for period in archive.periods().into_iter().rev() {
            match archive.load(period) {
                Ok(Some(document)) => shared.index().remember(document),
                Ok(None) | Err(ArchiveError::Damaged { .. } | ArchiveError::File(_)) => {}
                Err(error) => return Err(error),
            }
            if shared.index().recent.len() == DOCUMENTS_IN_MEMORY {
                break;
            }
        }
        archive.note_older_maps();
        shared
            .newest
            .send_replace(archive.newest().map(|newest| newest.period()));
        Ok((archive, Worker { shared, queue }))
    }

    /// The time that the archive, and whatever serves or fills it, goes by.
    pub fn now(&self) -> Timestamp {
        self.shared.clock.now()
    }

    /// The document of the latest period held.
    pub fn newest(&self) -> Option<Document> {
        self.shared.index().recent.values().next_back().cloned()
    }

    /// The document of this period, if it is held. Blocks while an older one is read.
    pub fn load(&self, period: Period) -> Result<Option<Document>, ArchiveError> {
        self.shared.load(period)
    }

    /// The same for the archive's own thread, which goes on without a document that the disk doesn't give.
    pub(crate) fn load_unless_stalled(&self, period: Period) -> Option<Document> {
        (self.shared).unless_stalled(period, move |shared| shared.load(period))
    }

    /// Whether its latest write failed. It then serves only the documents that are still in memory, beside older ones.
    pub fn has_write_failed(&self) -> bool {
        self.shared.has_write_failed.load(Ordering::Relaxed)
    }

    /// Its folder, if that was removed under it, so that no write can succeed again.
    pub fn missing_folder(&self) -> Option<&Path> {
        let folder = self.shared.disk.folder.as_path();
        matches!(folder.try_exists(), Ok(false)).then_some(folder)
    }

    /// The periods held, oldest first.
    pub fn periods(&self) -> Vec<Period> {
        self.shared.index().parents.keys().copied().collect()
    }

    /// The periods of the newest document and its ancestors, newest first, as far back as all are held.
    pub fn chain(&self) -> Vec<Period> {
        let index = self.shared.index();
        let ancestors =
            std::iter::successors(index.parents.last_key_value(), |(period, parent)| {
                (index.parents.get_key_value(parent)).filter(|_| parent < period)
            });
        ancestors.map(|(period, _)| *period).collect()
    }

    /// Follows the latest period held.
    pub fn subscribe(&self) -> watch::Receiver<Option<Period>> {
        self.shared.newest.subscribe()
    }

    /// From now on builds every delta unasked. An authority, which few clients ask, doesn't.
    pub fn build_ahead(&self) {
        self.shared.index().builds_ahead = true;
        self.order_ahead();
    }

    /// From now on keeps [a month](LONG_HISTORY_DOCUMENTS) of documents. Call it before the first insert.
    pub fn keep_long_history(&self) {
        self.shared.index().has_long_history = true;
    }

    /// When the network's periods are.
    pub fn schedule(&self) -> &Schedule {
        self.shared.trust.network().schedule()
    }

    /// What the network file alone says to trust.
    pub(crate) fn trust(&self) -> &Trust {
        &self.shared.trust
    }

    pub(crate) fn newest_period(&self) -> Option<Period> {
        *self.shared.newest.borrow()
    }

    /// The latest period held that isn't after `current`.
    pub fn in_use(&self, current: Period) -> Option<Period> {
        self.shared.index().in_use(current)
    }

    /// The document that clients use now, if it is in memory.
    pub fn document_in_use(&self) -> Option<Document> {
        let (current, index) = (self.schedule().period_at(self.now()), self.shared.index());
        index.recent.get(&index.in_use(current)?).cloned()
    }

    /// What a client that holds `held` is sent during `current`: the document in use, else the next.
    pub(crate) fn update(&self, held: Period, current: Period) -> Option<Item> {
        let index = self.shared.index();
        let after = || {
            index
                .parents
                .range((Excluded(held), Unbounded))
                .next()
                .map(|(period, _)| *period)
        };
        let target = index
            .in_use(current)
            .filter(|in_use| held < *in_use)
            .or_else(after)?;
        let form =
            self.shared
                .delta_or(&index, target, held, Form::DeltaFrom(held), Form::Snapshot);
        Some(Item { target, form })
    }

    /// The newest document, if it is later than `held`.
    pub(crate) fn after(&self, held: Period) -> Option<Item> {
        let index = self.shared.index();
        let (&newest, _) = index
            .recent
            .last_key_value()
            .filter(|(newest, _)| held < **newest)?;
        let [delta, whole] = [Some(held), None].map(Form::WholeFrom);
        Some(Item {
            target: newest,
            form: self.shared.delta_or(&index, newest, held, delta, whole),
        })
    }

    /// The parent of `child` as a delta from it, if both are held.
    pub(crate) fn before(&self, child: Period) -> Option<Item> {
        let index = self.shared.index();
        let parent = index
            .parents
            .get(&child)
            .filter(|parent| index.parents.contains_key(parent))?;
        Some(Item {
            target: *parent,
            form: Form::WholeFrom(Some(child)),
        })
    }

    /// The annex of a document that is in memory, for one who holds that of `held`.
    pub(crate) fn annex(&self, target: Period, held: Period) -> Option<Item> {
        let index = self.shared.index();
        let [delta, whole] = [Some(held), None].map(Form::AnnexFrom);
        let form = self.shared.delta_or(&index, target, held, delta, whole);
        index
            .recent
            .contains_key(&target)
            .then_some(Item { target, form })
    }

    /// The latest of the newest `depth` documents whose parent should be held, and isn't.
    pub(crate) fn orphan(&self, depth: usize) -> Option<Period> {
        let index = self.shared.index();
        let mut newest = index
            .parents
            .iter()
            .rev()
            .take(depth.min(index.depth() - 1));
        let lacks = |parent: &Period| parent.0 != 0 && !index.parents.contains_key(parent);
        newest
            .find(|(_, parent)| lacks(parent))
            .map(|(child, _)| *child)
    }

    /// Whether a document that is published ahead shows that the one in use is missing.
    pub fn lacks_document_in_use(&self) -> bool {
        let (current, index) = (self.schedule().period_at(self.now()), self.shared.index());
        let in_use = index.in_use(current).unwrap_or_default();
        (index.parents.last_key_value()).is_some_and(|(newest, parent)| {
            *newest > current && *parent > in_use && !index.parents.contains_key(parent)
        })
    }

    /// Whether `item` is sure to answer a request that names no period until its own period ends.
    pub(crate) fn stays_the_answer(&self, item: Item) -> bool {
        let (schedule, now) = (self.schedule(), self.now());
        let (current, index) = (schedule.period_at(now), self.shared.index());
        // Any other client would be sent the document in use first, once we have it.
        let is_for_its_parents_holder = (index.parents.get(&item.target))
            .is_some_and(|parent| item.form.clients_base() == Some(*parent));
        // Nothing is published further ahead than the next period, unless a clock is wrong.
        let latest = index.parents.keys().next_back().max(Some(&index.published));
        let is_clock_sane = !index.is_clock_unchecked
            && latest <= Some(&current.next())
            && schedule.valid_until(item.target).since(now) <= schedule.length * 2;
        is_clock_sane && (item.target == current || is_for_its_parents_holder)
    }

    /// Lets proxies keep nothing by the clock until [`note_published`](Self::note_published) is called.
    pub(crate) fn doubt_clock(&self) {
        self.shared.index().is_clock_unchecked = true;
    }

    /// Another server has shown that documents go up to `period`, or no further than ours.
    pub(crate) fn note_published(&self, period: Period) {
        let mut index = self.shared.index();
        (index.is_clock_unchecked, index.published) = (false, index.published.max(period));
    }

    /// The period of a list that another server has shown, if no round for it has opened by this clock.
    pub fn signed_ahead(&self) -> Option<Period> {
        let latest = self.schedule().round_at(self.now()).next();
        Some(self.shared.index().published).filter(|it| *it > latest)
    }

    /// Whether the newest document on its disk is one that it can't read.
    pub(crate) fn hides_a_newer_document(&self) -> bool {
        let index = self.shared.index();
        index.unreadable.as_ref() > index.parents.keys().next_back()
    }

    /// The period of a damaged or unreadable file that is later than all that it holds.
    pub(crate) fn damaged_newest(&self) -> Option<Period> {
        let (index, network) = (self.shared.index(), self.shared.trust.network());
        let is_newest = |it: &Period| Some(it) > index.parents.keys().next_back();
        (index.damaged.max(index.unreadable)).filter(|it| is_newest(it) && !network.is_void(*it))
    }

    pub(crate) fn holds(&self, period: Period) -> bool {
        self.shared.index().parents.contains_key(&period)
    }

    pub(crate) fn is_in_memory(&self, period: Period) -> bool {
        self.shared.index().recent.contains_key(&period)
    }

    pub(crate) fn hints(&self) -> Option<Arc<Hints>> {
        self.shared.index().hints.clone()
    }

    /// How many replies have yet to be built.
    pub(crate) fn unbuilt_replies(&self) -> usize {
        self.shared.index().replies.unbuilt()
    }

    pub(crate) fn reply_bytes(&self) -> usize {
        self.shared.index().replies.bytes()
    }

    /// The item's bytes, once built. `None` if a document that it needs is lost.
    pub(crate) async fn finished(&self, item: Item) -> Option<Arc<Finished>> {
        self.finished_for(item, Asker::default()).await
    }

    /// The same for a peer. It is also `None` if [that one's share](bygone) is used up.
    pub(crate) async fn finished_for(&self, item: Item, asker: Asker) -> Option<Arc<Finished>> {
        self.finished_with(item, Reuse::Hidden, asker).await
    }

    /// The same, if it is at hand. This has nothing built.
    pub(crate) fn built(&self, item: Item) -> Option<Arc<Finished>> {
        self.shared.index().replies.get(item)
    }

    async fn finished_with(&self, item: Item, reuse: Reuse, asker: Asker) -> Option<Arc<Finished>> {
        if let Some(finished) = self.built(item) {
            return Some(finished);
        }
        if self.is_bygone(item) {
            return self.bygone(item, reuse, asker).await;
        }
        let (asked, built) = (Instant::now(), self.shared.index().replies.request(item));
        self.send(None);
        let finished = built.await.ok();
        if let Some(rush) = &mut self.shared.index().rush {
            rush.note_wait(asked.elapsed());
        }
        finished
    }

    /// Has those of `items` that were to be built ahead built first.
    fn hasten(&self, items: &[Item]) {
        let replies = &mut self.shared.index().replies;
        items.iter().for_each(|item| replies.hasten(*item));
    }

    /// Builds the text of a document that isn't in memory, and doesn't keep it. Blocks.
    pub(crate) fn old_text(&self, item: Item) -> Option<Arc<Finished>> {
        let document = self.load_unless_stalled(item.target)?;
        Some(self.shared.text(item, &document))
    }

    /// Runs blocking work on the archive's thread, unless the caller has gone by then. Its panic is the caller's alone.
    ///
    /// Every thread that handles a whole document keeps megabytes of heap afterwards, so one does all.
    pub async fn work<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let (archive, (sender, result)) = (self.clone(), oneshot::channel());
        self.send(Some(Box::new(move || {
            if !sender.is_closed() {
                let _gone_meanwhile = sender.send(work(&archive));
            }
        })));
        result.await.expect("the work has panicked")
    }

    /// Passes on a panic that has ended its thread or spoilt its state. A server would stay up and build no reply.
    pub(crate) fn assert_working(&self) {
        let Shared { past, writing, .. } = &*self.shared;
        let is_spoilt = past.is_poisoned() || writing.is_poisoned();
        assert!(!is_spoilt, "a panic has left the archive half changed");
        self.send(None);
    }

    fn send(&self, job: Option<Job>) {
        self.jobs.send(job).expect("the worker doesn't panic");
    }

    fn tidy(&self) {
        let mut index = self.shared.index();
        let excess = index.parents.len().saturating_sub(index.depth());
        let dropped: Vec<_> = (0..excess)
            .filter_map(|_| Some((index.parents.pop_first()?.0, *index.parents.keys().next()?)))
            .collect();
        drop(index);
        self.shared.forget_missing();
        for (period, next) in dropped {
            self.shared.disk.keep_before_gap(period, next);
            self.shared.disk.expire(period);
            self.shared.forget_past(period);
        }
        self.renew_replies();
    }

    fn renew_replies(&self) {
        self.shared.drop_unwanted_replies();
        self.order_ahead();
    }

    /// Orders what clients may ask for: every reply for the document in use, and for the next.
    fn order_ahead(&self) {
        let (current, mut index) = (self.schedule().period_at(self.now()), self.shared.index());
        if !index.builds_ahead {
            return;
        }
        let in_use = index.in_use(current).unwrap_or_default();
        let week_start = index.week_start();
        let Index {
            parents,
            recent,
            replies,
            maps,
            ..
        } = &mut *index;
        for (&target, _) in recent.range(in_use..) {
            let bases = parents.range(..target).map(|(base, _)| *base);
            let deltas = (bases.clone().filter(|it| *it >= week_start)).map(Form::DeltaFrom);
            let steps = (bases.filter(|it| target.0 - it.0 > MAX_DIRECT_LAG))
                .map(|base| Form::Steps(base, Asked::List));
            for form in deltas.chain(steps).chain([Form::Snapshot]) {
                replies.expect(Item { target, form });
                if maps.has(target) {
                    let form = form.of_map();
                    replies.expect(Item { target, form });
                }
            }
        }
        self.send(None);
    }
}

/// Zero if it has no parent.
fn parent_period(document: &impl AnyDocument) -> Period {
    let parent = document.unverified_body().parent;
    parent.map_or(Period(0), |parent| parent.period)
}

/// Where the first step from `base` leads, if both are held. Every server with that chain chooses the same.
fn milestone(held: &BTreeMap<Period, Period>, base: Period) -> Option<Period> {
    held.get(&base)?;
    let due = Period(base.next().0.next_multiple_of(MILESTONE_PERIODS));
    held.range(due..).next().map(|(period, _)| *period)
}
