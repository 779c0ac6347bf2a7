//! What a server's reply to a question comes to.

use std::time::Duration;

use lanternway_format::Period;
use lanternway_net::http::HttpError;
use lanternway_net::seal::SealError;

use super::question::{Question, State};
use super::{MAX_REST, Questions};
use crate::machine::links::GRACE;
use crate::machine::message::{Answer, Event, Head, LinkId, Subject};
use crate::machine::offers::Description;
use crate::machine::roster::{SourceId, SourceState};
use crate::machine::session::{Session, check_length};
use crate::size_limit::counted_bytes;
use crate::{Offence, Way};

/// What a source's answer came to.
pub(in crate::machine) enum Finding {
    Update(Description),
    /// The wanted period was held already, and nothing replaces it yet.
    Unchanged,
}

impl Questions {
    pub fn handle_event(
        &mut self,
        id: LinkId,
        event: Event,
        session: &mut Session,
    ) -> Option<Finding> {
        let index = self.open.iter().position(|question| question.id == id)?;
        let question = &mut self.open[index];
        let (source, way, asked) = (question.source, question.way, question.asked);
        let was_idle = question.joined.is_some() && !session.was_busy(source);
        let handled = match event {
            Event::Queue(_) if question.promised.is_some() => Ok(None),
            Event::Connected | Event::Continued | Event::Queue(_) => {
                (question.state, question.promised) = match event {
                    Event::Queue(wait) => (State::Placed, Some(wait)),
                    _ => (State::OnTime, question.promised.and(Some(Duration::ZERO))),
                };
                question.since = session.heard_at(id, &event);
                if session.roster[source].state == SourceState::Late {
                    session.roster[source].state = SourceState::Asked;
                }
                // A late list makes a line at once, also between an idle server's offer and the join.
                if was_idle
                    && session.roster.is_outage()
                    && question.promised > Some(Duration::ZERO)
                {
                    session.record(source, Offence::Busy);
                }
                Ok(None)
            }
            Event::Offered { wait, round_trip } => {
                // It may answer a knock that followed the question.
                let was_ignored = question.asked + round_trip + GRACE < session.now;
                self.handle_offer(index, wait, was_ignored, session);
                Ok(None)
            }
            Event::Failed(Offence::Http(HttpError::Connect(_)))
                if question.state == State::Down =>
            {
                Ok(None)
            }
            Event::Answer(answer) => self.handle_answer(index, answer, session),
            Event::Failed(offence) => self.handle_failure(index, offence, session).map(|()| None),
            _ => Err(Offence::WrongRange),
        };
        handled.unwrap_or_else(|offence| {
            // Whatever ended the stream may be beside the client, and the server's datagrams still on their way.
            let is_unproved = way != Way::Datagram && !session.links.has_heard();
            let is_pending =
                |it: &Question| it.source == source && it.way == Way::Datagram && it.is_awaited();
            // Only if it ended at once is that likely enough to wait for, as dead guards would else cost as much as
            // silent ones. See `journal/bugs/a-clients-own-link-was-blamed-on-servers.md`.
            if is_unproved && session.now < asked + GRACE && self.open.iter().any(is_pending) {
                self.close(session, |it| it.id == id);
            } else {
                let is_down = matches!(offence, Offence::Http(HttpError::Connect(_)));
                self.dismiss(source, offence, is_down || is_unproved, session);
            }
            None
        })
    }

    /// The datagrams of one that `is_down` are still listened for.
    fn dismiss(
        &mut self,
        source: SourceId,
        offence: Offence,
        is_down: bool,
        session: &mut Session,
    ) {
        self.close(session, |it| {
            it.source == source && !(is_down && it.way == Way::Datagram)
        });
        for question in self.open.iter_mut().filter(|it| it.source == source) {
            question.state = State::Down;
        }
        session.blame(source, offence);
    }

    fn handle_offer(
        &mut self,
        index: usize,
        wait: Duration,
        was_ignored: bool,
        session: &mut Session,
    ) {
        let question = &mut self.open[index];
        if question.joined.is_some() || question.has_line() || question.state == State::Refused {
            return;
        }
        let source = question.source;
        question.ignored_since = (was_ignored && wait.is_zero()).then_some(question.asked);
        question.state = State::Offered(wait);
        // Any line may be a lie, and a server that lures the client with a short wait buys no more than that.
        self.rests_until = self.rests_until.max(session.now) + wait.min(MAX_REST);
        session.roster[source].state = SourceState::Lined;
        session.roster[source].had_line = true;
        session.roster.is_crowded |= !wait.is_zero();
        // In an outage, or after a question that was lost, an idle server's offer only answers the knock.
        if !wait.is_zero() || !(session.roster.is_outage() || was_ignored) {
            session.record(source, Offence::Busy);
        }
        // A stream would only add to a busy server's load. An idle one's is kept, as long datagrams may not pass.
        self.close(session, |it| {
            !wait.is_zero() && it.way != Way::Datagram && (it.source == source || it.is_late())
        });
    }

