//! The watch at one guard, for one term at a time.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use http::StatusCode;
use lanternway_format::Timestamp;
use lanternway_net::datagram::{Exchange, Progress, WATCH_LEASE};
use lanternway_net::http::{Pipeline, post};
use lanternway_net::pull::Token;
use lanternway_net::seal::{Ask, Question};
use lanternway_net::{Datagrams, Transport, time, wire};

use crate::sending::{Leaving, connect, open, send_unless_full};
use crate::{Policy, Server};

/// More than any reply to a watch has.
const REPLY_BYTES: usize = 32;

type Boxed<T> = Pin<Box<dyn Future<Output = T> + Send>>;

/// What all of a client's watches share.
pub(super) struct Means {
    pub transport: Arc<dyn Transport>,
    pub clock: Arc<dyn Fn() -> Timestamp + Send + Sync>,
}

pub(super) struct Watch {
    pub guard: Server,
    /// Whether it is a request on a stream.
    pub is_held: bool,
    /// What the guard had no answer to.
    pub ask: Ask,
    term: Option<(Boxed<()>, Step)>,
}

enum Step {
    Opening(Boxed<Option<(Arc<dyn Datagrams>, Exchange)>>),
    Listening(Box<Listener>),
    Holding(Boxed<Option<StatusCode>>),
    /// The rest of the term is waited out, so that no guard can make the client ask more often.
    Failed,
}

pub(super) enum Heard {
    Call(Option<Proof>),
    /// The guard knows no watches of this kind.
    Unknown,
    /// No term is running.
    Nothing,
}

/// A way to a guard on which the client's address is proved.
pub(crate) struct Proof {
    pub socket: Arc<dyn Datagrams>,
    pub token: Token,
}

struct Listener {
    socket: Arc<dyn Datagrams>,
    exchange: Exchange,
    reply: Boxed<Vec<u8>>,
    since: Timestamp,
    /// It goes once, and again if that only draws a token.
    sends: u32,
}

impl Watch {
    pub fn new(guard: Server, ask: Ask, is_held: bool) -> Self {
        Self {
            guard,
            is_held,
            ask,
            term: None,
        }
    }

    pub fn is_open(&self) -> bool {
        !matches!(self.term, None | Some((_, Step::Failed)))
    }

    /// Begins a term on the socket of a denial.
    pub fn go_on_with(
        &mut self,
        socket: Arc<dyn Datagrams>,
        exchange: Exchange,
        term: Duration,
        means: &Means,
    ) {
        let step = Step::Listening(Listener::new(socket, exchange, 0, means));
        self.term = Some((Box::pin(time::sleep(term)), step));
    }

    /// Begins one on a new socket, with a new question.
    pub fn renew(&mut self, term: Duration, means: &Means) {
        let (transport, guard) = (means.transport.clone(), self.guard.clone());
        let agreement = guard.key.and_then(|key| transport.agree(&key).ok());
        let step = match agreement.map(|it| it.seal(&self.ask)) {
            None => Step::Failed,
            Some(question) if self.is_held => {
                Step::Holding(Box::pin(hold(transport, guard, question)))
            }
            Some(question) => Step::Opening(Box::pin(async move {
                let socket = open(&*transport, &guard).await.ok()?;
                let exchange = Exchange::new(question);
                // A new socket takes nothing until the runtime has seen that it has room.
                socket.send(&exchange.watch()).await.ok()?;
                Some((socket.into(), exchange))
            })),
        };
        self.term = Some((Box::pin(time::sleep(term)), step));
    }

    pub fn poll(&mut self, context: &mut Context<'_>, means: &Means) -> Poll<Heard> {
        if let Some((end, step)) = &mut self.term {
            if let Poll::Ready(heard) = step.poll(context, means) {
                self.term = None;
                return Poll::Ready(heard);
            }
            ready!(end.as_mut().poll(context));
            self.term = None;
        }
        Poll::Ready(Heard::Nothing)
    }

    /// Ends the term, and tells the guard.
    pub fn end(&mut self, means: &Means) {
        if let Some((_, Step::Listening(listener))) = self.term.take()
            && listener.sends > 0
            && listener.is_kept(means)
        {
            for farewell in listener.exchange.join([]) {
                send_unless_full(&*listener.socket, &farewell);
            }
        }
    }
}

impl Step {
    fn poll(&mut self, context: &mut Context<'_>, means: &Means) -> Poll<Heard> {
        loop {
            *self = match self {
                Self::Opening(opening) => match ready!(opening.as_mut().poll(context)) {
                    Some((socket, exchange)) => {
                        Self::Listening(Listener::new(socket, exchange, 1, means))
                    }
                    None => Self::Failed,
                },
                Self::Listening(listener) => {
                    return (listener.poll(context, means)).map(|it| Heard::Call(Some(it)));
                }
                Self::Holding(reply) => match ready!(reply.as_mut().poll(context)) {
                    Some(wire::CALL) => return Poll::Ready(Heard::Call(None)),
                    Some(status) if status.is_client_error() => return Poll::Ready(Heard::Unknown),
                    _ => Self::Failed,
                },
                Self::Failed => return Poll::Pending,
            }
        }
    }
}

impl Listener {
    fn new(socket: Arc<dyn Datagrams>, exchange: Exchange, sends: u32, means: &Means) -> Box<Self> {
        Box::new(Self {
            reply: receive(socket.clone()),
            socket,
            exchange,
            since: (means.clock)(),
            sends,
        })
    }

    /// Whether its guard still has it. If not, the machine may have slept, and woken elsewhere.
    fn is_kept(&self, means: &Means) -> bool {
        (means.clock)() <= self.since + WATCH_LEASE
    }

    fn poll(&mut self, context: &mut Context<'_>, means: &Means) -> Poll<Proof> {
        // A download repeats its question for as long.
        if self.sends == 0 && (means.clock)() <= self.since + Policy::DIRECT.silence_limit {
            self.send();
        }
        loop {
            let reply = ready!(self.reply.as_mut().poll(context));
            self.reply = receive(self.socket.clone());
            match self.exchange.handle(&reply) {
                _ if !self.is_kept(means) => {}
                Progress::Offered { .. } if self.sends == 1 => self.send(),
                Progress::Called(token) => {
                    let socket = self.socket.clone();
                    return Poll::Ready(Proof { socket, token });
                }
                _ => {}
            }
        }
    }

    fn send(&mut self) {
        self.sends += 1;
        send_unless_full(&*self.socket, &self.exchange.watch());
    }
}

/// The next datagram. None comes after an error.
fn receive(socket: Arc<dyn Datagrams>) -> Boxed<Vec<u8>> {
    Box::pin(async move {
        let mut buffer = [0; REPLY_BYTES];
        match socket.recv(&mut buffer).await {
            Ok(length) => buffer[..length].to_vec(),
            Err(_) => std::future::pending().await,
        }
    })
}

/// Leaves the question with the guard, and waits for the status of its reply.
async fn hold(
    transport: Arc<dyn Transport>,
    guard: Server,
    question: Question,
) -> Option<StatusCode> {
    // Nobody waits for this, so a second address is tried only if the first is surely slow.
    let stream = connect(
        &*transport,
        Leaving::Close,
        &guard,
        Policy::TUNNELLED.patience,
    )
    .await;
    let mut pipeline = Pipeline::new(stream.ok()?, &guard.endpoint);
    pipeline.send_last(post(
        wire::WATCH_PATH,
        Bytes::copy_from_slice(question.bytes()),
    ));
    Some(pipeline.head().await.ok()?.status)
}
