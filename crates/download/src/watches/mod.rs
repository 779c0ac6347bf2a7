//! Waiting for a late list, between downloads and during them.
//!
//! A guard that has said "nothing newer" is asked to *call* when it has more, in the way in which it answered: by
//! datagram, or by ending a request that it holds. A call isn't sealed or believed, and only brings the next poll
//! forward. A guard may call once for each list, so it can't make the client ask without end.
//!
//! A watch lasts one [term](WATCH_TERM), since a router or a guard may forget it without a word. While the list is
//! late another then takes its place, however rare the polls are. That has a new port and a new question: the client's
//! address may have changed unnoticed, and the old ones would link the two.

mod watch;

use std::future::poll_fn;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll};

use lanternway_format::{Period, Timestamp};
use lanternway_net::datagram::{Exchange, WATCH_TERM};
use lanternway_net::seal::Ask;
use lanternway_net::{Datagrams, Endpoint, Transport};
use rand::rngs::SmallRng;
use rand::{RngExt as _, SeedableRng as _};

pub(crate) use self::watch::Proof;
use self::watch::{Heard, Means, Watch};
use crate::{Outcome, Report, Server};

/// Each costs its guard a connection. With three, two liars hide nothing.
const MAX_HELD: usize = 3;

/// One running client's watches. Give it to each [`Job`](crate::Job), and wait for [`call`](Self::call) between them.
pub struct Watches {
    state: Mutex<State>,
    means: Means,
}

#[derive(Default)]
struct State {
    /// The base and the wanted period of the downloads that all the rest is of.
    quest: (Option<Period>, Period),
    /// One for each guard that has denied the list.
    watches: Vec<Watch>,
    /// The call that is yet to be followed.
    call: Option<Call>,
    /// No other server is watched, so that none sees more of the client.
    guards: Vec<Endpoint>,
    /// Those that have called, or know no watches.
    spent: Vec<Endpoint>,
    /// Seeds the lengths of terms.
    seed: u64,
    is_downloading: bool,
    /// From a call until the end of the download that follows it.
    is_called: bool,
    was_denied: bool,
    /// Whether a list that was due has been denied.
    is_late: bool,
    /// Whether no server answered the last download. Watches would be lost too.
    is_cut_off: bool,
}

struct Call {
    guard: Endpoint,
    /// It has none if it came on a stream.
    proof: Option<Proof>,
    /// Whether a download has been started for it.
    is_heeded: bool,
}

impl Watches {
    /// New watches leave through `transport`. Unlike a timer, `clock` must go on while the machine sleeps.
    pub fn new(
        transport: Arc<dyn Transport>,
        clock: impl Fn() -> Timestamp + Send + Sync + 'static,
    ) -> Self {
        let clock = Arc::new(clock);
        Self {
            state: Mutex::default(),
            means: Means { transport, clock },
        }
    }

    /// Keeps the watches up while no download has them, and waits until a guard says that it has the list. Cancelling
    /// this loses nothing.
    pub async fn call(&self) {
        self.state().is_downloading = false;
        // One may have come from a guard whose denial the last download was still waiting for.
        if self.state().call.as_ref().is_none_or(|it| it.is_heeded) {
            self.state().is_called = false;
            poll_fn(|context| self.poll_call(context)).await;
        }
        (self.state().call.iter_mut()).for_each(|it| it.is_heeded = true);
    }

    /// Whether a call is yet to be followed.
    pub fn has_call(&self) -> bool {
        self.state().call.is_some()
    }

    /// Ends all watches, as the list is no longer waited for.
    pub fn clear(&mut self) {
        *self.state() = State::default();
    }

    pub(crate) fn poll_call(&self, context: &mut Context<'_>) -> Poll<Endpoint> {
        let state = &mut *self.state();
        // One denial may only mean that a guard lags, and the next will then end the download.
        if state.is_downloading && !state.was_denied && state.watches.len() < 2 {
            return Poll::Pending;
        }
        let renews = state.is_late && !state.is_cut_off && !state.is_called;
        let mut index = 0;
        while let Some(watch) = state.watches.get_mut(index) {
            let Poll::Ready(heard) = watch.poll(context, &self.means) else {
                index += 1;
                continue;
            };
            match heard {
                Heard::Nothing if renews && state.has_room_for(index) => {
                    let term = state.draw_term();
                    state.watches[index].renew(term, &self.means);
                }
                Heard::Nothing => index += 1,
                Heard::Unknown => drop(state.spend(index)),
                Heard::Call(proof) => {
                    let guard = state.spend(index);
                    // The other guards can then call someone else in its place.
                    (state.watches.iter_mut()).for_each(|it| it.end(&self.means));
                    state.is_called = true;
                    state.call = Some(Call {
                        guard: guard.clone(),
                        proof,
                        is_heeded: false,
                    });
                    return Poll::Ready(guard);
                }
            }
        }
        Poll::Pending
    }

