//! The messages for one peer and lane, kept until the peer acknowledges their last byte.

use std::{collections::VecDeque, ops::Range, time::Duration};

use bytes::Bytes;
use lanternway_format::binary;

use super::{FRAME_HEADER_BYTES, MESSAGE_OVERHEAD_BYTES, gauge::Gauge};
use crate::{Lane, PeerVersion, message::MessageKind};

/// Above this, the oldest waiting messages are dropped. The newest always stays.
const MAX_WAITING_BYTES: usize = 4 << 20;

/// No further message starts while this much is unacknowledged.
const MAX_IN_FLIGHT_BYTES: usize = 2 << 20;

/// An older message is not carried over to a new connection, nor started on the uploads' lane: the protocol
/// repeats what still matters.
const MAX_AGE: Duration = Duration::from_secs(3);

/// How many of the latest messages a new one is compared with.
const REPEAT_WINDOW: usize = 32;

/// On an idle lane a repeat this short always goes, since peers count only on a leader that they hear each second.
const SIGN_OF_LIFE_BYTES: usize = 400;

/// A round repeats its claims each second, so it is over after this long without any.
const ROUND_SILENCE: Duration = Duration::from_secs(2);

/// A round that takes longer may need the peer to hold its votes after all, and so to have their names.
const LONGEST_ROUND: Duration = Duration::from_secs(15);

/// One lane's queue, and what it has shown of its path.
#[derive(Default)]
pub struct Outbox {
    /// Whether its messages have no deadline, and so give way.
    is_paced: bool,
    /// Whether they are answers, which give way only while the peer's link is thin.
    is_on_thin_link: bool,
    /// The present connection's. A message may wait for the next, and the peer may have another release by then.
    version: PeerVersion,
    waiting: VecDeque<Queued>,
    waiting_bytes: usize,
    in_flight: VecDeque<Flight>,
    /// The latest that arrived after queueing, each with when it may be repeated.
    delivered: VecDeque<(Bytes, Duration)>,
    started_bytes: u64,
    acknowledged_bytes: u64,
    gauge: Gauge,
    /// When the last round began, and until when it is taken to be running.
    round: Range<Duration>,
}

struct Queued {
    bytes: Bytes,
    queued_at: Duration,
    /// When it was last repeated.
    offered_at: Duration,
}

struct Flight {
    message: Queued,
    /// The offset of its end in the connection's stream.
    end: u64,
    started_at: Duration,
    acknowledged_before: u64,
}

impl Outbox {
    /// An empty one for this lane.
    pub fn new(lane: Lane) -> Self {
        Self {
            is_paced: lane == Lane::Uploads,
            ..Self::default()
        }
    }

    /// For the lane of answers. A peer that falls behind asks everyone for the same uploads. On a thin link those
    /// copies would keep it behind, so they wait here, where they go stale once it stops asking.
    pub fn set_thin_link(&mut self, is_thin: bool) {
        self.is_on_thin_link = is_thin;
    }

    /// Whether its path has lately been full, at far less than the bound on a round assumes.
    pub fn is_thin(&self, now: Duration) -> bool {
        self.gauge.is_thin(now)
    }

    /// Whether it has been so more than once, which no single outage explains.
    pub fn stays_thin(&self, now: Duration) -> bool {
        self.gauge.stays_thin(now)
    }

    /// Whether anything has lately arrived, or it may only be losing packets.
    pub fn is_alive(&self, now: Duration) -> bool {
        self.gauge.is_alive(now)
    }

    /// Whether a message has gone unacknowledged for longer than a round trip explains, be it started or not.
    pub fn is_overdue(&self, now: Duration) -> bool {
        let firsts = [
            self.in_flight.front().map(|it| &it.message),
            self.waiting.front(),
        ];
        let is_late =
            |it: &Queued| !(self.gauge.wait(now, now.saturating_sub(it.queued_at))).is_zero();
        firsts.into_iter().flatten().any(is_late)
    }

    /// Queues a message, unless the same bytes are still on their way, or have just crossed a full link. The
    /// protocol's repeats would otherwise crowd out its news. Returns whether it was queued.
    pub fn push(&mut self, bytes: Bytes, now: Duration) -> bool {
        if is_of_a_round(&bytes) {
            let began = Some(self.round.start).filter(|_| self.round.contains(&now));
            self.round = began.unwrap_or(now)..now + ROUND_SILENCE;
        }
        self.delivered.retain(|(_, until)| now < *until);
        if self.backlog_bytes() + bytes.len() > SIGN_OF_LIFE_BYTES
            && self.delivered.iter().any(|(same, _)| *same == bytes)
        {
            return false;
        }
        let in_flight = self.in_flight.iter_mut().map(|it| &mut it.message);
        let mut latest = in_flight.chain(&mut self.waiting).rev().take(REPEAT_WINDOW);
        if let Some(same) = latest.find(|queued| queued.bytes == bytes) {
            same.offered_at = now;
            return false;
        }
        while self.waiting_bytes + self.waiting.len() * MESSAGE_OVERHEAD_BYTES > MAX_WAITING_BYTES {
            self.take_waiting(0);
        }
        self.waiting_bytes += bytes.len();
        self.waiting.push_back(Queued {
            bytes,
            queued_at: now,
            offered_at: now,
        });
        true
    }

