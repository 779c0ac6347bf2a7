//! Waiting for a late list, between downloads and during them.
//!
//! A guard that has said "nothing newer" is asked to *call* when it has more. Nothing of that is sealed or
//! believed, and it only brings the next poll forward. A guard may call once for each list, so it can't make the
//! client ask without end.
//!
//! A watch is never renewed. A router may have changed the client's address unnoticed, and the same port or
//! question would link the two. So the client goes on with one only when a reply has just shown that it hasn't.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, ready};

use lanternway_format::{Period, Timestamp};
use lanternway_net::datagram::{Exchange, Progress, WATCH_LEASE};
use lanternway_net::pull::Token;
use lanternway_net::{Datagrams, Endpoint};

use crate::{Outcome, Policy, Report, sending::send_unless_full};

/// More than any reply to a watch has.
const REPLY_BYTES: usize = 32;

type Clock = Arc<dyn Fn() -> Timestamp + Send + Sync>;
type Reply = Pin<Box<dyn Future<Output = Vec<u8>> + Send>>;

/// One running client's watches. Give it to each [`Job`](crate::Job), and wait for [`call`](Self::call) between them.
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
    /// No other server is watched, so that none sees more of the client.
    guards: Vec<Endpoint>,
    callers: Vec<Endpoint>,
    is_downloading: bool,
    was_denied: bool,
}

struct Watch {
    guard: Endpoint,
    socket: Arc<dyn Datagrams>,
    exchange: Exchange,
    reply: Reply,
    /// When its guard denied the list.
    denied: Timestamp,
    /// It goes once, and again if that only draws a token.
    sends: u32,
}

/// A way to a guard on which the client's address is proved.
pub(crate) struct Call {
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
        self.state().is_downloading = false;
        poll_fn(|context| self.poll_call(context)).await;
    }

    pub(crate) fn poll_call(&self, context: &mut Context<'_>) -> Poll<Endpoint> {
        let state = &mut *self.state();
        // One denial may only mean that a guard lags, and the next will then end the download.
        if state.is_downloading && !state.was_denied && state.open.len() < 2 {
            return Poll::Pending;
        }
        let mut polled = (state.open.iter_mut()).map(|it| it.poll(context, &self.clock));
        let call = ready!(polled.find(Poll::is_ready).unwrap_or(Poll::Pending));
        // The other guards can then call someone else in its place.
        state.open.drain(..).for_each(|it| it.end(&self.clock));
        state.callers.push(call.guard.clone());
        Poll::Ready(state.call.insert(call).guard.clone())
    }

    /// The guard that has called.
    pub(crate) fn caller(&self) -> Option<Endpoint> {
        Some(self.state().call.as_ref()?.guard.clone())
    }

    /// Whether the list is late, as the last download heard.
    pub(crate) fn was_denied(&self) -> bool {
        self.state().was_denied
    }

    /// A download begins, from the base of its `quest` to its wanted period, with these guards to poll.
    pub(crate) fn begin(&self, quest: (Option<Period>, Period), guards: Vec<Endpoint>) {
        let mut state = self.state();
        if state.quest != quest {
            *state = State {
                quest,
                ..State::default()
            };
        }
        state.guards = guards;
        state.is_downloading = true;
    }

    /// Takes what there is of `server`, which is about to be asked anew.
    pub(crate) fn take(&self, server: &Endpoint) -> Option<Call> {
        let mut state = self.state();
        state.open.retain(|it| it.guard != *server);
        state.call.take_if(|it| it.guard == *server)
    }

    /// Keeps the socket on which a guard has ended `exchange` with "nothing newer". Nothing is sent yet.
    pub(crate) fn add(&self, server: &Endpoint, socket: Arc<dyn Datagrams>, exchange: Exchange) {
        let mut state = self.state();
        if !state.guards.contains(server) || state.callers.contains(server) {
            return;
        }
        state.open.push(Watch {
            guard: server.clone(),
            reply: receive(socket.clone()),
            socket,
            exchange,
            denied: (self.clock)(),
            sends: 0,
        });
    }

    pub(crate) fn finish(&self, report: &Report, asked_witnesses: bool) {
        let state = &mut *self.state();
        if report.outcome == Outcome::Current {
            state.open.clear();
        }
        state.call = None;
        // Witnesses are first asked when the list is due.
        state.was_denied = report.stale_answers() > 0 && (state.was_denied || asked_witnesses);
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Watch {
    /// Whether its guard still has it. If not, the machine may have slept, and woken elsewhere.
    fn is_kept(&self, clock: &Clock) -> bool {
        clock() <= self.denied + WATCH_LEASE
    }

    fn poll(&mut self, context: &mut Context<'_>, clock: &Clock) -> Poll<Call> {
        // A download repeats its question for as long.
        if self.sends == 0 && clock() <= self.denied + Policy::DIRECT.silence_limit {
            self.send();
        }
        loop {
            let reply = ready!(self.reply.as_mut().poll(context));
            self.reply = receive(self.socket.clone());
            match self.exchange.handle(&reply) {
                _ if !self.is_kept(clock) => {}
                Progress::Offered { .. } if self.sends == 1 => self.send(),
                Progress::Called(token) => {
                    self.sends = 0;
                    let (guard, socket) = (self.guard.clone(), self.socket.clone());
                    return Poll::Ready(Call {
                        guard,
                        socket,
                        token,
                    });
                }
                _ => {}
            }
        }
    }

    fn send(&mut self) {
        self.sends += 1;
        send_unless_full(&*self.socket, &self.exchange.watch());
    }

    fn end(self, clock: &Clock) {
        if self.sends > 0 && self.is_kept(clock) {
            for farewell in self.exchange.join([]) {
                send_unless_full(&*self.socket, &farewell);
            }
        }
    }
}

/// The next datagram. None comes after an error.
fn receive(socket: Arc<dyn Datagrams>) -> Reply {
    Box::pin(async move {
        let mut buffer = [0; REPLY_BYTES];
        match socket.recv(&mut buffer).await {
            Ok(length) => buffer[..length].to_vec(),
            Err(_) => std::future::pending().await,
        }
    })
}

impl std::fmt::Debug for Watches {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Watches").finish_non_exhaustive()
    }
}
