//! Accepts connections, and bounds those held in number and in time.
//!
//! A connection is either waiting on its peer, for a request or for room to write, or on us. Only
//! the first kind times out. A listener never stops accepting: when it is full, the range of
//! addresses that holds the most loses some, whatever they are waiting for.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::convert::Infallible;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64};
use std::task::{Context, Waker};
use std::time::Duration;

use lanternway_format::admission::{Prefix, Width};
use socket2::{Domain, Socket, Type};
use tokio::net::{TcpListener, TcpSocket, lookup_host};
use tokio::task::{AbortHandle, JoinSet, yield_now};
use tokio::time::Instant;

/// How many connections may wait to be accepted.
const BACKLOG: i32 = 1024;

/// Finding victims scans the table, so this part of it is cleared at once.
const EVICTED_ONE_IN: usize = 32;
/// This part of the table, the newest, goes after the rest of its host's. A request has to arrive
/// and be answered in the time that it takes to fill.
const SPARED_ONE_IN: usize = 2;
/// How many connections are accepted before those already open get a turn.
const ACCEPTS_IN_A_ROW: usize = 32;
const NO_ROOM_PAUSE: Duration = Duration::from_millis(5);
/// A reader that keeps moving has this many times the patience to make room for one more write.
/// Its reply stays in memory meanwhile, so it can't be for ever.
const DRAINING_PATIENCE: u32 = 60;
const NOT_WAITING: u64 = u64::MAX;
const BEING_HANDLED: u64 = u64::MAX - 1;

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
    is_draining: AtomicBool,
    pool: AtomicU8,
}

impl PeerWait {
    /// The next step is ours, so the connection doesn't time out.
    pub fn stop(&self) {
        self.since_ms.store(NOT_WAITING, Relaxed);
    }

    /// The same, for work that would be lost with the connection. It is its host's last to be cut.
    pub fn stop_for_work(&self) {
        self.since_ms.store(BEING_HANDLED, Relaxed);
    }

    /// The next step is the peer's. If it was already, the time keeps running.
    pub fn start(&self) {
        self.since_ms.fetch_min(self.age_ms(), Relaxed);
    }

    /// The peer has taken a step, and the next is the peer's too.
    pub fn restart(&self) {
        self.since_ms.store(self.age_ms(), Relaxed);
    }

    /// Says whether it waits for room in a socket whose own timeout cuts a peer that reads nothing.
    pub fn set_draining(&self, is_draining: bool) {
        self.is_draining.store(is_draining, Relaxed);
    }

    /// Moves it from pool 0 to another. Pools share the listener equally, however many addresses each has.
    pub fn join_pool(&self, pool: u8) {
        self.pool.store(pool, Relaxed);
    }

    /// Whether this is the poll made on the spot, after which another always follows unasked.
    pub fn is_first_try(&self) -> bool {
        self.is_first_try.load(Relaxed)
    }

    fn has_lasted(&self, patience: Duration, now: Instant) -> bool {
        let since_ms = self.since_ms.load(Relaxed);
        let patience = match self.is_draining.load(Relaxed) {
            true => patience * DRAINING_PATIENCE,
            false => patience,
        };
        since_ms < BEING_HANDLED
            && self.accepted + Duration::from_millis(since_ms) + patience <= now
    }

    fn age_ms(&self) -> u64 {
        self.accepted.elapsed().as_millis() as u64
    }
}

/// What to bind for a configured `HOST:PORT`.
///
/// Of a name's addresses that is an IPv4 one, since more clients can reach it. `[::]` means every
/// address of the machine, which on a kernel without IPv6 is spelled `0.0.0.0`.
pub async fn listen_address(configured: &str) -> io::Result<SocketAddr> {
    let found = lookup_host(configured)
        .await?
        .min_by_key(SocketAddr::is_ipv6);
    let address = found.ok_or(io::ErrorKind::NotFound)?;
    if address.is_ipv4() || TcpSocket::new_v6().is_ok() {
        Ok(address)
    } else if address.ip().is_unspecified() {
        Ok((Ipv4Addr::UNSPECIFIED, address.port()).into())
    } else {
        let cause = "this machine has no IPv6";
        Err(io::Error::new(io::ErrorKind::Unsupported, cause))
    }
}

