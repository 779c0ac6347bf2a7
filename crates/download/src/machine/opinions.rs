//! Asking more sources what they have while an update is on its way, since it may be slow or false.

use std::time::Duration;

use lanternway_net::wire::{MAX_PROMISE, SMALL_BYTES};

use super::doubts;
use super::inflow::THIN_BYTES_PER_S;
use super::lane::Lane;
use super::offer::{Offer, STARVED_BYTES_PER_S};
use super::outlook::{Outlook, Stage};
use super::questions::Questions;
use super::session::{SLOW, Session, VERY_SLOW};

/// How long streams may starve before more servers see the client. Liars can have as much by a promise.
const STARVED_TERM: Duration = MAX_PROMISE;

/// Asks the sources that could beat `leader`, for which `outlook` holds.
pub(super) fn ask(
    questions: &mut Questions,
    leader: &Offer,
    outlook: Outlook,
    session: &mut Session,
) {
    let Outlook { left, stage } = outlook;
    let waited = session.now - leader.started.unwrap_or(session.now);
    // A thin link that loses packets makes sources late, and lets several bring more than one. That mustn't show the
    // client to more servers, so there the update is judged by all that has come.
    let is_lossy = session.inflow.bytes_per_s() < THIN_BYTES_PER_S
        && session.now < session.inflow.busy_until + SLOW / 2
        && leader.room.was_late
        && waited > SLOW / 3
        && leader.left_at_mean(waited) < VERY_SLOW * 3 / 2;
    let is_link_full = is_lossy || leader.is_link_full(session);
    let (left, stage) = match is_lossy {
        true => (leader.left_at_mean(waited), Stage::Slow),
        false => (left, stage),
    };
    // In its last moments a slow link no longer counts as full, but nothing has failed.
    let is_nearly_done = session.now < session.inflow.busy_until
        && stage == Stage::Slow
        && left <= 2 * session.patience();
    if is_nearly_done
        || is_link_full && leader.is_resumed && leader.describers.len() > 1 && left < 2 * VERY_SLOW
        || is_link_full && !leader.is_measured(session)
    {
        return;
    }
    let (elsewhere, is_long) = (
        leader.elsewhere(session),
        leader.left_bytes() > SMALL_BYTES as u64,
    );
    let is_failing = stage == Stage::Stalled
        || stage == Stage::Slow && !is_link_full && !leader.has_lines(session);
    // Slow sources of a long update add up. Liars could each trickle a short one of their own, one after another.
    let is_trickled = is_failing && leader.bytes_of(u64::MAX) <= SMALL_BYTES as u64;
    // Liars could otherwise take turns to make short promises.
    let is_slow = left > SLOW || stage == Stage::Promised && waited > 2 * SLOW;
    let could_gain = left > elsewhere || stage == Stage::Stalled;
    // Starved streams explain a slow update, unless its length does. Beside a line no link is seen to be thin.
    let is_starved = (leader.room.was_thin || leader.has_lines(session))
        && leader.looks_starved(session)
        && leader.left_bytes() as f64 <= STARVED_BYTES_PER_S * STARVED_TERM.as_secs_f64();
    // In a rush honest caches break their promises, and more witnesses would only be as slow.
    let is_excused = match () {
        // The mean rate of an update that is nearly done stays good long after its last byte.
        () if is_starved => {
            let is_coming = session.now < session.inflow.busy_until + session.silence_limit();
            waited < STARVED_TERM || is_coming && leader.left_at_mean(waited) < STARVED_TERM
        }
        () if leader.has_lines(session) => waited < VERY_SLOW,
        // Slow sources pause, and at the last blocks all may do so at once. That is no reason for a thirteenth server.
        () if waited >= SLOW && session.roster.is_full() => {
            waited.saturating_add(leader.left_at_mean(waited)) < VERY_SLOW * 3 / 2
        }
        () => waited < SLOW,
    };
    // After that, a new promise makes up for no broken one.
    let has_broken = (leader.lanes.iter()).any(|it| it.has_answered() && it.is_late(session));
    let is_moving = is_excused
        || match stage {
            Stage::Promised => !has_broken || leader.lanes.iter().any(|it| it.has_turn(session)),
            Stage::Stalled => false,
            _ => left < VERY_SLOW * 3 / 2 && !is_trickled,
        };
    // If another source lacks the list, this one may lack it too, and claim a line only to keep us waiting.
    let is_believed = is_moving && session.roster.denials() == 0;
    // Only those that keep their times can show that the client's own link is slow, or that every line is long.
    let is_useful = |it: &&Lane| {
        it.vouches && it.rest.is_none() && (!it.is_late(session) || is_link_full && it.has_sent())
    };
    let useful = Vec::from_iter(leader.lanes.iter().filter(is_useful).map(|it| it.source));
    loop {
        let is_guard = session.roster.has_unasked_guard();
        // Witnesses are few, so they aren't asked to save a moment unless there is no other help.
        let is_eager =
            !is_link_full && (is_guard && is_long || leader.lacks_hints(session) || is_failing);
        // Another guard probably has a delta in place of this snapshot.
        let is_beaten = could_gain && (is_eager || is_slow)
            || is_guard && leader.lacks_hints(session) && session.job.base.is_some();
        if !is_beaten {
            return;
        }
        if questions.join_within(left.saturating_sub(elsewhere) / 2, session) {
            continue;
        }
        // The guards' lines are all joined at once, and other sources are asked one at a time.
        let is_turn = questions.asked_in_time(session) == 0 || is_guard && !outlook.is_late();
        // If its guards agree and its own link is full, no witness could help a running client.
        let guards = useful.iter().filter(|it| session.roster[**it].is_guard);
        let is_served = is_link_full
            && guards.count() > 1
            && left < VERY_SLOW * 3 / 2
            && !doubts::is_surprising(leader, session);
        let is_enough = is_believed
            && !is_guard
            && (is_served || session.roster.has_heard_enough(useful.iter().copied()));
        if !is_turn
            || is_enough
            // The line that a refusal tells of is that for short replies.
            || !is_long && questions.rests_on_stream(session)
            || !is_long && !session.is_past(session.roster.asks_from())
            || !session.affords(1)
        {
            return;
        }
        let (held, now) = (session.report.held, session.now);
        let Some(source) = session.roster.next_opinion(held, is_believed, now) else {
            return;
        };
        session.budget.spend(1);
        questions.ask(source, session);
    }
}
