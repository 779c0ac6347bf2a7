//! The time that lists are judged by.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use lanternway_format::{AgeError, Period, Schedule, Timestamp};
use lanternway_net::time::Instant;
use tokio::sync::Notify;
use tokio::sync::futures::Notified;

/// Between two readings, the machine's two clocks differ by more than this only if one was set or stood still.
const MIN_JUMP: Duration = Duration::from_secs(1);

/// The machine's clock, but never earlier than signed documents prove the time to be.
#[derive(Clone)]
pub(crate) struct Clock {
    machine: Arc<dyn Fn() -> Timestamp + Send + Sync>,
    /// A time that had been reached at an instant. It advances with the monotonic clock.
    proven: Arc<Mutex<(Timestamp, Instant)>>,
    /// The latest period whose list was seen to have expired. No clock that is set back undoes that.
    expired: Arc<Mutex<Option<Period>>>,
    jumps: Arc<Jumps>,
}

#[derive(Default)]
struct Jumps {
    last_reading: Mutex<Option<Moment>>,
    seen: Notify,
}

/// A reading of both of the machine's clocks.
#[derive(Clone, Copy)]
pub(crate) struct Moment {
    pub instant: Instant,
    machine: Timestamp,
}

impl Clock {
    pub fn new(machine: Arc<dyn Fn() -> Timestamp + Send + Sync>) -> Self {
        let proven = Arc::new(Mutex::new((Timestamp(0), Instant::now())));
        Self {
            machine,
            proven,
            expired: Arc::default(),
            jumps: Arc::default(),
        }
    }

    pub fn now(&self) -> Timestamp {
        self.machine_time().max(self.proven())
    }

    pub fn machine_time(&self) -> Timestamp {
        self.moment().machine
    }

    pub fn proven(&self) -> Timestamp {
        let (time, at) = *self.proof();
        time + at.elapsed()
    }

    pub fn moment(&self) -> Moment {
        let (instant, machine) = (Instant::now(), (self.machine)());
        let now = Moment { instant, machine };
        let last = (self.jumps.last_reading.lock())
            .unwrap_or_else(PoisonError::into_inner)
            .replace(now);
        let expected = last.map(|it| it.machine + instant.saturating_duration_since(it.instant));
        if expected.is_some_and(|it| it.since(machine).max(machine.since(it)) > MIN_JUMP) {
            self.jumps.seen.notify_waiters();
        }
        now
    }

    /// Ready once any reading from now on finds that the machine has slept, or its clock has been set.
    pub fn jumped(&self) -> Notified<'_> {
        self.jumps.seen.notified()
    }

    /// The monotonic clock stands still while the machine sleeps.
    pub fn slept_since(&self, then: Moment) -> Duration {
        (self.machine_time().since(then.machine)).saturating_sub(then.instant.elapsed())
    }

    /// Nobody signs a period's document before its cut, by a clock that is at most the skew fast.
    pub fn handle_verified(&self, schedule: &Schedule, period: Period) {
        self.advance_to(schedule.cut(period) - schedule.skew());
    }

    /// Counts on from a time that has been `reached`, unless a later one has.
    pub fn advance_to(&self, reached: Timestamp) {
        self.revise(|proven| proven.max(reached));
    }

    /// Takes back whatever documents have proved beyond `time`.
    pub fn limit_proven_time(&self, time: Timestamp) {
        self.revise(|proven| proven.min(time));
    }

    /// Whether the list of this period may be used now. An expiry that this finds is remembered.
    pub fn check_usable(&self, schedule: &Schedule, period: Period) -> Result<(), AgeError> {
        let (now, until) = (self.now(), schedule.usable_until(period));
        if now > until {
            self.note_expiry(Some(period));
        }
        match Some(period) <= self.expired() {
            true => Err(AgeError::Expired { period, until, now }),
            false => schedule.check_usable(period, now),
        }
    }

    /// Whether that list has expired, or was seen to have. Nothing is remembered.
    pub fn has_expired(&self, schedule: &Schedule, period: Period) -> bool {
        self.now() > schedule.usable_until(period) || Some(period) <= self.expired()
    }

    pub fn expired(&self) -> Option<Period> {
        *self.expiry()
    }

    pub fn note_expiry(&self, period: Option<Period>) {
        let mut expired = self.expiry();
        *expired = period.max(*expired);
    }

    /// Lets the clock alone decide again.
    pub fn forget_expiry(&self) {
        *self.expiry() = None;
    }

    fn expiry(&self) -> MutexGuard<'_, Option<Period>> {
        self.expired.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn revise(&self, revise: impl FnOnce(Timestamp) -> Timestamp) {
        let mut proof = self.proof();
        let proven = proof.0 + proof.1.elapsed();
        let revised = revise(proven);
        // Each new start would lose a fraction of a millisecond.
        if revised != proven {
            *proof = (revised, Instant::now());
        }
    }

    fn proof(&self) -> MutexGuard<'_, (Timestamp, Instant)> {
        self.proven.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
