//! Choosing among the long updates that sources offer. Any of them may be false, or never end.
//!
//! One plan leads. While it is slow, more sources are asked for their opinion, and a plan that one
//! of them offers may challenge it. So a cache gains nothing by keeping a reply alive.

use std::time::Duration;

use lanternway_net::Backoff;
use lanternway_net::datagram::NEVER;
use lanternway_net::seal::Outline;

use super::inflow::Inflow;
use super::message::{Event, Head, LinkId};
use super::plan::Plan;
use super::roster::{MAX_SEEN_BY, Source, SourceId, SourceState};
use super::session::{Delivery, Session};
use crate::{Guards, Offence, Way, Witnesses};

/// How many of one outline's hints are followed. The rest of [`MAX_SEEN_BY`] is for opinions.
const HINTS_FOLLOWED: usize = 8;
/// Far more than a whole update usually takes. One that is longer waits for other sources' offers.
const USUAL_BYTES: u64 = 1024 * 1024;
const SOURCES_BEFORE_OUTSIZED: usize = Guards::ACTIVE + Witnesses::ALL.count;
/// How long a plan leads before anyone else is asked, and the first and longest time between opinions.
const HEAD_START: Duration = Duration::from_millis(1500);
const OPINION_INTERVALS: [Duration; 2] = [Duration::from_millis(700), Duration::from_secs(4)];
/// Once this many witnesses offer the same update, no more are asked while it keeps its times.
const WITNESSES_OF_A_QUEUE: usize = 4;
/// Past [`MAX_SEEN_BY`] servers, only a plan that needs longer than this is worth showing more.
const VERY_SLOW: Duration = Duration::from_secs(10);
/// An update that one source offers, and all others deny, is given this long.
const MAX_LONE_TIME: Duration = Duration::from_secs(30);
const MIN_DENIALS: usize = 3;
/// How many pieces a challenger may ask for at once, until it has shown that the link has room.
const CHALLENGER_PIECES: usize = 2;

/// A source's description of a long update.
pub(super) struct Offer {
    pub source: SourceId,
    pub way: Way,
    pub head: Head,
    pub shape: Shape,
}

pub(super) enum Shape {
    /// In one reply, which may have begun on this link.
    Whole(Option<LinkId>),
    Ranges(Outline),
}

#[derive(Default)]
pub(super) struct Race {
    entries: Vec<Entry>,
    leader: Option<usize>,
    challenger: Option<usize>,
    inflow: Inflow,
    last_opinion: Duration,
    opinions: u32,
    /// A reply that has begun, until the next [`advance`](Self::advance) decides whether to read it.
    begun: Option<(usize, LinkId, SourceId, Head)>,
}

struct Entry {
    plan: Plan,
    defeats: u32,
    resting_until: Duration,
}

impl Race {
    /// Returns the offer's plan.
    pub fn handle_offer(&mut self, offer: Offer, session: &mut Session) -> &mut Plan {
        let Offer {
            source,
            way,
            head,
            shape,
        } = offer;
        let (mut outline, link) = match shape {
            Shape::Whole(link) => (None, link),
            Shape::Ranges(outline) => (Some(outline), None),
        };
        let own = outline.as_mut().map(|outline| {
            (
                std::mem::take(&mut outline.tail),
                std::mem::take(&mut outline.hints),
            )
        });
        // Deltas differ a little in length, by their signatures.
        let is_same = |plan: &Plan| {
            let lengths = plan.length.zip(head.length);
            plan.period == head.period
                && plan.outline == outline
                && lengths.is_some_and(|(a, b)| a.abs_diff(b) < 1024)
        };
        let index = self
            .entries
            .iter()
            .position(|entry| is_same(&entry.plan))
            .unwrap_or_else(|| {
                let plan = Plan::new(&head, outline.clone(), session);
                self.entries.push(Entry {
                    plan,
                    defeats: 0,
                    resting_until: Duration::ZERO,
                });
                self.entries.len() - 1
            });
        self.begun = link.map(|link| (index, link, source, head));
        let plan = &mut self.entries[index].plan;
        let holder = plan.add_holder(source);
        (holder.vouches, holder.heard) = (true, true);
        holder.wait = own.is_none().then_some(head.wait);
        if link.is_none() && head.wait >= NEVER {
            // It has said that it would refuse. If it is given up, the request will find that out.
            let _ = plan.pause(source, session);
        }
        if let Some((tail, hints)) = own {
            plan.tails.push((source, way, tail.into()));
            plan.hints
                .extend(hints.into_iter().map(|hint| (hint, source)));
        }
        plan
    }

