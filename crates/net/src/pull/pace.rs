//! How fast one server is asked to send: congestion control, as RFC 8085 asks of UDP.
//!
//! The servers of a download divide the client's line equally. Each has its own opinion of the
//! line's speed, which only its own losses lower, so that no server can slow the others down.

use std::time::Duration;

use super::PIECE_BYTES;

const PIECE: f64 = PIECE_BYTES as f64;
/// What a loss leaves of the rate that was getting through.
const BACK_OFF: f64 = 0.75;
/// A whole download competes as this many TCP connections do, from however many servers it pulls.
const CONNECTIONS: f64 = 2.5;
/// Fewer pieces say too little about a rate, or about the share that is lost.
const LEAST_SAMPLE_BYTES: f64 = 4.0 * PIECE;
/// TCP's least window of two packets, for each timeout of a quarter of a second. It is 77 kbit/s.
const LEAST_SPEED: f64 = 2.0 * PIECE * 4.0;
/// The most that the rate grows in one step after a loss. On a slow line a piece is a large step.
const MAX_GROWTH: f64 = 1.125;

/// What a link knows of the line that it shares. Speeds are in bytes a second.
#[derive(Clone, Copy)]
pub(super) struct Line {
    /// What a link starts with.
    pub speed: f64,
    /// By what factor a rate that arrives in full is raised, while it is far from any loss.
    pub gain: f64,
    /// What has lately been arriving from all servers.
    pub arriving: f64,
    /// How many servers are sending, this one included.
    pub senders: f64,
}

#[derive(Debug, Default)]
pub(super) struct Pace {
    /// Takes the place of [`Line::speed`] once this link has learnt better.
    speed: Option<f64>,
    /// Below this the speed grows as it did at the start, and above it as TCP's does after a loss.
    threshold: Option<f64>,
    sample: Option<Sample>,
    /// Whether most of a flight was ever lost. The first flights then measured a policer's burst.
    pub has_overrun: bool,
}

/// What has become of the pieces since a moment.
#[derive(Debug)]
struct Sample {
    since: Duration,
    arrived_bytes: f64,
    lost_bytes: f64,
    /// The speed at that moment.
    speed: f64,
}

impl Pace {
    pub fn bytes_per_s(&self, line: Line) -> f64 {
        (self.speed.unwrap_or(line.speed) / line.senders).max(PIECE)
    }

    pub fn handle_arrival(&mut self, now: Duration, bytes: u32, line: Line, round_trip: Duration) {
        let Some(sample) = &mut self.sample else {
            return self.begin(now, line);
        };
        sample.arrived_bytes += f64::from(bytes);
        let (elapsed_s, round_trip_s) =
            ((now - sample.since).as_secs_f64(), round_trip.as_secs_f64());
        // Far below the last loss, the servers' pieces together are sample enough.
        let is_far = self
            .threshold
            .is_none_or(|threshold| sample.speed < threshold);
        let least_bytes = LEAST_SAMPLE_BYTES / if is_far { line.senders } else { 1.0 };
        if sample.lost_bytes > 0.0 {
            self.back_off(line);
            // Until a round trip has passed, losses are still those of the old rate.
            if elapsed_s >= round_trip_s {
                self.begin(now, line);
            }
        } else if sample.arrived_bytes >= least_bytes && elapsed_s >= round_trip_s / 2.0 {
            let arriving = sample.arrived_bytes / elapsed_s * line.senders;
            let speed = self.bytes_per_s(line) * line.senders;
            let careful = (speed + growth(line, round_trip_s) * elapsed_s).min(speed * MAX_GROWTH);
            let quick = (line.gain * speed).min(self.threshold.unwrap_or(f64::INFINITY));
            // A rate that doesn't arrive has only been filling a queue.
            self.speed = Some(careful.max(quick).min(line.gain * arriving).max(speed));
            self.begin(now, line);
        }
    }

    pub fn handle_loss(&mut self, now: Duration, bytes: u32, line: Line, round_trip: Duration) {
        let is_same_event =
            |sample: &Sample| sample.lost_bytes > 0.0 && now < sample.since + round_trip;
        if !self.sample.as_ref().is_some_and(is_same_event) {
            self.begin(now, line);
        }
        self.sample
            .iter_mut()
            .for_each(|sample| sample.lost_bytes += f64::from(bytes));
        self.back_off(line);
    }

    /// The cut follows the share lost. A policer passes the first flight at any speed, and halving
    /// would then take many round trips, each wasted, to come down to its rate.
    fn back_off(&mut self, line: Line) {
        let Some(sample) = &self.sample else {
            return;
        };
        let passed_bytes = sample.arrived_bytes + LEAST_SAMPLE_BYTES;
        let share = passed_bytes / (passed_bytes + (sample.lost_bytes - PIECE).max(0.0));
        // On a slow line each server has too few pieces to judge by, but together they have enough.
        let cut =
            (sample.speed * share).clamp(line.arriving.min(sample.speed), 2.0 * line.arriving);
        self.speed = Some((cut * BACK_OFF).max(LEAST_SPEED));
        self.threshold = Some(sample.speed * BACK_OFF);
        self.has_overrun |= share < 0.25;
    }

    fn begin(&mut self, now: Duration, line: Line) {
        self.sample = Some(Sample {
            since: now,
            arrived_bytes: 0.0,
            lost_bytes: 0.0,
            speed: self.bytes_per_s(line) * line.senders,
        });
    }
}

/// How much the speed grows in a second. TCP's share goes with the square root of its growth, and
/// the first factor makes up for the gentler back-off (RFC 9438, section 4.3).
fn growth(line: Line, round_trip_s: f64) -> f64 {
    let pieces = 3.0 * (1.0 - BACK_OFF) / (1.0 + BACK_OFF) * CONNECTIONS.powi(2) / line.senders;
    pieces * PIECE / round_trip_s.powi(2)
}
