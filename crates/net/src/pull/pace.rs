//! How fast one server is asked to send. This is the congestion control that RFC 8085 asks of UDP.
//!
//! The servers of a download divide the client's line equally. Each link has its own opinion of the
//! line's speed, which only its own losses lower, so that no server can slow the others down.

use std::time::Duration;

use super::PIECE_BYTES;

const PIECE: f64 = PIECE_BYTES as f64;
/// A loss leaves this much of the speed that was getting through.
const BACK_OFF: f64 = 0.75;
/// A whole download competes as this many TCP connections do, however many servers it pulls from.
const CONNECTIONS: f64 = 2.5;
/// Fewer pieces than this say too little about a rate, or about the share that is lost.
const LEAST_SAMPLE_BYTES: f64 = 4.0 * PIECE;
/// No loss lowers the speed below TCP's least: two packets in a quarter of a second, or 77 kbit/s.
const LEAST_SPEED: f64 = 2.0 * PIECE * 4.0;
/// After a loss, one step raises the speed by at most this factor. On a slow line a single piece
/// would otherwise be a large step.
const MAX_GROWTH: f64 = 1.125;
/// What TCP sends before it first waits.
pub(super) const FIRST_WINDOW_BYTES: f64 = 14_480.0;

/// What all the links of a download know of their line. Speeds are in bytes a second.
#[derive(Clone, Copy)]
pub(super) struct Line {
    /// Its speed, if the first flights have shown it.
    pub measured: Option<f64>,
    /// What has lately been arriving from all servers.
    pub arriving: f64,
    /// Losses don't cut the speed below this.
    pub safe_speed: f64,
    /// How many servers are sending.
    pub senders: f64,
}

/// One link's opinion of the speed of the whole line.
#[derive(Debug, Default)]
pub(super) struct Pace {
    /// This is `None` until the link's own pieces have shown something.
    speed: Option<f64>,
    /// Below this the speed grows as it did at the start. Above it, it grows as TCP's does after a loss.
    threshold: Option<f64>,
    sample: Option<Sample>,
}

/// What has become of the pieces since some moment.
#[derive(Debug)]
struct Sample {
    since: Duration,
    arrived_bytes: f64,
    lost_bytes: f64,
    /// The speed at that moment.
    speed: f64,
}

impl Pace {
    /// The rate to ask of this link's server.
    pub fn bytes_per_s(&self, line: Line, round_trip: Duration) -> f64 {
        // A line that hasn't been measured starts as TCP does.
        let unmeasured = FIRST_WINDOW_BYTES / round_trip.as_secs_f64();
        (self.speed.or(line.measured).unwrap_or(unmeasured) / line.senders).max(PIECE)
    }

    pub fn handle_arrival(&mut self, now: Duration, bytes: u32, line: Line, round_trip: Duration) {
        let speed = self.speed(line, round_trip);
        let Some(sample) = &mut self.sample else {
            return self.begin(now, line, round_trip);
        };
        sample.arrived_bytes += f64::from(bytes);
        let (elapsed_s, round_trip_s) =
            ((now - sample.since).as_secs_f64(), round_trip.as_secs_f64());
        // Far below the speed of the last loss, all the servers' pieces together are sample enough.
        let is_far = self.threshold.is_none_or(|it| sample.speed < it);
        let least_bytes = LEAST_SAMPLE_BYTES / if is_far { line.senders } else { 1.0 };
        if sample.lost_bytes > 0.0 {
            self.back_off(line);
            // Until a round trip has passed, any losses are still those of the old rate.
            if elapsed_s >= round_trip_s {
                self.begin(now, line, round_trip);
            }
        } else if sample.arrived_bytes >= least_bytes && elapsed_s >= round_trip_s / 2.0 {
            // Doubling past the measured speed would only overflow the line's queue.
            let has_room = line.measured.is_none_or(|it| 2.0 * speed < it);
            let gain = if has_room { 2.0 } else { 1.25 };
            let quick = (gain * speed).min(self.threshold.unwrap_or(f64::INFINITY));
            let careful = (speed + growth(line, round_trip_s) * elapsed_s).min(speed * MAX_GROWTH);
            // A rate that doesn't arrive in full has only been filling a queue, and isn't raised.
            let arriving = sample.arrived_bytes / elapsed_s * line.senders;
            self.speed = Some(careful.max(quick).min(gain * arriving).max(speed));
            self.begin(now, line, round_trip);
        }
    }

    pub fn handle_loss(&mut self, now: Duration, bytes: u32, line: Line, round_trip: Duration) {
        if self.speed(line, round_trip) < line.safe_speed {
            return;
        }
        let is_same_event =
            |sample: &Sample| sample.lost_bytes > 0.0 && now < sample.since + round_trip;
        if !self.sample.as_ref().is_some_and(is_same_event) {
            self.begin(now, line, round_trip);
        }
        if let Some(sample) = &mut self.sample {
            sample.lost_bytes += f64::from(bytes);
        }
        self.back_off(line);
    }

    /// Cuts the speed by the share that was lost. A policer lets a first flight pass at any speed,
    /// and halving would take many wasted round trips to come down from that to its true rate.
    fn back_off(&mut self, line: Line) {
        let Some(sample) = &self.sample else {
            return;
        };
        let passed_bytes = sample.arrived_bytes + LEAST_SAMPLE_BYTES;
        let share = passed_bytes / (passed_bytes + (sample.lost_bytes - PIECE).max(0.0));
        // On a slow line each server sends too few pieces to judge by, but together they send enough.
        let cut = (sample.speed * share).min(2.0 * line.arriving);
        self.speed = Some((cut * BACK_OFF).max(line.safe_speed).max(LEAST_SPEED));
        self.threshold = Some(sample.speed * BACK_OFF);
    }

    fn begin(&mut self, now: Duration, line: Line, round_trip: Duration) {
        self.sample = Some(Sample {
            since: now,
            arrived_bytes: 0.0,
            lost_bytes: 0.0,
            speed: self.speed(line, round_trip),
        });
    }

    fn speed(&self, line: Line, round_trip: Duration) -> f64 {
        self.bytes_per_s(line, round_trip) * line.senders
    }
}

/// How much the speed grows in a second. TCP's share of a line goes with the square root of its
/// growth, and the first factor makes up for backing off more gently (RFC 9438, section 4.3).
fn growth(line: Line, round_trip_s: f64) -> f64 {
    let pieces = 3.0 * (1.0 - BACK_OFF) / (1.0 + BACK_OFF) * CONNECTIONS.powi(2) / line.senders;
    pieces * PIECE / round_trip_s.powi(2)
}
