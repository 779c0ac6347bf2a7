//! How a source that makes progress holds the next one back.

use std::{
    sync::{Mutex, PoisonError},
    time::Duration,
};

use lanternway_net::time::Instant;

/// Until when the next source is held back. Whoever makes progress renews it.
#[derive(Default)]
pub(crate) struct Lease(Mutex<Option<Instant>>);

impl Lease {
    pub fn renew(&self, length: Duration) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = Some(Instant::now() + length);
    }

    /// `None` once it has run out.
    pub(crate) fn end(&self) -> Option<Instant> {
        let end = *self.0.lock().unwrap_or_else(PoisonError::into_inner);
        end.filter(|end| *end > Instant::now())
    }
}
