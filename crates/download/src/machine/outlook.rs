//! What to expect of a whole update, and whether the client's own link is what it waits for.

use std::time::Duration;

use super::blocks::first;
use super::inflow::THIN_BYTES_PER_S;
use super::lane::{FAIR_BYTES_PER_S, Lane};
use super::offer::Offer;
use super::roster::SourceId;
use super::session::{MARGIN, SLOW, Session};

/// The time left of an update that isn't expected to finish.
pub(super) const NEVER: Duration = Duration::from_secs(1 << 32);
/// One source must keep up this share of what several sent, or it was they that were slow.
const KEPT_SHARE: f64 = 0.7;
/// How long a very slow link may bring nothing.
pub(super) const PAUSE: Duration = Duration::from_secs(3);

/// One source sends all, as the client's own link seems to be the limit.
#[derive(Clone, Copy)]
pub(super) struct Narrowed {
    pub main: SourceId,
    since: Duration,
    /// What all sources together were sending.
    bytes_per_s: f64,
}

/// What to expect of an update.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Outlook {
    /// How much longer it should take.
    pub left: Duration,
    pub stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stage {
    Flowing,
    /// It rests on a source that isn't late yet.
    Promised,
    /// Its bytes come slowly.
    Slow,
    Stalled,
}

impl Outlook {
    pub fn is_late(self) -> bool {
        self.stage >= Stage::Slow
    }
}

impl Offer {
    /// The better of what its flow so far gives, and what the best of the other sources promises.
    pub fn outlook(&self, session: &Session) -> Outlook {
        let time_at = |bytes_per_s: f64| {
            let time = Duration::try_from_secs_f64(self.left_bytes() as f64 / bytes_per_s);
            time.map_or(NEVER, |it| it.min(NEVER))
        };
        // Otherwise a source could buy time by stating a great length.
        let fair = time_at(FAIR_BYTES_PER_S).min(3 * session.job.policy.patience);
        if self.is_link_full(session) {
            let left = time_at(self.inflow.true_bytes_per_s());
            return Outlook {
                left,
                stage: Stage::Slow,
            };
        }
        let sending = (self.lanes.iter()).filter(|it| it.is_sending(session));
        let rates = sending.map(|it| it.measured(session).unwrap_or(FAIR_BYTES_PER_S));
        let flow = rates
            .reduce(|a, b| a + b)
            .map(|rate| match rate > FAIR_BYTES_PER_S / 2.0 {
                true => (fair, Stage::Flowing),
                false => (time_at(rate), Stage::Slow),
            });
        let has_begun = self.lanes.iter().any(|it| it.blocks != 0);
        let waiting = (self.lanes.iter())
            .filter(|it| (it.blocks != 0 || !has_begun) && !it.is_sending(session));
        let promises = waiting.map(|lane| {
            let rest = lane
                .measured(session)
                .map_or(fair, |it| time_at(it).max(fair));
            match (lane.rest, lane.is_late(session)) {
                (Some(_), _) => (NEVER, Stage::Stalled),
                (None, true) => (lane.start(session) + rest, Stage::Stalled),
                (None, false) => (lane.start(session) + rest, Stage::Promised),
            }
        });
        let best = promises
            .chain(flow)
            .min_by_key(|(left, stage)| (*stage == Stage::Stalled, *left));
        let (left, stage) = best.unwrap_or((NEVER, Stage::Stalled));
        let left = left.max(self.set_aside.unwrap_or_default());
        Outlook { left, stage }
    }

    /// Whether the client's own line may be what the rest of this update waits for.
    pub fn is_link_full(&self, session: &Session) -> bool {
        // A policer silences all of a client's streams together, for seconds at a time.
        let is_policed = !session.links.datagram_answered
            && !self.has_lines(session)
            && self
                .inflow
                .is_thin_within(PAUSE, session.now, 2 * session.patience());
        (self.fills_link(session) || session.now < self.full_until || is_policed)
            && !self.has_quicker(session)
            && !self.has_slow_sources
    }

    fn fills_link(&self, session: &Session) -> bool {
        // At first the flow may be thin only because the caches are at different distances.
        session.now < self.inflow.busy_until
            && self.inflow.time_for(self.left_bytes()) > session.patience()
            && self.inflow.is_link_like()
            && (!self.inflow.has_burst() || self.is_measured(session))
            && (!self.has_lines(session)
                || 2.0 * self.inflow.bytes_per_s() > self.inflow.peak_bytes_per_s)
    }

