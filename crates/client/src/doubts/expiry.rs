//! Whether a list has expired, when the clock says that it hasn't.
//!
//! A machine may boot with the time of its last run, and a list is then all that the clock asks for. So a client asks
//! once as it starts, and follows up any word that its list is expiring. An expiry that it has seen outlasts the clock
//! and the process, until servers deny it.

use std::time::Duration;

use lanternway_download::{Outcome, Report, pace::poll_interval};
use lanternway_format::{Period, Timestamp};
use lanternway_net::time::Instant;

use super::inquiry::{RETRY_INTERVAL, sealed_times, words};
use crate::{Client, time::DATE_TOLERANCE};

impl Client {
    /// When the list of this period expires. That is at the start of time if it is void or none, or was seen to have
    /// expired. So it is for one of the far future that was given up, or whose time most servers deny: another run may have
    /// given it up.
    #[doc(hidden)]
    pub fn expiry_of(&self, period: Period) -> Timestamp {
        self.held_as_it_is().is_asked = true;
        let is_void = self.held().trust.is_void(period) || period == Period(0);
        let (judge, forsaken) = (self.judge(), self.held().latest_forsaken);
        let told = self.held().doubts.latest_told;
        let is_denied = told.is_some_and(|it| it + DATE_TOLERANCE < judge.earliest_signing(period));
        let is_forsaken = judge.newest < Some(period)
            && (Some(period) <= forsaken || is_denied)
            && judge.is_far_ahead(period, Period(0));
        match is_void || is_forsaken || Some(period) <= self.0.settings.clock.expired() {
            true => Timestamp(0),
            false => self.schedule().usable_until(period),
        }
    }

    /// Waits until that has passed.
    #[doc(hidden)]
    pub async fn expired(&self, period: Period) {
        let end = || self.expiry_of(period) + Duration::from_millis(1);
        self.driven(self.sleep_while(|now| Some(end()).filter(|end| now < *end)))
            .await;
    }

    /// Whether only a wrong clock can account for a list of this period.
    #[doc(hidden)]
    pub fn is_far_ahead(&self, period: Period) -> bool {
        self.judge().is_far_ahead(period, Period(0))
    }

    /// The period of a list that is held, and was seen to have expired, though it hasn't by the clock.
    pub(crate) fn disputed_expiry(&self) -> Option<Period> {
        let oldest = self.held().lists.oldest_period()?;
        (self.0.settings.clock.expired())
            .filter(|it| oldest <= *it && self.now() <= self.schedule().usable_until(*it))
    }

    /// Takes such a list back into use, if most sealed times or the authorities agree with the clock.
    ///
    /// To a client that hears neither, a clock that was set right looks like one that was set back and is echoed. So it
    /// waits for the next list.
    pub(super) async fn hear_denials_of_expiry(&self, report: &Report) {
        let Some(period) = self.disputed_expiry() else {
            return;
        };
        let expiry = self.schedule().usable_until(period);
        let is_denied = |said: &Report| {
            let deniers = sealed_times(said).iter().filter(|it| **it < expiry).count();
            deniers > (said.times.len() / 2).max(1)
        };
        // The first source had the next list, so no other was heard.
        let lacks_witnesses = report.outcome == Outcome::Current && self.0.settings.only.is_none();
        let is_lifted = is_denied(report)
            || lacks_witnesses && is_denied(&self.ask_the_time(&self.caches(None)).await)
            // They are asked anew, since an earlier answer has run on by a clock that stands still in a sleep.
            || self.0.settings.only.is_some()
                && words(report).iter().any(|it| it.time < expiry)
                && (self.ask_authorities().await).is_some_and(|it| it < expiry);
        if is_lifted {
            self.0.settings.clock.forget_expiry();
        }
    }

    /// How soon a running client must ask again, whatever its clock says of the next list.
    pub(crate) fn time_to_recheck(&self) -> Option<Duration> {
        let (clock, doubts) = (&self.0.settings.clock, &self.held().doubts);
        // The time that lists have proved stands still in a sleep, and a slow clock can't stand in for it.
        let has_slept = (doubts.asked_at).is_some_and(|it| clock.slept_since(it) > DATE_TOLERANCE);
        if doubts.seeks_later || has_slept && clock.proven() > clock.machine_time() {
            return Some(Duration::ZERO);
        }
        let poll = doubts.next_expiry_poll.filter(|_| doubts.is_expiry_open)?;
        Some(poll.saturating_duration_since(Instant::now()))
    }

    /// If that time has come, it is as if nobody had answered yet.
    pub(crate) fn reopen_if_due(&self) {
        if self.time_to_recheck() == Some(Duration::ZERO) {
            let doubts = &mut self.held().doubts;
            doubts.is_expiry_open &= doubts.seeks_later;
            (doubts.was_answered, doubts.asked_at) = (Some(false), None);
        }
    }

    /// Without the authorities the time stays. Enough others can still end the newest list's use, and no later one's.
    fn end_if_most_say_so(&self, report: &Report) {
        let judge = self.judge();
        let expiry = judge.newest.map(|it| judge.schedule.usable_until(it));
        let later = sealed_times(report)
            .into_iter()
            .filter(|it| Some(*it) > expiry);
        if judge.are_enough(later.count(), report.times.len()) {
            self.0.settings.clock.note_expiry(judge.newest);
        }
    }

    /// Follows up a word that the newest list is expiring. Returns the time, if that was settled.
    pub(super) async fn hear_of_last_expiry(&self, report: &Report) -> Option<Timestamp> {
        if std::mem::take(&mut self.held().doubts.seeks_later) {
            self.end_if_most_say_so(report);
        }
        let (clock, judge) = (&self.0.settings.clock, self.judge());
        let newest = judge.newest.filter(|it| Some(*it) > clock.expired())?;
        let is_due = (self.held().doubts.next_expiry_poll).is_none_or(|it| it <= Instant::now());
        (is_due && words(report).iter().any(|it| judge.says_expiring(it.time))).then_some(())?;
        let poll = match self.0.settings.only {
            // Those servers take the witnesses' place.
            Some(_) => None,
            None => Some(self.ask_the_time(&self.caches(None)).await),
        };
        let (poll, judge) = (poll.as_ref().unwrap_or(report), self.judge());
        let period = judge.schedule.length;
        self.held().doubts.next_expiry_poll = Some(Instant::now() + period);
        let deniers = (words(poll).into_iter()).filter(|it| !judge.says_expiring(it.time));
        if judge.are_enough(deniers.count(), poll.times.len()) {
            return None;
        }
        if let Some(time) = self.settle_time(poll).await {
            if self.judge().says_expiring(time) {
                clock.advance_to(time);
            }
            return Some(time);
        }
        if self.recent_settlement().is_some_and(|it| it.time.is_some()) {
            return None;
        }
        self.end_if_most_say_so(poll);
        let (expiry, times) = (judge.schedule.usable_until(newest), sealed_times(poll));
        // Servers give whole seconds.
        let left =
            (times.get(times.len() / 2)).map(|it| expiry.since(*it) + Duration::from_secs(1));
        let interval = left
            .unwrap_or(RETRY_INTERVAL)
            .max(poll_interval(&judge.schedule));
        let doubts = &mut self.held().doubts;
        doubts.next_expiry_poll = Some(Instant::now() + interval.min(period));
        (doubts.is_expiry_open, doubts.seeks_later) = (true, true);
        None
    }
}
