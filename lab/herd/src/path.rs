//! How a simulated client, or any other part of the lab, reaches servers.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use lanternway_format::PublicKey;
use lanternway_net::seal::{Agreement, Repeats, SealError};
use lanternway_net::{Binding, Connecting, Endpoint, Opening, Stream, Tcp, Transport};

use crate::{Speed, link, sim};

/// NAT64's well-known prefix (RFC 6052).
const NAT64_PREFIX: [u8; 12] = [0, 0x64, 0xff, 0x9b, 0, 0, 0, 0, 0, 0, 0, 0];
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
    /// A light client's shared questions, and how many of them it has asked.
    light: Option<(Arc<Repeats>, Arc<AtomicU32>)>,
    answers_handshakes: bool,
    only_ipv6: bool,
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
            only_ipv6: false,
        }
    }

    pub(crate) fn is_simulated(&self) -> bool {
        matches!(self, Self::Simulated(_))
    }
}

impl Path {
    /// The path of a light client, which takes its questions from `repeats`.
    pub fn light(self, repeats: Arc<Repeats>) -> Self {
        let light = Some((repeats, Arc::default()));
        Self { light, ..self }
    }

    /// With what `line` does at the client's end. The [`link`] does the rest.
    pub fn on(self, line: Option<&Speed>) -> Self {
        Self {
            answers_handshakes: line.is_some_and(|it| it.answers_handshakes),
            only_ipv6: line.is_some_and(|it| it.only_ipv6),
            ..self
        }
    }

    /// How many key agreements a real client would have made in its place.
    pub fn agreements_skipped(&self) -> u32 {
        (self.light.as_ref()).map_or(0, |(_, asked)| asked.load(Relaxed))
    }

    fn own(&self) -> Option<IpAddr> {
        self.from.map(IpAddr::from)
    }

    /// Where packets for `server` end up, unless it is a name.
    fn address(&self, server: &Endpoint) -> io::Result<Option<SocketAddr>> {
        let Some(address) = server.socket_addr().filter(|_| self.only_ipv6) else {
            return Ok(server.socket_addr());
        };
        match address.ip() {
            IpAddr::V6(ip) if ip.octets().starts_with(&NAT64_PREFIX) => {
                let ip = Ipv4Addr::from_bits(ip.to_bits() as u32);
                Ok(Some((ip, address.port()).into()))
            }
            _ => Err(io::ErrorKind::NetworkUnreachable.into()),
        }
    }

    async fn connect_through(&self, server: &Endpoint) -> io::Result<Box<dyn Stream>> {
        match (&self.medium, self.address(server)?) {
            (Medium::Simulated(network), _) => {
                let (from, to) = self.ipv4_ends(server)?;
                Ok(Box::new(network.connect(from, to).await?))
            }
            (_, Some(address)) => Tcp::connect_from(self.own(), address).await,
            (_, None) => Tcp.connect(server).await,
        }
    }

    fn ipv4_ends(&self, server: &Endpoint) -> io::Result<(Ipv4Addr, SocketAddrV4)> {
        let server = self.address(server)?.and_then(sim::ipv4);
        let from = self.from.unwrap_or(Ipv4Addr::LOCALHOST);
        Ok((from, server.ok_or(io::ErrorKind::NetworkUnreachable)?))
    }
}

impl Transport for Path {
    fn connect<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a> {
        if !self.answers_handshakes {
            return Box::pin(self.connect_through(server));
        }
        let (near, mut proxy) = tokio::io::duplex(PROXY_BYTES);
        let (path, server) = (self.clone(), server.clone());
        tokio::spawn(async move {
            tokio::io::copy_bidirectional(&mut proxy, &mut path.connect_through(&server).await?)
                .await
        });
        Box::pin(async { Ok(Box::new(near) as _) })
    }

    fn carries_datagrams(&self) -> bool {
        true
    }

    fn datagram_socket<'a>(&'a self, server: &'a Endpoint) -> Binding<'a> {
        Box::pin(async {
            match self.address(server)? {
                Some(address) => Tcp::datagram_socket_from(self.own(), address).await,
                None => Tcp.datagram_socket(server).await,
            }
        })
    }

    fn datagrams<'a>(&'a self, server: &'a Endpoint) -> Opening<'a> {
        Box::pin(async {
            Ok(match &self.medium {
                Medium::Simulated(network) => {
                    let (from, to) = self.ipv4_ends(server)?;
                    let port = network.bind(SocketAddrV4::new(from, 0));
                    Box::new(port.connected_to(SocketAddr::V4(to))) as _
                }
                Medium::Shaped(trunk) if self.light.is_some() => {
                    let (from, to) = self.ipv4_ends(server)?;
                    Box::new(trunk.open(from, to)) as _
                }
                _ => Box::new(self.datagram_socket(server).await?) as _,
            })
        })
    }

    fn agree(&self, server: &PublicKey) -> Result<Agreement, SealError> {
        if let Medium::Simulated(network) = &self.medium {
            return Ok(network.agree(server));
        }
        let Some((repeats, asked)) = &self.light else {
            return Agreement::new(server);
        };
        asked.fetch_add(1, Relaxed);
        repeats.clone().dangerously_agree(*server)
    }
}
