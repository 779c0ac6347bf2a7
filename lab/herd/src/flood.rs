//! Saturates a server's public port from one range of loopback addresses, which isn't shaped.

use std::fmt;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use lanternway_download::{self as download, Caches, Guards, Job, Receiver, Rejection};
use lanternway_format::{
    MAX_BATCH_DESCRIPTORS, Network, Period, PublicKey, SecretKey, Standing, Timestamp, testing,
};
use lanternway_net::datagram::{DATAGRAM_BYTES, Exchange};
use lanternway_net::http::{self, HeaderValue, header};
use lanternway_net::seal::{Ask, QUESTION_BYTES};
use lanternway_net::{Clock, Stream, Transport, wire};
use rand::Rng;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncReadExt as _;
use tokio::net::TcpSocket;
use tokio::task::JoinSet;
use tokio::time::{Instant, interval_at, sleep};

use crate::Medium;
use crate::draw::Draw;

/// Each connection has a loopback address of its own, from this one on.
const FIRST_SOURCE: Ipv4Addr = Ipv4Addr::new(127, 64, 0, 1);
/// The least time between one connection's requests, as a round trip would be.
const PAUSE: Duration = Duration::from_millis(50);
/// Retirements start at the last whole second within this time, and are repeated at most so often.
const RETIREMENTS_LEAD: Duration = Duration::from_millis(2500);
const RETIREMENT_INTERVAL: Duration = Duration::from_secs(1);
const SLOW_READ: Duration = Duration::from_secs(2);
/// Datagrams come from this many addresses in turn. In bursts they would leave gaps for the honest.
const DATAGRAM_SOURCES: u32 = 100;
/// Where a padded datagram and a join both have their question.
const QUESTION: std::ops::Range<usize> = 2..2 + QUESTION_BYTES;

/// The keys of a scenario's flood.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Load {
    /// How many it keeps open, or tries to.
    pub connections: u32,
    /// The most requests that they make together.
    pub requests_a_second: Option<u32>,
    /// Junk that has the form of a question, so that only a key agreement shows it up.
    pub datagrams_a_second: u32,
    /// Knocks, and as many joins with the tokens that those draw, each for a new place and with junk for a question.
    pub joins_a_second: u32,
    /// It also holds connections idle, polls, and asks as honest clients do, in datagrams too.
    pub varied: bool,
    /// Each source of datagrams is in a range of its own, as forged ones can be.
    pub forged: bool,
    /// One address also keeps this many uploads open, each the retirement of a key that was never listed.
    pub retirements: usize,
}

/// The server that is flooded.
pub struct Target {
    /// Its network.
    pub network: Arc<Network>,
    /// Its public port.
    pub address: SocketAddr,
    /// Its sealing key.
    pub key: PublicKey,
    /// What carries the flood.
    pub medium: Medium,
    /// The true time.
    pub clock: Clock,
}

/// A flood under way. Dropping it ends it, and displaying it says what has come of it.
pub struct Flood {
    flooder: Arc<Flooder>,
    _tasks: JoinSet<()>,
}

struct Flooder {
    load: Load,
    target: Target,
    requests: AtomicU64,
    served: AtomicU64,
    bytes: AtomicU64,
    datagrams: AtomicU64,
}

#[derive(Clone, Copy, PartialEq)]
enum Request {
    Text,
    Snapshot,
    SlowSnapshot,
    JunkUpload,
    Idle,
    Poll,
    SmallRange,
    Delta,
    /// The real client's download, in whatever way that prefers.
    ColdStart,
}

impl Request {
    const PLAIN: &[Self] = Self::VARIED.split_at(4).0;
    const VARIED: &[Self] = &[
        Self::Text,
        Self::Snapshot,
        Self::SlowSnapshot,
        Self::JunkUpload,
        Self::Idle,
        Self::Poll,
        Self::SmallRange,
        Self::Delta,
        Self::ColdStart,
    ];
}

impl Flood {
    /// Starts it on the current runtime.
    pub fn start(load: Load, target: Target) -> Self {
        let flooder = Arc::new(Flooder {
            load,
            target,
            requests: 0.into(),
            served: 0.into(),
            bytes: 0.into(),
            datagrams: 0.into(),
        });
        let mut tasks = JoinSet::new();
        for number in 0..load.connections {
            tasks.spawn(flooder.clone().keep_asking(number));
        }
        // Each authority must get its own retirements before it hears of another's.
        let together =
            Timestamp::from_secs((flooder.target.clock.now() + RETIREMENTS_LEAD).as_secs());
        for retirement in flooder.retirements() {
            tasks.spawn(flooder.clone().keep_retiring(retirement, together));
        }
        for number in (0..DATAGRAM_SOURCES).filter(|_| load.datagrams_a_second > 0) {
            tasks.spawn(warn_if_stopped(flooder.clone().send_datagrams(number)));
        }
        for number in (0..DATAGRAM_SOURCES).filter(|_| load.joins_a_second > 0) {
            tasks.spawn(warn_if_stopped(flooder.clone().send_joins(number)));
        }
        Self {
            flooder,
            _tasks: tasks,
        }
    }
}

