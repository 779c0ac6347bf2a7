//! A real server on a network in memory, and a real download.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use lanternway_codec::decode_held_within;
use lanternway_download::{Caches, Guards, Job, Policy, Receiver, Rejection, Report};
use lanternway_format::testing::{self, TestNetwork};
use lanternway_format::{Document, Form, Period, Role, Trust, UnverifiedLean};
use lanternway_net::seal::SealingKey;
use lanternway_net::{Clock, Stream};
use lanternway_server::{Archive, Carrier, Limits, Server, Worker, text_reply};
use tempfile::TempDir;
use tokio::io::{DuplexStream, duplex};
use tokio::sync::Notify;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::dice::Dice;
use crate::hostile::Hostile;

/// The period in use. It is so late that the first has left the memory, and is no longer usable.
pub const NOW: u64 = 7;
const HOUR: Duration = Duration::from_secs(3600);

/// The documents up to the next period's. Each lists five caches, and deltas over several periods need pulls.
pub struct Chain {
    test: TestNetwork,
    documents: Vec<Document>,
    form: Form,
}

pub struct World<'a> {
    chain: &'a Chain,
    archive: Archive,
    pub port: Arc<Port>,
    _folder: TempDir,
}

type Queue<T> = (UnboundedSender<T>, Mutex<UnboundedReceiver<T>>);

/// Every server's address leads here.
pub struct Port {
    connections: Queue<(Box<dyn Stream>, SocketAddr)>,
    datagrams: Queue<(Vec<u8>, SocketAddr)>,
    askers: Mutex<HashMap<SocketAddr, UnboundedSender<Vec<u8>>>>,
    /// The archive has no thread, and builds whenever the server has read something.
    has_work: Notify,
}

pub fn server_key() -> SealingKey {
    SealingKey::from_secret([7; 32]).dangerously_unsealed()
}

impl Chain {
    pub fn new(proves_keys: bool) -> Self {
        let genesis = Clock::system().now() - HOUR * (NOW as u32 - 1) - HOUR / 6;
        let test = TestNetwork::new(genesis, HOUR);
        let (mut entries, mut documents) = (Vec::from_iter((0..5000).map(testing::entry)), vec![]);
        for (number, entry) in entries[..5].iter_mut().enumerate() {
            let cache = &mut entry.profile;
            (cache.role, cache.onion_key) = (Role::Cache, server_key().public());
            cache.ipv4 = format!("127.{}.0.1:80", number + 1).parse().ok();
        }
        for period in 1..=NOW + 1 {
            let changed = if period < NOW { 1 } else { 50 };
            for entry in entries.iter_mut().skip(5).step_by(changed) {
                let draw = Dice::new(u64::from(entry.id().0[1]) << 8 | period).any();
                entry.weight = draw as u32 ^ u32::from_be_bytes(entry.id().0.as_chunks().0[1]);
            }
            let mut body = test.body(Period(period), documents.last(), entries.clone());
            if proves_keys {
                testing::prove_keys(&mut body);
            }
            documents.push(test.sign(body));
        }
        let form = if proves_keys { Form::Map } else { Form::List };
        Self {
            test,
            documents,
            form,
        }
    }
}

impl<'a> World<'a> {
    pub fn new(chain: &'a Chain, dice: &Dice) -> Self {
        let folder = TempDir::new().unwrap();
        let (archive, worker) =
            Archive::open_stepped(folder.path(), &chain.test.network, Clock::system()).unwrap();
        if dice.chance(0.5) {
            archive.keep_long_history();
            archive.build_ahead();
        }
        for document in &chain.documents[..NOW as usize] {
            archive.insert(document.clone()).unwrap();
        }
        let port = Arc::new(Port {
            connections: queue(),
            datagrams: queue(),
            askers: Mutex::default(),
            has_work: Notify::new(),
        });
        let limits = Limits {
            capacity_kb_s: dice.pick(&[100, 1250, 12_500]),
            ..Limits::default()
        };
        let address = ([127, 0, 0, 1], 80).into();
        let server = Server::carried(port.clone(), address, archive.clone(), limits, dice.any());
        server.gate().open();
        let routes = async |_| text_reply(http::StatusCode::NOT_FOUND, "no such path");
        tokio::spawn(server.with_key(server_key()).serve(routes));
        tokio::spawn(build(worker, port.clone()));
        Self {
            chain,
            archive,
            port,
            _folder: folder,
        }
    }

