//! Lets the replies that wait go before more connections are accepted, if there isn't time for both.
//!
//! A client whose datagram lies unread opens a stream, and turning that away costs nearly as much as a
//! reply does. If all were accepted, the line would stand still and more datagrams would lie unread.
//! See `journal/connections-starved-the-line.md`.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::FutureExt as _;
use tokio::sync::Mutex;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep_until};

use super::carrier::{Accepted, Listener};
use super::scheduler::TICK;
use super::uplink::Uplink;

/// So many connections that were all waiting make a *row*. A server that keeps up seldom has one.
const ROW: usize = 16;
/// A rest is at most this many times as long as its row, since relays and other servers must get in too.
const MAX_REST_IN_ROWS: u32 = 7;
/// A row may have taken long only because the process was stopped.
const MAX_REST: Duration = Duration::from_secs(1);

pub(super) struct Door<'a> {
    listener: &'a Listener,
    uplink: &'a Uplink,
    row: Mutex<Row>,
}

struct Row {
    began: Instant,
    count: usize,
    /// It outlasts a cancelled call. A rest that counted as part of a row would make the next one longer.
    rest_ends: Option<Instant>,
}

impl<'a> Door<'a> {
    pub(super) fn new(listener: &'a Listener, uplink: &'a Uplink) -> Self {
        Self {
            listener,
            uplink,
            row: Row::new().into(),
        }
    }

    /// The next connection. Cancelling it loses none.
    pub(super) async fn accept(&self) -> io::Result<(Accepted, SocketAddr)> {
        let mut row = self.row.lock().await;
        if row.count == ROW {
            if row.rest_ends.is_none() {
                row.rest_ends = self.end_of_rest(row.began).await;
            }
            if let Some(end) = row.rest_ends {
                sleep_until(end).await;
            }
            *row = Row::new();
        }
        if let Some(waiting) = self.listener.accept().now_or_never() {
            row.count += 1;
            return waiting;
        }
        let accepted = self.listener.accept().await;
        *row = Row::new();
        accepted
    }

    /// Leaves the short replies that wait the time that they need.
    async fn end_of_rest(&self, row_began: Instant) -> Option<Instant> {
        if self.uplink.short_backlog() <= TICK || !self.uplink.is_behind_link() {
            return None;
        }
        // The row's requests are then part of what it took.
        yield_now().await;
        let longest = (MAX_REST_IN_ROWS * row_began.elapsed()).min(MAX_REST);
        let rest = self.uplink.short_backlog().min(longest);
        // The runtime rounds a sleep up by about a tick.
        (rest > TICK).then(|| Instant::now() + (rest - TICK))
    }
}

impl Row {
    fn new() -> Self {
        Self {
            began: Instant::now(),
            count: 0,
            rest_ends: None,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::task::{Context, Poll};

    use lanternway_net::Stream;
    use tokio::time::{advance, timeout};

    use super::super::Carrier;
    use super::super::scheduler::{Class, Party};
    use super::super::uplink::Transfer;
    use super::*;

    /// Always has another connection.
    struct Crowd;

    impl Carrier for Crowd {
        fn poll_accept(&self, _: &mut Context<'_>) -> Poll<(Box<dyn Stream>, SocketAddr)> {
            Poll::Ready((Box::new(tokio::io::duplex(1).0), ([127, 0, 0, 1], 1).into()))
        }

        fn poll_receive(&self, _: &mut Context<'_>, _: &mut [u8]) -> Poll<(usize, SocketAddr)> {
            Poll::Pending
        }

        fn send(&self, _: SocketAddr, _: &[u8]) {}
    }

    fn long_line(uplink: &Arc<Uplink>) -> Vec<Transfer> {
        let wait = |range| {
            let mut reply = uplink.join(Party::Client([127, range, 0, 1].into()), Class::Datagram);
            reply.turn(4000).now_or_never();
            reply
        };
        (1..200).map(wait).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn replies_that_wait_only_for_the_link_cause_no_rest() {
        let uplink = Uplink::new(100);
        let _line = long_line(&uplink);
        let listener = Listener::Carried(Arc::new(Crowd));
        let door = Door::new(&listener, &uplink);

        advance(TICK).await;
        let began = Instant::now();
        for _ in 0..2 * ROW {
            door.accept().await.unwrap();
        }
        assert_eq!(began.elapsed(), Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn a_stall_costs_one_rest_though_that_is_cancelled() {
        let uplink = Uplink::new(100);
        let _line = long_line(&uplink);
        let listener = Listener::Carried(Arc::new(Crowd));
        let door = Door::new(&listener, &uplink);

        advance(MAX_REST).await;
        let resumed = Instant::now();
        for _ in 0..10 * ROW {
            while timeout(MAX_REST / 2, door.accept()).await.is_err() {}
        }
        assert_eq!(resumed.elapsed(), MAX_REST - TICK);
    }
}
