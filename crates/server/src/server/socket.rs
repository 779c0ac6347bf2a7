//! One accepted connection, with as few system calls and packets as a short exchange allows.
//!
//! Most requests have arrived by the time they are accepted, and most replies fit the kernel's
//! buffer. So a connection is first tried on the spot, and joins the reactor only if it must wait.

use std::io::{self, IoSlice, Read};
use std::net::Shutdown;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use bytes::{Buf, Bytes};
use hyper::rt::ReadBufCursor;
use lanternway_net::Stream;
use rustix::fs::sendfile;
use socket2::SockRef;
use tokio::io::{AsyncRead as _, AsyncWrite as _, Interest, ReadBuf};
use tokio::net::TcpStream;

use super::{listener::Accepted, progress::Progress};
use crate::meter::{Meter, Step, Tally};

const READ_BYTES: usize = 4096;
/// How much is read and dropped after the last reply, so that its receiver gets to see it.
const MAX_DISCARD_BYTES: usize = 4 * 1024 * 1024;

pub(super) struct Socket {
    /// The socket until it first has to wait, and from then on `registered`.
    fresh: Option<socket2::Socket>,
    registered: Option<TcpStream>,
    /// Takes the place of both in a simulation.
    carried: Option<Box<dyn Stream>>,
    progress: Arc<Progress>,
    /// `None` if nobody reads the count, which costs system calls.
    tally: Option<Tally>,
    unread: Bytes,
    /// Whether hyper has yet to be told that the input has ended.
    hides_end: bool,
    /// Whether hyper holds bytes that the socket wouldn't take. It drops them if told of the end.
    is_blocked: bool,
    discarded_bytes: Option<usize>,
}

impl Socket {
    pub(super) fn new(socket: Accepted, progress: Arc<Progress>, meter: Option<Meter>) -> Self {
        let (fresh, carried) = match socket {
            Accepted::Kernel(socket) => (Some(socket), None),
            Accepted::Carried(stream) => (None, Some(stream)),
        };
        Self {
            fresh,
            registered: None,
            carried,
            progress,
            tally: meter.map(Tally::new),
            unread: Bytes::new(),
            hides_end: false,
            is_blocked: false,
            discarded_bytes: None,
        }
    }

    /// Waits for bytes, and says whether any came. Until then an idle peer costs no buffers.
    pub(super) fn poll_fill(&mut self, context: &mut Context<'_>) -> Poll<io::Result<bool>> {
        if self.unread.is_empty() {
            self.unread = ready!(self.poll_more(context))?;
        }
        Poll::Ready(Ok(!self.unread.is_empty()))
    }

    /// What has come, and hyper hasn't taken.
    pub(super) fn unread(&self) -> &[u8] {
        &self.unread
    }

    /// Whether the peer has closed its side after the bytes that have been read. It doesn't wait.
    pub(super) fn has_ended(&mut self, context: &mut Context<'_>) -> bool {
        match self.poll_more(context) {
            Poll::Pending => false,
            Poll::Ready(Ok(more)) if !more.is_empty() => {
                self.unread = [&self.unread[..], &more].concat().into();
                false
            }
            Poll::Ready(_) => true,
        }
    }

    /// Bounds what is kept for a connection that will no longer be read.
    pub(super) fn shrink(&mut self) {
        self.unread = Bytes::new();
        self.progress.set_snapshot(None);
        let registered = self.registered.as_ref().map(SockRef::from);
        if let Some(socket) = self.fresh.as_ref().or(registered.as_deref()) {
            let _keeps_its_size = socket.set_recv_buffer_size(0);
        }
    }

