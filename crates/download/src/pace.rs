//! When a running client asks for a document. It has no clock, so that load generators share it.
//!
//! A `fraction`, drawn evenly from 0 to 1, spreads clients over time.

use std::time::Duration;

use lanternway_format::{Period, Schedule, Timestamp};
use lanternway_net::Backoff;

use crate::{Caches, Offence, Policy, Report, Witnesses};

const MIN_PAUSE: Duration = Duration::from_millis(50);
const MAX_FIRST_BACKOFF: Duration = Duration::from_secs(2);
const MAX_BACKOFF_WITHOUT_A_LIST: Duration = Duration::from_secs(60);
/// Until a late list has reached every client there are two lists in use, so polls stay this close.
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(90);
/// Before the top there is time for only two tries, and all the witnesses must be heard by then.
const WITNESSES_BEFORE_THE_TOP: usize = 4;
const WITNESSES_AT_A_TIME: usize = 2;
const MAX_WITNESS_INTERVAL: Duration = Duration::from_secs(4);

/// When to ask for `period` ahead of its start: from 20 s to 4 s before, with 60 s periods.
///
/// The window opens once a healthy round has reached the caches, and leaves time for a retry.
pub fn fetch_ahead_at(schedule: &Schedule, period: Period, fraction: f64) -> Timestamp {
    let opens = schedule.cut(period) + schedule.length / 12;
    between(opens, window_closes(schedule, period), fraction)
}

/// The latest time for the next try, once the list of `period` has expired. A pause that began while
/// it was usable may be far longer than a client without a list should wait.
pub fn retry_after_expiry(schedule: &Schedule, period: Period, fraction: f64) -> Timestamp {
    let expiry = schedule.usable_until(period);
    let most = (schedule.length / 2).min(MAX_BACKOFF_WITHOUT_A_LIST);
    between(expiry + MIN_PAUSE.min(most), expiry + most, fraction)
}

/// The pace of one client's tries for a document that it hasn't got. Make a new one once it has.
#[derive(Clone, Debug, Default)]
pub struct Retries {
    /// Downloads in a row in which no server said anything of the list.
    unanswered: u32,
    /// When the witnesses were first asked, and how many have been since.
    check: Option<(Timestamp, usize)>,
    /// Whether they have been asked at all, also in a check that has lapsed.
    has_checked: bool,
    /// If they were scarce at the last try: how many may be asked at once, and how often one more.
    turns: Option<(usize, Duration)>,
    /// Whether that try left no usable list. Its users have no paths, so it waits for no turn.
    lacks_list: bool,
}

/// One download to make.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Try {
    /// The period to ask for.
    pub wanted: Period,
    /// Whom to ask besides the guards.
    pub witnesses: Witnesses,
    /// How soon that period starts, unless it has.
    pub time_to_top: Option<Duration>,
}

/// What a download that ended without the wanted list found out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Miss {
    /// No server said anything of the list.
    Unanswered,
    /// Nor did any, but one turned the client away, or had a line.
    Busy,
    /// A cache said that there is none.
    Denied,
    /// A cache said so, and all witnesses were asked.
    Witnessed,
    /// It brought an older list that may now be named. A cache whose clock is just short of the
    /// top gives the wanted one only to a client that holds that.
    Advanced,
}

impl Miss {
    /// Reads it from the download's report.
    pub fn of(report: &Report) -> Self {
        let was_busy = (report.faults.iter()).any(|it| matches!(it.offence, Offence::Busy));
        match report.stale_answers() {
            0 if was_busy => Self::Busy,
            0 => Self::Unanswered,
            _ if report.corroborated && report.source.is_some() => Self::Advanced,
            _ if report.asked_all_witnesses => Self::Witnessed,
            _ => Self::Denied,
        }
    }
}

impl Retries {
    /// What to ask for now.
    ///
    /// A list that isn't due yet is likely to be missing everywhere. About one that is due, the
    /// witnesses are asked a few at a time, and each once a period, or an outage would swamp them.
    pub fn next_try(
        &mut self,
        schedule: &Schedule,
        caches: &Caches,
        newest: Option<Period>,
        now: Timestamp,
    ) -> Try {
        let wanted = schedule
            .period_at(now)
            .max(newest.map_or(Period(0), Period::next));
        let is_due = now >= schedule.deadline(wanted) || wanted <= schedule.period_at(now);
        let time_to_top = time_to_top(schedule, wanted, now);
        let scarce = scarce_witnesses(caches, time_to_top).filter(|_| !self.lacks_list);
        // Whatever number of caches is listed, some witness is asked in each period.
        self.turns = scarce.map(|at_once| (at_once, caches.witnesses_turn().min(schedule.length)));
        let (_, turn) = self.turns.unwrap_or_default();
        // A check that is dated in the future was made under a wrong clock, and doesn't count.
        let lasts = schedule.length.max(turn * Witnesses::ALL.count as u32);
        self.check
            .take_if(|(began, _)| !(*began..*began + lasts).contains(&now));
        let (began, skip) = self.check.unwrap_or((now, 0));
        let room = scarce.map_or(usize::MAX, |at_once| {
            let turns = now.since(began).div_duration_f64(turn) as usize;
            at_once.min((at_once + turns).saturating_sub(skip))
        });
        let step = if now < schedule.valid_after(wanted) {
            WITNESSES_BEFORE_THE_TOP
        } else {
            WITNESSES_AT_A_TIME
        };
        let count = (step.min(room)).min(Witnesses::ALL.count.saturating_sub(skip));
        Try {
            wanted,
            time_to_top,
            witnesses: match is_due && count > 0 {
                true => Witnesses { skip, count },
                false => Witnesses::NONE,
            },
        }
    }

