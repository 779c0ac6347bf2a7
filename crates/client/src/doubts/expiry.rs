//! Whether a list has expired, when the clock says that it hasn't.
//!
//! A machine may boot with the time of its last run, and a list is then all that the clock asks for. So a client asks
//! once as it starts, and follows up any word that its list is expiring. An expiry that it has seen outlasts the clock
//! and the process, until servers deny it.

use std::time::Duration;

use lanternway_download::Report;
use lanternway_format::{Period, Timestamp};
use lanternway_net::time::Instant;

use super::inquiry::{RETRY_INTERVAL, sealed_times, words};
use crate::Client;

impl Client {
    /// When the list of this period expires. That is at the start of time if it is void or none, or was seen to have expired.
    #[doc(hidden)]
    pub fn expiry_of(&self, period: Period) -> Timestamp {
        self.held_as_it_is().is_asked = true;
        let is_void = self.held().trust.is_void(period) || period == Period(0);
        match is_void || Some(period) <= self.0.settings.clock.expired() {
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

    /// The period of a list that is held, and was seen to have expired, though it hasn't by the clock.
    pub(crate) fn disputed_expiry(&self) -> Option<Period> {
        let oldest = self.held().lists.oldest_period()?;
        (self.0.settings.clock.expired())
            .filter(|it| oldest <= *it && self.now() <= self.schedule().usable_until(*it))
    }

    /// Takes such a list back into use, if the servers of a download agree with the clock.
    pub(super) fn hear_denials_of_expiry(&self, report: &Report) {
        let Some(period) = self.disputed_expiry() else {
            return;
        };
        // Those that the user has named may have no keys, and there is nobody else to ask.
        let times = match self.0.settings.only {
            Some(_) => Vec::from_iter(words(report).iter().map(|it| it.time)),
            None => sealed_times(report),
        };
        let expiry = self.schedule().usable_until(period);
        let deniers = times.iter().filter(|it| **it < expiry).count();
        if deniers > report.times.len() / 2 && self.is_agreed(deniers) {
            self.0.settings.clock.forget_expiry();
        }
    }

    /// Follows up a word that the newest list is expiring. Returns the time, if that was settled.
    pub(super) async fn hear_of_last_expiry(&self, report: &Report) -> Option<Timestamp> {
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
        // Without the authorities the time stays. Enough others can still end this list's use, and no later one's.
        let (expiry, times) = (judge.schedule.usable_until(newest), sealed_times(poll));
        let later = times.iter().filter(|it| **it > expiry).count();
        if judge.are_enough(later, poll.times.len()) {
            clock.note_expiry(Some(newest));
        }
        let left = (times.get(times.len() / 2)).map(|it| expiry.since(*it));
        let interval = left.unwrap_or_default().max(RETRY_INTERVAL).min(period);
        self.held().doubts.next_expiry_poll = Some(Instant::now() + interval);
        None
    }
}
