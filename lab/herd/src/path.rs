//! How a simulated client, or any other part of the lab, reaches servers.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use lanternway_format::PublicKey;
use lanternway_net::seal::{Agreement, SealError};
use lanternway_net::{Binding, Connecting, Endpoint, Opening, Tcp, Transport};

use crate::{link, sim};

/// What carries a run's packets.
#[derive(Clone, Debug)]
pub enum Medium {
    /// The host's own network, from whichever address it has.
    Direct,
    /// The kernel's sockets, through a [`Link`](crate::link::Link) on this machine.
    Shaped,
    /// A network in virtual time.
    Simulated(Arc<sim::Network>),
}

/// One party's sockets.
#[derive(Clone)]
pub(crate) struct Path {
    medium: Medium,
    from: Option<Ipv4Addr>,
    /// Key agreements that were made before the wave, and how many this client has taken.
    prepared: Option<(Arc<Agreements>, Arc<AtomicU32>)>,
}

/// Unused key agreements, by the server's key.
pub(crate) type Agreements = Mutex<HashMap<PublicKey, Vec<Agreement>>>;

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
            prepared: None,
        }
    }

    pub(crate) fn is_simulated(&self) -> bool {
        matches!(self, Self::Simulated(_))
    }
}

impl Path {
    /// Takes its key agreements from `prepared`, for as long as there are any.
    pub fn with_prepared(self, prepared: Arc<Agreements>) -> Self {
        let prepared = Some((prepared, Arc::default()));
        Self { prepared, ..self }
    }

    /// How many prepared key agreements it has used.
    pub fn agreements_taken(&self) -> u32 {
        (self.prepared.as_ref()).map_or(0, |(_, taken)| taken.load(Relaxed))
    }

    fn own(&self) -> Option<IpAddr> {
        self.from.map(IpAddr::from)
    }

    fn simulated_ends(&self, server: &Endpoint) -> io::Result<(Ipv4Addr, SocketAddrV4)> {
        let server = server.socket_addr().and_then(sim::ipv4);
        let from = self.from.unwrap_or(Ipv4Addr::LOCALHOST);
        Ok((from, server.ok_or(io::ErrorKind::NetworkUnreachable)?))
    }
}

impl Transport for Path {
    fn connect<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a> {
        match (&self.medium, server.socket_addr()) {
            (Medium::Simulated(network), _) => Box::pin(async {
                let (from, to) = self.simulated_ends(server)?;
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
            let Medium::Simulated(network) = &self.medium else {
                return Ok(Box::new(self.datagram_socket(server).await?) as _);
            };
            let (from, to) = self.simulated_ends(server)?;
            let port = network.bind(SocketAddrV4::new(from, 0));
            Ok(Box::new(port.connected_to(SocketAddr::V4(to))) as _)
        })
    }

    fn agree(&self, server: &PublicKey) -> Result<Agreement, SealError> {
        if let Medium::Simulated(network) = &self.medium {
            return Ok(network.agree(server));
        }
        let prepared = self.prepared.as_ref().and_then(|(prepared, taken)| {
            let mut prepared = prepared.lock().expect("no holder panics");
            let agreement = prepared.get_mut(server)?.pop()?;
            taken.fetch_add(1, Relaxed);
            Some(agreement)
        });
        prepared.map_or_else(|| Agreement::new(server), Ok)
    }
}
