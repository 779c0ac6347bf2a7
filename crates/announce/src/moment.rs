//! A stopwatch that goes on while the machine is suspended.
//!
//! The runtime's clock doesn't, and the time of day may be set. An agent that missed a night would date its start so
//! much later, and outrank the night's farewell.

use std::time::Duration;

use tokio::time::Instant;

/// A reading of the time asleep is off by less than this.
const NOISE: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug)]
pub(crate) struct Moment {
    awake: Instant,
    slept: Duration,
}

impl Moment {
    pub fn now() -> Self {
        // In this order, a sleep between the two readings counts as after the moment.
        let slept = slept();
        Self {
            slept,
            awake: Instant::now(),
        }
    }

    pub fn elapsed(self) -> Duration {
        // To the nearest hundredth, which is none if it hasn't slept.
        let asleep_ms = (slept().saturating_sub(self.slept).as_millis() as u64 + 5) / 10 * 10;
        self.awake.elapsed() + Duration::from_millis(asleep_ms)
    }
}

fn slept() -> Duration {
    let slept = slept_since_boot();
    #[cfg(feature = "testing")]
    let slept = slept + PRETENDED.get();
    slept
}

#[cfg(any(target_os = "android", target_os = "linux"))]
fn slept_since_boot() -> Duration {
    use rustix::time::{ClockId, clock_gettime};
    let read = |id| Duration::try_from(clock_gettime(id)).expect("a time that isn't negative");
    loop {
        let [before, awake, after] =
            [ClockId::Boottime, ClockId::Monotonic, ClockId::Boottime].map(read);
        // Otherwise the thread was put aside between the readings.
        if after - before < NOISE {
            return after.saturating_sub(awake);
        }
    }
}

/// Agents run only on Linux.
#[cfg(not(any(target_os = "android", target_os = "linux")))]
fn slept_since_boot() -> Duration {
    Duration::ZERO
}

#[cfg(feature = "testing")]
thread_local!(static PRETENDED: std::cell::Cell<Duration> = const { std::cell::Cell::new(Duration::ZERO) });

/// Has this thread's agents find that the machine was just suspended for so long, which no test can really do.
#[cfg(feature = "testing")]
pub fn pretend_to_sleep(time: Duration) {
    PRETENDED.set(PRETENDED.get() + time);
}