    /// The next message to write, which is in flight from now on. The round has `urgent_bytes` for the same peer.
    pub fn start_next(&mut self, now: Duration, urgent_bytes: usize) -> Option<Bytes> {
        let overhead = self.in_flight.len() * MESSAGE_OVERHEAD_BYTES;
        if self.in_flight_bytes() + overhead >= MAX_IN_FLIGHT_BYTES
            || (self.is_paced || self.is_on_thin_link)
                && self.in_flight_bytes() + urgent_bytes >= self.gauge.window_bytes()
        {
            return None;
        }
        let (bytes, message) = loop {
            let queued = self.take_waiting(self.next_place(now)?)?;
            let is_certificate = binary::peek(&queued.bytes) == Some(MessageKind::Certificate);
            let may_drop = self.is_paced || self.is_on_thin_link && is_certificate;
            if !(may_drop && queued.is_stale(now))
                && let Some(bytes) = self.version.translate(&queued.bytes)
            {
                break (bytes, queued);
            }
        };
        self.started_bytes += (FRAME_HEADER_BYTES + bytes.len()) as u64;
        self.in_flight.push_back(Flight {
            message,
            end: self.started_bytes,
            started_at: now,
            acknowledged_before: self.acknowledged_bytes,
        });
        Some(bytes)
    }

    /// The peer has read this much of the stream. Returns whether that completed a message. One that had to queue
    /// isn't repeated for a `pause`.
    pub fn acknowledge(&mut self, stream_bytes: u64, now: Duration, pause: Duration) -> bool {
        let read = stream_bytes.min(self.started_bytes);
        if read <= self.acknowledged_bytes {
            return false;
        }
        self.acknowledged_bytes = read;
        if let Some(last) = self.in_flight.iter().find(|it| it.end >= read) {
            (self.gauge).add(
                now,
                now.saturating_sub(last.started_at),
                read - last.acknowledged_before,
            );
        }
        let done = self.in_flight.partition_point(|it| it.end <= read);
        for flight in self.in_flight.drain(..done) {
            let wait = self.gauge.wait(now, now.saturating_sub(flight.started_at));
            if !wait.is_zero() && !flight.message.bytes.is_empty() {
                self.delivered.truncate(REPEAT_WINDOW - 1);
                let until = now + pause;
                self.delivered.push_front((flight.message.bytes, until));
            }
        }
        done > 0
    }

    /// Starts a new connection's stream, with the recent messages that the last didn't deliver.
    pub fn restart(&mut self, now: Duration, version: PeerVersion) {
        let old = std::mem::take(self);
        (self.is_paced, self.version) = (old.is_paced, version);
        // A new gauge would take the queue on a thin path for its round trip, and add to it.
        if old.stays_thin(now) {
            self.gauge = old.gauge;
        }
        let in_flight = old.in_flight.into_iter().map(|it| it.message);
        for queued in in_flight.chain(old.waiting) {
            if !queued.is_stale(now) {
                self.push(queued.bytes, queued.offered_at);
            }
        }
    }

    /// Whether a message is in flight.
    pub fn awaits_acknowledgement(&self) -> bool {
        !self.in_flight.is_empty()
    }

    /// What the peer has yet to read.
    pub fn backlog_bytes(&self) -> usize {
        self.waiting_bytes + self.in_flight_bytes()
    }

    /// A window, if a message would start at once, and otherwise nothing. Smaller lots would make tiny batches.
    pub fn room_bytes(&self, urgent_bytes: usize) -> usize {
        let window = Some(self.gauge.window_bytes());
        (window.filter(|it| self.backlog_bytes() + urgent_bytes < *it)).unwrap_or(0)
    }

    /// How long its messages have lately queued on the way, if the link is full.
    pub fn wait(&self, now: Duration) -> Duration {
        let oldest = self
            .in_flight
            .front()
            .map_or(now, |it| it.message.queued_at);
        self.gauge.wait(now, now.saturating_sub(oldest))
    }

    /// The same, going only by what has arrived. A path that is dead shows none.
    pub fn proven_wait(&self, now: Duration) -> Duration {
        self.gauge.wait(now, Duration::ZERO)
    }

    fn in_flight_bytes(&self) -> usize {
        (self.started_bytes - self.acknowledged_bytes) as usize
    }

    /// Which waiting message goes next.
    ///
    /// A burst's names alone can fill a thin link for a whole round. Its peer needs none of them to prepare on vouches
    /// and to sign, so they keep to the window and let all else pass. Once it is far behind, they wait for the round's end.
    fn next_place(&self, now: Duration) -> Option<usize> {
        if !(self.is_thin(now) || self.gauge.is_narrow() && self.is_overdue(now)) {
            return Some(0);
        }
        let is_names = |it: &Queued| binary::peek(&it.bytes) == Some(MessageKind::Told);
        let is_in_round = now < self.round.end.min(self.round.start + LONGEST_ROUND);
        let may_name = self.in_flight_bytes() < self.gauge.window_bytes()
            && !(is_in_round && self.waiting.front()?.is_stale(now));
        (self.waiting.iter().position(|it| !is_names(it))).or(may_name.then_some(0))
    }

    fn take_waiting(&mut self, place: usize) -> Option<Queued> {
        let queued = self.waiting.remove(place)?;
        self.waiting_bytes -= queued.bytes.len();
        Some(queued)
    }
}

/// Whether it is a claim, or brings a vote or a document.
fn is_of_a_round(message: &[u8]) -> bool {
    use MessageKind::*;
    matches!(
        binary::peek(message),
        Some(Claim | Vote | VoteInBrief | Body | Part)
    )
}

impl Queued {
    fn is_stale(&self, now: Duration) -> bool {
        now.saturating_sub(self.offered_at) > MAX_AGE
    }
}

#[cfg(test)]
mod tests;
