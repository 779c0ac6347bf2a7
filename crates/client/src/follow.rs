//! Staying current: fetching each document ahead, and switching at the top of its period.

use std::convert::Infallible;
use std::time::Duration;

use lanternway_format::{DocumentId, LeanDocument, Period, Timestamp};
use lanternway_net::time::{Instant, timeout};

use crate::{Client, Directory, Refresh, RefreshError, Via};
use lanternway_download::pace::{self, Miss, Retries};
use lanternway_download::{Offence, Watches};

/// Without a list, and while nobody answers, a pause may be this part of the time that that has lasted. So a dead link
/// costs ever less, and the wait after it stays small beside the outage.
const QUIET_PART: u32 = 10;
/// How often the same trouble is logged again.
const REPEAT_INTERVAL: Duration = Duration::from_secs(60);
/// A relay that must prove its key takes this share of a client's waits for a list.
const RELAY_HASTE: f64 = 0.25;

impl Client {
    /// Keeps the client current for as long as the future is polled, and logs its troubles.
    pub async fn follow(self) -> Infallible {
        // A late list is polled for often, and once is enough to say the same thing.
        let mut last = None;
        self.follow_with(move |result| {
            let state = result
                .as_ref()
                .map(|refresh| (refresh.directory.period(), refresh.directory.is_stale()))
                .ok();
            let is_repeat = last.is_some_and(|(before, at): (_, Instant)| {
                before == state && at.elapsed() < REPEAT_INTERVAL
            });
            match result {
                Ok(refresh) if is_repeat && refresh.via == Via::Unchanged => return,
                Err(_) if is_repeat => return,
                Ok(refresh) => refresh.log(),
                Err(error) => tracing::warn!("{error}"),
            }
            last = Some((state, Instant::now()));
        })
        .await
    }

    /// As [`follow`](Self::follow), but gives the result of each download to `observe`.
    pub async fn follow_with(
        self,
        observe: impl FnMut(Result<Refresh, RefreshError>),
    ) -> Infallible {
        let follow = async {
            tokio::select! {
                biased;
                never = self.follow_unless_dormant(observe) => never,
                never = self.heed_the_system() => never,
            }
        };
        self.driven(follow).await
    }

    async fn follow_unless_dormant(
        &self,
        mut observe: impl FnMut(Result<Refresh, RefreshError>),
    ) -> Infallible {
        let mut dormant = self.0.dormant.subscribe();
        loop {
            let _ = dormant.wait_for(|dormant| !dormant).await;
            let _following = self.0.following.read().await;
            tokio::select! {
                biased;
                _ = dormant.wait_for(|dormant| *dormant) => {}
                never = self.follow_while_awake(&mut observe) => match never {},
            }
            // An app that goes dormant is often ended next.
            self.tidy_or_log().await;
        }
    }

    /// Stops [`follow`](Self::follow) from using the network, a download under way included, or
    /// lets it catch up at once, even if it was awake. The list that is held stays in use for as long as it may.
    pub fn set_dormant(&self, dormant: bool) {
        self.0.dormant.send_replace(dormant);
        self.0.missed.notify_waiters();
    }

    /// See [`set_dormant`](Self::set_dormant).
    pub fn is_dormant(&self) -> bool {
        *self.0.dormant.borrow()
    }

