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

mod line;
mod namespace;
mod packet;
mod paths;
mod queue;
mod schedule;
mod traffic;
mod translator;

use std::ffi::OsStr;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::Instant;

use anyhow::Context;
use serde::Serialize;

pub use self::namespace::enter_namespace;
pub(crate) use self::paths::Downlink;
pub use self::paths::{Paths, client_address};
pub use self::queue::Queue;
pub(crate) use self::schedule::{Schedule, TICK};
pub use self::traffic::Traffic;
use crate::Histogram;

/// The most threads that move packets. A herd of 200,000 keeps 7 to 12 cores busy.
const MAX_THREADS: usize = 14;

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
    /// How late each batch of packets was delivered. It is part of the waits.
    pub lateness: Histogram,
}

/// What the threads that move packets have in common.
struct Shared {
    epoch: Instant,
    paths: Paths,
    stopping: AtomicBool,
}

impl Link {
    /// Starts moving packets, at first without delay. Needs [`enter_namespace`].
    pub fn start(seed: u64) -> anyhow::Result<Self> {
        let shared = Arc::new(Shared {
            epoch: Instant::now(),
            paths: Paths::new(seed),
            stopping: AtomicBool::new(false),
        });
        let count = (std::thread::available_parallelism()?.get() / 2).clamp(1, MAX_THREADS);
        let threads = namespace::open_device(count)?.into_iter().map(|device| {
            let shared = shared.clone();
            let thread = std::thread::Builder::new().name("link".into());
            thread.spawn(move || line::run(&device, &shared))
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
        let traffic = self.paths().traffic();
        Ok(LinkReport { traffic, lateness })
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
