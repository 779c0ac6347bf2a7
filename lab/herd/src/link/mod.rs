//! Round trips, link speeds and queues between simulated clients and servers on one machine.
//!
//! The whole run moves into a network namespace of its own, where every node keeps its loopback
//! address. Each client binds an address of its own in 127.128.0.0/9, and routing rules send the
//! packets to and from those addresses through a TUN device. So the kernel's real TCP, with its
//! handshake, slow start and losses, runs over this path, and so does UDP, in packets of 1,500 bytes:
//!
//! ```text
//! client -> inbound link's queue -> half a round trip ---------------------> server
//! client <- downlink's queue <--- half a round trip <--- uplink's queue <-- server
//! ```
//!
//! Queues are first in, first out, and drop at the tail. They lie outside the sender, as in a
//! router, so its kernel can't see how full they are. Traffic among servers is not shaped.

mod access;
mod line;
mod namespace;
mod packet;
mod paths;
mod queue;
mod rival;
mod schedule;
mod traffic;
mod translator;
mod trunk;

use std::ffi::OsStr;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::Instant;
use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, SocketAddrV4},
};

use anyhow::Context;
use serde::Serialize;

pub use self::namespace::{choose_congestion_control, enter_namespace};
pub(crate) use self::paths::Downlink;
pub use self::paths::{Paths, client_address};
pub use self::queue::Queue;
pub(crate) use self::schedule::{Schedule, TICK};
pub use self::traffic::Traffic;
use self::trunk::LinkEnd;
pub use self::trunk::Trunk;
use crate::Histogram;

/// Ethernet's, IPv4's and UDP's headers.
pub(crate) const DATAGRAM_HEADER_BYTES: usize = 42;
/// Ethernet's, IPv4's and TCP's, with timestamps.
pub(crate) const SEGMENT_HEADER_BYTES: u64 = 66;
/// What Ethernet's header adds to each packet.
const FRAME_BYTES: usize = 14;
/// The longest packet, with that header.
const FULL_PACKET_BYTES: u64 = (namespace::MTU_BYTES + FRAME_BYTES) as u64;
/// The most threads that move packets.
const MAX_THREADS: usize = 14;

/// A run with a mirror has a network to itself, so this is always free.
pub(crate) const MIRROR_ADDRESS: SocketAddrV4 =
    SocketAddrV4::new(Ipv4Addr::new(127, 0, 0, 3), 8080);

/// The shaped network. Dropping it cuts every client off.
pub struct Link {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<anyhow::Result<Histogram>>>,
}

/// What the link carried.
#[derive(Clone, Debug, Serialize)]
pub struct LinkReport {
    /// Its bytes.
    pub traffic: Traffic,
    /// See [`Paths::bytes_by_line`].
    pub bytes_by_line: BTreeMap<String, u64>,
    /// How late each batch of packets was delivered. It is part of the waits.
    pub lateness: Histogram,
}

/// What the threads that move packets have in common.
struct Shared {
    epoch: Instant,
    paths: Paths,
    /// One for each shard of the clients.
    trunks: Vec<LinkEnd>,
    stopping: AtomicBool,
}

impl Link {
    /// Starts moving packets, at first without delay, with a [`Trunk`] for each of `shards`.
    /// Needs [`enter_namespace`].
    pub fn start(seed: u64, shards: usize) -> anyhow::Result<Self> {
        let count = (std::thread::available_parallelism()?.get() / 2).clamp(1, MAX_THREADS);
        let devices = namespace::open_device(count)?;
        let shared = Arc::new(Shared {
            epoch: Instant::now(),
            paths: Paths::new(seed),
            trunks: (0..shards).map(LinkEnd::listen).collect::<Result<_, _>>()?,
            stopping: AtomicBool::new(false),
        });
        let threads = devices.into_iter().enumerate().map(|(index, device)| {
            let shared = shared.clone();
            let thread = std::thread::Builder::new().name("link".into());
            thread.spawn(move || {
                let trunks = Vec::from_iter(shared.trunks.iter().skip(index).step_by(count));
                line::run(&device, &trunks, &shared)
            })
        });
        let threads = threads.collect::<Result<_, _>>()?;
        Ok(Self { shared, threads })
    }

    /// Its paths, to configure.
    pub fn paths(&self) -> &Paths {
        &self.shared.paths
    }

    /// Stops the link.
    pub fn finish(mut self) -> anyhow::Result<LinkReport> {
        self.shared.stopping.store(true, Ordering::Relaxed);
        let mut lateness = Histogram::default();
        for thread in self.threads.drain(..) {
            lateness.merge(&thread.join().ok().context("the link panicked")??);
        }
        Ok(LinkReport {
            traffic: self.paths().traffic(),
            bytes_by_line: self.paths().bytes_by_line(),
            lateness,
        })
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.shared.stopping.store(true, Ordering::Relaxed);
    }
}

/// A command for `program` that yields the processor to the link, which stands for a wire. At equal
/// priority each process that a packet wakes displaces the thread that delivered it.
pub fn yielding(program: impl AsRef<OsStr>) -> Command {
    let mut command = Command::new("nice");
    command.args(["-n", "15"]).arg(program);
    command
}
