//! Asking sources what update they have.
//!
//! A waiting client holds one place in one line, and a setback never makes it ask for more:
//!
//! - It asks another source only when it has no question on time, and no line to join.
//! - Once an answer is unlikely, it only *knocks*, which costs a server next to nothing.
//! - It knocks again where it has met silence, and now and then looks for a shorter line.

mod answers;
mod question;

use std::collections::BTreeSet;
use std::time::Duration;

pub(super) use self::answers::Finding;
use self::question::{Question, State};
use super::links::GRACE;
use super::message::{Action, LinkId, Request};
use super::roster::{Source, SourceId, SourceState};
use super::session::{SLOW, Session};
use crate::{Guards, Offence, Way, Witnesses, pace};

/// The most that one offer keeps a client from asking on. Each liar costs it this long.
const MAX_REST: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(super) struct Questions {
    open: Vec<Question>,
    /// When a source was last asked.
    last_asked: Duration,
    /// Until when the offers so far let a client that has a place rest.
    rests_until: Duration,
    /// Who has been asked again on a stream, after a refusal by datagram.
    streamed: Vec<SourceId>,
    /// How many sources have refused since one was asked in their place. Silence costs its own time.
    unpaid: u32,
    /// How many lines were joined, and brought no reply in time.
    missed_turns: u32,
    /// The longest line that a refusal on a stream has told of.
    crowd: Duration,
}

impl Questions {
    pub fn owns(&self, id: LinkId) -> bool {
        self.open.iter().any(|question| question.id == id)
    }

    /// Notes which questions are late, repeats those, and closes those that are lost.
    pub fn handle_time(&mut self, session: &mut Session) {
        let is_believed = self.believes_lines(session);
        let is_outage = session.roster.is_outage();
        for index in (0..self.open.len()).rev() {
            let question = self.open[index];
            // While nothing at all has been heard, the client's own path may be a long one. All but
            // the first get long enough that no more servers see a client merely because it is far away.
            // In an outage all its guards may.
            let is_far = question.follows_silence && session.is_silence_excused() && !is_outage;
            let slack = session.inflow.queue_time()
                + session.patience() * 4 * u32::from(is_far)
                + self.back_off(index, session);
            let wait = question.wait(is_believed || session.roster.waits_out(question.source));
            let start = question.promised.map_or(question.asked, |_| question.since);
            if session.is_past(start + wait + session.job.policy.silence_limit) {
                self.abandon(index, session);
                continue;
            }
            let is_newly_late = matches!(question.state, State::OnTime | State::Placed)
                && session.is_past(question.due(wait, session) + slack);
            if is_newly_late {
                // In an outage, the other guards first have time to show that datagrams pass.
                let delay = 2 * session.patience() * u32::from(is_outage);
                self.open[index].streams_at =
                    (question.way == Way::Datagram).then_some(session.now + delay);
                self.open[index].state = State::Late;
                session.roster[question.source].state = SourceState::Late;
                self.missed_turns += u32::from(question.joined.is_some());
                // That is for a stream to show, and not for another server.
                if self.may_lose_long_datagrams(&question, session) {
                    self.repeat_on_stream(question.source, State::OnTime, session);
                }
            }
            // This source has seen the client already, so its handshake needn't wait that long.
            let is_waiting = question.way == Way::Datagram && question.state == State::OnTime;
            if is_far && is_waiting && session.is_past(question.asked + session.patience()) {
                // Its request goes only just before another source is asked, since a swamped cache is as silent as
                // a far one, and a request on a stream costs it more.
                let is_last_chance = session.is_past(question.asked + session.patience() * 4);
                if is_last_chance && session.links.has_open_spare(question.source) {
                    self.repeat_on_stream(question.source, State::OnTime, session);
                } else if !std::mem::replace(&mut self.open[index].has_prepared, true) {
                    session.prepare(question.source);
                }
            }
            self.repeat_if_due(index, session);
            self.stream_if_due(index, session);
        }
    }

