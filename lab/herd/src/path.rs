//! How a simulated client, or any other part of the lab, reaches servers.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4};
use std::sync::Arc;
use std::time::Duration;

use lanternway_format::PublicKey;
use lanternway_net::seal::{Agreement, SealError};
use lanternway_net::{Connecting, Datagrams, Endpoint, Nat64, Opening, Stream, Tcp, Transport};

use crate::clients::PathShape;
use crate::own_line::{Blocked, OwnLine};
use crate::questions::Turns;
use crate::{link, sim};

/// What a name server behind NAT64 gives for `ipv4only.arpa`, under the well-known prefix.
const KNOWN_ADDRESS: Ipv6Addr = Ipv6Addr::new(0x64, 0xff9b, 0, 0, 0, 0, 0xc000, 0xaa);
/// What a proxy at the client's end holds, each way.
const PROXY_BYTES: usize = 64 * 1024;

/// What carries a run's packets.
#[derive(Clone, Debug)]
pub enum Medium {
    /// The host's own network, from whichever address it has.
    Direct,
    /// A [`Link`](crate::link::Link) on this machine: by this trunk for light clients' datagrams, and
    /// by the kernel's sockets for all else.
    Shaped(Arc<link::Trunk>),
    /// A network in virtual time.
    Simulated(Arc<sim::Network>),
}

/// One party's sockets.
#[derive(Clone)]
pub(crate) struct Path {
    medium: Medium,
    from: Option<Ipv4Addr>,
    /// A light client's shared questions.
    light: Option<Arc<Turns>>,
    answers_handshakes: bool,
    /// If it has only IPv6: what it knows of the translator, and how long its name server takes.
    only_ipv6: Option<(Arc<Nat64>, Duration)>,
    /// What the link would do, if there were one.
    own_line: Option<Arc<OwnLine>>,
    blocks_datagrams: bool,
}

impl Medium {
    /// The path of client `number`.
    pub(crate) fn client(&self, number: u64) -> Path {
        let has_addresses = !matches!(self, Self::Direct);
        self.from(has_addresses.then(|| link::client_address(number)))
    }

    /// A path from this address, or from any. Only those of clients are shaped.
    pub(crate) fn from(&self, from: Option<Ipv4Addr>) -> Path {
        Path {
            medium: self.clone(),
            from,
            light: None,
            answers_handshakes: false,
            only_ipv6: None,
            own_line: None,
            blocks_datagrams: false,
        }
    }

    pub(crate) fn is_simulated(&self) -> bool {
        matches!(self, Self::Simulated(_))
    }
}

impl Path {
    /// The path of a light client, which takes its questions from `turns`.
    pub fn light(self, turns: Turns) -> Self {
        let light = Some(turns.into());
        Self { light, ..self }
    }

    /// With what `shape` does at the client's end. The [`link`] does the rest.
    pub fn on(self, shape: &PathShape) -> Self {
        let (line, round_trip) = (shape.speed, shape.round_trip);
        let lacks_link = matches!(self.medium, Medium::Direct);
        Self {
            own_line: (line.filter(|_| lacks_link)).map(|it| OwnLine::new(it.downlink)),
            blocks_datagrams: lacks_link && shape.blocks_datagrams,
            answers_handshakes: line.is_some_and(|it| it.answers_handshakes),
            only_ipv6: (line.filter(|it| it.only_ipv6)).map(|_| (Arc::default(), round_trip)),
            ..self
        }
    }

    /// How many key agreements a real client would have made in its place.
    pub fn agreements_skipped(&self) -> u32 {
        (self.light.as_ref()).map_or(0, |it| it.count())
    }

    fn own(&self) -> Option<IpAddr> {
        self.from.map(IpAddr::from)
    }

    /// Makes `attempt` at where packets for `server` end up, by the product's way through a translator.
    async fn reach<T, A>(&self, server: &Endpoint, attempt: impl Fn(Endpoint) -> A) -> io::Result<T>
    where
        A: Future<Output = io::Result<T>>,
    {
        let (Some((nat64, lookup)), Some(address)) = (&self.only_ipv6, server.socket_addr()) else {
            return attempt(server.clone()).await;
        };
        let look_up = |_| async {
            tokio::time::sleep(*lookup).await;
            Ok(vec![(KNOWN_ADDRESS, 0).into()])
        };
        let translate = |to: SocketAddr| match to.ip() {
            IpAddr::V6(ip) if ip.segments()[..6] == KNOWN_ADDRESS.segments()[..6] => {
                let ip = Ipv4Addr::from_bits(ip.to_bits() as u32);
                Ok(attempt(SocketAddr::from((ip, to.port())).into()))
            }
            _ => Err(io::Error::from(io::ErrorKind::NetworkUnreachable)),
        };
        (nat64.reach(address, look_up, |to| {
            let attempt = translate(to);
            async { attempt?.await }
        }))
        .await
    }

