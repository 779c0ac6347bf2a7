//! One request for blocks of an update, and when it is expected to finish.

use std::time::Duration;

use lanternway_net::pull::FIRST_BYTES;
use lanternway_net::wire::{MAX_PROMISE, SMALL_BYTES};

use super::blocks::BlockSet;
use super::links::{FIRST_WINDOW_BYTES, GRACE};
use super::message::LinkId;
use super::roster::SourceId;
use super::session::Session;
use crate::policy::LIVE_BYTES_PER_S;

/// A body is expected at this rate, besides its round trips.
const FAIR_BYTES_PER_S: u32 = 1_000_000;
/// The finish of a request that isn't expected to finish.
pub(super) const NEVER: Duration = Duration::from_secs(1 << 32);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Carrier {
    Pull,
    #[default]
    Stream,
}

#[derive(Default)]
pub(super) struct Fetch {
    pub link: LinkId,
    pub source: SourceId,
    pub carrier: Carrier,
    /// What it is still wanted for.
    pub blocks: BlockSet,
    /// How many bytes it is to bring, and has brought.
    pub length: u64,
    pub received_bytes: u64,
    /// What a new link brings at once whatever the queue. It isn't the start of the body.
    early_bytes: u64,
    is_new_link: bool,
    /// Where in the update a stream's next byte belongs.
    pub offset: u64,
    /// The body of an update that has no blocks.
    pub whole: Vec<u8>,
    pub asked: Duration,
    /// Whether the server has said when it will start.
    pub is_answered: bool,
    /// Whether it has completed a block.
    pub has_delivered: bool,
    pub was_late: bool,
    /// The server's last word on its queue, which is the best guess until it answers.
    guessed_wait: Duration,
    /// How many more of its server's promises will be heeded.
    promises: u32,
    /// When its first byte is expected, or came.
    pub start: Duration,
    /// When it is late, unless it makes progress.
    quiet_due: Duration,
    /// When it is given up, unless it makes progress.
    pub lost: Duration,
}

/// What to expect of a request, or of a whole update.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Outlook {
    pub finish: Duration,
    pub stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stage {
    /// Bytes come as fast as expected.
    Flowing,
    /// The server has promised a time, which hasn't passed.
    Queued,
    /// The server hasn't had time to answer.
    Asked,
    /// It is late, and its finish is reckoned from its rate so far.
    Slow,
    /// It is late, and nothing comes although the link has room.
    Stalled,
}

impl Fetch {
    pub fn new(
        (link, source, carrier): (LinkId, SourceId, Carrier),
        blocks: BlockSet,
        length: u64,
        guessed_wait: Duration,
        session: &Session,
    ) -> Self {
        let mut fetch = Self {
            link,
            source,
            carrier,
            blocks,
            length,
            asked: session.now,
            guessed_wait: guessed_wait.min(MAX_PROMISE),
            promises: 1,
            ..Self::default()
        };
        fetch.expect_answer(session.now, session);
        fetch
    }

    /// The request goes out at this time.
    pub fn expect_answer(&mut self, sent: Duration, session: &Session) {
        self.expect_at(sent, session);
        self.start += session.round_trip() + self.guessed_wait;
    }

    /// It is the first pull on its link. A few datagrams come at once, and only its second datagram
    /// joins the server's line, so it is told its wait twice.
    pub fn expect_first_flight(&mut self) {
        (self.is_new_link, self.early_bytes, self.promises) = (true, FIRST_BYTES.into(), 2);
    }

    /// A server's later words aren't heeded, or it could put a request off for ever.
    pub fn handle_promise(&mut self, wait: Duration, session: &Session) {
        self.is_answered = true;
        if self.received_bytes == 0 && self.promises > 0 {
            self.promises -= 1;
            let joins = session.now + session.round_trip() * self.promises;
            let wait = wait.min(MAX_PROMISE);
            // Small replies that come later still go first, so an honest promise may slip.
            let slip = wait / 4 + wait.min(2 * session.patience());
            self.expect_at(joins + wait + slip, session);
            self.start = joins + wait;
        }
    }

    pub fn handle_bytes(&mut self, wire_bytes: u64, session: &Session) {
        if self.early_bytes > 0 {
            self.early_bytes = self.early_bytes.saturating_sub(wire_bytes);
            self.length = self.length.saturating_sub(wire_bytes);
            return;
        }
        if self.received_bytes == 0 {
            self.start = session.now;
        }
        self.received_bytes += wire_bytes;
        (self.is_answered, self.quiet_due) = (true, session.now + session.patience());
        let earned = Duration::from_secs(wire_bytes) / LIVE_BYTES_PER_S;
        self.lost = (self.lost + earned).min(session.now + session.job.policy.silence_limit);
    }

