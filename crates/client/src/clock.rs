//! The client's idea of the time, and what it can tell about a wrong clock.

use std::fmt;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use lanternway_format::{Period, Schedule, Span, Timestamp};
use lanternway_net::time::{Instant, instant_of};

use lanternway_download::ServerTime;

/// `Date` headers have whole seconds and take time to arrive, so smaller differences mean nothing.
pub(crate) const DATE_TOLERANCE: Duration = Duration::from_secs(5);

/// The machine's clock, but never earlier than signed documents prove the time to be.
#[derive(Clone)]
pub(crate) struct Clock {
    machine: Arc<dyn Fn() -> Timestamp + Send + Sync>,
    /// A time that had been reached at an instant. It advances with the monotonic clock.
    proven: Arc<Mutex<(Timestamp, Instant)>>,
}

/// Evidence that this machine's clock is wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WrongClock {
    /// The authorities have signed a document that they couldn't have by this clock's time.
    ProvenBehind(Duration),
    /// The servers' clocks, which nobody signs, are this much later.
    Behind(Duration),
    /// The servers' clocks, which nobody signs, are this much earlier.
    Ahead(Duration),
}

/// A reading of both of the machine's clocks.
#[derive(Clone, Copy)]
pub(crate) struct Moment {
    instant: Instant,
    machine: Timestamp,
}

impl Clock {
    pub fn new(machine: Arc<dyn Fn() -> Timestamp + Send + Sync>) -> Self {
        Self {
            machine,
            proven: Arc::new(Mutex::new((Timestamp(0), Instant::now()))),
        }
    }

    pub fn now(&self) -> Timestamp {
        (self.machine)().max(self.proven())
    }

    pub fn moment(&self) -> Moment {
        let (instant, machine) = (Instant::now(), self.machine_time());
        Moment { instant, machine }
    }

    /// Nobody signs a period's document before its cut, by a clock that is at most the skew fast.
    pub fn handle_verified(&self, schedule: &Schedule, period: Period) {
        self.advance_to(schedule.cut(period) - schedule.skew());
    }

    /// Counts on from a time that has been `reached`, unless a later one has.
    pub fn advance_to(&self, reached: Timestamp) {
        let mut proven = self.proven.lock().unwrap_or_else(PoisonError::into_inner);
        if reached > proven.0 + proven.1.elapsed() {
            *proven = (reached, Instant::now());
        }
    }

    /// Judges the machine's clock by the proven time, and by the `settled` one or else by what most servers say.
    ///
    /// They spoke at some time after they were `asked`, and perhaps long before a paused client heard.
    /// One server's word counts only if the `newest` list is current by its clock and not by ours, is
    /// the next by its clock and over by ours, or is over or has expired by its clock and not by ours.
    pub fn diagnose(
        &self,
        settled: Option<Timestamp>,
        said: &[ServerTime],
        asked: Moment,
        schedule: &Schedule,
        newest: Option<Period>,
    ) -> Option<WrongClock> {
        let (machine, proven) = (self.machine_time(), self.proven());
        let mut times: Vec<_> = said
            .iter()
            .filter(|it| !self.is_disputed_by(it))
            .map(brought_forward)
            .collect();
        times.sort_unstable();
        let is_current = |time| newest == Some(schedule.period_at(time));
        let has_expired = |time| newest.is_some_and(|it| time > schedule.usable_until(it));
        let is_over = newest < Some(schedule.period_at(machine));
        let is_borne_out = |time| {
            is_current(time) && !is_current(machine)
                || is_over && newest == Some(schedule.period_at(time).next())
                || !is_over && newest < Some(schedule.period_at(time))
                || has_expired(time) && !has_expired(machine)
                || newest.is_none() && machine < schedule.genesis
        };
        times.retain(|time| said.len() > 1 || is_borne_out(*time));
        // A majority of the servers give `late` or a later time, and a majority give `early` or an earlier
        // one.
        let majority = said.len() / 2 + 1;
        let (late, early) = (
            times.len().checked_sub(majority).map(|index| times[index]),
            times.get(majority - 1).copied(),
        );
        // Their times run on by a clock that stands still while the machine sleeps.
        let slept = (machine.since(asked.machine)).saturating_sub(asked.instant.elapsed());
        let unheard = said
            .iter()
            .map(|it| instant_of(it.heard).saturating_duration_since(asked.instant));
        let unheard = unheard.max().unwrap_or_default() + slept;
        match (settled.or(late), settled.or(early)) {
            (Some(late), _) if late > machine + DATE_TOLERANCE => {
                Some(WrongClock::Behind(late.since(machine)))
            }
            (_, Some(early)) if machine > early + unheard + DATE_TOLERANCE => {
                Some(WrongClock::Ahead(machine.since(early)))
            }
            _ => (proven.since(machine).as_secs() > 0)
                .then(|| WrongClock::ProvenBehind(proven.since(machine))),
        }
    }

