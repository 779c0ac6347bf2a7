//! A client's pull from one server: what it asks for when, and what it makes of the replies.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use lanternway_format::Form;

use super::pieces::Pieces;
use super::{FIRST_BYTES, Id, LEASE, Pull, Status, Token, Verdict, split_piece};
use super::{
    first_flight::FirstFlight,
    pace::{Line, Pace},
};
use crate::datagram::DATAGRAM_BYTES;
use crate::seal::{Blocks, PieceKey, Question};

/// How long a server that has never answered is waited for, as in TCP.
const FIRST_PATIENCE: Duration = Duration::from_secs(1);
/// That wait is repeated this often before it starts to double, so that a restart is soon noticed.
const EVEN_REPEATS: u32 = 2;
/// Shorter round trips count as this, since timers and bursts are no finer.
pub(super) const LEAST_ROUND_TRIP: Duration = Duration::from_millis(20);
/// How many least round trips of its rate a server may be asked for ahead. This is what bounds a
/// queue that we build, and what a server sends after we have gone.
const ROUND_TRIPS_AHEAD: f64 = 1.5;
/// It is asked for so many times a queue's delay as well, or another download's queue would starve it.
const QUEUE_GAIN: f64 = 1.25;
/// That is at most what the line brings in this time, since a line that slows looks the same.
const MAX_QUEUE_S: f64 = 3.0;
/// A server is asked for half a round trip's pieces at a time, and to send them this much faster. So one that has
/// fallen behind catches up, whose backlog would otherwise pass for a queue for ever.
const CATCH_UP: f64 = 1.2;
/// A link is spared a cut if another has lost this many times its share.
const SPARED: f64 = 8.0;
/// No piece is waited for longer than this once it has been overtaken.
const MAX_REORDERING: Duration = Duration::from_millis(250);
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
    pub pieces: Pieces,
    /// The most by which a piece has been overtaken, on any link.
    pub reordering: Duration,
    /// Its opinion of the whole line's speed. Only its own losses lower that, so no server can slow another.
    speed: f64,
    /// How much later than the least round trip the last piece came.
    queue: Duration,
    /// What is asked for ahead on account of that queue.
    queued_bytes: f64,
    /// The rate allows nothing more to be asked for before then.
    next_ask: Option<Duration>,
    /// How long it waits while the server has never answered.
    pub first_patience: Duration,
    pub first_flight: Option<FirstFlight>,
    /// Whether the server needs a new pull.
    is_changed: bool,
    first_sent: Option<Duration>,
    last_sent: Option<Duration>,
    /// From this time on, the server's silence counts against it.
    expected_from: Duration,
    /// How many silences there have been since the last piece.
    repeats: u32,
    /// Whether the server has since said that it sent nothing. Others may then have its share of the line.
    is_held_up: bool,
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
            pieces: Pieces::default(),
            reordering: Duration::ZERO,
            speed: 0.0,
            queue: Duration::ZERO,
            queued_bytes: 0.0,
            next_ask: None,
            first_patience: FIRST_PATIENCE,
            first_flight: None,
            is_changed: false,
            first_sent: None,
            last_sent: None,
            expected_from: Duration::ZERO,
            repeats: 0,
            is_held_up: false,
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
        self.pieces.want(range);
    }

    pub fn withdraw(&mut self, range: Range<u32>) {
        self.is_changed |= self.pieces.withdraw(range);
    }

    /// The datagram that cancels all, if the server may be sending.
    pub fn close(mut self) -> Option<Vec<u8>> {
        let is_open = self.is_proved() && (self.is_changed || !self.pieces.is_idle());
        self.pull.runs.clear();
        self.pull.serial += 1;
        self.pull.status_now = false;
        is_open.then(|| self.pull.to_bytes())
    }

    pub fn handle_datagram(
        &mut self,
        now: Duration,
        datagram: &[u8],
        line: Line,
        pace: &mut Pace,
    ) -> Option<News> {
        if let Some(status) = Status::parse(datagram).filter(|status| status.id == self.pull.id) {
            return self.handle_status(now, status);
        }
        let (_, number, content) = split_piece(datagram).filter(|(id, ..)| *id == self.pull.id)?;
        let piece = self.pieces.get(number)?.clone();
        let offset = piece.bytes.start;
        let bytes = match &self.key {
            Some(key) => key.open(offset, content)?,
            None => Bytes::copy_from_slice(content),
        };
        if bytes.len() != piece.bytes.len() {
            return None;
        }
        (self.expected_from, self.repeats, self.new_tokens) = (now, 0, 0);
        self.is_held_up = false;
        // A repeated first pull brings its pieces again, which says nothing of their order.
        let is_only_copy = piece.due.is_some() || self.first_sent == self.last_sent;
        if let Some(since) = piece.overtaken.filter(|_| is_only_copy) {
            self.reordering = self.reordering.max(now - since);
        }
        let flight = self.first_flight(now);
        flight.round_trip = flight.round_trip.min(now - piece.asked);
        let length = bytes.len() as f64;
        match (piece.due, piece.given_up) {
            (None, _) => {}
            (_, Some(lost)) => pace.handle_late(now, length, lost, line),
            (Some(due), None) => {
                self.queue = now.saturating_sub(due + self.round_trip());
                let most_bytes = (self.speed * self.queue.as_secs_f64() * QUEUE_GAIN)
                    .min(pace.arriving * MAX_QUEUE_S);
                // It grows no faster than TCP's window does at its start.
                self.queued_bytes = (self.queued_bytes + length).min(most_bytes / line.senders);
                pace.handle_arrival(now, length, self.queue, line);
            }
        }
        let is_new = self.pieces.handle_arrival(now, number);
        if is_new && piece.given_up.is_some() {
            self.withdraw(piece.bytes.clone());
            self.pieces.forget_withdrawn(&piece.bytes);
        }
        is_new.then_some(News::Bytes { offset, bytes })
    }

    fn handle_status(&mut self, now: Duration, status: Status) -> Option<News> {
        // A server that could take a refusal back would be given the same blocks again and again.
        self.last_sent.filter(|_| !self.has_refused)?;
        self.pieces.handle_sent_below(now, status.sent_below);
        if !self.is_proved() {
            self.first_flight(now).has_gap = self.pieces.gap_since().is_some();
        }
        self.is_held_up = self.repeats > 0 && self.pieces.gap_since().is_none();
        self.has_place = self.pull.token == status.token;
        if !self.has_place {
            // The last pull may have been ignored. But if a router gives each datagram another
            // port, every token is refused, and only the timer may repeat it.
            self.new_tokens += 1;
            self.is_changed |= self.new_tokens <= 2 && !self.pieces.is_idle();
        }
        // No server can take its proof back. What was planned on it would stay due, and the client would spin.
        if status.token != Token::default() {
            self.pull.token = status.token;
        }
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

    /// Gives up the pieces that are overdue, and wants their bytes again.
    pub fn handle_timeout(&mut self, now: Duration, line: Line, pace: &mut Pace) {
        self.reordering = line.reordering;
        while self.loss_at().is_some_and(|due| due <= now)
            && let Some(piece) = self.pieces.give_up(now)
        {
            (piece.due).inspect(|due| pace.handle_loss(now, piece.bytes.len() as f64, *due, line));
        }
    }

    /// The pull to send now, if any. No more than `most_bytes` are asked for ahead.
    pub fn poll_transmit(
        &mut self,
        now: Duration,
        line: Line,
        pace: &Pace,
        most_bytes: f64,
    ) -> Option<Vec<u8>> {
        let was_idle = self.pieces.is_idle();
        if self.is_proved() {
            if was_idle {
                self.expected_from = self.expected_from.max(now);
            }
            // Losses that are mostly other servers' doing don't slow this one.
            let is_spared = self.pieces.lost_share() * SPARED < line.lost_share;
            let kept = f64::from(is_spared && self.pull.bytes_per_s > 0);
            self.speed = pace.speed(line).max(self.speed * kept);
            self.ask_at_pace(now, line, most_bytes);
        }
        let is_repeat =
            self.repeat_at().is_some_and(|due| due <= now) && !(was_idle && self.is_changed);
        let is_first = !self.awaits_answer && self.last_sent.is_none();
        if !self.is_proved() && (is_first || is_repeat) {
            // A first flight is one run.
            let (piece_bytes, pieces) = (self.pull.piece_bytes(), &mut self.pieces);
            if pieces.asked_bytes == 0 {
                let length = pieces.first_wanted_bytes().min(FIRST_BYTES);
                while pieces.ask(now, piece_bytes.min(length - pieces.asked_bytes), length) {}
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
        self.pull.runs = self.pieces.runs(self.pull.piece_bytes());
        (self.pull.later_bytes, self.pull.lost) = (self.pieces.wanted_bytes(), self.pieces.lost);
        (self.pull.status_now, self.pull.status_after) = (is_silent, self.pull.later_bytes == 0);
        let mut datagram = self.pull.to_bytes();
        if !self.is_proved() {
            datagram.resize(DATAGRAM_BYTES, 0);
        }
        Some(datagram)
    }

    /// Asks for as much as the rate allows ahead, and tells the server if the rate has changed.
    fn ask_at_pace(&mut self, now: Duration, line: Line, most_bytes: f64) {
        let (piece_bytes, round_trip) = (self.pull.piece_bytes(), self.round_trip());
        let rate = (self.speed / line.senders).max(piece_bytes.into());
        let ahead_bytes = rate * round_trip.as_secs_f64() * ROUND_TRIPS_AHEAD + self.queued_bytes;
        let ahead_bytes = (ahead_bytes.min(most_bytes) as u32).saturating_add(2 * piece_bytes);
        let free_bytes = ahead_bytes.saturating_sub(self.pieces.asked_bytes);
        // One that waits for its turn is asked for all that it may send then.
        let (is_waiting, before) = (self.is_waiting(now), self.pieces.asked_bytes);
        let due = self.next_ask.take_if(|due| *due <= now || is_waiting);
        // A pull for every piece would cost the server as much as the pieces do.
        if self.next_ask.is_none() && free_bytes >= self.pieces.wanted_bytes().min(ahead_bytes / 4)
        {
            let batch_bytes =
                rate * round_trip.as_secs_f64() / 2.0 + f64::from(before + piece_bytes);
            // So is one whose rest takes less than a round trip, which spares a pull.
            let is_last = f64::from(self.pieces.wanted_bytes()) < rate * round_trip.as_secs_f64();
            let most_bytes = if is_waiting || is_last {
                u32::MAX
            } else {
                batch_bytes as u32
            };
            while (self.pieces).ask(now, piece_bytes, ahead_bytes.min(most_bytes)) {
                self.is_changed = true;
            }
            let time = Duration::from_secs_f64(f64::from(self.pieces.asked_bytes - before) / rate);
            self.next_ask = Some(due.unwrap_or(now).min(now) + time).filter(|next| *next > now);
        }
        let rate = rate * CATCH_UP;
        let (told, asked_bytes) = (f64::from(self.pull.bytes_per_s), self.pieces.asked_bytes);
        let has_unsent = f64::from(asked_bytes) > told * round_trip.as_secs_f64() || is_waiting;
        let is_notable = told > rate * NOTABLE_CHANGE || has_unsent && rate > told * NOTABLE_CHANGE;
        self.is_changed |= is_notable && !self.pieces.is_idle();
        if self.is_changed && asked_bytes > 0 {
            self.pull.bytes_per_s = rate as u32;
            let starts = now.max(self.expected_from.saturating_sub(round_trip));
            let pause = Duration::from_secs(piece_bytes.into()) / self.pull.bytes_per_s;
            self.pieces.plan(now, starts, pause);
        }
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        let next_ask =
            (self.next_ask).filter(|due| self.pieces.wanted_bytes() > 0 && !self.is_waiting(*due));
        [self.loss_at(), self.repeat_at(), next_ask]
            .into_iter()
            .flatten()
            .min()
    }

    /// When the first missing piece counts as lost. It may only have been overtaken (RFC 8985).
    fn loss_at(&self) -> Option<Duration> {
        let allowance = (self.reordering * 5 / 4).min(MAX_REORDERING);
        Some(self.pieces.gap_since()? + allowance.max(self.round_trip() / 8))
    }

    /// When to send the pull again. That is after a silence, or in time to keep the lease even if two
    /// pulls in a row are lost. A client that has a place and is still waiting needs no lease.
    fn repeat_at(&self) -> Option<Duration> {
        let last_sent = self.last_sent?;
        match self.is_proved() {
            true if self.pieces.is_idle() => None,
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
                (self.round_trip() + self.queue).mul_f64(ROUND_TRIPS_AHEAD)
                    + pause.unwrap_or_default()
            }
            None => self.first_patience,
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
        self.pieces.has_work() && self.is_proved() && !self.is_waiting(now) && !self.is_held_up
    }

    /// Whether the server has promised to start only later.
    fn is_waiting(&self, now: Duration) -> bool {
        self.expected_from > now + self.round_trip()
    }
}
