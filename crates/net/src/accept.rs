//! Accepts connections, and bounds those held in number and in time.
//!
//! A connection is either waiting on its peer, for a request or for room to write, or on us. Only
//! the first kind times out, and when the table is full some of that kind make way: the oldest from
//! the busiest address. So idle sockets and slow readers can't lock a newcomer out, and a request
//! being handled is never cut.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::convert::Infallible;
use std::io;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::{Context, Waker};
use std::time::Duration;

use tokio::task::{AbortHandle, JoinSet, yield_now};
use tokio::time::Instant;

/// Finding victims scans the table, so this part of it is cleared at once.
const EVICTED_ONE_IN: usize = 32;
/// How many connections are accepted before those already open get a turn.
const ACCEPTS_IN_A_ROW: usize = 32;
const NO_ROOM_PAUSE: Duration = Duration::from_millis(5);
const NOT_WAITING: u64 = u64::MAX;

/// What a listener allows.
#[derive(Clone, Copy, Debug)]
pub struct Room {
    /// Open connections.
    pub max_connections: usize,
    /// How long one may wait on its peer.
    pub patience: Duration,
}

/// What a listener has done since it last reported, which is at least once a second.
#[derive(Clone, Copy, Debug, Default)]
pub struct Report {
    /// The connections open now.
    pub open: usize,
    /// Those closed because their peer took too long.
    pub timed_out: usize,
    /// Those closed to make room.
    pub evicted: usize,
}

/// Whether one connection is waiting on its peer, and since when. It starts out waiting.
#[derive(Debug)]
pub struct PeerWait {
    accepted: Instant,
    /// Milliseconds after `accepted`.
    since_ms: AtomicU64,
    is_first_try: AtomicBool,
}

impl PeerWait {
    /// The next step is ours, so the connection is kept however long it takes.
    pub fn stop(&self) {
        self.since_ms.store(NOT_WAITING, Relaxed);
    }

    /// The next step is the peer's. If it was already, the time keeps running.
    pub fn start(&self) {
        self.since_ms.fetch_min(self.age_ms(), Relaxed);
    }

    /// The peer has taken a step, and the next is the peer's too.
    pub fn restart(&self) {
        self.since_ms.store(self.age_ms(), Relaxed);
    }

    /// Whether this is the poll made on the spot, after which another always follows unasked.
    pub fn is_first_try(&self) -> bool {
        self.is_first_try.load(Relaxed)
    }

    fn has_lasted(&self, patience: Duration, now: Instant) -> bool {
        let since_ms = self.since_ms.load(Relaxed);
        since_ms != NOT_WAITING && self.accepted + Duration::from_millis(since_ms) + patience <= now
    }

    fn age_ms(&self) -> u64 {
        self.accepted.elapsed().as_millis() as u64
    }
}

/// Runs `serve` on each connection that `accept` gives. Dropping the future closes them all.
pub async fn run<S, A, F>(
    room: Room,
    accept: impl Fn() -> A,
    serve: impl Fn(S, SocketAddr, Arc<PeerWait>) -> F,
    report: impl Fn(Report),
) -> Infallible
where
    A: Future<Output = io::Result<(S, SocketAddr)>>,
    F: Future<Output = ()> + Send + 'static,
{
    let mut table = Table::default();
    let mut sweeps = tokio::time::interval((room.patience / 4).min(Duration::from_secs(1)));
    let mut accepted_count = 0_usize;
    loop {
        let accepted = tokio::select! {
            biased;
            _ = sweeps.tick() => {
                let timed_out = table.expire(room.patience);
                report(Report { open: table.count(), timed_out, evicted: 0 });
                continue;
            }
            accepted = accept() => accepted,
        };
        // Such as having no file descriptor left.
        let mut is_full = accepted
            .as_ref()
            .is_err_and(|error| error.kind() != io::ErrorKind::ConnectionAborted);
        if let Ok((socket, peer)) = accepted {
            table.start(peer, |waiting| serve(socket, peer, waiting));
        }
        while is_full || table.count() > room.max_connections {
            is_full = false;
            match table.evict() {
                0 => tokio::time::sleep(NO_ROOM_PAUSE).await,
                evicted => report(Report {
                    open: table.count(),
                    timed_out: 0,
                    evicted,
                }),
            }
            yield_now().await;
        }
        accepted_count += 1;
        if accepted_count.is_multiple_of(ACCEPTS_IN_A_ROW) {
            yield_now().await;
        }
    }
}

#[derive(Default)]
struct Table {
    tasks: JoinSet<u64>,
    by_age: BTreeMap<u64, Open>,
    accepted: u64,
}

struct Open {
    task: AbortHandle,
    host: IpAddr,
    waiting: Arc<PeerWait>,
}

impl Table {
    /// Runs a connection as far as it goes at once, and keeps it only if it isn't finished.
    fn start<F>(&mut self, peer: SocketAddr, serve: impl FnOnce(Arc<PeerWait>) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let waiting = Arc::new(PeerWait {
            accepted: Instant::now(),
            since_ms: AtomicU64::new(0),
            is_first_try: AtomicBool::new(true),
        });
        let mut connection = Box::pin(serve(waiting.clone()));
        let context = &mut Context::from_waker(Waker::noop());
        if connection.as_mut().poll(context).is_ready() {
            return;
        }
        waiting.is_first_try.store(false, Relaxed);
        self.accepted += 1;
        let age = self.accepted;
        let task = self.tasks.spawn(async move {
            connection.await;
            age
        });
        let host = match peer.ip().to_canonical() {
            // One host commonly has a whole /64.
            IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
            ip => ip,
        };
        let open = Open {
            task,
            host,
            waiting,
        };
        self.by_age.insert(age, open);
    }

    fn count(&mut self) -> usize {
        while let Some(ended) = self.tasks.try_join_next() {
            if let Ok(age) = ended {
                self.by_age.remove(&age);
            }
        }
        self.by_age.len()
    }

    /// Drops those that have waited on their peer for longer than `patience`, and counts them.
    fn expire(&mut self, patience: Duration) -> usize {
        // One whose handler panicked never reported its age.
        self.by_age.retain(|_, open| !open.task.is_finished());
        let now = Instant::now();
        self.by_age
            .extract_if(.., |_, open| open.waiting.has_lasted(patience, now))
            .map(|(_, open)| open.task.abort())
            .count()
    }

    /// Drops a few that are waiting on their peer, and counts them.
    fn evict(&mut self) -> usize {
        let (now, mut newer_by_host) = (Instant::now(), HashMap::new());
        let mut victims = Vec::new();
        for (age, open) in self.by_age.iter().rev() {
            if open.waiting.has_lasted(Duration::ZERO, now) {
                let newer: &mut usize = newer_by_host.entry(open.host).or_default();
                victims.push((Reverse(*newer), *age));
                *newer += 1;
            }
        }
        victims.sort_unstable();
        victims.truncate(self.by_age.len().div_ceil(EVICTED_ONE_IN));
        victims
            .iter()
            .filter_map(|(_, age)| self.by_age.remove(age))
            .map(|open| open.task.abort())
            .count()
    }
}
