//! Keeps a cache within its monthly cap on traffic. See journal/design/a-monthly-cap.md.

mod ledger;
mod report;
mod store;

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use lanternway_announce::ProbeLog;
use lanternway_server::Meter;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

pub(crate) use self::ledger::Mode;
use self::ledger::{Ledger, Terms};
use self::store::Store;
use crate::Config;

/// A kill forgets the traffic of this long, and of a write that is under way.
const TICK: Duration = Duration::from_secs(1);
/// A cache that spends little is stored this often.
const STORE_INTERVAL: Duration = Duration::from_secs(60);

pub(crate) struct Cap {
    meter: Meter,
    ledger: watch::Sender<Ledger>,
    store: Mutex<Store>,
    is_unstored: AtomicBool,
}

impl Cap {
    /// `None` if the configuration sets no cap.
    pub(crate) fn open(config: &Config, period: Duration, meter: Meter) -> Option<Arc<Self>> {
        let terms = Terms {
            cap_bytes: config.monthly_traffic? as i64,
            period,
        };
        let store = Store::new(config);
        let mut ledger = (store.read()).unwrap_or_else(|| Ledger::new(terms, rand::random()));
        ledger.adopt(terms);
        Some(Arc::new(Self {
            meter,
            ledger: watch::Sender::new(ledger),
            store: store.into(),
            is_unstored: false.into(),
        }))
    }

    /// Keeps the ledger, and stores it once more when the future is dropped.
    pub(crate) async fn run(self: &Arc<Self>) -> Infallible {
        let _last_write = StoreOnDrop(self);
        tokio::select! {
            never = self.count() => never,
            never = self.keep_stored() => never,
        }
    }

    async fn count(&self) -> Infallible {
        let (mut counted, mut told) = (Instant::now(), None);
        loop {
            let before = std::mem::replace(&mut counted, Instant::now());
            self.advance(counted - before);
            if told.replace(self.mode()) != told {
                self.finding().log();
            }
            sleep(TICK.min(self.terms().period / 24)).await;
        }
    }

    fn advance(&self, time: Duration) {
        (self.ledger).send_modify(|it| it.advance(time, self.meter.take_bytes() as i64));
    }

    /// On another thread, so that a slow disk holds up neither clients nor the count.
    async fn keep_stored(self: &Arc<Self>) -> Infallible {
        let mut ledger = self.ledger.subscribe();
        loop {
            let (cap, stored) = (self.clone(), ledger.borrow().clone());
            let _ended = tokio::task::spawn_blocking(move || cap.write()).await;
            let is_due =
                |it: &Ledger| it.has_outspent(&stored) || it.age > stored.age + STORE_INTERVAL;
            drop(ledger.wait_for(is_due).await);
        }
    }

    fn write(&self) {
        let store = self.store.lock().expect("no panic under the lock");
        let ledger = self.ledger.borrow().clone();
        let error = store.write(&ledger).err();
        if let (false, Some(error)) = (self.is_unstored.swap(error.is_some(), Relaxed), error) {
            tracing::error!("can't store the count of traffic: {error}");
        }
    }

    /// Keeps the cache out of the list while it isn't serving. Clients keep a guard of any listed capacity,
    /// so only the loss of `Running` sends them elsewhere.
    pub(crate) async fn steer(&self, probes: &ProbeLog) -> Infallible {
        loop {
            self.until(|mode| mode != Mode::Serving).await;
            probes.withhold(Some(
                "it is resting, to keep within `monthly_traffic`".into(),
            ));
            self.until(|mode| mode == Mode::Serving).await;
            probes.withhold(None);
        }
    }

    pub(crate) async fn until(&self, holds: impl Fn(Mode) -> bool) {
        drop(
            self.ledger
                .subscribe()
                .wait_for(|it| holds(it.mode()))
                .await,
        );
    }

    pub(crate) fn mode(&self) -> Mode {
        self.ledger.borrow().mode()
    }

    /// Whether it is out of the list, or not yet back, by its own wish.
    pub(crate) fn is_away(&self) -> bool {
        self.ledger.borrow().is_away()
    }

    pub(crate) fn most_capacity_kb_s(&self) -> u32 {
        self.terms().most_capacity_kb_s()
    }

    fn terms(&self) -> Terms {
        self.ledger.borrow().terms
    }
}

struct StoreOnDrop<'a>(&'a Cap);

impl Drop for StoreOnDrop<'_> {
    fn drop(&mut self) {
        self.0.advance(Duration::ZERO);
        self.0.write();
    }
}
