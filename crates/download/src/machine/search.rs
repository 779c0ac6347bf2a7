//! Asking sources for the update, one after another, until one gives it.
//!
//! A short update comes in the answer itself. A long one is only described, and passed on as an
//! [`Offer`]. The next source is asked when the last has refused, failed or used up its time.

use std::time::Duration;

use lanternway_format::Period;
use lanternway_net::datagram::MAX_REPLY_BYTES;
use lanternway_net::http::HttpError;

use super::body::{Body, TOO_LARGE, is_too_large, time_earned};
use super::message::{Action, Answer, Event, Head, LinkId, Request};
use super::race::{Offer, Shape};
use super::roster::{SourceId, SourceState};
use super::session::{Delivery, Session};
use crate::guards::Datagrams;
use crate::{Offence, Way, Witnesses};

/// A body up to this long comes with its head, so nothing is saved by leaving it unread.
const SHORT_BYTES: u64 = 16 * 1024;
/// How many short bodies that are late may trickle in at once.
const MAX_BODIES: usize = 3;
/// Once others have denied the list, a short body that is late has this many times the patience.
/// That is enough on the slowest link, and a cache that dribbles one can't hold up the next poll.
const BODY_GRACE: u32 = 8;
/// A delta in a time of much churn: this much, and then this much for each period that it spans.
/// Too little padding costs a round trip, and too much only a datagram or two.
const EXPECTED_DELTA_BYTES: [usize; 2] = [1500, 2000];
/// Refusals that are followed at once. Later ones mean general overload, which haste would worsen.
const FREE_REFUSALS: u32 = 3;
const PAUSES: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(2)];
/// Anyone on the path can forge a refusal by datagram, so after this many a stream is tried.
const REFUSALS_PER_STREAM: u32 = 4;
/// How many witnesses are asked at once, when others have said that there is no list.
const PARALLEL_WITNESSES: usize = 4;
/// So many silent sources in a row suggest that the client's own path is slow.
const SILENCES_BEFORE_DOUBLING: u32 = 4;

#[derive(Default)]
pub(super) struct Search {
    visits: Vec<Visit>,
    refusals: u32,
    silences: u32,
    paused_until: Duration,
}

/// One request for the update.
struct Visit {
    id: LinkId,
    source: SourceId,
    way: Way,
    wants_outline: bool,
    started: Duration,
    /// When another source is asked too.
    due: Duration,
    /// When the link is closed.
    lost: Duration,
    stage: Stage,
    body: Option<Body>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    OnTime,
    Late,
    /// Refused by datagram. That may be forged, so the true reply is still listened for.
    Refused,
}

/// What a source's reply came to.
pub(super) enum Finding {
    Delivery(Delivery),
    Offer(Offer),
    /// The wanted period was held already, and nothing replaces it yet.
    Unchanged,
}

impl Search {
    /// Notes which visits are late, and closes those that are lost.
    pub fn handle_time(&mut self, session: &mut Session) {
        for index in (0..self.visits.len()).rev() {
            let Visit {
                source,
                way,
                due,
                lost,
                stage,
                ..
            } = self.visits[index];
            if session.is_past(lost) {
                self.abandon(index, session);
            } else if stage == Stage::OnTime && session.is_past(due) {
                self.visits[index].stage = Stage::Late;
                self.silences += 1;
                // In an outage the witnesses are swamped, and a stream would cost them far more.
                let is_swamped = session.links.datagram_answered
                    && session.job.witnesses != Witnesses::ALL
                    && session
                        .roster
                        .independent()
                        .any(|source| source.is_absent());
                if way == Way::Datagram && !is_swamped {
                    self.fall_back_on_stream(source, Stage::Late, session);
                }
            }
        }
    }

