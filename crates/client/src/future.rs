//! Doubts about the time. Anything may raise one, and only the authorities [settle](crate::settlement) it.
//!
//! A signed list shows that a time has come, unless fast clocks signed it. If it has, the list must be
//! held, or a cache could pass off an old one as current. If not, it must not be, as it would shut out
//! every true list until its date, and the time that it proves would run on after that.
//!
//! The machine's clock and the servers' may be wrong as well. Where any of them is at odds with a list, the
//! witnesses are asked whether the time has come. That spares the authorities in the usual case, which is
//! a slow machine.

use std::time::Duration;

use lanternway_format::{LeanDocument, Period, Timestamp};
use lanternway_net::time::Instant;

use crate::assembler::MAX_PERIODS_AHEAD;
use crate::clock::{DATE_TOLERANCE, brought_forward, is_short_of};
use crate::{Client, Via};
use lanternway_download::{Offence, Outcome, Report, ServerTime};

/// How soon the witnesses are asked again, if none answered.
const RETRY_INTERVAL: Duration = Duration::from_secs(60);

impl Client {
    /// Whether only a wrong clock can account for a list of this period. The clock is read anew, since
    /// a download may outlast an outage or a sleep.
    pub(crate) fn is_far_ahead(&self, period: Period, wanted: Period) -> bool {
        let present = wanted.max(self.schedule().period_at(self.now()));
        period.0 > present.0 + MAX_PERIODS_AHEAD
    }

