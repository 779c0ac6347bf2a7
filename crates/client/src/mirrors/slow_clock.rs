//! A clock that may be slow, at mirrors.
//!
//! A cache gives the list that is current, but a mirror gives whichever is asked for. Its `Date` may be as wrong as
//! the machine's clock, so signed lists decide between them: **once a list has proved the clock slow, the `Date`
//! takes its place, up to that list's top**. Until then a late `Date` or index only makes the client look for that list.

use std::time::Duration;

use lanternway_download::pace::Try;
use lanternway_download::{Offence, Outcome, Report, Watches};
use lanternway_format::Period;

use super::race::Haul;
use crate::{Client, Mirror, Via};
use crate::{doubts::words, progress::joined};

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
        self.go_by_dates(&haul.report);
        (haul.via, haul.report)
    }

    /// Whether to look for a later list than the one `held`, though that is the one that the clock asked for.
    fn may_lack_later(&self, held: Period, haul: &Haul) -> bool {
        let judge = self.judge();
        let latest = judge.possible_times(&words(&haul.report)).pop();
        latest.is_some_and(|it| judge.says_begun(held.next(), it))
            || (haul.newest_named).is_some_and(|it| it > held && judge.proves_slow(it))
            || judge.proves_slow(held) && haul.report.times.is_empty()
    }

    /// Whether somebody has told the time, and each says that this period has begun.
    pub(super) fn all_say_begun(&self, period: Period, report: &Report) -> bool {
        let judge = self.judge();
        (judge.possible_times(&words(report)).first())
            .is_some_and(|it| judge.says_begun(period, *it))
    }

    fn go_by_dates(&self, report: &Report) {
        let (judge, mut lag) = (self.judge(), Duration::ZERO);
        if let Some(&date) = judge.possible_times(&words(report)).first()
            && let Some(time) = judge.towards(date).filter(|_| judge.is_proven_slow())
        {
            self.0.settings.clock.advance_to(time);
            if date < time + judge.schedule.length {
                lag = date.since(self.now());
            }
        }
        self.held().mirrors.lag = lag;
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
