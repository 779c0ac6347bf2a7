//! Which guard runs the next [errand](crate::client::errand).
//!
//! An app may live for a single download, so all that outlasts one is stored.

use std::net::SocketAddr;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use lanternway_net::time::Instant;

use crate::{
    Client,
    path_guards::FIRST_GUARDS,
    roster::{Roster, Runner},
};

/// A download that is cut off counts against its guards only if they have brought nothing for this long. That is
/// time to ask several servers, and well within the 30 s that a phone gives an app.
const MIN_STALL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Turns(Mutex<State>);

#[derive(Default)]
struct State {
    roster: Roster,
    /// What the folder has, once that has been read.
    stored: Option<Roster>,
    /// In the download under way.
    reached: Vec<SocketAddr>,
    /// When the first of those was reached, or something last came.
    quiet_since: Option<Instant>,
    has_moved_on: bool,
}

/// A download under way. If it is dropped before [its end](Turns::handle_end), it was cut off.
pub(crate) struct Turn<'a>(&'a Turns);

impl Turns {
    /// The guards in the order in which to try them.
    pub fn runners(
        &self,
        as_of: Vec<SocketAddr>,
        look_up: impl FnOnce() -> Vec<Runner>,
    ) -> Vec<Runner> {
        let roster = &mut self.state().roster;
        if roster.runners.is_empty() || roster.as_of != as_of {
            (roster.as_of, roster.runners) = (as_of, look_up());
        }
        let mut runners = roster.runners.clone();
        runners.sort_by_key(|it| it.0.first().map(|it| roster.passed_over.contains(it)));
        runners
    }

    pub fn begin(&self) -> Turn<'_> {
        self.state().has_moved_on = false;
        Turn(self)
    }

    pub fn handle_reached(&self, guard: SocketAddr) {
        let state = &mut *self.state();
        state.quiet_since.get_or_insert_with(Instant::now);
        if !state.reached.contains(&guard) {
            state.reached.push(guard);
        }
    }

    pub fn handle_progress(&self) {
        if let Some(since) = &mut self.state().quiet_since {
            *since = Instant::now();
        }
    }

    /// Passes over the guards of the download, if they may have kept the list back.
    pub fn handle_end(&self, may_be_withheld: bool) {
        let state = &mut *self.state();
        let (reached, passed_over) = (&mut state.reached, &mut state.roster.passed_over);
        state.quiet_since = None;
        reached.retain(|_| may_be_withheld);
        state.has_moved_on |= !reached.is_empty();
        passed_over.append(reached);
        // An outage of all servers would otherwise show the client to all its spares.
        if passed_over.len() >= FIRST_GUARDS {
            passed_over.clear();
        }
    }

    /// Whether the last download has passed a guard over.
    pub fn has_moved_on(&self) -> bool {
        self.state().has_moved_on
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let quiet_since = self.0.state().quiet_since;
        (self.0).handle_end(quiet_since.is_some_and(|it| it.elapsed() >= MIN_STALL));
    }
}

impl Client {
    /// It starts each save, and so comes before any expired list that an errand has brought. If it fails, the next
    /// save tries again.
    pub(crate) fn save_turns(&self) {
        let (turns, store) = (self.turns(), self.0.settings.store.as_ref());
        let is_unread = turns.state().stored.is_none();
        let found = (store.filter(|_| is_unread)).and_then(|it| it.load_roster().ok());
        let in_use = self.held().lists.current_period();
        let has_list = in_use.is_some_and(|it| {
            self.now() >= self.schedule().valid_after(it)
                && !(self.0.settings.clock).has_expired(self.schedule(), it)
        });
        let mut state = turns.state();
        if let Some(found) = found {
            (state.roster, state.stored) = (found.clone(), Some(found));
        }
        if has_list {
            state.roster = Roster::default();
        }
        let is_stale = state.stored.as_ref().is_some_and(|it| *it != state.roster);
        let roster = state.roster.clone();
        drop(state);
        if store.is_some_and(|it| is_stale && it.save_roster(&roster).is_ok()) {
            turns.state().stored = Some(roster);
        }
    }
}