    pub fn handle_event(
        &mut self,
        id: LinkId,
        source: SourceId,
        event: Event,
        session: &mut Session,
    ) {
        let wait = match &event {
            Event::Queue(wait) => Some(*wait),
            Event::Bytes { wire_bytes, .. } => {
                self.inflow.handle_bytes(*wire_bytes, session.now);
                None
            }
            _ => None,
        };
        if matches!(event, Event::Queue(_) | Event::Connected) {
            for entry in &mut self.entries {
                entry.plan.handle_sign_of_life(source, wait, session.now);
            }
        }
        let mut plans = self.entries.iter_mut().map(|entry| &mut entry.plan);
        let Some(plan) = plans.find(|plan| plan.lanes.iter().any(|lane| lane.id == id)) else {
            if matches!(event, Event::Queue(_) | Event::Failed(_)) {
                session.links.close(id);
            }
            return;
        };
        if let Some(head) = plan.handle_event(id, event, session) {
            let offer = Offer {
                source,
                way: Way::Plain,
                head,
                shape: Shape::Whole(Some(id)),
            };
            self.handle_offer(offer, session)
                .add_holder(source)
                .plain_snapshot = true;
        }
    }

    /// A complete update, and those who lied if it proves true.
    pub fn take_delivery(&mut self, session: &Session) -> Option<(Delivery, Vec<SourceId>)> {
        self.entries.iter_mut().find_map(|Entry { plan, .. }| {
            Some((plan.take_delivery(session)?, plan.suspects.clone()))
        })
    }

    /// Runs the leader and its challenger. A stale or outsized update is begun only `as_last_resort`.
    pub fn advance(&mut self, as_last_resort: bool, session: &mut Session) {
        loop {
            self.judge(session);
            let seat = if self.leader.is_none() {
                self.choose(as_last_resort, session)
            } else {
                self.choose_challenger(session)
            };
            if let Some(index) = seat {
                self.seat(index, session);
            }
            if let Some((index, link, source, head)) = self.begun.take() {
                match [self.leader, self.challenger].contains(&Some(index)) {
                    true => {
                        self.entries[index]
                            .plan
                            .adopt(link, source, &head, &self.inflow, session)
                    }
                    false => session.links.close(link),
                }
            }
            let mut any_died = false;
            for index in self.leader.into_iter().chain(self.challenger) {
                let plan = &mut self.entries[index].plan;
                let is_proven = self.leader == Some(index) || plan.pace.was_prompt;
                let max_pieces = if is_proven {
                    session.job.policy.parallel_ranges.max(1)
                } else {
                    CHALLENGER_PIECES
                };
                plan.dispatch(max_pieces, &self.inflow, session);
                any_died |= !plan.is_alive();
            }
            if !any_died {
                return;
            }
        }
    }

    pub fn has_begun_reply(&self) -> bool {
        self.begun.is_some()
    }

    pub fn progress(&self) -> Option<(u64, Option<u64>)> {
        let plan = &self.entries[self.leader?].plan;
        Some((plan.progress_bytes(), plan.length))
    }

    pub fn is_running(&self) -> bool {
        self.leader.is_some()
    }

