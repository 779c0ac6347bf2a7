//! A client's pull from one server: what is wanted, what has been asked for, and what was lost.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use lanternway_format::Form;

use super::pace::{Line, Pace};
use super::puller::FirstFlight;
use super::{
    FIRST_BYTES, Id, LEASE, Lost, MAX_RUNS, Pull, Run, Status, Token, Verdict, split_piece,
};
use crate::datagram::DATAGRAM_BYTES;
use crate::seal::{Blocks, PieceKey, Question};

/// How long a server that has never answered is waited for, as in TCP.
const FIRST_PATIENCE: Duration = Duration::from_secs(1);
/// That wait is repeated this often before it starts to double, so that a restart is soon noticed.
const EVEN_REPEATS: u32 = 2;
/// Shorter round trips count as this, since timers and bursts are no finer.
const LEAST_ROUND_TRIP: Duration = Duration::from_millis(20);
/// How many round trips of its rate a server may be asked for ahead. This is what bounds a
/// queue that we build, and what a server sends after we have gone.
const ROUND_TRIPS_AHEAD: f64 = 1.5;
/// A router may forget a port that is silent for much longer.
const MAX_SILENCE: Duration = Duration::from_secs(10);
/// A rate is told again once it has changed by this factor.
const NOTABLE_CHANGE: f64 = 1.1;

/// What a server's datagram meant.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum News {
    /// Bytes of the body that were wanted. A snapshot's are not authenticated.
    Bytes {
        /// Where they start.
        offset: u32,
        /// The bytes.
        bytes: Bytes,
    },
    /// What the server will do. After a refusal, nothing is wanted of it any more.
    Verdict(Verdict),
}

#[derive(Debug)]
pub(super) struct Link {
    /// The last pull that was sent, but with the newest token.
    pull: Pull,
    key: Option<PieceKey>,
    /// Whether the server's answer to a question must come before any pull.
    awaits_answer: bool,
    /// What hasn't been given a number, in order. So a download that is cut short has a prefix.
    wanted: VecDeque<Range<u32>>,
    /// The pieces that have been asked for, by number, and have neither come nor been lost.
    asked: BTreeMap<u32, Range<u32>>,
    asked_bytes: u32,
    pub lost_bytes: usize,
    next_number: u32,
    /// The server has sent every piece below this.
    sent_below: u32,
    /// At each of these times, the pieces below the number count as lost if they haven't come.
    overdue: VecDeque<(Duration, u32)>,
    pace: Pace,
    pub first_flight: Option<FirstFlight>,
    /// Whether the server needs a new pull.
    is_changed: bool,
    first_sent: Option<Duration>,
    last_sent: Option<Duration>,
    /// If the first pull was repeated: when the first proved one went, and its first new number.
    first_proved: Option<(Duration, u32)>,
    /// From this time on, the server's silence counts against it.
    expected_from: Duration,
    /// How many silences there have been since the last piece.
    repeats: u32,
    /// How many new tokens have come since the last piece.
    new_tokens: u32,
    /// Whether the server has answered a proved pull, and so holds our place while we wait.
    has_place: bool,
    /// Whether the server has refused, and nothing has been wanted of it since.
    has_refused: bool,
}

impl Link {
    pub fn new(id: Id, period: u64, form: Form, awaits_answer: bool) -> Self {
        Self {
            pull: Pull {
                id,
                period,
                form,
                ..Pull::default()
            },
            key: None,
            awaits_answer,
            wanted: VecDeque::new(),
            asked: BTreeMap::new(),
            asked_bytes: 0,
            lost_bytes: 0,
            next_number: 0,
            sent_below: 0,
            overdue: VecDeque::new(),
            pace: Pace::default(),
            first_flight: None,
            is_changed: false,
            first_sent: None,
            last_sent: None,
            first_proved: None,
            expected_from: Duration::ZERO,
            repeats: 0,
            new_tokens: 0,
            has_place: false,
            has_refused: false,
        }
    }

    pub fn handle_answer(&mut self, now: Duration, question: &Question, blocks: &Blocks) {
        (self.pull.period, self.pull.token) = (blocks.outline.period, blocks.token);
        self.pull.question = question.bytes().to_vec();
        self.key = Some(question.piece_key(&blocks.outline));
        self.expected_from = now + Duration::from_millis(blocks.wait_ms.into());
        self.awaits_answer = false;
        self.withdraw(blocks.range.clone());
    }

