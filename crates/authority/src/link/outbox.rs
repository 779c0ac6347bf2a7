//! The messages for one peer and lane, kept until the peer acknowledges their last byte.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use lanternway_protocol::PeerVersion;
use tokio::time::Instant;

use super::frame::{FRAME_HEADER_BYTES, MESSAGE_OVERHEAD_BYTES};

/// Above this, the oldest waiting messages are dropped. The newest always stays.
const MAX_WAITING_BYTES: usize = 4 << 20;

/// No further message starts while this much is unacknowledged.
const MAX_IN_FLIGHT_BYTES: u64 = 2 << 20;

/// Older messages are not carried over to a new connection: the protocol sends what still matters.
const MAX_CARRIED_AGE: Duration = Duration::from_secs(3);

/// How many of the latest messages a new one is compared with.
const REPEAT_WINDOW: usize = 32;

#[derive(Default)]
pub struct Outbox {
    /// The present connection's. A message may wait for the next, and the peer may have another release by then.
    version: PeerVersion,
    waiting: VecDeque<Queued>,
    waiting_bytes: usize,
    /// Each with the offset of its end in the connection's stream.
    in_flight: VecDeque<(u64, Queued)>,
    started_bytes: u64,
    acknowledged_bytes: u64,
}

struct Queued {
    bytes: Bytes,
    offered_at: Instant,
}

impl Outbox {
    /// Queues a message, unless the same bytes are still on their way: on a slow link the
    /// protocol's repeats would otherwise crowd out its news.
    pub fn push(&mut self, bytes: Bytes, now: Instant) {
        let in_flight = self.in_flight.iter_mut().map(|(_, queued)| queued);
        let mut latest = in_flight.chain(&mut self.waiting).rev().take(REPEAT_WINDOW);
        if let Some(same) = latest.find(|queued| queued.bytes == bytes) {
            same.offered_at = now;
            return;
        }
        while self.waiting_bytes > MAX_WAITING_BYTES {
            self.pop_waiting();
        }
        self.waiting_bytes += bytes.len() + MESSAGE_OVERHEAD_BYTES;
        self.waiting.push_back(Queued {
            bytes,
            offered_at: now,
        });
    }

    /// The next message to write, which is in flight from now on.
    pub fn start_next(&mut self) -> Option<Bytes> {
        let unacknowledged = self.started_bytes - self.acknowledged_bytes;
        let overhead = (self.in_flight.len() * MESSAGE_OVERHEAD_BYTES) as u64;
        if unacknowledged + overhead >= MAX_IN_FLIGHT_BYTES {
            return None;
        }
        let (bytes, queued) = loop {
            let queued = self.pop_waiting()?;
            if let Some(bytes) = self.version.translate(&queued.bytes) {
                break (bytes, queued);
            }
        };
        self.started_bytes += (FRAME_HEADER_BYTES + bytes.len()) as u64;
        self.in_flight.push_back((self.started_bytes, queued));
        Some(bytes)
    }

    /// The peer has read this much of the stream. Returns whether that completed a message.
    pub fn acknowledge(&mut self, stream_bytes: u64) -> bool {
        self.acknowledged_bytes = stream_bytes.clamp(self.acknowledged_bytes, self.started_bytes);
        let done = (self.in_flight).partition_point(|(end, _)| *end <= self.acknowledged_bytes);
        self.in_flight.drain(..done);
        done > 0
    }

    /// Starts a new connection's stream, with the recent messages that the last didn't deliver.
    pub fn restart(&mut self, now: Instant, version: PeerVersion) {
        let old = std::mem::take(self);
        self.version = version;
        let in_flight = old.in_flight.into_iter().map(|(_, queued)| queued);
        for queued in in_flight.chain(old.waiting) {
            if now - queued.offered_at <= MAX_CARRIED_AGE {
                self.push(queued.bytes, queued.offered_at);
            }
        }
    }

    pub fn awaits_acknowledgement(&self) -> bool {
        !self.in_flight.is_empty()
    }

    fn pop_waiting(&mut self) -> Option<Queued> {
        let queued = self.waiting.pop_front()?;
        self.waiting_bytes -= queued.bytes.len() + MESSAGE_OVERHEAD_BYTES;
        Some(queued)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn drain(outbox: &mut Outbox) -> Vec<Bytes> {
        std::iter::from_fn(|| outbox.start_next()).collect()
    }

    #[test]
    fn a_repeat_is_sent_only_after_the_first_was_acknowledged() {
        let (mut outbox, now) = (Outbox::default(), Instant::now());
        outbox.push("vote".into(), now);
        assert_eq!(drain(&mut outbox), ["vote"]);
        outbox.push("vote".into(), now);
        assert!(!outbox.acknowledge(7));
        assert!(drain(&mut outbox).is_empty());
        assert!(outbox.acknowledge(8));
        outbox.push("vote".into(), now);
        assert_eq!(drain(&mut outbox), ["vote"]);
    }

    #[test]
    fn a_new_connection_carries_only_recent_undelivered_messages() {
        let (mut outbox, start) = (Outbox::default(), Instant::now());
        let later = start + Duration::from_secs(10);
        for (message, at) in [("read", later), ("old", start), ("lost", later)] {
            outbox.push(message.into(), at);
        }
        drain(&mut outbox);
        outbox.acknowledge(8);
        outbox.push("unsent".into(), later);
        outbox.restart(later, PeerVersion::default());
        assert_eq!(drain(&mut outbox), ["lost", "unsent"]);
    }

    #[test]
    fn a_peer_that_never_acknowledges_holds_bounded_memory() {
        let (mut outbox, now) = (Outbox::default(), Instant::now());
        for number in 0..200_000_u32 {
            outbox.push(number.to_be_bytes().to_vec().into(), now);
            drain(&mut outbox);
        }
        let held = (outbox.waiting.len() + outbox.in_flight.len()) * MESSAGE_OVERHEAD_BYTES;
        assert!(held <= MAX_WAITING_BYTES + MAX_IN_FLIGHT_BYTES as usize);
        let newest = &outbox.waiting.back().unwrap().bytes;
        assert_eq!(newest[..], 199_999_u32.to_be_bytes());
    }
}
