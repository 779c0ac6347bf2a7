//! Which holder of a long update is asked for which piece, and when a second one is.
//!
//! A piece has one request open. It gets another only when that one is late and the client's own
//! link has room, or when a much shorter queue is known. So extra requests go where something is
//! wrong, and nowhere else.

use std::time::Duration;

use super::inflow::Inflow;
use super::lane::Lane;
use super::message::{Action, Head, LinkId};
use super::plan::{Holder, Plan};
use super::roster::SourceId;
use super::session::Session;
use crate::Offence;
use crate::guards::Datagrams;

const MAX_LANES_PER_PIECE: usize = 3;
/// A second request that takes the link no longer than this is made as soon as there is room.
const CHEAP: Duration = Duration::from_millis(700);
/// A queue longer than this is worth comparing with the other guards'.
const LONG_QUEUE: Duration = Duration::from_millis(150);
/// After the first holder answers, the others have this long before the ranges are shared out.
const SURVEY_GRACE: Duration = Duration::from_millis(25);
/// What one more range is taken to add to a holder's queue. It spreads ranges over equal holders.
const RANGE_TIME: Duration = Duration::from_millis(15);
/// A source of outlines serves many cold clients, so until it tells its queue, that is taken for this long.
const GUIDE_HANDICAP: Duration = Duration::from_millis(500);
/// How much sooner another queue must promise a body, to be worth a move.
const MOVE_MARGIN: Duration = Duration::from_millis(200);
const MAX_MOVES: u32 = 2;
/// An update that will take longer than this at its present rate is slow.
const SLOW: Duration = Duration::from_secs(6);
/// The first and the longest time between two trials of whether a steady flow is all the link takes.
const TRIAL_INTERVALS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(2)];

/// A rate is never reckoned over less than this.
const MIN_MEASURED_TIME: Duration = Duration::from_millis(100);

/// The timing of one run of a plan.
#[derive(Default)]
pub(super) struct Pace {
    pub started: Duration,
    bytes_at_start: u64,
    pub flowing_since: Option<Duration>,
    /// Until then no piece is asked for, while holders tell their queues and connections open.
    survey_until: Duration,
    /// Until then the link is known to have room.
    roomy_until: Duration,
    next_trial: Duration,
    trials: u32,
    /// Whether a piece has come in its time.
    pub was_prompt: bool,
    /// Whether a piece needs a holder, and none is left.
    pub is_starved: bool,
}

impl Pace {
    pub fn handle_delivery(&mut self, on_time: bool, overtook: bool, session: &Session) {
        self.was_prompt |= on_time;
        if on_time && overtook {
            (self.roomy_until, self.trials) = (session.now + session.patience(), 0);
        }
    }
}

impl Plan {
    /// Begins to fetch. With many holders, it first finds out which have short queues.
    pub fn start(&mut self, surveys: bool, session: &mut Session) {
        let now = session.now;
        self.pace = Pace {
            started: now,
            bytes_at_start: self.progress_bytes(),
            next_trial: now + TRIAL_INTERVALS[0],
            ..Pace::default()
        };
        if !surveys || !session.job.policy.spare_connections {
            return;
        }
        if self.holders.iter().all(|holder| holder.vouches) {
            // The other guards tell their queues in the time that a handshake takes anyway.
            let is_connected = (self.holders.iter()).any(|it| session.links.has_spare(it.source));
            if session.links.datagram_answered && !is_connected && self.awaits_other_guards(session)
            {
                self.pace.survey_until = now + session.patience();
                (self.holders.iter()).for_each(|holder| session.prepare(holder.source));
            }
            return;
        }
        self.pace.survey_until = now + session.patience();
        for holder in &self.holders {
            let source = holder.source;
            if session.datagrams != Datagrams::Dropped {
                let server = session.roster[source].server.clone();
                session
                    .links
                    .send(source, now, |id| Action::Probe { id, server });
            }
            if !holder.vouches {
                session.prepare(source);
            }
        }
    }

