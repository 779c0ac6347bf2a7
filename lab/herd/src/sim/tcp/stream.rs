//! The socket of one end of a simulated connection.

use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::end::{READER, WRITER};
use super::{Connection, MAX_UNSENT_BYTES, Network};

/// One end's socket.
pub(crate) struct Stream {
    pub(super) network: Arc<Network>,
    pub(super) connection: Connection,
    pub(super) side: usize,
    /// Whether it is reset if it is dropped before anything has been read.
    pub(crate) is_tentative: bool,
}

impl AsyncRead for Stream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let mut ends = self.connection.ends();
        // Also at the end of the input, which a reset may follow.
        ends[self.side].wakers[READER] = Some(context.waker().clone());
        let (failure, other) = (ends[self.side].failure, &mut ends[1 - self.side]);
        let length = (other.unread() as usize).min(buffer.remaining());
        if length == 0 {
            return match failure {
                Some(kind) => Poll::Ready(Err(kind.into())),
                None if other.received > other.written() => Poll::Ready(Ok(())),
                None => Poll::Pending,
            };
        }
        let (first, second) = other.bytes.as_slices();
        let first = &first[..length.min(first.len())];
        buffer.put_slice(first);
        buffer.put_slice(&second[..length - first.len()]);
        other.bytes.drain(..length);
        other.read += length as u64;
        if other.unsent() > 0 {
            (self.connection).flush_soon(&self.network, other, 1 - self.side);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Stream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let end = &mut self.connection.ends()[self.side];
        if end.failure.is_some() || end.is_closed {
            return Poll::Ready(Err(ErrorKind::BrokenPipe.into()));
        }
        if end.unsent() >= MAX_UNSENT_BYTES {
            end.wakers[WRITER] = Some(context.waker().clone());
            return Poll::Pending;
        }
        // The kernel checks its limit only between whole bursts, so it takes more than that.
        let (before, room) = (end.bytes.len(), 2 * MAX_UNSENT_BYTES - end.unsent());
        for slice in slices {
            let left = before + room as usize - end.bytes.len();
            end.bytes.extend(&slice[..left.min(slice.len())]);
        }
        self.connection.flush_soon(&self.network, end, self.side);
        Poll::Ready(Ok(end.bytes.len() - before))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        let end = &mut self.connection.ends()[self.side];
        end.is_closed = true;
        self.connection.flush_soon(&self.network, end, self.side);
        Poll::Ready(Ok(()))
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        let (network, side) = (&self.network, self.side);
        let mut ends = self.connection.ends();
        let is_abandoned = self.is_tentative && ends[1 - side].read == 0;
        let (has_unread, end) = (ends[1 - side].unread() > 0, &mut ends[side]);
        (end.is_dropped, end.is_closed, end.wakers) = (true, true, [None, None]);
        if end.congestion.is_none() {
            end.fail(ErrorKind::ConnectionAborted);
        } else if has_unread || is_abandoned {
            (self.connection).reset(network, &mut ends, side, network.now());
        } else {
            self.connection.flush_soon(network, end, side);
        }
    }
}
