//! Asking sources what update they have, one after another.
//!
//! The next is asked when the last has refused, failed or used up its time.

use std::collections::BTreeSet;
use std::time::Duration;

use lanternway_format::Period;
use lanternway_net::http::HttpError;
use lanternway_net::seal::SealError;

use super::message::{Action, Answer, Event, Head, LinkId, Request, Subject};
use super::offers::Description;
use super::roster::{SourceId, SourceState};
use super::session::{SLOW, Session, check_length};
use crate::{Offence, Way, Witnesses};

#[derive(Default)]
pub(super) struct Questions {
    open: Vec<Question>,
    /// Who has been asked again on a stream, after a refusal by datagram.
    streamed: Vec<SourceId>,
    /// How many sources have refused since one was asked in their place. Silence costs its own time.
    unpaid: u32,
}

#[derive(Clone, Copy)]
struct Question {
    id: LinkId,
    source: SourceId,
    way: Way,
    wants_outline: bool,
    /// Whether another source had been silent when it was asked.
    follows_silence: bool,
    asked: Duration,
    /// When another source is asked too.
    due: Duration,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    OnTime,
    Late,
    /// So late that its source has been replaced. An answer is still taken.
    Overdue,
    /// Refused by datagram. That may be forged, so the true reply is still listened for.
    Refused,
}

/// What a source's answer came to.
pub(super) enum Finding {
    Update(Description),
    /// The wanted period was held already, and nothing replaces it yet.
    Unchanged,
}

impl Question {
    fn is_late(&self) -> bool {
        matches!(self.state, State::Late | State::Overdue)
    }
}

impl Questions {
    pub fn owns(&self, id: LinkId) -> bool {
        self.open.iter().any(|question| question.id == id)
    }

    /// Notes which questions are late, and closes those that are lost.
    pub fn handle_time(&mut self, session: &mut Session) {
        for index in (0..self.open.len()).rev() {
            let question = self.open[index];
            // While nothing at all has been heard, the client's own path may be a long one. All but
            // the first get long enough that no more servers see a client merely because it is far away.
            let is_far = question.follows_silence && !session.links.has_heard;
            let slack = session.inflow.queue_time() + session.patience() * 4 * u32::from(is_far);
            // The round trip may have been measured since it was asked.
            let due = question.due.max(question.asked + session.patience());
            if session.is_past(question.asked + session.job.policy.silence_limit) {
                self.abandon(index, session);
            } else if question.state == State::OnTime && session.is_past(due + slack) {
                self.open[index].state = State::Late;
                session.roster[question.source].state = SourceState::Late;
                // In an outage the witnesses are swamped, and a stream would cost them far more.
                let is_swamped = session.links.datagram_answered
                    && session.job.witnesses != Witnesses::ALL
                    && session.roster.denials() > 0;
                if question.way == Way::Datagram && !is_swamped {
                    self.repeat_on_stream(question.source, State::Late, session);
                }
            }
        }
    }

    /// Asks as many sources as are due, while no update is on its way. Returns whether anything may
    /// still come of it.
    pub fn advance(&mut self, session: &mut Session) -> bool {
        // Each source that is silent or lacks the list makes it likelier that the next is no better.
        let at_once = session.roster.denials().max(session.roster.silent().min(2));
        while self.asked_in_time() < at_once.max(1) {
            if self.may_be_far(session) {
                return true;
            }
            let cost = self.unpaid.min(1);
            if !session.affords(cost) {
                return true;
            }
            if let Some(source) = session.roster.next(session.now) {
                session.budget.spend(cost);
                self.unpaid -= cost;
                self.ask(source, session);
                continue;
            }
            // Once some source has said that it lacks the list, a long-silent one makes room for another.
            // It is still listened to, unless enough have said so.
            let (is_denied, patience) = (session.roster.denials() > 0, session.patience());
            let is_hopeless = |it: &Question| match it.state {
                State::Late => is_denied && session.is_past(it.due + patience),
                State::Overdue => session.may_give_up(it.asked),
                State::OnTime | State::Refused => false,
            };
            match self.open.iter().position(is_hopeless) {
                Some(index) if session.may_give_up(self.open[index].asked) => {
                    self.abandon(index, session)
                }
                Some(index) => self.replace(index, session),
                None => return self.open.len() > self.count(State::Refused),
            }
        }
        true
    }

