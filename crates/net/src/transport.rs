//! How connections are opened: directly, or by the caller's own means.

use std::future::Future;
use std::io;
use std::net::IpAddr;
use std::pin::Pin;

use lanternway_format::PublicKey;
use tokio::io::{AsyncRead, AsyncWrite};

use crate::Endpoint;
use crate::seal::{Agreement, SealError};

/// Opens byte streams to servers. Implement it to refresh over the anonymity network itself.
///
/// The client opens a stream for each question, or for a server's share of a long update, and drops the future or the stream to give up.
pub trait Transport: Send + Sync {
    /// Connects to `server`. An error of the kind [`NotConnected`](io::ErrorKind::NotConnected)
    /// says that the transport itself is down, and nothing about the server.
    fn connect<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a>;

    /// As [`connect`](Self::connect), but from the address `own` if that is this host's and leads to the server.
    /// By default it is ignored.
    fn connect_as<'a>(&'a self, _own: IpAddr, server: &'a Endpoint) -> Connecting<'a> {
        self.connect(server)
    }

    /// As [`connect`](Self::connect), for a request that is of no use once it is given up. If the stream is dropped
    /// before anything has been read, what was written needn't arrive. By default it is like any other.
    fn connect_tentatively<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a> {
        self.connect(server)
    }

    /// As [`connect`](Self::connect), for a request that the server holds. If the stream is dropped after the machine
    /// has slept, the server needn't learn of that. By default it is like any other.
    fn connect_to_wait<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a> {
        self.connect(server)
    }

    /// Waits for what this host must do before it can connect, such as looking a name up. That time
    /// is not held against the server. By default there is nothing to do.
    fn prepare<'a>(&'a self, _server: &'a Endpoint) -> Preparing<'a> {
        Box::pin(async { Ok(()) })
    }

    /// Whether datagrams may go straight to servers. By default they may not, so that nothing
    /// leaves by another way than a proxy or a circuit.
    ///
    /// Datagrams save a round trip. In three runs of a herd, the wait for a delta at p99 was 0.53
    /// to 0.67 s with them, and 0.80 to 0.84 s without. Turn them on in a transport that connects
    /// directly, as [`Tcp`] does. See journal/design/datagrams-or-streams.md.
    fn carries_datagrams(&self) -> bool {
        false
    }

    /// Whether it makes Tokio's sockets. A client then won't run it on a runtime that lacks I/O.
    #[doc(hidden)]
    fn needs_tokio_io(&self) -> bool {
        false
    }

    /// A new UDP socket, connected to `server`. It is asked for only if datagrams are carried.
    #[cfg(not(target_family = "wasm"))]
    fn datagram_socket<'a>(&'a self, _server: &'a Endpoint) -> Binding<'a> {
        Box::pin(async { Err(io::ErrorKind::Unsupported.into()) })
    }

    /// A new way to exchange datagrams with `server`: by default, the socket above.
    #[cfg(not(target_family = "wasm"))]
    fn datagrams<'a>(&'a self, server: &'a Endpoint) -> Opening<'a> {
        Box::pin(async { Ok(Box::new(self.datagram_socket(server).await?) as _) })
    }

    /// A new way to exchange datagrams with a server. WebAssembly has none by default.
    #[cfg(target_family = "wasm")]
    fn datagrams<'a>(&'a self, _server: &'a Endpoint) -> Opening<'a> {
        Box::pin(async { Err(io::ErrorKind::Unsupported.into()) })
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

/// A datagram being sent or read. It ends with the datagram's length.
pub type Moving<'a> = Pin<Box<dyn Future<Output = io::Result<usize>> + Send + 'a>>;

/// [`Datagrams`] being opened by a [`Transport`].
pub type Opening<'a> = Pin<Box<dyn Future<Output = io::Result<Box<dyn Datagrams>>> + Send + 'a>>;

/// A UDP socket being made by a [`Transport`].
#[cfg(not(target_family = "wasm"))]
pub type Binding<'a> = Pin<Box<dyn Future<Output = io::Result<tokio::net::UdpSocket>> + Send + 'a>>;

/// A [`Transport`] getting ready to connect.
pub type Preparing<'a> = Pin<Box<dyn Future<Output = io::Result<()>> + Send + 'a>>;

/// A connection being opened by a [`Transport`].
pub type Connecting<'a> = Pin<Box<dyn Future<Output = io::Result<Box<dyn Stream>>> + Send + 'a>>;

/// A two-way byte stream. Every type with the listed traits is one.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// A transport whose streams [come from this address](Transport::connect_as) where they can.
pub struct SentFrom<'a>(pub Option<IpAddr>, pub &'a dyn Transport);

impl Transport for SentFrom<'_> {
    fn prepare<'a>(&'a self, server: &'a Endpoint) -> Preparing<'a> {
        self.1.prepare(server)
    }

    fn connect<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a> {
        match self.0 {
            Some(own) => self.1.connect_as(own, server),
            None => self.1.connect(server),
        }
    }
}
