//! When a running client asks for a document. Pure functions, so that load generators share them.
//!
//! A `luck`, drawn evenly from 0 to 1, spreads clients over time.

use std::time::Duration;

use lanternway_format::{Period, Schedule, Timestamp};

use crate::download::Policy;

const MIN_BACKOFF: Duration = Duration::from_millis(50);
const MAX_FIRST_BACKOFF: Duration = Duration::from_secs(2);
const MAX_BACKOFF_WITHOUT_A_LIST: Duration = Duration::from_secs(60);

/// When to ask for `period` ahead of its start: from 20 s to 4 s before, with 60 s periods.
///
/// The window opens once a healthy round has reached the caches, and leaves time for a retry.
pub fn fetch_ahead_at(schedule: &Schedule, period: Period, luck: f64) -> Timestamp {
    let opens = schedule.cut(period) + schedule.length / 12;
    between(opens, window_closes(schedule, period), luck)
}

/// The period to ask for now, and the policy to ask with, after this many misses in a row.
pub fn next_download(
    schedule: &Schedule,
    newest: Option<Period>,
    now: Timestamp,
    failures: u32,
    policy: &Policy,
) -> (Period, Policy) {
    let wanted = schedule
        .period_at(now)
        .max(newest.map_or(Period(0), Period::next));
    let mut policy = policy.clone();
    // A document that isn't due yet, or that was missing before, is likely to be missing
    // everywhere. Asking round would multiply the load for nothing.
    if now < schedule.deadline(wanted) && wanted > schedule.period_at(now) {
        policy.max_stale_answers = 1;
    } else if failures > 1 {
        policy.max_stale_answers = policy.max_stale_answers.min(3);
    }
    (wanted, policy)
}

/// When to ask again for `wanted`, after this many downloads in a row have missed it.
///
/// The waits double up to half a period, so that an outage brings no storm and ends promptly.
pub fn retry_at(
    schedule: &Schedule,
    wanted: Period,
    now: Timestamp,
    failures: u32,
    has_usable: bool,
    luck: f64,
) -> Timestamp {
    if has_usable && now < schedule.deadline(wanted) {
        // The document isn't late yet.
        return between(
            schedule.deadline(wanted),
            window_closes(schedule, wanted),
            luck,
        );
    }
    let mut longest = schedule.length / 2;
    if !has_usable {
        longest = longest.min(MAX_BACKOFF_WITHOUT_A_LIST);
    }
    let first = (schedule.length / 30).clamp(MIN_BACKOFF, MAX_FIRST_BACKOFF);
    let wait = (first * (1 << failures.saturating_sub(1).min(16))).min(longest);
    between(now + wait / 2, now + wait, luck)
}

fn window_closes(schedule: &Schedule, period: Period) -> Timestamp {
    schedule.valid_after(period) - schedule.length / 15
}

fn between(earliest: Timestamp, latest: Timestamp, luck: f64) -> Timestamp {
    earliest + latest.since(earliest).mul_f64(luck)
}
