//! Store, then use: the one way by which a list or a guard comes into use.
//!
//! A program may be ended at any moment after it has used either. So both are shown to it only once
//! the attempt to store them has ended. If that fails they are shown all the same, and the failure is
//! reported.
//!
//! The folder is never taken to be as it was left. Another client may share it, and a system that is
//! short of room may empty it.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{PoisonError, mpsc};
use std::thread;
use std::time::Duration;

use lanternway_download::Guards;
use lanternway_files::Lock;
use lanternway_files::config::FileError;
use lanternway_format::{LeanDocument, Period, Trust};

use crate::Client;
use crate::lists::Lists;
use crate::memory::{Base, Memory, is_stored_alike};
use crate::store::{Store, Unsaved};

/// A little longer than another client can keep the folder's lock.
const SWITCH_PATIENCE: Duration = Duration::from_secs(4);

/// How often a save is tried while other clients overtake it. The list must not wait for ever.
const MAX_TRIES: u32 = 3;

type Work = Box<dyn FnOnce() -> Result<(), FileError> + Send>;

/// What this client knows of the folder.
#[derive(Default)]
pub(crate) struct Saved {
    /// As it was last read or written. What differs now is another client's doing.
    pub memory: Memory,
    /// The documents that were verified or written. Any other file may be damaged.
    pub periods: Vec<Period>,
}

impl Client {
    /// Stores what is held, and then brings it into use.
    pub(crate) async fn save(&self) -> Result<(), FileError> {
        self.save_with(|_| {}).await
    }

    /// The same, and lets `draw` add to the directory guards while no other client can.
    ///
    /// The work starts at once, and is finished even if the future is dropped.
    pub(crate) fn save_with<F: Fn(&mut Guards) + Clone + Send + 'static>(
        &self,
        draw: F,
    ) -> impl Future<Output = Result<(), FileError>> + use<F> {
        // Tokio panics if the system refuses it a thread.
        let spawn = |work| catch_unwind(AssertUnwindSafe(|| tokio::task::spawn_blocking(work)));
        let task = self.start_save(draw, |work| spawn(work).ok());
        async move {
            match task {
                Err(done) => done,
                Ok(task) => match task.await {
                    Ok(done) => done,
                    Err(error) if error.is_panic() => resume_unwind(error.into_panic()),
                    Err(_) => std::future::pending().await, // The runtime is shutting down.
                },
            }
        }
    }

    /// The same for a list that is stored already, and only comes into use. A disk that stalls must not
    /// keep the program from that list, so this blocks only for a time, and the save then goes on without it.
    pub(crate) fn save_or_give_up(&self) {
        let (ended, end) = mpsc::channel();
        let spawn = |work: Work| thread::Builder::new().spawn(move || drop(ended.send(work())));
        if self.start_save(|_| {}, |work| spawn(work).ok()).is_ok() {
            let _ = end.recv_timeout(SWITCH_PATIENCE);
        }
    }

    /// Returns the thread that `spawn` gives a save, or else the result of making it here. Without a
    /// folder it needs no thread, and if there is none it is better to block than to have no list.
    fn start_save<T>(
        &self,
        draw: impl Fn(&mut Guards) + Clone + Send + 'static,
        spawn: impl FnOnce(Work) -> Option<T>,
    ) -> Result<T, Result<(), FileError>> {
        let client = self.clone();
        let work = move || client.save_here(&draw);
        let thread = (self.0.settings.store.as_ref()).and_then(|_| spawn(Box::new(work.clone())));
        thread.ok_or_else(work)
    }

    /// The same on this thread, which it blocks.
    pub(crate) fn save_here(&self, draw: &dyn Fn(&mut Guards)) -> Result<(), FileError> {
        let saved = &mut *(self.0.saved.lock()).unwrap_or_else(PoisonError::into_inner);
        let mut tries = 0;
        loop {
            tries += 1;
            if let Some(done) = self.try_save(saved, draw, tries < MAX_TRIES) {
                return done;
            }
        }
    }

    /// `None` if another client overtook it and it `may_repeat`. What it drew is then dropped unused.
    fn try_save(
        &self,
        saved: &mut Saved,
        draw: &dyn Fn(&mut Guards),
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
            saved.memory = stored.clone();
        }
        let undrawn = held.memory.directory_guards.clone();
        draw(&mut held.memory.directory_guards);
        let (mut memory, forsaken_after) = (held.memory.clone(), held.forsaken_after);
        let splits = held.splits.kept.clone();
        drop(held);

        if let Some(newest) = self.list_to_draw_from(&lists, guarded) {
            let directory = self.directory_of(newest, &path_guards, &reach);
            path_guards.replenish(&directory, &mut crate::random::rng());
            guarded = Some(newest.period());
        }
        memory.path_guards = path_guards;
        let written = store.map_or(Ok(()), |store| {
            forsaken_after.map_or(Ok(()), |last| store.forget(|period| period > last))?;
            let trust = Trust::new(self.0.settings.network.clone());
            // Evidence can't be fetched again. So it comes before the list that replaces it, and if it
            // can't be stored, its list's own file stays.
            let kept = store.save_splits(&splits);
            saved.write(store, lock, stored.map(drop), &memory, &lists, &trust)?;
            kept?;
            Ok(saved.prune(store, &lists)?)
        });

        let mut held = self.held();
        if may_repeat && matches!(written, Err(Unsaved::Overtaken(_))) {
            saved.memory = known;
            if held.memory.directory_guards == memory.directory_guards {
                held.memory.directory_guards = undrawn;
            }
            return None;
        }
        held.saved_in_use = lists.current_period();
        (held.shown, held.reach, held.guarded) = (lists, reach, guarded);
        held.memory.path_guards = memory.path_guards;
        if written.is_ok() && held.forsaken_after == forsaken_after {
            held.forsaken_after = None;
        }
        self.0.gained.notify_waiters();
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
                && self.now() <= self.schedule().usable_until(newest.period())
        })
    }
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

    fn prune(&self, store: &Store, lists: &Lists) -> Result<(), FileError> {
        lists.current_period().map_or(Ok(()), |current| {
            let is_base = |period| self.memory.base == Base::Earlier(Some(period));
            store.forget(|period| period < current && !is_base(period))
        })
    }

    /// The newer first: if only one is written, it must be the one that the base was judged by.
    fn write_documents(&mut self, store: &Store, lists: &Lists) -> Result<(), FileError> {
        let documents = [(&lists.next, lists.is_next_unused), (&lists.current, false)];
        let held = documents.map(|(document, _)| document.as_ref().map(|it| it.period()));
        self.periods
            .retain(|period| held.contains(&Some(*period)) && store.has(*period));
        for (document, is_unused) in documents {
            let Some(document) = document else { continue };
            if !self.periods.contains(&document.period()) {
                store.save(document, is_unused)?;
                self.periods.push(document.period());
            }
        }
        (lists.current_period()).map_or(Ok(()), |current| store.mark_used(current))
    }
}
