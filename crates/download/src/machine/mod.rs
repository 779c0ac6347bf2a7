//! A download as a state machine, with no sockets and no clock.
//!
//! | Part | Decides |
//! |---|---|
//! | `roster` | Who may see the client, and who is asked next |
//! | `search` | When and how they are asked; it also reads short updates |
//! | `race` | Which of the long updates on offer is fetched |
//! | `plan`, `dispatch`, `lane` | Which cache is asked for which piece of it |

mod body;
mod dispatch;
mod inflow;
mod lane;
mod links;
mod message;
mod plan;
mod race;
mod roster;
mod search;
mod session;

use std::time::{Duration, Instant, SystemTime};

pub use self::message::{Action, Answer, Event, Head, LinkId, Request, Subject};
use self::race::Race;
pub use self::roster::MAX_SEEN_BY;
use self::roster::{SourceId, SourceState};
use self::search::{Finding, Search};
use self::session::{Delivery, Session};
use super::{Guards, Job, Offence, Outcome, Outsized, Receiver, Report, ServerTime};

/// The last call is this many times the patience before the top.
const LAST_CALL: u32 = 5;

/// One download. Every time is counted from its start.
///
/// Perform each [`poll_action`](Self::poll_action). Then wait for something to happen on a link, or
/// for [`poll_timeout`](Self::poll_timeout), and pass it in. When there is no timeout, drop every
/// link and call [`finish`](Self::finish).
pub struct Download<'a> {
    session: Session<'a>,
    search: Search,
    race: Race,
    outcome: Option<Outcome>,
    /// Who gave the newest update.
    deliverer: Option<SourceId>,
}

impl<'a> Download<'a> {
    /// Starts a download through `guards`, which it brings up to date.
    pub fn new(job: Job<'a>, guards: &'a mut Guards) -> Self {
        let mut download = Self {
            session: Session::new(job, guards),
            search: Search::default(),
            race: Race::default(),
            outcome: None,
            deliverer: None,
        };
        download.handle_timeout(Duration::ZERO);
        download
    }

