//! The state behind an archive's handles.

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex, MutexGuard};
use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    sync::OnceLock,
};

use bytes::Bytes;
use lanternway_format::{Document, Epoch, Period, Trust, UnverifiedDocument};
use lanternway_net::Clock;
use tokio::sync::watch;

use super::maps::Maps;
use super::old_target::OldTarget;
use super::past::Past;
use super::replies::{Finished, Form, Item, Replies};
use super::rush::Rush;
use super::text::TextFiles;
use super::waiter::{STALL, Waiter};
use super::{
    DOCUMENTS_IN_MEMORY,
    doubt::{Doubt, path},
    milestone,
};
use super::{HISTORY_DOCUMENTS, Hints, LONG_HISTORY_DOCUMENTS, Text};
use super::{bygone_bodies::Bygone, disk::Disk};

pub(super) struct Shared {
    pub(super) disk: Arc<Disk>,
    /// Apart from the writer, since a disk whose writes hang mostly still reads.
    pub(super) reader: Waiter,
    pub(super) writer: Waiter,
    pub(super) texts: Arc<TextFiles>,
    pub(super) clock: Clock,
    pub(super) trust: Trust,
    pub(super) index: Mutex<Index>,
    pub(super) past: Mutex<Past>,
    /// Held while a document is written or expired.
    pub(super) writing: Mutex<()>,
    pub(super) has_write_failed: AtomicBool,
    pub(super) has_split: AtomicBool,
    pub(super) replaced_twin: watch::Sender<Option<bytes::Bytes>>,
    pub(super) newest: watch::Sender<Option<Period>>,
}

#[derive(Default)]
pub(super) struct Index {
    pub(super) doubt: Option<super::doubt::Doubt>,
    /// The doubt that the disk is known to have.
    pub(super) written_doubt: Option<super::doubt::Doubt>,
    /// Those of the recent documents that aren't durable.
    pub(super) unwritten: BTreeSet<Period>,
    /// Every period held, with its parent or zero.
    pub(super) parents: BTreeMap<Period, Period>,
    /// The latest period whose file may be whole, and couldn't be read.
    pub(super) unreadable: Option<Period>,
    /// The latest period whose file was set aside as damaged in this run.
    pub(super) damaged: Option<Period>,
    pub(super) recent: BTreeMap<Period, Document>,
    /// The older document that was last read or stored. History is fetched and sent as a chain, so it is needed next.
    pub(super) last_old: Option<UnverifiedDocument>,
    /// The older document that a reply last led to. Such replies are built in groups.
    pub(super) old_target: Option<Arc<OldTarget>>,
    /// The feed that an empty cache is receiving.
    pub(super) coming: std::sync::Weak<super::Feed>,
    pub(super) maps: Maps,
    pub(super) hints: Option<Arc<Hints>>,
    pub(super) replies: Replies,
    pub(super) bygone: Bygone,
    pub(super) builds_ahead: bool,
    pub(super) rush: Option<Rush>,
    pub(super) has_long_history: bool,
    /// Whether no other server has yet shown how far the network has got.
    pub(super) is_clock_unchecked: bool,
    /// The latest period whose document another server has shown, though it may have been refused.
    pub(super) published: Period,
}