    /// Whether one source alone has just been quicker than all are together.
    pub fn has_quicker(&self, session: &Session) -> bool {
        let in_turn = self.lanes.iter().filter(|it| it.has_turn(session));
        (in_turn.filter_map(|it| it.proved(session))).any(|it| it > 2.0 * self.inflow.bytes_per_s())
    }

    /// Whether a cache has told of a line, which would explain a thin flow.
    pub fn has_lines(&self, session: &Session) -> bool {
        self.lanes.iter().any(|it| it.wait > session.patience())
    }

    pub fn is_measured(&self, session: &Session) -> bool {
        (self.inflow).is_measured(session.now, session.patience(), session.round_trip())
    }

    /// How soon a source with no line could send the rest.
    pub fn elsewhere(&self, session: &Session) -> Duration {
        let sending = Duration::from_secs_f64(self.left_bytes() as f64 / FAIR_BYTES_PER_S);
        2 * session.round_trip() + sending.min(3 * session.job.policy.patience) + MARGIN / 2
    }

    /// If several sources bring far more than one, and no policer has made them pause, it is they that are slow.
    pub fn compare_senders(&mut self, session: &Session) {
        if self.fills_link(session) && self.is_measured(session) {
            let bytes_per_s = self.inflow.true_bytes_per_s();
            match self.lanes.iter().filter(|it| it.blocks != 0).count() {
                0 | 1 => self.alone_bytes_per_s = Some(bytes_per_s),
                _ => self.together_bytes_per_s = Some(bytes_per_s),
            }
            let rates = self.alone_bytes_per_s.zip(self.together_bytes_per_s);
            self.has_slow_sources |= !self.inflow.has_paused
                && rates.is_some_and(|(alone, together)| together > 1.6 * alone);
        }
    }

    /// On a slow link one source is as quick as several, and brings the blocks in order, so that a download which is
    /// cut short keeps them. But slow sources look the same, so the others return if the flow thins without them.
    pub fn judge_link(&mut self, session: &Session) {
        // A very slow link is unsteady, and asking others in each pause would only add to its losses.
        if self.fills_link(session)
            && self.is_measured(session)
            && self.inflow.bytes_per_s() < THIN_BYTES_PER_S
        {
            self.full_until = session.now + PAUSE;
        }
        let (now, inflow) = (session.now, &self.inflow);
        if let Some(narrowed) = self.narrowed {
            let share = inflow.true_bytes_per_s() / narrowed.bytes_per_s;
            // A very slow link is unsteady, and a second sender would only add to its queue.
            let least_share = if narrowed.bytes_per_s > THIN_BYTES_PER_S {
                KEPT_SHARE
            } else {
                KEPT_SHARE / 2.0
            };
            let is_steady = now
                < self
                    .full_until
                    .max(inflow.busy_until + 3 * session.patience())
                && (share > least_share || now < narrowed.since + 2 * session.patience());
            let is_silent = |it: usize| self.lanes[it].is_late(session) && now >= self.full_until;
            let has_stopped = self.place_of(narrowed.main).is_none_or(is_silent);
            let is_quick = inflow.has_burst() && !self.is_measured(session)
                || share > 2.0
                || self.has_quicker(session);
            if !is_steady || is_quick || has_stopped || self.has_lines(session) {
                (self.narrowed, self.narrows_from) = (None, 2 * now * u32::from(!is_quick));
            }
            return;
        }
        // A place in a line mustn't be lost.
        let is_slow = self.is_link_full(session) && inflow.time_for(self.left_bytes()) > SLOW;
        if !is_slow
            || self.has_lines(session)
            || now < self.narrows_from
            || self.blocks.is_none()
            || !session.links.datagram_answered
        {
            return;
        }
        let lowest = first(self.missing(), 1);
        let usual = inflow.bytes_per_s() / self.lanes.len() as f64;
        let rate = |it: &Lane| it.measured(session).unwrap_or(usual);
        let merit = |it: &Lane| rate(it) * if it.blocks & lowest != 0 { 2.0 } else { 1.0 };
        let on_time = (self.lanes.iter()).filter(|it| it.blocks != 0 && !it.is_late(session));
        let main = on_time.max_by(|a, b| merit(a).total_cmp(&merit(b)));
        self.narrowed = main.filter(|it| it.has_answered()).map(|it| Narrowed {
            main: it.source,
            since: now,
            bytes_per_s: inflow.true_bytes_per_s(),
        });
    }
}
