//! Counts traffic as a provider would: both ways, with packets' headers.
//!
//! The kernel doesn't tell a process what it has put on the wire, so this is reckoned from each read and
//! write, and from the segments that TCP has sent again. See journal/design/a-monthly-cap.md for how near it comes.

use std::io;
use std::net::IpAddr;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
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
    /// The start of `struct tcp_info`, which every Linux has.
    TcpInfo,
    GetOnly,
    libc::IPPROTO_TCP,
    libc::TCP_INFO,
    [u32; 26]
);
/// The places in it of `tcpi_snd_mss`, `tcpi_unacked` and `tcpi_total_retrans`.
const TCP_INFO_FIELDS: [usize; 3] = [4, 6, 25];

/// How many of one connection's repeated segments have been counted.
#[derive(Default)]
pub(crate) struct Repeats(u32);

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

    /// Counts one read or write of a connection. Every second segment is acknowledged.
    pub(crate) fn count_stream(&self, bytes: usize) {
        self.add(bytes + bytes.div_ceil(SEGMENT_BYTES) * TCP_HEADER_BYTES * 3 / 2);
    }

    /// Counts what TCP has sent again since the last call, each segment as a full one. Nothing can be asked of
    /// a socket once it `closes`, so what is then unacknowledged counts as sent again too.
    pub(crate) fn count_repeats(&self, socket: &impl AsFd, counted: &mut Repeats, closes: bool) {
        if let Ok(info) = getsockopt(socket, TcpInfo) {
            let [segment_bytes, unacknowledged, repeats] = TCP_INFO_FIELDS.map(|at| info[at]);
            let new = repeats.wrapping_sub(std::mem::replace(&mut counted.0, repeats));
            let segments = new as usize + if closes { unacknowledged as usize } else { 0 };
            self.add(segments * (segment_bytes as usize + TCP_HEADER_BYTES));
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
