//! Binds one port number for both TCP and UDP, and moves datagrams in batches.

use std::future::poll_fn;
use std::hash::{BuildHasher as _, BuildHasherDefault, DefaultHasher};
use std::io::{self, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::task::{Context, Poll};

use futures_util::FutureExt as _;
use lanternway_files::take_over;
use lanternway_format::admission::{Prefix, Width};
pub(super) use lanternway_net::accept::open_socket as open;
use lanternway_net::datagram::DATAGRAM_BYTES;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use socket2::{Socket, Type};
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::Carrier;
use super::scheduler::{MAX_SMALL_WAIT, Party};
use crate::Meter;
use crate::waking::Arrivals;

/// The usual `net.core.rmem_max`, which only root can raise. It holds about 180 questions.
const KERNEL_BUFFER_BYTES: usize = 212_992;
/// That of a newcomers' socket while the port is [behind](Batch::is_behind). It holds one client's longest question.
const NARROW_BUFFER_BYTES: usize = 6000;
/// So the port has this many sockets, and the kernel spreads senders over them.
const SOCKETS: usize = 16;
/// For sending, the sockets are in groups of this many. See [`Peer::sockets`].
const GROUP: usize = 4;
/// Few enough that opening them all keeps streams waiting for about a millisecond.
const BATCH: usize = 16;
/// The kernel may join one sender's datagrams, up to this length.
const SLOT_BYTES: usize = 64 * 1024;
/// When the system picks the TCP port, its UDP twin may be taken.
const MAX_PORT_DRAWS: usize = 32;

/// A TCP socket that isn't listening yet, and the UDP sockets of the same address.
pub(super) fn bind(address: SocketAddr) -> io::Result<(Socket, DatagramSockets)> {
    let is_taken = |error: &io::Error| error.kind() == io::ErrorKind::AddrInUse;
    if address.port() != 0 {
        return take_over(|| bind_both(address), is_taken);
    }
    std::iter::repeat_with(|| bind_both(address))
        .take(MAX_PORT_DRAWS)
        .find(|bound| !bound.as_ref().is_err_and(is_taken))
        .unwrap_or_else(|| Err(io::ErrorKind::AddrInUse.into()))
}

fn bind_both(address: SocketAddr) -> io::Result<(Socket, DatagramSockets)> {
    let stream = open(address, Type::STREAM)?;
    stream.set_reuse_address(true)?;
    stream.bind(&address.into())?;
    let bind_datagrams = |index| {
        let socket = open(address, Type::DGRAM)?;
        // The first is shared only once it is bound, so that it fails if another server has the port.
        socket.set_reuse_port(index > 0)?;
        socket.bind(&stream.local_addr()?)?;
        socket.set_reuse_port(true)?;
        socket.set_recv_buffer_size(KERNEL_BUFFER_BYTES)?;
        socket.set_send_buffer_size(KERNEL_BUFFER_BYTES)?;
        let state = UdpSocketState::new((&socket).into())?;
        Ok((socket, state))
    };
    let each = (0..SOCKETS)
        .map(bind_datagrams)
        .collect::<io::Result<Vec<_>>>()?;
    // Some sandboxes lack this, and it matters only under overload.
    if let Err(error) = super::steering::attach(&each[0].0, SOCKETS) {
        tracing::debug!("the kernel won't sort datagrams by kind: {error}");
    }
    let arrivals = Arrivals::new(each.iter().map(|(socket, _)| socket))?.into();
    Ok((
        stream,
        DatagramSockets {
            each,
            arrivals,
            meter: None,
            counted_drops: Default::default(),
        },
    ))
}

/// The UDP sockets of one port.
pub(super) struct DatagramSockets {
    each: Vec<(Socket, UdpSocketState)>,
    arrivals: Mutex<Arrivals<SOCKETS>>,
    /// `None` if nobody reads the count, which costs system calls.
    pub(super) meter: Option<Meter>,
    counted_drops: [AtomicU32; SOCKETS],
}

/// A UDP port in use.
pub(super) enum DatagramPort {
    Kernel(DatagramSockets),
    Carried(Arc<dyn Carrier>),
}

/// Where a datagram came from, and which of the host's addresses it was sent to.
#[derive(Clone, Copy)]
pub(super) struct Peer {
    pub(super) address: SocketAddr,
    asked: Option<IpAddr>,
    /// Whether the datagram had a token, which shows that the address is true.
    pub(super) is_proved: bool,
}

impl Peer {
    /// Who it is, if its address is true.
    pub(super) fn party(self) -> Party {
        Party::Client(self.address.ip())
    }

    /// The sockets that may send to it, in the order in which they are tried.
    ///
    /// The kernel holds a datagram for an absent neighbour for seconds, and counts it against its
    /// socket. So forged addresses of our own subnet fill every socket that may answer them. A wide
    /// range has one in each group, and the first group is for proved addresses alone.
    fn sockets(self) -> impl Iterator<Item = usize> {
        let range = Prefix::of(self.address.ip().to_canonical(), Width::Wide);
        let draws = BuildHasherDefault::<DefaultHasher>::new().hash_one(range);
        let groups = (0..SOCKETS).step_by(GROUP).zip(draws.to_le_bytes());
        let usable = groups.skip(usize::from(!self.is_proved));
        usable.map(|(first, draw)| first + usize::from(draw) % GROUP)
    }

    /// The kernel refuses to answer any other. `quinn-udp` takes that for a fault of the network
    /// card, and never batches on that socket again.
    fn can_be_answered(self) -> bool {
        let is_group = |ip: IpAddr| ip.is_multicast() || ip == Ipv4Addr::BROADCAST;
        self.address.port() != 0 && !self.asked.is_some_and(|ip| is_group(ip.to_canonical()))
    }
}

/// The datagrams of one read.
pub(super) struct Batch {
    buffer: Vec<u8>,
    slots: [RecvMeta; BATCH],
    count: usize,
    /// Sockets are read in turn, so that a flooded one doesn't hold up the rest.
    next_socket: usize,
    /// Since when every read has left datagrams waiting.
    full_since: Option<Instant>,
    /// What the port was last told, if anything.
    is_narrow: Option<bool>,
}

impl DatagramPort {
    /// Waits for datagrams. Cancelling it loses none.
    pub(super) async fn receive(&self, batch: &mut Batch) {
        // A full batch may have been the last, and the wait for the next must not count as time behind.
        if batch.was_last() || self.read(batch).now_or_never().is_none() {
            self.adapt(batch);
            self.read(batch).await;
        }
        self.adapt(batch);
    }

    async fn read(&self, batch: &mut Batch) {
        batch.count = 0;
        let read = async {
            match self {
                Self::Kernel(sockets) => sockets.receive(batch).await,
                Self::Carried(carrier) => {
                    poll_fn(|context| batch.fill_from(&**carrier, context)).await
                }
            }
        };
        // Tokio would otherwise pass a socket off as dry when the task has run for long.
        tokio::task::unconstrained(read).await;
    }

    /// Has only a few [newcomers'](super::steering) datagrams kept while the port is behind.
    fn adapt(&self, batch: &mut Batch) {
        let is_narrow = batch.is_behind();
        if batch.is_narrow.replace(is_narrow) == Some(is_narrow) {
            return;
        }
        let bytes = match is_narrow {
            true => NARROW_BUFFER_BYTES,
            false => KERNEL_BUFFER_BYTES,
        };
        match self {
            Self::Kernel(sockets) => sockets.each[SOCKETS / 2..].iter().for_each(|(socket, _)| {
                let _stays_as_it_was = socket.set_recv_buffer_size(bytes);
            }),
            // The kernel gives each socket twice what it asks for.
            Self::Carried(carrier) => carrier.limit_newcomers(SOCKETS / 2 * 2 * bytes),
        }
    }

    /// Sends datagrams that lie end to end. One that the kernel won't take is lost, as any may be.
    pub(super) fn send(&self, peer: Peer, datagrams: &[u8]) {
        match self {
            Self::Kernel(sockets) => sockets.send(peer, datagrams),
            Self::Carried(carrier) => {
                let each = datagrams.chunks(DATAGRAM_BYTES);
                each.for_each(|datagram| carrier.send(peer.address, datagram));
            }
        }
    }
}

impl DatagramSockets {
    /// Fills an empty batch, as far as there are datagrams.
    async fn receive(&self, batch: &mut Batch) {
        let mut arrivals = self.arrivals.lock().await;
        while batch.count == 0 {
            let is_ready = arrivals.next().await;
            for index in (batch.next_socket..SOCKETS).chain(0..batch.next_socket) {
                if is_ready[index] && batch.count < BATCH {
                    self.read(index, batch);
                    batch.next_socket = index + 1;
                }
            }
        }
        arrivals.count(batch.count);
    }

    /// Reads until the batch is full, or the socket is dry.
    fn read(&self, index: usize, batch: &mut Batch) {
        let (socket, state) = &self.each[index];
        let mut buffers = batch.buffer.chunks_mut(SLOT_BYTES).map(IoSliceMut::new);
        let mut buffers: [_; BATCH] = std::array::from_fn(|_| buffers.next().expect("a slot each"));
        let (buffers, slots) = (&mut buffers[batch.count..], &mut batch.slots[batch.count..]);
        // An error is about one datagram, and the next read goes on.
        let count = state.recv(socket.into(), buffers, slots).unwrap_or(0);
        batch.count += count;
        if let Some(meter) = self.meter.as_ref().filter(|_| count > 0) {
            (slots[..count].iter()).for_each(|slot| meter.count_datagrams(slot.len));
            // A socket that has dropped any is full, so a read always follows.
            meter.count_drops(socket, &self.counted_drops[index]);
        }
    }

    fn send(&self, peer: Peer, datagrams: &[u8]) {
        if !peer.can_be_answered() {
            return;
        }
        let (mut left, mut sockets) = (datagrams, peer.sockets().peekable());
        while let Some(&index) = sockets.peek().filter(|_| !left.is_empty()) {
            let (socket, state) = &self.each[index];
            let length = left.len().min(state.max_gso_segments() * DATAGRAM_BYTES);
            let (contents, rest) = left.split_at(length);
            let transmit = Transmit {
                destination: peer.address,
                ecn: None,
                contents,
                segment_size: Some(DATAGRAM_BYTES),
                // A client, and any firewall before it, takes replies only from the address asked.
                src_ip: peer.asked,
            };
            match state.try_send(socket.into(), &transmit) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => drop(sockets.next()),
                _sent_or_lost => {
                    self.meter.iter().for_each(|it| it.count_datagrams(length));
                    left = rest;
                }
            }
        }
    }
}

