//! The link's end of a trunk. Nothing here blocks.

use std::io::{self, ErrorKind, Read as _, Write as _};
use std::net::SocketAddrV4;
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use bytes::{Buf as _, BytesMut};

use super::{Frame, Frames, READ_BYTES, address, put_frame};

/// Any thread may send on it, and one should [`exchange`](Self::exchange).
pub struct LinkEnd {
    listener: UnixListener,
    queued: Mutex<BytesMut>,
    connection: Mutex<Option<Connection>>,
}

struct Connection {
    stream: UnixStream,
    scratch: Box<[u8]>,
    received: Frames,
    /// What was queued at `taken`, and the generator has had no room for.
    unsent: BytesMut,
    taken: Instant,
}

impl LinkEnd {
    pub fn listen(shard: usize) -> io::Result<Self> {
        let listener = UnixListener::bind_addr(&address(shard)?)?;
        listener.set_nonblocking(true)?;
        Ok(Self {
            listener,
            queued: Mutex::default(),
            connection: Mutex::default(),
        })
    }

    /// Queues datagrams that have the same ends.
    pub fn send<'a>(&self, ends: [SocketAddrV4; 2], datagrams: impl Iterator<Item = &'a [u8]>) {
        let mut queued = self.queued.lock().expect("no holder panics");
        datagrams.for_each(|payload| put_frame(&mut queued, ends, payload));
    }

    /// Writes what is queued, and adds what has come to `frames`. If the generator is behind with
    /// its reading, says by how long.
    pub fn exchange(&self, frames: &mut Vec<Frame>) -> io::Result<Option<Duration>> {
        let mut connection = self.connection.lock().expect("no holder panics");
        let Some(open) = &mut *connection else {
            self.queued.lock().expect("no holder panics").clear();
            *connection = self.accept()?;
            return Ok(None);
        };
        // A generator that has ended is its supervisor's business, and its successor connects again.
        let exchanged = open.read(frames).and_then(|()| open.write(&self.queued));
        Ok(exchanged
            .inspect_err(|_| *connection = None)
            .unwrap_or(None))
    }

    fn accept(&self) -> io::Result<Option<Connection>> {
        let Some((stream, _)) = unless_blocked(self.listener.accept())? else {
            return Ok(None);
        };
        stream.set_nonblocking(true)?;
        Ok(Some(Connection {
            stream,
            scratch: vec![0; READ_BYTES].into(),
            received: Frames::default(),
            unsent: BytesMut::new(),
            taken: Instant::now(),
        }))
    }
}

impl Connection {
    fn read(&mut self, frames: &mut Vec<Frame>) -> io::Result<()> {
        match unless_blocked(self.stream.read(&mut self.scratch))? {
            Some(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Some(length) => self
                .received
                .buffer
                .extend_from_slice(&self.scratch[..length]),
            None => {}
        }
        while let Some(frame) = self.received.next()? {
            frames.push(frame);
        }
        Ok(())
    }

    fn write(&mut self, queued: &Mutex<BytesMut>) -> io::Result<Option<Duration>> {
        if self.unsent.is_empty() {
            std::mem::swap(
                &mut self.unsent,
                &mut queued.lock().expect("no holder panics"),
            );
            self.taken = Instant::now();
        }
        while !self.unsent.is_empty() {
            let Some(length) = unless_blocked(self.stream.write(&self.unsent))? else {
                return Ok(Some(self.taken.elapsed()));
            };
            self.unsent.advance(length);
        }
        Ok(None)
    }
}

fn unless_blocked<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        other => other.map(Some),
    }
}