    /// Asks as many sources as are due. Returns whether anything may still come of the search.
    pub fn advance(&mut self, session: &mut Session) -> bool {
        let is_doubted = session
            .roster
            .independent()
            .any(|source| source.is_absent());
        loop {
            let in_parallel = is_doubted
                && !session.roster.has_unasked_guard()
                && self
                    .on_time()
                    .all(|visit| !session.roster[visit.source].is_guard);
            if self.on_time().count() >= if in_parallel { PARALLEL_WITNESSES } else { 1 }
                || !session.is_past(self.paused_until)
            {
                return true;
            }
            if let Some(source) = session.roster.next(session.now) {
                self.visit(source, session);
                continue;
            }
            // Others have answered, so the silent aren't worth waiting out. Their places go to others.
            let patience = session.patience();
            let grace = |visit: &Visit| patience * visit.body.as_ref().map_or(1, |_| BODY_GRACE);
            let mut visits = self.visits.iter();
            match visits.position(|visit| {
                is_doubted
                    && visit.stage == Stage::Late
                    && session.is_past(visit.due + grace(visit))
            }) {
                Some(index) => self.abandon(index, session),
                None => {
                    return self
                        .visits
                        .iter()
                        .any(|visit| visit.stage != Stage::Refused);
                }
            }
        }
    }

    /// Asks one more source, while a long update is on its way from others.
    pub fn ask_opinion(&mut self, session: &mut Session) {
        if let Some(source) = session
            .roster
            .next_opinion(session.report.held, session.now)
        {
            self.visit(source, session);
            // If its queue is the shortest, the request for the body then needn't wait for a handshake.
            let by_datagram = |visit: &Visit| visit.way == Way::Datagram;
            if session.roster[source].is_guard && self.visits.last().is_some_and(by_datagram) {
                session.prepare(source);
            }
        }
    }

    pub fn owns(&self, id: LinkId) -> bool {
        self.visits.iter().any(|visit| visit.id == id)
    }

    pub fn handle_event(
        &mut self,
        id: LinkId,
        event: Event,
        session: &mut Session,
    ) -> Option<Finding> {
        let index = self.visits.iter().position(|visit| visit.id == id)?;
        let source = self.visits[index].source;
        self.try_event(index, event, session)
            .unwrap_or_else(|offence| {
                self.leave(source, session);
                session.blame(source, offence);
                None
            })
    }

    /// Blames the sources that are late, as the download ends.
    pub fn finish(&mut self, session: &mut Session) {
        while let Some(late) = self.visits.iter().find(|visit| visit.stage == Stage::Late) {
            let (source, waited) = (late.source, session.now - late.started);
            self.leave(source, session);
            session.blame(source, Offence::Slow(waited));
        }
    }

    pub fn visit(&mut self, source: SourceId, session: &mut Session) {
        self.leave(source, session);
        session.report.hedges += u32::from(
            self.visits
                .iter()
                .any(|visit| visit.stage != Stage::Refused),
        );
        let tries_stream = self.refusals % REFUSALS_PER_STREAM == REFUSALS_PER_STREAM - 1;
        let by_datagram = session.update_request(source).1 == Way::Stream
            && session.datagrams != Datagrams::Dropped;
        if by_datagram && !tries_stream {
            self.send_datagram(source, session);
        } else {
            self.open_stream(source, Stage::OnTime, true, session);
        }
        // A refusal would otherwise cost two round trips more, and not one.
        let is_doubtful = by_datagram && session.datagrams == Datagrams::Doubtful;
        if (!by_datagram || is_doubtful)
            && session.report.requests == 1 + u32::from(is_doubtful)
            && session.job.policy.spare_connections
            && let Some(next) = session.roster.next_guard()
        {
            session.prepare(next);
            if is_doubtful {
                let server = session.roster[next].server.clone();
                (session.links).send(next, session.now, |id| Action::Probe { id, server });
            }
        }
    }

    fn send_datagram(&mut self, source: SourceId, session: &mut Session) {
        let (base, server) = (session.job.base, session.roster[source].server.clone());
        let behind = base.map_or(0, |base| {
            session.job.wanted.0.saturating_sub(base.0).min(1000)
        });
        let expected_bytes = EXPECTED_DELTA_BYTES[0] + EXPECTED_DELTA_BYTES[1] * behind as usize;
        let held = base.unwrap_or_default().0;
        let action = |id| Action::Datagram {
            id,
            server,
            held,
            expected_bytes,
        };
        let id = session.links.send(source, session.now, action);
        session.report.requests += 1;
        self.add(id, source, Way::Datagram, Stage::OnTime, session);
        if session.datagrams == Datagrams::Doubtful && !session.links.datagram_answered {
            self.fall_back_on_stream(source, Stage::OnTime, session);
        } else if expected_bytes > MAX_REPLY_BYTES
            || self.silences > 0 && !session.links.datagram_answered
        {
            session.prepare(source);
        }
    }

