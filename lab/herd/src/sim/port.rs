//! A bound port of the simulated network: its datagrams, and the connections yet to be accepted.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::net::{SocketAddr, SocketAddrV4};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker};

use lanternway_net::{Datagrams, Moving, Stream};
use lanternway_server::Carrier;

use super::{Content, Network, Packet, ipv4, tcp};

/// About what a server's sockets hold. It matters only where nobody reads.
const MAX_UNREAD: usize = 4096;

/// A port for both TCP and UDP. Dropping it closes it.
pub struct Port {
    network: Arc<Network>,
    address: SocketAddrV4,
    datagrams: Inbox<(SocketAddrV4, Box<[u8]>)>,
    connections: Inbox<(SocketAddrV4, tcp::Stream)>,
}

/// A client's port, which talks to one server.
struct Connected(Arc<Port>, SocketAddr);

struct Inbox<T>(Mutex<(VecDeque<T>, Option<Waker>)>);

impl Port {
    pub(super) fn new(network: Arc<Network>, address: SocketAddrV4) -> Self {
        Self {
            network,
            address,
            datagrams: Inbox(Mutex::default()),
            connections: Inbox(Mutex::default()),
        }
    }

    /// Where it is bound.
    pub fn address(&self) -> SocketAddr {
        self.address.into()
    }

    pub(crate) fn connected_to(self: Arc<Self>, server: SocketAddr) -> impl Datagrams {
        Connected(self, server)
    }

    pub(super) fn handle_datagram(&self, from: SocketAddrV4, bytes: Box<[u8]>) {
        self.datagrams.push((from, bytes));
    }

    pub(super) fn handle_connection(&self, from: SocketAddrV4, stream: tcp::Stream) {
        self.connections.push((from, stream));
    }
}

impl Drop for Port {
    fn drop(&mut self) {
        let mut state = self.network.state();
        // A restarted server may have bound the address again already.
        if (state.ports.get(&self.address)).is_some_and(|port| port.strong_count() == 0) {
            state.ports.remove(&self.address);
        }
    }
}

impl Carrier for Port {
    fn poll_accept(&self, context: &mut Context<'_>) -> Poll<(Box<dyn Stream>, SocketAddr)> {
        let next = self.connections.poll(context);
        next.map(|(from, stream)| (Box::new(stream) as _, from.into()))
    }

    fn poll_receive(
        &self,
        context: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<(usize, SocketAddr)> {
        self.datagrams.poll(context).map(|(from, bytes)| {
            let length = bytes.len().min(buffer.len());
            buffer[..length].copy_from_slice(&bytes[..length]);
            (length, from.into())
        })
    }

    fn send(&self, to: SocketAddr, datagram: &[u8]) {
        if let Some(to) = ipv4(to) {
            let (from, content) = (self.address, Content::Datagram(datagram.into()));
            (self.network).send(Packet { from, to, content }, self.network.now());
        }
    }
}

impl Datagrams for Connected {
    fn send<'a>(&'a self, datagram: &'a [u8]) -> Moving<'a> {
        Box::pin(async {
            self.0.send(self.1, datagram);
            Ok(datagram.len())
        })
    }

    fn recv<'a>(&'a self, buffer: &'a mut [u8]) -> Moving<'a> {
        Box::pin(async {
            loop {
                let (length, from) = poll_fn(|context| self.0.poll_receive(context, buffer)).await;
                if from == self.1 {
                    return Ok(length);
                }
            }
        })
    }
}

impl<T> Inbox<T> {
    fn push(&self, item: T) {
        let (items, reader) = &mut *self.0.lock().expect("no holder panics");
        if items.len() < MAX_UNREAD {
            items.push_back(item);
        }
        reader.take().into_iter().for_each(Waker::wake);
    }

    fn poll(&self, context: &Context<'_>) -> Poll<T> {
        let (items, reader) = &mut *self.0.lock().expect("no holder panics");
        let Some(item) = items.pop_front() else {
            *reader = Some(context.waker().clone());
            return Poll::Pending;
        };
        Poll::Ready(item)
    }
}
