//! Store, then use: the one way by which a list or a guard comes into use.
//!
//! A program may be ended at any moment after it has used either. So both are shown to it only once
//! the attempt to store them has ended. If that fails they are shown all the same, and the failure is
//! reported. Only a list may be shown sooner, if the folder [stalls](crate::waiting).
//!
//! The folder is never taken to be as it was left. Another client may share it, and a system that is
//! short of room may empty it.

use lanternway_files::Lock;
use lanternway_files::config::FileError;
use lanternway_format::{Form, LeanDocument, Period, Trust};

use crate::lists::Lists;
use crate::memory::{Base, Memory, is_stored_alike};
use crate::store::{Store, Unsaved};
use crate::{
    Client,
    save_queue::Draw,
    saved::{Saved, extent_of},
};

/// How often a save is tried while other clients overtake it. The list must not wait for ever.
/// Without a lock, two clients can each spoil the other's try, so three are at times too few.
const MAX_TRIES: u32 = 16;

impl Client {
    /// Stores what is held, on this thread, and then brings it into use.
    pub(crate) fn save_here(&self, saved: &mut Saved) -> Result<(), FileError> {
        self.save_turns();
        if let Some(store) = &self.0.settings.store {
            self.errands().save(store);
            // The rest of the save meets any failure again.
            let _ = self.save_without_lock(saved, store);
        }
        let (mut tries, mut draws) = (0, Vec::new());
        let is_prefix_spent = self.held().prefix.is_none();
        let done = loop {
            tries += 1;
            if let Some(done) = self.try_save(saved, &mut draws, tries < MAX_TRIES) {
                break done;
            }
        };
        if let Some(store) = &self.0.settings.store {
            self.save_whole_base(saved, store);
        }
        // Only now, or a kill would leave neither the start of a download nor its list.
        if let Some(store) = &self.0.settings.store
            && saved.prefix.take_if(|_| is_prefix_spent).is_some()
        {
            store.save_prefix(None);
        }
        done
    }

    /// A failure only costs a download.
    fn save_whole_base(&self, saved: &mut Saved, store: &Store) {
        let base = self.held().base().cloned();
        if let Some(base) =
            base.filter(|it| saved.keeps_whole_base && saved.whole_base != Some(it.id()))
        {
            // Without key proofs both kinds hold whole lists.
            saved.keeps_whole_base = base.body().proves_keys();
            if (store.save_whole_base(saved.keeps_whole_base.then_some(&base))).is_ok() {
                saved.whole_base = Some(base.id());
            }
        }
    }

    /// Stores what must not wait for another client: the start of a download, its sources, the bucket, an expiry and a switch.
    fn save_without_lock(&self, saved: &mut Saved, store: &Store) -> Result<(), FileError> {
        let mut held = self.held();
        held.saved_expiry = self.0.settings.clock.expired();
        let oldest = (saved.periods.iter().copied()).chain(held.lists.oldest_period());
        // A client that holds no list may share the folder with one that does.
        let oldest = oldest.min();
        let expired = held.saved_expiry.filter(|it| oldest <= Some(*it));
        let (prefix, in_use) = (held.prefix.clone(), held.shown.current_period());
        // A list's file may be the only copy of evidence.
        let may_prune = held.splits.kept.is_empty();
        let has_switched = saved.periods.iter().any(|it| Some(*it) < in_use);
        let base = held.base().map(|it| it.id());
        let bucket = held.mirrors.bucket.filter(|it| Some(it.base) == base);
        let precedence = held.mirrors.precedence.clone();
        drop(held);
        if saved.precedence != precedence && store.save_precedence(&precedence).is_ok() {
            saved.precedence = precedence;
        }
        if saved.expired != expired && store.save_expiry(expired).is_ok() {
            saved.expired = expired;
        }
        if saved.bucket != bucket && store.save_bucket(bucket).is_ok() {
            saved.bucket = bucket;
        }
        if prefix.is_some() && saved.prefix != extent_of(prefix.as_ref()) {
            saved.prefix = extent_of(prefix.as_ref());
            store.save_prefix(prefix.as_ref());
        }
        let is_stored = |it: &Period| saved.periods.contains(it) && store.has(*it);
        if let Some(in_use) = in_use.filter(|it| has_switched && may_prune && is_stored(it)) {
            store.mark_used(in_use)?;
            prune(store, in_use, saved.memory.base)?;
        }
        Ok(())
    }

