//! A mobile network's address translation, by which clients share an address but no link.

use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::ops::RangeInclusive;

const PORTS: RangeInclusive<u16> = 1024..=u16::MAX;

/// Each table's key has the server too, so that an address has all its ports towards each.
#[derive(Default)]
pub(super) struct Translator {
    shown: HashMap<[SocketAddrV4; 2], SocketAddrV4>,
    hidden: HashMap<[SocketAddrV4; 2], SocketAddrV4>,
    ports_given: HashMap<(Ipv4Addr, SocketAddrV4), usize>,
}

impl Translator {
    /// The port of `shared` that `server` sees in place of `own`. A new one is the longest in use.
    pub fn show(
        &mut self,
        own: SocketAddrV4,
        server: SocketAddrV4,
        shared: Ipv4Addr,
    ) -> SocketAddrV4 {
        if let Some(shown) = self.shown.get(&[own, server]) {
            return *shown;
        }
        let given = self.ports_given.entry((shared, server)).or_default();
        let shown = SocketAddrV4::new(shared, PORTS.start() + (*given % PORTS.len()) as u16);
        *given += 1;
        if let Some(earlier) = self.hidden.insert([shown, server], own) {
            self.shown.remove(&[earlier, server]);
        }
        self.shown.insert([own, server], shown);
        shown
    }

    /// The client that `server` sees as `shown`.
    pub fn behind(&self, shown: SocketAddrV4, server: SocketAddrV4) -> Option<SocketAddrV4> {
        self.hidden.get(&[shown, server]).copied()
    }
}
