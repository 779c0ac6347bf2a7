//! How a simulated link carries the ranges of a long body: by datagram, or as the driver's streams do.

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use lanternway_download::machine::{Answer, Event, LinkId, Subject};
use lanternway_download::{Offence, Policy};
use lanternway_net::http::HttpError;
use lanternway_net::pull::{FIRST_BYTES, LEASE};

use super::wire::{Step, Wire};
use super::{Conduct, FIRST_WINDOW_BYTES, Request};
use crate::mock::ROUND_TRIP;

const PIECE_BYTES: usize = 1200;

#[derive(Default)]
pub(super) struct Pulled {
    /// What it has yet to send.
    ranges: VecDeque<Range<u64>>,
    is_stream: bool,
    /// Whether it has a place in its cache's line.
    has_place: bool,
    /// Until then it keeps its turn.
    lease_ends: Duration,
    sent_bytes: usize,
    /// A stream pauses for a round trip when it has sent this much.
    pauses_at_bytes: usize,
}

impl Wire<'_> {
    pub fn pull(&mut self, id: LinkId, subject: Subject, mut range: Range<u64>) {
        let (number, round_trip) = (self.links[&id].0, self.net.round_trip);
        let (held, wanted, request) = match subject {
            Subject::Snapshot { period, .. } => (0, period, Request::Range(range.clone())),
            Subject::Delta { held, period } => (held, period, Request::Sealed(held)),
        };
        // The driver repeats a pull, so a cache that wakes answers it then.
        let is_asleep = self.conduct(number) == Some(Conduct::Silent);
        let (mut at, conduct) = match self.net.change.filter(|it| it.1 == number && is_asleep) {
            Some((wakes, _, conduct)) => (wakes.max(self.now + round_trip), conduct),
            None => (
                self.now + round_trip,
                self.conduct(number).unwrap_or(Conduct::Down),
            ),
        };
        let is_first = !self.pulled.contains_key(&id) && !self.named.contains_key(&id);
        if is_first {
            let tries_datagrams = self.has_answered_datagram && self.net.pulls;
            let is_stream = !tries_datagrams || conduct.drops_datagrams();
            // The driver turns to a stream after this much silence.
            at += 4 * Policy::DIRECT.patience * u32::from(tries_datagrams && is_stream);
            at += round_trip * u32::from(is_stream);
            self.links.insert(id, (number, at));
            self.pulled.entry(id).or_default().is_stream = is_stream;
        }
        let pulled = self.pulled.entry(id).or_default();
        let (is_stream, is_idle) = (pulled.is_stream, pulled.ranges.is_empty());
        let has_turn = self.now < pulled.lease_ends;
        if is_idle && !matches!(conduct, Conduct::Silent | Conduct::Down) {
            self.requests.push((self.now, number, request));
        }
        let (period, body) = self.content(conduct, held);
        match conduct {
            Conduct::Silent => return,
            _ if self
                .net
                .conducts
                .get(number)
                .is_some_and(|it| it.has_faded(self.now)) =>
            {
                return;
            }
            Conduct::Down => {
                let refused = HttpError::Connect(ErrorKind::ConnectionRefused.into());
                return self.tell(self.now + round_trip, id, Event::Failed(refused.into()));
            }
            Conduct::Wavering => {
                let pulled = self.pulled.entry(id).or_default();
                let ticks = 3000 * u32::from(!std::mem::replace(&mut pulled.has_place, true));
                for at in (0..ticks).map(|tick| at + Duration::from_millis(200) * tick) {
                    for wait_ms in [0, 0, u16::MAX, 0] {
                        self.tell(at, id, Event::Queue(Duration::from_millis(wait_ms.into())));
                    }
                }
                return;
            }
            Conduct::Busy | Conduct::Crowded | Conduct::Full | Conduct::ForgedBusy => {
                return self.tell(at, id, Event::Answer(Answer::Busy(Vec::new())));
            }
            Conduct::ForgedRanges(_) if is_stream && held == 0 => {
                return self.tell(at, id, Event::Failed(Offence::WrongRange));
            }
            _ if period != wanted || range.end > body.len() as u64 => {
                return self.tell(at, id, Event::Answer(Answer::Unchanged(None)));
            }
            _ => {}
        }
        if is_first && !is_stream {
            // A new link gets a few datagrams at once, and joins the line with its second pull.
            let first = range.start..range.end.min(range.start + u64::from(FIRST_BYTES));
            range.start = first.end;
            let bytes = conduct.spoil(body.slice(first.start as usize..first.end as usize));
            let wait = conduct.wait(body.len(), true);
            self.schedule(at, id, Step::Greet(first.start, bytes, wait, conduct));
            self.links.insert(id, (number, at + round_trip));
        }
        let at = at.max(self.links[&id].1);
        self.pump_from(at, id, (range, body), conduct, has_turn);
    }

    /// Adds a range to what the link wants, and takes a place in the cache's line at this time unless it has one.
    pub fn pump_from(
        &mut self,
        at: Duration,
        id: LinkId,
        (range, body): (Range<u64>, Bytes),
        conduct: Conduct,
        has_turn: bool,
    ) {
        let (number, pulled) = (self.links[&id].0, self.pulled.entry(id).or_default());
        let place = match pulled.is_stream {
            true => pulled.ranges.len(),
            false => pulled.ranges.partition_point(|it| it.start < range.start),
        };
        pulled.ranges.insert(place, range);
        if std::mem::replace(&mut pulled.has_place, true) {
            return;
        }
        let mut wait = conduct.wait(body.len(), false) * u32::from(!has_turn);
        self.tell(at, id, Event::Queue(wait));
        if let (Conduct::Rushed(slip), false) = (conduct, has_turn) {
            wait += slip;
        }
        if !conduct.withholds() {
            // A line that clears lets those who wait in it through.
            let cleared = self.net.change.filter(|it| it.1 == number && it.0 > at);
            let start = cleared.map_or(at + wait, |it| it.0.min(at + wait));
            self.schedule(start, id, Step::Pump(body, conduct));
        }
    }

    /// The link's question came on a stream, where all of the body is wanted.
    pub fn follow_answer(&mut self, at: Duration, id: LinkId, body: Bytes, conduct: Conduct) {
        self.pulled.entry(id).or_default().is_stream = true;
        self.pump_from(at, id, (0..body.len() as u64, body), conduct, false);
    }

    pub fn withdraw(&mut self, id: LinkId, range: Range<u64>) {
        let around = |it: &Range<u64>| {
            [
                it.start..it.end.min(range.start),
                it.start.max(range.end)..it.end,
            ]
        };
        if let Some(pulled) = self.pulled.get_mut(&id) {
            let rest = pulled.ranges.iter().flat_map(around);
            pulled.ranges = rest.filter(|it| !it.is_empty()).collect();
        }
    }

    pub fn greet(
        &mut self,
        id: LinkId,
        offset: u64,
        bytes: Bytes,
        wait: Duration,
        conduct: Conduct,
    ) {
        let mut arrival = self.now;
        let pieces = bytes.chunks(PIECE_BYTES).filter(|_| !conduct.withholds());
        for (offset, piece) in (offset..).step_by(PIECE_BYTES).zip(pieces) {
            arrival = self.deliver(id, offset, bytes.slice_ref(piece));
        }
        self.tell(arrival, id, Event::Queue(wait));
    }

    /// Pulled bytes come as fast as the client's link takes them.
    pub fn pump(&mut self, id: LinkId, body: Bytes, conduct: Conduct) {
        let pulled = self.pulled.entry(id).or_default();
        let Some(range) = pulled.ranges.pop_front() else {
            pulled.has_place = false;
            return;
        };
        let trickle_bytes = conduct.trickle_bytes();
        let end = (range.end).min(range.start + trickle_bytes.unwrap_or(PIECE_BYTES) as u64);
        if end < range.end {
            pulled.ranges.push_front(end..range.end);
        }
        pulled.sent_bytes += (end - range.start) as usize;
        pulled.lease_ends = self.now + LEASE;
        let mut pause = trickle_bytes.map_or(Duration::ZERO, |_| ROUND_TRIP);
        if pulled.is_stream && pulled.sent_bytes >= pulled.pauses_at_bytes + FIRST_WINDOW_BYTES {
            // Slow start. A flight that takes a slow link longer than a round trip leaves no pause.
            let flight_bytes = pulled.sent_bytes - pulled.pauses_at_bytes / 2;
            let sending = Duration::from_secs(flight_bytes as u64) / self.net.downlink;
            pause = pause.max(self.net.round_trip.saturating_sub(sending));
            pulled.pauses_at_bytes = 2 * pulled.sent_bytes;
        }
        let is_cut = pulled.sent_bytes >= FIRST_WINDOW_BYTES && conduct == Conduct::Cut
            || conduct == Conduct::Truncated;
        let is_stream = pulled.is_stream;
        let bytes = conduct.spoil(body.slice(range.start as usize..end as usize));
        let arrival = self.deliver(id, range.start, bytes);
        if !is_cut {
            self.schedule(arrival + pause, id, Step::Pump(body, conduct));
        } else if is_stream {
            self.tell(arrival, id, Event::Failed(Offence::WrongRange));
        }
    }

    fn deliver(&mut self, id: LinkId, offset: u64, bytes: Bytes) -> Duration {
        let (wire_bytes, arrival) = (bytes.len(), self.cross_downlink(bytes.len()));
        self.tell(
            arrival,
            id,
            Event::Chunk {
                offset,
                bytes,
                wire_bytes,
            },
        );
        arrival
    }
}