impl Batch {
    pub(super) fn new() -> Self {
        Self {
            buffer: vec![0; BATCH * SLOT_BYTES],
            slots: [RecvMeta::default(); BATCH],
            count: 0,
            next_socket: 0,
            full_since: None,
            is_narrow: None,
        }
    }

    fn fill_from(&mut self, carrier: &dyn Carrier, context: &mut Context<'_>) -> Poll<()> {
        for (slot, buffer) in (self.slots.iter_mut()).zip(self.buffer.chunks_mut(SLOT_BYTES)) {
            let Poll::Ready((length, from)) = carrier.poll_receive(context, buffer) else {
                break;
            };
            (slot.addr, slot.len, slot.stride) = (from, length, length);
            self.count += 1;
        }
        match self.count {
            0 => Poll::Pending,
            _ => Poll::Ready(()),
        }
    }

    /// Whether the read left nothing waiting in the kernel.
    pub(super) fn was_last(&self) -> bool {
        self.count < BATCH
    }

    /// Whether datagrams have been coming faster than they are read, for longer than a question may wait.
    ///
    /// Deep buffers then take in no more than narrow ones, and only make every answer late. A client that gets a late
    /// answer has opened a stream meanwhile, which costs the server more. See `journal/speed/a-tenth-of-a-core.md`.
    fn is_behind(&mut self) -> bool {
        self.full_since = (!self.was_last()).then(|| self.full_since.unwrap_or_else(Instant::now));
        (self.full_since).is_some_and(|it| it.elapsed() > MAX_SMALL_WAIT)
    }

