//! What a simulated cache, or the path to it, may do.

use std::time::Duration;

use bytes::Bytes;

use super::FIRST_WINDOW_BYTES;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Conduct {
    Honest,
    Busy,
    /// Refuses, and tells of the longest line.
    Crowded,
    /// Answers no packet.
    Silent,
    /// Its kernel accepts connections, and nothing is answered.
    Swamped,
    /// Answers no datagram, and refuses connections.
    Down,
    /// Offers every question a line of this length, and keeps to it.
    Lined(Duration),
    /// The same, but never answers.
    FalselyLined(Duration),
    /// Offers a line of a second, and answers after this long. Its other words are lost.
    Slipping(Duration),
    /// Has nothing after this period.
    Frozen(u64),
    Corrupt,
    Truncated,
    /// Sends a head and no body.
    Stalling,
    /// Sends true bytes, this many a second on each connection.
    Trickling(usize),
    /// The same until this time. Then its pulls stop, and it is swamped.
    Fading(usize, Duration),
    /// Announces 2 MiB, and sends 26 KiB a second.
    Dripping,
    /// The same, and claims that it leads to this period.
    DrippingAs(u64),
    /// Sends 14 kB of nothing, which is short enough to be read at once, at 600 bytes a second.
    Dribbling,
    /// Honest, but the path answers each plain range with the whole snapshot of this period.
    ForgedRanges(u64),
    /// Honest, but the path answers each question with a head of this length, and no body.
    ForgedLength(u64),
    /// Sends nothing but zeros, and just under half as many as a usual delta has bytes.
    Understating,
    /// Gives the true outline of a delta, and calls it a snapshot's.
    Miscalling,
    /// Sends a body with no length and no end.
    Endless,
    /// Promises this wait for a long body, and keeps to it.
    Queued(Duration),
    /// Says that it has no queue, but deltas then pass each pull for this long.
    Rushed(Duration),
    /// Promises this wait for a long body, and never starts on it.
    Overdue(Duration),
    /// The same, but says by datagram that it has no queue.
    Luring(Duration),
    /// Says by datagram that the answer will come in a minute, and says no more.
    Deferring,
    /// Five times a second, tells a pull to wait for ever, and takes that back at once.
    Wavering,
    /// Gives outlines, and refuses long bodies.
    Full,
    /// Honest, but drops datagrams, as behind nginx.
    StreamsOnly,
    /// Honest, but the path answers every datagram with a forged refusal.
    ForgedBusy,
    /// Honest, but the path answers every datagram with a forged offer or place, of this wait.
    ForgedLine(Duration),
    /// Honest, but the path drops datagrams, and cuts every stream after one block and a bit.
    Cut,
    /// A stock web server: no outline, no ranges, no word of the period.
    Mirror,
}

impl Conduct {
    /// The wait that it states for a body, when it is asked for it or only about its queue.
    pub(super) fn wait(self, body_bytes: usize, is_probed: bool) -> Duration {
        match self {
            Self::Queued(wait) | Self::Overdue(wait) if body_bytes > FIRST_WINDOW_BYTES => wait,
            Self::Luring(wait) if !is_probed => wait,
            _ => Duration::ZERO,
        }
    }

    pub(super) fn has_faded(self, now: Duration) -> bool {
        matches!(self, Self::Fading(_, end) if end <= now)
    }

    pub(super) fn withholds(self) -> bool {
        matches!(self, Self::Stalling | Self::Overdue(_) | Self::Luring(_))
    }

    pub(super) fn drops_datagrams(self) -> bool {
        matches!(
            self,
            Self::StreamsOnly | Self::Swamped | Self::Mirror | Self::Cut
        )
    }

    pub(super) fn spoil(self, bytes: Bytes) -> Bytes {
        match self {
            Self::Corrupt => bytes.iter().map(|byte| byte ^ 1).collect(),
            _ => bytes,
        }
    }

    /// How much it sends in each round trip, if it holds back.
    pub(super) fn trickle_bytes(self) -> Option<usize> {
        match self {
            Self::Trickling(rate) | Self::Fading(rate, _) => Some(rate / 5),
            Self::Dripping | Self::DrippingAs(_) => Some(26 * 1024 / 5),
            Self::Dribbling => Some(600 / 5),
            _ => None,
        }
    }
}
