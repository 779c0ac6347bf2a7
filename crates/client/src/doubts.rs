//! Acting on the [`Judge`]'s verdicts: whom a doubt sends the client to, how often, and what it then gives up.
//!
//! The witnesses are asked first. That spares the authorities in the usual case, which is a slow machine.

mod expiry;
mod inquiry;
mod testimony;

use std::time::Duration;

use lanternway_download::{Offence, Outcome, Report};
use lanternway_format::{LeanDocument, Period, Timestamp};
use lanternway_net::time::{Instant, instant_of};

use crate::{
    Client, Via, WrongClock,
    time::{DATE_TOLERANCE, Judge, Moment, Settlement},
};
pub(crate) use inquiry::{LAST_PERIOD, Nothing, words};
use inquiry::{RETRY_INTERVAL, sealed_times};

impl Client {
    /// It reads the clock anew, since any wait may outlast an outage or a sleep.
    pub(crate) fn judge(&self) -> Judge {
        let (lists, clock) = (&self.held().lists, &self.0.settings.clock);
        Judge {
            schedule: *self.schedule(),
            liars: self.network().founders().liars(),
            machine: clock.machine_time(),
            proven: clock.proven(),
            current: lists.current_period(),
            newest: lists.newest_period(),
        }
    }

    /// Whether a list is at odds with the machine's clock, and the witnesses may be asked about that.
    pub(crate) fn doubts_time(&self) -> bool {
        self.judge().is_at_odds() && self.may_poll()
    }

    /// Asks them, if so.
    pub(crate) async fn reconsider_time(&self) {
        let _downloading = self.0.downloading.lock().await;
        if self.doubts_time() {
            self.hear_witnesses(|judge| Some(judge.shown())).await;
        }
    }

    /// Holds or refuses the documents that a download set aside. Returns how the newest one held came.
    pub(crate) async fn settle_premature(
        &self,
        mut documents: Vec<(LeanDocument, Via)>,
        wanted: Period,
        report: &mut Report,
    ) -> Option<Via> {
        documents.sort_by_key(|(document, _)| document.period());
        let latest = documents.last()?.0.period();
        if self.judge().is_far_ahead(latest, wanted) {
            let (poll, judge) = (self.ask_the_time(&self.caches(None)).await, self.judge());
            let settled = (self.settle_if_contested(&poll, judge.earliest_signing(latest))).await;
            let (judge, words) = (self.judge(), words(&poll));
            let is_needless = report.outcome == Outcome::Current;
            let is_refused = |period| {
                judge.is_far_ahead(period, wanted)
                    && judge.refuses(period, settled, &words, is_needless)
            };
            documents.retain(|(document, _)| !is_refused(document.period()));
        }
        let via = documents.last().map(|(_, via)| *via);
        for (document, _) in documents {
            let period = document.period();
            // A server that gave this list early is at fault only if another had the list that was wanted.
            report.faults.retain(|fault| {
                report.outcome == Outcome::Current
                    || !matches!(fault.offence, Offence::Premature(given) if given == period)
            });
            report.held = report.held.max(Some(period));
            self.adopt(document);
        }
        if report.held >= Some(wanted) {
            (report.outcome, report.corroborated) = (Outcome::Current, true);
        }
        via
    }

    /// Weighs the times that came with a download, which `began` then and heard of lists up to `newest`.
    /// Returns what is wrong with the machine's clock, and whether the authorities' clocks were the measure.
    pub(crate) async fn weigh_times(
        &self,
        report: &Report,
        began: Moment,
        newest: Option<Period>,
    ) -> (Option<WrongClock>, bool) {
        self.held().doubts.asked_at = Some(began);
        // Neither the path nor a single server may have a list taken for one of the far future.
        if let Some(time) = sealed_times(report).get((report.times.len() / 2).max(1)) {
            self.held().doubts.latest_told = Some(*time);
        }
        self.hear_denials_of_expiry(report).await;
        self.hear_of_expiry(report).await;
        let settled = self.hear_of_last_expiry(report).await;
        let settled = self.hear_dispute(report).await.or(settled);
        let settled = settled.or_else(|| self.settled_time(report));
        let is_answered = report.way.is_some() || report.stale_answers() > 0;
        let was_answered = self.held().doubts.was_answered.max(Some(is_answered));
        self.held().doubts.was_answered = was_answered;
        let heard = report.times.iter().map(|it| instant_of(it.heard)).max();
        let unheard = (heard.unwrap_or(began.instant)).saturating_duration_since(began.instant)
            + self.0.settings.clock.slept_since(began);
        let judge = self.judge();
        // The path can replay an old introduction, so it counts only if no server has told the time.
        let introduced_in = report.introduced_in.filter(|_| report.times.is_empty());
        let wrong = (judge.diagnose(settled, &words(report), unheard, newest))
            .or_else(|| judge.differs_from(introduced_in?));
        (wrong, settled.is_some())
    }

