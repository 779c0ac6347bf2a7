//! Waiting for a late list between downloads.
//!
//! A guard that has said "nothing newer" is asked to *call* when it has more. Nothing of that is sealed or
//! believed, and it changes only when the client next asks:
//!
//! - A poll is left out only while every guard that it might go to confirms its watch.
//! - Once a watch ends, the next download asks all of those guards before it does without the list.
//! - A guard may call once for each list, so it can't make the client ask without end.
//!
//! A watch repeats its question, which would link two addresses. So none outlives the machine's sleep.

use std::future::poll_fn;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::Poll;
use std::time::Duration;

use lanternway_format::{Period, Timestamp};
use lanternway_net::datagram::{Exchange, Progress, WATCH_LEASE};
use lanternway_net::pull::Token;
use lanternway_net::seal::Question;
use lanternway_net::{Datagrams, Endpoint};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use super::datagram::send_unless_full;
use crate::pace::{self, Try};
use crate::{Guards, Job, Outcome, Report, Witnesses};

/// A router may forget a port after half a minute of silence, and would then drop the call.
const MAX_RENEWAL_INTERVAL: Duration = Duration::from_secs(25);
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
    /// How many guards take turns to be polled.
    polled: usize,
    interval: Duration,
    /// The call that the next download follows.
    call: Option<Call>,
    callers: Vec<Endpoint>,
}

struct Watch {
    guard: Endpoint,
    socket: Arc<dyn Datagrams>,
    exchange: Exchange,
    renews: Instant,
    clock: Clock,
    /// When it was begun or last renewed.
    renewed: Timestamp,
    /// Whether it may be sent again at once, with a new token.
    may_repeat: bool,
    confirmed_until: Option<Instant>,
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

    /// Keeps the watches up, until a guard says that it has the list. Cancelling this loses nothing.
    pub async fn call(&mut self) {
        let state = self.state.get_mut().unwrap_or_else(PoisonError::into_inner);
        let interval = state.interval;
        let mut all = Vec::from_iter(state.open.iter_mut().map(|it| Box::pin(it.call(interval))));
        let call = poll_fn(move |context| {
            let mut polled = all.iter_mut().map(|it| it.as_mut().poll(context));
            polled.find(Poll::is_ready).unwrap_or(Poll::Pending)
        })
        .await;
        // The other guards can then call someone else in its place.
        state.open.clear();
        state.callers.push(call.guard.clone());
        state.call = Some(call);
    }

    /// If this try would only poll a guard that is watched, waits a while for a call in its place.
    /// Returns whether it did.
    pub async fn stand_in_for(&mut self, attempt: Try) -> bool {
        let (is_needless, interval) = (self.covers(attempt), self.state().interval);
        if is_needless {
            let _ = timeout(interval / 2, self.call()).await;
        }
        is_needless
    }

    fn covers(&self, attempt: Try) -> bool {
        let state = self.state();
        let is_confirmed =
            |it: &&Watch| it.confirmed_until > Some(Instant::now()) && !it.has_slept();
        (attempt.witnesses, attempt.wanted) == (Witnesses::NONE, state.quest.1)
            && state.open.iter().filter(is_confirmed).count() >= state.polled.max(1)
    }

    /// The guard that has called, or else one that has stopped confirming its watch.
    pub(crate) fn ended(&self) -> Option<Endpoint> {
        let state = self.state();
        let has_lapsed = |it: &&Watch| it.confirmed_until.is_some_and(|it| it <= Instant::now());
        let lapsed = state.open.iter().find(has_lapsed).map(|it| &it.guard);
        state.call.as_ref().map(|it| &it.guard).or(lapsed).cloned()
    }

    pub(super) fn begin(&self, job: &Job<'_>) {
        let (mut state, quest) = (self.state(), (job.base, job.wanted));
        if state.quest != quest {
            *state = State {
                quest,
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

    /// Keeps the socket on which `server` has answered `question` with "nothing newer". Nothing is sent yet.
    pub(super) fn add(&self, server: &Endpoint, socket: Arc<dyn Datagrams>, question: &Question) {
        self.state().open.push(Watch {
            guard: server.clone(),
            socket,
            exchange: Exchange::new(question.clone()),
            renews: Instant::now(),
            clock: self.clock.clone(),
            renewed: (self.clock)(),
            may_repeat: false,
            confirmed_until: None,
        });
    }

    /// Drops all but the watches at guards that would be polled, so that no other server sees more of the client.
    pub(super) fn finish(&self, job: &Job<'_>, guards: &Guards, report: &Report) {
        let schedule = job
            .caches
            .schedule()
            .filter(|_| report.outcome != Outcome::Current);
        let polled = Vec::from_iter(guards.polled(job.caches).filter(|_| schedule.is_some()));
        let mut state = self.state();
        let is_live = |it: &Watch| it.confirmed_until.is_none_or(|it| it > Instant::now());
        let State { open, callers, .. } = &mut *state;
        open.retain(|it| {
            polled.contains(&&it.guard) && !callers.contains(&it.guard) && is_live(it)
        });
        (state.polled, state.call) = (polled.len(), None);
        state.interval = schedule
            .map_or(Duration::MAX, pace::poll_interval)
            .min(MAX_RENEWAL_INTERVAL);
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Watch {
    /// Whether it has gone unrenewed for so long that its guard has forgotten it.
    fn has_slept(&self) -> bool {
        (self.clock)() > self.renewed + WATCH_LEASE
    }

    /// A socket's error counts as a loss, so the watch lapses.
    async fn call(&mut self, interval: Duration) -> Call {
        let mut buffer = [0; REPLY_BYTES];
        loop {
            let progress = match timeout_at(self.renews, self.socket.recv(&mut buffer)).await {
                Ok(Ok(length)) if !self.has_slept() => self.exchange.handle(&buffer[..length]),
                _ => {
                    sleep_until(self.renews).await;
                    if self.has_slept() {
                        return std::future::pending().await;
                    }
                    self.renewed = (self.clock)();
                    (self.renews, self.may_repeat) = (Instant::now() + interval, true);
                    send_unless_full(&*self.socket, &self.exchange.watch());
                    continue;
                }
            };
            match progress {
                Progress::Offered { .. } if std::mem::take(&mut self.may_repeat) => {
                    send_unless_full(&*self.socket, &self.exchange.watch());
                }
                Progress::Placed(_) => self.confirmed_until = Some(self.renews + interval / 2),
                Progress::Called(token) => {
                    self.confirmed_until = None;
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
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        let is_kept = self.confirmed_until.is_some() && !self.has_slept();
        for farewell in (self.exchange.join([]).iter()).filter(|_| is_kept) {
            send_unless_full(&*self.socket, farewell);
        }
    }
}

impl std::fmt::Debug for Watches {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Watches").finish_non_exhaustive()
    }
}
