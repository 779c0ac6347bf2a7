//! What the threads that move packets have in common.

use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::RwLock;
use std::sync::atomic::AtomicBool;
use std::time::Instant;

use super::queue::Queue;
use crate::Clients;

/// The first address of a client. The rest follow it, to the end of the loopback range.
pub const FIRST_CLIENT: Ipv4Addr = Ipv4Addr::new(127, 128, 0, 0);
/// Clients this far apart in number share a downlink.
pub const DOWNLINKS: usize = 1 << 20;

pub struct Shared {
    pub seed: u64,
    pub epoch: Instant,
    pub shape: RwLock<Shape>,
    pub downlinks: Vec<Queue>,
    pub stopping: AtomicBool,
}

#[derive(Default)]
pub struct Shape {
    pub clients: Clients,
    pub uplinks: HashMap<SocketAddr, Uplink>,
    /// Shared by the authorities, so that falling back on them brings no free bandwidth.
    pub others: Uplink,
}

pub struct Uplink {
    pub kb_per_second: u32,
    pub silent: bool,
    pub queue: Queue,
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

/// The address that client `number` binds.
pub fn client_address(number: u64) -> Ipv4Addr {
    Ipv4Addr::from_bits(FIRST_CLIENT.to_bits() + number as u32)
}

pub fn client_number(address: Ipv4Addr) -> Option<u32> {
    address.to_bits().checked_sub(FIRST_CLIENT.to_bits())
}
