//! How connections are opened: directly, or by the caller's own means.

use std::future::Future;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::pin::Pin;

use lanternway_format::PublicKey;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpSocket, UdpSocket, lookup_host};

use crate::seal::{Agreement, SealError};
use crate::{Endpoint, Host};

/// Opens byte streams to servers. Implement it to refresh over the anonymity network itself.
///
/// The client opens one stream for each request, and drops the future or the stream to give up.
pub trait Transport: Send + Sync {
    /// Connects to `server`. An error of the kind [`NotConnected`](io::ErrorKind::NotConnected)
    /// says that the transport itself is down, and nothing about the server.
    fn connect<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a>;

    /// Whether datagrams may go straight to servers. By default they may not, so that nothing
    /// leaves by another way than a proxy or a circuit.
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
        Box::pin(at_any_address(server, |address| {
            Self::connect_from(None, address)
        }))
    }

    fn carries_datagrams(&self) -> bool {
        true
    }

    fn datagram_socket<'a>(&'a self, server: &'a Endpoint) -> Binding<'a> {
        Box::pin(at_any_address(server, |address| {
            Self::datagram_socket_from(None, address)
        }))
    }
}

/// Tries each of the server's addresses in turn.
async fn at_any_address<T, F: Future<Output = io::Result<T>>>(
    server: &Endpoint,
    open: impl Fn(SocketAddr) -> F,
) -> io::Result<T> {
    let addresses = match &server.host {
        Host::Ip(ip) => vec![SocketAddr::new(*ip, server.port)],
        Host::Name(name) => lookup_host((&**name, server.port)).await?.collect(),
    };
    let mut result = Err(io::ErrorKind::NotFound.into());
    for address in addresses {
        result = open(address).await;
        if result.is_ok() {
            break;
        }
    }
    result
}