    async fn connect_through(
        &self,
        server: &Endpoint,
        is_tentative: bool,
    ) -> io::Result<Box<dyn Stream>> {
        let stream = self
            .reach(server, |it| self.connect_to(it, is_tentative))
            .await?;
        Ok(match self.own_line.clone() {
            Some(line) => line.stream(stream),
            None => stream,
        })
    }

    async fn datagrams_through(&self, server: &Endpoint) -> io::Result<Box<dyn Datagrams>> {
        if self.blocks_datagrams {
            return Ok(Box::new(Blocked));
        }
        let socket = self.reach(server, |it| self.datagrams_to(it)).await?;
        Ok(match self.own_line.clone() {
            Some(line) => line.datagrams(socket),
            None => socket,
        })
    }

    async fn connect_to(
        &self,
        server: Endpoint,
        is_tentative: bool,
    ) -> io::Result<Box<dyn Stream>> {
        match (&self.medium, server.socket_addr()) {
            (Medium::Simulated(network), _) => {
                let (from, to) = self.ipv4_ends(&server)?;
                let mut stream = network.connect(from, to).await?;
                stream.is_tentative = is_tentative;
                Ok(Box::new(stream))
            }
            (_, Some(address)) if is_tentative => {
                Tcp::connect_tentatively_from(self.own(), address).await
            }
            (_, Some(address)) => Tcp::connect_from(self.own(), address).await,
            (_, None) => Tcp.connect(&server).await,
        }
    }

    async fn datagrams_to(&self, server: Endpoint) -> io::Result<Box<dyn Datagrams>> {
        Ok(match (&self.medium, server.socket_addr()) {
            (Medium::Simulated(network), _) => {
                let (from, to) = self.ipv4_ends(&server)?;
                let port = network.bind(SocketAddrV4::new(from, 0));
                Box::new(port.connected_to(SocketAddr::V4(to)))
            }
            (Medium::Shaped(trunk), _) if self.light.is_some() => {
                let (from, to) = self.ipv4_ends(&server)?;
                Box::new(trunk.open(from, to))
            }
            (_, Some(address)) => Box::new(Tcp::datagram_socket_from(self.own(), address).await?),
            (_, None) => Box::new(Tcp.datagram_socket(&server).await?),
        })
    }

    fn ipv4_ends(&self, server: &Endpoint) -> io::Result<(Ipv4Addr, SocketAddrV4)> {
        let server = server.socket_addr().and_then(sim::ipv4);
        let from = self.from.unwrap_or(Ipv4Addr::LOCALHOST);
        Ok((from, server.ok_or(io::ErrorKind::NetworkUnreachable)?))
    }
}

impl Transport for Path {
    fn connect<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a> {
        if !self.answers_handshakes {
            return Box::pin(self.connect_through(server, false));
        }
        let (near, mut proxy) = tokio::io::duplex(PROXY_BYTES);
        let (path, server) = (self.clone(), server.clone());
        tokio::spawn(async move {
            tokio::io::copy_bidirectional(
                &mut proxy,
                &mut path.connect_through(&server, false).await?,
            )
            .await
        });
        Box::pin(async { Ok(Box::new(near) as _) })
    }

    fn connect_tentatively<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a> {
        match self.answers_handshakes {
            true => self.connect(server),
            false => Box::pin(self.connect_through(server, true)),
        }
    }

    fn carries_datagrams(&self) -> bool {
        true
    }

    fn datagrams<'a>(&'a self, server: &'a Endpoint) -> Opening<'a> {
        Box::pin(self.datagrams_through(server))
    }

    fn agree(&self, server: &PublicKey) -> Result<Agreement, SealError> {
        if let Medium::Simulated(network) = &self.medium {
            return Ok(network.agree(server));
        }
        match &self.light {
            Some(turns) => turns.agree(server),
            None => Agreement::new(server),
        }
    }
}
