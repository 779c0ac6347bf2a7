//! Things in flight, by the tick in which each is due.

use std::collections::BTreeMap;
use std::time::Duration;

/// Packets are delivered in batches this far apart.
pub(crate) const TICK: Duration = Duration::from_millis(1);

pub(crate) struct Schedule<T>(BTreeMap<u64, Vec<T>>);

impl<T> Default for Schedule<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T> Schedule<T> {
    pub fn hold(&mut self, due: Duration, item: T) {
        let tick = (due.as_nanos() as u64).div_ceil(TICK.as_nanos() as u64);
        self.0.entry(tick).or_default().push(item);
    }

    /// The earliest batch and its time, if that has come.
    pub fn take_due(&mut self, now: Duration) -> Option<(Duration, Vec<T>)> {
        let first = self.0.first_entry()?;
        let due = Duration::from_micros(first.key() * TICK.as_micros() as u64);
        (due <= now).then(|| (due, first.remove()))
    }
}