    /// Asks as many sources as are due, while no update is on its way. Returns whether anything may
    /// still come of it.
    pub fn advance(&mut self, session: &mut Session) -> bool {
        self.poll_if_due(session);
        // No other source's answer could beat a place with no wait.
        if self.places() == 0 && !self.compares(session) {
            self.join_within(GRACE, session);
        }
        let is_resting = self.rests_in_line(session);
        // Each source that is silent or lacks the list makes it likelier that the next is no better.
        let silent = session
            .roster
            .silent()
            .min(if self.has_line() { 0 } else { 2 });
        let at_once = session.roster.denials().max(silent).max(1);
        while self.asked_in_time() + self.count(State::Placed) * usize::from(is_resting) < at_once {
            let needs_place = self.places() < at_once;
            if needs_place && !self.compares(session) && self.join_within(Duration::MAX, session) {
                continue;
            }
            if self.may_be_far(session) || self.rests_on_stream(session) {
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
            // There is nobody left to compare the line with.
            if needs_place && self.join_within(Duration::MAX, session) {
                continue;
            }
            // Once some source has said that it lacks the list, a long-silent one makes room for another.
            // It is still listened to, unless enough have said so.
            let (is_denied, patience) = (session.roster.denials() > 0, session.patience());
            let is_hopeless = |it: &Question| match it.state {
                State::Late => {
                    is_denied && session.is_past(it.due(it.wait(false), session) + patience)
                }
                State::Overdue => session.may_give_up(it.asked),
                _ => false,
            };
            match self.open.iter().position(is_hopeless) {
                Some(index) if session.may_give_up(self.open[index].asked) => {
                    self.abandon(index, session)
                }
                Some(index) => self.replace(index, session),
                None => return self.open.iter().any(Question::is_awaited),
            }
        }
        true
    }

    /// Asks `source` for the update, and returns whether that went by datagram alone.
    pub fn ask(&mut self, source: SourceId, session: &mut Session) -> bool {
        // Anyone on the path can forge a refusal by datagram, so one retry at each source is on a stream.
        let tries_stream = !self.streamed.contains(&source)
            && (self.open.iter()).any(|it| it.source == source && it.state == State::Refused);
        self.streamed.extend(tries_stream.then_some(source));
        let knocks = self.expects_no_update(session);
        self.leave(source, session);
        self.last_asked = session.now;
        session.report.hedges += u32::from(self.open.iter().any(Question::is_awaited));
        let is_first = session.report.requests == 0;
        let by_datagram = matches!(session.update_request(source), Request::Sealed(..))
            && session.job.policy.datagrams
            && !tries_stream
            && !session.links.are_datagrams_blocked();
        if by_datagram {
            self.send_datagram(source, knocks, session);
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

    /// Joins the shortest line on offer, if its wait is under `most`.
    pub fn join_within(&mut self, most: Duration, session: &mut Session) -> bool {
        let Some((wait, index)) = self.offers().min().filter(|(wait, _)| *wait < most) else {
            return false;
        };
        let Question { id, source, .. } = self.open[index];
        self.open[index] = Question {
            joined: Some(wait),
            ignored_since: self.open[index].ignored_since,
            ..Question::new(id, source, State::OnTime, session)
        };
        session.roster.mark_asked(source, session.now);
        session.links.push(Action::Join(id));
        true
    }

    /// Blames the sources that are late, as the download ends.
    pub fn finish(&mut self, session: &mut Session) {
        while let Some(late) = self.open.iter().find(|it| it.is_late()) {
            let (source, waited) = (late.source, session.now - late.asked);
            self.leave(source, session);
            session.blame(source, Offence::Slow(waited));
        }
        // These are only reported. They have shown that they are up, and one lost datagram looks the same.
        for question in &mut self.open {
            if let Some(asked) = question.ignored_since.take() {
                session.record(question.source, Offence::Slow(session.now - asked));
            }
        }
    }

    /// How much longer a stream is waited for: twice as long for each server that was up, and refused or was
    /// late. A server can't turn a connection away cheaply, so a crowd's would otherwise fill its link.
    fn back_off(&self, index: usize, session: &Session) -> Duration {
        if session.is_ahead() {
            return Duration::ZERO;
        }
        let is_stream = |it: &Question| it.way != Way::Datagram;
        let is_stalled = |it: &&Question| is_stream(it) && it.is_late() && it.since > it.asked;
        let stalled = self.open[..index].iter().filter(is_stalled).count();
        let signs = (stalled + session.roster.count(Source::is_busy)).min(Guards::ACTIVE);
        session.patience() * ((1 << signs) - 1) * u32::from(is_stream(&self.open[index]))
    }

    /// Whether to stay with the open streams, as a refusal has told of a long line. That may be a lie, so
    /// it holds for twice [`SLOW`] at most, which two false promises could also have had.
    pub fn rests_on_stream(&self, session: &mut Session) -> bool {
        !session.is_ahead()
            && !session.links.datagram_answered
            && session.links.has_connected_request()
            && !session.is_past((2 * self.crowd).min(2 * SLOW))
    }

    /// Whether the client has a place, and needn't ask anyone else for now. It keeps that place whatever
    /// it hears, and takes a second only to save a quarter of what is left.
    fn rests_in_line(&mut self, session: &mut Session) -> bool {
        let Some(turn) = self.open.iter().filter_map(Question::turn).min() else {
            return false;
        };
        let gain = turn.saturating_sub(session.now + session.patience());
        self.join_within(gain * 3 / 4, session);
        // Each look costs a full link an offer. Shortly before the turn, a lie will soon show by itself.
        let is_near = gain <= (session.now / 2).min(MAX_REST)
            && !(self.open.iter()).any(|it| it.joined.is_some() && it.is_late());
        let witnesses = session.roster.count(|it| it.is_witness() && it.had_line);
        // Otherwise long lines fill with clients that have a better guard, and those that have none wait behind them.
        let tries_guard = gain > 3 * session.patience() && session.roster.has_unasked_guard();
        is_near
            || witnesses >= Witnesses::ALL.count
            || !tries_guard && !session.is_past(self.rests_until)
    }

    /// Whether to hear one more source before joining the only line on offer. One busy server may merely
    /// be popular, and the next idle. One with no wait is being flooded, and wants only the proof,
    /// unless it has ignored the question.
    fn compares(&self, session: &Session) -> bool {
        let mut lines = self
            .open
            .iter()
            .filter(|it| it.has_line() || it.joined.is_some());
        let (Some(only), None) = (lines.next(), lines.next()) else {
            return false;
        };
        matches!(only.state, State::Offered(wait) if !wait.is_zero() || only.ignored_since.is_some())
            && only.asked == self.last_asked
            && session.roster.has_unasked_peer(only.source)
    }

    /// The wait and the index of each line that may be joined.
    fn offers(&self) -> impl Iterator<Item = (Duration, usize)> {
        (self.open.iter().enumerate()).filter_map(|(index, it)| match it.state {
            State::Offered(wait) => Some((wait, index)),
            _ => None,
        })
    }

    fn places(&self) -> usize {
        self.open.iter().filter_map(Question::turn).count()
    }

    fn has_line(&self) -> bool {
        self.open.iter().any(Question::has_line)
    }

    /// If as many sources lack the list as claim a crowd for it, the lines may be there only to keep the
    /// client from its next poll.
    fn believes_lines(&self, session: &Session) -> bool {
        let claims = self
            .open
            .iter()
            .filter(|it| it.has_line() || it.promised.is_some());
        claims.count() > session.roster.denials()
    }

    /// Whether a small MTU could be why `question` is late: its server's short datagrams have come, and not its reply.
    ///
    /// A busy server may simply miss a turn, so that counts only from the second. And a crowd that polls for a late
    /// list would make it later yet with streams, so it waits until no server is busy.
    fn may_lose_long_datagrams(&self, question: &Question, session: &Session) -> bool {
        let is_idle = |wait: Duration| wait.max(question.promised.unwrap_or_default()).is_zero();
        let is_outage = session.roster.is_outage();
        let was_knocked = question.ignored_since.is_some() || is_outage;
        question.way == Way::Datagram
            && !(is_outage && session.roster.ids().any(|it| session.was_busy(it)))
            && match question.joined {
                Some(wait) => is_idle(wait) && was_knocked || self.missed_turns > 1,
                None => question.since > question.asked,
            }
    }

    /// Whether a stream, which costs a server far more than a datagram, would only add to a crowd.
    fn are_swamped(&self, session: &Session) -> bool {
        self.has_line() || session.links.datagram_answered && session.roster.is_outage()
    }

    /// Padding is then wasted, and a crowd's would fill the servers' inbound links.
    fn expects_no_update(&self, session: &Session) -> bool {
        let setbacks = session.roster.silent() + session.roster.count(Source::is_busy);
        let joined = self.open.iter().filter_map(|it| it.joined);
        let mut waits = self.offers().map(|(wait, _)| wait).chain(joined);
        // A poll's first question saves a round trip, during which no call would be heard. And one
        // denial may only mean that a guard lags.
        session.roster.was_denied && session.report.requests > 0
            || session.roster.is_outage() && session.roster.denials() > 1
            || setbacks >= Guards::ACTIVE
            || waits.any(|wait| wait > session.patience())
    }

    /// The polls go on while witnesses are awaited. In an outage all clients swamp those few, and the list
    /// may meanwhile have reached guards that are idle. They also go on while a doubtful line is waited out.
    fn poll_if_due(&mut self, session: &mut Session) {
        let may_be_long = |id| !session.roster[id].is_guard || session.roster.waits_out(id);
        if (self.open.iter()).any(|it| it.is_awaited() && may_be_long(it.source))
            && let Some(interval) = session.job.caches.schedule().map(pace::poll_interval)
            && let Some(last) = session.roster.last_poll()
            && session.is_past(last + interval.max(2 * session.patience()))
            && let Some(guard) = session.roster.next_poll(session.now)
        {
            self.ask(guard, session);
        }
    }

    /// A silent server may be swamped, so the pauses grow. One that is down can't be, and may soon be back.
    fn repeat_if_due(&mut self, index: usize, session: &mut Session) {
        let question = &mut self.open[index];
        if question.way == Way::Datagram
            && question.is_unanswered()
            && session.is_past(question.repeats_at)
        {
            let silence = session
                .now
                .saturating_sub(question.since + question.wait(true));
            let pause = silence * u32::from(question.state != State::Down);
            question.repeats_at = session.now + session.patience().max(pause);
            session.is_past(question.repeats_at);
            session.links.push(Action::Repeat(question.id));
        }
    }

    fn stream_if_due(&mut self, index: usize, session: &mut Session) {
        let question = &mut self.open[index];
        let due = question.streams_at.take_if(|at| session.is_past(*at));
        let (source, is_late) = (question.source, question.is_late());
        if due.is_some() && is_late && !self.are_swamped(session) {
            self.repeat_on_stream(source, State::Late, session);
        }
    }

    fn send_datagram(&mut self, source: SourceId, knocks: bool, session: &mut Session) {
        let held = session.period_to_name(source);
        let expected_bytes = session.expected_bytes(held);
        let server = session.roster[source].server.clone();
        let action = |id| Action::Datagram {
            id,
            server,
            held,
            expected_bytes,
            knocks,
        };
        let id = session.links.send(source, session.now, action);
        session.report.requests += 1;
        self.open
            .push(Question::new(id, source, State::OnTime, session));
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
        self.open.push(Question {
            wants_outline,
            ..Question::new(id, source, state, session)
        });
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
        overdue > 0 && overdue == self.open.iter().filter(|it| it.is_awaited()).count()
    }

    /// Whether some source has let its time pass, by more than a long path could explain.
    pub fn is_any_late(&self, session: &Session) -> bool {
        let is_telling = |it: &Question| it.follows_silence || session.links.has_heard();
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
        // One whose datagrams are rejected blames nobody when it ends, so it must not stand in for this one.
        let is_last =
            (self.open.iter()).all(|it| it.source != question.source || it.state == State::Down);
        if let State::Offered(_) = question.state {
            session.roster[question.source].state = SourceState::Busy;
        } else if is_last && question.is_awaited() {
            session.blame(question.source, Offence::Slow(session.now - question.asked));
        }
    }

    /// Closes every question to `source`.
    fn leave(&mut self, source: SourceId, session: &mut Session) {
        self.close(session, |it| it.source == source);
    }

    fn close(&mut self, session: &mut Session, unwanted: impl Fn(&Question) -> bool) {
        for question in self.open.extract_if(.., |it| unwanted(it)) {
            session.links.close(question.id);
        }
    }
}