    /// `None` if another client overtook it and it `may_repeat`. What it drew is then dropped unused.
    fn try_save(
        &self,
        saved: &mut Saved,
        draws: &mut Vec<Draw>,
        may_repeat: bool,
    ) -> Option<Result<(), FileError>> {
        let known = saved.memory.clone();
        let store = self.0.settings.store.as_ref();
        let lock = store.and_then(Store::lock);
        let stored = store.map_or(Ok(Memory::default()), Store::load_memory);

        let mut held = self.held();
        let (lists, reach) = (held.lists.clone(), held.next_reach.clone());
        let mut guarded = held.guarded.filter(|_| reach == held.reach);
        let mut path_guards = held.memory.path_guards.clone();
        if let Ok(stored) = &stored {
            if !is_stored_alike(&stored.directory_guards, &saved.memory.directory_guards) {
                held.memory.directory_guards.join(&stored.directory_guards);
            }
            if !is_stored_alike(&stored.path_guards, &saved.memory.path_guards)
                && !stored.path_guards.is_empty()
            {
                (path_guards, guarded) = (stored.path_guards.clone(), None);
            }
            path_guards.take_moves(&saved.memory.path_guards, &stored.path_guards);
            for known in [&stored.path_guards, &held.memory.path_guards] {
                path_guards.recall(known.addresses());
                path_guards.recall_periods(known.periods());
            }
            saved.memory = stored.clone();
        }
        let undrawn = held.memory.directory_guards.clone();
        draws.append(&mut held.saves.draws);
        (draws.iter()).for_each(|draw| draw(&mut held.memory.directory_guards));
        let (mut memory, forsaken_after) = (held.memory.clone(), held.forsaken_after);
        let (splits, times_gone_on) = (held.splits.kept.clone(), held.saves.times_gone_on);
        drop(held);

        let pins = &self.0.settings.pins;
        // The stored ones came first, so they take the place of any others.
        (pins.lock()).extend(stored.iter().flat_map(|it| &it.pins));
        guarded.take_if(|_| path_guards.is_empty());
        // Guards that can't be read may be whole, and it is better to have no path for now than new guards.
        let may_draw = stored.is_ok()
            || !path_guards.addresses().is_empty()
            || store.is_some_and(Store::is_forbidden);
        if let Some(newest) = self.list_to_draw_from(&lists, guarded) {
            if may_draw {
                let directory = self.directory_of(newest, &path_guards, &reach);
                path_guards.replenish(&directory, &mut crate::random::rng());
                path_guards.pin_by_list(&directory);
            }
            guarded = Some(newest.period());
        }
        (memory.path_guards, memory.pins) = (path_guards, pins.lock().clone());
        let written = store.map_or(Ok(()), |store| {
            forsaken_after.map_or(Ok(()), |last| store.forget(|period| period > last))?;
            let trust = Trust::new(self.0.settings.network.clone());
            // Evidence can't be fetched again. So it comes before the list that replaces it, and if it
            // can't be stored, its list's own file stays.
            let kept = store.save_splits(&splits);
            saved.write(store, lock, stored.map(drop), &memory, &lists, &trust)?;
            kept?;
            let in_use = lists.current_period();
            in_use.map_or(Ok(()), |it| prune(store, it, saved.memory.base))?;
            Ok(())
        });

        let mut held = self.held();
        if may_repeat && matches!(written, Err(Unsaved::Overtaken(_))) {
            saved.memory = known;
            if held.memory.directory_guards == memory.directory_guards {
                held.memory.directory_guards = undrawn;
            }
            return None;
        }
        if held.saves.times_gone_on == times_gone_on {
            held.saved_in_use = lists.current_period();
            (held.shown, held.reach) = (lists, reach.clone());
        }
        held.guarded = guarded.filter(|_| held.reach == reach);
        held.memory.path_guards = memory.path_guards;
        if written.is_ok() && held.forsaken_after == forsaken_after {
            held.forsaken_after = None;
        }
        Some(written.map_err(|(Unsaved::Overtaken(error) | Unsaved::Failed(error))| error))
    }

