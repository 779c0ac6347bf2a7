//! Loopback ports that stay free while their node is down.
//!
//! A node must come back on the port that the network file names. A port that the kernel picks
//! is no good for that, since any outgoing connection may take it meanwhile. So ports come from
//! outside the ephemeral range, and each is claimed by holding an abstract socket named after it,
//! which keeps other test networks away and ends with this process.

use std::collections::hash_map::{Entry, HashMap};
use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::os::linux::net::SocketAddrExt as _;
use std::os::unix::net::{self as unix, UnixDatagram};
use std::sync::LazyLock;

use rand::seq::IndexedRandom;

const EPHEMERAL_RANGE_FILE: &str = "/proc/sys/net/ipv4/ip_local_port_range";
/// Services tend to have their ports below this.
const LOWEST: u16 = 10_000;
/// Enough for the largest test network.
const MIN_CANDIDATES: usize = 2000;
const MAX_TRIES: usize = 1000;

/// The ports claimed so far. Dropping it lets them go.
#[derive(Debug, Default)]
pub struct Ports {
    claims: HashMap<SocketAddr, UnixDatagram>,
}

impl Ports {
    /// Claims a free port on 127.0.0.1.
    pub fn free(&mut self) -> io::Result<SocketAddr> {
        static CANDIDATES: LazyLock<Vec<u16>> = LazyLock::new(|| {
            candidates(&std::fs::read_to_string(EPHEMERAL_RANGE_FILE).unwrap_or_default())
        });
        for &port in CANDIDATES.choose_multiple(&mut rand::rng(), MAX_TRIES) {
            let address = (Ipv4Addr::LOCALHOST, port).into();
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
            format!("{MAX_TRIES} ports were tried"),
        ))
    }

    /// Claims `address`, unless something listens there or another has claimed it.
    pub fn claim(&mut self, address: SocketAddr) -> io::Result<()> {
        let check = || UdpSocket::bind(address).and_then(|_| TcpListener::bind(address).map(drop));
        let Entry::Vacant(unclaimed) = self.claims.entry(address) else {
            return check();
        };
        let name = unix::SocketAddr::from_abstract_name(format!("lanternway {address}"))?;
        let claim = UnixDatagram::bind_addr(&name)?;
        // A claim on a port in use would keep its user from resuming there.
        check()?;
        unclaimed.insert(claim);
        Ok(())
    }
}

/// The ports outside the ephemeral range, given as `LOW HIGH`; all, if that leaves too few.
fn candidates(ephemeral: &str) -> Vec<u16> {
    let bounds: Vec<u16> = ephemeral.split_whitespace().flat_map(str::parse).collect();
    let [low, high] = bounds.try_into().unwrap_or([32_768, u16::MAX]);
    let outside: Vec<u16> = (LOWEST..=u16::MAX)
        .filter(|port| !(low..=high).contains(port))
        .collect();
    if outside.len() < MIN_CANDIDATES {
        (LOWEST..=u16::MAX).collect()
    } else {
        outside
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_port_that_was_in_use_is_left_unclaimed() {
        let address = Ports::default().free().unwrap();
        let (user, mut first) = (UdpSocket::bind(address).unwrap(), Ports::default());
        assert!(first.claim(address).is_err());
        drop(user);
        Ports::default().claim(address).unwrap();
    }

    #[test]
    fn candidates_avoid_the_ephemeral_range_where_it_leaves_room() {
        let around: Vec<u16> = (10_000..16_384).chain(32_768..=65_535).collect();
        assert_eq!(candidates("16384\t32767\n"), around);
        assert_eq!(candidates("1024\t65535\n").len(), 55_536);
        assert_eq!(candidates("").last(), Some(&32_767));
    }
}
