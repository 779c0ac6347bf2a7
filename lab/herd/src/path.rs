//! A simulated client's sockets.

use std::net::IpAddr;

use lanternway_net::{Binding, Connecting, Endpoint, Tcp, Transport};

use crate::link;

/// How one client reaches servers: over the [`link`] from its own address, or directly.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Path(Option<IpAddr>);

impl Path {
    pub fn new(number: u64, shaped: bool) -> Self {
        Self(shaped.then(|| link::client_address(number).into()))
    }
}

impl Transport for Path {
    fn connect<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a> {
        match server.socket_addr() {
            Some(address) => Box::pin(Tcp::connect_from(self.0, address)),
            None => Tcp.connect(server),
        }
    }

    fn carries_datagrams(&self) -> bool {
        true
    }

    fn datagram_socket<'a>(&'a self, server: &'a Endpoint) -> Binding<'a> {
        match server.socket_addr() {
            Some(address) => Box::pin(Tcp::datagram_socket_from(self.0, address)),
            None => Tcp.datagram_socket(server),
        }
    }
}
