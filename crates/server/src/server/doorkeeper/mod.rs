//! Has the kernel leave a crowd's needless handshakes unanswered.
//!
//! A connection that is refused costs a seventh of an answer, and a client that hears nothing opens a dozen. One whose
//! handshake is dropped costs nothing, and a client that needs it tries again by itself. So beside a long line,
//! connections may take a small part of the server, and the rest are dropped by lot.
//!
//! - **Only a long line counts.** A connection is noted only if its own range would wait longer than a retry takes.
//! - **That part grows with the streams' share of the answers,** so the door is wider for a crowd without datagrams.
//!   It shrinks as the line grows, since more connections then bring no more answers.
//! - **A range that opens many draws its own lots,** so a flood lowers nobody else's odds.
//!
//! See `journal/speed/a-door-that-drops-handshakes.md`.

mod odds;
mod spared;

use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard};

use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::Probers;
use super::scheduler::{Class, Party};
use super::uplink::Uplink;
use crate::Metrics;
pub use odds::Odds;
use odds::{Ledger, Load, RETRY, STEP};
use spared::Spared;

pub(super) struct Doorkeeper {
    ledger: Mutex<Ledger>,
    spared: Mutex<Spared>,
    uplink: Arc<Uplink>,
    started: Instant,
    noted: Notify,
}

impl Doorkeeper {
    pub(super) fn new(uplink: Arc<Uplink>, proxies: &[IpAddr], probers: Option<&Probers>) -> Self {
        Self {
            ledger: Mutex::default(),
            spared: Spared::new(proxies, probers.map(Probers::hosts)).into(),
            uplink,
            started: Instant::now(),
            noted: Notify::new(),
        }
    }

    /// Notes a connection, if it is a client's beside a long line.
    pub(super) fn note(&self, party: Party) {
        if let Party::Client(from) = party
            && !self.spared().contains(from)
            && !(self.uplink.expected_wait(party, Class::Datagram)).is_ok_and(|it| it < RETRY)
        {
            self.ledger().note(self.started.elapsed(), from);
            self.noted.notify_one();
        }
    }

    /// Notes a request that claims to be an authority's probe or test download.
    pub(super) fn note_prober(&self, from: IpAddr) {
        self.spared().note_prober(self.started.elapsed(), from);
    }

    /// Whether most handshakes from this address are dropped.
    pub(super) fn is_narrow_for(&self, from: IpAddr) -> bool {
        let odds = self.ledger().odds.of(from);
        odds < 0.5 && !self.spared().contains(from)
    }

    /// Tells the odds whenever they change.
    pub(super) async fn keep(&self, metrics: &Metrics, tell: impl Fn(Odds)) -> Infallible {
        let counts = || [&metrics.useful_streams, &metrics.datagrams_opened].map(|it| it.get());
        let mut told = Odds::default();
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
                common_wait: self.uplink.common_wait(),
            };
            let odds = self.step(load);
            if odds != told {
                told.clone_from(&odds);
                tell(odds);
            }
        }
    }

    fn step(&self, load: Load) -> Odds {
        let mut odds = self.ledger().step(self.started.elapsed(), load).clone();
        if odds != Odds::default() {
            (odds.ranges).splice(..0, self.spared().hosts().map(|host| (host, 1.0)));
        }
        odds
    }

    fn spared(&self) -> MutexGuard<'_, Spared> {
        self.spared.lock().expect("no panic under the lock")
    }

    fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.ledger.lock().expect("no panic under the lock")
    }
}
