//! One end of a simulated connection: what it sends when, and what it does about losses.

use std::collections::{BTreeMap, VecDeque};
use std::io::ErrorKind;
use std::net::SocketAddrV4;
use std::ops::Range;
use std::task::Waker;
use std::time::Duration;

use super::congestion::{Congestion, FIRST_SEGMENTS, Feedback, Mark};
use super::{KERNEL_DELAY, congestion::SEGMENT_BYTES};
use crate::link::TICK;

/// After this many timeouts in a row the connection is given up.
const MAX_TIMEOUTS: u32 = 8;
/// The receiver's window at first. It grows with what has been read.
const FIRST_WINDOW_BYTES: u64 = 64 * 1024;

pub(super) const READER: usize = 0;
pub(super) const WRITER: usize = 1;

/// One end, and the stream that it sends.
pub(super) struct End {
    pub address: SocketAddrV4,
    /// When it sent its part of the handshake that was answered.
    pub greeted: Duration,
    /// Whether a server has answered the handshake.
    pub has_answered: bool,
    /// Known once the handshake is done.
    pub congestion: Option<Congestion>,
    round_trip: Duration,
    pub failure: Option<ErrorKind>,
    pub is_dropped: bool,
    /// By [`READER`] and [`WRITER`].
    pub wakers: [Option<Waker>; 2],
    pub is_to_flush: bool,
    pub timer: Option<Duration>,

    /// What has been written, from the offset `read` on.
    pub bytes: VecDeque<u8>,
    pub read: u64,
    pub is_closed: bool,
    next_offset: u64,
    next_number: u64,
    in_flight: VecDeque<Sent>,
    to_repeat: VecDeque<Range<u64>>,
    pub next_send: Duration,
    last_progress: Duration,
    timeouts: u32,
    /// The sender ran out of bytes, and packets up to this number say little about the path.
    idle_until: u64,

    /// What the other end has of this stream: all up to an offset, and pieces after a gap.
    pub received: u64,
    ahead: BTreeMap<u64, u64>,
    /// The other end's newest packet, and when an acknowledgement must leave.
    pub heard: Option<u64>,
    pub acknowledge_at: Option<Duration>,
}

struct Sent {
    number: u64,
    part: Range<u64>,
    time: Duration,
    mark: Mark,
    has_arrived: bool,
}

impl End {
    pub fn new(address: SocketAddrV4) -> Self {
        Self {
            address,
            greeted: Duration::ZERO,
            has_answered: false,
            congestion: None,
            round_trip: Duration::ZERO,
            failure: None,
            is_dropped: false,
            wakers: [None, None],
            is_to_flush: false,
            timer: None,
            bytes: VecDeque::new(),
            read: 0,
            is_closed: false,
            next_offset: 0,
            next_number: 0,
            in_flight: VecDeque::new(),
            to_repeat: VecDeque::new(),
            next_send: Duration::ZERO,
            last_progress: Duration::ZERO,
            timeouts: 0,
            idle_until: 0,
            received: 0,
            ahead: BTreeMap::new(),
            heard: None,
            acknowledge_at: None,
        }
    }

    pub fn open(&mut self, now: Duration) {
        self.round_trip = (now - self.greeted).max(TICK);
        self.congestion = Some(Congestion::new(self.round_trip));
        self.wake(READER);
    }

    pub fn fail(&mut self, kind: ErrorKind) {
        self.failure = Some(kind);
        self.wake(READER);
        self.wake(WRITER);
    }

    pub fn wake(&mut self, who: usize) {
        self.wakers[who].take().into_iter().for_each(Waker::wake);
    }

    pub fn written(&self) -> u64 {
        self.read + self.bytes.len() as u64
    }

    pub fn unsent(&self) -> u64 {
        self.written().saturating_sub(self.next_offset)
    }

    pub fn unread(&self) -> u64 {
        self.received.min(self.written()) - self.read
    }

    pub fn has_more(&self) -> bool {
        !self.to_repeat.is_empty() || self.next_offset < self.written() + u64::from(self.is_closed)
    }

    /// The next packet, if the windows and the pace allow it. A probe needn't ask them.
    pub fn next_part(&mut self, is_probe: bool, now: Duration) -> Option<(u64, Range<u64>)> {
        let (window, gap) = (self.congestion.as_ref()).map(|it| (it.window(), it.gap()))?;
        if !is_probe && (self.in_flight.len() >= window || self.next_send >= now + TICK) {
            return None;
        }
        let part = self.to_repeat.pop_front().or_else(|| self.new_part())?;
        let number = self.next_number;
        self.next_number += 1;
        if number >= FIRST_SEGMENTS as u64 {
            self.next_send = self.next_send.max(now) + gap;
        }
        self.last_progress = now;
        let (in_flight, was_idle) = (self.in_flight.len(), number < self.idle_until);
        self.in_flight.push_back(Sent {
            number,
            part: part.clone(),
            time: now,
            mark: self.congestion.as_mut()?.mark(in_flight, was_idle, now),
            has_arrived: false,
        });
        Some((number, part))
    }