    /// Holds or refuses the documents that a download set aside. Returns how the newest one held came.
    pub(crate) async fn settle_premature(
        &self,
        mut documents: Vec<(LeanDocument, Via)>,
        wanted: Period,
        report: &mut Report,
    ) -> Option<Via> {
        let is_far = |document: &LeanDocument| self.is_far_ahead(document.period(), wanted);
        let signable = |document: &LeanDocument| self.earliest_signing(document.period());
        let far = documents.iter().map(|it| &it.0).filter(|it| is_far(it));
        if let Some(doubted) = far.map(signable).max() {
            let said = self.ask_the_time(&self.caches(None)).await.times;
            let denials = |time| said.iter().filter(|it| denies(it, time)).count();
            let settled = match self.is_contested(denials(doubted), said.len()) {
                true => self.settle_time(&said).await,
                false => None,
            };
            // The list must be taken or left even if nothing is settled. Neither sets the client back.
            let is_denied = |document: &LeanDocument| match (settled, said.len()) {
                (Some(time), _) => is_short_of(time, signable(document)),
                (None, 0) => report.outcome == Outcome::Current,
                (None, answered) => denials(signable(document)) > answered / 2,
            };
            documents.retain(|(document, _)| !(is_far(document) && is_denied(document)));
        }
        documents.sort_by_key(|(document, _)| document.period());
        let via = documents.last().map(|(_, via)| *via);
        for (document, _) in documents {
            let period = document.period();
            // A server that gave this list early is at fault only if another server had the list that we
            // wanted.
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

    /// Whether a list is at odds with the machine's clock, and the witnesses may be asked about that.
    pub(crate) fn doubts_time(&self) -> bool {
        self.is_at_odds_with_clock() && self.may_poll()
    }

    fn is_at_odds_with_clock(&self) -> bool {
        let clock = &self.0.settings.clock;
        clock.lead() > self.schedule().skew() || self.time_shown() > self.now()
    }

    /// A client that talks only to its user's servers has no witnesses. A question would just show them its doubt.
    fn may_poll(&self) -> bool {
        let is_due = (self.held().next_doubt).is_none_or(|time| time <= Instant::now());
        is_due && self.0.settings.only.is_none()
    }

    /// The time that has come, unless wrong clocks signed a list.
    fn time_shown(&self) -> Timestamp {
        let newest = self.held().lists.newest_period().unwrap_or_default();
        (self.0.settings.clock.proven()).max(self.earliest_signing(newest))
    }

    /// Before this time, a list of `period` is of the far future.
    pub(crate) fn earliest_signing(&self, period: Period) -> Timestamp {
        match period.0.saturating_sub(MAX_PERIODS_AHEAD) {
            0 => Timestamp(0),
            present => self.schedule().valid_after(Period(present)),
        }
    }

    /// Asks the witnesses, if a list is at odds with the machine's clock.
    pub(crate) async fn reconsider_time(&self) {
        let _downloading = self.0.downloading.lock().await;
        if self.doubts_time() {
            self.hear_witnesses(self.time_shown()).await;
        }
    }

    /// Asks them too if the servers of a download are at odds with the list, since the machine's clock may
    /// be as fast as its signers' were. That waits until a list is overdue, so that no cache can make one
    /// late by it. Returns the time, if that was settled.
    pub(crate) async fn hear_dispute(&self, report: &Report) -> Option<Timestamp> {
        let (schedule, now) = (self.schedule(), self.now());
        if self.0.settings.only.is_some() {
            // Those servers have told their times with the download.
            let doubted = self.time_shown() - DATE_TOLERANCE;
            (self.is_at_odds_with_clock() && self.is_contested_in(report, doubted)).then_some(())?;
            return self.settle_time(&report.times).await;
        }
        let held = report.held.filter(|held| *held < schedule.period_at(now))?;
        // A program that corrects its clock also doubts that the list is as old as that clock says.
        let ages = [schedule.valid_until(held), schedule.usable_until(held)];
        let passed = (ages.into_iter()).filter(|it| *it <= now && self.0.settings.checks_clock);
        let doubted = passed.fold(self.time_shown(), Timestamp::max) - DATE_TOLERANCE;
        (self.may_poll() && self.is_contested_in(report, doubted)).then_some(())?;
        self.hear_witnesses(doubted).await
    }

    /// Moves the time on, if by what servers have `said` the list in use expires before the switch to the next.
    ///
    /// The next one proves only its cut, at which a list that is four periods older is still usable. The time goes no
    /// further than its top, so nobody's word can leave the client without a list.
    pub(crate) async fn hear_of_expiry(&self, said: &[ServerTime]) {
        let (schedule, clock) = (self.schedule(), &self.0.settings.clock);
        let lists = self.held().lists.clone();
        let Some((current, next)) = lists.current.zip(lists.next) else {
            return;
        };
        let (expiry, top) = (
            schedule.usable_until(current.period()),
            schedule.valid_after(next.period()),
        );
        let (now, mut times) = (self.now(), Vec::from_iter(said.iter().map(brought_forward)));
        let is_too_late =
            |time: &Timestamp| *time > expiry || *time + top.since(now) > expiry + DATE_TOLERANCE;
        times.retain(is_too_late);
        if times.is_empty() || now >= top || top > expiry {
            return;
        }
        // Without the authorities, most servers' word still counts against a clock that a list has proved slow.
        let is_borne_out = clock.lead() > schedule.skew() && times.len() > said.len() / 2;
        let unsettled = times.into_iter().min().filter(|_| is_borne_out);
        // A question through the user's own server would show the path a slow clock, and is needed only to go back.
        let settled = match self.0.settings.only {
            Some(_) => None,
            None => self.settle_time(said).await,
        };
        if let Some(time) = settled.or(unsettled) {
            clock.advance_to(time.min(top));
        }
    }

    async fn hear_witnesses(&self, doubted: Timestamp) -> Option<Timestamp> {
        let poll = self.ask_the_time(&self.caches(None)).await;
        let shown = self.time_shown();
        let settled = match self.is_contested_in(&poll, doubted) {
            true => self.settle_time(&poll.times).await,
            false => None,
        };
        let interval = match poll.times.len() {
            // Only another list can raise this doubt again, and it may be as early.
            _ if self.time_shown() < shown && !self.is_at_odds_with_clock() => Duration::ZERO,
            0 => self.schedule().length.min(RETRY_INTERVAL),
            _ => self.schedule().length,
        };
        self.held().next_doubt = Some(Instant::now() + interval);
        settled
    }

    /// A server dissents if it denies the `doubted` time, or is lists behind the client. After a voiding
    /// each is, whatever its clock says.
    fn is_contested_in(&self, report: &Report, doubted: Timestamp) -> bool {
        let held = self.held().lists.newest_period();
        let is_behind = |said: &ServerTime| {
            report.faults.iter().any(|fault| {
                fault.cache == said.server
                    && matches!(fault.offence, Offence::Stale { newest: Some(it) } if Some(it.next()) < held)
            })
        };
        let dissenters = (report.times.iter()).filter(|it| denies(it, doubted) || is_behind(it));
        self.is_contested(dissenters.count(), report.times.len())
    }

    /// One dissenter keeps a doubt alive. It is passed over only by a client that has not run out of lists,
    /// and only if the others are most, and more than can be liars.
    fn is_contested(&self, dissenters: usize, answers: usize) -> bool {
        let newest = self.held().lists.newest_period();
        let has_run_out = newest.is_some_and(|it| self.now() > self.schedule().usable_until(it));
        let liars = self.network().founders().liars();
        dissenters > 0 && (has_run_out || answers - dissenters <= dissenters.max(liars))
    }
}

/// Whether a server's clock had not reached `time` when it spoke.
fn denies(said: &ServerTime, time: Timestamp) -> bool {
    is_short_of(said.time.into(), time)
}
