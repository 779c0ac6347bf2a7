//! The one place where the time of day is read.

use std::sync::{Arc, PoisonError, RwLock};

use lanternway_format::Timestamp;

use crate::time::Instant;

/// What the machine's clock says.
///
/// Code that runs inside an authority must read the [`Clock`] that it was given instead, and
/// Clippy refuses this function there.
#[cfg(not(target_family = "wasm"))]
#[expect(clippy::disallowed_methods, reason = "all other readings come here")]
pub fn system_time() -> Timestamp {
    std::time::SystemTime::now().into()
}

/// What the machine's clock says.
#[cfg(target_family = "wasm")]
pub fn system_time() -> Timestamp {
    Timestamp(js_sys::Date::now() as u64)
}

/// The time that a server goes by. Clones share it.
///
/// It is the system's time, unless its owner has seen that jump. All parts of a server hold the
/// same clock, so that none is left serving or judging by the wrong time.
#[derive(Clone, Debug)]
pub struct Clock {
    stand_in: Arc<RwLock<Option<(Timestamp, Instant)>>>,
}

impl Clock {
    /// A new clock that follows the system's.
    pub fn system() -> Self {
        Self {
            stand_in: Arc::default(),
        }
    }

    /// The time.
    pub fn now(&self) -> Timestamp {
        match *self.stand_in.read().unwrap_or_else(PoisonError::into_inner) {
            Some((time, at)) => time + at.elapsed(),
            None => system_time(),
        }
    }

    /// Runs on from `time` by the monotonic clock, whatever the system's says.
    pub fn run_from(&self, time: Timestamp) {
        self.set(Some((time, Instant::now())));
    }

    /// Follows the system's clock again.
    pub fn follow_system(&self) {
        self.set(None);
    }

    fn set(&self, stand_in: Option<(Timestamp, Instant)>) {
        *(self.stand_in.write()).unwrap_or_else(PoisonError::into_inner) = stand_in;
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_clock_that_leaves_the_systems_takes_its_clones_along_and_no_other_clock() {
        let (clock, other) = (Clock::system(), Clock::system());
        let (clone, before) = (clock.clone(), system_time());
        clock.run_from(Timestamp(1000));
        std::thread::sleep(Duration::from_millis(2));
        assert!((Timestamp(1002)..Timestamp::from_secs(3600)).contains(&clone.now()));
        assert!(other.now() >= before);
        clock.follow_system();
        assert!(clone.now() >= before);
    }
}
