//! What happens to a packet between a client and a server, on real sockets and in the simulation.

use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::RwLock;
use std::time::Duration;

use serde::Serialize;

use super::queue::Queue;
use crate::draw::Draw;
use crate::{Caches, Clients, Speed};

/// Clients' addresses fill the loopback range from here to its end.
pub const FIRST_CLIENT: Ipv4Addr = Ipv4Addr::new(127, 128, 0, 0);
/// Clients this far apart in number share a downlink.
const DOWNLINKS: usize = 1 << 20;

/// Every client's path and every server's uplink. Any thread may send packets over them.
pub struct Paths {
    seed: u64,
    shape: RwLock<Shape>,
    downlinks: Vec<Queue>,
}

#[derive(Default)]
struct Shape {
    clients: Clients,
    uplinks: HashMap<SocketAddr, Uplink>,
    /// Shared by the authorities.
    others: Uplink,
}

struct Uplink {
    kb_per_second: u32,
    silent: bool,
    queue: Queue,
}

/// What one cache's uplink carried.
#[derive(Clone, Debug, Serialize)]
pub struct UplinkReport {
    /// The cache.
    pub cache: SocketAddr,
    /// Bytes sent, with every header down to Ethernet's.
    pub sent_bytes: u64,
    /// Bytes dropped because the queue was full.
    pub dropped_bytes: u64,
}

/// How a packet gets to the far end of its path.
pub(crate) struct Route {
    pub due: Duration,
    /// The chance that it is lost on the way, after it has taken its time on the uplink.
    pub loss: f64,
    /// The slow downlink that it has yet to pass when it is due.
    pub downlink: Option<Downlink>,
}

#[derive(Clone, Copy)]
pub(crate) struct Downlink {
    client: u32,
    speed: Speed,
}

impl Paths {
    /// Paths without delay, until they are configured.
    pub(crate) fn new(seed: u64) -> Self {
        Self {
            seed,
            shape: RwLock::default(),
            downlinks: (0..DOWNLINKS).map(|_| Queue::default()).collect(),
        }
    }

    /// Shapes the paths of `clients`, and the uplinks of the caches at `addresses`, from now on.
    pub fn configure(&self, clients: &Clients, caches: &Caches, addresses: &[SocketAddr]) {
        let mut shape = self.shape.write().expect("no holder panics");
        shape.clients = clients.clone();
        shape.others.kb_per_second = caches.authorities_uplink();
        for (index, address) in addresses.iter().enumerate() {
            shape.uplinks.entry(*address).or_default().kb_per_second =
                caches.uplink(index, addresses.len(), self.seed);
        }
    }

    /// While `silent`, every packet between clients and this configured cache is lost.
    pub fn silence(&self, cache: SocketAddr, silent: bool) {
        let mut shape = self.shape.write().expect("no holder panics");
        if let Some(uplink) = shape.uplinks.get_mut(&cache) {
            uplink.silent = silent;
        }
    }

    /// What each cache's uplink has carried, in the order of their addresses.
    pub fn uplinks(&self) -> Vec<UplinkReport> {
        let shape = self.shape.read().expect("no holder panics");
        let uplinks = shape.uplinks.iter().map(|(cache, uplink)| UplinkReport {
            cache: *cache,
            sent_bytes: uplink.queue.sent_bytes(),
            dropped_bytes: uplink.queue.dropped_bytes(),
        });
        let mut uplinks: Vec<_> = uplinks.collect();
        uplinks.sort_by_key(|uplink| uplink.cache);
        uplinks
    }

    /// `None` if the packet is blocked, or dropped from its uplink's queue. One that is neither to
    /// nor from a client is due at once.
    pub(crate) fn route(
        &self,
        [from, to]: [SocketAddrV4; 2],
        is_udp: bool,
        wire_bytes: u64,
        now: Duration,
    ) -> Option<Route> {
        let (client, server) = match (client_number(*from.ip()), client_number(*to.ip())) {
            (Some(client), _) => (client, to),
            (_, Some(client)) => (client, from),
            (None, None) => {
                return Some(Route {
                    due: now,
                    loss: 0.0,
                    downlink: None,
                });
            }
        };
        let shape = self.shape.read().expect("no holder panics");
        let uplink = shape.uplinks.get(&server.into()).unwrap_or(&shape.others);
        let path = (shape.clients).draw_path(&mut Draw::Path.rng(self.seed, client.into()));
        if uplink.silent || (is_udp && path.blocks_datagrams) {
            return None;
        }
        let is_reply = server == from;
        let sent = match is_reply {
            true => uplink.queue.admit(wire_bytes, uplink.kb_per_second, now)?,
            false => now,
        };
        let speed = path.speed.filter(|_| is_reply);
        Some(Route {
            due: sent + path.round_trip / 2,
            loss: shape.clients.packet_loss,
            downlink: speed.map(|speed| Downlink { client, speed }),
        })
    }

    /// When a packet that reaches `downlink` at `now` has passed it, unless it is dropped.
    pub(crate) fn pass(
        &self,
        Downlink { client, speed }: Downlink,
        wire_bytes: u64,
        now: Duration,
    ) -> Option<Duration> {
        let queue = &self.downlinks[client as usize % DOWNLINKS];
        match speed.policed_burst {
            Some(burst_kb) => queue.police(wire_bytes, speed.downlink, burst_kb, now),
            None => queue.admit(wire_bytes, speed.downlink, now),
        }
    }
}

impl Default for Uplink {
    fn default() -> Self {
        Self {
            kb_per_second: crate::caches::DEFAULT_UPLINK,
            silent: false,
            queue: Queue::default(),
        }
    }
}

/// The address that client `number` binds. Servers share their links out by address range, so
/// neighbours in number are as far apart as can be: in 128 ranges of /16, and every /24 of those.
pub fn client_address(number: u64) -> Ipv4Addr {
    let [wide, narrow, host] = [number % 128, number >> 7, number >> 15].map(|part| part as u8);
    Ipv4Addr::new(127, 128 + wide, narrow, host)
}

fn client_number(address: Ipv4Addr) -> Option<u32> {
    let [127, wide @ 128..=255, narrow, host] = address.octets().map(u32::from) else {
        return None;
    };
    Some((wide - 128) | narrow << 7 | host << 15)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_leads_back_to_its_client_and_a_server_is_none() {
        for number in [0, 1, 127, 128, 40_000, (1 << 23) - 1] {
            assert_eq!(client_number(client_address(number.into())), Some(number));
        }
        assert_eq!(client_address(1), Ipv4Addr::new(127, 129, 0, 0));
        assert_eq!(client_number(Ipv4Addr::LOCALHOST), None);
    }
}
