//! Going back to sources that came to nothing, since what each said may be old or forged.
//!
//! See `journal/speed/a-client-never-leaves-its-caches.md`.

use std::time::Duration;

use super::Questions;
use super::question::Question;
use crate::machine::outlook::{Outlook, Stage};
use crate::machine::session::{SLOW, Session};

/// How long places are believed without a stream. At three times the links' capacity, nearly all are served sooner.
const LINES_TERM: Duration = Duration::from_secs(35);

impl Questions {
    /// Asks one cache again in each silence limit, while the client waits for other servers, or for an `update`.
    /// A crowd drains from the caches long before it does from the authorities, which have far less room.
    pub fn go_back_if_due(&mut self, update: Option<Outlook>, session: &mut Session) {
        let turns = self.open.iter().filter_map(|it| it.left(session));
        let left = match update.map(|it| (it.stage, it.left)) {
            None if self.open.iter().any(Question::is_sought) => {
                turns.filter(|it| !it.is_zero()).min()
            }
            Some((Stage::Promised, left)) => Some(left),
            Some((Stage::Stalled, _)) => None,
            _ => return,
        };
        // The source that was asked last has time to offer a place, and to confirm it.
        let last = self.open.last().map(|it| it.asked + 2 * session.patience());
        // Once the list is denied, polls do this.
        if session.roster.denials() > 0
            || left.is_some_and(|it| it < SLOW)
            || self.is_replying(session)
            || self.rests_on_stream(session)
            || !session
                .is_past((self.went_back + session.silence_limit()).max(last.unwrap_or_default()))
        {
            return;
        }
        // Its line can't have shrunk to half of the wait.
        let soon = session.now + left.unwrap_or_default() / 2;
        let is_known = |source| {
            let mut open = self.open.iter().filter(|it| it.source == source);
            open.any(|it| it.offer().is_some_and(|wait| it.since + wait > soon))
        };
        if let Some(source) = session.roster.next_to_go_back_to(is_known, session.now) {
            self.went_back = session.now;
            self.ask(source, session);
            (self.open.last_mut().expect("it was just asked")).is_return = true;
        }
    }

    /// The path can forge a place at every server, and another when that has lapsed. The server that is
    /// doubted may be down, so another is in each silence limit, until a stream has told of a line.
    pub(super) fn doubt_lines_if_due(&mut self, session: &mut Session) {
        let due = match self.doubted_lines {
            None => LINES_TERM,
            Some(last) if self.crowd.is_zero() => last + session.silence_limit(),
            Some(_) => return,
        };
        if self.has_place() && session.is_past(due) && self.doubt_datagrams(session) {
            self.doubted_lines = Some(session.now);
        }
    }

    /// Asks on a stream a source that has spoken only by datagram, if there is one. No download ends before all have been.
    pub(super) fn doubt_datagrams(&mut self, session: &mut Session) -> bool {
        let source = session.roster.next_to_stream(session.now);
        source.map(|it| self.ask_by(true, it, session)).is_some()
    }
}