    fn fall_back_on_stream(&mut self, source: SourceId, stage: Stage, session: &mut Session) {
        if !self
            .visits
            .iter()
            .any(|visit| visit.source == source && visit.way == Way::Stream)
        {
            self.open_stream(source, stage, false, session);
        }
    }

    fn open_stream(
        &mut self,
        source: SourceId,
        stage: Stage,
        may_outline: bool,
        session: &mut Session,
    ) {
        let (request, way) = session.update_request(source);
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
        self.add(id, source, way, stage, session).wants_outline = wants_outline;
    }

    fn add(
        &mut self,
        id: LinkId,
        source: SourceId,
        way: Way,
        stage: Stage,
        session: &mut Session,
    ) -> &mut Visit {
        let patience =
            session.patience() * (1 << (self.silences / SILENCES_BEFORE_DOUBLING).min(1));
        let (started, due) = (session.now, session.now + patience);
        let lost = started + session.job.policy.silence_limit;
        session.is_past(due);
        let (wants_outline, body) = (false, None);
        self.visits.push(Visit {
            id,
            source,
            way,
            wants_outline,
            started,
            due,
            lost,
            stage,
            body,
        });
        self.visits.last_mut().expect("it was just pushed")
    }

    fn try_event(
        &mut self,
        index: usize,
        event: Event,
        session: &mut Session,
    ) -> Result<Option<Finding>, Offence> {
        let visit = &mut self.visits[index];
        match event {
            Event::Connected | Event::Continued => {
                (visit.stage, visit.due) = (Stage::OnTime, session.now + session.patience());
            }
            Event::Answer(answer) => return self.handle_answer(index, answer, session),
            Event::Bytes { body, wire_bytes } => {
                visit.lost += time_earned(wire_bytes);
                visit.body.as_mut().ok_or(Offence::WrongRange)?.push(
                    &body,
                    wire_bytes,
                    session.limit.wire_bytes(),
                )?;
            }
            Event::End => {
                let bytes = visit.body.as_mut().ok_or(Offence::WrongRange)?.finish()?;
                let (source, way) = (visit.source, visit.way);
                self.leave(source, session);
                let arrivals = vec![(session.now, bytes.len() as u64)];
                return Ok(Some(Finding::Delivery(Delivery {
                    source,
                    way,
                    parts: vec![bytes],
                    arrivals,
                })));
            }
            Event::Failed(offence) => self.handle_failure(index, offence, session)?,
            Event::Queue(_) | Event::StreamsOnly | Event::Chunk { .. } => {}
        }
        Ok(None)
    }

    fn handle_failure(
        &mut self,
        index: usize,
        offence: Offence,
        session: &mut Session,
    ) -> Result<(), Offence> {
        let Visit {
            id,
            source,
            way,
            wants_outline,
            ..
        } = self.visits[index];
        let was_reached = !matches!(offence, Offence::Http(HttpError::Connect(_)));
        // A stock web server has no outline.
        if way != Way::Datagram && !(wants_outline && was_reached) {
            return Err(offence);
        }
        self.visits.remove(index);
        session.links.close(id);
        match way {
            Way::Datagram => self.fall_back_on_stream(source, Stage::OnTime, session),
            _ => self.open_stream(source, Stage::OnTime, false, session),
        }
        Ok(())
    }

