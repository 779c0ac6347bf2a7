//! Asking sources what update they have, one after another.
//!
//! The next is asked when the last has refused, failed or used up its time, and while an update is
//! on its way, when a source that hasn't been asked could beat it.

use std::collections::BTreeSet;
use std::time::Duration;

use lanternway_format::Period;
use lanternway_net::http::HttpError;
use lanternway_net::seal::{SealError, lags};
use lanternway_net::wire::SMALL_BYTES;

use super::fetch::{Carrier, NEVER, Outlook, Stage};
use super::message::{Action, Answer, Event, Head, LinkId, Request, Subject};
use super::offer::Offer;
use super::offers::Description;
use super::roster::{SourceId, SourceState};
use super::session::{MARGIN, SLOW, Session, VERY_SLOW, check_length};
use crate::{Offence, Way, Witnesses};

/// A period's changes in a time of much churn. A delta is expected to have this much for each period
/// that it spans, and twice more. Too little padding costs a round trip, and too much a datagram or two.
const PERIOD_BYTES: usize = 1750;

#[derive(Default)]
pub(super) struct Questions {
    open: Vec<Question>,
    /// Who has been asked again on a stream, after a refusal by datagram.
    streamed: Vec<SourceId>,
    /// How many sources have refused since one was asked in their place. Silence costs its own time.
    unpaid: u32,
}

struct Question {
    id: LinkId,
    source: SourceId,
    way: Way,
    wants_outline: bool,
    /// Whether two sources had been silent when it was asked.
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
    /// It is listened for, but nothing waits for it, and it is nobody's fault.
    Spare,
    /// Refused by datagram. That may be forged, so the true reply is still listened for.
    Refused,
}

/// What a source's answer came to.
pub(super) enum Finding {
    Update(Description),
    /// The wanted period was held already, and nothing replaces it yet.
    Unchanged,
}

impl Questions {
    pub fn owns(&self, id: LinkId) -> bool {
        self.open.iter().any(|question| question.id == id)
    }

