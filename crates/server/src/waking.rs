//! Wakes a server less often, and for less. Below its peak, waking is much of what it spends.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt as _};
use rustix::event::epoll::{self, Event, EventData, EventFlags};
use tokio::net::unix::pipe::Receiver;
use tokio::time::{Instant, sleep};

/// A busy port is read this often. That adds about half as much to a client's round trip.
/// See journal/speed/a-cache-that-does-more-with-one-core.md.
const BEAT: Duration = Duration::from_millis(2);
/// The runtime rounds a sleep's end up to a multiple of this.
const TIMER_STEP: Duration = Duration::from_millis(1);

/// Runs `future` within the caller's task, but polls it only when it has been woken itself.
///
/// A task polls all that it selects among, whichever of them woke it. A server wakes thousands of
/// times a second, and looking at its idle neighbours would cost it as much as its replies do.
pub async fn only_when_woken<F: Future>(future: F) -> F::Output {
    FuturesUnordered::from_iter([future])
        .select_next_some()
        .await
}

/// Tells which of `N` sockets have datagrams.
///
/// While they come seldom, each wakes the reader. Once two have come within half a beat, the runtime
/// stops watching for them, and the reader looks at each beat until one brings nothing.
pub(crate) struct Arrivals<const N: usize> {
    sockets: OwnedFd,
    /// A copy of that set, only for its readiness.
    watched: Option<Receiver>,
    /// Each datagram puts this off by a beat, up to two beats ahead.
    calm_from: Instant,
}

impl<const N: usize> Arrivals<N> {
    pub(crate) fn new(sockets: impl Iterator<Item = impl AsFd>) -> io::Result<Self> {
        let set = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        for (socket, index) in sockets.zip(0..) {
            epoll::add(&set, socket, EventData::new_u64(index), EventFlags::IN)?;
        }
        Ok(Self {
            sockets: set,
            watched: None,
            calm_from: Instant::now(),
        })
    }

    /// Notes that so many have been read.
    pub(crate) fn count(&mut self, datagrams: usize) {
        let now = Instant::now();
        let lead = (self.calm_from - now) + BEAT * datagrams as u32;
        self.calm_from = now + lead.min(2 * BEAT);
    }

    /// Waits until any socket has datagrams.
    pub(crate) async fn next(&mut self) -> [bool; N] {
        loop {
            let is_calm = self.calm_from <= Instant::now() + BEAT * 3 / 2;
            self.watched.take_if(|_| !is_calm);
            if let Some(watched) = &self.watched {
                while watched.readable().await.is_ok() {
                    if let Ok(ready) = watched.try_io(|| self.look()) {
                        return ready;
                    }
                }
            }
            match self.look() {
                Ok(ready) => return ready,
                Err(_) if is_calm && let Ok(watched) = self.watch() => self.watched = Some(watched),
                Err(_) => sleep(BEAT - TIMER_STEP).await,
            }
        }
    }

    /// This fails if the process can open no more files. The beat still finds the datagrams then.
    fn watch(&self) -> io::Result<Receiver> {
        Receiver::from_owned_fd_unchecked(self.sockets.try_clone()?)
    }

    fn look(&self) -> io::Result<[bool; N]> {
        let (flags, data) = (EventFlags::empty(), EventData::new_u64(0));
        let (mut events, mut ready) = ([Event { flags, data }; N], [false; N]);
        let count = epoll::wait(&self.sockets, &mut events, Some(&Default::default()))?;
        for event in &events[..count] {
            ready[{ event.data }.u64() as usize] = true;
        }
        (count > 0)
            .then_some(ready)
            .ok_or(io::ErrorKind::WouldBlock.into())
    }
}

#[cfg(test)]
#[tokio::test]
async fn a_neighbours_waking_does_not_poll_it() {
    let mut polls = 0;
    let asleep = std::future::poll_fn(|_| {
        polls += 1;
        std::task::Poll::<()>::Pending
    });
    let busy = async {
        for _ in 0..10 {
            tokio::task::yield_now().await;
        }
    };
    tokio::select! {
        () = only_when_woken(asleep) => {}
        () = busy => {}
    }
    assert_eq!(polls, 1);
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn datagrams_wake_the_reader_only_while_they_are_few_and_are_found_either_way() {
    let sockets = [(); 2].map(|()| std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
    let mut arrivals = Arrivals::new(sockets.iter()).unwrap();
    for (read, quiet_beats, is_watched) in [(1, 0, true), (2, 0, false), (1000, 2, true)] {
        arrivals.count(read);
        let send = async {
            for _ in 0..quiet_beats {
                tokio::time::sleep(BEAT).await;
            }
            (sockets[0].send_to(b"?", sockets[1].local_addr().unwrap())).unwrap();
        };
        assert_eq!(tokio::join!(arrivals.next(), send).0, [false, true]);
        assert_eq!(arrivals.watched.is_some(), is_watched);
        sockets[1].recv(&mut [0]).unwrap();
    }
}
