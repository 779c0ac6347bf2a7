//! A server's side of a pull: which pieces come next, and when.

use std::collections::VecDeque;
use std::time::Duration;

use super::{LEASE, Lost, PIECE_BYTES, Pull, Run};
use crate::datagram::DATAGRAM_BYTES;
use crate::wire::MAX_PROMISE;

/// Pieces go in bursts of this much of the client's rate, which saves the server most of its
/// system calls and is too short to fill a router's queue.
const BURST: Duration = Duration::from_millis(10);
/// No burst is longer than what TCP sends before it first waits.
const MAX_BURST_PIECES: u32 = 12;
/// The time of one piece at the lowest rate. After a deep cut, the last burst would take many seconds.
const MAX_PAUSE: Duration = Duration::from_secs(1);
/// How far it may fall behind its rate and still catch up. Quotas of processor time have this period.
const MAX_MADE_UP: Duration = Duration::from_millis(100);
/// Losses are traced to this many of the latest bursts, which bounds the work that one pull causes.
const REMEMBERED_BURSTS: usize = 32;

/// What one proved client has asked for. Times are since any fixed moment.
///
/// Give it each pull, and from [`due`](Self::due) on, [`take`](Self::take) pieces and send them.
/// Drop it at its [`expiry`](Self::expiry), and not sooner: it knows which pieces are on their way.
#[derive(Debug)]
pub struct Sender {
    piece_bytes: u32,
    serial: u32,
    heard: Duration,
    runs: VecDeque<Run>,
    sent_below: u32,
    bytes_per_s: u32,
    /// When the last burst went, and its length.
    last_burst: (Duration, u32),
    /// Before then it had nothing to send, or had yet to get its first turn.
    busy_since: Duration,
    owes_status: bool,
    /// What the client has said that it lost.
    lost_bytes: u32,
    /// The latest first.
    bursts: VecDeque<Burst>,
}

#[derive(Debug)]
struct Burst {
    sent: Duration,
    /// That of its first piece.
    number: u32,
    /// What isn't known to be lost.
    kept_bytes: u32,
}

/// Bytes of one burst that a client has lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Loss {
    /// How long ago the burst went.
    pub age: Duration,
    /// How many. In all they are never more than the burst had.
    pub bytes: u32,
}

impl Sender {
    /// Starts with a client's first proved pull.
    pub fn new(now: Duration, pull: &Pull) -> Self {
        let mut sender = Self {
            piece_bytes: pull.piece_bytes(),
            serial: 0,
            heard: now,
            runs: VecDeque::new(),
            sent_below: 0,
            bytes_per_s: 0,
            last_burst: (now, 0),
            busy_since: now,
            owes_status: false,
            lost_bytes: 0,
            bursts: VecDeque::new(),
        };
        sender.handle(now, pull);
        sender
    }

    /// Takes a later pull for the same body. It replaces all earlier ones. Gives the losses that it shows.
    pub fn handle(&mut self, now: Duration, pull: &Pull) -> Vec<Loss> {
        if pull.serial < self.serial || pull.piece_bytes() != self.piece_bytes {
            return Vec::new();
        }
        (self.serial, self.heard) = (pull.serial, now);
        self.bytes_per_s = pull.bytes_per_s.max(PIECE_BYTES);
        if self.runs.is_empty() {
            self.busy_since = now;
        }
        self.runs = pull
            .runs
            .iter()
            .filter_map(|run| self.unsent(run))
            .collect();
        self.owes_status = pull.status_after && !self.runs.is_empty();
        self.losses(now, pull.lost)
    }

    /// Lays what is newly lost to the latest bursts that it can have been in.
    fn losses(&mut self, now: Duration, lost: Lost) -> Vec<Loss> {
        let mut new_bytes = lost.bytes.saturating_sub(self.lost_bytes);
        self.lost_bytes += new_bytes;
        let bursts = self.bursts.iter_mut().filter(|it| it.number <= lost.last);
        let losses = bursts.map(|burst| {
            let (age, bytes) = (now - burst.sent, burst.kept_bytes.min(new_bytes));
            burst.kept_bytes -= bytes;
            new_bytes -= bytes;
            Loss { age, bytes }
        });
        losses.filter(|loss| loss.bytes > 0).collect()
    }

    /// When the client counts as gone. It needn't speak while it waits for its first piece, or a
    /// long queue would spend the link on statuses.
    pub fn expiry(&self) -> Duration {
        let is_waiting = self.sent_below == 0 && !self.runs.is_empty();
        self.heard + if is_waiting { MAX_PROMISE } else { LEASE }
    }

    /// When the client's rate allows the next burst. `None` while nothing is asked for.
    pub fn due(&self) -> Option<Duration> {
        let (sent, bytes) = self.last_burst;
        let pause = Duration::from_secs(bytes.into()) / self.bytes_per_s;
        (!self.runs.is_empty()).then_some(sent + pause.min(MAX_PAUSE))
    }

    /// Where in the body the next burst begins.
    pub fn next_offset(&self) -> Option<usize> {
        self.runs.front().map(|run| run.start as usize)
    }

    /// How much is asked for and not yet sent.
    pub fn left_bytes(&self) -> usize {
        self.runs.iter().map(|run| run.length as usize).sum()
    }

    /// The length of the next burst's datagrams.
    pub fn burst_datagram_bytes(&self) -> usize {
        let (bytes, piece_bytes) = (self.burst_bytes(), self.piece_bytes as usize);
        bytes + bytes.div_ceil(piece_bytes) * (DATAGRAM_BYTES - piece_bytes)
    }

    fn burst_bytes(&self) -> usize {
        let pieces = BURST.as_secs_f64() * f64::from(self.bytes_per_s / self.piece_bytes);
        let bytes = (pieces as u32).clamp(1, MAX_BURST_PIECES) * self.piece_bytes;
        self.runs.front().map_or(0, |run| run.length.min(bytes)) as usize
    }

    /// The next burst, which the caller sends now.
    pub fn take(&mut self, now: Duration) -> Option<Run> {
        let (due, length) = (self.due()?, self.burst_bytes() as u32);
        let run = self.runs.pop_front()?;
        if self.sent_below == 0 {
            (self.heard, self.busy_since) = (now, now);
        }
        let burst = Run { length, ..run };
        self.sent_below = burst.number + burst.pieces(self.piece_bytes);
        if let Some(rest) = self.unsent(&run) {
            self.runs.push_front(rest);
        }
        self.bursts.truncate(REMEMBERED_BURSTS - 1);
        self.bursts.push_front(Burst {
            sent: now,
            number: burst.number,
            kept_bytes: length,
        });
        // A pause of the whole process is made up for, but not a time with nothing to send.
        let owed_from =
            (self.busy_since.saturating_sub(BURST / 2)).max(now.saturating_sub(MAX_MADE_UP));
        self.last_burst = (due.max(owed_from), length);
        Some(burst)
    }

    /// Whether a status should follow the burst just taken.
    pub fn owes_status(&self) -> bool {
        self.owes_status && self.runs.is_empty()
    }

    /// Every piece with a lower number has been sent.
    pub fn sent_below(&self) -> u32 {
        self.sent_below
    }

    /// The part of `run` that hasn't been sent, if any.
    fn unsent(&self, run: &Run) -> Option<Run> {
        let sent_pieces = self.sent_below.saturating_sub(run.number);
        let sent_bytes = sent_pieces.saturating_mul(self.piece_bytes);
        (sent_bytes < run.length).then(|| Run {
            number: run.number + sent_pieces,
            start: run.start + sent_bytes,
            length: run.length - sent_bytes,
        })
    }
}
