//! Counts traffic as a provider would: both ways, with packets' headers.
//!
//! The kernel doesn't tell a process what it has put on the wire, so this is reckoned from each read and write. The kernel's
//! counts for a socket add what those miss: bytes that are never read, and packets that are repeated, needless or dropped.
//! See journal/design/a-monthly-cap.md for how near it comes.

use std::io;
use std::net::IpAddr;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use lanternway_net::datagram::DATAGRAM_BYTES;
use lanternway_net::{Connecting, Endpoint, Preparing, Stream, Tcp, Transport};
use nix::sys::socket::getsockopt;
use nix::{getsockopt_impl, sockopt_impl};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// Over IPv6. Those over IPv4 are about as long with Ethernet's.
const TCP_HEADER_BYTES: usize = 72;
const UDP_HEADER_BYTES: usize = 48;
const SEGMENT_BYTES: usize = 1500 - TCP_HEADER_BYTES;
/// Those that open and close a connection.
const HANDSHAKE_PACKETS: usize = 6;

sockopt_impl!(
    /// The start of `struct tcp_info`, as Linux has had it since 4.2.
    TcpInfo,
    GetOnly,
    libc::IPPROTO_TCP,
    libc::TCP_INFO,
    [u32; 36]
);
/// The places in it of `tcpi_snd_mss`, `tcpi_unacked`, `tcpi_total_retrans`, `tcpi_segs_out` and `tcpi_segs_in`.
const TCP_INFO_FIELDS: [usize; 5] = [4, 6, 25, 34, 35];
/// That of the lower half of `tcpi_bytes_received`.
const TCP_INFO_RECEIVED: usize = 32 + cfg!(target_endian = "big") as usize;

sockopt_impl!(
    /// A socket's use of memory, and last the packets that it has dropped.
    MemoryInfo,
    GetOnly,
    libc::SOL_SOCKET,
    libc::SO_MEMINFO,
    [u32; 9]
);

/// What has just happened to an accepted connection.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Step {
    Read(usize),
    Wrote(usize),
    Closes,
}

/// One accepted connection's traffic. It is both reckoned and asked of the kernel, and the larger sum counts: behind a
/// proxy the kernel sees too few packets, and of a stranger's junk the program sees too little.
pub(crate) struct Tally {
    meter: Meter,
    reckoned_bytes: u64,
    kernels_bytes: u64,
    /// The kernel's last counts of repeated segments, segments out and in, and received bytes.
    counts: [u32; 4],
}

impl Tally {
    pub(crate) fn new(meter: Meter) -> Self {
        meter.count_connection();
        Self {
            meter,
            reckoned_bytes: (HANDSHAKE_PACKETS * TCP_HEADER_BYTES) as u64,
            kernels_bytes: 0,
            counts: [0; 4],
        }
    }

    /// Counts a step, and what the kernel has done meanwhile. A simulated connection has no `socket`.
    pub(crate) fn note(&mut self, step: Step, socket: Option<impl AsFd>) {
        let before = self.bytes();
        if let Step::Read(bytes) | Step::Wrote(bytes) = step {
            self.reckoned_bytes += with_packets(bytes) as u64;
        }
        if let Step::Wrote(bytes) = step {
            self.kernels_bytes += bytes as u64;
        }
        if let Some(Ok(info)) = socket.map(|it| getsockopt(&it, TcpInfo)) {
            let [segment_bytes, unacknowledged, repeats, out, into] =
                TCP_INFO_FIELDS.map(|at| info[at]);
            let counts = [repeats, out, into, info[TCP_INFO_RECEIVED]];
            let earlier = std::mem::replace(&mut self.counts, counts);
            let [mut repeats, out, into, received_bytes] =
                std::array::from_fn(|at| counts[at].wrapping_sub(earlier[at]) as usize);
            self.kernels_bytes += (received_bytes + (out + into) * TCP_HEADER_BYTES) as u64;
            // Nothing can be asked of a closed socket, so what is then unacknowledged counts as sent again.
            if step == Step::Closes {
                repeats += unacknowledged as usize;
            }
            (self.meter).add(repeats * (segment_bytes as usize + TCP_HEADER_BYTES));
        }
        self.meter.add((self.bytes() - before) as usize);
    }

    fn bytes(&self) -> u64 {
        self.reckoned_bytes.max(self.kernels_bytes)
    }
}

/// Every second segment is acknowledged.
fn with_packets(bytes: usize) -> usize {
    bytes + bytes.div_ceil(SEGMENT_BYTES) * TCP_HEADER_BYTES * 3 / 2
}

/// A count of bytes, which its clones share. As a [`Transport`] it makes direct connections, and counts them.
#[derive(Clone, Debug, Default)]
pub struct Meter(Arc<AtomicU64>);

impl Meter {
    /// What has been counted since the last call.
    pub fn take_bytes(&self) -> u64 {
        self.0.swap(0, Relaxed)
    }

    /// Counts the opening and closing of one connection.
    pub(crate) fn count_connection(&self) {
        self.add(HANDSHAKE_PACKETS * TCP_HEADER_BYTES);
    }

    /// Counts one read or write of a connection.
    pub(crate) fn count_stream(&self, bytes: usize) {
        self.add(with_packets(bytes));
    }

    /// Counts the datagrams that a full socket has dropped, beyond the `counted` ones. The kernel doesn't say how long they
    /// were, and any guess would let a stranger spend more than it sends, so only their headers count.
    pub(crate) fn count_drops(&self, socket: &impl AsFd, counted: &AtomicU32) {
        if let Ok([.., drops]) = getsockopt(socket, MemoryInfo) {
            let new = drops.wrapping_sub(counted.swap(drops, Relaxed));
            self.add((new as usize).saturating_mul(UDP_HEADER_BYTES));
        }
    }

    /// Counts datagrams that lie end to end.
    pub(crate) fn count_datagrams(&self, bytes: usize) {
        self.add(bytes + bytes.div_ceil(DATAGRAM_BYTES).max(1) * UDP_HEADER_BYTES);
    }

    fn add(&self, bytes: usize) {
        self.0.fetch_add(bytes as u64, Relaxed);
    }

    fn count_opened<'a>(&'a self, connecting: Connecting<'a>) -> Connecting<'a> {
        self.count_connection();
        Box::pin(async {
            let (stream, meter) = (connecting.await?, self.clone());
            Ok(Box::new(Metered { stream, meter }) as _)
        })
    }
}

impl Transport for Meter {
    fn prepare<'a>(&'a self, server: &'a Endpoint) -> Preparing<'a> {
        Tcp.prepare(server)
    }

    fn connect<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a> {
        self.count_opened(Tcp.connect(server))
    }

    fn connect_as<'a>(&'a self, own: IpAddr, server: &'a Endpoint) -> Connecting<'a> {
        self.count_opened(Tcp.connect_as(own, server))
    }
}

struct Metered {
    stream: Box<dyn Stream>,
    meter: Meter,
}

impl AsyncRead for Metered {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        self.meter.count_stream(buffer.filled().len() - before);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Metered {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let written = ready!(Pin::new(&mut self.stream).poll_write(context, bytes))?;
        self.meter.count_stream(written);
        Poll::Ready(Ok(written))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
