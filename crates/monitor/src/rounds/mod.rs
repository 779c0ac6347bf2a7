//! Turns a period's events into who was late or missing, at which step and by how much.
//!
//! Our own vote is due at the cut, a proposal when its view begins, and any other step when the
//! first authority takes it. So an authority is blamed only for a step that it could have taken,
//! and never because we were slow to look.

use std::collections::BTreeMap;

use lanternway_format::{Committee, Epoch, Period, PublicKey, Schedule, Seat, Timestamp, Trust};
use lanternway_protocol::{Event, Step, Timing, Waiting};

use super::{Lapse, Outcome, Part, Round, Span};
use crate::{
    lifetimes,
    record::{PeriodRecord, Record},
};

/// The steps that need a quorum, in order.
const QUORUM_STEPS: [Step; 4] = [Step::Vote, Step::Prepare, Step::Commit, Step::Sign];

pub fn round(record: &Record, period: Period, now: Timestamp) -> Round {
    let nothing = PeriodRecord::default();
    let seen = record.periods.get(&period).unwrap_or(&nothing);
    let schedule = record.trust.network().schedule();
    let committee = committee_of(&record.trust, seen, period);
    let timeline = Timeline::new(record, seen, committee, period, now);
    let outcome = timeline.outcome(record);
    // Until then, a step that hasn't been seen may only be on its way.
    let is_settled = match &seen.published {
        Some(published) => (published.at).is_none_or(|at| now >= at + Timing::new(schedule).view),
        None => outcome != Outcome::Open,
    };
    let name = |seat: Seat| committee.members()[seat.index()].name.clone();
    let part = |seat| {
        let published = seen.published.as_ref();
        let steps = timeline.steps.iter().filter(|((who, _), _)| *who == seat);
        let mut part = Part {
            name: name(seat),
            steps_ms: steps.map(|((_, step), at)| (*step, *at)).collect(),
            voted: published.is_some_and(|document| document.voters.contains(&seat)),
            signed: published.is_some_and(|document| document.signers.contains_key(&seat)),
            lapse: None,
        };
        if outcome.is_judged() && !committee.members()[seat.index()].is_vacant() {
            let missing = timeline.missing(seat, &part).filter(|_| is_settled);
            part.lapse = missing.or_else(|| timeline.late(seat, &part));
        }
        part
    };
    let has_voted = timeline
        .own
        .is_some_and(|own| timeline.steps.contains_key(&(own, Step::Vote)));
    let waiting = seen.events.iter().rev().find_map(|(_, event)| match event {
        Event::Waiting { reason, .. } if !has_voted => Some(*reason),
        _ => None,
    });
    Round {
        period,
        cut: schedule.cut(period),
        outcome,
        published_ms: (seen.published.as_ref())
            .and_then(|published| Some(timeline.ms(published.at?))),
        digest: seen.published.as_ref().map(|published| published.digest),
        leaders: timeline.views.iter().map(|(seat, _)| name(*seat)).collect(),
        stalled_at: (timeline.stalled_at()).filter(|_| outcome.is_judged()),
        waiting,
        seats: committee.seats().map(part).collect(),
    }
}

/// The committee that signed the period's document, or else the one that should.
fn committee_of<'a>(trust: &'a Trust, seen: &PeriodRecord, period: Period) -> &'a Committee {
    let begun = trust.handovers().iter().filter(|each| each.from <= period);
    let signing = seen.published.as_ref().map(|published| published.epoch);
    let epoch = signing.unwrap_or_else(|| Epoch(begun.count() as u32));
    trust.committee_at(epoch).unwrap_or(trust.committee())
}

/// Times are milliseconds after the cut.
struct Timeline<'a> {
    seen: &'a PeriodRecord,
    schedule: &'a Schedule,
    committee: &'a Committee,
    own: Option<Seat>,
    period: Period,
    now: Timestamp,
    steps: BTreeMap<(Seat, Step), i64>,
    /// Each view's leader and start.
    views: Vec<(Seat, i64)>,
}

impl<'a> Timeline<'a> {
    fn new(
        record: &'a Record,
        seen: &'a PeriodRecord,
        committee: &'a Committee,
        period: Period,
        now: Timestamp,
    ) -> Self {
        let schedule = record.trust.network().schedule();
        let (mut steps, mut views) = (BTreeMap::new(), Vec::new());
        for (at, event) in &seen.events {
            let at = Span::between(schedule.cut(period), *at).0;
            match *event {
                Event::Step { seat, step, .. } => drop(steps.entry((seat, step)).or_insert(at)),
                Event::View { leader, .. } => views.push((leader, at)),
                _ => {}
            }
        }
        Self {
            seen,
            schedule,
            committee,
            own: committee.seat_of(&record.identity),
            period,
            now,
            steps,
            views,
        }
    }

    fn outcome(&self, record: &Record) -> Outcome {
        let deadline = self.schedule.deadline(self.period);
        let next_cut = self.schedule.cut(self.period.next());
        let later = record.periods.range(self.period.next()..);
        let next_document = later
            .filter_map(|(_, later)| later.published.as_ref())
            .next();
        match self.seen.published.as_ref().map(|published| published.at) {
            _ if record.trust.network().is_void(self.period) => Outcome::Void,
            Some(Some(at)) if at <= deadline => Outcome::OnTime,
            Some(_) if self.steps.is_empty() || self.seen.is_joined_late => Outcome::Unseen,
            Some(_) => Outcome::Late,
            // The others published it without this authority.
            None if next_document.is_some_and(|next| next.parent >= self.period) => Outcome::Unseen,
            None if self.now < deadline => Outcome::Open,
            None if self.now < next_cut => Outcome::Overdue,
            None if next_document.is_some() || self.was_witnessed(record) => Outcome::Missed,
            None => Outcome::Unseen,
        }
    }

