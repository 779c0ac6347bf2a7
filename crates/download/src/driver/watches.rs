//! Waiting for a late list between downloads.
//!
//! A guard that has said "nothing newer" is asked to *call* when it has more. Nothing of that is sealed or
//! believed, and it only brings the next poll forward. A guard may call once for each list, so it can't make the
//! client ask without end.
//!
//! A watch is never renewed. A router may have changed the client's address unnoticed, and the same port or
//! question would link the two. So the client goes on with one only when a reply has just shown that it hasn't.

use std::future::poll_fn;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::Poll;

use lanternway_format::{Period, Timestamp};
use lanternway_net::datagram::{Exchange, Progress, WATCH_LEASE};
use lanternway_net::pull::Token;
use lanternway_net::{Datagrams, Endpoint};

use super::datagram::send_unless_full;
use crate::{Guards, Job, Offence, Outcome, Policy, Report};

/// More than any reply to a watch has.
const REPLY_BYTES: usize = 32;

type Clock = Arc<dyn Fn() -> Timestamp + Send + Sync>;

/// One running client's watches. Give it to each [`Job`], and wait for [`call`](Self::call) between them.
pub struct Watches {
    state: Mutex<State>,
    clock: Clock,
}

#[derive(Default)]
struct State {
    /// The base and the wanted period of the downloads that all the rest is of.
    quest: (Option<Period>, Period),
    open: Vec<Watch>,
    /// The call that the next download follows.
    call: Option<Call>,
    callers: Vec<Endpoint>,
    was_denied: bool,
    /// The servers whose line a poll has left before its turn, since a poll last stayed.
    left_lines: Vec<Endpoint>,
}

struct Watch {
    guard: Endpoint,
    socket: Arc<dyn Datagrams>,
    exchange: Exchange,
    clock: Clock,
    /// When its guard denied the list.
    denied: Timestamp,
    /// It goes once, and again if that only draws a token.
    sends: u32,
}

/// A way to a guard on which the client's address is proved.
pub(super) struct Call {
    guard: Endpoint,
    pub socket: Arc<dyn Datagrams>,
    pub token: Token,
}

impl Watches {
    /// Unlike a timer, `clock` must go on while the machine sleeps.
    pub fn new(clock: impl Fn() -> Timestamp + Send + Sync + 'static) -> Self {
        Self {
            state: Mutex::default(),
            clock: Arc::new(clock),
        }
    }

    /// Sends the new watches, and waits until a guard says that it has the list. Cancelling this loses nothing.
    pub async fn call(&mut self) {
        let state = self.state.get_mut().unwrap_or_else(PoisonError::into_inner);
        let mut all = Vec::from_iter(state.open.iter_mut().map(|it| Box::pin(it.call())));
        let call = poll_fn(move |context| {
            let mut polled = all.iter_mut().map(|it| it.as_mut().poll(context));
            polled.find(Poll::is_ready).unwrap_or(Poll::Pending)
        })
        .await;
        // The other guards can then call someone else in its place.
        state.open.drain(..).for_each(Watch::end);
        state.callers.push(call.guard.clone());
        state.call = Some(call);
    }

    /// The guard that has called.
    pub(crate) fn caller(&self) -> Option<Endpoint> {
        Some(self.state().call.as_ref()?.guard.clone())
    }

    /// Whether the list is late, as the last download heard.
    pub(crate) fn was_denied(&self) -> bool {
        self.state().was_denied
    }

    /// The servers whose lines this poll believes, though others deny the list. It is one in which no witness
    /// is due, so that a false line doesn't keep the client from those.
    pub(crate) fn lines_to_wait_out(&self, job: &Job<'_>) -> Vec<Endpoint> {
        match job.witnesses.count {
            0 => self.state().left_lines.clone(),
            _ => Vec::new(),
        }
    }

    pub(super) fn begin(&self, job: &Job<'_>) {
        let (mut state, quest) = (self.state(), (job.base, job.wanted));
        if state.quest != quest {
            // A line that was left just before the top is for a list that is still missing after it.
            let is_same_base = state.quest.0 == job.base;
            let left_lines = state
                .left_lines
                .drain(..)
                .filter(|_| is_same_base)
                .collect();
            *state = State {
                quest,
                left_lines,
                ..State::default()
            };
        }
    }

    /// Takes what there is of `server`, which is about to be asked anew.
    pub(super) fn take(&self, server: &Endpoint) -> Option<Call> {
        let mut state = self.state();
        state.open.retain(|it| it.guard != *server);
        state.call.take_if(|it| it.guard == *server)
    }

    /// Keeps the socket on which `server` has ended `exchange` with "nothing newer". Nothing is sent yet.
    pub(super) fn add(&self, server: &Endpoint, socket: Arc<dyn Datagrams>, exchange: Exchange) {
        self.state().open.push(Watch {
            guard: server.clone(),
            socket,
            exchange,
            clock: self.clock.clone(),
            denied: (self.clock)(),
            sends: 0,
        });
    }

    /// Drops all but the watches at guards that would be polled, so that no other server sees more of the client.
    pub(super) fn finish(&self, job: &Job<'_>, guards: &Guards, report: &Report) {
        let has_stayed = !self.lines_to_wait_out(job).is_empty();
        let is_late = report.outcome != Outcome::Current;
        let polled = Vec::from_iter(guards.polled(job.caches).filter(|_| is_late));
        let State {
            open,
            callers,
            call,
            was_denied,
            left_lines,
            ..
        } = &mut *self.state();
        open.retain(|it| polled.contains(&&it.guard) && !callers.contains(&it.guard));
        *call = None;
        let faults = || report.faults.iter();
        for busy in faults().filter(|it| matches!(it.offence, Offence::Busy)) {
            if faults().any(|it| it.cache == busy.cache && matches!(it.offence, Offence::Slow(_)))
                && !left_lines.contains(&busy.cache)
            {
                left_lines.push(busy.cache.clone());
            }
        }
        // Calls are heard only between polls, so no two in a row stay.
        if has_stayed {
            left_lines.clear();
        }
        // Witnesses are first asked when the list is due.
        *was_denied = report.stale_answers() > 0 && (*was_denied || job.witnesses.count > 0);
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Watch {
    /// Whether its guard still has it. If not, the machine may have slept, and woken elsewhere.
    fn is_kept(&self) -> bool {
        (self.clock)() <= self.denied + WATCH_LEASE
    }

    async fn call(&mut self) -> Call {
        // A download repeats its question for as long.
        if self.sends == 0 && (self.clock)() <= self.denied + Policy::DIRECT.silence_limit {
            self.send();
        }
        let mut buffer = [0; REPLY_BYTES];
        while let Ok(length) = self.socket.recv(&mut buffer).await
            && self.is_kept()
        {
            match self.exchange.handle(&buffer[..length]) {
                Progress::Offered { .. } if self.sends == 1 => self.send(),
                Progress::Called(token) => {
                    self.sends = 0;
                    let (guard, socket) = (self.guard.clone(), self.socket.clone());
                    return Call {
                        guard,
                        socket,
                        token,
                    };
                }
                _ => {}
            }
        }
        std::future::pending().await
    }

    fn send(&mut self) {
        self.sends += 1;
        send_unless_full(&*self.socket, &self.exchange.watch());
    }

    fn end(self) {
        if self.sends > 0 && self.is_kept() {
            for farewell in self.exchange.join([]) {
                send_unless_full(&*self.socket, &farewell);
            }
        }
    }
}

impl std::fmt::Debug for Watches {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Watches").finish_non_exhaustive()
    }
}
