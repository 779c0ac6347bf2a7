//! Counts each thread's cryptography, so that a test or a simulation can put a price on a piece of
//! work without timing it. Without the `testing` feature nothing is counted.

use std::cell::Cell;

/// A kind of work.
#[derive(Clone, Copy, Debug)]
pub enum Work {
    /// A signature made.
    Signing,
    /// A signature checked alone.
    Check,
    /// A signature checked in a batch.
    BatchedCheck,
    /// A byte that goes into a digest.
    HashedByte,
}

thread_local! {
    static DONE: [Cell<u64>; 4] = const { [const { Cell::new(0) }; 4] };
}

impl Work {
    /// How much of it this thread has done.
    #[cfg(feature = "testing")]
    pub fn done(self) -> u64 {
        DONE.with(|done| done[self as usize].get())
    }

    pub(crate) fn count(self, amount: usize) {
        if cfg!(feature = "testing") {
            DONE.with(|done| done[self as usize].update(|sum| sum + amount as u64));
        }
    }
}