impl Shared {
    pub(super) fn index(&self) -> MutexGuard<'_, Index> {
        self.index.lock().expect("no panic under the lock")
    }

    /// Keeps replies for the document in use and those in memory, and each document's way to its parent.
    pub(super) fn drop_unwanted_replies(&self) {
        self.drop_replies_but(|_| false);
    }

    pub(super) fn drop_replies_but(&self, is_spared: fn(Form) -> bool) {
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
            Form::FirstStep(base, _) => milestone(parents, base) == Some(target),
            Form::Text | Form::AnnexText | Form::AnnexFrom(_) => recent.contains_key(&target),
            _ if is_spared(form) => true,
            _ => Some(target) == in_use || recent.contains_key(&target),
        });
    }

    /// It stays in memory only if the disk won't take it.
    pub(super) fn text(&self, item: Item, document: &UnverifiedDocument) -> Arc<Finished> {
        let text = match item.form {
            Form::AnnexText => document.annex_text(),
            _ => document.to_text(),
        };
        let bytes = Bytes::from(text);
        let (disk, text) = (self.disk.clone(), bytes.clone());
        let copy = match self.writer.behind().is_none() && !self.texts.reader.is_stuck() {
            true => (self.writer.run(STALL, move || disk.unnamed_copy(&text))).flatten(),
            false => None,
        };
        let text = Text::new(bytes.clone(), copy, self.texts.clone());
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

    pub(super) fn old_target(self: &Arc<Self>, period: Period) -> Option<Arc<OldTarget>> {
        let known = self.index().old_target.clone();
        known.filter(|it| it.period() == period).or_else(|| {
            let target = Arc::new(OldTarget {
                document: self.read(period)?,
                lean: self.read_lean(period)?.0,
                map: OnceLock::new(),
            });
            self.index().old_target = Some(target.clone());
            Some(target)
        })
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
        (self.last_old, self.old_target) = (None, None);
        self.recent.insert(document.period(), document);
        if self.recent.len() > DOCUMENTS_IN_MEMORY
            && let Some((oldest, _)) = self.recent.pop_first()
            && self.unwritten.remove(&oldest)
        {
            // It is now nowhere, and is fetched again.
            self.parents.remove(&oldest);
        }
    }

    /// Whether there is a reply that may be built now.
    pub(super) fn has_work(&mut self) -> bool {
        if let Some(ended) = self.rush.take_if(|it| it.left().is_zero()) {
            ended.log_end();
        }
        match self.rush {
            Some(_) => self.replies.has_request(),
            None => self.replies.unbuilt() > 0,
        }
    }

    pub(super) fn in_memory(&self, period: Period) -> Option<UnverifiedDocument> {
        let is_it = |old: &&UnverifiedDocument| self.base(old.period()) == Some(period);
        let recent = self.recent.get(&period).map(|document| &**document);
        recent.or(self.last_old.as_ref().filter(is_it)).cloned()
    }

    pub(super) fn in_use(&self, current: Period) -> Option<Period> {
        self.parents
            .range(..=current)
            .next_back()
            .map(|(period, _)| *period)
    }

    /// The stored period that is next to this one. History is fetched backwards, so a later one comes first.
    pub(super) fn neighbour(&self, period: Period) -> Option<Period> {
        let (earlier, later) = (
            self.parents.range(..period),
            self.parents.range(period.next()..),
        );
        let (found, _) =
            (later.chain(earlier.rev())).find(|(it, _)| !self.unwritten.contains(it))?;
        Some(*found)
    }

    /// How many documents are kept.
    pub(super) fn depth(&self) -> usize {
        match self.has_long_history {
            true => LONG_HISTORY_DOCUMENTS,
            false => HISTORY_DOCUMENTS,
        }
    }

    /// The oldest period that a single delta starts from. A month of those wouldn't fit in memory.
    pub(super) fn week_start(&self) -> Period {
        let oldest = self.parents.keys().nth_back(HISTORY_DOCUMENTS - 1);
        oldest.copied().unwrap_or_default()
    }

    /// The period, if a delta can be made from it.
    pub(super) fn base(&self, held: Period) -> Option<Period> {
        self.parents.contains_key(&held).then_some(held)
    }

    /// Comes once the stored periods are known. A note that can't be read may be about any of them.
    pub(super) fn read_doubt(&mut self, folder: &Path) {
        let path = path(folder);
        self.written_doubt = Doubt::read(&path);
        self.doubt = self.written_doubt;
        if self.doubt.is_none() && !matches!(path.try_exists(), Ok(false)) {
            tracing::warn!(
                "{} can't be read, so no stored hand-over is sure",
                path.display()
            );
            let newest = self
                .parents
                .keys()
                .next_back()
                .copied()
                .max(self.unreadable);
            self.doubt = Some(Doubt(newest.unwrap_or_default(), Epoch(0)));
        }
    }

    /// Whether the first steps for replies like `item` are at hand, back to the `oldest` base. A cache builds them newest
    /// first, and after a start that takes minutes. In an order of strangers' choosing, each would take a second.
    pub(super) fn has_first_steps(&self, item: Item, oldest: Period) -> bool {
        let Form::Steps(_, asked) = item.form else {
            return true;
        };
        let is_built = |(&base, _): (&Period, _)| {
            let form = Form::FirstStep(base, asked);
            let via = milestone(&self.parents, base).filter(|it| *it < item.target);
            via.is_none_or(|target| self.replies.is_built(Item { target, form }))
        };
        !self.builds_ahead || self.parents.range(oldest..).next().is_none_or(is_built)
    }
}
