//! What a connection's acknowledgements show of its path: how much it carries, and how long data queues on it.
//!
//! TCP fills whatever buffers the kernel and the routers have, and nothing can pass what waits there. So no rate is
//! assumed. A lane that has no deadline sends only as much as was lately acknowledged without queueing for long.

use std::{collections::VecDeque, time::Duration};

use super::ACKNOWLEDGEMENT_INTERVAL;

/// How long a window's bytes may queue. Much less couldn't be told from the listener's own pauses.
const TARGET_WAIT: Duration = ACKNOWLEDGEMENT_INTERVAL.saturating_mul(2);

/// One packet.
const LEAST_WINDOW_BYTES: usize = 1400;

/// A route can change, so the round trip is the quickest acknowledgement of the last one or two such spans.
const ROUND_TRIP_SPAN: Duration = Duration::from_secs(20);

/// A queue that never empties would pass for an ever longer round trip.
const LONGEST_ROUND_TRIP: Duration = Duration::from_secs(2);

/// A busy lane has five a second.
const SAMPLES: usize = 64;

/// A full link is idle now and then, so a wait counts for this long.
const WAIT_MEMORY: Duration = Duration::from_secs(2);

/// A longer one is reported as this. It may have been an outage, and timers that go by it must not outlast the heal.
const LONGEST_WAIT: Duration = Duration::from_secs(3);

/// Each connection of the links that the bound on a round assumes has twice this window, whatever liars send.
const THIN_WINDOW_BYTES: usize = 20_000;

#[derive(Default)]
pub struct Gauge {
    /// Newest first.
    samples: VecDeque<Sample>,
    round_trip: Duration,
    /// When the present span began, and its quickest acknowledgement.
    span: Option<(Duration, Duration)>,
    window_bytes: usize,
    /// Until when it counts as thin. While it keeps to its window, it shows its limit only now and then.
    thin_until: Duration,
    /// Since when it has counted as thin.
    thin_since: Duration,
    /// Whether data that was sent since then has queued too. An outage or a pause delays only what was on its way.
    has_queued_again: bool,
}

struct Sample {
    at: Duration,
    took: Duration,
    bytes: u64,
}

impl Gauge {
    /// So many bytes have been acknowledged since the last of them was sent, which is this long ago.
    pub fn add(&mut self, at: Duration, took: Duration, bytes: u64) {
        let took = took.max(Duration::from_millis(1));
        self.samples.truncate(SAMPLES - 1);
        self.samples.push_front(Sample { at, took, bytes });
        let (began, quickest) = self.span.unwrap_or((at, took));
        if self.span.is_none() || at.saturating_sub(began) >= ROUND_TRIP_SPAN {
            (self.round_trip, self.span) = (quickest, Some((at, took)));
        } else {
            self.span = Some((began, quickest.min(took)));
        }
        self.round_trip = self.round_trip.min(took).min(LONGEST_ROUND_TRIP);
        let allowed = self.round_trip + TARGET_WAIT;
        self.window_bytes = 0;
        // A prompt one shows only that the path carries at least as much. A late one shows its limit.
        for sample in &self.samples {
            let bytes = sample.bytes as f64 * allowed.div_duration_f64(sample.took);
            self.window_bytes = self.window_bytes.max(bytes as usize);
            if sample.took > allowed {
                break;
            }
        }
        if !self.is_narrow() {
            self.thin_until = Duration::ZERO;
        } else if took > allowed {
            if !self.is_thin(at) {
                (self.thin_since, self.has_queued_again) = (at, false);
            }
            self.has_queued_again |= at >= self.thin_since + took;
            self.thin_until = at + ROUND_TRIP_SPAN;
        }
    }

    /// Whether it has lately carried less than a thin link may, be it only for want of anything to send.
    pub fn is_narrow(&self) -> bool {
        self.window_bytes < THIN_WINDOW_BYTES
    }

    pub fn is_thin(&self, now: Duration) -> bool {
        now < self.thin_until
    }

    pub fn stays_thin(&self, now: Duration) -> bool {
        self.is_thin(now) && self.has_queued_again
    }

    /// A thin link loses packets whenever it is full, and is then silent for seconds.
    pub fn is_alive(&self, now: Duration) -> bool {
        self.is_thin(now)
            || (self.samples.front()).is_some_and(|it| now.saturating_sub(it.at) <= WAIT_MEMORY)
    }

    pub fn window_bytes(&self) -> usize {
        self.window_bytes.max(LEAST_WINDOW_BYTES)
    }

    /// The longest that data has lately queued, or zero if that is within the target. Some has been
    /// `unacknowledged` for so long.
    pub fn wait(&self, now: Duration, unacknowledged: Duration) -> Duration {
        let recent =
            (self.samples.iter()).take_while(|it| now.saturating_sub(it.at) <= WAIT_MEMORY);
        let longest = recent.fold(unacknowledged, |longest, it| longest.max(it.took));
        let wait = longest.checked_sub(self.round_trip);
        wait.filter(|it| *it > TARGET_WAIT)
            .unwrap_or_default()
            .min(LONGEST_WAIT)
    }
}
