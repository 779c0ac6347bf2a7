//! A connection that is reset if it is given up before its server has said anything.
//!
//! After a close, the kernel goes on repeating an unacknowledged request for minutes. A crowd's repeats fill the
//! servers' inbound links, and the few that arrive are answered for nobody.
//! See `journal/speed/resetting-abandoned-streams.md`.
//!
//! One that is given up after a sleep ends without a word. The machine may have woken behind another address, and the
//! last packet would show the server that both are one client.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use lanternway_format::Timestamp;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::{datagram::WATCH_LEASE, system_time};

pub(crate) struct Tentative {
    stream: TcpStream,
    was_answered: bool,
    /// By a clock that goes on while the machine sleeps.
    last_heard: Timestamp,
}

impl Tentative {
    /// It is closed though nothing has come, so that its server learns of that.
    pub fn patient(stream: TcpStream) -> Self {
        let mut stream = Self::from(stream);
        stream.was_answered = true;
        stream
    }
}

impl From<TcpStream> for Tentative {
    fn from(stream: TcpStream) -> Self {
        Self {
            stream,
            was_answered: false,
            last_heard: system_time(),
        }
    }
}

impl Drop for Tentative {
    fn drop(&mut self) {
        // No server waits for that long, so none misses the packet. It dies at the first router.
        let has_slept = system_time().since(self.last_heard) > WATCH_LEASE;
        if has_slept {
            let socket = socket2::SockRef::from(&self.stream);
            let _only_one_applies = (socket.set_ttl_v4(1), socket.set_unicast_hops_v6(1));
        }
        if has_slept || !self.was_answered {
            let _or_else_it_is_closed = self.stream.set_zero_linger();
        }
    }
}

impl AsyncRead for Tentative {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let poll = Pin::new(&mut self.stream).poll_read(context, buffer);
        if poll.is_ready() {
            (self.was_answered, self.last_heard) = (true, system_time());
        }
        poll
    }
}

impl AsyncWrite for Tentative {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[tokio::test]
async fn the_last_packet_after_a_sleep_passes_no_router() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    for sleep in [std::time::Duration::ZERO, 2 * WATCH_LEASE] {
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await;
        let mut held = Tentative::patient(stream.unwrap());
        let same = socket2::SockRef::from(&held.stream).try_clone().unwrap();
        held.last_heard = held.last_heard - sleep;
        drop(held);
        assert_eq!(same.ttl_v4().unwrap() == 1, !sleep.is_zero());
    }
}
