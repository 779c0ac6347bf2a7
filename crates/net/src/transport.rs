//! How connections are opened: directly, or by the caller's own means.

use std::future::Future;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::pin::Pin;
use std::time::Duration;

use lanternway_format::PublicKey;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpSocket, UdpSocket};

use crate::seal::{Agreement, SealError};
use crate::{Endpoint, race};

/// What each of a name's addresses gets before the next is tried too.
const HEAD_START: Duration = Duration::from_millis(200);
/// What a connection from a chosen address gets before any other will do. Few round trips are longer.
const OWN_HEAD_START: Duration = Duration::from_millis(500);
/// Bounds the sockets that one name can take.
const MAX_ADDRESSES: usize = 8;

/// Opens byte streams to servers. Implement it to refresh over the anonymity network itself.
///
/// The client opens one stream for each request, and drops the future or the stream to give up.
pub trait Transport: Send + Sync {
    /// Connects to `server`. An error of the kind [`NotConnected`](io::ErrorKind::NotConnected)
    /// says that the transport itself is down, and nothing about the server.
    fn connect<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a>;

    /// As [`connect`](Self::connect), but from the address `own` if that is this host's and leads to the server.
    /// By default it is ignored.
    fn connect_as<'a>(&'a self, _own: IpAddr, server: &'a Endpoint) -> Connecting<'a> {
        self.connect(server)
    }

    /// Whether datagrams may go straight to servers. By default they may not, so that nothing
    /// leaves by another way than a proxy or a circuit.
    ///
    /// Datagrams save a round trip. In three runs of a herd, the wait for a delta at p99 was 0.53
    /// to 0.67 s with them, and 0.80 to 0.84 s without. Turn them on in a transport that connects
    /// directly, as [`Tcp`] does. See journal/datagrams-or-streams.md.
    fn carries_datagrams(&self) -> bool {
        false
    }

    /// A new UDP socket, connected to `server`. It is asked for only if datagrams are carried.
    fn datagram_socket<'a>(&'a self, _server: &'a Endpoint) -> Binding<'a> {
        Box::pin(async { Err(io::ErrorKind::Unsupported.into()) })
    }

    /// A new way to exchange datagrams with `server`: by default, the socket above.
    fn datagrams<'a>(&'a self, server: &'a Endpoint) -> Opening<'a> {
        Box::pin(async { Ok(Box::new(self.datagram_socket(server).await?) as _) })
    }

    /// A new key agreement for one question to the server with this key. A load generator, whose
    /// thousands of clients share a core, hands out those that it made beforehand.
    fn agree(&self, server: &PublicKey) -> Result<Agreement, SealError> {
        Agreement::new(server)
    }
}

/// Datagrams to and from one server: a connected UDP socket, or what a simulation puts in its place.
pub trait Datagrams: Send + Sync {
    /// Sends one datagram.
    fn send<'a>(&'a self, datagram: &'a [u8]) -> Moving<'a>;

    /// Reads one datagram. Cancelling this loses none.
    fn recv<'a>(&'a self, buffer: &'a mut [u8]) -> Moving<'a>;
}

impl Datagrams for UdpSocket {
    fn send<'a>(&'a self, datagram: &'a [u8]) -> Moving<'a> {
        Box::pin(UdpSocket::send(self, datagram))
    }

    fn recv<'a>(&'a self, buffer: &'a mut [u8]) -> Moving<'a> {
        Box::pin(UdpSocket::recv(self, buffer))
    }
}

/// A datagram being sent or read. It ends with the datagram's length.
pub type Moving<'a> = Pin<Box<dyn Future<Output = io::Result<usize>> + Send + 'a>>;

/// [`Datagrams`] being opened by a [`Transport`].
pub type Opening<'a> = Pin<Box<dyn Future<Output = io::Result<Box<dyn Datagrams>>> + Send + 'a>>;

/// A UDP socket being made by a [`Transport`].
pub type Binding<'a> = Pin<Box<dyn Future<Output = io::Result<UdpSocket>> + Send + 'a>>;

/// A connection being opened by a [`Transport`].
pub type Connecting<'a> = Pin<Box<dyn Future<Output = io::Result<Box<dyn Stream>>> + Send + 'a>>;

/// A two-way byte stream. Every type with the listed traits is one.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// Direct TCP connections and datagrams, with names resolved by the system.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tcp;