    /// When it is late, unless it makes progress or finishes.
    pub fn due(&self, session: &Session) -> Duration {
        let expected = self.start + self.carrier.time_for(self.received_bytes, session);
        match self.received_bytes {
            0 => self.silent_from(session),
            _ => self.silent_from(session).min(expected + session.patience()),
        }
    }

    /// When its silence is more than the client's own link could explain.
    fn silent_from(&self, session: &Session) -> Duration {
        let is_long = self.is_answered && self.length > SMALL_BYTES as u64;
        self.quiet_due + session.inflow.queue_time() + session.inflow.doubt() * u32::from(is_long)
    }

    pub fn outlook(&self, is_link_full: bool, session: &Session) -> Outlook {
        let (now, due) = (session.now, self.due(session));
        let promised = self.start + self.carrier.time_for(self.length, session);
        let stage = match (self.is_answered, self.received_bytes) {
            _ if now >= self.silent_from(session) && !is_link_full => Stage::Stalled,
            _ if now >= due => Stage::Slow,
            (false, _) => Stage::Asked,
            (true, 0) => Stage::Queued,
            (true, _) => Stage::Flowing,
        };
        let finish = match stage {
            // The further a queue is past its promise, the longer we expect it still to take.
            Stage::Stalled if self.is_answered && self.received_bytes == 0 => {
                promised + 3 * now.saturating_sub(self.start)
            }
            Stage::Stalled => NEVER,
            Stage::Slow => {
                let rate = self.bytes_per_s(session.patience(), session);
                now + time_at_rate(self.left_bytes(), rate)
            }
            _ => promised.max(now),
        };
        Outlook { finish, stage }
    }

    /// Whether it is the first on its link, and the server has yet to answer.
    pub fn is_unheard(&self) -> bool {
        self.is_new_link && !self.is_answered
    }

    pub fn left_bytes(&self) -> u64 {
        self.length.saturating_sub(self.received_bytes)
    }

    /// Whether its server has told of a wait that isn't over.
    pub fn is_queued(&self, session: &Session) -> bool {
        let on_its_way = u32::from(!self.is_answered || self.is_new_link);
        self.start > session.now + session.round_trip() * on_its_way + GRACE
    }

    /// Its rate so far, counting at least `least` for the time.
    pub fn bytes_per_s(&self, least: Duration, session: &Session) -> f64 {
        let time = session.now.saturating_sub(self.start);
        self.received_bytes as f64 / time.max(least).as_secs_f64()
    }

    fn expect_at(&mut self, time: Duration, session: &Session) {
        (self.start, self.quiet_due) = (time, time + session.patience());
        self.lost = time + session.job.policy.silence_limit;
    }
}

impl Carrier {
    /// How long a body should take from its first byte. Apart from round trips, this is at most three times
    /// the client's patience, or a cache could buy time by stating a great length.
    pub fn time_for(self, bytes: u64, session: &Session) -> Duration {
        // TCP doubles what it sends with each round trip.
        let flights = match self {
            Self::Pull => 0,
            Self::Stream => bytes.div_ceil(FIRST_WINDOW_BYTES).max(1).ilog2(),
        };
        let sending = Duration::from_secs(bytes) / FAIR_BYTES_PER_S;
        session.round_trip() * flights + sending.min(3 * session.job.policy.patience)
    }
}

impl Outlook {
    pub fn new(finish: Duration, stage: Stage) -> Self {
        Self { finish, stage }
    }

    /// Whether `other`, which is for the same bytes, should be dropped for this one.
    ///
    /// Leaving a queue wastes nothing. But bytes that flow are never given up for a mere promise.
    pub fn outdoes(self, other: Self) -> bool {
        use Stage::{Asked, Flowing, Queued, Slow, Stalled};
        self.finish <= other.finish
            && matches!(
                (self.stage, other.stage),
                (Flowing, Asked | Queued | Stalled) | (Queued, Queued) | (Slow, Slow)
            )
    }

    pub fn is_late(self) -> bool {
        self.stage >= Stage::Slow
    }
}

pub(super) fn time_at_rate(bytes: u64, bytes_per_s: f64) -> Duration {
    Duration::try_from_secs_f64(bytes as f64 / bytes_per_s).map_or(NEVER, |time| time.min(NEVER))
}
