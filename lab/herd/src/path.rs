//! How a simulated client, or any other part of the lab, reaches servers.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use lanternway_format::PublicKey;
use lanternway_net::seal::{Agreement, Repeats, SealError};
use lanternway_net::{Binding, Connecting, Endpoint, Opening, Tcp, Transport};

use crate::{link, sim};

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

    /// How many key agreements a real client would have made in its place.
    pub fn agreements_skipped(&self) -> u32 {
        (self.light.as_ref()).map_or(0, |(_, asked)| asked.load(Relaxed))
    }

    fn own(&self) -> Option<IpAddr> {
        self.from.map(IpAddr::from)
    }

    fn ipv4_ends(&self, server: &Endpoint) -> io::Result<(Ipv4Addr, SocketAddrV4)> {
        let server = server.socket_addr().and_then(sim::ipv4);
        let from = self.from.unwrap_or(Ipv4Addr::LOCALHOST);
        Ok((from, server.ok_or(io::ErrorKind::NetworkUnreachable)?))
    }
}

impl Transport for Path {
    fn connect<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a> {
        match (&self.medium, server.socket_addr()) {
            (Medium::Simulated(network), _) => Box::pin(async {
                let (from, to) = self.ipv4_ends(server)?;
                Ok(Box::new(network.connect(from, to).await?) as _)
            }),
            (_, Some(address)) => Box::pin(Tcp::connect_from(self.own(), address)),
            (_, None) => Tcp.connect(server),
        }
    }

    fn carries_datagrams(&self) -> bool {
        true
    }

    fn datagram_socket<'a>(&'a self, server: &'a Endpoint) -> Binding<'a> {
        match server.socket_addr() {
            Some(address) => Box::pin(Tcp::datagram_socket_from(self.own(), address)),
            None => Tcp.datagram_socket(server),
        }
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
