//! Keeps a cache within its monthly cap on traffic. See journal/design/a-monthly-cap.md.

mod ledger;
mod report;
mod store;

use std::convert::Infallible;
use std::sync::Arc;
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

pub(crate) struct Cap {
    meter: Meter,
    ledger: watch::Sender<Ledger>,
    store: Store,
    /// Why it stays closed, though the ledger would let it open.
    pub(crate) obstacle: watch::Sender<Option<String>>,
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
            store,
            obstacle: watch::Sender::default(),
        }))
    }

    /// Keeps the ledger, and stores it once more when the future is dropped.
    pub(crate) async fn run(self: &Arc<Self>) -> Infallible {
        let _last_write = StoreOnDrop(self);
        tokio::select! {
            never = self.count() => never,
            never = self.store.keep(&self.ledger) => never,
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
        match *self.obstacle.borrow() {
            Some(_) => Mode::Closed,
            None => self.ledger.borrow().mode(),
        }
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
        self.0.store.write_last(&self.0.ledger);
    }
}
