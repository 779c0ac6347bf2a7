//! A clock that may be slow, at mirrors.
//!
//! A cache gives the list that is current, but a mirror gives whichever is asked for. Its `Date` may be as wrong as
//! the machine's clock, so signed lists decide between them: **once a list has proved the clock slow, the `Date`
//! takes its place, up to that list's top**. Until then a late `Date` or index only makes the client look for that list.

use std::time::Duration;

use lanternway_download::pace::Try;
use lanternway_download::{Offence, Outcome, Report, ServerTime, Watches};
use lanternway_format::{Period, Timestamp};

use super::race::Haul;
use crate::clock::{DATE_TOLERANCE, brought_forward};
use crate::refresh::joined;
use crate::{Client, Mirror, Via};

/// An honest mirror needs no more in one download: for a list that is refused as too far ahead of the clock, for the
/// list in use, and for the next. One that gives old lists one by one then makes way for the others.
const MAX_VISITS: usize = 3;

impl Client {
    pub(crate) async fn download_from_any(
        &self,
        mut attempt: Try,
        watches: Option<&Watches>,
    ) -> (Via, Report) {
        let mut haul = self.download_once(attempt, watches, None).await;
        if haul.visited.is_empty() {
            self.held().mirrors.lag = Duration::ZERO;
            return (haul.via, haul.report);
        }
        while let Some(held) = haul.report.held
            && held >= attempt.wanted
            && self.may_lack_later(held, &haul)
        {
            (attempt.wanted, attempt.time_to_top) = (held.next(), None);
            let spent = haul.spent();
            let later = self.download_once(attempt, None, Some(&spent)).await;
            let is_last = later.visited.iter().all(|it| spent.contains(it));
            haul.add_further(later);
            if is_last {
                break;
            }
        }
        self.go_by_dates(&haul.report.times);
        (haul.via, haul.report)
    }

    /// Whether to look for a later list than the one `held`, though that is the one that the clock asked for.
    fn may_lack_later(&self, held: Period, haul: &Haul) -> bool {
        let is_over = self
            .possible_times(&haul.report.times)
            .any(|it| self.says_begun(held.next(), it));
        let is_named = (haul.newest_named).is_some_and(|it| it > held && self.proves_slow(it));
        is_over || is_named || self.proves_slow(held) && haul.report.times.is_empty()
    }

    /// Whether this period has begun by a `date` that is later than the machine's.
    fn says_begun(&self, period: Period, date: Timestamp) -> bool {
        date > self.0.settings.clock.machine_time() + DATE_TOLERANCE
            && date >= self.schedule().valid_after(period)
    }

    /// Whether somebody has told the time, and each says so.
    pub(super) fn all_say_begun(&self, period: Period, said: &[ServerTime]) -> bool {
        (self.possible_times(said).min()).is_some_and(|it| self.says_begun(period, it))
    }

    /// The time goes no further than the newest list's top, so no `Date` can take a list away.
    fn go_by_dates(&self, said: &[ServerTime]) {
        let (schedule, newest) = (self.schedule(), self.held().lists.newest_period());
        let mut lag = Duration::ZERO;
        if let Some(newest) = newest.filter(|it| self.proves_slow(*it))
            && let Some(date) = self.possible_times(said).min()
        {
            (self.0.settings.clock).advance_to(date.min(schedule.valid_after(newest)));
            if date < schedule.valid_until(newest) {
                lag = date.since(self.now());
            }
        }
        self.held().mirrors.lag = lag;
    }

    /// Whether a list of this period can't exist by the machine's clock, even if that and its signers' are a skew off.
    fn proves_slow(&self, period: Period) -> bool {
        let schedule = self.schedule();
        self.0.settings.clock.machine_time() + schedule.skew() * 2 < schedule.cut(period)
    }

    /// Those that no list rules out.
    fn possible_times(&self, said: &[ServerTime]) -> impl Iterator<Item = Timestamp> {
        let clock = &self.0.settings.clock;
        (said.iter().filter(|it| !clock.is_disputed_by(it))).map(brought_forward)
    }
}

impl Haul {
    fn spent(&self) -> Vec<Mirror> {
        let visits = |mirror| self.visited.iter().filter(|it| *it == mirror).count();
        let spent = self.visited.iter().filter(|it| visits(*it) >= MAX_VISITS);
        spent.cloned().collect()
    }

    /// The list that was first asked for is held, and nobody is at fault for having or lacking a later one.
    fn add_further(&mut self, mut later: Self) {
        let mut earlier = std::mem::take(&mut self.report);
        let times = &mut later.report.times;
        (earlier.times).retain(|old| times.iter().all(|it| it.server != old.server));
        times.append(&mut earlier.times);
        later.report.corroborated |= earlier.corroborated && later.via == Via::Unchanged;
        let report = &mut self.report;
        *report = joined(earlier, later.report);
        report.outcome = Outcome::Current;
        report.faults.retain(|it| match it.offence {
            Offence::Premature(period) => Some(period) > report.held,
            Offence::Stale { newest } => newest < report.held,
            _ => true,
        });
        self.via = self.via.max(later.via);
        self.newest_named = self.newest_named.max(later.newest_named);
        self.visited.append(&mut later.visited);
    }
}
