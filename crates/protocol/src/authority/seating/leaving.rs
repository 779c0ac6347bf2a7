//! From which period a member leaves the old committee. If only some left, neither committee might have
//! a quorum. These rules decide only whether a period is lost, and promise 1 holds whatever they choose.

use lanternway_format::{Period, Seat, Timestamp};

use super::consents::Consents;
use crate::context::Context;

/// How long six honest members may need to decide, with slow clocks and three bad leaders.
const VIEWS_IN_A_ROUND: u32 = 6;

/// How far an authority has come in its rounds.
pub(crate) struct Standing {
    /// The first round that it can't have taken part in.
    pub unused: Period,
    /// The open round, if the journal covers it and shows no commit of ours.
    pub uncommitted: Option<Period>,
    /// Whose votes it has heard of in that round.
    pub voters: Vec<Seat>,
}

/// The earliest period that it will pledge now, for a hand-over that is due in period `due`.
pub(super) fn period_to_pledge(
    cx: &Context,
    consents: &Consents,
    due: Period,
    standing: &Standing,
) -> Period {
    // A decision takes six commits, so we may still leave a round in which we have only voted and
    // prepared.
    let abandoned = (standing.uncommitted)
        .filter(|open| due <= *open && is_abandoned(cx, consents, *open, &standing.voters));
    abandoned.unwrap_or_else(|| first_in_time(cx, consents, due.max(standing.unused)))
}

/// The first period from `earliest` on that every connected honest member will pledge too.
///
/// A liar can show its release to one member at any moment, so no single time limit would do.
/// As in Dolev and Strong's broadcast, each release that we hold gives us one step longer. Ours
/// then makes one more, which gives our peers the step that they need to hear of it. Four
/// releases include one by the six who are connected, and that member told everybody in time.
fn first_in_time(cx: &Context, consents: &Consents, earliest: Period) -> Period {
    let step = cx.network().schedule().skew() + cx.timing.grace;
    let is_in_time = |period: &Period| {
        let steps = surely_one_good(cx).saturating_sub(consents.releasers(*period).count());
        steps == 0 || cx.now.wall + step * (steps as u32) < late_opening(cx, *period)
    };
    // If neither is in time, our clock is wrong or the second's cut is near.
    let first = [earliest, earliest.next()].into_iter().find(is_in_time);
    first.unwrap_or(earliest.next().next())
}

/// Whether so many have left the open round that only the new committee is likely to finish it.
///
/// Four releases leave the old committee without a quorum. Fewer may be the liars', who must not be able
/// to end a round that six honest members would finish. So we follow those only once the round has shown that
/// it has no such six: their votes would have come by now, or they would have decided.
fn is_abandoned(cx: &Context, consents: &Consents, period: Period, voters: &[Seat]) -> bool {
    let gone = Vec::from_iter(consents.releasers(period));
    let left = voters.iter().filter(|seat| !gone.contains(seat)).count();
    let patience = match left < cx.committee.quorum() {
        true => cx.network().schedule().skew() + cx.timing.view,
        false => VIEWS_IN_A_ROUND * cx.timing.view,
    };
    gone.len() >= surely_one_good(cx)
        || !gone.is_empty() && cx.now.wall >= late_opening(cx, period) + patience
}

/// So many members include one of any quorum.
fn surely_one_good(cx: &Context) -> usize {
    cx.committee.members().len() - cx.committee.quorum() + 1
}

/// When the old committee votes in a period for which a hand-over is due and has not started.
pub(super) fn late_opening(cx: &Context, period: Period) -> Timestamp {
    let schedule = cx.network().schedule();
    schedule.cut(period) + 2 * schedule.skew()
}
