//! A test network whose documents and clock the tests control.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use lanternway_client::{Builder, Client};
use lanternway_format::testing::{TestNetwork, entry};
use lanternway_format::{
    Document, NetworkFile, Period, PublicKey, Role, Timestamp, UnverifiedDocument,
};
use lanternway_net::system_time;
use tokio::time::Instant;

use crate::mock::{Content, address};

pub const PERIOD: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub struct World {
    pub test: TestNetwork,
    /// Tokio's clock, which may be virtual, at the start of period 100.
    origin: Instant,
    /// The true time at `origin`.
    start: Timestamp,
}

impl World {
    /// A network at the start of period 100.
    pub fn new(fallbacks: impl IntoIterator<Item = SocketAddr>) -> Self {
        Self::with(fallbacks, |_| {})
    }

    pub fn with(
        fallbacks: impl IntoIterator<Item = SocketAddr>,
        edit: impl FnOnce(&mut NetworkFile),
    ) -> Self {
        let start = Timestamp::from_secs(system_time().as_secs());
        let fallbacks = fallbacks
            .into_iter()
            .map(|address| format!("http://{address}"))
            .collect();
        let test = TestNetwork::with(start - PERIOD * 99, PERIOD, |file| {
            file.fallbacks = fallbacks;
            edit(file);
        });
        Self {
            test,
            origin: Instant::now(),
            start,
        }
    }

    pub fn now(&self) -> Timestamp {
        self.start + self.origin.elapsed()
    }

    pub async fn sleep_until(&self, time: Timestamp) {
        tokio::time::sleep(time.since(self.now())).await;
    }

    /// Waits until clients begin to ask for list 101. One that starts before then first asks for the time.
    pub async fn await_window(&self) {
        let opens = lanternway_download::pace::fetch_ahead_at(
            self.test.network.schedule(),
            Period(101),
            0.0,
        );
        self.sleep_until(opens).await;
    }

    pub fn top_of(&self, period: u64) -> Timestamp {
        self.test.network.schedule().valid_after(Period(period))
    }

    pub fn client(&self) -> Builder {
        let world = self.clone();
        Client::builder(self.test.network.clone())
            .in_memory()
            .clock(move || world.now())
    }

    /// Thirty relays, one of which changes each period.
    pub fn document(&self, period: u64) -> Document {
        let entries = (0..30).map(|n| entry(period as u32 + n)).collect();
        self.test
            .sign(self.test.body(Period(period), None, entries))
    }

    /// Serves `target`, whatever is held.
    pub fn only(&self, target: &UnverifiedDocument) -> Content {
        let (period, snapshot) = (
            target.period().0,
            lanternway_codec::encode_lean(None, target),
        );
        Arc::new(move |_| (period, Some(snapshot.clone().into())))
    }

    /// Serves as a cache does, where each period up to `last` is published at its cut.
    pub fn up_to(&self, last: u64) -> Content {
        let world = self.clone();
        Arc::new(move |held| {
            let (schedule, now) = (world.test.network.schedule(), world.now());
            let (in_use, newest) = (
                schedule.period_at(now).0.min(last),
                schedule.round_at(now).0.min(last),
            );
            let target = if held < in_use { in_use } else { newest };
            let update = (held < target).then(|| {
                let base = (held > 0).then(|| world.document(held));
                lanternway_codec::encode_lean(
                    base.as_ref().map(|base| &***base),
                    &world.document(target),
                )
                .into()
            });
            (target, update)
        })
    }
}

/// A list of the caches with these numbers, which have no keys.
pub fn listing(test: &TestNetwork, period: u64, caches: std::ops::Range<u16>) -> Document {
    let listed = |number: u16| {
        let mut cache = entry(number.into());
        (cache.profile.role, cache.profile.onion_key) = (Role::Cache, PublicKey([0; 32]));
        cache.profile.ipv4 = Some(address(number).to_string().parse().unwrap());
        cache
    };
    test.sign(test.body(Period(period), None, caches.map(listed).collect()))
}
