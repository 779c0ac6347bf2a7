//! The thread that builds an archive's replies.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use lanternway_codec::{encode_annex, encode_from, encode_map, encode_with_lean};
use lanternway_format::{Digest, Period, UnverifiedDocument, UnverifiedLean, parts::Map};

use crate::restart::contained;

use super::{
    replies::{Finished, Form, Item},
    rush::Rush,
    shared::Shared,
    waiter::{Job, STALL},
};

/// Does an archive's blocking work.
pub struct Worker {
    pub(super) shared: Arc<Shared>,
    pub(super) queue: Receiver<Option<Job>>,
}

impl Worker {
    /// Does all that has been asked for so far.
    pub fn catch_up(&self) {
        self.catch_up_while(|| true);
    }

    /// The same, but it asks before each build, and leaves the rest for later once it may not.
    pub fn catch_up_while(&self, may_build: impl FnMut() -> bool) {
        self.shared.work_until_idle(None, &self.queue, may_build);
    }

    pub(super) fn work_until_dropped(&self) {
        loop {
            let rush_left = self.shared.index().rush.as_ref().map(Rush::left);
            let job = match self.queue.recv_timeout(rush_left.unwrap_or(Duration::MAX)) {
                Ok(job) => job,
                Err(RecvTimeoutError::Timeout) => None,
                Err(RecvTimeoutError::Disconnected) => break,
            };
            self.shared.work_until_idle(job, &self.queue, || true);
        }
    }
}

impl Shared {
    /// Takes all waiting jobs and one build in turn, so that neither can starve the other. A job whose
    /// caller has gone costs nothing, so strangers who hang up can't put builds before the follower's.
    fn work_until_idle(
        self: &Arc<Self>,
        first: Option<Job>,
        queue: &Receiver<Option<Job>>,
        mut may_build: impl FnMut() -> bool,
    ) {
        let mut jobs = Vec::from_iter(first);
        loop {
            jobs.into_iter().for_each(|job| _ = contained(job));
            if self.texts.has_spent() && self.writer.behind().is_none() {
                let files = self.texts.clone();
                self.writer.run(STALL, move || files.close_spent());
            }
            let has_work = self.index().has_work();
            let is_held = has_work && !may_build();
            let item = (has_work && !is_held).then(|| self.index().replies.next_to_build());
            if let Some(item) = item.flatten() {
                // Slow downloads ask for replaced snapshots, which are so built at most once a period.
                self.drop_replies_but(Form::is_snapshot);
                self.build(item);
            }
            jobs = queue.try_iter().flatten().collect();
            if jobs.is_empty() && (is_held || !self.index().has_work()) {
                break;
            }
        }
    }

    pub(super) fn build(self: &Arc<Self>, item: Item) {
        let read = |period| self.read(period);
        let whole = |base: Option<Period>| match base {
            Some(base) => read(base).map(Some),
            None => Some(None),
        };
        let finished = || {
            let target = || read(item.target);
            let bytes = match item.form {
                Form::Text | Form::AnnexText => return Some(self.text(item, &target()?)),
                Form::Snapshot | Form::DeltaFrom(_) => {
                    self.build_list(item.form.clients_base(), &target()?)?
                }
                Form::MapSnapshot | Form::MapDeltaFrom(_) => {
                    self.build_map(item.form.clients_base(), item.target)?
                }
                Form::Steps(base, asked) => {
                    return self.build_steps(base, item.target, asked, |last| self.obtain(last));
                }
                Form::FirstStep(base, asked) => self.build_first_step(base, item.target, asked)?,
                Form::WholeFrom(base) => encode_from(whole(base)?.as_ref(), &target()?),
                Form::AnnexFrom(base) => {
                    let body = whole(base)?.map(|base| base.unverified_body().clone());
                    encode_annex(body.as_deref(), &target()?)
                }
            };
            let base = item
                .form
                .clients_base()
                .and_then(|it| self.digest_at_hand(it));
            Some(Finished::update(
                item.target,
                bytes.into_boxed_slice().into(),
                base,
            ))
        };
        self.finish(item, contained(finished).flatten());
    }

    fn build_list(
        self: &Arc<Self>,
        base: Option<Period>,
        target: &UnverifiedDocument,
    ) -> Option<Vec<u8>> {
        let (lean, _) = self.read_lean(target.period())?;
        let base = match base {
            Some(base) => Some(self.read_lean(base)?),
            None => None,
        };
        let base = base.as_ref().map(|(body, digest)| (&**body, *digest));
        Some(encode_with_lean(base, &lean, target))
    }

    /// The delta of `target`'s map from that of `base`, or without one its snapshot.
    pub(super) fn build_map(
        self: &Arc<Self>,
        base: Option<Period>,
        target: Period,
    ) -> Option<Vec<u8>> {
        let map = self.map(target)?;
        let Some(base) = base else {
            return Some(encode_map(None, &map));
        };
        let (old, digest) = match self.built_map(base) {
            Some(old) => (Map::clone(old.map()?), old.digest()),
            None => (self.read_lean(base)).map(|(list, digest)| (Map::of(&list), digest))?,
        };
        Some(encode_map(Some((&old, digest)), &map))
    }

    /// The digest of a document that a delta has just been built from.
    fn digest_at_hand(&self, period: Period) -> Option<Digest> {
        let of_map = self.built_map(period).map(|it| it.digest());
        of_map.or_else(|| self.past().digest(period))
    }

    pub(super) fn built_map(&self, period: Period) -> Option<UnverifiedLean> {
        self.index().maps.0.get(&period)?.clone()
    }

    fn map(self: &Arc<Self>, period: Period) -> Option<UnverifiedLean> {
        if let Some(map) = self.index().maps.0.get(&period)? {
            return Some(map.clone());
        }
        let map = self.read(period)?.to_lean().to_map();
        match map {
            Some(_) => self.index().maps.0.insert(period, map.clone()),
            // Its `parts` line is false, so clients that ask again get the list.
            None => self.index().maps.0.remove(&period),
        };
        map
    }
}
