//! Binds one port number for both TCP and UDP, and moves datagrams in batches.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr};

use lanternway_files::take_over;
use lanternway_net::datagram::DATAGRAM_BYTES;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use socket2::{Domain, Socket, Type};
use tokio::io::Interest;
use tokio::net::UdpSocket;

/// Holds a burst of a few thousand questions. The kernel lowers it to `net.core.rmem_max`.
const KERNEL_BUFFER_BYTES: usize = 4 << 20;
/// Few enough that opening them all keeps streams waiting for about a millisecond.
const BATCH: usize = 16;
/// The kernel may join one sender's datagrams, up to this length.
const SLOT_BYTES: usize = 64 * 1024;
/// When the system picks the TCP port, its UDP twin may be taken.
const MAX_PORT_DRAWS: usize = 32;

/// A TCP socket that isn't listening yet, and the UDP socket of the same address.
pub(super) fn bind(address: SocketAddr) -> io::Result<(Socket, DatagramSocket)> {
    let is_taken = |error: &io::Error| error.kind() == io::ErrorKind::AddrInUse;
    if address.port() != 0 {
        return take_over(|| bind_both(address), is_taken);
    }
    std::iter::repeat_with(|| bind_both(address))
        .take(MAX_PORT_DRAWS)
        .find(|bound| !bound.as_ref().is_err_and(is_taken))
        .unwrap_or_else(|| Err(io::ErrorKind::AddrInUse.into()))
}

fn bind_both(address: SocketAddr) -> io::Result<(Socket, DatagramSocket)> {
    let open = |kind: Type| {
        let socket = Socket::new(Domain::for_address(address), kind.nonblocking(), None)?;
        if address.is_ipv6() {
            // `[::]` then means IPv4 too, whatever the system's default.
            socket.set_only_v6(false)?;
        }
        io::Result::Ok(socket)
    };
    let (stream, socket) = (open(Type::STREAM)?, open(Type::DGRAM)?);
    stream.set_reuse_address(true)?;
    stream.bind(&address.into())?;
    socket.bind(&stream.local_addr()?)?;
    socket.set_recv_buffer_size(KERNEL_BUFFER_BYTES)?;
    socket.set_send_buffer_size(KERNEL_BUFFER_BYTES)?;
    let state = UdpSocketState::new((&socket).into())?;
    Ok((stream, DatagramSocket { socket, state }))
}

/// A bound UDP socket that no runtime knows of yet.
pub(super) struct DatagramSocket {
    socket: Socket,
    state: UdpSocketState,
}

/// A UDP socket in use.
pub(super) struct DatagramPort {
    socket: UdpSocket,
    state: UdpSocketState,
}

/// Where a datagram came from, and which of the host's addresses it was sent to.
#[derive(Clone, Copy)]
pub(super) struct Peer {
    address: SocketAddr,
    asked: Option<IpAddr>,
}

/// The datagrams of one read.
pub(super) struct Batch {
    buffer: Vec<u8>,
    slots: [RecvMeta; BATCH],
    count: usize,
}

impl DatagramPort {
    pub(super) fn new(DatagramSocket { socket, state }: DatagramSocket) -> Self {
        let socket = UdpSocket::from_std(socket.into()).expect("the runtime takes a socket");
        Self { socket, state }
    }

    /// Waits for datagrams. Cancelling it loses none.
    pub(super) async fn receive(&self, batch: &mut Batch) {
        let read = || {
            let mut slots = batch.buffer.chunks_mut(SLOT_BYTES).map(IoSliceMut::new);
            let mut slots: [_; BATCH] = std::array::from_fn(|_| slots.next().expect("a slot each"));
            let socket = (&self.socket).into();
            self.state.recv(socket, &mut slots, &mut batch.slots)
        };
        // An error is about one datagram, and the next read goes on.
        batch.count = self
            .socket
            .async_io(Interest::READABLE, read)
            .await
            .unwrap_or(0);
    }

    /// Sends datagrams that lie end to end. One that the kernel won't take is lost, as any may be.
    pub(super) fn send(&self, peer: Peer, datagrams: &[u8]) {
        for contents in datagrams.chunks(self.state.max_gso_segments() * DATAGRAM_BYTES) {
            let transmit = Transmit {
                destination: peer.address,
                ecn: None,
                contents,
                segment_size: Some(DATAGRAM_BYTES),
                // A client, and any firewall before it, takes replies only from the address asked.
                src_ip: peer.asked,
            };
            let _lost = self.state.try_send((&self.socket).into(), &transmit);
        }
    }
}

impl Batch {
    pub(super) fn new() -> Self {
        Self {
            buffer: vec![0; BATCH * SLOT_BYTES],
            slots: [RecvMeta::default(); BATCH],
            count: 0,
        }
    }

    /// Whether the read left nothing waiting in the kernel.
    pub(super) fn was_last(&self) -> bool {
        self.count < BATCH
    }

    pub(super) fn datagrams(&self) -> impl Iterator<Item = (Peer, &[u8])> {
        let slots = self.slots[..self.count].iter();
        slots
            .zip(self.buffer.chunks(SLOT_BYTES))
            .flat_map(|(slot, bytes)| {
                let peer = Peer {
                    address: slot.addr,
                    asked: slot.dst_ip,
                };
                let datagrams = bytes[..slot.len].chunks(slot.stride.max(1));
                datagrams.map(move |datagram| (peer, datagram))
            })
    }
}