    /// Whether to ask one more source now, though a plan is running.
    pub fn wants_opinion(&mut self, session: &mut Session) -> bool {
        let Some(plan) = self.leader.map(|index| &self.entries[index].plan) else {
            return false;
        };
        let has_guard = session.roster.has_unasked_guard();
        if plan.awaits_other_guards(session) {
            return true;
        }
        // When the queues are long, they are for every client, and all would end up at the authorities.
        let agreeing = (plan.holders.iter())
            .filter(|holder| holder.vouches && session.roster[holder.source].is_witness());
        // If another source lacks the list, the queue may be a story to keep the client waiting.
        let is_denied = session.roster.independent().any(Source::is_absent);
        let is_believed = plan.is_on_time() && !is_denied;
        if is_believed && !plan.pace.is_starved && agreeing.count() >= WITNESSES_OF_A_QUEUE {
            return false;
        }
        let [first, most] = OPINION_INTERVALS;
        let due = match plan.pace.is_starved {
            true => {
                let interval = Backoff::new(session.patience(), session.patience() * 16);
                self.last_opinion + interval.after(self.opinions / 4).current()
            }
            // The intervals double for as long as the caches keep their word.
            false if is_believed => (plan.pace.started + HEAD_START)
                .max(self.last_opinion + first * (1 << self.opinions.min(8))),
            false => (plan.pace.started + HEAD_START)
                .max(self.last_opinion + (first * (1 + self.opinions)).min(most)),
        };
        if !session.is_past(due) {
            return false;
        }
        let is_worth_showing = match session.roster.seen_by() < MAX_SEEN_BY {
            true => plan.outline.is_none() || plan.is_slow(session.now),
            false => plan.time_left(session.now) > VERY_SLOW,
        };
        self.last_opinion = session.now;
        self.opinions += u32::from(!has_guard && (is_worth_showing || plan.pace.is_starved));
        session.is_past(session.now + first.min(session.patience()));
        is_worth_showing || plan.pace.is_starved
    }

    /// Blames the caches that are late or offered too much, as the download ends.
    pub fn finish(&mut self, session: &mut Session) {
        for entry in &mut self.entries {
            entry.plan.abandon_lanes(session, |_| true);
            let needed_bytes: u64 = session.report.arrivals.iter().map(|(_, bytes)| bytes).sum();
            if needed_bytes > 0
                && entry
                    .plan
                    .length
                    .is_none_or(|length| length > USUAL_BYTES.max(2 * needed_bytes))
            {
                for holder in entry.plan.holders.iter().filter(|holder| holder.vouches) {
                    session.record(holder.source, Offence::Outsized);
                }
            }
        }
    }

    /// Unseats the plans that are dead, and settles a challenge that has had its time.
    fn judge(&mut self, session: &mut Session) {
        if let Some(index) = self.leader {
            self.dismiss_if_denied(index, session);
        }
        for seat in [&mut self.challenger, &mut self.leader] {
            if let Some(index) =
                seat.take_if(|index| !is_useful(&self.entries[*index].plan, session))
            {
                self.entries[index].plan.abandon_lanes(session, |_| true);
            }
        }
        self.leader = self.leader.or_else(|| self.challenger.take());
        let (Some(leader), Some(challenger)) = (self.leader, self.challenger) else {
            return;
        };
        let (old, new, now) = (
            &self.entries[leader].plan,
            &self.entries[challenger].plan,
            session.now,
        );
        let is_trying = new.lanes.is_empty() || new.lanes.iter().any(|lane| !lane.late);
        let is_fresher = session.is_stale(old.period) && !session.is_stale(new.period);
        if is_trying && !is_fresher && !session.is_past(new.pace.started + HEAD_START * 2) {
            return;
        }
        let has_won = is_fresher || new.time_left(now) < old.time_left(now);
        let loser = &mut self.entries[if has_won { leader } else { challenger }];
        loser.plan.abandon_lanes(session, |_| true);
        loser.defeats += 1;
        let rest = Backoff::new(HEAD_START, HEAD_START * 256).after(loser.defeats);
        loser.resting_until = now + rest.current();
        (self.leader, self.challenger) = (Some(if has_won { challenger } else { leader }), None);
    }