impl fmt::Display for Flood {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "a flood made {} requests, of which {} were served, read {} MB, and sent {} datagrams",
            self.flooder.requests.load(Relaxed),
            self.flooder.served.load(Relaxed),
            self.flooder.bytes.load(Relaxed) / 1_000_000,
            self.flooder.datagrams.load(Relaxed),
        )
    }
}

impl Flooder {
    async fn keep_asking(self: Arc<Self>, number: u32) {
        let gap = (self.load.requests_a_second)
            .map_or(Duration::ZERO, |most| Duration::from_secs(1) / most.max(1));
        let mut next = Instant::now() + gap * number;
        loop {
            tokio::time::sleep_until(next).await;
            next = Instant::now() + gap * self.load.connections;
            self.requests.fetch_add(1, Relaxed);
            // Being refused or cut off is what a flood should get.
            let _ = Box::pin(self.ask(number)).await;
            next = next.max(Instant::now() + PAUSE);
        }
    }

    async fn ask(&self, number: u32) -> anyhow::Result<()> {
        let kinds = match self.load.varied {
            true => Request::VARIED,
            false => Request::PLAIN,
        };
        let (kind, now) = (kinds[number as usize % kinds.len()], self.period_now());
        let mut request = match kind {
            Request::Text => http::get(wire::DOCUMENT_PATH),
            Request::Snapshot | Request::SlowSnapshot | Request::SmallRange => {
                http::get(&wire::update_path(0))
            }
            Request::JunkUpload => http::post(wire::UPLOAD_PATH, self.junk_upload(number / 4 % 3)),
            Request::Poll => http::get(&wire::next_path(now.next().0)),
            Request::Delta => http::get(&wire::update_path(now.previous().0)),
            Request::Idle => {
                return Ok(self
                    .connect(number, kind)
                    .await?
                    .read_u8()
                    .await
                    .map(drop)?);
            }
            Request::ColdStart => {
                Box::pin(self.start_cold(number)).await;
                return Ok(());
            }
        };
        if kind == Request::SmallRange {
            let range = HeaderValue::from_static("bytes=0-13999");
            request.headers_mut().insert(header::RANGE, range);
        }
        self.exchange(number, kind, request).await
    }

    async fn keep_retiring(self: Arc<Self>, retirement: Bytes, from: Timestamp) {
        sleep(from.since(self.target.clock.now())).await;
        loop {
            self.requests.fetch_add(1, Relaxed);
            let request = http::post(wire::UPLOAD_PATH, retirement.clone());
            let post = Box::pin(self.exchange(0, Request::JunkUpload, request));
            let _ = tokio::join!(post, sleep(RETIREMENT_INTERVAL));
        }
    }

    async fn exchange(
        &self,
        number: u32,
        kind: Request,
        request: http::Request<Bytes>,
    ) -> anyhow::Result<()> {
        let stream = self.connect(number, kind).await?;
        let reply = http::send_on(stream, &self.target.address.into(), request).await?;
        (self.served).fetch_add(reply.status().is_success().into(), Relaxed);
        let mut body = reply.into_body();
        while let Some(chunk) = body.chunk().await? {
            self.bytes.fetch_add(chunk.len() as u64, Relaxed);
            if kind == Request::SlowSnapshot {
                sleep(SLOW_READ).await;
            }
        }
        Ok(())
    }

    async fn connect(&self, number: u32, kind: Request) -> std::io::Result<Box<dyn Stream>> {
        let Target {
            medium, address, ..
        } = &self.target;
        if kind == Request::SlowSnapshot && !medium.is_simulated() {
            // The kernel would otherwise read most of the reply for it.
            let socket = TcpSocket::new_v4()?;
            socket.bind((source(number), 0).into())?;
            socket.set_recv_buffer_size(1)?;
            return Ok(Box::new(socket.connect(*address).await?));
        }
        (medium
            .from(Some(source(number)))
            .connect(&(*address).into()))
        .await
    }

    async fn start_cold(&self, number: u32) {
        let target = &self.target;
        let hint = lanternway_net::seal::Hint {
            address: target.address,
            second: None,
            key: Some(target.key),
        };
        let caches = Caches::new(&target.network, None).with_listed([(hint, 1)]);
        let (caches, period) = (caches.only(&target.address.into()), self.period_now());
        let job = Job {
            seed: number.into(),
            ..Job::new(&caches, None, period)
        };
        let path = target.medium.from(Some(source(number)));
        let report = download::run(job, &mut Guards::default(), &path, &mut Careless(period)).await;
        self.served.fetch_add(report.held.is_some().into(), Relaxed);
        self.bytes.fetch_add(report.wire_bytes, Relaxed);
    }

