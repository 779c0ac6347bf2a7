//! The books of one link: which bytes are wanted, which pieces are on their way, and which were lost.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use super::{Lost, MAX_RUNS, Run};

/// So many pieces are still taken if they come after they were given up.
const MAX_GIVEN_UP: usize = 256;

#[derive(Clone, Debug)]
pub(super) struct Piece {
    pub bytes: Range<u32>,
    /// When it was asked for.
    pub asked: Duration,
    /// When the rate lets it leave, less the time that a pull takes to its server. A first flight has no rate.
    pub due: Option<Duration>,
    /// When a later one came, or the server said that it had sent this one.
    pub overtaken: Option<Duration>,
    pub given_up: Option<Duration>,
}

#[derive(Debug, Default)]
pub(super) struct Pieces {
    /// What hasn't been given a number, in order. So a download that is cut short has a prefix.
    wanted: VecDeque<Range<u32>>,
    /// The pieces that have been asked for, by number, and have neither come nor been lost.
    asked: BTreeMap<u32, Piece>,
    pub asked_bytes: u32,
    /// The latest that count as lost.
    given_up: BTreeMap<u32, Piece>,
    /// Those that were taken back. Any that come have had their time on the line, so they are still taken.
    withdrawn: BTreeMap<u32, Piece>,
    pub lost: Lost,
    next_number: u32,
    /// The server has sent every piece below this.
    sent_below: u32,
    /// When the last of those was due.
    last_due: Duration,
}

impl Pieces {
    pub fn want(&mut self, mut range: Range<u32>) {
        if range.is_empty() {
            return;
        }
        let place = self.wanted.partition_point(|it| it.start < range.start);
        if let Some(next) = self.wanted.get(place).filter(|it| it.start == range.end) {
            range.end = next.end;
            self.wanted.remove(place);
        }
        match place.checked_sub(1).map(|before| &mut self.wanted[before]) {
            Some(before) if before.end == range.start => before.end = range.end,
            _ => self.wanted.insert(place, range),
        }
    }

    /// Says whether the server must be told. A piece that has been asked for, and lies only partly in `range`, still comes whole.
    pub fn withdraw(&mut self, range: Range<u32>) -> bool {
        for old in std::mem::take(&mut self.wanted) {
            self.want(old.start..old.end.min(range.start));
            self.want(old.start.max(range.end)..old.end);
        }
        let gone = (self.asked).extract_if(.., |_, piece| covers(&range, &piece.bytes));
        let asked_bytes = self.asked_bytes;
        for (number, piece) in gone {
            self.asked_bytes -= piece.bytes.len() as u32;
            self.withdrawn.insert(number, Piece { due: None, ..piece });
        }
        while self.withdrawn.len() > MAX_GIVEN_UP {
            self.withdrawn.pop_first();
        }
        self.asked_bytes < asked_bytes
    }

    /// These bytes have come, so no other piece of them is taken.
    pub fn forget_withdrawn(&mut self, bytes: &Range<u32>) {
        (self.withdrawn).retain(|_, it| it.bytes.end <= bytes.start || bytes.end <= it.bytes.start);
    }

    /// Asks for the next wanted bytes, up to this length, if they then fit in `ahead_bytes`.
    pub fn ask(&mut self, now: Duration, most_bytes: u32, ahead_bytes: u32) -> bool {
        let Some(range) = self.wanted.front_mut() else {
            return false;
        };
        let length = most_bytes.min(range.len() as u32);
        if length == 0 || length > ahead_bytes.saturating_sub(self.asked_bytes) {
            return false;
        }
        let piece = Piece {
            bytes: range.start..range.start + length,
            asked: now,
            due: None,
            overtaken: None,
            given_up: None,
        };
        range.start += length;
        self.wanted.pop_front_if(|range| range.start == range.end);
        self.asked.insert(self.next_number, piece);
        (self.next_number, self.asked_bytes) = (self.next_number + 1, self.asked_bytes + length);
        true
    }