    /// Asks `source` for the update, and returns whether that went by datagram alone.
    pub fn ask(&mut self, source: SourceId, session: &mut Session) -> bool {
        // Anyone on the path can forge a refusal by datagram, so one retry at each source is on a stream.
        let tries_stream = (self.open.iter())
            .any(|it| it.source == source && it.state == State::Refused)
            && !self.streamed.contains(&source);
        self.streamed.extend(tries_stream.then_some(source));
        self.leave(source, session);
        session.report.hedges += u32::from(self.open.len() > self.count(State::Refused));
        let is_first = session.report.requests == 0;
        let by_datagram = matches!(session.update_request(source), Request::Sealed(..))
            && session.job.policy.datagrams
            && !tries_stream
            && !session.links.are_datagrams_blocked();
        if by_datagram {
            self.send_datagram(source, session);
            // Datagrams may be blocked, and it takes two servers to show that.
            if self.count(State::Late) > 0 && !session.links.datagram_answered {
                session.prepare(source);
            }
            return true;
        }
        self.open_stream(source, State::OnTime, true, session);
        // A warm client's next request would go to its next guard, and a cold one's to this source.
        if is_first && session.job.policy.spare_connections {
            let cold = Some(source).filter(|_| session.job.base.is_none());
            if let Some(next) = session.roster.next_guard().or(cold) {
                session.prepare(next);
            }
        }
        false
    }

    pub fn handle_event(
        &mut self,
        id: LinkId,
        event: Event,
        session: &mut Session,
    ) -> Option<Finding> {
        let index = self.open.iter().position(|question| question.id == id)?;
        let question = &mut self.open[index];
        let source = question.source;
        let handled = match event {
            Event::Connected | Event::Continued | Event::Queue(_) => {
                // Anyone can write a wait, so it is believed only as far as an honest queue goes.
                let wait = if let Event::Queue(wait) = event {
                    wait.min(SLOW / 3)
                } else {
                    Duration::ZERO
                };
                question.state = State::OnTime;
                if session.roster[source].state == SourceState::Late {
                    session.roster[source].state = SourceState::Asked;
                }
                question.due = session.now + wait * 5 / 4 + session.patience();
                Ok(None)
            }
            Event::Answer(answer) => self.handle_answer(index, answer, session),
            Event::Failed(offence) => self.handle_failure(index, offence, session).map(|()| None),
            _ => Err(Offence::WrongRange),
        };
        handled.unwrap_or_else(|offence| {
            self.leave(source, session);
            session.blame(source, offence);
            None
        })
    }

    /// Blames the sources that are late, as the download ends.
    pub fn finish(&mut self, session: &mut Session) {
        while let Some(late) = self.open.iter().find(|it| it.is_late()) {
            let (source, waited) = (late.source, session.now - late.asked);
            self.leave(source, session);
            session.blame(source, Offence::Slow(waited));
        }
    }

    fn send_datagram(&mut self, source: SourceId, session: &mut Session) {
        let held = session.period_to_name(source);
        let expected_bytes = session.expected_bytes(held);
        let server = session.roster[source].server.clone();
        let action = |id| Action::Datagram {
            id,
            server,
            held,
            expected_bytes,
        };
        let id = session.links.send(source, session.now, action);
        session.report.requests += 1;
        self.add(id, source, State::OnTime, false, session);
    }

    fn repeat_on_stream(&mut self, source: SourceId, state: State, session: &mut Session) {
        if !(self.open.iter()).any(|it| it.source == source && it.way == Way::Stream) {
            self.open_stream(source, state, false, session);
        }
    }