    /// In an outage, one cache with an endless story mustn't keep the client until the time limit.
    fn dismiss_if_denied(&mut self, index: usize, session: &mut Session) {
        let plan = &mut self.entries[index].plan;
        let denies = |source: &&Source| match source.state {
            SourceState::Absent(newest) => plan.period.is_none() || newest < plan.period,
            _ => false,
        };
        let witnesses = session.roster.independent().filter(|one| one.is_witness());
        let denials = witnesses.filter(denies);
        if session.now > plan.pace.started + MAX_LONE_TIME
            && denials.count() >= MIN_DENIALS
            && plan.holders.iter().filter(|holder| holder.vouches).count() <= 1
            && plan.time_left(session.now) > MAX_LONE_TIME
        {
            while let Some(source) = plan.holders.first().map(|holder| holder.source) {
                let waited = session.now - plan.pace.started;
                plan.blame(source, Offence::Slow(waited), session);
            }
        }
    }

    fn choose(&self, as_last_resort: bool, session: &Session) -> Option<usize> {
        let answered = session
            .roster
            .independent()
            .filter(|source| source.state != SourceState::Asked)
            .count();
        let may_start = |plan: &Plan| {
            let is_usual = plan
                .length
                .is_some_and(|length| length <= USUAL_BYTES || plan.outline.is_some());
            // Hearing all the witnesses out would use up the time before the top.
            let is_urgent = session.job.time_to_top.is_some()
                && plan.holders.iter().filter(|holder| holder.vouches).count() >= 2;
            as_last_resort
                || !session.is_stale(plan.period)
                    && (is_usual || is_urgent || answered >= SOURCES_BEFORE_OUTSIZED)
        };
        let candidates = self
            .entries
            .iter()
            .enumerate()
            .filter(|(_, entry)| is_useful(&entry.plan, session) && may_start(&entry.plan));
        let shortfall = |plan: &Plan| {
            plan.period
                .map_or(0, |period| session.job.wanted.0.saturating_sub(period.0))
        };
        candidates
            .min_by_key(|(_, entry)| {
                (
                    shortfall(&entry.plan),
                    entry.defeats,
                    entry.plan.remaining_bytes(),
                )
            })
            .map(|(index, _)| index)
    }

    fn choose_challenger(&self, session: &mut Session) -> Option<usize> {
        let leader = self
            .leader
            .filter(|_| self.challenger.is_none() && self.entries.len() > 1)?;
        let old = &self.entries[leader].plan;
        let is_slow = old.pace.is_starved
            || session.is_past(old.pace.started + HEAD_START) && old.is_slow(session.now);
        let candidates = self.entries.iter().enumerate().filter(
            |(
                index,
                Entry {
                    plan,
                    resting_until,
                    ..
                },
            )| {
                *index != leader
                    && is_useful(plan, session)
                    && match (session.is_stale(old.period), session.is_stale(plan.period)) {
                        (false, false) => {
                            is_slow || plan.remaining_bytes() < old.remaining_bytes() / 2
                        }
                        (true, true) => is_slow,
                        (is_old_stale, _) => is_old_stale,
                    }
                    && session.is_past(*resting_until)
            },
        );
        candidates
            .min_by_key(|(_, entry)| (entry.defeats, entry.plan.remaining_bytes()))
            .map(|(index, _)| index)
    }

    fn seat(&mut self, index: usize, session: &mut Session) {
        let plan = &mut self.entries[index].plan;
        let mut followed = 0;
        for (hint, from) in std::mem::take(&mut plan.hints) {
            if followed < HINTS_FOLLOWED
                && let Some(source) = session.roster.follow_hint(from, &hint)
                && plan.holder(source).is_none()
                && !plan.suspects.contains(&source)
                && session.roster[source].state != SourceState::Failed
            {
                plan.add_holder(source);
                followed += 1;
            }
        }
        plan.start(self.leader.is_none(), session);
        match self.leader {
            None => self.leader = Some(index),
            Some(_) => self.challenger = Some(index),
        }
    }
}

fn is_useful(plan: &Plan, session: &Session) -> bool {
    plan.is_alive()
        && plan.length <= Some(session.limit.wire_bytes() as u64)
        && plan.period.is_none_or(|period| {
            Some(period) > session.report.held && !session.premature.contains(&period)
        })
}
