//! From which period a member leaves the old committee. If only some left, neither committee might have
//! a quorum. These rules decide only whether a period is lost, and promise 1 holds whatever they choose.

use std::time::Duration;

use lanternway_format::{Period, Seat};

use super::Seating;
use crate::{Quorum, context::Context};

/// How long six honest members may need to decide, with slow clocks and three bad leaders.
const VIEWS_IN_A_ROUND: u32 = 6;

/// How long before a cut a member leaves unprompted. The newcomer needs some time to get ready.
const NOTICE_SKEWS: u32 = 3;

/// How far an authority has come in its rounds.
pub(crate) struct Standing {
    /// The first round that it can't have taken part in.
    pub unused: Period,
    /// The open round, if the journal covers it and shows no commit of ours.
    pub uncommitted: Option<Period>,
    /// The prepares that it last committed on, if the journal covers the open round and shows a commit.
    pub committed: Option<Quorum>,
    /// Whose votes it has heard of in that round.
    pub voters: Vec<Seat>,
    /// For how long it has waited for another view of that round, or for signatures.
    pub stalled: Duration,
}

impl Seating {
    /// The earliest period that it will pledge now, for a hand-over that is due in period `due`.
    pub(super) fn period_to_pledge(
        &self,
        cx: &Context,
        due: Period,
        standing: &Standing,
    ) -> Period {
        // A decision takes six commits, so we may still leave a round in which we have only voted and
        // prepared.
        let is_left = |open| self.is_in_time(cx, open) || self.is_abandoned(cx, open, standing);
        let left = (standing.uncommitted).filter(|open| due <= *open && is_left(*open));
        left.unwrap_or_else(|| self.first_in_time(cx, due.max(standing.unused)))
    }

    /// Whether one that has committed in the open round leaves it.
    pub(super) fn is_given_up(&self, cx: &Context, open: Period, standing: &Standing) -> bool {
        self.consents.releasers(open).count() >= surely_one_good(cx)
            || self.is_abandoned(cx, open, standing)
    }

    fn first_in_time(&self, cx: &Context, earliest: Period) -> Period {
        // If neither is in time, our clock is wrong or the second's cut is near.
        let mut both = [earliest, earliest.next()].into_iter();
        (both.find(|it| self.is_in_time(cx, *it))).unwrap_or(earliest.next().next())
    }

    /// Whether every connected honest member will pledge this period too.
    ///
    /// A liar can show its release to one member at any moment, so no single time limit would do.
    /// As in Dolev and Strong's broadcast, each release that we hold gives us one step longer. Ours
    /// then makes one more, which gives our peers the step that they need to hear of it. Four
    /// releases include one by the six who are connected, and that member told everybody in time.
    fn is_in_time(&self, cx: &Context, period: Period) -> bool {
        let schedule = cx.network().schedule();
        match self.consents.releasers(period).count() {
            0 => cx.now.wall + NOTICE_SKEWS * schedule.skew() < schedule.cut(period),
            count if count >= surely_one_good(cx) => true,
            count => cx.now.wall < self.countdown.after_steps(cx, period, count),
        }
    }

    /// Whether some have left the open round, and only the new committee is likely to finish it.
    ///
    /// They may be the liars, who must not be able to end a round that six honest members would finish. So we
    /// follow only once the round has shown that it has no such six: their votes would have come by now, or
    /// their requests for the next view, or they would have decided.
    fn is_abandoned(&self, cx: &Context, period: Period, standing: &Standing) -> bool {
        let (skew, view) = (cx.network().schedule().skew(), cx.timing.view);
        let gone = Vec::from_iter(self.consents.releasers(period));
        let left = (standing.voters.iter()).filter(|seat| !gone.contains(seat));
        let patience = match left.count() < cx.committee.quorum() {
            true => skew + view,
            false => VIEWS_IN_A_ROUND * view,
        };
        let is_overdue = cx.now.wall >= self.countdown.late_opening(cx, period) + patience;
        !gone.is_empty() && (is_overdue || standing.stalled >= skew + 2 * view)
    }
}

/// So many members include one of any quorum.
pub(super) fn surely_one_good(cx: &Context) -> usize {
    cx.committee.members().len() - cx.committee.quorum() + 1
}
