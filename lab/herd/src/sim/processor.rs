//! A simulated server's share of a core.
//!
//! The real server runs, and is charged the [costs](super::costs) of what it is seen to do at its
//! port and with its key. Its datagrams leave once the work before them is paid for, and its task
//! isn't polled while it is in debt. So what it leaves unread piles up in its receive buffer, and
//! a server that sheds load early gains by it here as it would on a machine.

use std::fmt;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::ready;
use std::time::Duration;

use serde::Serialize;
use tokio::time::{Instant, sleep};

use super::costs;
use crate::link::TICK;

/// One server's processor. Clones are the same one.
#[derive(Clone, Default)]
pub struct Processor(Arc<Mutex<Account>>);

#[derive(Default)]
struct Account {
    /// Without one, work is counted but takes no time.
    share: Option<f64>,
    busy_until: Option<Instant>,
    work: Work,
}

/// What servers have done.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Work {
    /// What it all costs, in seconds of a whole core.
    pub cpu_s: f64,
    /// Key agreements, whether or not the question opened.
    pub agreements: u64,
    /// Datagrams read.
    pub datagrams_in: u64,
    /// Datagrams that found the receive buffer full.
    pub datagrams_overflowed: u64,
    /// Datagrams sent.
    pub datagrams_out: u64,
    /// The calls to the kernel that those take.
    pub bursts_out: u64,
    /// Connections accepted.
    pub connections: u64,
}

impl Processor {
    /// Holds it to this share of a core from now on, or lets it be infinitely fast.
    pub fn set_share(&self, share: Option<f64>) {
        self.account().share = share;
    }

    /// What it has been charged for.
    pub fn work(&self) -> Work {
        self.account().work
    }

    /// Runs `task` in each tick that earlier work hasn't used up.
    pub async fn run<F: Future>(self, task: F) -> F::Output {
        let (mut task, mut paid) = (pin!(task), pin!(sleep(Duration::ZERO)));
        poll_fn(|context| {
            while self.debt() >= TICK {
                paid.as_mut().reset(Instant::now() + TICK);
                ready!(paid.as_mut().poll(context));
            }
            task.as_mut().poll(context)
        })
        .await
    }

    /// Charges one key agreement.
    pub fn agree(&self) {
        self.charge(costs::AGREEMENT).work.agreements += 1;
    }

    pub(super) fn read_datagram(&self) {
        self.charge(costs::DATAGRAM_IN).work.datagrams_in += 1;
    }

    pub(super) fn overflow(&self) {
        self.account().work.datagrams_overflowed += 1;
    }

    pub(super) fn begin_burst(&self) {
        self.charge(costs::BURST_OUT).work.bursts_out += 1;
    }

    pub(super) fn send_datagram(&self, bytes: usize) {
        let cost = costs::KB_BY_DATAGRAM * bytes as u32 / 1000;
        self.charge(cost).work.datagrams_out += 1;
    }

    pub(super) fn accept(&self) {
        self.charge(costs::CONNECTION).work.connections += 1;
    }

    pub(super) fn write(&self, bytes: usize) {
        drop(self.charge(costs::KB_BY_STREAM * bytes as u32 / 1000));
    }

    /// How long it will take over the work that it has been charged.
    pub(super) fn debt(&self) -> Duration {
        let busy_until = self.account().busy_until;
        busy_until.map_or(Duration::ZERO, |end| end - Instant::now())
    }

    fn charge(&self, cost: Duration) -> MutexGuard<'_, Account> {
        let (debt, mut account) = (self.debt(), self.account());
        account.work.cpu_s += cost.as_secs_f64();
        account.busy_until =
            (account.share).map(|share| Instant::now() + debt + cost.div_f64(share));
        account
    }

    fn account(&self) -> MutexGuard<'_, Account> {
        self.0.lock().expect("no holder panics")
    }
}

impl std::iter::Sum for Work {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |sum, each| Self {
            cpu_s: sum.cpu_s + each.cpu_s,
            agreements: sum.agreements + each.agreements,
            datagrams_in: sum.datagrams_in + each.datagrams_in,
            datagrams_overflowed: sum.datagrams_overflowed + each.datagrams_overflowed,
            datagrams_out: sum.datagrams_out + each.datagrams_out,
            bursts_out: sum.bursts_out + each.bursts_out,
            connections: sum.connections + each.connections,
        })
    }
}

impl fmt::Display for Work {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{:.1} s of a core for {} agreements, {} connections, {} datagrams in and {} out in {} bursts; \
             {} more overflowed",
            self.cpu_s,
            self.agreements,
            self.connections,
            self.datagrams_in,
            self.datagrams_out,
            self.bursts_out,
            self.datagrams_overflowed
        )
    }
}