    pub fn publish_next(&self) {
        (self
            .archive
            .insert(self.chain.documents[NOW as usize].clone()))
        .unwrap();
    }

    /// Downloads the list in use, as some kind of client that holds that of `held`, or nothing.
    pub async fn download(&self, servers: &Hostile, dice: &Dice, held: u64) -> Report {
        let Chain {
            test,
            documents,
            form,
        } = self.chain;
        let listed = Caches::new(&test.network, Some(documents[0].lean().body()));
        let lone = "127.1.0.1:80".parse().unwrap();
        let caches = match dice.below(8) {
            _ if servers.needs_several() => listed,
            0 => Caches::new(&test.network, None).only(&lone),
            1 => listed.only(&lone),
            2 => Caches::new(&test.network, None),
            _ => listed,
        };
        let policy = &Policy {
            datagrams: dice.chance(0.6),
            ..Policy::DIRECT
        };
        let base = held.checked_sub(1).map(|at| &documents[at as usize]);
        let job = Job {
            form: *form,
            policy,
            seed: dice.any(),
            ..Job::new(&caches, base.map(|it| it.period()), Period(NOW))
        };
        let mut taker = Taker {
            trust: test.trust(),
            base: base.map(|it| match form {
                Form::List => it.to_lean(),
                Form::Map => it.to_map().unwrap(),
            }),
            has_bug: servers.meets_bug_in_receiver(),
        };
        lanternway_download::run(job, &mut Guards::default(), servers, &mut taker).await
    }
}

async fn build(worker: Worker, port: Arc<Port>) {
    loop {
        worker.catch_up();
        port.has_work.notified().await;
        tokio::time::sleep(Duration::from_millis(1)).await;
        worker.catch_up();
        // A request may have waited for its turn.
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

fn queue<T>() -> Queue<T> {
    let (sender, receiver) = unbounded_channel();
    (sender, receiver.into())
}

impl Port {
    pub fn connect(&self, from: SocketAddr) -> DuplexStream {
        let (near, far) = duplex(16_384);
        let _stopped = self.connections.0.send((Box::new(far), from));
        self.has_work.notify_one();
        near
    }

    /// What the server sends to this address from now on.
    pub fn bind(&self, own: SocketAddr) -> UnboundedReceiver<Vec<u8>> {
        let (sender, receiver) = unbounded_channel();
        self.askers.lock().unwrap().insert(own, sender);
        receiver
    }

    pub fn post(&self, from: SocketAddr, datagram: Vec<u8>) {
        let _stopped = self.datagrams.0.send((datagram, from));
        self.has_work.notify_one();
    }
}

impl Carrier for Port {
    fn poll_accept(&self, context: &mut Context<'_>) -> Poll<(Box<dyn Stream>, SocketAddr)> {
        (self.connections.1.lock().unwrap().poll_recv(context)).map(Option::unwrap)
    }

    fn poll_receive(
        &self,
        context: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<(usize, SocketAddr)> {
        self.datagrams
            .1
            .lock()
            .unwrap()
            .poll_recv(context)
            .map(|next| {
                let (bytes, from) = next.unwrap();
                buffer[..bytes.len()].copy_from_slice(&bytes);
                (bytes.len(), from)
            })
    }

    fn send(&self, to: SocketAddr, datagram: &[u8]) {
        if let Some(asker) = self.askers.lock().unwrap().get(&to) {
            let _gone = asker.send(datagram.into());
        }
    }
}

struct Taker {
    trust: Trust,
    base: Option<UnverifiedLean>,
    /// Whether it panics at its next update.
    has_bug: bool,
}

impl Receiver for Taker {
    fn check(&mut self, update: &Bytes, limit_bytes: usize) -> Result<Period, Rejection> {
        assert!(!std::mem::take(&mut self.has_bug), "a bug");
        let document = decode_held_within(self.base.as_ref(), update, limit_bytes)?;
        Ok(self.trust.verify(document)?.period())
    }
}
