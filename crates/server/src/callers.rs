//! Whether others come to the addresses that a server can't reach from its own machine.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

/// It keeps no caller's address, and costs a server that reaches itself nothing.
#[derive(Default)]
pub(crate) struct Callers {
    is_awaited: AtomicBool,
    /// Each with whether anybody has come by it.
    lost: Mutex<Vec<(IpAddr, bool)>>,
}

impl Callers {
    /// Notes a client or another server.
    pub(crate) fn note(&self, from: IpAddr) {
        if !self.is_awaited.load(Ordering::Relaxed) {
            return;
        }
        // No request waits for this, since any later one shows as much.
        let Ok(mut lost) = self.lost.try_lock() else {
            return;
        };
        let from = from.to_canonical();
        for (address, has_caller) in lost.iter_mut().filter(|(_, has_caller)| !has_caller) {
            // One with the server's own public address is behind the same router.
            *has_caller =
                address.is_ipv4() == from.is_ipv4() && *address != from && !is_this_machines(from);
        }
        let is_awaited = lost.iter().any(|(_, has_caller)| !has_caller);
        self.is_awaited.store(is_awaited, Ordering::Relaxed);
    }

    /// Looks out for callers of these addresses from now on. Returns those of the last set that have had one.
    pub(crate) fn look_out(&self, lost: impl Iterator<Item = IpAddr>) -> Vec<IpAddr> {
        let mut last = self.lost.lock().expect("no panic under the lock");
        let called = Vec::from_iter(last.drain(..).filter_map(|(it, has)| has.then_some(it)));
        last.extend(lost.map(|it| (it, false)));
        self.is_awaited.store(!last.is_empty(), Ordering::Relaxed);
        called
    }
}

/// The system would send to such an address from itself. Asking it sends nothing.
fn is_this_machines(address: IpAddr) -> bool {
    let any = match address {
        IpAddr::V4(_) => IpAddr::from(Ipv4Addr::UNSPECIFIED),
        IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    };
    let source = || {
        let socket = UdpSocket::bind(SocketAddr::new(any, 0))?;
        socket.connect((address, 1))?;
        socket.local_addr()
    };
    address.is_loopback() || source().is_ok_and(|it| it.ip() == address)
}
