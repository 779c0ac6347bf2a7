//! A running test network, as seen from outside.

use std::path::Path;
use std::process::Stdio;
use std::sync::LazyLock;
use std::thread::sleep;
use std::time::{Duration, Instant};

use lanternway_format::{
    Document, Network, Period, PublicKey, Schedule, Timestamp, Trust, UnverifiedDocument,
};
use lanternway_net::http::{self, Request, Response};
use lanternway_net::{Tcp, system_time};
use lanternway_testnet::{Cluster, Node, Plan, Ports, Process, Testnet};
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::support::{PROGRAM, command, succeed};

pub const PERIOD: Duration = Duration::from_secs(2);
const PATIENCE: Duration = Duration::from_secs(60);

pub struct Net {
    pub cluster: Cluster,
    pub testnet: Testnet,
    pub authorities: Vec<Node>,
    folder: TempDir,
}

impl Net {
    /// Nine authorities and some caches, once each serves a document voted on after they all started.
    pub fn start(caches: usize) -> Self {
        let mut ports = Ports::default();
        let plan = Plan::loopback(PERIOD, caches, &mut ports).unwrap();
        Self::start_as(&plan, ports)
    }

    /// One authority, for what needs no document.
    pub fn alone() -> Self {
        let mut ports = Ports::default();
        let plan = Plan::loopback(PERIOD, 0, &mut ports).unwrap();
        let mut net = Self::found(&plan, ports);
        net.cluster.start(&net.authorities[..1]).unwrap();
        net
    }

    /// With no node started.
    pub fn found(plan: &Plan, ports: Ports) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let testnet = Testnet::found(folder.path(), plan).unwrap();
        Self {
            cluster: Cluster::new(testnet.clone(), Path::new(PROGRAM), ports),
            authorities: testnet.authorities().to_vec(),
            testnet,
            folder,
        }
    }

    pub fn start_as(plan: &Plan, ports: Ports) -> Self {
        let mut net = Self::found(plan, ports);
        net.cluster.start(net.testnet.nodes()).unwrap();
        let (network, from) = (net.testnet.network(), net.next_round());
        for node in net.testnet.nodes() {
            await_document_from(network, &node.url, from, "any document", |_| true);
        }
        net
    }

    pub fn dir(&self) -> &Path {
        self.folder.path()
    }

    pub fn schedule(&self) -> &Schedule {
        self.testnet.network().schedule()
    }

    /// The first period whose cut is still to come.
    pub fn next_round(&self) -> Period {
        self.schedule().round_at(system_time()).next()
    }

    pub fn document(&self, node: &Node, period: Period) -> Option<Document> {
        document(self.testnet.network(), &node.url, period)
    }

    #[track_caller]
    pub fn await_document(
        &self,
        node: &Node,
        what: &str,
        accept: impl Fn(&Document) -> bool,
    ) -> Document {
        await_document(self.testnet.network(), &node.url, what, accept)
    }

    /// A document that all nine voted for and signed.
    #[track_caller]
    pub fn await_everyone(&self, node: &Node) -> Document {
        let is_full = |document: &Document| {
            document.signatures().len() == 9 && document.body().voters.len() == 9
        };
        self.await_document(node, "nine votes and signatures", is_full)
    }

    /// Uploads a relay that then exits. Returns its identity, and the period that its receipt names.
    #[track_caller]
    pub fn upload_once(&self, name: &str, options: &str) -> (PublicKey, Period) {
        let receipt = succeed(
            self.dir(),
            &format!("{} --once {options}", relay_command(name)),
        );
        (
            receipt["identity"].as_str().unwrap().parse().unwrap(),
            Period(receipt["listed_from"].as_u64().unwrap()),
        )
    }

    /// A relay that keeps running.
    pub fn start_relay(&self, name: &str) -> Process {
        let mut relay = command(
            self.dir(),
            &format!("{} --log-level error", relay_command(name)),
        );
        relay.stdout(Stdio::null());
        Process::spawn(relay).unwrap()
    }
}

impl Drop for Net {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for node in self.testnet.nodes() {
                let log = std::fs::read_to_string(node.log_file()).unwrap_or_default();
                let lines: Vec<_> = log.lines().collect();
                eprintln!(
                    "{}:\n{}",
                    node.name,
                    lines[lines.len().saturating_sub(12)..].join("\n")
                );
            }
        }
    }
}

pub fn relay_command(name: &str) -> String {
    format!("relay --network network.toml --dir {name} --nickname {name} --listen 127.0.0.1:0")
}

/// Waits for a document of a round that hasn't begun yet, and that `accept` accepts.
#[track_caller]
pub fn await_document(
    network: &Network,
    url: &str,
    what: &str,
    accept: impl Fn(&Document) -> bool,
) -> Document {
    let from = network.schedule().round_at(system_time()).next();
    await_document_from(network, url, from, what, accept)
}

#[track_caller]
pub fn await_document_from(
    network: &Network,
    url: &str,
    from: Period,
    what: &str,
    accept: impl Fn(&Document) -> bool,
) -> Document {
    let round = || network.schedule().round_at(system_time());
    let mut unseen = from;
    await_some(&format!("{what} at {url}"), || {
        (unseen.0..=round().0).find_map(|period| {
            let document = document(network, url, Period(period))?;
            unseen = document.period().next();
            accept(&document).then_some(document)
        })
    })
}

/// What the server has for this period, verified from the network file alone.
pub fn document(network: &Network, url: &str, period: Period) -> Option<Document> {
    let reply = request(url, http::get(&format!("/v1/document/{period}")))?;
    let annex = request(url, http::get(&format!("/v1/annex/{period}")))?;
    let parse = || UnverifiedDocument::parse(reply.body(), annex.body()).unwrap();
    (reply.status().is_success() && annex.status().is_success())
        .then(|| Trust::new(network.clone()).verify(parse()).unwrap())
}

pub fn request(url: &str, request: Request<bytes::Bytes>) -> Option<Response<bytes::Bytes>> {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| Runtime::new().unwrap());
    RUNTIME
        .block_on(http::exchange(
            &Tcp,
            &url.parse().unwrap(),
            request,
            1 << 26,
            PATIENCE,
        ))
        .ok()
}

#[track_caller]
pub fn await_some<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(start.elapsed() < PATIENCE, "waited {PATIENCE:?} for {what}");
        sleep(Duration::from_millis(50));
    }
}

pub fn sleep_until(time: Timestamp) {
    sleep(time.since(system_time()));
}