    async fn follow_while_awake(
        &self,
        observe: &mut impl FnMut(Result<Refresh, RefreshError>),
    ) -> Infallible {
        let schedule = *self.schedule();
        let (mut retries, mut watches) = (None, self.watches());
        let (mut cut_off_since, mut disputed) = (None, None);
        loop {
            self.reconsider_time().await;
            self.reopen_if_due();
            if self.must_check_time(disputed) {
                self.check_time(disputed, &watches, observe).await;
                retries = None;
            }
            disputed = self.disputed_expiry();
            if retries.is_none() && disputed.is_none() {
                watches.clear();
                self.wait_for_fetch_ahead().await;
                self.reopen_if_due();
                // A doubt has cut the wait short.
                if self.doubts_time() || self.must_check_time(None) {
                    continue;
                }
            }
            let pacer = retries.get_or_insert_with(Retries::default);
            let caches = self.caches(self.held().guide());
            let attempt = pacer.next_try(&schedule, &caches, self.period_reached(), self.now());
            drop(caches);
            let (result, miss) = self.download(attempt, &watches).await;
            let is_split = (result.as_ref()).is_ok_and(|it| it.report.other_base.is_some());
            observe(result);
            if self.period_reached() >= Some(attempt.wanted) {
                (retries, cut_off_since) = (None, None);
                continue;
            }
            let top = schedule.valid_after(attempt.wanted);
            if is_split && self.now() < top {
                watches.clear();
                // Only then has every server the wanted list as a snapshot.
                self.sleep_unless_in_doubt(top + schedule.skew()).await;
                retries = None;
                continue;
            }
            let (now, in_use) = (self.now(), self.in_use().ok().map(|it| it.period()));
            let retry = pacer.handle_miss(
                &schedule,
                attempt,
                miss,
                now,
                in_use.is_some(),
                crate::random::random(),
            );
            // Servers that don't answer may be swamped, and haste would add to that.
            let retry = match miss {
                Miss::Unanswered | Miss::Busy => retry,
                _ => {
                    let due = schedule.deadline(attempt.wanted).max(now).min(retry);
                    due + retry.since(due).mul_f64(self.haste())
                }
            };
            let retry = in_use.map_or(retry, |period| {
                retry.min(pace::retry_after_expiry(
                    &schedule,
                    period,
                    crate::random::random(),
                ))
            });
            // A relay's users are waiting for it, though they never ask.
            let is_cut_off =
                miss == Miss::Unanswered && in_use.is_none() && !self.0.settings.is_relay;
            cut_off_since = is_cut_off.then(|| cut_off_since.unwrap_or_else(Instant::now));
            let quiet = cut_off_since.map_or(Duration::ZERO, |since| {
                let most = (since.elapsed() / QUIET_PART).min(schedule.length / 2);
                most.mul_f64(1.0 - crate::random::random::<f64>() / 2.0)
            });
            let unmissed = async {
                tokio::select! {
                    biased;
                    () = self.0.missed.notified() => {}
                    () = self.pause(now, now + quiet) => {}
                }
            };
            let mut woken = self.0.dormant.subscribe();
            let set_back = self.sleep_while(|now| {
                (self.disputed_expiry() <= disputed).then(|| now + schedule.length)
            });
            tokio::select! {
                biased;
                () = watches.call() => {}
                () = set_back => {}
                _ = woken.changed() => (retries, cut_off_since) = (None, None),
                () = self.0.new_sources.notified() => {}
                _ = async { tokio::join!(biased; self.pause(now, retry), unmissed) } => {}
            }
        }
    }

    /// Whether to ask at once, though by the clock no list may be due: nobody has answered since the start, or an
    /// expiry is disputed, and it isn't the one that servers were `asked_about`.
    fn must_check_time(&self, asked_about: Option<Period>) -> bool {
        let is_unheard = self.held().doubts.was_answered != Some(true);
        is_unheard && self.now() < self.fetch_ahead_opens() || self.disputed_expiry() > asked_about
    }

    /// Asks until somebody answers.
    async fn check_time(
        &self,
        asked_about: Option<Period>,
        watches: &Watches,
        observe: &mut impl FnMut(Result<Refresh, RefreshError>),
    ) {
        let (schedule, mut pacer) = (self.schedule(), Retries::default());
        while self.must_check_time(asked_about) {
            let attempt = self.present_try();
            // The next list must not wait for this.
            let left = match self.disputed_expiry() {
                None => self.fetch_ahead_opens().since(self.now()),
                Some(_) => self.0.settings.policy.time_limit,
            };
            let Ok((result, miss)) = timeout(left, self.download(attempt, watches)).await else {
                return;
            };
            let (now, has_list) = (self.now(), result.is_ok());
            observe(result);
            if !matches!(miss, Miss::Unanswered | Miss::Busy) || !self.must_check_time(asked_about)
            {
                return;
            }
            let fraction = crate::random::random();
            let retry = pacer.handle_miss(schedule, attempt, miss, now, has_list, fraction);
            let opens = Some(self.fetch_ahead_opens()).filter(|_| has_list);
            let end = opens.map_or(retry, |it| it.min(retry));
            let mut woken = self.0.dormant.subscribe();
            tokio::select! {
                biased;
                _ = woken.changed() => pacer = Retries::default(),
                () = self.0.new_sources.notified() => {}
                _ = timeout(end.since(now), self.sleep_until(end)) => {}
            }
        }
    }

    /// When clients begin to ask for the list after those that are held.
    fn fetch_ahead_opens(&self) -> Timestamp {
        (self.period_reached()).map_or(Timestamp(0), |it| {
            pace::fetch_ahead_at(self.schedule(), it.next(), 0.0)
        })
    }