    pub fn want(&mut self, range: Range<u32>) {
        self.has_refused &= range.is_empty();
        if !range.is_empty() {
            let place = self.wanted.partition_point(|it| it.start < range.start);
            match place.checked_sub(1).map(|before| &mut self.wanted[before]) {
                Some(before) if before.end == range.start => before.end = range.end,
                _ => self.wanted.insert(place, range),
            }
        }
    }

    /// A piece that has been asked for, and lies only partly in `range`, still comes whole.
    pub fn withdraw(&mut self, range: Range<u32>) {
        for old in std::mem::take(&mut self.wanted) {
            self.want(old.start..old.end.min(range.start));
            self.want(old.start.max(range.end)..old.end);
        }
        let is_within =
            |_: &u32, piece: &mut Range<u32>| range.start <= piece.start && piece.end <= range.end;
        for (_, piece) in self.asked.extract_if(.., is_within) {
            self.asked_bytes -= piece.len() as u32;
            self.is_changed = true;
        }
    }

    /// The datagram that cancels all, if the server may be sending.
    pub fn close(mut self) -> Option<Vec<u8>> {
        let is_open = self.is_proved() && (self.is_changed || !self.is_idle());
        self.pull.runs.clear();
        self.pull.serial += 1;
        self.pull.status_now = false;
        is_open.then(|| self.pull.to_bytes())
    }

    pub fn handle_datagram(&mut self, now: Duration, datagram: &[u8], line: Line) -> Option<News> {
        if let Some(status) = Status::parse(datagram).filter(|status| status.id == self.pull.id) {
            return self.handle_status(now, status);
        }
        let (_, number, content) = split_piece(datagram).filter(|(id, ..)| *id == self.pull.id)?;
        let piece = self.asked.get(&number)?.clone();
        let bytes = match &self.key {
            Some(key) => key.open(piece.start, content)?,
            None => Bytes::copy_from_slice(content),
        };
        if bytes.len() != piece.len() {
            return None;
        }
        self.asked.remove(&number);
        self.asked_bytes -= piece.len() as u32;
        (self.expected_from, self.repeats, self.new_tokens) = (now, 0, 0);
        if let Some((sent, _)) = self.first_proved.filter(|(_, first)| number >= *first) {
            let flight = self.first_flight(now);
            flight.round_trip = flight.round_trip.min(now - sent);
        }
        if self.is_proved() {
            (self.pace).handle_arrival(now, piece.len() as u32, line, self.round_trip());
        } else {
            self.first_flight(now);
        }
        self.handle_sent_below(now, number + 1);
        let offset = piece.start;
        Some(News::Bytes { offset, bytes })
    }

    fn handle_status(&mut self, now: Duration, status: Status) -> Option<News> {
        // A server that could take a refusal back would be given the same blocks again and again.
        self.last_sent.filter(|_| !self.has_refused)?;
        let sent_below = status.sent_below.min(self.next_number);
        if !self.is_proved() {
            let has_gap = self.asked.range(..sent_below).next().is_some();
            self.first_flight(now).has_gap = has_gap;
        }
        self.handle_sent_below(now, sent_below);
        self.has_place = self.pull.token == status.token;
        if !self.has_place {
            // The last pull may have been ignored. But if a router gives each datagram another
            // port, every token is refused, and only the timer may repeat it.
            self.new_tokens += 1;
            self.is_changed |= self.new_tokens <= 2 && !self.is_idle();
        }
        self.pull.token = status.token;
        // The longest wait means never, which is a refusal too.
        let verdict = match status.verdict {
            Verdict::Wait(u16::MAX) => Verdict::Busy,
            verdict => verdict,
        };
        match verdict {
            Verdict::Wait(wait_ms) => {
                self.expected_from = now + Duration::from_millis(wait_ms.into())
            }
            Verdict::Busy | Verdict::Lacks => {
                self.withdraw(0..u32::MAX);
                (self.is_changed, self.has_place, self.has_refused) = (false, false, true);
            }
        }
        Some(News::Verdict(verdict))
    }

    fn handle_sent_below(&mut self, now: Duration, number: u32) {
        if number > self.sent_below && self.asked.range(self.sent_below..number).next().is_some() {
            // A missing piece may only have been overtaken, so it gets a moment more.
            (self.overdue).push_back((now + self.round_trip() / 8, number));
        }
        self.sent_below = self.sent_below.max(number);
    }