    /// Whether the peer has neither sent more nor closed its side. It doesn't wait.
    pub(super) fn is_quiet(&mut self) -> bool {
        let registered = self.registered.as_ref().map(SockRef::from);
        match self.fresh.as_ref().or(registered.as_deref()) {
            // The reactor's word may be a step behind.
            Some(mut socket) => {
                (socket.read(&mut [0])).is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock)
            }
            None => (self.poll_more(&mut Context::from_waker(Waker::noop()))).is_pending(),
        }
    }

    /// Writes a few bytes, unless the peer has left older ones unread. It doesn't wait.
    pub(super) fn write_last(&mut self, bytes: &[u8]) {
        let registered = self.registered.as_ref().map(SockRef::from);
        // The close rides on them.
        let flags = libc::MSG_NOSIGNAL | libc::MSG_MORE;
        if let Some(socket) = self.fresh.as_ref().or(registered.as_deref()) {
            let _may_be_lost = socket.send_with_flags(bytes, flags);
        } else if let Some(stream) = &mut self.carried {
            let context = &mut Context::from_waker(Waker::noop());
            let _may_be_lost = Pin::new(stream).poll_write(context, bytes);
        }
        self.count(Step::Wrote(bytes.len()));
    }

    fn poll_more(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Bytes>> {
        let mut buffer = [0; READ_BYTES];
        let length = if let Some(stream) = &mut self.carried {
            let mut buffer = ReadBuf::new(&mut buffer);
            ready!(Pin::new(stream).poll_read(context, &mut buffer))?;
            buffer.filled().len()
        } else {
            let read = |mut socket: &socket2::Socket| socket.read(&mut buffer);
            ready!(self.poll_io(context, Interest::READABLE, read))?
        };
        self.count(Step::Read(length));
        Poll::Ready(Ok(Bytes::copy_from_slice(&buffer[..length])))
    }

    fn count(&mut self, step: Step) {
        if let Some(tally) = &mut self.tally {
            let registered = self.registered.as_ref().map(AsFd::as_fd);
            tally.note(step, self.fresh.as_ref().map(AsFd::as_fd).or(registered));
        }
    }

    fn poll_io(
        &mut self,
        context: &mut Context<'_>,
        interest: Interest,
        mut operation: impl FnMut(&socket2::Socket) -> io::Result<usize>,
    ) -> Poll<io::Result<usize>> {
        if let Some(socket) = &self.fresh {
            match operation(socket) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
            if self.progress.is_first_try() {
                return Poll::Pending;
            }
            let register = |socket: socket2::Socket| TcpStream::from_std(socket.into());
            self.registered = self.fresh.take().map(register).transpose()?;
        }
        let stream = self
            .registered
            .as_ref()
            .ok_or(io::ErrorKind::NotConnected)?;
        loop {
            ready!(if interest.is_readable() {
                stream.poll_read_ready(context)
            } else {
                stream.poll_write_ready(context)
            })?;
            match stream.try_io(interest, || operation(&SockRef::from(stream))) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.count(Step::Closes);
    }
}

impl hyper::rt::Read for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        mut cursor: ReadBufCursor<'_>,
    ) -> Poll<io::Result<()>> {
        if self.unread.is_empty() && self.progress.is_first_try() {
            // Hyper is only checking for a hang-up. If the reply is delayed, it will check again.
            return Poll::Pending;
        }
        if !ready!(self.poll_fill(context))?
            && (self.progress.is_exchanging() || self.is_blocked)
            && !self.progress.is_end_a_hang_up()
        {
            // A reset that follows the end of the input doesn't fail a read.
            let reset = |socket: &socket2::Socket| socket.take_error()?.map_or(Ok(0), Err);
            if self.carried.is_none() {
                ready!(self.poll_io(context, Interest::READABLE, reset))?;
            }
            // Hyper would take this for a hang-up, but a peer may close its side and still read.
            self.progress.end_input();
            self.hides_end = true;
            return Poll::Pending;
        }
        let length = self.unread.len().min(cursor.remaining());
        cursor.put_slice(&self.unread[..length]);
        self.unread.advance(length);
        Poll::Ready(Ok(()))
    }
}

impl hyper::rt::Write for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        // Holding back the last segment lets the close ride on it, which saves a packet each way.
        let more = if self.progress.is_closing() {
            libc::MSG_MORE
        } else {
            0
        };
        let snapshot = self.progress.snapshot();
        let in_file = |(index, slice): (usize, &IoSlice<'_>)| {
            Some((index, snapshot.as_ref()?.locate(slice)?))
        };
        let first_in_file = slices.iter().enumerate().find_map(in_file);
        let send = |socket: &socket2::Socket| match first_in_file {
            Some((0, (file, mut offset))) => {
                Ok(sendfile(socket, file, Some(&mut offset), slices[0].len())?)
            }
            Some((index, _)) => socket
                .send_vectored_with_flags(&slices[..index], libc::MSG_NOSIGNAL | libc::MSG_MORE),
            None => socket.send_vectored_with_flags(slices, libc::MSG_NOSIGNAL | more),
        };
        let poll = match &mut self.carried {
            Some(stream) => Pin::new(stream).poll_write_vectored(context, slices),
            None => self.poll_io(context, Interest::WRITABLE, send),
        };
        self.is_blocked = poll.is_pending();
        self.progress
            .set_full(self.is_blocked && self.carried.is_none());
        match poll {
            Poll::Ready(Ok(written)) => {
                self.count(Step::Wrote(written));
                self.progress.wrote();
            }
            Poll::Ready(Err(_)) => {}
            Poll::Pending => self.progress.blocked(),
        }
        poll
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.hides_end && !self.progress.is_exchanging() {
            self.hides_end = false;
            context.waker().wake_by_ref();
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.carried.is_some() {
            return Poll::Ready(Ok(()));
        }
        // Input that is unread at the close, or comes after it, resets the connection, and the peer
        // loses the rest of the reply. Even one that asked for the close may send a stray line end.
        let mut discarded = match self.discarded_bytes {
            Some(bytes) => bytes,
            None => {
                let shut = |socket: &socket2::Socket| socket.shutdown(Shutdown::Write).map(|()| 0);
                ready!(self.poll_io(context, Interest::WRITABLE, shut))?
            }
        };
        loop {
            self.discarded_bytes = Some(discarded);
            if discarded > MAX_DISCARD_BYTES || !ready!(self.poll_fill(context))? {
                return Poll::Ready(Ok(()));
            }
            discarded += std::mem::take(&mut self.unread).len();
        }
    }
}