    /// Waits until the first download has ended, and so has shown any clock that is too slow for the stored list.
    #[doc(hidden)]
    pub async fn first_download(&self) {
        let period = self.schedule().length;
        let is_open = |now| (self.held().doubts.was_answered.is_none()).then(|| now + period);
        self.driven(self.sleep_while(is_open)).await;
    }

    /// Waits until a list of a later period than `period` is in use; with `None`, any list.
    ///
    /// If a list of `period` or a later one has been given up, an earlier list does too.
    /// It fetches nothing, so something else must [`follow`](Self::follow).
    pub async fn directory_after(&self, period: Option<Period>) -> Directory {
        let succeeds = |in_use: &Directory| self.held().succeeds(in_use.period(), period);
        let mut found = self.directory().ok().filter(succeeds);
        loop {
            if let Some(directory) = found.take() {
                return directory;
            }
            let switch = |now| {
                found = self.in_use().ok().filter(succeeds);
                let switch =
                    (self.newest_period()).map(|newest| self.schedule().valid_after(newest));
                let switch = switch.filter(|switch| *switch > now);
                (found.is_none()).then(|| switch.unwrap_or(now + self.schedule().length))
            };
            self.driven(self.sleep_while(switch)).await;
        }
    }

    /// The list in use and the next one, as far as they are held, and whatever their age. It is for a relay, which
    /// must be ready for clients with any clock. Choose paths only from a [`directory`](Self::directory).
    pub fn lists(&self) -> Vec<LeanDocument> {
        let shown = self.held().shown.clone();
        shown.current.into_iter().chain(shown.next).collect()
    }

    /// Waits until the last of those is another than `newest`.
    pub async fn lists_changed(&self, newest: Option<DocumentId>) {
        loop {
            let gained = self.0.gained.notified();
            if self.held().shown.newest().map(|list| list.id()) != newest {
                return;
            }
            gained.await;
        }
    }

    fn haste(&self) -> f64 {
        let proves_keys = (self.held().lists.newest()).is_some_and(|it| it.body().proves_keys());
        match self.0.settings.is_relay && proves_keys {
            true => RELAY_HASTE,
            false => 1.0,
        }
    }

    /// Waits until there is something to ask for.
    async fn wait_for_fetch_ahead(&self) {
        let schedule = self.schedule();
        let newest = self.newest_period();
        let Some(newest) = newest.filter(|_| self.period_reached() == newest) else {
            return;
        };
        let sleep_until = |time: Timestamp| {
            self.sleep_while(move |now| {
                let is_sure = !self.doubts_time() && self.disputed_expiry().is_none();
                let end = self.time_to_recheck().map_or(time, |it| time.min(now + it));
                (now < end && is_sure).then_some(end)
            })
        };
        sleep_until(schedule.valid_after(newest)).await;
        self.tidy_or_log().await;
        let share = crate::random::random::<f64>() * self.haste();
        let time = pace::fetch_ahead_at(schedule, newest.next(), share) - self.held().mirrors.lag;
        sleep_until(time).await;
    }

    /// The next refresh warns, if the fault lasts.
    async fn tidy_or_log(&self) {
        if let Err(error) = self.save().await {
            tracing::debug!("can't tidy the state folder: {error}");
        }
    }

    /// A clock that was far ahead and is then set right must not put a retry off.
    async fn pause(&self, now: Timestamp, end: Timestamp) {
        let _ = timeout(end.since(now), self.sleep_unless_in_doubt(end)).await;
    }

    async fn sleep_unless_in_doubt(&self, time: Timestamp) {
        (self.sleep_while(|now| (now < time && !self.doubts_time()).then_some(time))).await;
    }
}

impl Refresh {
    /// Logs what a user should know: lying caches, a wrong clock, an old release, a stale list.
    pub fn log(&self) {
        for fault in &self.report.faults {
            match fault.offence {
                Offence::Busy | Offence::Stale { .. } => tracing::debug!("{fault}"),
                _ => tracing::warn!("{fault}"),
            }
        }
        if let Some(clock) = self.clock {
            tracing::warn!("{clock}");
        }
        if let Some(error) = &self.unsaved {
            tracing::warn!(
                "the state folder can't be written, so the next start downloads anew and may take other guards: {error}"
            );
        }
        if let Some(advice) = self.directory.upgrade_advice() {
            tracing::warn!("{advice}");
        }
        if self.directory.is_stale() {
            let period = self.directory.period();
            tracing::warn!(
                "no newer list was found, so the stale one of period {period} stays in use"
            );
        }
    }
}