    /// Moves the time on, if by the servers' times the list in use expires before the switch to the next.
    async fn hear_of_expiry(&self, report: &Report) {
        let judge = self.judge();
        let times = judge.times_of_expiry(&words(report));
        let Some(earliest) = times.iter().min().copied() else {
            return;
        };
        // A question through the user's own server would show the path a slow clock, and is needed only to go back.
        let settled = match self.0.settings.only {
            Some(_) => None,
            None => self.settle_time(report).await,
        };
        let is_borne_out = judge.is_proven_slow() && times.len() > report.times.len() / 2;
        let time = settled.or(is_borne_out.then_some(earliest));
        if let Some(time) = time.and_then(|it| judge.towards(it)) {
            self.0.settings.clock.advance_to(time);
        }
    }

    /// Follows up a download's servers that are at odds with the list. That waits until a list is overdue, so
    /// that no cache can make one late by it. Returns the time, if that was settled.
    async fn hear_dispute(&self, report: &Report) -> Option<Timestamp> {
        let (settings, judge) = (&self.0.settings, self.judge());
        if settings.only.is_some() {
            // Those servers take the witnesses' place, and have told their times with the download.
            let doubted = judge.is_at_odds().then(|| judge.shown() - DATE_TOLERANCE)?;
            return self.settle_if_contested(report, doubted).await;
        }
        let doubted = |judge: Judge| {
            Some(judge.doubt_if_overdue(report.held?, settings.checks_clock)? - DATE_TOLERANCE)
        };
        (self.may_poll() && judge.is_contested(&words(report), doubted(judge)?)).then_some(())?;
        self.hear_witnesses(doubted).await
    }

    /// A client that talks only to its user's servers has no witnesses. A question would just show them its doubt.
    fn may_poll(&self) -> bool {
        let is_due = (self.held().doubts.next_poll).is_none_or(|time| time <= Instant::now());
        is_due && self.0.settings.only.is_none()
    }

    /// The time that is `doubted` may run on while they are asked.
    async fn hear_witnesses(
        &self,
        doubted: impl FnOnce(Judge) -> Option<Timestamp>,
    ) -> Option<Timestamp> {
        let (poll, before) = (self.ask_the_time(&self.caches(None)).await, self.judge());
        let heard = words(&poll);
        if !heard.is_empty() && !heard.iter().any(|it| before.says_expiring(it.time)) {
            let (moment, doubts) = (self.0.settings.clock.moment(), &mut self.held().doubts);
            (doubts.was_answered, doubts.asked_at) = (Some(true), Some(moment));
        }
        let settled = match doubted(before) {
            Some(doubted) => self.settle_if_contested(&poll, doubted).await,
            None => None,
        };
        let (after, period) = (self.judge(), self.schedule().length);
        let interval = match poll.times.len() {
            // Only another list can raise this doubt again, and it may be as early.
            _ if after.shown() < before.shown() && !after.is_at_odds() => Duration::ZERO,
            0 => period.min(RETRY_INTERVAL),
            _ => period,
        };
        self.held().doubts.next_poll = Some(Instant::now() + interval);
        settled
    }

    async fn settle_if_contested(&self, poll: &Report, doubted: Timestamp) -> Option<Timestamp> {
        (self.judge().is_contested(&words(poll), doubted)).then_some(())?;
        self.settle_time(poll).await
    }

    /// Asks the authorities, and goes back to their time if it is earlier than the lists show.
    async fn settle_time(&self, poll: &Report) -> Option<Timestamp> {
        let recent = self.recent_settlement();
        if recent.is_some_and(|it| !it.may_repeat) {
            return self.settled_time(poll);
        }
        let time = self.ask_authorities().await;
        let went_back = time.is_some_and(|time| self.go_back_to(time));
        self.held().doubts.settlement = Some(Settlement {
            at: Instant::now(),
            time,
            may_repeat: went_back && recent.is_none(),
        });
        if went_back {
            // The next save reports any failure.
            let _ = self.save().await;
        }
        time
    }

    /// The time by what the authorities said within the last period.
    fn settled_time(&self, poll: &Report) -> Option<Timestamp> {
        let Settlement { at, time, .. } = self.recent_settlement()?;
        Some(time? + at.elapsed()).filter(|time| self.judge().confirms(&words(poll), *time))
    }

    fn recent_settlement(&self) -> Option<Settlement> {
        (self.held().doubts.settlement).filter(|it| it.at.elapsed() < self.schedule().length)
    }

    /// Returns whether anything was given up.
    fn go_back_to(&self, time: Timestamp) -> bool {
        let (retreat, clock) = (self.judge().retreat_to(time), &self.0.settings.clock);
        if (clock.expired()).is_some_and(|it| time <= self.schedule().usable_until(it)) {
            clock.forget_expiry();
        }
        if let Some(proven) = retreat.proven {
            tracing::warn!("the servers say that a list was signed early, so it proves no time");
            clock.limit_proven_time(proven);
        }
        if let Some(last) = retreat.last_list {
            tracing::warn!("giving up a list of the far future");
            self.forsake_after(last);
        }
        retreat.proven.is_some() || retreat.last_list.is_some()
    }
}
