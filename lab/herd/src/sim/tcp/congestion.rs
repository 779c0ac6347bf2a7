//! How fast a simulated connection sends: the outline of BBR, which the measured machines use.
//!
//! It has the start, the drain, the probing and the window in recovery. It lacks BBR's search for
//! policers and its pauses to measure the round trip, which come only after many seconds.

use std::time::Duration;

/// The first window, which Linux sends without pacing.
pub(super) const FIRST_SEGMENTS: usize = 10;
const STARTUP_GAIN: f64 = 2.885;
const WINDOW_GAIN: f64 = 2.0;
/// Each for a round trip, in turn. A rise goes on until it has filled the path or lost a packet.
const PROBING_GAINS: [f64; 8] = [1.0, 1.0, 1.0, 1.25, 0.75, 1.0, 1.0, 1.0];
/// The start ends when the rate has grown by less than this, for [`FLAT_ROUNDS`] in a row.
const GROWTH: f64 = 1.25;
const FLAT_ROUNDS: u32 = 3;
/// The path's rate is the best of this many round trips.
const REMEMBERED_ROUNDS: usize = 10;
/// The least round trip is measured anew after this long.
const REMEMBERED_LEAST: Duration = Duration::from_secs(10);
/// Added to the window, for acknowledgements that are bunched.
const SPARE_SEGMENTS: f64 = 6.0;

pub(super) const SEGMENT_BYTES: u64 = 1448;

/// Rates are in segments a second.
pub(super) struct Congestion {
    window: usize,
    /// While losses are repaired: the window to go back to, and the packet whose arrival ends that.
    recovery: Option<(usize, u64)>,
    pace: f64,
    least_round_trip: Duration,
    /// When that was measured, once a packet has shown it.
    least_since: Option<Duration>,
    rates: [f64; REMEMBERED_ROUNDS],
    round: usize,
    round_ends: u64,
    /// The rate when it last grew, and the round trips since.
    plateau: (f64, u32),
    has_drained: bool,
    /// Which of [`PROBING_GAINS`] holds, and since when.
    phase: (usize, Duration),
    delivered: Mark,
}

/// How much had been delivered when a packet was sent. Its acknowledgement then gives a rate.
#[derive(Clone, Copy, Default)]
pub(super) struct Mark {
    segments: u64,
    time: Duration,
    /// The sender had run out of bytes, so the rate says little about the path.
    was_idle: bool,
}

/// What one acknowledgement showed.
pub(super) struct Feedback {
    pub arrived: usize,
    pub lost: usize,
    pub in_flight: usize,
    /// Of the newest packet that arrived.
    pub number: u64,
    pub mark: Mark,
    pub round_trip: Duration,
    pub next_number: u64,
}

impl Congestion {
    pub fn new(round_trip: Duration) -> Self {
        Self {
            window: FIRST_SEGMENTS,
            recovery: None,
            pace: STARTUP_GAIN * FIRST_SEGMENTS as f64 / round_trip.as_secs_f64(),
            least_round_trip: round_trip,
            least_since: None,
            rates: [0.0; REMEMBERED_ROUNDS],
            round: 0,
            round_ends: 0,
            plateau: (0.0, 0),
            has_drained: false,
            phase: (0, Duration::ZERO),
            delivered: Mark::default(),
        }
    }

    pub fn window(&self) -> usize {
        self.window
    }

    /// The time from one full segment to the next.
    pub fn gap(&self) -> Duration {
        Duration::from_secs_f64(1.0 / self.pace)
    }

    pub fn mark(&mut self, in_flight: usize, was_idle: bool, now: Duration) -> Mark {
        if in_flight == 0 {
            self.delivered.time = now;
        }
        Mark {
            was_idle,
            ..self.delivered
        }
    }

    pub fn handle_timeout(&mut self, next_number: u64) {
        let before = self.recovery.map_or(self.window, |(window, _)| window);
        (self.window, self.recovery) = (1, Some((before, next_number)));
    }

    pub fn handle_feedback(&mut self, feedback: &Feedback, now: Duration) {
        self.measure(feedback, now);
        let (rate, is_starting) = (self.rate(), self.plateau.1 < FLAT_ROUNDS);
        let in_path = rate * self.least_round_trip.as_secs_f64();
        self.has_drained |= !is_starting && feedback.in_flight as f64 <= in_path + SPARE_SEGMENTS;
        let gain = PROBING_GAINS[self.phase.0];
        let is_full =
            feedback.lost > 0 || feedback.in_flight as f64 >= in_path * gain + SPARE_SEGMENTS;
        if self.has_drained
            && now >= self.phase.1 + self.least_round_trip
            && (gain <= 1.0 || is_full)
        {
            self.phase = ((self.phase.0 + 1) % PROBING_GAINS.len(), now);
        }
        self.pace = match (is_starting, self.has_drained) {
            (true, _) => self.pace.max(rate * STARTUP_GAIN),
            (_, false) => rate / STARTUP_GAIN,
            (_, true) => rate * PROBING_GAINS[self.phase.0],
        };

        // A loss only holds the window to what arrives, until it is repaired.
        let conserving = feedback.in_flight + feedback.arrived;
        match self.recovery {
            None if feedback.lost > 0 => {
                self.recovery = Some((self.window, feedback.next_number));
                self.window = conserving;
                return;
            }
            Some((before, until)) if feedback.number >= until && feedback.lost == 0 => {
                (self.window, self.recovery) = (self.window.max(before), None);
            }
            Some((_, until)) => {
                self.window = self.window.saturating_sub(feedback.lost).max(conserving);
                if feedback.number < until {
                    return;
                }
            }
            None => {}
        }
        let gain = match self.has_drained {
            true => WINDOW_GAIN,
            false => STARTUP_GAIN,
        };
        let target = (in_path * gain + SPARE_SEGMENTS) as usize;
        if !is_starting {
            self.window = target.min(self.window + feedback.arrived);
        } else if self.window < target || self.delivered.segments <= FIRST_SEGMENTS as u64 {
            self.window += feedback.arrived;
        }
    }

    fn measure(&mut self, feedback: &Feedback, now: Duration) {
        let (mark, before) = (feedback.mark, self.rate());
        self.delivered.segments += feedback.arrived as u64;
        self.delivered.time = now;
        let is_stale = now > *self.least_since.get_or_insert(now) + REMEMBERED_LEAST;
        if is_stale || feedback.round_trip < self.least_round_trip {
            (self.least_round_trip, self.least_since) = (feedback.round_trip, Some(now));
        }
        let is_new_round = mark.segments >= self.round_ends;
        if is_new_round {
            (self.round, self.round_ends) = (self.round + 1, self.delivered.segments);
            self.rates[self.round % REMEMBERED_ROUNDS] = if mark.was_idle { before } else { 0.0 };
        }
        let time = (now - mark.time).max(self.least_round_trip);
        let sample = (self.delivered.segments - mark.segments) as f64 / time.as_secs_f64();
        let best = &mut self.rates[self.round % REMEMBERED_ROUNDS];
        *best = best.max(sample);
        if is_new_round && !mark.was_idle && self.plateau.1 < FLAT_ROUNDS {
            self.plateau = match self.rate() >= self.plateau.0 * GROWTH {
                true => (self.rate(), 0),
                false => (self.plateau.0, self.plateau.1 + 1),
            };
        }
    }

    fn rate(&self) -> f64 {
        // A byte a second, so that no pace is ever zero.
        (self.rates.iter()).fold(1.0 / SEGMENT_BYTES as f64, |best, rate| rate.max(best))
    }
}
