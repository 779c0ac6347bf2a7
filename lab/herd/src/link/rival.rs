//! Another download on a client's line: CUBIC (RFC 9438) in outline, which fills any buffer.
//!
//! Only its packets' places in the queue matter. So it has no timer, and is brought up to date
//! whenever one of the client's packets comes.

use std::collections::VecDeque;
use std::time::Duration;

const FIRST_WINDOW: f64 = 10.0;
const BACK_OFF: f64 = 0.7;
const CUBIC_GAIN: f64 = 0.4;

/// Windows are in packets.
pub(super) struct Rival {
    round_trip: Duration,
    window: f64,
    /// The last cut, and the window before it.
    cut: Option<(Duration, f64)>,
    /// In the order of sending.
    in_flight: VecDeque<Packet>,
}

struct Packet {
    sent: Duration,
    /// When the sender learns its fate.
    settled: Duration,
    is_lost: bool,
}

impl Rival {
    pub fn new(start: Duration, round_trip: Duration) -> Self {
        let handshake = Packet {
            sent: start,
            settled: start,
            is_lost: false,
        };
        Self {
            round_trip,
            window: FIRST_WINDOW - 1.0,
            cut: None,
            in_flight: VecDeque::from([handshake]),
        }
    }

    /// `pass` puts a packet into the queue, and says when it leaves.
    pub fn run_until(&mut self, time: Duration, pass: impl Fn(Duration) -> Option<Duration>) {
        while let Some(packet) = self.in_flight.pop_front_if(|it| it.settled <= time) {
            let now = packet.settled;
            self.adjust(&packet);
            while self.in_flight.len() < self.window as usize {
                let (leaves, last) = (pass(now), self.in_flight.back());
                let settled = leaves.unwrap_or(now) + self.round_trip;
                self.in_flight.push_back(Packet {
                    sent: now,
                    settled: last.map_or(settled, |last| settled.max(last.settled)),
                    is_lost: leaves.is_none(),
                });
            }
        }
    }

    fn adjust(&mut self, packet: &Packet) {
        match self.cut {
            Some((time, _)) if packet.sent <= time => {}
            _ if packet.is_lost => {
                self.cut = Some((packet.settled, self.window));
                self.window = (self.window * BACK_OFF).max(2.0);
            }
            None => self.window += 1.0,
            Some((time, before)) => {
                let regained_s = (before * (1.0 - BACK_OFF) / CUBIC_GAIN).cbrt();
                let since_s = (packet.settled - time).as_secs_f64();
                let cubic = before + CUBIC_GAIN * (since_s - regained_s).powi(3);
                let as_reno = 3.0 * (1.0 - BACK_OFF) / (1.0 + BACK_OFF);
                self.window +=
                    (cubic - self.window).clamp(as_reno, self.window / 2.0) / self.window;
            }
        }
    }
}