    /// Gives up the pieces that are overdue, and wants their bytes again.
    pub fn handle_timeout(&mut self, now: Duration, line: Line) {
        while let Some((_, number)) = self.overdue.pop_front_if(|(due, _)| *due <= now) {
            let later = self.asked.split_off(&number);
            let lost = std::mem::replace(&mut self.asked, later);
            let lost_bytes = lost.values().map(|piece| piece.len() as u32).sum();
            self.asked_bytes -= lost_bytes;
            self.lost_bytes += lost_bytes as usize;
            if let Some(&last) = lost.keys().next_back() {
                let bytes = self.pull.lost.bytes.saturating_add(lost_bytes);
                self.pull.lost = Lost { bytes, last };
            }
            // The first flight has no rate to lower. Its losses count in the line's speed.
            if lost_bytes > 0 && self.pull.bytes_per_s > 0 {
                (self.pace).handle_loss(now, lost_bytes, line, self.round_trip());
            }
            let wanted = std::mem::take(&mut self.wanted);
            (lost.into_values().chain(wanted)).for_each(|range| self.want(range));
        }
    }

    /// The pull to send now, if any. No more than `most_bytes` are asked for ahead.
    pub fn poll_transmit(&mut self, now: Duration, line: Line, most_bytes: f64) -> Option<Vec<u8>> {
        let was_idle = self.is_idle();
        if self.is_proved() {
            if was_idle {
                self.expected_from = self.expected_from.max(now);
            }
            if self.pull.bytes_per_s == 0 && self.first_sent != self.last_sent {
                self.first_proved.get_or_insert((now, self.next_number));
            }
            self.ask_at_pace(now, line, most_bytes);
        }
        let is_repeat =
            self.repeat_at().is_some_and(|due| due <= now) && !(was_idle && self.is_changed);
        let is_first = !self.awaits_answer && self.last_sent.is_none();
        if !self.is_proved() && (is_first || is_repeat) {
            if let Some(first) = self.wanted.front().filter(|_| self.asked.is_empty()) {
                self.ask(FIRST_BYTES.min(first.len() as u32), FIRST_BYTES);
            }
            self.is_changed = true;
        }
        if !std::mem::take(&mut self.is_changed) && !is_repeat {
            return None;
        }
        let is_silent = is_repeat && (self.is_waiting(now) || self.silence_ends() <= now);
        if is_silent && !self.is_waiting(now) {
            self.repeats += 1;
        }
        if was_idle || is_silent {
            self.expected_from = self.expected_from.max(now);
        }
        self.first_sent.get_or_insert(now);
        self.last_sent = Some(now);
        self.pull.serial += 1;
        self.pull.runs = self.runs();
        self.pull.round_trip_ms = self.round_trip().as_millis().try_into().unwrap_or(u8::MAX);
        self.pull.later_bytes = self
            .wanted
            .iter()
            .map(|range| range.len() as u32)
            .fold(0, u32::saturating_add);
        self.pull.status_now = is_silent;
        self.pull.status_after = self.wanted.is_empty();
        let mut datagram = self.pull.to_bytes();
        if !self.is_proved() {
            datagram.resize(DATAGRAM_BYTES, 0);
        }
        Some(datagram)
    }

    /// Asks for as much as the rate allows ahead, and tells the server if the rate has changed.
    fn ask_at_pace(&mut self, now: Duration, line: Line, most_bytes: f64) {
        let (rate, round_trip_s) = (
            self.pace.bytes_per_s(line, self.round_trip()),
            self.round_trip().as_secs_f64(),
        );
        let piece_bytes = self.pull.piece_bytes();
        let ahead_bytes = (rate * round_trip_s * ROUND_TRIPS_AHEAD).min(most_bytes) as u32;
        let ahead_bytes = ahead_bytes.saturating_add(2 * piece_bytes);
        let free_bytes = ahead_bytes.saturating_sub(self.asked_bytes);
        let wanted_bytes = self.wanted.iter().map(|range| range.len()).sum::<usize>();
        // A pull for every piece would cost the server as much as the pieces do.
        if free_bytes as usize >= wanted_bytes.min(ahead_bytes as usize / 4) {
            self.ask(free_bytes, u32::MAX);
        }
        let told = f64::from(self.pull.bytes_per_s);
        let has_unsent = f64::from(self.asked_bytes) > told * round_trip_s || self.is_waiting(now);
        let is_notable = told > rate * NOTABLE_CHANGE || has_unsent && rate > told * NOTABLE_CHANGE;
        self.is_changed |= is_notable && !self.is_idle();
        if self.is_changed && !self.asked.is_empty() {
            self.pull.bytes_per_s = rate as u32;
        }
    }

