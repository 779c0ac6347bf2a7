//! The agent's one clock, which is the authorities'.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use lanternway_format::AuthoritiesTime;

use crate::moment::Moment;

/// What the authorities last told an [`Agent`](crate::Agent), carried on to now. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct ToldClock(Arc<Mutex<Option<(AuthoritiesTime, Moment)>>>);

impl ToldClock {
    /// There is none before they have told it. This machine's clock has no part in it.
    pub fn now(&self) -> Option<AuthoritiesTime> {
        let (told, at) = (*self.told())?;
        let passed = at.elapsed();
        Some(AuthoritiesTime {
            time: told.time + passed,
            revision: told.revision.saturating_add(whole_seconds(passed)),
        })
    }

    pub(crate) fn set(&self, told: AuthoritiesTime) {
        *self.told() = Some((told, Moment::now()));
    }

    fn told(&self) -> MutexGuard<'_, Option<(AuthoritiesTime, Moment)>> {
        self.0.lock().expect("no holder panics")
    }
}

/// By how much a revision rises in this time.
pub(crate) fn whole_seconds(time: Duration) -> u32 {
    u32::try_from(time.as_secs()).unwrap_or(u32::MAX)
}
