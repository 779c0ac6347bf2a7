//! Reaches a server at whichever of its addresses works ("happy eyeballs", RFC 8305).
//!
//! A dead address is usually silent, so waiting for it to fail would outlast every time limit. Each
//! address therefore has only a head start on the next, and the first to answer is kept.

use std::future::{Future, poll_fn};
use std::io::{self, ErrorKind};
use std::pin::{Pin, pin};
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};
use std::task::Poll;
use std::time::Duration;

use crate::nat64::is_local;
use crate::time::{Instant, sleep, sleep_until};
use crate::{Datagrams, Moving};

/// The first of `attempts` to succeed. Each starts `head_start` after the last, or as soon as one fails.
pub async fn first<T, F: Future<Output = io::Result<T>>>(
    attempts: impl IntoIterator<Item = F>,
    head_start: Duration,
) -> io::Result<T> {
    let mut waiting = attempts.into_iter().map(Box::pin);
    let mut running: Vec<Pin<Box<F>>> = waiting.next().into_iter().collect();
    let (mut timer, mut failure) = (pin!(sleep(head_start)), None);
    poll_fn(|context| {
        loop {
            let mut has_failed = false;
            for index in (0..running.len()).rev() {
                match running[index].as_mut().poll(context) {
                    Poll::Ready(Ok(opened)) => return Poll::Ready(Ok(opened)),
                    Poll::Ready(Err(error)) => {
                        drop(running.remove(index));
                        (failure, has_failed) = (Some(more_telling(failure.take(), error)), true);
                    }
                    Poll::Pending => {}
                }
            }
            let is_due = has_failed
                || waiting.size_hint().1 != Some(0) && timer.as_mut().poll(context).is_ready();
            match is_due.then(|| waiting.next()).flatten() {
                Some(next) => running.push(next),
                None if running.is_empty() => {
                    return Poll::Ready(Err(failure.take().unwrap_or(ErrorKind::NotFound.into())));
                }
                None => return Poll::Pending,
            }
            timer.as_mut().reset(Instant::now() + head_start);
        }
    })
    .await
}

/// Datagrams to whichever of `sockets` replies first. Until one has, all that was sent is repeated
/// on the next after each `head_start`. Those that could not be opened are passed over.
pub fn datagrams(
    sockets: impl IntoIterator<Item = io::Result<Box<dyn Datagrams>>>,
    head_start: Duration,
) -> io::Result<Box<dyn Datagrams>> {
    let (mut open, mut failure) = (Vec::new(), None);
    for socket in sockets {
        match socket {
            Ok(socket) => open.push(socket),
            Err(error) => failure = Some(more_telling(failure, error)),
        }
    }
    if open.len() <= 1 {
        return (open.pop()).ok_or_else(|| failure.unwrap_or(ErrorKind::NotFound.into()));
    }
    let state = State {
        sent: Vec::new(),
        repeated: vec![0; open.len()],
        has_failed: vec![false; open.len()],
        started: 1,
        next_start: Instant::now() + head_start,
    };
    Ok(Box::new(Race {
        sockets: open,
        head_start,
        winner: OnceLock::new(),
        state: Mutex::new(state),
    }))
}

/// That this machine has no IPv6, or no IPv4, says less than how the server failed.
fn more_telling(earlier: Option<io::Error>, later: io::Error) -> io::Error {
    earlier
        .filter(|earlier| !is_local(earlier))
        .unwrap_or(later)
}

struct Race {
    sockets: Vec<Box<dyn Datagrams>>,
    head_start: Duration,
    winner: OnceLock<usize>,
    state: Mutex<State>,
}

struct State {
    sent: Vec<Vec<u8>>,
    /// How many of those each socket has sent.
    repeated: Vec<usize>,
    has_failed: Vec<bool>,
    /// How many sockets are in the race so far.
    started: usize,
    next_start: Instant,
}

impl Race {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Sends on one socket what it hasn't yet, and waits for its reply. Cancelling this loses nothing.
    async fn run(&self, index: usize, buffer_bytes: usize) -> io::Result<Vec<u8>> {
        let unsent = || {
            let state = self.state();
            state.sent.get(state.repeated[index]).cloned()
        };
        while let Some(datagram) = unsent() {
            self.sockets[index].send(&datagram).await?;
            self.state().repeated[index] += 1;
        }
        let mut buffer = vec![0; buffer_bytes];
        let length = self.sockets[index].recv(&mut buffer).await?;
        buffer.truncate(length);
        Ok(buffer)
    }

    async fn first_reply(&self, buffer_bytes: usize) -> io::Result<Vec<u8>> {
        loop {
            let (mut running, next_start) = {
                let state = self.state();
                let alive = (0..state.started).filter(|&index| !state.has_failed[index]);
                let run = |index| (index, Box::pin(self.run(index, buffer_bytes)));
                let has_more = state.started < self.sockets.len();
                (
                    alive.map(run).collect::<Vec<_>>(),
                    has_more.then_some(state.next_start),
                )
            };
            let ended = poll_fn(|context| {
                let mut polled = (running.iter_mut())
                    .map(|(index, run)| run.as_mut().poll(context).map(|reply| (*index, reply)));
                polled.find(Poll::is_ready).unwrap_or(Poll::Pending)
            });
            tokio::select! {
                biased;
                (index, reply) = ended => {
                    let mut state = self.state();
                    state.has_failed[index] = reply.is_err();
                    if reply.is_ok() || !state.has_failed.contains(&false) {
                        self.winner.get_or_init(|| index);
                        return reply;
                    }
                }
                () = sleep_until(next_start.unwrap_or_else(Instant::now)), if next_start.is_some() => {}
            }
            let mut state = self.state();
            state.started = self.sockets.len().min(state.started + 1);
            state.next_start = Instant::now() + self.head_start;
        }
    }
}

impl Datagrams for Race {
    /// Until there is a winner, a datagram leaves when a reply is next waited for.
    fn send<'a>(&'a self, datagram: &'a [u8]) -> Moving<'a> {
        if let Some(&winner) = self.winner.get() {
            return self.sockets[winner].send(datagram);
        }
        self.state().sent.push(datagram.to_vec());
        Box::pin(std::future::ready(Ok(datagram.len())))
    }

    fn recv<'a>(&'a self, buffer: &'a mut [u8]) -> Moving<'a> {
        if let Some(&winner) = self.winner.get() {
            return self.sockets[winner].recv(buffer);
        }
        Box::pin(async {
            let reply = self.first_reply(buffer.len()).await?;
            buffer[..reply.len()].copy_from_slice(&reply);
            Ok(reply.len())
        })
    }
}