    /// Notes which questions are late, and closes those that are lost.
    pub fn handle_time(&mut self, session: &mut Session) {
        for index in (0..self.open.len()).rev() {
            let Question {
                source,
                way,
                asked,
                due,
                state,
                ..
            } = self.open[index];
            // While nothing at all has been heard, the client's own path may be a long one. The last
            // guards get long enough that no witness sees a client merely because it is far away.
            let is_far = self.open[index].follows_silence && !session.links.has_heard;
            let far = session.patience() * 4 * u32::from(is_far);
            if session.is_past(asked + session.job.policy.silence_limit) {
                self.abandon(index, session);
            } else if state == State::OnTime
                && session.is_past(due + session.inflow.queue_time() + far)
            {
                self.open[index].state = State::Late;
                session.roster[source].state = SourceState::Late;
                // In an outage the witnesses are swamped, and a stream would cost them far more.
                let is_swamped = session.links.datagram_answered
                    && session.job.witnesses != Witnesses::ALL
                    && session.roster.denials() > 0;
                if way == Way::Datagram && !is_swamped {
                    self.repeat_on_stream(source, State::Late, session);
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
            let cost = self.unpaid.min(1);
            if !session.affords(cost) {
                return true;
            }
            if let Some(source) = session.roster.next(session.now) {
                session.budget.spend(cost);
                self.unpaid -= cost;
                self.ask(source, true, session);
                continue;
            }
            // Once some source has said that it lacks the list, a long-silent one is dropped to make room for
            // another.
            let (is_denied, patience) = (session.roster.denials() > 0, session.patience());
            let is_hopeless = |it: &Question| {
                is_denied && it.state == State::Late && session.is_past(it.due + patience)
            };
            match self.open.iter().position(is_hopeless) {
                Some(index) => self.abandon(index, session),
                None => return self.open.len() > self.count(State::Refused),
            }
        }
        true
    }

    /// Asks the sources that could beat `leader`, for which `outlook` holds.
    pub fn ask_opinions(&mut self, leader: &Offer, outlook: Outlook, session: &mut Session) {
        let (left, is_link_full) = (outlook.finish - session.now, leader.is_link_full(session));
        let is_doubtful = !(is_link_full && leader.flow.is_some())
            && outlook.stage != Stage::Flowing
            && leader.rests_on_failures();
        let left = if is_doubtful { NEVER } else { left };
        let is_failing = is_doubtful || outlook.is_late() && !is_link_full;
        let carrier = leader
            .fetches
            .first()
            .map_or(Carrier::Stream, |fetch| fetch.carrier);
        let elsewhere = 2 * session.round_trip() + carrier.time_for(leader.left_bytes(), session);
        // If another source lacks the list, this one may lack it too, and claim a queue only to keep us
        // waiting.
        let is_moving = match is_link_full {
            true => left < VERY_SLOW * 3 / 2,
            false => !is_failing || session.now < leader.progressed + SLOW / 3,
        };
        let is_believed = is_moving && session.roster.denials() == 0;
        loop {
            let is_guard = session.roster.has_unasked_guard();
            // Witnesses are few, so they aren't asked to save a moment.
            let has_others =
                is_guard && leader.left_bytes() > SMALL_BYTES as u64 || leader.lacks_hints();
            let is_beaten = match !is_link_full && (has_others || is_failing) {
                true => left > elsewhere + MARGIN / 2,
                false => left > SLOW,
            };
            // The guards' queues are compared all at once.
            let is_turn = self.count(State::OnTime) == 0 || is_guard && !outlook.is_late();
            if !is_beaten
                || is_link_full && !leader.is_measured(session)
                || !is_turn
                || is_believed && !is_guard && session.roster.has_heard_enough(leader.vouchers())
                || !session.affords(1)
            {
                return;
            }
            let Some(source) =
                session
                    .roster
                    .next_opinion(session.report.held, is_believed, session.now)
            else {
                return;
            };
            session.budget.spend(1);
            self.ask(source, leader.blocks.is_none() || is_failing, session);
            // If its queue is the shortest, the request for the body needn't wait for a handshake.
            let by_datagram = self.open.last().is_some_and(|it| it.way == Way::Datagram);
            if is_guard && by_datagram && carrier == Carrier::Stream && !is_failing {
                session.prepare(source, 1);
            }
        }
    }

    /// Asks `source` for the update. Unless it `wants_bytes`, the datagrams pay for little more
    /// than a description.
    pub fn ask(&mut self, source: SourceId, wants_bytes: bool, session: &mut Session) {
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
        let is_doubtful =
            session.roster.guards.are_datagrams_dropped() && !session.links.datagram_answered;
        if by_datagram {
            self.send_datagram(source, wants_bytes, session);
        }
        if !by_datagram || is_doubtful {
            self.open_stream(source, State::OnTime, !by_datagram, session);
            // A refusal would otherwise cost two round trips more, and not one.
            let prepares = is_first && session.job.policy.spare_connections;
            if prepares && session.job.base.is_none() {
                session.prepare(source, 1);
            }
            if let Some(next) = prepares.then(|| session.roster.next_guard()).flatten() {
                session.prepare(next, 1);
            }
        } else if self.count(State::Late) > 0 && !session.links.datagram_answered {
            // Datagrams may be blocked, and it takes two servers to show that.
            session.prepare(source, 1);
        }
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
            Event::Connected | Event::Continued => {
                if question.state != State::Spare {
                    (question.state, question.due) =
                        (State::OnTime, session.now + session.patience());
                }
                Ok(None)
            }
            Event::Queue(wait) => {
                (question.state, question.due) = (
                    State::OnTime,
                    session.now + wait * 5 / 4 + session.patience(),
                );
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
        while let Some(late) = self.open.iter().find(|it| it.state == State::Late) {
            let (source, waited) = (late.source, session.now - late.asked);
            self.leave(source, session);
            session.blame(source, Offence::Slow(waited));
        }
    }

    fn send_datagram(&mut self, source: SourceId, wants_bytes: bool, session: &mut Session) {
        let held = session.period_to_name(source);
        // The path can count the datagrams, so their number follows only the lag's bucket.
        let lag = *lags(session.job.wanted.0.saturating_sub(held).min(1000)).end() as usize;
        let expected_bytes = PERIOD_BYTES * if wants_bytes && held > 0 { lag + 2 } else { 1 };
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
        let id = session.ask(
            source,
            if wants_outline {
                Request::Outline
            } else {
                request
            },
        );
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
            follows_silence: session.roster.silent() > 1,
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
        let Question {
            id,
            source,
            way,
            wants_outline,
            ..
        } = self.open[index];
        let was_reached = !matches!(offence, Offence::Http(HttpError::Connect(_)));
        // A stock web server has no outline.
        if way != Way::Datagram && !(wants_outline && was_reached) {
            return Err(offence);
        }
        self.open.remove(index);
        session.links.close(id);
        // A cache that is swamped with datagrams says this too, so the next source is asked as well.
        let is_swamped = matches!(offence, Offence::Seal(SealError::Unreadable));
        self.unpaid += u32::from(is_swamped);
        self.repeat_on_stream(
            source,
            if is_swamped {
                State::Spare
            } else {
                State::OnTime
            },
            session,
        );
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
                }
                let head = head_of(period, outline.length, Duration::ZERO);
                (head, Some((Subject::Snapshot { period }, outline)), None)
            }
            Answer::Blocks(mut outline, wait) => {
                let (held, period) = (
                    session.job.base.ok_or(Offence::WrongRange)?.0,
                    outline.period,
                );
                // A delta's blocks tell the period held, so no hinted cache may be asked for them.
                outline.hints.clear();
                let head = head_of(period, outline.length, wait);
                (
                    head,
                    Some((Subject::Delta { held, period }, outline)),
                    Some(id),
                )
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
                if Some(period) <= held || held >= Some(wanted) && period == wanted.next() =>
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
        match session.is_stale(head.period) {
            true => session.blame(
                source,
                Offence::Stale {
                    newest: head.period,
                },
            ),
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
        self.leave(self.open[index].source, session);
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
    fn asked_in_time(&self) -> usize {
        let on_time = self.open.iter().filter(|it| it.state == State::OnTime);
        BTreeSet::from_iter(on_time.map(|it| it.source)).len()
    }

    fn count(&self, state: State) -> usize {
        self.open.iter().filter(|it| it.state == state).count()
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