    async fn send_datagrams(self: Arc<Self>, number: u32) -> anyhow::Result<()> {
        let from = match self.load.forged {
            true => Ipv4Addr::new(127, 1 + number as u8, 1, 1),
            false => source(number),
        };
        let path = self.target.medium.from(Some(from));
        let socket = path.datagrams(&self.target.address.into()).await?;
        let ask = Ask::update(self.period_now().previous().0);
        let mut datagram = Exchange::new(path.agree(&self.target.key)?.seal(&ask)).request(0);
        // One true question, sent over and over, draws a reply each time and costs its sender nothing.
        let is_junk = !self.load.varied || number.is_multiple_of(2);
        let gap = Duration::from_secs(1) / self.load.datagrams_a_second;
        let (mut due, mut rng) = (
            Instant::now() + gap * number,
            Draw::Flood.rng(0, number.into()),
        );
        loop {
            if due > Instant::now() {
                tokio::time::sleep_until(due).await;
            }
            due += gap * DATAGRAM_SOURCES;
            if is_junk {
                rng.fill(&mut datagram[QUESTION]);
            }
            // An error tells of an earlier datagram, sent while the server was down.
            let _ = socket.send(&datagram).await;
            self.datagrams.fetch_add(1, Relaxed);
        }
    }

    /// A token can't be had from a forged address, so these always come from the one range.
    async fn send_joins(self: Arc<Self>, number: u32) -> anyhow::Result<()> {
        let path = self.target.medium.from(Some(source(number)));
        let socket = path.datagrams(&self.target.address.into()).await?;
        let mut exchange = Exchange::new(path.agree(&self.target.key)?.seal(&Ask::update(0)));
        let gap = Duration::from_secs(1) / self.load.joins_a_second;
        let mut ticks = interval_at(Instant::now() + gap * number, gap * DATAGRAM_SOURCES);
        let (mut reply, mut rng) = ([0; DATAGRAM_BYTES], Draw::Flood.rng(1, number.into()));
        loop {
            tokio::select! {
                biased;
                Ok(length) = socket.recv(&mut reply) => drop(exchange.handle(&reply[..length])),
                _ = ticks.tick() => {
                    let mut join = exchange.join([0]).concat();
                    rng.fill(&mut join[QUESTION]);
                    for datagram in [&exchange.knock(1)[..], &join] {
                        let _ = socket.send(datagram).await;
                        self.datagrams.fetch_add(1, Relaxed);
                    }
                }
            }
        }
    }

    /// Noise, a descriptor with a bad signature, or that of a new key which answers no probe.
    fn junk_upload(&self, kind: u32) -> Bytes {
        // No simulated server takes uploads, and signing would be most of the simulation's work.
        if kind == 0 || self.target.medium.is_simulated() {
            return rand::rng().random_iter().take(300).collect();
        }
        let key = SecretKey::generate();
        let mut descriptor = testing::upload(0, self.target.clock.now());
        // The server's own port, so that its probe goes nowhere else.
        descriptor.profile.ipv4 = self.target.address.to_string().parse().ok();
        if kind == 2 {
            descriptor.profile.identity = key.public();
        }
        descriptor.sign(&self.target.network, &key).bytes().clone()
    }

    /// Retirements of one batch's worth of new keys, each under as many dates as it takes.
    fn retirements(&self) -> Vec<Bytes> {
        let keys = [(); MAX_BATCH_DESCRIPTORS].map(|()| SecretKey::generate());
        let now = self.target.clock.now();
        let retirement = |number: usize| {
            let (key, age) = (&keys[number % keys.len()], number / keys.len());
            let mut descriptor = testing::descriptor(0, now - Duration::from_secs(age as u64));
            descriptor.profile.ipv4 = self.target.address.to_string().parse().ok();
            descriptor.profile.identity = key.public();
            descriptor.profile.standing = Standing::Retired;
            descriptor.sign(&self.target.network, key).bytes().clone()
        };
        (0..self.load.retirements).map(retirement).collect()
    }

    fn period_now(&self) -> Period {
        (self.target.network.schedule()).period_at(self.target.clock.now())
    }
}

/// Takes any bytes for the list of this period.
struct Careless(Period);

impl Receiver for Careless {
    fn check(&mut self, _: &Bytes, _: usize) -> Result<Period, Rejection> {
        Ok(self.0)
    }
}

async fn warn_if_stopped(flood: impl Future<Output = anyhow::Result<()>>) {
    if let Err(error) = flood.await {
        tracing::warn!("a flood of datagrams stopped: {error}");
    }
}

fn source(number: u32) -> Ipv4Addr {
    Ipv4Addr::from_bits(FIRST_SOURCE.to_bits() + number)
}
