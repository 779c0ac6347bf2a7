//! Waiting for a [save](crate::saving), and going on without it.
//!
//! Saves run on other threads, one at a time. All who ask meanwhile share the next, so a disk that stalls holds
//! two threads and no more.
//!
//! A client that stays on an old list stands out. So once the folder has kept it waiting for [`PATIENCE`], it uses
//! each list as it comes, until the saves have caught up. It keeps to the path guards that are stored: one that
//! a kill could lose would be drawn again at each start. A client that has neither a list nor a guard gains little by
//! going on, and waits for up to [`LIMIT`].

use std::path::Path;
use std::sync::{Arc, PoisonError};
use std::time::Duration;

use lanternway_download::Guards;
use lanternway_files::config::FileError;
use lanternway_net::time::{Instant, timeout};

pub(crate) use self::spawn::new_thread;
use self::spawn::on_runtime;
use crate::{
    Client,
    save_queue::{LIMIT, PATIENCE, Queue, Ticket, stall_of, waits_to_the_limit},
};

/// For the switch to a list that is stored already, which takes neither the lock nor a sync. All clients should
/// switch at once, and a switch that isn't stored is undone only by a kill together with a clock that is set back.
pub(crate) const SWITCH_PATIENCE: Duration = Duration::from_millis(500);

impl Client {
    /// Why something is held in memory only: the last save has failed, or one has taken over four seconds.
    pub fn unsaved(&self) -> Option<FileError> {
        let (store, saves) = (self.0.settings.store.as_ref()?, &self.held().saves);
        let is_late = saves.busy_since.is_some_and(|it| it.elapsed() >= PATIENCE);
        match saves.is_stalled || is_late {
            true => Some(stall_of(store.folder(), PATIENCE)),
            false => saves.failure.clone(),
        }
    }

    /// Stores what is held. If that takes over 20 s the call fails, and the save goes on. A program that is about to
    /// end needs it only if something is [`unsaved`](Self::unsaved). A dormant client holds no lock afterwards.
    pub async fn flush(&self) -> Result<(), FileError> {
        let save = async {
            let mut saved = std::pin::pin!(async {
                self.come_to_rest().await;
                self.result_of(&self.ask_to_save(on_runtime)).await
            });
            for wait in waits_to_the_limit() {
                if let Ok(result) = timeout(wait, &mut saved).await {
                    return result;
                }
            }
            Err(stall_of(self.folder(), LIMIT))
        };
        self.driven(save).await
    }

    /// Stores what is held, and then brings it into use.
    pub(crate) async fn save(&self) -> Result<(), FileError> {
        let ticket = self.ask_to_save(on_runtime);
        let mut waited = Duration::ZERO;
        if self.held().saves.is_stalled {
            self.go_on_unsaved(waited)?;
        }
        loop {
            if let Ok(result) = timeout(PATIENCE, self.result_of(&ticket)).await {
                return result;
            }
            waited += PATIENCE;
            self.go_on_unsaved(waited)?;
        }
    }

    /// The same, with directory guards that are still to be drawn.
    pub(crate) async fn save_with(
        &self,
        draw: impl Fn(&mut Guards) + Send + 'static,
    ) -> Result<(), FileError> {
        self.held().saves.draws.push(Box::new(draw));
        self.save().await
    }

    /// The same, without waiting. The next save reports any failure.
    pub(crate) fn start_save(&self) {
        self.ask_to_save(on_runtime);
    }

    /// The same without a runtime, by blocking.
    pub(crate) fn save_blocking(&self) {
        let ticket = self.ask_to_save(on_thread);
        let mut waited = PATIENCE;
        while !ticket.wait(PATIENCE) && self.go_on_unsaved(waited).is_ok() {
            waited += PATIENCE;
        }
    }

    /// The same for a list that is stored already, and only comes into use.
    pub(crate) fn save_switch(&self) {
        let ticket = self.ask_to_save(on_thread);
        if !self.held().saves.is_stalled {
            ticket.wait(SWITCH_PATIENCE);
        }
    }

    /// Without a folder a save needs no thread, and if there is none it is better to block than to have no list.
    fn ask_to_save(&self, spawn: fn(Arc<Job>) -> bool) -> Arc<Ticket> {
        let mut held = self.held();
        if let Some(next) = &held.saves.next {
            return next.clone();
        }
        let ticket = held.saves.next.insert(Arc::default()).clone();
        held.saves.unfinished += 1;
        held.saves.busy_since.get_or_insert_with(Instant::now);
        drop(held);
        let job = Arc::new(Job {
            client: self.clone(),
            ticket: ticket.clone(),
        });
        let settings = &self.0.settings;
        #[cfg(feature = "testing")]
        let spawn = |job| !settings.blocks_on_saves && spawn(job);
        if settings.store.is_none() || !spawn(job.clone()) {
            job.run();
        }
        ticket
    }

