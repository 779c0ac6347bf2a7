//! Keeps a lasting fault from filling the log.

use std::time::{Duration, Instant};

pub(crate) struct Complaints {
    interval: Duration,
    last: Option<(String, Instant)>,
}

impl Complaints {
    pub fn new(interval: Duration) -> Self {
        Self {
            interval,
            last: None,
        }
    }

    /// Whether to log this now: it is new, or was last logged an interval ago.
    pub fn is_due(&mut self, subject: &str) -> bool {
        let is_told =
            |(last, at): &(String, Instant)| last == subject && at.elapsed() < self.interval;
        let is_due = !self.last.as_ref().is_some_and(is_told);
        if is_due {
            self.last = Some((subject.into(), Instant::now()));
        }
        is_due
    }
}