    /// Whether a delta has a long queue wherever it is known, and a guard is yet to be asked.
    pub fn awaits_other_guards(&self, session: &Session) -> bool {
        let is_queued = |holder: &Holder| holder.wait > Some(LONG_QUEUE) || holder.refusals > 0;
        self.outline.is_none()
            && session.roster.has_unasked_guard()
            && self.holders.iter().all(is_queued)
    }

    /// A probe was answered, or a connection opened.
    pub fn handle_sign_of_life(&mut self, source: SourceId, wait: Option<Duration>, now: Duration) {
        if let Some(holder) = self.holder(source) {
            (holder.heard, holder.wait) = (true, wait.or(holder.wait));
            self.pace.survey_until = self.pace.survey_until.min(now + SURVEY_GRACE);
        }
    }

    /// Takes over a link on which the whole update has begun, if it is wanted beside the others.
    pub fn adopt(
        &mut self,
        id: LinkId,
        source: SourceId,
        head: &Head,
        inflow: &Inflow,
        session: &mut Session,
    ) {
        let is_served = self
            .lanes
            .iter()
            .any(|lane| lane.is_flowing() && !lane.late);
        if is_served || self.lanes.iter().any(Lane::is_flowing) && !self.has_room(inflow, session) {
            return session.links.close(id);
        }
        self.add_lane(Lane::new(id, source, 0, session), session)
            .handle_head(head.length, head.wait, session);
        self.keep_shortest_queue(0, session);
    }

    /// Asks for what is due, with requests open for at most `max_pieces` pieces.
    pub fn dispatch(&mut self, max_pieces: usize, inflow: &Inflow, session: &mut Session) {
        self.handle_time(inflow, session);
        self.pace.is_starved = false;
        if !session.is_past(self.pace.survey_until) {
            return;
        }
        let pieces: Vec<_> = self.missing().take(max_pieces).collect();
        for piece in pieces {
            let holder = if self.lanes_of(piece).next().is_none() {
                self.needed_holder(piece, session)
            } else if self.lanes_of(piece).all(|lane| lane.late) {
                self.hedge(piece, inflow, session)
            } else {
                self.shorter_queue(piece, session)
            };
            if let Some(holder) = holder {
                let (source, request) = (
                    self.holders[holder].source,
                    self.request(&self.holders[holder], piece, session),
                );
                session.report.hedges += u32::from(self.lanes_of(piece).next().is_some());
                let lane = Lane::new(session.ask(source, request), source, piece, session);
                session.is_past(lane.due);
                self.add_lane(lane, session);
            }
        }
    }

    /// How long the rest will take at the rate so far, but at least half as long as it has run.
    /// Otherwise a cache could send most at once, and then be nearly done for minutes.
    pub fn time_left(&self, now: Duration) -> Duration {
        let gained = self
            .progress_bytes()
            .saturating_sub(self.pace.bytes_at_start);
        (now - self.pace.flowing_since.unwrap_or(self.pace.started))
            .max(MIN_MEASURED_TIME)
            .mul_f64(self.remaining_bytes() as f64 / gained.max(1) as f64)
            .max((now - self.pace.started) / 2)
    }

    pub fn is_slow(&self, now: Duration) -> bool {
        self.time_left(now) > SLOW
    }

    /// Whether every request is doing what its cache promised.
    pub fn is_on_time(&self) -> bool {
        !self.lanes.is_empty() && self.lanes.iter().all(|lane| !lane.late)
    }

    fn add_lane(&mut self, lane: Lane, session: &mut Session) -> &mut Lane {
        let worst = self
            .lanes_of(lane.piece)
            .min_by_key(|other| other.body.received_bytes)
            .map(|other| other.id);
        if self.lanes_of(lane.piece).count() >= MAX_LANES_PER_PIECE {
            self.abandon_lanes(session, |other| Some(other.id) == worst);
        }
        self.lanes.push(lane);
        self.lanes.last_mut().expect("it was just pushed")
    }