    fn new_part(&mut self) -> Option<Range<u64>> {
        let (start, written) = (self.next_offset, self.written());
        let room = self.read + FIRST_WINDOW_BYTES + self.read;
        let mut end = written.min(start + SEGMENT_BYTES).min(room);
        end += u64::from(end == written && self.is_closed);
        if end <= start {
            self.idle_until = self.next_number + self.in_flight.len() as u64;
            return None;
        }
        self.next_offset = end;
        Some(start..end)
    }

    pub fn handle_arrival(&mut self, number: u64, part: Range<u64>) {
        if let Ok(index) = (self.in_flight).binary_search_by_key(&number, |sent| sent.number) {
            self.in_flight[index].has_arrived = true;
        }
        if part.start > self.received {
            self.ahead.insert(part.start, part.end);
            return;
        }
        self.received = self.received.max(part.end);
        while let Some(next) = (self.ahead.first_entry()).filter(|it| *it.key() <= self.received) {
            self.received = self.received.max(next.remove());
        }
    }

    pub fn handle_acknowledgement(&mut self, number: u64, now: Duration) {
        let (mut arrived, mut lost, mut newest) = (0, 0, None);
        while let Some(sent) = self.in_flight.pop_front_if(|sent| sent.number <= number) {
            if sent.has_arrived {
                (arrived, newest) = (arrived + 1, Some(sent));
            } else {
                lost += 1;
                self.to_repeat.push_back(sent.part);
            }
        }
        self.forget_needless_repeats();
        let (Some(newest), Some(congestion)) = (newest, &mut self.congestion) else {
            return;
        };
        let round_trip = (now - newest.time).max(TICK);
        self.round_trip = (self.round_trip * 7 + round_trip) / 8;
        (self.timeouts, self.last_progress) = (0, now);
        let feedback = Feedback {
            arrived,
            lost,
            in_flight: self.in_flight.len(),
            number: newest.number,
            mark: newest.mark,
            round_trip,
            next_number: self.next_number,
        };
        congestion.handle_feedback(&feedback, now);
    }

    /// Each timeout leaves another copy of a packet in flight. The kernel keeps only one, however often it was sent.
    fn forget_needless_repeats(&mut self) {
        for part in std::mem::take(&mut self.to_repeat) {
            let has_arrived = part.end <= self.received || self.ahead.contains_key(&part.start);
            let is_in_flight = self.in_flight.iter().any(|sent| sent.part == part);
            if !(has_arrived || is_in_flight || self.to_repeat.contains(&part)) {
                self.to_repeat.push_back(part);
            }
        }
    }

    pub fn timeout(&self) -> Option<Duration> {
        // The variance that Linux adds starts at two round trips, and fades over some packets.
        let variance = (self.round_trip * 2).mul_f64(0.9_f64.powi(self.next_number.min(99) as i32));
        let timeout = self.round_trip + variance.max(KERNEL_DELAY);
        let wait = match (self.timeouts, self.in_flight.len()) {
            (_, 0) => return None,
            (0, 1) => timeout.min(self.round_trip * 2 + KERNEL_DELAY),
            (0, _) => timeout.min(self.round_trip * 2 + TICK * 2),
            (timeouts, _) => timeout * (1 << (timeouts - 1)),
        };
        Some(self.last_progress + wait)
    }

    /// The first timeout probes with the last packet. Later ones start again from the first.
    /// Returns whether a packet is to leave.
    pub fn handle_timeout(&mut self, now: Duration) -> bool {
        (self.timeouts, self.last_progress) = (self.timeouts + 1, now);
        let probe = match self.timeouts {
            1 => self.in_flight.back(),
            _ => self.in_flight.front(),
        };
        if let Some(probe) = probe {
            self.to_repeat.push_front(probe.part.clone());
        }
        if let Some(congestion) = self.congestion.as_mut().filter(|_| self.timeouts > 1) {
            congestion.handle_timeout(self.next_number);
        }
        if self.timeouts > MAX_TIMEOUTS {
            self.fail(ErrorKind::TimedOut);
        }
        self.failure.is_none()
    }
}
