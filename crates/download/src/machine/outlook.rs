//! What to expect of a whole update.

use std::time::Duration;

use super::offer::Offer;
use super::session::{MARGIN, Session};
use super::{lane::FAIR_BYTES_PER_S, offer::NEVER};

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
            let left = time_at(self.room.inflow.true_bytes_per_s());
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
        Outlook { left, stage }
    }

    /// How much longer it takes at the rate that it has had over this time.
    pub fn left_at_mean(&self, waited: Duration) -> Duration {
        let left_bytes = self.left_bytes();
        let share =
            left_bytes as f64 / self.room.first_left_bytes.saturating_sub(left_bytes) as f64;
        Duration::try_from_secs_f64(waited.as_secs_f64() * share).unwrap_or(NEVER)
    }

    /// How soon a source with no line could send the rest.
    pub fn elsewhere(&self, session: &Session) -> Duration {
        let sending = Duration::from_secs_f64(self.left_bytes() as f64 / FAIR_BYTES_PER_S);
        2 * session.round_trip() + sending.min(3 * session.job.policy.patience) + MARGIN / 2
    }
}