    fn handle_failure(
        &mut self,
        index: usize,
        offence: Offence,
        session: &mut Session,
    ) -> Result<(), Offence> {
        let question = self.open[index];
        let was_reached = !matches!(offence, Offence::Http(HttpError::Connect(_)));
        // The network file may be newer than a list that has expired, and the server newer than both.
        // These statuses are what a stock web server says to a sealed question.
        let has_other_key = matches!(
            offence,
            Offence::Seal(SealError::Unreadable) | Offence::Status(404 | 405 | 501)
        ) && !session.is_usable(session.report.held)
            && session.roster.take_other_key(question.source);
        // A stock web server has no outline.
        if question.way != Way::Datagram
            && !(question.wants_outline && was_reached)
            && !has_other_key
        {
            return Err(offence);
        }
        if has_other_key {
            self.leave(question.source, session);
        } else if !was_reached {
            self.open[index].state = State::Down;
        } else {
            self.open.remove(index);
            session.links.close(question.id);
        }
        self.repeat_on_stream(question.source, State::OnTime, session);
        Ok(())
    }

    fn handle_answer(
        &mut self,
        index: usize,
        answer: Answer,
        session: &mut Session,
    ) -> Result<Option<Finding>, Offence> {
        let Question {
            id, source, way, ..
        } = self.open[index];
        let head_of = |period, length: u32, wait| Head {
            period: Some(Period(period)),
            length: Some(length.into()),
            wait,
        };
        let (head, outline, link) = match answer {
            Answer::Busy(hints) => {
                session.roster.keep_hints(source, &hints);
                return self.handle_refusal(index, session).map(|()| None);
            }
            Answer::Unchanged(newest) => return self.handle_nothing_new(index, newest, session),
            Answer::TooLarge(head) => (head, None, None),
            Answer::Body(head) => (head, None, Some(id)),
            Answer::Outline(outline) => {
                let (period, form) = (outline.period, outline.form);
                if session.is_stale(Some(Period(period))) {
                    session.roster.keep_hints(source, &outline.hints);
                    // A few more questions cost far less than a snapshot that may be the wrong one.
                    if session.job.newest.is_none() {
                        session.roster.ask_all_witnesses();
                    }
                }
                let head = head_of(period, outline.length, Duration::ZERO);
                (
                    head,
                    Some((Subject::Snapshot { period, form }, outline)),
                    None,
                )
            }
            Answer::Blocks(mut outline, wait) => {
                let held = Some(session.period_to_name(source)).filter(|held| *held > 0);
                let held = held.ok_or(Offence::WrongRange)?;
                let period = outline.period;
                // A delta's blocks tell the period held, so no hinted cache may be asked for them.
                outline.hints.clear();
                let head = head_of(period, outline.length, wait);
                let subject = Subject::Delta { held, period };
                (head, Some((subject, outline)), Some(id))
            }
            Answer::Range(..) => return Err(Offence::WrongRange),
        };
        let (held, wanted) = (session.report.held, session.job.wanted);
        match head.period {
            Some(period) if session.premature.contains(&period) => {
                return Err(Offence::Premature(period));
            }
            // The next document isn't wanted yet. Anything further ahead is, as it proves a slow clock.
            Some(period)
                if !session.is_news(source, period)
                    || held >= Some(wanted) && period == wanted.next() =>
            {
                return self.handle_nothing_new(index, head.period, session);
            }
            _ => check_length(&head)?,
        }
        let form = outline.as_ref().map(|(_, it)| it.form).unwrap_or_default();
        session.handle_claim(source, counted_bytes(head.length.unwrap_or(0), form));
        if link.is_some() {
            self.open.remove(index);
        }
        self.leave(source, session);
        let newest = head.period;
        match session.is_stale(newest) {
            true => session.blame(source, Offence::Stale { newest }),
            false => session.roster[source].state = SourceState::Offered,
        }
        Ok(Some(Finding::Update(Description {
            source,
            way,
            head,
            outline,
            link,
        })))
    }

    fn handle_nothing_new(
        &mut self,
        index: usize,
        newest: Option<Period>,
        session: &mut Session,
    ) -> Result<Option<Finding>, Offence> {
        if session.report.source.is_none() {
            session.report.way = Some(self.open[index].way);
        }
        if session.report.held < Some(session.job.wanted) {
            return Err(Offence::Stale { newest });
        }
        let source = self.open[index].source;
        session.roster[source].state = SourceState::Absent(session.report.held);
        self.leave(source, session);
        Ok(Some(Finding::Unchanged))
    }

    fn handle_refusal(&mut self, index: usize, session: &mut Session) -> Result<(), Offence> {
        let question = &mut self.open[index];
        if std::mem::replace(&mut question.state, State::Refused) == State::Refused {
            return Ok(());
        }
        self.unpaid += 1;
        session.roster.is_crowded = true;
        if question.way != Way::Datagram {
            self.crowd = self.crowd.max(question.promised.unwrap_or_default());
            return Err(Offence::Busy);
        }
        session.blame(question.source, Offence::Busy);
        Ok(())
    }
}
