//! How long a weight that scanners gave outlasts their measurements.
//!
//! An authority that has no measurement of such a relay abstains, or each fault of a scanner would move weights. Both
//! limits on that are counted in memory, so a restart only makes it abstain for longer.

use std::{collections::HashMap, sync::Arc, time::Duration};

use lanternway_format::{Body, Entry, PublicKey, Timestamp};

use crate::{Measurement, Policy, bandwidth::MAX_AGE};

/// After so long without a sign of any scanner, the network is taken to have given them up.
const ABANDONED_AFTER: Duration = Duration::from_secs(28 * 24 * 3600);

/// What a weight that scanners gave is worth to an authority without a fresh file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    /// Others may be measuring, so it stays.
    Stays,
    /// Its own file has grown old, so the relay gets no more than that weight, nor than its own figure.
    Caps,
    /// Nobody measures any more.
    Lapsed,
}

#[derive(Default)]
pub struct Standings {
    /// When a scanner was last known to work, and the newest list that was looked at.
    last_sign: Option<(Timestamp, Arc<Body>)>,
    /// Since when the fresh file has lacked each measured relay.
    missing_since: HashMap<PublicKey, Timestamp>,
}

impl Standings {
    /// Call it once for each vote.
    pub fn update(
        &mut self,
        list: Option<&Arc<Body>>,
        policy: &Policy,
        now: Timestamp,
    ) -> Standing {
        let Some(list) = list else {
            return Standing::Stays;
        };
        let file = policy.fresh_measurements(now);
        let missing = (list.entries.iter().filter(|it| it.is_measured()))
            .map(|it| it.profile.identity)
            .filter(|it| Measurement::of(it, file) == Measurement::Missing);
        let since = |it| (it, self.missing_since.get(&it).copied().unwrap_or(now));
        self.missing_since = missing.map(since).collect();

        let is_quiet = |(_, before): &(_, Arc<Body>)| file.is_none() && !shows_news(before, list);
        let sign = self
            .last_sign
            .take()
            .filter(is_quiet)
            .map_or(now, |it| it.0);
        self.last_sign = Some((sign, list.clone()));
        if now.since(sign) > ABANDONED_AFTER {
            Standing::Lapsed
        } else if file.is_none() && policy.measurements.is_some() {
            Standing::Caps
        } else {
            Standing::Stays
        }
    }

    /// What the file says of a relay. If it has only lately lost one that was measured, that is the file's fault, and it
    /// says nothing. That ends, since a scanner may leave out a relay that evades it.
    pub fn measurement(&self, relay: &PublicKey, policy: &Policy, now: Timestamp) -> Measurement {
        let is_lately_lost =
            (self.missing_since.get(relay)).is_some_and(|it| now.since(*it) <= MAX_AGE);
        Measurement::of(
            relay,
            policy.fresh_measurements(now).filter(|_| !is_lately_lost),
        )
    }
}

/// Whether a relay has been measured for the first time, or has risen. One can fall by its own word.
fn shows_news(before: &Body, list: &Body) -> bool {
    let is_news = |entry: &Entry| {
        let earlier = before.entry(&entry.profile.identity);
        earlier.is_none_or(|it| !it.is_measured() || it.weight < entry.weight)
    };
    list.entries
        .iter()
        .filter(|it| it.is_measured())
        .any(is_news)
}
