//! Tells a disk that hangs from work that is merely long, by timing each use of a file.

use std::sync::Mutex;
use std::time::Duration;

use tokio::time::Instant;

use crate::locked;

/// A sound disk takes less for the longest file.
const HUNG_AFTER: Duration = Duration::from_secs(10);

/// When each use of a file that is under way began.
#[derive(Debug, Default)]
pub struct Stalls(Mutex<Vec<Instant>>);

/// A use of a file, which ends when this is dropped.
pub struct Use<'a>(&'a Stalls, Instant);

impl Stalls {
    pub fn begin(&self) -> Use<'_> {
        let now = Instant::now();
        locked(&self.0).push(now);
        Use(self, now)
    }

    pub fn time<T>(&self, use_file: impl FnOnce() -> T) -> T {
        let _use = self.begin();
        use_file()
    }

    pub fn is_hung(&self) -> bool {
        locked(&self.0).iter().any(|it| it.elapsed() >= HUNG_AFTER)
    }
}

impl Drop for Use<'_> {
    fn drop(&mut self) {
        let mut all = locked(&self.0.0);
        let place = all.iter().position(|it| *it == self.1);
        all.swap_remove(place.expect("it was added"));
    }
}
