//! Has the kernel leave a crowd's needless handshakes unanswered.
//!
//! A connection that is refused costs a seventh of an answer, and a client that hears nothing opens a dozen. One whose
//! handshake is dropped costs nothing, and a client that needs it tries again by itself. So beside a long line,
//! connections may take a small part of the server, and the rest are dropped by lot.
//!
//! - **Only a long line counts.** A connection is noted only if its own range would wait longer than a retry takes.
//! - **That part grows with the streams' share of the answers,** so the door is wide for a crowd without datagrams.
//! - **A range that opens many draws its own lots,** so a flood lowers nobody else's odds.
//!
//! See `journal/speed/a-door-that-drops-handshakes.md`.

mod odds;

use std::convert::Infallible;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::sync::{Arc, Mutex, MutexGuard};

use lanternway_format::admission::{Prefix, Width};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::scheduler::{Class, Party};
use super::uplink::Uplink;
use crate::Metrics;
pub use odds::Odds;
use odds::{Ledger, Load, RETRY, STEP};

pub(super) struct Doorkeeper {
    ledger: Mutex<Ledger>,
    /// The hosts whose handshakes are always answered, beside known servers'.
    spared: Vec<Prefix>,
    uplink: Arc<Uplink>,
    started: Instant,
    noted: Notify,
}

impl Doorkeeper {
    /// A proxy has answered its clients' handshakes already, so dropping its own would only make them wait. One on this
    /// host may be unnamed.
    pub(super) fn new(uplink: Arc<Uplink>, proxies: &[IpAddr]) -> Self {
        let own = [Ipv4Addr::LOCALHOST.into(), Ipv6Addr::LOCALHOST.into()];
        Self {
            ledger: Mutex::default(),
            spared: proxies.iter().chain(&own).copied().map(host).collect(),
            uplink,
            started: Instant::now(),
            noted: Notify::new(),
        }
    }

    /// Notes a connection, if it is a client's beside a long line.
    pub(super) fn note(&self, party: Party) {
        if let Party::Client(from) = party
            && !self.spared.contains(&host(from))
            && !(self.uplink.expected_wait(party, Class::Datagram)).is_ok_and(|it| it < RETRY)
        {
            self.ledger().note(self.started.elapsed(), from);
            self.noted.notify_one();
        }
    }

    /// Tells the odds whenever they change.
    pub(super) async fn keep(&self, metrics: &Metrics, tell: impl Fn(Odds)) -> Infallible {
        let counts = || [&metrics.useful_streams, &metrics.datagrams_opened].map(|it| it.get());
        loop {
            while self.ledger().is_idle() {
                self.noted.notified().await;
            }
            let before = counts();
            sleep(STEP).await;
            let [streams, datagrams] = counts();
            let load = Load {
                streams: streams - before[0],
                datagrams: datagrams - before[1],
                connection: self.uplink.time_for_connection(),
                is_common_long: self.uplink.common_wait() >= RETRY,
            };
            self.step(load).into_iter().for_each(&tell);
        }
    }

    fn step(&self, load: Load) -> Option<Odds> {
        let mut ledger = self.ledger();
        let has_changed = ledger.step(self.started.elapsed(), load);
        let mut odds = has_changed.then(|| ledger.odds.clone())?;
        (odds.ranges).splice(..0, self.spared.iter().map(|host| (*host, 1.0)));
        Some(odds)
    }

    fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.ledger.lock().expect("no panic under the lock")
    }
}

fn host(address: IpAddr) -> Prefix {
    Prefix::of(address.to_canonical(), Width::Host)
}
