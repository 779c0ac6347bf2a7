//! The disk's thread: it stores, and only then lets out what was said on the strength of it.
//!
//! Whatever the protocol does during one sync shares the next. While the disk refuses writes
//! nothing is let out, so to its peers the authority is down, and it goes on when the disk does.

use std::{
    collections::VecDeque,
    fmt,
    sync::{Arc, mpsc::Receiver},
    time::{Duration, Instant},
};

use lanternway_format::Document;
use lanternway_protocol::{Action, Event, StoragePlace, Work};
use lanternway_server::{Archive, Gate};
use tokio_util::sync::CancellationToken;
use tracing::{debug, error};

use crate::{
    inbox::Closed,
    link::{LANES, Links},
    state::State,
    store::{Change, Store},
    uploads::Uploads,
};

/// How many of the protocol's turns may wait for the disk before the protocol waits too.
pub const MAX_WAITING_TURNS: usize = 1024;

const RETRY_INTERVAL: Duration = Duration::from_millis(250);

pub struct Committer {
    pub store: Store,
    pub archive: Archive,
    /// Cancelled once the archive has all that catching up brought.
    pub caught_up: CancellationToken,
    pub gate: Gate,
    pub links: Arc<Links>,
    pub uploads: Arc<Uploads>,
    pub state: Arc<State>,
    pub stop: CancellationToken,
}

impl Committer {
    /// Runs until the protocol's thread is gone.
    pub fn run(mut self, turns: Receiver<Vec<Action>>) -> Result<(), Closed> {
        let mut actions = VecDeque::new();
        loop {
            if let damaged @ [_, ..] = &self.store.set_aside()[..] {
                self.state.record().damaged_files = damaged.to_vec();
            }
            self.store.retry_marker();
            (self.state.record()).note("key folder", self.store.check_key_folder());
            if actions.is_empty() {
                actions.extend(turns.recv().map_err(|_| Closed)?);
                actions.extend(turns.try_iter().take(MAX_WAITING_TURNS).flatten());
            }
            self.commit_group(&mut actions)?;
        }
    }

    fn commit_group(&mut self, actions: &mut VecDeque<Action>) -> Result<(), Closed> {
        let (mut changes, mut held, mut publications) = (Vec::new(), Vec::new(), Vec::new());
        while let Some(action) = actions.pop_front() {
            match action {
                // It may forget uploads because the document lists them, so that must be durable first.
                Action::Store {
                    place: StoragePlace::Disk,
                    ..
                } if !publications.is_empty() => {
                    actions.push_front(action);
                    break;
                }
                Action::Store { place, key, value } => changes.push(Change { place, key, value }),
                Action::Publish(_) | Action::Event(_) => publications.push(action),
                _ if changes.is_empty() => self.let_out(action)?,
                _ => held.push(action),
            }
        }
        if !changes.is_empty() {
            self.persist(|it| it.store.apply(&changes))?;
        }
        held.into_iter()
            .chain(publications)
            .try_for_each(|action| self.let_out(action))
    }

    fn let_out(&mut self, action: Action) -> Result<(), Closed> {
        match action {
            Action::Send { to, lane, bytes } => self.links.send(to, lane, bytes),
            Action::Reply { ticket, result } => self.uploads.answer(ticket, result),
            Action::Publish(document) => self.publish(&document)?,
            Action::Event(event) => {
                match event {
                    Event::CaughtUp => self.caught_up.cancel(),
                    // A fallback that has just started says that it has nothing newer only once an authority has.
                    Event::Awaits {
                        or_fallbacks: true, ..
                    } => self.gate.open_to_followers(),
                    _ => {}
                }
                self.state.record().add_event(event, self.state.clock.now());
            }
            Action::Store { .. }
            | Action::Probe { .. }
            | Action::Load(_)
            | Action::Peers { .. } => {
                unreachable!("taken by the driver or the store")
            }
        }
        Ok(())
    }

    fn publish(&mut self, document: &Document) -> Result<(), Closed> {
        self.state
            .record()
            .add_publication(document, self.state.clock.now());
        let started = Instant::now();
        self.persist(|it| it.archive.insert(document.clone()).map(drop))?;
        let (period, work, time) = (document.period(), Work::Store, started.elapsed());
        let took = Event::Took { period, work, time };
        self.state.record().add_event(took, self.state.clock.now());
        self.state.list.send_replace(Some(document.body().clone()));
        let [round, uploads, bulk] = LANES.map(|lane| self.links.sent_bytes(lane));
        debug!(round, uploads, bulk, "bytes sent to peers since the start");
        Ok(())
    }

    /// Repeats a write until it succeeds or the authority stops.
    fn persist<E: fmt::Display>(
        &mut self,
        mut write: impl FnMut(&mut Self) -> Result<(), E>,
    ) -> Result<(), Closed> {
        loop {
            self.state.record().begin_write();
            let outcome = write(self)
                .map_err(|error| format!("{error}; the authority is silent until it can write"));
            self.state.record().end_write();
            if self
                .state
                .record()
                .note(crate::record::STORAGE, outcome)
                .is_some()
            {
                return Ok(());
            }
            if let Some(path) = (self.store.missing_path()).or(self.archive.missing_folder()) {
                error!("{} is gone; start the authority again", path.display());
                return Err(Closed);
            }
            if self.stop.is_cancelled() {
                return Err(Closed);
            }
            std::thread::sleep(RETRY_INTERVAL);
        }
    }
}
