//! Which guard runs the next [errand](crate::client::errand).
//!
//! An app may live for a single download, so all that outlasts one is stored.

use std::net::SocketAddr;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use lanternway_net::time::{Instant, sleep};

use crate::{
    Client,
    path_guards::{FIRST_GUARDS, MAX_TRIED},
    roster::{Roster, Runner},
};

/// A download that is cut off counts against its guards only if they have brought nothing for this long. That is
/// time to ask several servers, and well within the 30 s that a phone gives an app.
const MIN_STALL: Duration = Duration::from_secs(10);
/// An outage of all servers looks like guards that withhold, and must not show the client to its spares at once. So the
/// first few guards have this many turns, and then one more joins them after every [`TURNS_PER_SPARE`].
const TURNS_BEFORE_SPARES: usize = 6 * FIRST_GUARDS;
const TURNS_PER_SPARE: usize = 2 * FIRST_GUARDS;
const MAX_TURNS_KEPT: usize = TURNS_BEFORE_SPARES + MAX_TRIED * TURNS_PER_SPARE;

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
    /// When guards were first given out, or a server was last heard.
    silent_since: Option<Instant>,
    /// Those at whose addresses only another key has answered.
    changed: Vec<SocketAddr>,
    has_moved_on: bool,
}

impl State {
    /// Passes over the guards that were reached. If there are none, each may have a new key by now.
    /// Returns whether the next errand will differ.
    fn move_on(&mut self) -> bool {
        let before = self.roster.clone();
        let is_refused = self.reached.is_empty() || !self.changed.is_empty();
        if self.silent_since.take().is_some() && is_refused {
            self.forget_keys();
        }
        self.has_moved_on |= !self.reached.is_empty();
        let passed_over = &mut self.roster.passed_over;
        passed_over.append(&mut self.reached);
        passed_over.drain(..passed_over.len().saturating_sub(MAX_TURNS_KEPT));
        self.roster != before
    }

    /// A relay need not honour the key of an expired list. From now on, whoever answers is taken for the guard.
    fn forget_keys(&mut self) {
        for (_, key) in &mut self.roster.runners {
            self.has_moved_on |= key.take().is_some();
        }
    }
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
        let state = &mut *self.state();
        state.silent_since.get_or_insert_with(Instant::now);
        let roster = &mut state.roster;
        if roster.runners.is_empty() || roster.as_of != as_of {
            (roster.as_of, roster.runners) = (as_of, look_up());
        }
        let (mut runners, turns) = (roster.runners.clone(), &roster.passed_over);
        let last_turn = |it: &Runner| turns.iter().rposition(|turn| Some(turn) == it.0.first());
        let spares =
            (turns.len().checked_sub(TURNS_BEFORE_SPARES)).map_or(0, |it| 1 + it / TURNS_PER_SPARE);
        let used =
            Vec::from_iter((0..runners.len()).filter(|it| last_turn(&runners[*it]).is_some()));
        let open = match used.len() < FIRST_GUARDS + spares {
            true => runners.len(),
            false => used[used.len() - 1] + 1,
        };
        runners[..open].sort_by_key(last_turn);
        runners
    }

    /// Begins a `download` anew if its guards let no server be heard for `patience`. It has used up its servers by then.
    pub async fn past_stalls<F: Future>(
        &self,
        patience: Duration,
        download: impl Fn() -> F,
    ) -> F::Output {
        for _ in 1..FIRST_GUARDS {
            tokio::select! {
                biased;
                done = Box::pin(download()) => return done,
                () = self.move_on_at_stall(patience) => {}
            }
        }
        Box::pin(download()).await
    }

    async fn move_on_at_stall(&self, patience: Duration) {
        loop {
            let silence = self
                .state()
                .silent_since
                .map_or(Duration::ZERO, |it| it.elapsed());
            if silence < patience {
                sleep(patience - silence).await;
            } else if self.state().move_on() {
                return;
            }
        }
    }

    pub fn begin(&self) -> Turn<'_> {
        self.state().has_moved_on = false;
        Turn(self)
    }

    pub fn handle_reached(&self, guard: SocketAddr) {
        let state = &mut *self.state();
        state.quiet_since.get_or_insert_with(Instant::now);
        state.changed.retain(|it| *it != guard);
        if !state.reached.contains(&guard) {
            state.reached.push(guard);
            state.silent_since = Some(Instant::now());
        }
    }

    /// Returns whether this guard is taken all the same. That spares the others, once the first few have all changed.
    pub fn handle_other_key(&self, guard: SocketAddr) -> bool {
        let state = &mut *self.state();
        if !state.changed.contains(&guard) {
            state.changed.push(guard);
        }
        let is_taken = state.changed.len() >= FIRST_GUARDS;
        if is_taken {
            state.forget_keys();
        }
        is_taken
    }

    pub fn handle_answer(&self) {
        if let Some(since) = &mut self.state().silent_since {
            *since = Instant::now();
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
        if may_be_withheld {
            state.move_on();
        }
        (state.quiet_since, state.silent_since) = (None, None);
        (state.reached, state.changed) = Default::default();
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
        let quiet_since = {
            let state = self.0.state();
            state.quiet_since.or(state.silent_since)
        };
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
