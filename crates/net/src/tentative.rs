//! A connection that is reset if it is given up before its server has said anything.
//!
//! After a close, the kernel goes on repeating an unacknowledged request for minutes. A crowd's repeats fill the
//! servers' inbound links, and the few that arrive are answered for nobody.
//! See `journal/speed/resetting-abandoned-streams.md`.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

pub(crate) struct Tentative {
    stream: TcpStream,
    was_answered: bool,
}

impl From<TcpStream> for Tentative {
    fn from(stream: TcpStream) -> Self {
        Self {
            stream,
            was_answered: false,
        }
    }
}

impl Drop for Tentative {
    fn drop(&mut self) {
        if !self.was_answered {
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
        self.was_answered |= poll.is_ready();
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
