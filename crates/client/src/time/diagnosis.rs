//! What the user is told about a wrong clock. Nothing else follows from it.

use std::fmt;
use std::time::Duration;

use lanternway_format::{Period, Span, Timestamp};

use super::judge::{DATE_TOLERANCE, Judge, Word};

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

impl Judge {
    /// Judges the machine's clock by the proven time, and by the `settled` one or else by what most servers say.
    ///
    /// They may have spoken up to `unheard` before a paused client heard. `newest` is the latest list known of.
    pub(crate) fn diagnose(
        &self,
        settled: Option<Timestamp>,
        words: &[Word],
        unheard: Duration,
        newest: Option<Period>,
    ) -> Option<WrongClock> {
        let (machine, mut times) = (self.machine, self.possible_times(words));
        times.retain(|time| words.len() > 1 || self.is_borne_out(*time, newest));
        // A majority of the servers give `late` or a later time, and a majority give `early` or an earlier one.
        let minority = words.len() / 2;
        let late = settled.or(times.iter().nth_back(minority).copied());
        let early = settled.or(times.get(minority).copied());
        let lead = self.proven.since(machine);
        match (late, early) {
            (Some(late), _) if late > machine + DATE_TOLERANCE => {
                Some(WrongClock::Behind(late.since(machine)))
            }
            (_, Some(early)) if machine > early + unheard + DATE_TOLERANCE => {
                Some(WrongClock::Ahead(machine.since(early)))
            }
            _ => (lead.as_secs() > 0).then_some(WrongClock::ProvenBehind(lead)),
        }
    }

    /// One server's `time` counts only if the `newest` list is current by its clock and not by ours, is
    /// the next by its clock and over by ours, or is over or has expired by its clock and not by ours.
    fn is_borne_out(&self, time: Timestamp, newest: Option<Period>) -> bool {
        let (schedule, machine) = (self.schedule, self.machine);
        let is_current = |time| newest == Some(schedule.period_at(time));
        let has_expired = |time| newest.is_some_and(|it| time > schedule.usable_until(it));
        let is_over = newest < Some(schedule.period_at(machine));
        is_current(time) && !is_current(machine)
            || is_over && newest == Some(schedule.period_at(time).next())
            || !is_over && newest < Some(schedule.period_at(time))
            || has_expired(time) && !has_expired(machine)
            || newest.is_none() && machine < schedule.genesis
    }

    /// How far the machine's clock is from a period that an authority has called the present one.
    pub(crate) fn differs_from(&self, period: Period) -> Option<WrongClock> {
        let own = self.schedule.period_at(self.machine);
        let periods = u32::try_from(own.0.abs_diff(period.0)).ok()?;
        let by = (self.schedule.length.checked_mul(periods)).filter(|by| !by.is_zero())?;
        Some(match own > period {
            true => WrongClock::Ahead(by),
            false => WrongClock::Behind(by),
        })
    }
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
    use lanternway_format::Schedule;

    use super::*;

    #[test]
    fn a_client_that_was_paused_before_it_heard_the_time_does_not_blame_its_clock() {
        let (pause, machine) = (Duration::from_secs(20), Timestamp::from_secs(6000));
        let judge = Judge {
            schedule: Schedule {
                genesis: Timestamp::from_secs(60),
                length: Duration::from_secs(60),
            },
            liars: 2,
            machine,
            proven: Timestamp(0),
            current: None,
            newest: None,
        };
        let (time, newest) = (machine - pause, None);
        let verdict = |unheard| judge.diagnose(None, &[Word { time, newest }; 2], unheard, None);
        assert_eq!(verdict(Duration::ZERO), Some(WrongClock::Ahead(pause)));
        assert_eq!(verdict(pause), None);
    }
}