    /// Whether it would have heard of a document: those that answered it at the round's end, and claim
    /// none since, leave too few others to sign one.
    fn was_witnessed(&self, record: &Record) -> bool {
        let end = self.schedule.cut(self.period.next());
        let is_witness = |peer: &PublicKey| {
            let (heard, report) = (self.seen.heard.get(peer), record.reports.get(peer));
            heard.is_some_and(|at| end.since(*at) < lifetimes::lifetime(self.schedule))
                && report.is_none_or(|(_, report)| report.newest < self.period)
        };
        let members = self.committee.holders().map(|it| &it.identity);
        let others = members.filter(|it| **it != record.identity && !is_witness(it));
        others.count() < self.committee.quorum()
    }

    fn stalled_at(&self) -> Option<Step> {
        let lacks_quorum = |step: &Step| self.times(*step).count() < self.committee.quorum();
        let first = QUORUM_STEPS.into_iter().find(lacks_quorum);
        first.filter(|_| self.seen.published.is_none())
    }

    fn missing(&self, seat: Seat, part: &Part) -> Option<Lapse> {
        // An authority that learns of the decision first rightly skips its prepare and commit.
        let is_owed = |step: &Step| match step {
            Step::Vote => !part.voted && (self.due(seat, *step).is_some() || self.is_unheard(seat)),
            Step::Propose => self.failed_to_lead(seat) && !self.seen.is_joined_late,
            Step::Sign if self.seen.published.is_some() => !part.signed,
            _ => self.stalled_at() == Some(*step) && self.due(seat, *step).is_some(),
        };
        let steps = [
            Step::Vote,
            Step::Propose,
            Step::Prepare,
            Step::Commit,
            Step::Sign,
        ];
        let mut unseen = steps
            .into_iter()
            .filter(|step| !part.steps_ms.contains_key(step));
        let step = unseen.find(is_owed)?;
        let end = self.ms(self.now.min(self.schedule.cut(self.period.next())));
        Some(Lapse {
            step,
            missing: true,
            ms: (end - self.due(seat, step).unwrap_or(0)).max(0) as u64,
        })
    }

    /// An authority that started with too few peers in reach opens no round, and so sees no vote.
    /// It still knows who didn't answer, unless those are enough to have held the round without it.
    fn is_unheard(&self, seat: Seat) -> bool {
        let lacks_clocks = |(_, event): &(_, Event)| {
            matches!(
                event,
                Event::Waiting {
                    reason: Waiting::Clock,
                    ..
                }
            )
        };
        let identity = &self.committee.members()[seat.index()].identity;
        let unheard = self
            .committee
            .holders()
            .count()
            .saturating_sub(self.seen.heard.len() + 1);
        self.seen.events.iter().any(lacks_clocks)
            && unheard < self.committee.quorum()
            && !self.seen.heard.contains_key(identity)
    }

    fn failed_to_lead(&self, seat: Seat) -> bool {
        let decided_by_the_last = usize::from(self.stalled_at() != Some(Step::Prepare));
        let mut failed = self.views.iter().rev().skip(decided_by_the_last);
        failed.any(|(leader, _)| *leader == seat)
    }

    /// The first step that was late enough to matter, since one delay carries over to the rest.
    fn late(&self, seat: Seat, part: &Part) -> Option<Lapse> {
        // What was said before its start reaches an authority again, long after it was first said.
        if self.seen.is_joined_late {
            return None;
        }
        let tolerance = self.schedule.skew() + Timing::new(self.schedule).grace;
        let is_published = self.seen.published.is_some();
        part.steps_ms.iter().find_map(|(&step, at)| {
            let ms = (at - self.due(seat, step)?).max(0) as u64;
            let left_out = match step {
                Step::Vote => is_published && !part.voted,
                Step::Sign => is_published && !part.signed,
                _ => false,
            };
            (left_out || ms > tolerance.as_millis() as u64).then_some(Lapse {
                step,
                missing: false,
                ms,
            })
        })
    }

    fn due(&self, seat: Seat, step: Step) -> Option<i64> {
        match step {
            Step::Vote if self.own == Some(seat) => (!self.do_all_abstain()).then_some(0),
            Step::Vote => self.times(step).min().map(|first| first.max(0)),
            Step::Propose => self
                .views
                .iter()
                .find(|view| view.0 == seat)
                .map(|view| view.1),
            Step::ViewChange => None,
            _ => self.times(step).min(),
        }
    }

    /// Whether the reporter knew that it couldn't vote, and a quorum that it heard cast no vote either. It is then
    /// no more to blame than they are.
    fn do_all_abstain(&self) -> bool {
        let abstains = |(_, event): &(_, Event)| matches!(event, Event::Waiting { reason, .. } if *reason != Waiting::Clock);
        self.times(Step::Vote).next().is_none()
            && self.seen.published.is_none()
            && self.seen.events.iter().any(abstains)
            && self.seen.heard.len() + 1 >= self.committee.quorum()
    }

    fn times(&self, wanted: Step) -> impl Iterator<Item = i64> {
        let of_step = self
            .steps
            .iter()
            .filter(move |((_, step), _)| *step == wanted);
        of_step.map(|(_, at)| *at)
    }

    fn ms(&self, at: Timestamp) -> i64 {
        Span::between(self.schedule.cut(self.period), at).0
    }
}

#[cfg(test)]
mod tests;