    /// Works out when the server will send the pieces that it has yet to, with this `pause` between them.
    pub fn plan(&mut self, now: Duration, mut next: Duration, pause: Duration) {
        next = next.max(self.last_due + pause);
        for (_, piece) in self.asked.range_mut(self.sent_below..) {
            let due = piece.due.filter(|due| *due <= now).unwrap_or(next);
            (piece.due, next) = (Some(due), next.max(due + pause));
        }
    }

    /// The pieces that the server isn't known to have sent.
    pub fn runs(&self, piece_bytes: u32) -> Vec<Run> {
        let mut runs = Vec::<Run>::new();
        for (&number, piece) in self.asked.range(self.sent_below..) {
            let (start, length) = (piece.bytes.start, piece.bytes.len() as u32);
            match runs.last_mut() {
                Some(run)
                    if run.start + run.length == start
                        && run.length.is_multiple_of(piece_bytes)
                        && run.number + run.pieces(piece_bytes) == number =>
                {
                    run.length += length;
                }
                _ => runs.push(Run {
                    number,
                    start,
                    length,
                }),
            }
        }
        runs.truncate(MAX_RUNS);
        runs
    }

    /// The piece with this number, if it may still come.
    pub fn get(&self, number: u32) -> Option<&Piece> {
        [&self.asked, &self.given_up, &self.withdrawn]
            .into_iter()
            .find_map(|it| it.get(&number))
    }

    /// Says whether its bytes were still missing. The caller must then [withdraw](Self::withdraw) a late one's.
    pub fn handle_arrival(&mut self, now: Duration, number: u32) -> bool {
        if let Some(late) = self.given_up.remove(&number) {
            return self.wanted.iter().any(|it| covers(it, &late.bytes))
                || self.asked.values().any(|it| it.bytes == late.bytes);
        }
        self.handle_sent_below(now, number + 1);
        self.withdrawn.remove(&number);
        self.asked_bytes -= (self.asked.remove(&number)).map_or(0, |it| it.bytes.len() as u32);
        true
    }

    pub fn handle_sent_below(&mut self, now: Duration, number: u32) {
        let number = number.clamp(self.sent_below, self.next_number);
        for (_, piece) in self.asked.range_mut(self.sent_below..number) {
            piece.overtaken = Some(now);
            self.last_due = piece.due.map_or(self.last_due, |due| due.min(now));
        }
        self.sent_below = number;
    }

    /// Since when a piece has been missing that the server has sent.
    pub fn gap_since(&self) -> Option<Duration> {
        self.asked.values().next()?.overtaken
    }

    /// Counts the first piece as lost, and wants its bytes again.
    pub fn give_up(&mut self, now: Duration) -> Option<Piece> {
        let (last, mut piece) = self.asked.pop_first()?;
        self.asked_bytes -= piece.bytes.len() as u32;
        let bytes = self.lost.bytes.saturating_add(piece.bytes.len() as u32);
        (self.lost, piece.given_up) = (Lost { bytes, last }, Some(now));
        self.want(piece.bytes.clone());
        self.given_up.insert(last, piece.clone());
        if self.given_up.len() > MAX_GIVEN_UP {
            self.given_up.pop_first();
        }
        Some(piece)
    }

    pub fn first_wanted_bytes(&self) -> u32 {
        self.wanted.front().map_or(0, |range| range.len() as u32)
    }

    pub fn wanted_bytes(&self) -> u32 {
        let lengths = self.wanted.iter().map(|range| range.len() as u32);
        lengths.fold(0, u32::saturating_add)
    }

    /// The bytes lost for each piece that the server has sent.
    pub fn lost_share(&self) -> f64 {
        f64::from(self.lost.bytes) / f64::from(self.sent_below.max(1))
    }

    pub fn has_work(&self) -> bool {
        !self.asked.is_empty() || !self.wanted.is_empty()
    }

    /// Whether the server has sent all that it was asked for.
    pub fn is_idle(&self) -> bool {
        self.asked.range(self.sent_below..).next().is_none()
    }
}

fn covers(outer: &Range<u32>, inner: &Range<u32>) -> bool {
    outer.start <= inner.start && inner.end <= outer.end
}