    /// Cuts pieces from what is wanted, until they would exceed `free_bytes` or until `run_bytes` are
    /// outstanding. Only the second limit may shorten a piece.
    fn ask(&mut self, mut free_bytes: u32, run_bytes: u32) {
        while let Some(range) = self.wanted.front_mut() {
            let left_bytes = (range.len() as u32).min(run_bytes.saturating_sub(self.asked_bytes));
            let length = left_bytes.min(self.pull.piece_bytes());
            if length == 0 || length > free_bytes {
                return;
            }
            (self.asked).insert(self.next_number, range.start..range.start + length);
            range.start += length;
            self.wanted.pop_front_if(|range| range.start == range.end);
            (self.next_number, self.is_changed) = (self.next_number + 1, true);
            (self.asked_bytes, free_bytes) = (self.asked_bytes + length, free_bytes - length);
        }
    }

    /// The pieces that the server isn't known to have sent.
    fn runs(&self) -> Vec<Run> {
        let (mut runs, piece_bytes) = (Vec::<Run>::new(), self.pull.piece_bytes());
        for (&number, piece) in self.asked.range(self.sent_below..) {
            let (start, length) = (piece.start, piece.len() as u32);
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

    pub fn poll_timeout(&self) -> Option<Duration> {
        let overdue = self.overdue.front().map(|(due, _)| *due);
        overdue.into_iter().chain(self.repeat_at()).min()
    }

    /// When to send the pull again. That is after a silence, or in time to keep the lease even if two
    /// pulls in a row are lost. A client that has a place and is still waiting needs no lease.
    fn repeat_at(&self) -> Option<Duration> {
        let last_sent = self.last_sent?;
        match self.is_proved() {
            true if self.is_idle() => None,
            true if self.has_place => {
                let renewal = self
                    .expected_from
                    .clamp(last_sent + LEASE / 3, last_sent + MAX_SILENCE);
                Some(self.silence_ends().min(renewal))
            }
            true => Some(self.silence_ends().min(last_sent + LEASE / 3)),
            false => Some(self.silence_ends()),
        }
    }

    /// When the server has been silent for so long that a pull or its reply must have been lost.
    fn silence_ends(&self) -> Duration {
        let two_pieces = Duration::from_secs(2 * u64::from(self.pull.piece_bytes()));
        let patience = match self.first_flight {
            Some(_) => {
                let pause = two_pieces.checked_div(self.pull.bytes_per_s);
                self.round_trip().mul_f64(ROUND_TRIPS_AHEAD) + pause.unwrap_or_default()
            }
            None => FIRST_PATIENCE,
        };
        let even = EVEN_REPEATS * u32::from(self.first_flight.is_none());
        self.expected_from + patience * (1 << self.repeats.saturating_sub(even).min(6))
    }

    /// Starts the wait for the first flight anew, unless that has come.
    pub fn expect_first_flight(&mut self, now: Duration) {
        if !self.is_proved() {
            self.expected_from = now;
        }
    }

    /// A reply may be to any of several repeats, so the round trip counts from the first. If that
    /// one was lost, the first proved pull corrects the figure.
    pub fn first_flight(&mut self, now: Duration) -> &mut FirstFlight {
        let sent = self.first_sent.unwrap_or(now);
        (self.first_flight).get_or_insert_with(|| FirstFlight::new(sent, now))
    }

    pub fn round_trip(&self) -> Duration {
        let measured = self.first_flight.map(|flight| flight.round_trip);
        measured.unwrap_or_default().max(LEAST_ROUND_TRIP)
    }

    pub fn is_proved(&self) -> bool {
        self.pull.token != Token::default()
    }

    /// The line as this link sees it, which is with itself among the senders.
    pub fn share(&self, now: Duration, line: Line) -> Line {
        let senders = (line.senders + f64::from(!self.is_sending(now))).max(1.0);
        Line { senders, ..line }
    }

    /// Whether it takes a share of the line.
    pub fn is_sending(&self, now: Duration) -> bool {
        let has_work = !self.asked.is_empty() || !self.wanted.is_empty();
        has_work && self.is_proved() && !self.is_waiting(now)
    }

    /// Whether the server has sent all that it was asked for.
    fn is_idle(&self) -> bool {
        self.asked.range(self.sent_below..).next().is_none()
    }

    /// Whether the server has promised to start only later.
    fn is_waiting(&self, now: Duration) -> bool {
        self.expected_from > now + self.round_trip()
    }
}