    fn handle_time(&mut self, inflow: &Inflow, session: &mut Session) {
        for lane in self.lanes.iter_mut().filter(|lane| !lane.late) {
            lane.late = session.is_past(lane.due);
            let holders = self
                .holders
                .iter_mut()
                .filter(|holder| holder.source == lane.source);
            holders.for_each(|holder| holder.lates += u32::from(lane.late));
            if lane.late && lane.has_long_promise() && !lane.is_flowing() {
                // What the others said of their queues is as old, and would send everyone to the
                // few that were never asked.
                self.holders.iter_mut().for_each(|it| it.wait = None);
                self.pieces[lane.piece].moves = 0;
            }
        }
        // On a full link, a second request that is late and no further than the first only takes from it.
        let trails = |lane: &&Lane| {
            let leads = |other: &Lane| {
                other.started < lane.started
                    && other.body.received_bytes >= lane.body.received_bytes
            };
            lane.late && lane.is_flowing() && self.lanes_of(lane.piece).any(leads)
        };
        let laggards: Vec<_> = self
            .lanes
            .iter()
            .filter(trails)
            .map(|lane| lane.id)
            .collect();
        if !laggards.is_empty() && !self.has_room(inflow, session) {
            self.close_lanes(session, |lane| laggards.contains(&lane.id));
        }
        while let Some(lane) = self
            .lanes
            .iter()
            .find(|lane| session.is_past(lane.lost.max(inflow.live_until)))
        {
            let (source, waited) = (lane.source, session.now - lane.started);
            self.blame(source, Offence::Slow(waited), session);
        }
    }

    fn has_room(&self, inflow: &Inflow, session: &mut Session) -> bool {
        session.now < self.pace.roomy_until || session.is_past(inflow.roomy_from())
    }

    /// A holder for a piece whose requests are all late.
    fn hedge(&mut self, piece: usize, inflow: &Inflow, session: &mut Session) -> Option<usize> {
        if session.now < self.pace.roomy_until || self.is_worth_doubling(piece, inflow, session) {
            return self.needed_holder(piece, session);
        }
        // A steady flow is the client's own link, or caches that trickle in step. Only a source
        // that none of them chose can tell which.
        if !session.is_past(self.pace.next_trial) || !self.is_slow(session.now) {
            return None;
        }
        let (holder, _) =
            self.best_holder(piece, session, |holder| holder.vouches && holder.lates == 0)?;
        self.pace.trials += 1;
        self.pace.next_trial = session.now + session.pause(TRIAL_INTERVALS, self.pace.trials - 1);
        Some(holder)
    }

    /// A second request starts from the first byte, and competes with all the others for the link.
    fn is_worth_doubling(&self, piece: usize, inflow: &Inflow, session: &mut Session) -> bool {
        let range = self.pieces[piece].range.as_ref();
        let piece_bytes = range
            .map(|range| range.end - range.start)
            .or(self.length)
            .unwrap_or(0);
        let Some(cost) = inflow.time_for(piece_bytes) else {
            // Nothing is known of the link yet. But it can't be what holds up a head, or a body
            // whose cache has had it in a queue for long.
            let mut lanes = self.lanes_of(piece);
            return lanes.all(|lane| lane.promised.is_none() || lane.has_long_promise());
        };
        if cost <= CHEAP {
            return self.has_room(inflow, session);
        }
        // On a slow link, connections stall after a loss and then recover by themselves.
        let doubled = self
            .missing()
            .filter(|&other| self.lanes_of(other).count() > 1)
            .count() as u32;
        let mut hopeless_from = self
            .lanes_of(piece)
            .map(|lane| lane.hopeless_from(cost * (2 + doubled)));
        hopeless_from.all(|time| session.is_past(time))
            && session.is_past(inflow.roomy_from() + cost / 2)
    }

