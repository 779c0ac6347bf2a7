//! Ranges of a long body, *pulled* by datagram. Nothing here touches a socket or a clock.
//!
//! The client cuts what it wants into numbered *pieces*, and each [`Pull`] lists all that are still
//! to be sent, with a rate. So one message asks, repeats, changes the rate, keeps a place in the queue
//! and cancels, and it doesn't matter which of them are lost. The server sends each number once,
//! in order, so a gap that lasts is a loss. The client asks for a lost piece under a new number.
//!
//! A source address can be forged. So a pull without a good [`Token`] earns at most three times its
//! length, and a [`Status`] that has the token.
//!
//! A client drives one [`Puller`] for each download, and a server one [`Sender`] for each client.

mod first_flight;
mod link;
mod pace;
mod pieces;
mod puller;
mod sender;
mod token;

use std::ops::Range;
use std::time::Duration;

use lanternway_format::{Form, binary};
use serde::{Deserialize, Serialize};

use crate::datagram::{DATAGRAM_BYTES, PIECE, PULL, STATUS};
use crate::seal::{PieceKey, TAG_BYTES};

pub use crate::token::Token;
pub use first_flight::FirstFlight;
pub use link::News;
pub use puller::Puller;
pub use sender::{Loss, Sender};
pub use token::Tokens;

/// How much the first pull to a server earns. It fills three pieces, and is a quarter of a usual block.
pub const FIRST_BYTES: u32 = 3584;
/// Once it has begun to send, a server forgets a client that it hasn't heard from for this long.
pub const LEASE: Duration = Duration::from_millis(1500);

/// A piece begins with its kind, the [`Id`] and its number.
const PIECE_HEAD_BYTES: usize = 9;
/// How much of a snapshot a full piece holds. A delta's piece holds less, as it also has a tag.
const PIECE_BYTES: u32 = (DATAGRAM_BYTES - PIECE_HEAD_BYTES) as u32;
/// The longest [`Status`].
const STATUS_BYTES: usize = 22;
/// This many runs always fit in a datagram.
const MAX_RUNS: usize = 64;

/// Names a pull. To forge a reply, someone off the path would have to guess this and the client's port.
pub type Id = [u8; 4];

/// All that a client wants of one server at present.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pull {
    /// The server repeats this in every reply.
    pub id: Id,
    /// Counts the pulls with this id, so that one that was overtaken is ignored.
    pub serial: u32,
    /// The last token that the server gave, or zeros before it has given one.
    pub token: Token,
    /// The period of the document that the body rebuilds.
    pub period: u64,
    /// For a delta, the sealed question that its outline answered. For a snapshot, nothing.
    pub question: Vec<u8>,
    /// The fastest that the body may be sent.
    pub bytes_per_s: u32,
    /// How much more will be asked for after these runs. The server counts it in its promises.
    pub later_bytes: u32,
    /// No server reads it.
    pub reserved: u8,
    /// Asks for a status at once.
    pub status_now: bool,
    /// Asks for a status after the last piece, which shows at once if that piece was lost.
    pub status_after: bool,
    /// The pieces, in order of their numbers.
    pub runs: Vec<Run>,
    /// Which snapshot it is of. A delta's form is in its question.
    #[serde(skip)]
    pub form: Form,
    /// What the client has lost of this pull. A server slows down if most of its clients lose much.
    #[serde(skip)]
    pub lost: Lost,
}

/// The pieces that a client has given up waiting for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lost {
    /// Their length, since the first pull with this id.
    pub bytes: u32,
    /// The number of the last.
    pub last: u32,
}

/// Consecutive bytes of a body, cut into pieces with consecutive numbers. Only the last is short.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// The number of its first piece.
    pub number: u32,
    /// Where it starts in the body.
    pub start: u32,
    /// How many bytes it has.
    pub length: u32,
}

/// A server's word on a pull. Anyone on the path could forge it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// The id of the pull that it answers.
    pub id: Id,
    /// A token for the address that this status is sent to.
    pub token: Token,
    /// Every piece with a lower number has been sent.
    pub sent_below: u32,
    /// What becomes of the rest.
    pub verdict: Verdict,
}

/// What a server will do with the pieces that it hasn't sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// It expects to start on them after this many milliseconds.
    Wait(u16),
    /// It has no room, or is catching up.
    Busy,
    /// It doesn't serve that body.
    Lacks,
}

impl Pull {
    /// Reads a datagram, and ignores its padding.
    pub fn parse(datagram: &[u8]) -> Option<Self> {
        let (mut pull, rest): (Self, _) = binary::take(datagram.strip_prefix(&[PULL])?).ok()?;
        // Both are left out if they are zero.
        let (map_period, lost) = binary::take(rest).map(|it| it.0).unwrap_or_default();
        pull.lost = lost;
        if let (0, 1..) = (pull.period, map_period) {
            (pull.period, pull.form) = (map_period, Form::Map);
        }
        let mut free_number = 0;
        for run in &pull.runs {
            if run.number < free_number || run.length == 0 {
                return None;
            }
            run.start.checked_add(run.length)?;
            free_number = run.number.checked_add(run.pieces(pull.piece_bytes()))?;
        }
        (pull.runs.len() <= MAX_RUNS && datagram.len() <= DATAGRAM_BYTES).then_some(pull)
    }

