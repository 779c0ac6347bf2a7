//! Loopback ports that stay free while their node is down.
//!
//! A node must come back on the port that the network file names. A port that the kernel picks
//! is no good for that, since any outgoing connection may take it meanwhile. So ports come from
//! below the ephemeral range, and each is claimed by holding the UDP port of the same number,
//! which keeps other test networks away and ends with this process.

use std::collections::hash_map::{Entry, HashMap};
use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;

use rand::Rng;

/// Linux's ephemeral ports start at 32768, and other systems' at 49152.
const RANGE: Range<u16> = 10_000..32_768;
const MAX_TRIES: usize = 1000;

/// The ports claimed so far. Dropping it lets them go.
#[derive(Debug, Default)]
pub struct Ports {
    claims: HashMap<SocketAddr, UdpSocket>,
}

impl Ports {
    /// Claims a free port on 127.0.0.1.
    pub fn free(&mut self) -> io::Result<SocketAddr> {
        for _ in 0..MAX_TRIES {
            let address = (Ipv4Addr::LOCALHOST, rand::rng().random_range(RANGE)).into();
            if self.claims.contains_key(&address) {
                continue;
            }
            match self.claim(address) {
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
                result => return result.map(|()| address),
            }
        }
        Err(io::Error::new(
            io::ErrorKind::AddrInUse,
            format!("no port in {RANGE:?} is free"),
        ))
    }

    /// Claims `address`, unless something listens there or another has claimed it.
    pub fn claim(&mut self, address: SocketAddr) -> io::Result<()> {
        if let Entry::Vacant(unclaimed) = self.claims.entry(address) {
            unclaimed.insert(UdpSocket::bind(address)?);
        }
        TcpListener::bind(address).map(drop)
    }
}