    /// The guard that has called.
    pub(crate) fn caller(&self) -> Option<Endpoint> {
        Some(self.state().call.as_ref()?.guard.clone())
    }

    /// Whether to ask this guard on a stream at once: it has called on one, or it holds a request and no guard has
    /// answered a datagram. That request has told it as much, and no other server is shown it.
    pub(crate) fn needs_stream(&self, server: &Endpoint) -> bool {
        let state = self.state();
        let holds = |it: &Watch| it.guard.endpoint == *server;
        (state.call.as_ref()).is_some_and(|it| it.guard == *server && it.proof.is_none())
            || state.is_late
                && state.watches.iter().any(holds)
                && state.watches.iter().all(|it| it.is_held)
    }

    /// Whether the list is late, as the last download heard.
    pub(crate) fn was_denied(&self) -> bool {
        self.state().was_denied
    }

    /// A download begins, from the base of its `quest` to its wanted period, with these guards to poll.
    pub(crate) fn begin(&self, quest: (Option<Period>, Period), guards: Vec<Endpoint>, seed: u64) {
        let mut state = self.state();
        if state.is_late && quest == (state.quest.0, state.quest.1.next()) {
            // The outage has lasted into another period.
            (state.quest, state.spent) = (quest, Vec::new());
        } else if state.quest != quest {
            *state = State {
                quest,
                ..State::default()
            };
        }
        (state.watches).retain(|it| guards.contains(&it.guard.endpoint));
        (state.guards, state.seed, state.is_downloading) = (guards, !seed, true);
    }

    /// Takes the call of `server`, which is about to be asked anew.
    pub(crate) fn take_call(&self, server: &Endpoint) -> Option<Option<Proof>> {
        let call = self.state().call.take_if(|it| it.guard == *server);
        call.map(|it| it.proof)
    }

    /// Keeps the socket on which a guard has ended `exchange` with "nothing newer". Nothing is sent yet.
    pub(crate) fn add(
        &self,
        guard: &Server,
        ask: Ask,
        socket: Arc<dyn Datagrams>,
        exchange: Exchange,
    ) {
        let mut state = self.state();
        if state.may_watch(&guard.endpoint) {
            let mut watch = Watch::new(guard.clone(), ask, false);
            watch.go_on_with(socket, exchange, state.draw_term(), &self.means);
            (state.watches).retain(|it| it.guard.endpoint != guard.endpoint);
            state.watches.push(watch);
        }
    }

    /// Notes that a guard has said so on a stream. It is left a request once the list is late.
    pub(crate) fn add_held(&self, guard: &Server, ask: Ask) {
        let mut state = self.state();
        let is_there = |it: &Watch| it.guard.endpoint == guard.endpoint;
        (state.watches).retain(|it| !is_there(it) || it.is_held);
        if let Some(watch) = state.watches.iter_mut().find(|it| is_there(it)) {
            watch.ask = ask;
        } else if state.may_watch(&guard.endpoint) {
            state.watches.push(Watch::new(guard.clone(), ask, true));
        }
    }

    /// A download has ended. It was `past_the_top` of the wanted period, and may have been answered by nobody.
    pub(crate) fn finish(
        &self,
        report: &Report,
        asked_witnesses: bool,
        past_the_top: bool,
        is_cut_off: bool,
    ) {
        let state = &mut *self.state();
        // Witnesses are first asked when the list is due.
        state.was_denied = report.stale_answers() > 0 && (state.was_denied || asked_witnesses);
        state.is_late |= state.was_denied || past_the_top && report.stale_answers() > 0;
        state.is_cut_off = is_cut_off;
        state.call.take_if(|it| it.is_heeded);
        if report.outcome == Outcome::Current {
            (state.watches, state.call) = Default::default();
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    fn may_watch(&self, server: &Endpoint) -> bool {
        self.guards.contains(server) && !self.spent.contains(server)
    }

    fn has_room_for(&self, index: usize) -> bool {
        let held = self.watches.iter().filter(|it| it.is_held && it.is_open());
        !self.watches[index].is_held || held.count() < MAX_HELD
    }

    /// Terms are uneven, or their beat would link two addresses too.
    fn draw_term(&mut self) -> std::time::Duration {
        let mut rng = SmallRng::seed_from_u64(self.seed);
        self.seed = rng.random();
        WATCH_TERM.mul_f64(rng.random_range(0.75..1.0))
    }

    fn spend(&mut self, index: usize) -> Endpoint {
        let guard = self.watches.remove(index).guard.endpoint;
        self.spent.push(guard.clone());
        guard
    }
}

impl std::fmt::Debug for Watches {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Watches").finish_non_exhaustive()
    }
}