    /// The datagram, without padding.
    pub fn to_bytes(&self) -> Vec<u8> {
        // A map's period follows the runs, and a list's is then zero.
        let (period, map_period) = match self.form {
            Form::List => (self.period, 0),
            Form::Map => (0, self.period),
        };
        let start = Self {
            period,
            ..self.clone()
        };
        match (map_period, self.lost.bytes) {
            (0, 0) => binary::encode(&(PULL, start)),
            _ => binary::encode(&(PULL, start, map_period, self.lost)),
        }
    }

    /// Whether all that it asks for lies in a body of this length.
    pub fn fits(&self, body_bytes: usize) -> bool {
        self.runs.iter().all(|run| run.bytes().end <= body_bytes)
    }

    /// The run that is sent without a good token, if the pull came in a datagram of this length.
    /// Together with a status, it must be at most three times as long as that datagram.
    pub fn unproved_run(&self, datagram_bytes: usize) -> Option<Run> {
        let earned_bytes = (3 * datagram_bytes).saturating_sub(STATUS_BYTES + 3 * PIECE_HEAD_BYTES);
        let first = self.runs.first()?;
        let is_earned = self.question.is_empty() && first.length as usize <= earned_bytes;
        Some(*first).filter(|_| is_earned && first.length <= FIRST_BYTES)
    }

    fn piece_bytes(&self) -> u32 {
        piece_bytes(!self.question.is_empty())
    }
}

impl Run {
    /// Where it lies in the body.
    pub fn bytes(&self) -> Range<usize> {
        self.start as usize..self.start as usize + self.length as usize
    }

    /// Its pieces, end to end: all but the last have [`DATAGRAM_BYTES`]. A delta's have a `key`.
    ///
    /// # Panics
    /// If the run doesn't [fit](Pull::fits) in `body`.
    pub fn datagrams(&self, id: Id, body: &[u8], key: Option<&PieceKey>) -> Vec<u8> {
        let mut datagrams = Vec::new();
        self.write_datagrams(id, &body[self.bytes()], key, &mut datagrams);
        datagrams
    }

    /// The same, onto `datagrams`, given only the run's own bytes.
    pub fn write_datagrams(
        &self,
        id: Id,
        bytes: &[u8],
        key: Option<&PieceKey>,
        datagrams: &mut Vec<u8>,
    ) {
        let piece_bytes = piece_bytes(key.is_some());
        datagrams.reserve(self.pieces(piece_bytes) as usize * DATAGRAM_BYTES);
        for (piece, index) in bytes.chunks(piece_bytes as usize).zip(0..) {
            datagrams.push(PIECE);
            datagrams.extend(id);
            datagrams.extend((self.number + index).to_be_bytes());
            match key {
                Some(key) => key.seal(self.start + index * piece_bytes, piece, datagrams),
                None => datagrams.extend_from_slice(piece),
            }
        }
    }

    /// The number that follows its last piece's, if it is a run of a snapshot.
    pub fn next_number(&self) -> u32 {
        self.number + self.pieces(PIECE_BYTES)
    }

    /// The length of its datagrams, if it is a run of a snapshot.
    pub fn datagram_bytes(&self) -> usize {
        self.length as usize + self.pieces(PIECE_BYTES) as usize * PIECE_HEAD_BYTES
    }

    fn pieces(&self, piece_bytes: u32) -> u32 {
        self.length.div_ceil(piece_bytes)
    }
}

impl Status {
    /// Reads a datagram.
    pub fn parse(datagram: &[u8]) -> Option<Self> {
        binary::decode(datagram.strip_prefix(&[STATUS])?).ok()
    }

    /// The datagram.
    pub fn to_bytes(&self) -> Vec<u8> {
        binary::encode(&(STATUS, self))
    }
}

impl Verdict {
    /// A wait, or a refusal if there is none to promise.
    pub fn after(wait: Option<Duration>) -> Self {
        let wait_ms = wait.and_then(|wait| wait.as_millis().try_into().ok());
        wait_ms.map_or(Self::Busy, Self::Wait)
    }
}

fn piece_bytes(is_sealed: bool) -> u32 {
    PIECE_BYTES - u32::from(is_sealed) * TAG_BYTES as u32
}

/// A piece's id, number and content.
fn split_piece(datagram: &[u8]) -> Option<(Id, u32, &[u8])> {
    let (id, rest) = datagram.strip_prefix(&[PIECE])?.split_first_chunk()?;
    let (number, content) = rest.split_first_chunk()?;
    Some((*id, u32::from_be_bytes(*number), content))
}