impl Tcp {
    /// Connects to `server`, from the address `own` if one is given.
    pub async fn connect_from(
        own: Option<IpAddr>,
        server: SocketAddr,
    ) -> io::Result<Box<dyn Stream>> {
        let socket = match server {
            SocketAddr::V4(_) => TcpSocket::new_v4()?,
            SocketAddr::V6(_) => TcpSocket::new_v6()?,
        };
        if let Some(own) = own {
            socket.bind(SocketAddr::new(own, 0))?;
        }
        socket.set_nodelay(true)?;
        // The handshake's last packet then carries the request, so a cache is woken once for both.
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&socket).set_tcp_quickack(false)?;
        Ok(Box::new(socket.connect(server).await?))
    }

    /// A UDP socket connected to `server`, from the address `own` if one is given.
    pub async fn datagram_socket_from(
        own: Option<IpAddr>,
        server: SocketAddr,
    ) -> io::Result<UdpSocket> {
        let any = match server {
            SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        };
        let socket = UdpSocket::bind(SocketAddr::new(own.unwrap_or(any), 0)).await?;
        socket.connect(server).await?;
        Ok(socket)
    }
}

impl Transport for Tcp {
    fn connect<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a> {
        Box::pin(async {
            let addresses = resolve(server).await?.into_iter();
            let attempts = addresses.map(|address| Self::connect_from(None, address));
            race::first(attempts, HEAD_START).await
        })
    }

    fn connect_as<'a>(&'a self, own: IpAddr, server: &'a Endpoint) -> Connecting<'a> {
        Box::pin(async move {
            let addresses = resolve(server).await?;
            let bound = addresses.iter().filter(|it| it.is_ipv4() == own.is_ipv4());
            let bound = bound.map(|address| Self::connect_from(Some(own), *address));
            // Behind NAT the address isn't this host's, and on some hosts it has no route out.
            let attempts = [
                Box::pin(race::first(Vec::from_iter(bound), HEAD_START)) as Connecting<'_>,
                self.connect(server),
            ];
            race::first(attempts, OWN_HEAD_START).await
        })
    }

    fn carries_datagrams(&self) -> bool {
        true
    }

    /// One socket has one address, which may be dead. [`datagrams`](Self::datagrams) tries them all.
    fn datagram_socket<'a>(&'a self, server: &'a Endpoint) -> Binding<'a> {
        Box::pin(async {
            let addresses = resolve(server).await?.into_iter();
            let attempts = addresses.map(|address| Self::datagram_socket_from(None, address));
            race::first(attempts, HEAD_START).await
        })
    }

    fn datagrams<'a>(&'a self, server: &'a Endpoint) -> Opening<'a> {
        Box::pin(async {
            let mut sockets = Vec::new();
            for address in resolve(server).await? {
                let socket = Self::datagram_socket_from(None, address).await;
                sockets.push(socket.map(|socket| Box::new(socket) as _));
            }
            race::datagrams(sockets, HEAD_START)
        })
    }
}

/// A transport whose streams [come from this address](Transport::connect_as) where they can.
pub struct SentFrom<'a>(pub Option<IpAddr>, pub &'a dyn Transport);

impl Transport for SentFrom<'_> {
    fn connect<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a> {
        match self.0 {
            Some(own) => self.1.connect_as(own, server),
            None => self.1.connect(server),
        }
    }
}

async fn resolve(server: &Endpoint) -> io::Result<Vec<SocketAddr>> {
    server.addresses().await.map(alternate)
}

/// The system's order, but with IPv4 and IPv6 in turn, since all of one version tend to fail together.
fn alternate(addresses: Vec<SocketAddr>) -> Vec<SocketAddr> {
    let mut counts = [0; 2];
    let mut ranked: Vec<_> = (addresses.into_iter())
        .map(|address| {
            let count = &mut counts[usize::from(address.is_ipv6())];
            *count += 1;
            (*count, address)
        })
        .collect();
    ranked.sort_by_key(|(rank, _)| *rank);
    let ranked = ranked.into_iter().take(MAX_ADDRESSES);
    ranked.map(|(_, address)| address).collect()
}

#[test]
fn the_second_address_tried_is_of_the_other_version() {
    let parse = |all: [&str; 3]| all.map(|each| each.parse().unwrap()).to_vec();
    let found = parse(["[::1]:1", "[::2]:1", "127.0.0.1:1"]);
    assert_eq!(
        alternate(found),
        parse(["[::1]:1", "127.0.0.1:1", "[::2]:1"])
    );
}
