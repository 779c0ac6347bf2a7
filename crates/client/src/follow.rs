//! Staying current: fetching each document ahead, and switching at the top of its period.

use std::convert::Infallible;
use std::time::Duration;

use lanternway_format::{Period, Timestamp};

use crate::download::{Offence, Policy};
use crate::{Client, Directory, Refresh, RefreshError, pace};

/// Timers stand still while a machine sleeps and ignore a clock that is set, so look this often.
const MAX_SLEEP: Duration = Duration::from_secs(5);

impl Client {
    /// Keeps the client current for as long as the future is polled, and logs its troubles.
    pub async fn follow(self) -> Infallible {
        self.follow_with(|result| match result {
            Ok(refresh) => refresh.log(),
            Err(error) => tracing::warn!("{error}"),
        })
        .await
    }

    /// As [`follow`](Self::follow), but gives the result of each download to `observe`.
    pub async fn follow_with(
        self,
        mut observe: impl FnMut(Result<Refresh, RefreshError>),
    ) -> Infallible {
        let schedule = *self.schedule();
        let mut failures = 0;
        loop {
            let (wanted, policy) = self.next_download(failures).await;
            observe(self.download(wanted, &policy).await);
            if self.newest_period() >= Some(wanted) {
                failures = 0;
                continue;
            }
            failures += 1;
            let (now, has_usable) = (self.now(), self.directory().is_ok());
            let retry =
                pace::retry_at(&schedule, wanted, now, failures, has_usable, rand::random());
            // A clock that was far ahead and is then set right must not put the retry off.
            let _ = tokio::time::timeout(retry.since(now), self.sleep_until(retry)).await;
        }
    }

    /// Waits until a list of a later period than `period` is in use; with `None`, any list.
    ///
    /// It fetches nothing, so something else must [`follow`](Self::follow).
    pub async fn directory_after(&self, period: Option<Period>) -> Directory {
        loop {
            let gained = self.0.gained.notified();
            let now = self.now();
            if let Some(directory) = self
                .directory()
                .ok()
                .filter(|in_use| Some(in_use.period()) > period)
            {
                return directory;
            }
            let switch = self
                .newest_period()
                .map(|newest| self.schedule().valid_after(newest));
            let switch = switch
                .filter(|switch| *switch > now)
                .unwrap_or(now + MAX_SLEEP);
            let _ = tokio::time::timeout(switch.since(now).min(MAX_SLEEP), gained).await;
        }
    }

    /// Waits until there is something to ask for.
    async fn next_download(&self, failures: u32) -> (Period, Policy) {
        let schedule = self.schedule();
        let policy = &self.0.settings.policy;
        let Some(newest) = self.newest_period() else {
            return pace::next_download(schedule, None, self.now(), failures, policy);
        };
        if failures == 0 {
            if self.now() < schedule.valid_after(newest) {
                self.sleep_until(schedule.valid_after(newest)).await;
                if let Err(error) = self.tidy().await {
                    tracing::warn!("can't tidy the state folder: {error}");
                }
            }
            self.sleep_until(pace::fetch_ahead_at(
                schedule,
                newest.next(),
                rand::random(),
            ))
            .await;
        }
        pace::next_download(schedule, Some(newest), self.now(), failures, policy)
    }

    async fn sleep_until(&self, time: Timestamp) {
        while self.now() < time {
            tokio::time::sleep(time.since(self.now()).min(MAX_SLEEP)).await;
        }
    }
}

impl Refresh {
    /// Logs what a user should know: lying caches, a wrong clock, a stale list.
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
        if self.directory.is_stale() {
            let period = self.directory.period();
            tracing::warn!(
                "no newer list was found, so the stale one of period {period} stays in use"
            );
        }
    }
}