    /// The newest list, unless path guards were drawn from it when it was `guarded`.
    ///
    /// An expired list is passed over, as a cache may have picked it for the guards that it lists.
    /// It gets its turn if the clock was ahead, and is set right.
    pub(crate) fn list_to_draw_from<'a>(
        &self,
        lists: &'a Lists,
        guarded: Option<Period>,
    ) -> Option<&'a LeanDocument> {
        lists.newest().filter(|newest| {
            guarded != Some(newest.period())
                && !(self.0.settings.clock).has_expired(self.schedule(), newest.period())
        })
    }
}

/// Gives up the lists before the one in use, but for the base.
fn prune(store: &Store, in_use: Period, base: Base) -> Result<(), FileError> {
    store.forget(|period| period < in_use && base != Base::Earlier(Some(period)))
}

impl Saved {
    /// The folder may lose its guards to nobody, so they are written only if they could be `read`.
    ///
    /// It must never say that a stale list may be named, unless that is so. A bar on naming is thus
    /// stored before the documents, and lifted after them.
    fn write(
        &mut self,
        store: &Store,
        lock: Option<Lock>,
        read: Result<(), FileError>,
        memory: &Memory,
        lists: &Lists,
        trust: &Trust,
    ) -> Result<(), Unsaved> {
        let newest = lists.newest_period();
        let is_newest_stored = |saved: &Self| {
            newest.is_none_or(|newest| saved.periods.contains(&newest) && store.has(newest))
                && !store.has_good_after(newest, trust)
        };
        let base = match memory.base {
            Base::Newest if self.memory.base != Base::Newest && !is_newest_stored(self) => {
                self.memory.base
            }
            base => base,
        };
        let first = Memory {
            base,
            ..memory.clone()
        };
        let guards_written =
            (read.map_err(Unsaved::from)).and_then(|()| store.save_memory(&self.memory, &first));
        drop(lock);
        if guards_written.is_ok() {
            self.memory = first;
        } else if memory.base != Base::Newest && memory.base != self.memory.base {
            return guards_written;
        }
        let documents_written = self.write_documents(store, lists);
        if matches!(guards_written, Err(Unsaved::Overtaken(_))) {
            return guards_written;
        }
        documents_written?;
        guards_written?;
        if base != memory.base && is_newest_stored(self) {
            let _lock = store.lock();
            let stored = store.load_memory()?;
            let lifted = Memory {
                base: memory.base,
                ..stored.clone()
            };
            store.save_memory(&stored, &lifted)?;
            self.memory.base = memory.base;
        }
        Ok(())
    }

    /// The newer first: if only one is written, it must be the one that the base was judged by.
    fn write_documents(&mut self, store: &Store, lists: &Lists) -> Result<(), FileError> {
        let documents = [(&lists.next, lists.is_next_unused), (&lists.current, false)];
        let held = documents.map(|(document, _)| document.as_ref().map(|it| it.period()));
        self.periods
            .retain(|period| held.contains(&Some(*period)) && store.has(*period));
        for (document, is_unused) in documents {
            let Some(document) = document else { continue };
            // A whole list does for its map, but not the other way round.
            let period = document.period();
            if !self.periods.contains(&period)
                || document.form() == Form::List && !store.has_as(period, Form::List)
            {
                store.save(document, is_unused)?;
                self.periods.push(period);
            }
        }
        (lists.current_period()).map_or(Ok(()), |current| store.mark_used(current))
    }
}
