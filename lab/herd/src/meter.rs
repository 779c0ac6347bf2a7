//! Counts a client's traffic at its sockets, and the servers that see it. A download that is cut off reports neither.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use lanternway_format::PublicKey;
use lanternway_net::seal::{Agreement, SealError};
use lanternway_net::{Connecting, Datagrams, Endpoint, Moving, Opening, Transport};
use tokio_util::io::InspectReader;

use crate::path::Path;

/// It counts a little more than a report does: probes, unused connections and the heads of replies.
#[derive(Default)]
pub(crate) struct Meter {
    sockets: AtomicU64,
    read_bytes: AtomicU64,
    all_read_bytes: AtomicU64,
    servers: Mutex<HashSet<Endpoint>>,
}

/// A path, or one of its sockets, with a meter.
pub(crate) struct Metered<T>(pub T, pub Arc<Meter>);

impl Meter {
    /// The sockets opened and the bytes read since it was last taken.
    pub fn take(&self) -> (u64, u64) {
        (
            self.sockets.swap(0, Relaxed),
            self.read_bytes.swap(0, Relaxed),
        )
    }

    /// Since it was made.
    pub fn all_read_bytes(&self) -> u64 {
        self.all_read_bytes.load(Relaxed)
    }

    /// How many it has opened a socket to.
    pub fn servers(&self) -> usize {
        self.seen().len()
    }

    /// Those servers, in order.
    pub fn addresses(&self) -> Vec<SocketAddr> {
        let mut all = Vec::from_iter(self.seen().iter().filter_map(Endpoint::socket_addr));
        all.sort();
        all
    }

    fn open(&self, server: &Endpoint) {
        self.sockets.fetch_add(1, Relaxed);
        self.seen().insert(server.clone());
    }

    fn seen(&self) -> MutexGuard<'_, HashSet<Endpoint>> {
        self.servers.lock().expect("no holder panics")
    }

    fn add(&self, bytes: usize) {
        self.all_read_bytes.fetch_add(bytes as u64, Relaxed);
        self.read_bytes.fetch_add(bytes as u64, Relaxed);
    }
}

impl Metered<Path> {
    fn count<'a>(&self, server: &Endpoint, connecting: Connecting<'a>) -> Connecting<'a> {
        let meter = self.1.clone();
        meter.open(server);
        Box::pin(async move {
            let count = move |bytes: &[u8]| meter.add(bytes.len());
            Ok(Box::new(InspectReader::new(connecting.await?, count)) as _)
        })
    }
}

impl Transport for Metered<Path> {
    fn connect<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a> {
        self.count(server, self.0.connect(server))
    }

    fn connect_tentatively<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a> {
        self.count(server, self.0.connect_tentatively(server))
    }

    fn carries_datagrams(&self) -> bool {
        self.0.carries_datagrams()
    }

    fn datagrams<'a>(&'a self, server: &'a Endpoint) -> Opening<'a> {
        self.1.open(server);
        Box::pin(async {
            let socket = self.0.datagrams(server).await?;
            Ok(Box::new(Metered(socket, self.1.clone())) as _)
        })
    }

    fn agree(&self, server: &PublicKey) -> Result<Agreement, SealError> {
        self.0.agree(server)
    }
}

impl Datagrams for Metered<Box<dyn Datagrams>> {
    fn send<'a>(&'a self, datagram: &'a [u8]) -> Moving<'a> {
        self.0.send(datagram)
    }

    fn recv<'a>(&'a self, buffer: &'a mut [u8]) -> Moving<'a> {
        Box::pin(async { (self.0.recv(buffer).await).inspect(|length| self.1.add(*length)) })
    }
}
