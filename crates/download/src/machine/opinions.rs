//! Asking more sources what they have while an update is on its way, since it may be slow or false.

use lanternway_net::wire::SMALL_BYTES;

use super::fetch::{Carrier, NEVER, Outlook, Stage};
use super::offer::Offer;
use super::questions::Questions;
use super::session::{MARGIN, SLOW, Session, VERY_SLOW};

/// Asks the sources that could beat `leader`, for which `outlook` holds.
pub(super) fn ask(
    questions: &mut Questions,
    leader: &Offer,
    outlook: Outlook,
    session: &mut Session,
) {
    let is_link_full = leader.is_link_full(session);
    // In its last moments a slow link no longer counts as full, but nothing has failed.
    let is_nearly_done = session.now < session.inflow.busy_until
        && outlook.stage == Stage::Slow
        && outlook.finish <= session.now + 2 * session.patience();
    if is_nearly_done || is_link_full && !leader.is_measured(session) {
        return;
    }
    // The promises of holders that have failed before count for nothing, until bytes come.
    let is_flowing = outlook.stage == Stage::Flowing || is_link_full && leader.flow.is_some();
    let is_doubtful =
        !is_flowing && (leader.rests_on_failures() || leader.is_passed_around(session));
    let left = if is_doubtful {
        NEVER
    } else {
        outlook.finish - session.now
    };
    let is_failing = is_doubtful || outlook.is_late() && !is_link_full;
    let is_moving = match is_link_full {
        true => left < VERY_SLOW * 3 / 2,
        false => !is_failing || session.now < leader.progressed + SLOW / 3,
    };
    // If another source lacks the list, this one may lack it too, and claim a queue only to keep us waiting.
    let is_believed = is_moving && session.roster.denials() == 0;
    let carrier = leader
        .fetches
        .first()
        .map_or(Carrier::Stream, |it| it.carrier);
    let elsewhere = 2 * session.round_trip() + carrier.time_for(leader.left_bytes(), session);
    loop {
        let is_guard = session.roster.has_unasked_guard();
        // Witnesses are few, so they aren't asked to save a moment unless there is no other help.
        let is_long = leader.left_bytes() > SMALL_BYTES as u64;
        let is_eager = !is_link_full && (is_guard && is_long || leader.lacks_hints() || is_failing);
        let is_beaten = left
            > if is_eager {
                elsewhere + MARGIN / 2
            } else {
                SLOW
            };
        // Another guard probably has a delta in place of this snapshot.
        let is_beaten = is_beaten || is_guard && leader.lacks_hints() && session.job.base.is_some();
        // The guards' queues are compared all at once, and other sources are asked one at a time.
        let is_turn = questions.asked_in_time(session) == 0 || is_guard && !outlook.is_late();
        // If its guards agree and its own link is full, no witness could help a running client.
        let guards = leader
            .useful_vouchers()
            .filter(|it| session.roster[*it].is_guard);
        let is_served = is_link_full && guards.count() > 1;
        let is_enough = is_believed
            && !is_guard
            && (is_served || session.roster.has_heard_enough(leader.useful_vouchers()));
        if is_beaten && questions.join_within(left.saturating_sub(elsewhere) / 2, session) {
            continue;
        }
        if !is_beaten
            || !is_turn
            || is_enough
            // The line that a refusal tells of is that for short replies.
            || !is_long && questions.rests_on_stream(session)
            || !session.affords(1)
        {
            return;
        }
        let (held, now) = (session.report.held, session.now);
        let Some(source) = session.roster.next_opinion(held, is_believed, now) else {
            return;
        };
        session.budget.spend(1);
        let by_datagram = questions.ask(source, session);
        // If its queue is the shortest, the request for the body then needn't wait for a handshake.
        if is_guard && by_datagram && carrier == Carrier::Stream && !is_failing {
            session.prepare(source);
        }
    }
}