    fn handle_answer(
        &mut self,
        index: usize,
        answer: Answer,
        session: &mut Session,
    ) -> Result<Option<Finding>, Offence> {
        self.silences = 0;
        let Visit {
            id, source, way, ..
        } = self.visits[index];
        let (head, shape) = match answer {
            Answer::Busy(hints) => {
                session.roster.keep_hints(source, &hints);
                return self.handle_refusal(index, session).map(|()| None);
            }
            Answer::Range(..) => return Err(Offence::WrongRange),
            Answer::Unchanged(period) => {
                let head = Head {
                    period,
                    length: None,
                    wait: Duration::ZERO,
                };
                (head, None)
            }
            Answer::TooLarge(head) => (head, Some(Shape::Whole(None))),
            Answer::Blocks(..) => return Err(Offence::WrongRange),
            Answer::Body(head) => (head, Some(Shape::Whole(Some(id)))),
            Answer::Outline(outline) => {
                let (period, length) = (Some(Period(outline.period)), Some(outline.length.into()));
                if session.is_stale(period) {
                    session.roster.keep_hints(source, &outline.hints);
                }
                (
                    Head {
                        period,
                        length,
                        wait: Duration::ZERO,
                    },
                    Some(Shape::Ranges(outline)),
                )
            }
        };
        if let Some(period) = head.period.filter(|it| session.premature.contains(it)) {
            return Err(Offence::Premature(period));
        }
        let (held, wanted) = (session.report.held, session.job.wanted);
        // The next document isn't wanted yet. Anything further ahead is, as it proves a slow clock.
        let is_early = held >= Some(wanted) && head.period == Some(wanted.next());
        let Some(shape) =
            shape.filter(|_| head.period.is_none_or(|period| Some(period) > held) && !is_early)
        else {
            session.report.way = session
                .report
                .way
                .filter(|_| session.report.source.is_some())
                .or(Some(way));
            if held < Some(wanted) {
                return Err(Offence::Stale {
                    newest: head.period,
                });
            }
            self.leave(source, session);
            return Ok(Some(Finding::Unchanged));
        };
        if is_too_large(&head) {
            return Err(TOO_LARGE);
        }
        session.handle_claim(source, head.length.unwrap_or(0));
        if matches!(shape, Shape::Whole(Some(_))) {
            if head.length.is_some_and(|length| length <= SHORT_BYTES) {
                self.begin_body(index, head, session);
                return Ok(None);
            }
            self.visits.remove(index);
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
        Ok(Some(Finding::Offer(Offer {
            source,
            way,
            head,
            shape,
        })))
    }

    fn begin_body(&mut self, index: usize, head: Head, session: &mut Session) {
        let visit = &mut self.visits[index];
        let id = visit.id;
        visit.body = Some(Body::new(head.length));
        visit.due = visit.due.max(session.now + session.patience() / 2);
        let others = self
            .visits
            .iter()
            .enumerate()
            // One that is on time may have only just begun, and must not give way to those that dribble.
            .filter(|(_, other)| other.id != id && other.stage == Stage::Late);
        let others: Vec<_> = others
            .filter_map(|(index, other)| Some((other.body.as_ref()?.received_bytes, index)))
            .collect();
        if let Some((_, slowest)) = others.iter().min().filter(|_| others.len() >= MAX_BODIES) {
            self.abandon(*slowest, session);
        }
    }

    fn handle_refusal(&mut self, index: usize, session: &mut Session) -> Result<(), Offence> {
        let visit = &mut self.visits[index];
        if std::mem::replace(&mut visit.stage, Stage::Refused) == Stage::Refused {
            return Ok(());
        }
        let (source, way) = (visit.source, visit.way);
        self.refusals += 1;
        let has_choice = session.roster.has_unasked_guard()
            || session.roster.seen_by() >= self.refusals as usize;
        if self.refusals > FREE_REFUSALS || !has_choice {
            let pause = session.pause(PAUSES, self.refusals.saturating_sub(FREE_REFUSALS + 1));
            self.paused_until = session.now + pause;
        }
        if way != Way::Datagram {
            return Err(Offence::Busy);
        }
        session.blame(source, Offence::Busy);
        Ok(())
    }

    fn on_time(&self) -> impl Iterator<Item = &Visit> {
        self.visits
            .iter()
            .filter(|visit| visit.stage == Stage::OnTime)
    }

    fn abandon(&mut self, index: usize, session: &mut Session) {
        let visit = self.visits.remove(index);
        session.links.close(visit.id);
        if visit.stage != Stage::Refused
            && self.visits.iter().all(|other| other.source != visit.source)
        {
            session.blame(visit.source, Offence::Slow(session.now - visit.started));
        }
    }

    /// Closes every visit to `source`.
    fn leave(&mut self, source: SourceId, session: &mut Session) {
        for visit in self.visits.extract_if(.., |visit| visit.source == source) {
            session.links.close(visit.id);
        }
    }
}