    /// A holder that would start on a queued piece much sooner.
    fn shorter_queue(&mut self, piece: usize, session: &mut Session) -> Option<usize> {
        let mut on_time = self.lanes_of(piece).filter(|lane| !lane.late);
        let promised = on_time
            .next()?
            .queued_until()
            .filter(|_| on_time.next().is_none())?;
        drop(on_time);
        let worth_until = promised.checked_sub(session.round_trip() + MOVE_MARGIN)?;
        // Caches that hide their queues until they are asked can use the moves up. So a long wait
        // is still left, but only for a far shorter one at a holder that hasn't refused.
        let (has_moves, left) = (
            self.pieces[piece].moves < MAX_MOVES,
            worth_until.saturating_sub(session.now),
        );
        let most_delay = match has_moves {
            true if !left.is_zero() => left,
            false if left > SLOW => left / 4,
            _ => return None,
        };

        // One request finds out a queue that isn't known, and doesn't count as a move.
        let awaited: Vec<_> = self
            .lanes
            .iter()
            .filter(|lane| lane.promised.is_none())
            .map(|lane| lane.source)
            .collect();
        let best = self.best_holder(piece, session, |holder| {
            (holder.wait.is_some() || !awaited.contains(&holder.source))
                && (has_moves || holder.refusals == 0)
        });

        let (holder, _) = best.filter(|(_, delay)| *delay < most_delay)?;
        self.pieces[piece].moves += u32::from(self.holders[holder].wait.is_some());
        Some(holder)
    }

    fn needed_holder(&mut self, piece: usize, session: &mut Session) -> Option<usize> {
        let best = self.best_holder(piece, session, |_| true);
        self.pace.is_starved |= best.is_none()
            && self.holders.iter().all(|holder| holder.refusals == 0)
            && self.lanes_of(piece).all(|lane| !lane.is_flowing());
        best.map(|(holder, _)| holder)
    }

    /// The holder that is likely to start on `piece` soonest, and how soon.
    fn best_holder(
        &self,
        piece: usize,
        session: &mut Session,
        allowed: impl Fn(&Holder) -> bool,
    ) -> Option<(usize, Duration)> {
        let mut best = None::<(usize, Duration)>;
        for (index, holder) in self.holders.iter().enumerate() {
            let mut lanes = self
                .lanes
                .iter()
                .filter(|lane| lane.source == holder.source);
            if lanes.any(|lane| lane.piece == piece || lane.late && !lane.is_flowing())
                || !allowed(holder)
            {
                continue;
            }
            if !session.is_past(holder.paused_until) {
                continue;
            }
            // One request at a time finds out whether a cache that has refused has room again.
            if holder.refusals > 0
                && self
                    .lanes
                    .iter()
                    .any(|lane| lane.source == holder.source && lane.promised.is_none())
            {
                continue;
            }
            let delay = self.expected_delay(holder, session);
            best = best
                .filter(|(_, least)| *least < delay)
                .or(Some((index, delay)));
        }
        best
    }

    fn expected_delay(&self, holder: &Holder, session: &Session) -> Duration {
        let (round_trip, patience) = (session.round_trip(), session.patience());
        // A holder that hasn't told its queue is taken to have none, so it gets a try. One that
        // hasn't even answered is more likely to be the fullest.
        let longest = self.holders.iter().filter_map(|other| other.wait).max();
        let wait = (holder.wait.or(longest.filter(|_| !holder.heard))).unwrap_or_default();
        let lanes = self
            .lanes
            .iter()
            .filter(|lane| lane.source == holder.source)
            .count() as u32;
        let guide = session.roster.guide(holder.source);
        let kin = self
            .holders
            .iter()
            .filter(|other| guide.is_some() && session.roster.guide(other.source) == guide);
        let late_kin = kin.filter(|other| other.lates > 0).count() as u32;
        let terms = [
            (
                true,
                wait + RANGE_TIME * lanes
                    + patience * holder.lates.min(4)
                    + patience / 2 * late_kin,
            ),
            (!session.links.has_open_spare(holder.source), round_trip),
            (
                !holder.heard && session.job.policy.spare_connections,
                patience * 3,
            ),
            (holder.vouches && holder.wait.is_none(), GUIDE_HANDICAP),
        ];
        terms
            .into_iter()
            .filter(|(applies, _)| *applies)
            .map(|(_, time)| time)
            .sum()
    }
}