    /// The next thing for the driver to do.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.session
            .links
            .actions
            .pop_front()
            .filter(|_| self.outcome.is_none())
    }

    /// When to call [`handle_timeout`](Self::handle_timeout), or `None` if the download is over.
    pub fn poll_timeout(&self) -> Option<Duration> {
        self.outcome.is_none().then_some(self.session.wakeup)
    }

    /// Takes what happened on a link. Nothing is decided until the next timeout, which is now due:
    /// pass in all that is waiting first, so that a client that was itself held up blames no cache.
    pub fn handle_event(
        &mut self,
        now: Duration,
        id: LinkId,
        event: Event,
        receiver: &mut dyn Receiver,
    ) {
        let session = &mut self.session;
        session.now = session.now.max(now);
        let Some(source) = session
            .links
            .handle_event(id, &event, session.now)
            .filter(|_| self.outcome.is_none())
        else {
            return;
        };
        session.wakeup = session.now;
        let event = match event {
            // A file server has no file for a period that it has no delta from.
            Event::Failed(Offence::Status(404))
                if session.report.held >= Some(session.job.wanted)
                    && session.roster[source].server.key.is_none() =>
            {
                Event::Answer(Answer::Unchanged(None))
            }
            Event::Bytes { wire_bytes, .. } => {
                session.report.wire_bytes += wire_bytes as u64;
                event
            }
            event => event,
        };
        if !self.search.owns(id) {
            self.race.handle_event(id, source, event, session);
        } else {
            match self.search.handle_event(id, event, session) {
                Some(Finding::Delivery(delivery)) => self.check(delivery, Vec::new(), receiver),
                Some(Finding::Offer(offer)) => drop(self.race.handle_offer(offer, session)),
                Some(Finding::Unchanged) => self.outcome = Some(Outcome::Current),
                None => {}
            }
        }
        // A reply that has begun must be taken or left before its next bytes come.
        if self.race.has_begun_reply() {
            self.handle_timeout(now);
        }
        while self.outcome.is_none()
            && let Some((delivery, suspects)) = self.race.take_delivery(&self.session)
        {
            self.check(delivery, suspects, receiver);
        }
    }

    /// Takes the time that a reply states. Call it before the reply's event.
    pub fn handle_server_time(&mut self, id: LinkId, time: SystemTime, heard: Instant) {
        let Session {
            links,
            roster,
            report,
            ..
        } = &mut self.session;
        // A snapshot comes in plain text even from a server with a key, whose sealed word stands.
        if !self.search.owns(id) {
            return;
        }
        // A chain of hints is one source, and each source has one say.
        if let Some(source) = links
            .source(id)
            .filter(|source| roster.guide(*source).is_none())
        {
            let server = roster[source].server.endpoint.clone();
            report.times.retain(|other| other.server != server);
            report.times.push(ServerTime {
                server,
                time,
                heard,
            });
        }
    }

    /// Does what is due.
    pub fn handle_timeout(&mut self, now: Duration) {
        let session = &mut self.session;
        session.now = session.now.max(now);
        session.wakeup = session.now + session.job.policy.silence_limit;
        if session.is_past(session.job.policy.time_limit) {
            self.outcome.get_or_insert(Outcome::TimedOut);
        }
        if self.outcome.is_some() {
            return;
        }
        self.search.handle_time(session);
        if is_last_call(session) {
            while let Some(source) = session.roster.next_unasked(session.now) {
                self.search.visit(source, session);
            }
        }
        self.race.advance(false, session);
        if self.race.is_running() {
            while self.race.wants_opinion(session) {
                self.search.ask_opinion(session);
            }
        } else if !self.search.advance(session) {
            if session.job.newest.is_none() {
                session.limit.believe_any_witness();
            }
            self.race.advance(true, session);
            if !self.race.is_running() {
                let is_current = session.report.held >= Some(session.job.wanted);
                self.outcome = Some(if is_current && self.deliverer.is_some() {
                    Outcome::Current
                } else {
                    Outcome::Exhausted
                });
            }
        }
    }

    /// The bytes that have come of the long update being fetched, and its length if known.
    pub fn progress(&self) -> Option<(u64, Option<u64>)> {
        self.race.progress()
    }

    /// Gives the account of the download, and leaves in the guards what was learnt.
    pub fn finish(mut self) -> Report {
        self.search.finish(&mut self.session);
        self.race.finish(&mut self.session);
        self.teach_guards();
        let Session {
            job,
            roster,
            mut report,
            ..
        } = self.session;
        report.outcome = self.outcome.unwrap_or(Outcome::TimedOut);
        let is_witnessed = roster
            .independent()
            .any(|source| source.is_witness() && source.is_absent());
        let agreeing = roster
            .independent()
            .filter(|source| source.state == SourceState::Absent(report.held));
        report.corroborated = report.held >= Some(job.wanted)
            || job.caches.is_one_server()
            || is_witnessed && agreeing.count() >= 2;
        report
    }

    fn check(&mut self, delivery: Delivery, suspects: Vec<SourceId>, receiver: &mut dyn Receiver) {
        let (session, source) = (&mut self.session, delivery.source);
        let limit_bytes = session.limit.text_bytes();
        let period = match receiver.check(&delivery.parts, limit_bytes) {
            Ok(period) => period,
            Err(rejection) if rejection.is::<Outsized>() => {
                session.handle_claim(source, u64::MAX);
                return match session.limit.text_bytes() > limit_bytes {
                    true => self.check(delivery, suspects, receiver),
                    false => session.blame(source, Offence::Outsized),
                };
            }
            Err(rejection) => return session.blame(source, Offence::Wrong(rejection)),
        };
        suspects
            .into_iter()
            .for_each(|liar| session.blame(liar, Offence::FalseRange));
        let (is_premature, report) = (receiver.is_premature(period), &mut session.report);
        if Some(period) > report.held && !(is_premature && self.deliverer.is_some()) {
            report.source = Some(session.roster[source].server.endpoint.clone());
            (report.way, report.arrivals) = (Some(delivery.way), delivery.arrivals);
        }
        if is_premature {
            session.premature.push(period);
            // The authorities are publishing, so there is no outage to spare the witnesses in.
            session.roster.ask_all_witnesses();
            return session.blame(source, Offence::Premature(period));
        }
        if Some(period) > report.held {
            (self.deliverer, report.held) = (Some(source), Some(period));
        }
        let sender = &session.roster[source];
        if period >= session.job.wanted {
            self.outcome = Some(Outcome::Current);
        } else if sender.state == SourceState::Offered && sender.server.key.is_some() {
            // Under its seal it offered the wanted list. This came in plain text, so may be the path's.
            session.blame(source, Offence::WrongRange);
        } else if session.roster[source].state != SourceState::Absent(Some(period)) {
            session.blame(
                source,
                Offence::Stale {
                    newest: Some(period),
                },
            );
        }
    }

    fn teach_guards(&mut self) {
        let Session {
            job,
            roster,
            links,
            report,
            ..
        } = &mut self.session;
        let connected = links.only_connected.iter();
        let connected = connected.filter(|source| roster.guide(**source).is_none());
        (roster.guards).handle_datagrams(links.datagram_answered, connected.count());
        let Some(source) = self.deliverer.filter(|_| report.held >= Some(job.wanted)) else {
            if report.stale_answers() > 0 {
                roster.guards.handle_absence(job.caches);
            }
            return;
        };
        let guards = || roster.independent().filter(|source| source.is_guard);
        // Refusals say nothing against the guards: in a rush every cache is busy.
        let betrayed = guards().count() == Guards::ACTIVE
            && guards().all(|guard| guard.is_absent() || guard.state == SourceState::Failed);
        let server = roster[source].server.endpoint.clone();
        roster.guards.handle_delivery(&server);
        if let Some(newest) = job.newest.filter(|_| betrayed) {
            roster
                .guards
                .handle_betrayal(job.caches, newest, &mut roster.rng);
        }
    }
}

/// Whether to ask all remaining sources at once. In turn, bad ones could use up the time that a
/// running client has left. Few downloads are still under way then, so it seldom costs anything.
fn is_last_call(session: &mut Session) -> bool {
    let patience = session.patience();
    let top = session.job.time_to_top.filter(|top| session.now < *top);
    top.is_some_and(|top| session.is_past(top.saturating_sub(patience * LAST_CALL).max(patience)))
}