/// A socket that doesn't block, and for which `[::]` means IPv4 too, whatever the system's default.
pub fn open_socket(address: SocketAddr, kind: Type) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), kind, None)?;
    socket.set_nonblocking(true)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    Ok(socket)
}

/// Listens with [such a socket](open_socket).
pub fn bind(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let socket = open_socket(address, Type::STREAM)?;
    socket.set_reuse_address(cfg!(unix))?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(socket.into())
}

/// Whether a socket at the `wide` address also takes the other. One at `[::]` takes both families.
pub fn covers(wide: SocketAddr, other: SocketAddr) -> bool {
    let takes_all = wide.ip().is_unspecified() && (wide.is_ipv6() || other.is_ipv4());
    wide.port() == other.port() && (takes_all || wide.ip() == other.ip())
}

/// Listens at the [`listen_address`].
pub async fn listen(configured: &str) -> io::Result<TcpListener> {
    TcpListener::from_std(bind(listen_address(configured).await?)?)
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
    peer: IpAddr,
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
            is_draining: AtomicBool::new(false),
            pool: AtomicU8::new(0),
        });
        // It has no task yet, which would keep its panic from ending the listener.
        let first_try = catch_unwind(AssertUnwindSafe(|| {
            let mut connection = Box::pin(serve(waiting.clone()));
            let context = &mut Context::from_waker(Waker::noop());
            (connection.as_mut().poll(context).is_pending()).then_some(connection)
        }));
        let Ok(Some(connection)) = first_try else {
            return;
        };
        waiting.is_first_try.store(false, Relaxed);
        self.accepted += 1;
        let age = self.accepted;
        let task = self.tasks.spawn(async move {
            connection.await;
            age
        });
        let open = Open {
            task,
            peer: peer.ip(),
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

    /// Drops a few from the heaviest ranges, and counts them.
    ///
    /// Among one host's, the oldest that wait on their peer go first. Then come the newest that
    /// wait on us, since the oldest are about to be served.
    fn evict(&mut self) -> usize {
        let count = self.by_age.len();
        let mut holders: Vec<_> = (self.by_age.iter().rev().enumerate())
            .map(|(newer, (&age, open))| {
                let is_spared = newer < count / SPARED_ONE_IN;
                let worth = match open.waiting.since_ms.load(Relaxed) {
                    BEING_HANDLED => (true, true, true, newer),
                    NOT_WAITING => (false, is_spared, true, newer),
                    _ => (false, is_spared, false, count - newer),
                };
                (open.waiting.pool.load(Relaxed), open.peer, (worth, age))
            })
            .collect();
        holders.sort_unstable_by_key(|(_, _, (worth, _))| Reverse(*worth));
        heaviest_first(holders)
            .take(count.div_ceil(EVICTED_ONE_IN))
            .filter_map(|(_, age)| self.by_age.remove(&age))
            .map(|open| open.task.abort())
            .count()
    }
}

/// The order in which places are taken away when there are too few.
///
/// Each place has a pool and an address, and they are given with the most worth keeping first.
/// The largest pool loses first, within it the wide range that holds the most, within that the
/// narrow range, and within that the host.
pub fn heaviest_first<T>(mut places: Vec<(u8, IpAddr, T)>) -> impl Iterator<Item = T> {
    // Each pass deals out one group's places in turn with every other's, and keeps their order.
    for width in [
        Some(Width::Host),
        Some(Width::Narrow),
        Some(Width::Wide),
        None,
    ] {
        let mut held = HashMap::<_, usize>::new();
        let mut ranked: Vec<_> = (places.into_iter())
            .map(|place| {
                let range = width.map(|width| Prefix::of(place.1.to_canonical(), width));
                let rank = held.entry((place.0, range)).or_default();
                *rank += 1;
                (*rank, place)
            })
            .collect();
        ranked.sort_by_key(|(rank, _)| *rank);
        places = ranked.into_iter().map(|(_, place)| place).collect();
    }
    places.into_iter().rev().map(|(_, _, place)| place)
}