    /// When to try again, after `last` has missed.
    pub fn handle_miss(
        &mut self,
        schedule: &Schedule,
        last: Try,
        miss: Miss,
        now: Timestamp,
        has_usable: bool,
        fraction: f64,
    ) -> Timestamp {
        let asked = match miss {
            Miss::Witnessed => Witnesses::ALL.count,
            _ => last.witnesses.skip + last.witnesses.count,
        };
        let is_unanswered = matches!(miss, Miss::Unanswered | Miss::Busy);
        if asked > 0 && !is_unanswered {
            // One who comes after the top has the turns that it has missed. The later it is, the fewer come with it.
            let is_newcomer =
                !std::mem::replace(&mut self.has_checked, true) && self.turns.is_some();
            let start = match is_newcomer {
                true => now.min(schedule.valid_after(last.wanted)),
                false => now,
            };
            let began = self
                .check
                .filter(|_| last.witnesses.skip > 0)
                .map_or(start, |(began, _)| began);
            self.check = Some((began, asked));
        }
        self.lacks_list = !has_usable;
        self.turns.take_if(|_| self.lacks_list);
        if miss == Miss::Advanced {
            return now;
        }
        let deadline = schedule.deadline(last.wanted);
        if has_usable && now < deadline {
            // The document isn't late yet.
            return between(deadline, window_closes(schedule, last.wanted), fraction);
        }
        self.unanswered = if is_unanswered {
            self.unanswered + 1
        } else {
            0
        };
        let poll_interval = poll_interval(schedule);
        // All witnesses must be heard before the top, if that is still ahead. A try that began before the
        // deadline has asked none, however late it ends.
        let soon = time_to_top(schedule, last.wanted, now).map(|time| time / 4);
        let has_more_to_hear = (1..Witnesses::ALL.count).contains(&asked) && self.turns.is_none()
            || soon.is_some() && self.check.is_none();
        let wait = match self.unanswered.checked_sub(1) {
            None if has_more_to_hear => (poll_interval / 2)
                .min(soon.unwrap_or(Duration::MAX))
                .min(MAX_WITNESS_INTERVAL),
            // A poll costs one guard one short reply.
            None if has_usable => poll_interval,
            None => poll_interval.min(MAX_BACKOFF_WITHOUT_A_LIST),
            // The servers are swamped, or this machine is offline.
            Some(doublings) => {
                let first = (schedule.length / 30).clamp(MIN_PAUSE, MAX_FIRST_BACKOFF);
                let most = if has_usable && miss == Miss::Busy {
                    // Those who got a denial poll this often, and would take all the turns.
                    poll_interval
                } else if has_usable {
                    schedule.length / 2
                } else {
                    (schedule.length / 2).min(MAX_BACKOFF_WITHOUT_A_LIST)
                };
                Backoff::new(first.min(most), most)
                    .after(doublings)
                    .current()
            }
        };
        // Polls are spread already, and a run of short pauses would only add requests.
        let spread = if wait == poll_interval { 4 } else { 2 };
        let retry = between(now + wait - wait / spread, now + wait, fraction);
        let turn = self.next_turn(poll_interval).filter(|_| !is_unanswered);
        turn.map_or(retry, |turn| retry.min(turn.max(now) + MIN_PAUSE))
    }

    /// When the next of scarce witnesses may be asked, if one is left, and polls don't come as often anyway.
    fn next_turn(&self, poll_interval: Duration) -> Option<Timestamp> {
        let ((began, asked), (at_once, turn)) = self.check.zip(self.turns)?;
        let turns = (asked + 1).saturating_sub(at_once) as u32;
        (asked < Witnesses::ALL.count && turn < poll_interval).then(|| began + turn * turns)
    }
}

/// How many witnesses each client may ask at once in an outage, if they are too few for the usual number. They must
/// have answered all by the top, or before they count as silent. See `journal/speed/witnesses-take-turns.md`.
pub(crate) fn scarce_witnesses(caches: &Caches, time_to_top: Option<Duration>) -> Option<usize> {
    let time = (time_to_top.unwrap_or_default()).max(Policy::DIRECT.silence_limit);
    let at_once = time.div_duration_f64(caches.witnesses_turn()) as usize;
    (at_once < WITNESSES_BEFORE_THE_TOP).then_some(at_once.max(1))
}

/// How often a late list is asked for.
pub fn poll_interval(schedule: &Schedule) -> Duration {
    (schedule.length / 15).clamp(MIN_PAUSE, MAX_POLL_INTERVAL)
}

fn time_to_top(schedule: &Schedule, period: Period, now: Timestamp) -> Option<Duration> {
    Some(schedule.valid_after(period).since(now)).filter(|time| !time.is_zero())
}

fn window_closes(schedule: &Schedule, period: Period) -> Timestamp {
    schedule.valid_after(period) - schedule.length / 15
}

fn between(earliest: Timestamp, latest: Timestamp, fraction: f64) -> Timestamp {
    earliest + latest.since(earliest).mul_f64(fraction)
}