    fn open_stream(
        &mut self,
        source: SourceId,
        state: State,
        may_outline: bool,
        session: &mut Session,
    ) {
        let request = session.update_request(source);
        let wants_outline =
            may_outline && request == Request::Plain(0) && !session.job.caches.is_one_server();
        let request = if wants_outline {
            Request::Outline
        } else {
            request
        };
        let id = session.ask(source, request);
        self.add(id, source, state, wants_outline, session);
    }

    fn add(
        &mut self,
        id: LinkId,
        source: SourceId,
        state: State,
        wants_outline: bool,
        session: &mut Session,
    ) {
        let due = session.now + session.patience();
        session.is_past(due);
        let (way, asked) = (session.way_of(id), session.now);
        self.open.push(Question {
            id,
            source,
            way,
            wants_outline,
            follows_silence: session.roster.silent() > 0,
            asked,
            due,
            state,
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
        let has_other_key = matches!(offence, Offence::Seal(SealError::Unreadable))
            && !session.is_usable(session.report.held)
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
                let period = outline.period;
                if session.is_stale(Some(Period(period))) {
                    session.roster.keep_hints(source, &outline.hints);
                    // A few more questions cost far less than a snapshot that may be the wrong one.
                    if session.job.newest.is_none() {
                        session.roster.ask_all_witnesses();
                    }
                }
                let head = head_of(period, outline.length, Duration::ZERO);
                (head, Some((Subject::Snapshot { period }, outline)), None)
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
        session.handle_claim(source, head.length.unwrap_or(0));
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
        if question.way != Way::Datagram {
            return Err(Offence::Busy);
        }
        session.blame(question.source, Offence::Busy);
        Ok(())
    }

    /// How many sources still have time to answer.
    pub fn asked_in_time(&self) -> usize {
        let on_time = self.open.iter().filter(|it| it.state == State::OnTime);
        BTreeSet::from_iter(on_time.map(|it| it.source)).len()
    }

    /// Whether every guard has been asked, and a long path could still explain all that has happened. No
    /// witness is to see a client for that, so the first guard gets all the time that any server does.
    fn may_be_far(&self, session: &Session) -> bool {
        let is_guard = |it: &Question| session.roster[it.source].is_guard;
        session.links.may_be_long(session.job.policy)
            && session.report.faults.is_empty()
            && !session.roster.has_unasked_guard()
            && self.open.iter().any(is_guard)
    }

    fn count(&self, state: State) -> usize {
        self.open.iter().filter(|it| it.state == state).count()
    }

    /// Whether the only sources still listened to are those that have been replaced.
    pub fn are_all_overdue(&self) -> bool {
        let overdue = self.count(State::Overdue);
        overdue > 0 && overdue + self.count(State::Refused) == self.open.len()
    }

    /// Whether some source has let its time pass, by more than a long path could explain.
    pub fn is_any_late(&self, session: &Session) -> bool {
        let is_telling = |it: &Question| it.follows_silence || session.links.has_heard;
        self.open.iter().any(|it| it.is_late() && is_telling(it))
    }

    fn replace(&mut self, index: usize, session: &mut Session) {
        self.open[index].state = State::Overdue;
        let source = self.open[index].source;
        if (self.open.iter()).all(|it| it.source != source || it.state == State::Overdue) {
            session.roster[source].state = SourceState::Failed;
        }
    }

    fn abandon(&mut self, index: usize, session: &mut Session) {
        let question = self.open.remove(index);
        session.links.close(question.id);
        let is_last = self.open.iter().all(|it| it.source != question.source);
        if is_last && question.state != State::Refused {
            session.blame(question.source, Offence::Slow(session.now - question.asked));
        }
    }

    /// Closes every question to `source`.
    fn leave(&mut self, source: SourceId, session: &mut Session) {
        for question in self.open.extract_if(.., |it| it.source == source) {
            session.links.close(question.id);
        }
    }
}
