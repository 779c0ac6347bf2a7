//! One question, and what time does to it.

use std::time::Duration;

use lanternway_net::datagram::MAX_PROVED_WAIT;

use crate::Way;
use crate::machine::links::GRACE;
use crate::machine::message::LinkId;
use crate::machine::roster::SourceId;
use crate::machine::session::Session;

#[derive(Clone, Copy)]
pub(super) struct Question {
    pub id: LinkId,
    pub source: SourceId,
    pub way: Way,
    pub wants_outline: bool,
    /// Whether another source had been silent when it was asked.
    pub follows_silence: bool,
    /// When it was asked, or joined a line.
    pub asked: Duration,
    /// The same, or when its server last showed that an answer is on its way.
    pub since: Duration,
    /// The wait that its server promised then. Only one promise counts, or they could go on for ever.
    pub promised: Option<Duration>,
    /// The wait that it was offered, once it has joined that line.
    pub joined: Option<Duration>,
    /// When it was first asked, if its server let that pass and then had no line to excuse it.
    pub ignored_since: Option<Duration>,
    /// When it is next repeated, if it is silent.
    pub repeats_at: Duration,
    /// When it is also asked on a stream, if it is still late then.
    pub streams_at: Option<Duration>,
    /// Whether a spare connection has been opened for that.
    pub has_prepared: bool,
    pub state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum State {
    /// Its server hasn't had time to answer.
    OnTime,
    /// Its server has a line of this length, which the client may join.
    Offered(Duration),
    /// It waits in a line, and its turn hasn't passed.
    Placed,
    Late,
    /// So late that its source has been replaced. An answer is still taken.
    Overdue,
    /// Refused by datagram. That may be forged, so the true reply is still listened for.
    Refused,
    /// Nothing listens at its address. A server that restarts will soon, so it is still repeated.
    Down,
}

impl Question {
    pub fn new(id: LinkId, source: SourceId, state: State, session: &mut Session) -> Self {
        session.is_past(session.now + session.patience() - 2 * GRACE);
        Self {
            id,
            source,
            way: session.way_of(id),
            wants_outline: false,
            follows_silence: session.roster.silent() > 0,
            asked: session.now,
            since: session.now,
            promised: None,
            joined: None,
            ignored_since: None,
            // If only the question was lost, the knock is then answered before any stream has opened.
            repeats_at: session.now + session.patience() - 2 * GRACE,
            streams_at: None,
            has_prepared: false,
            state,
        }
    }

    /// How long it should wait for its turn. A line that isn't `believed` counts as a short one.
    pub fn wait(&self, is_believed: bool) -> Duration {
        let wait = self.promised.unwrap_or_default();
        if is_believed {
            wait
        } else {
            wait.min(MAX_PROVED_WAIT)
        }
    }

    /// When it is late, if it should have had to `wait` so long. An honest promise may slip a little.
    pub fn due(&self, wait: Duration, session: &Session) -> Duration {
        // A join of a long line is worth repeating first. Two places would often bring two replies.
        let unconfirmed = self.joined.filter(|_| self.promised.is_none());
        let repeats = (unconfirmed.unwrap_or_default() / 4).min(2 * session.patience());
        self.since + wait * 5 / 4 + session.patience() + repeats
    }

    /// When its turn should come, if it has a place or has just asked for one.
    pub fn turn(&self) -> Option<Duration> {
        let wait = self.promised.or(self.joined).filter(|_| self.has_line());
        wait.map(|wait| self.since + wait)
    }

    pub fn is_late(&self) -> bool {
        matches!(self.state, State::Late | State::Overdue)
    }

    /// Whether its server owes it a word.
    pub fn is_unanswered(&self) -> bool {
        self.is_late()
            || self.state == State::Down
            || self.state == State::OnTime && self.since == self.asked
    }

    /// Whether the download is worth keeping up for its sake.
    pub fn is_awaited(&self) -> bool {
        self.is_late() || matches!(self.state, State::OnTime | State::Placed)
    }

    /// Whether it has a place, or could have one.
    pub fn has_line(&self) -> bool {
        matches!(self.state, State::Offered(_) | State::Placed)
            || self.state == State::OnTime && self.joined.is_some()
    }
}
