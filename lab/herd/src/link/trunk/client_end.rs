//! A generator's end of its trunk.

use std::collections::HashMap;
use std::convert::Infallible;
use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::{Bytes, BytesMut};
use lanternway_net::{Datagrams, Moving};
use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};
use tokio::net::UnixStream;
use tokio::net::unix::{ReadHalf, WriteHalf};
use tokio::sync::Notify;

use super::{Frame, Frames, PORTS, READ_BYTES, address, put_frame};
use crate::inbox::Inbox;

/// Carries the datagrams of one shard's light clients, while it [runs](Self::run).
#[derive(Default)]
pub struct Trunk {
    state: Mutex<State>,
    has_unsent: Notify,
}

#[derive(Default)]
struct State {
    unsent: BytesMut,
    /// By the server's address and the client's.
    sockets: HashMap<[SocketAddrV4; 2], Arc<Inbox<Bytes>>>,
    opened: usize,
}

/// What stands for a connected UDP socket.
struct Socket {
    trunk: Arc<Trunk>,
    own: SocketAddrV4,
    server: SocketAddrV4,
    inbox: Arc<Inbox<Bytes>>,
}

impl Trunk {
    /// Connects to the link as the shard with this index, and moves datagrams until that fails.
    pub async fn run(self: Arc<Self>, shard: usize) -> io::Result<Infallible> {
        let stream = std::os::unix::net::UnixStream::connect_addr(&address(shard)?)?;
        stream.set_nonblocking(true)?;
        let mut stream = UnixStream::from_std(stream)?;
        let (reader, writer) = stream.split();
        tokio::try_join!(self.write(writer), self.read(reader)).map(|(never, _)| never)
    }

    /// A new port of the client at `from`, which talks to one server.
    pub fn open(self: &Arc<Self>, from: Ipv4Addr, server: SocketAddrV4) -> impl Datagrams + use<> {
        // A real client has a core to itself, and so never lets its socket overflow.
        let (mut state, inbox) = (self.state(), Arc::new(Inbox::new(usize::MAX)));
        let own = loop {
            state.opened += 1;
            let own = SocketAddrV4::new(from, PORTS.start + (state.opened % PORTS.len()) as u16);
            if !state.sockets.contains_key(&[server, own]) {
                break own;
            }
        };
        state.sockets.insert([server, own], inbox.clone());
        Socket {
            trunk: self.clone(),
            own,
            server,
            inbox,
        }
    }

    async fn write(&self, mut writer: WriteHalf<'_>) -> io::Result<Infallible> {
        let mut batch = BytesMut::new();
        loop {
            self.has_unsent.notified().await;
            std::mem::swap(&mut batch, &mut self.state().unsent);
            writer.write_all_buf(&mut batch).await?;
        }
    }

    async fn read(&self, mut reader: ReadHalf<'_>) -> io::Result<Infallible> {
        let mut frames = Frames::default();
        loop {
            frames.buffer.reserve(READ_BYTES);
            if reader.read_buf(&mut frames.buffer).await? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            while let Some(Frame { ends, payload }) = frames.next()? {
                if let Some(inbox) = self.state().sockets.get(&ends) {
                    inbox.push(payload, 1);
                }
            }
            // The clients then let go of the buffer, so that it can be used again.
            tokio::task::yield_now().await;
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }
}

impl std::fmt::Debug for Trunk {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Trunk").finish_non_exhaustive()
    }
}

impl Datagrams for Socket {
    fn send<'a>(&'a self, datagram: &'a [u8]) -> Moving<'a> {
        Box::pin(async {
            put_frame(
                &mut self.trunk.state().unsent,
                [self.own, self.server],
                datagram,
            );
            self.trunk.has_unsent.notify_one();
            Ok(datagram.len())
        })
    }

    fn recv<'a>(&'a self, buffer: &'a mut [u8]) -> Moving<'a> {
        Box::pin(async move {
            let datagram = poll_fn(|context| self.inbox.poll(context)).await;
            io::Read::read(&mut &datagram[..], buffer)
        })
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.trunk.state().sockets.remove(&[self.server, self.own]);
    }
}