    /// How far the machine's clock is from a period that an authority has called the present one.
    pub fn differs_from(&self, schedule: &Schedule, period: Period) -> Option<WrongClock> {
        let own = schedule.period_at(self.machine_time());
        let periods = u32::try_from(own.0.abs_diff(period.0)).ok()?;
        let by = schedule
            .length
            .checked_mul(periods)
            .filter(|by| !by.is_zero())?;
        Some(match own > period {
            true => WrongClock::Ahead(by),
            false => WrongClock::Behind(by),
        })
    }

    /// Whether a server gives a time that the proven one rules out.
    pub fn is_disputed_by(&self, said: &ServerTime) -> bool {
        brought_forward(said) + DATE_TOLERANCE < self.proven()
    }

    /// How far the proven time is ahead of the machine's clock.
    pub fn lead(&self) -> Duration {
        self.proven().since(self.machine_time())
    }

    pub fn machine_time(&self) -> Timestamp {
        (self.machine)()
    }

    /// Takes back whatever documents have proved beyond `time`.
    pub fn limit_proven_time(&self, time: Timestamp) {
        let mut proven = self.proven.lock().unwrap_or_else(PoisonError::into_inner);
        *proven = (time.min(proven.0 + proven.1.elapsed()), Instant::now());
    }

    pub fn proven(&self) -> Timestamp {
        let (time, at) = *self.proven.lock().unwrap_or_else(PoisonError::into_inner);
        time + at.elapsed()
    }
}

/// Whether a clock that `said` this had not reached `time`. Servers give whole seconds.
pub(crate) fn is_short_of(said: Timestamp, time: Timestamp) -> bool {
    time.since(said) >= Duration::from_secs(1)
}

/// What a server's clock says by now.
pub(crate) fn brought_forward(said: &ServerTime) -> Timestamp {
    Timestamp::from(said.time) + instant_of(said.heard).elapsed()
}

impl fmt::Display for WrongClock {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("this machine's clock is ")?;
        match *self {
            Self::ProvenBehind(by) => write!(
                f,
                "behind by at least {}, as a signed document proves",
                Span::from(by)
            ),
            Self::Behind(by) => write!(
                f,
                "behind by about {}, going by the servers' clocks",
                Span::from(by)
            ),
            Self::Ahead(by) => write!(
                f,
                "ahead by about {}, going by the servers' clocks",
                Span::from(by)
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_that_was_paused_before_it_heard_the_time_does_not_blame_its_clock() {
        let (pause, now) = (Duration::from_secs(20), lanternway_net::system_time());
        let schedule = Schedule {
            genesis: Timestamp::from_secs(60),
            length: Duration::from_secs(60),
        };
        let heard = Instant::now();
        let said = ServerTime {
            server: "127.0.0.1:1".parse().unwrap(),
            time: std::time::UNIX_EPOCH + (now - pause).since(Timestamp(0)),
            heard: heard.into_std(),
            is_sealed: true,
        };
        let (clock, said) = (Clock::new(Arc::new(move || now)), [said.clone(), said]);
        let verdict = |instant| {
            clock.diagnose(
                None,
                &said,
                Moment {
                    instant,
                    machine: now,
                },
                &schedule,
                None,
            )
        };
        assert!(matches!(verdict(heard), Some(WrongClock::Ahead(_))));
        assert_eq!(verdict(heard - pause), None);
    }
}