    async fn result_of(&self, ticket: &Ticket) -> Result<(), FileError> {
        loop {
            let gained = self.0.gained.notified();
            if let Some(result) = ticket.result().clone() {
                return result;
            }
            gained.await;
        }
    }

    /// Brings the lists into use as they are, and returns the error that says so. Until it has `waited` for the
    /// limit, it does nothing in a client that has neither a list in use nor a stored guard for the new one.
    fn go_on_unsaved(&self, waited: Duration) -> Result<(), FileError> {
        let held = &mut *self.held();
        let guards = &held.memory.path_guards;
        let has_guard = held.lists.newest().is_some_and(|newest| {
            let directory = self.directory_of(newest, guards, &held.next_reach);
            guards.usable(&directory).next().is_some()
        });
        let has_list = (held.shown.current_period())
            .is_some_and(|period| !(self.0.settings.clock).has_expired(self.schedule(), period));
        // Where periods are short, a first list would expire in the wait, or leave no time to use it.
        let last_waits = self.now()..self.now() + 2 * PATIENCE;
        let is_urgent = (held.lists.newest_period())
            .is_some_and(|period| last_waits.contains(&self.schedule().usable_until(period)));
        let may_go_on =
            has_list || has_guard || is_urgent || held.saves.is_stalled || waited >= LIMIT;
        let Some(store) = (self.0.settings.store.as_ref()).filter(|_| may_go_on) else {
            return Ok(());
        };
        for draw in held.saves.draws.drain(..) {
            draw(&mut held.memory.directory_guards);
        }
        // The last save may have ended this very moment, and none would then be left to end the stall.
        held.saves.is_stalled = held.saves.unfinished > 0;
        held.guarded.take_if(|_| held.reach != held.next_reach);
        (held.shown, held.reach) = (held.lists.clone(), held.next_reach.clone());
        held.saves.times_gone_on += 1;
        self.0.gained.notify_waiters();
        Err(stall_of(store.folder(), PATIENCE))
    }

    pub(crate) fn folder(&self) -> &Path {
        (self.0.settings.store.as_ref()).map_or("the state".as_ref(), |it| it.folder())
    }
}

fn on_thread(job: Arc<Job>) -> bool {
    let spawn = job.client.0.settings.spawn;
    spawn(Box::new(move || job.run())).is_ok()
}

#[cfg(not(target_family = "wasm"))]
mod spawn {
    use std::panic::{AssertUnwindSafe, catch_unwind};
    use std::thread;

    use super::{Arc, Job};

    /// A runtime that is dropped waits for this thread, so a program that ends by itself finishes its save.
    pub(super) fn on_runtime(job: Arc<Job>) -> bool {
        // Tokio panics if the system refuses it a thread.
        let spawn = || tokio::task::spawn_blocking(move || job.run());
        catch_unwind(AssertUnwindSafe(spawn)).is_ok()
    }

    pub(crate) fn new_thread(work: Box<dyn FnOnce() + Send>) -> std::io::Result<()> {
        thread::Builder::new().spawn(work).map(drop)
    }
}

/// There are no threads, and the host says when its files may be used.
#[cfg(target_family = "wasm")]
mod spawn {
    pub(super) use super::on_thread as on_runtime;

    pub(crate) fn new_thread(work: Box<dyn FnOnce() + Send>) -> std::io::Result<()> {
        lanternway_files::fs::in_turn(work);
        Ok(())
    }
}

struct Job {
    client: Client,
    ticket: Arc<Ticket>,
}

impl Job {
    fn run(&self) {
        let saved = &mut *(self.client.0.saved.lock()).unwrap_or_else(PoisonError::into_inner);
        // Tokio may still run a job for which it found no thread at first.
        if self.leave(&mut self.client.held().saves) {
            self.end(self.client.save_here(saved));
        }
    }

    /// Returns whether it was still waiting.
    fn leave(&self, queue: &mut Queue) -> bool {
        let is_own = |it: &mut Arc<Ticket>| Arc::ptr_eq(it, &self.ticket);
        queue.next.take_if(is_own).is_some()
    }

    fn end(&self, result: Result<(), FileError>) {
        let saves = &mut self.client.held_as_it_is().saves;
        self.leave(saves);
        saves.unfinished -= 1;
        saves.is_stalled &= saves.unfinished > 0;
        saves.busy_since = (saves.unfinished > 0).then(Instant::now);
        saves.failure = result.clone().err();
        *self.ticket.result() = Some(result);
        self.ticket.ended.notify_all();
        self.client.0.gained.notify_waiters();
    }
}

impl Drop for Job {
    /// It has panicked, or its runtime has shut down before it began.
    fn drop(&mut self) {
        if self.ticket.result().is_none() {
            let folder = self.client.folder();
            self.end(Err(FileError::new(folder, "its save was cut short")));
        }
    }
}