    pub(super) fn datagrams(&self) -> impl Iterator<Item = (Peer, &[u8])> {
        let slots = self.slots[..self.count].iter();
        slots
            .zip(self.buffer.chunks(SLOT_BYTES))
            .flat_map(|(slot, bytes)| {
                let peer = Peer {
                    address: slot.addr,
                    asked: slot.dst_ip,
                    is_proved: false,
                };
                let datagrams = bytes[..slot.len].chunks(slot.stride.max(1));
                datagrams.map(move |datagram| (peer, datagram))
            })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::time::Duration;

    use lanternway_net::datagram::CONTINUING_KINDS;

    use super::*;

    #[tokio::test]
    async fn a_burst_of_five_times_what_one_socket_holds_is_all_read() {
        const BURST: usize = 900;
        let (stream, sockets) = bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let address = stream.local_addr().unwrap().as_socket().unwrap();
        for _ in 0..BURST {
            let sender = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
            sender.send_to(&[0; DATAGRAM_BYTES], address).unwrap();
        }
        let (port, mut batch, mut count) = (DatagramPort::Kernel(sockets), Batch::new(), 0);
        while count < BURST {
            let received = tokio::time::timeout(Duration::from_secs(30), port.receive(&mut batch));
            assert!(received.await.is_ok(), "only {count} came");
            count += batch.datagrams().count();
        }
    }

    #[tokio::test]
    async fn questions_that_overflow_the_buffers_cost_no_join_and_no_pull() {
        for own in ["127.0.0.1:0", "[::1]:0"] {
            let (stream, sockets) = bind(own.parse().unwrap()).unwrap();
            let address = stream.local_addr().unwrap().as_socket().unwrap();
            let continuing = CONTINUING_KINDS.repeat(300);
            for kind in [1; 5000].iter().chain(&continuing) {
                let sender = std::net::UdpSocket::bind(own).unwrap();
                sender.send_to(&[*kind; DATAGRAM_BYTES], address).unwrap();
            }
            let (port, mut batch, mut count) = (DatagramPort::Kernel(sockets), Batch::new(), 0);
            while count < continuing.len() {
                let read = tokio::time::timeout(Duration::from_secs(10), port.receive(&mut batch));
                assert!(read.await.is_ok(), "only {count} came to {own}");
                count += batch.datagrams().filter(|(_, bytes)| bytes[0] != 1).count();
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_port_that_is_behind_keeps_few_questions_and_every_join_until_it_has_caught_up() {
        const BURST: usize = 320;
        let (stream, sockets) = bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let address = stream.local_addr().unwrap().as_socket().unwrap();
        let send = |kind| {
            for _ in 0..BURST {
                let sender = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
                sender.send_to(&[kind; DATAGRAM_BYTES], address).unwrap();
            }
        };
        let (port, mut batch) = (DatagramPort::Kernel(sockets), Batch::new());
        for (behind, is_narrow) in [(MAX_SMALL_WAIT * 2, true), (MAX_SMALL_WAIT / 2, false)] {
            send(0);
            port.receive(&mut batch).await;
            tokio::time::advance(behind).await;
            port.receive(&mut batch).await;
            let (question, join) = (1, CONTINUING_KINDS[0]);
            [question, join].into_iter().for_each(send);
            let mut kinds = Vec::new();
            while (tokio::time::timeout(Duration::from_secs(9), port.receive(&mut batch)).await)
                .is_ok()
            {
                kinds.extend(batch.datagrams().map(|(_, bytes)| bytes[0]));
            }
            let count = |kind| kinds.iter().filter(|it| **it == kind).count();
            assert_eq!(count(join), BURST);
            match is_narrow {
                true => assert!(count(question) < BURST / 4, "{}", count(question)),
                false => assert_eq!(count(question), BURST),
            }
        }
    }

    fn sockets_of(address: [u8; 4], is_proved: bool) -> Vec<usize> {
        let peer = Peer {
            address: (address, 9).into(),
            asked: None,
            is_proved,
        };
        peer.sockets().collect()
    }

    #[test]
    fn forged_neighbours_leave_a_socket_to_every_proved_address_and_nearly_every_other_range() {
        let forged = (0..=u16::MAX).map(u16::to_be_bytes);
        let full: HashSet<_> = forged
            .flat_map(|[c, d]| sockets_of([10, 0, c, d], false))
            .collect();
        let is_blocked = |address, is_proved| {
            sockets_of(address, is_proved)
                .iter()
                .all(|it| full.contains(it))
        };
        let ranges = (0..=u16::MAX)
            .map(u16::to_be_bytes)
            .map(|[a, b]| [a, b, 0, 1]);
        assert!(!ranges.clone().any(|address| is_blocked(address, true)));
        assert!(ranges.filter(|address| is_blocked(*address, false)).count() < 65_536 / 50);
    }

    #[tokio::test]
    async fn an_answer_that_the_kernel_would_refuse_does_not_end_the_batching_of_others() {
        let port = bind("127.0.0.1:0".parse().unwrap()).unwrap().1;
        let batches = || Vec::from_iter(port.each.iter().map(|it| it.1.max_gso_segments()));
        let (before, own) = (
            batches(),
            port.each[0]
                .0
                .local_addr()
                .unwrap()
                .as_socket()
                .unwrap()
                .port(),
        );
        for (from, asked) in [
            (0, "127.0.0.1"),
            (own, "255.255.255.255"),
            (own, "224.0.0.1"),
        ] {
            let peer = Peer {
                address: (Ipv4Addr::LOCALHOST, from).into(),
                asked: asked.parse().ok(),
                is_proved: false,
            };
            port.send(peer, b"answer");
            assert_eq!(batches(), before, "from port {from} to {asked}");
        }
    }

    #[test]
    fn a_second_server_cannot_share_the_datagrams() {
        let (stream, _sockets) = bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let address = stream.local_addr().unwrap().as_socket().unwrap();
        drop(stream);
        let refusal = bind_both(address).err().map(|error| error.kind());
        assert_eq!(refusal, Some(io::ErrorKind::AddrInUse));
    }
}
