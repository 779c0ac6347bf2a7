//! The time that an authority goes by: its system clock, less any jump that nobody has confirmed.
//!
//! One bad time server can step six system clocks at once. If they believed it, they would sign a
//! far-future period, and that document would outrank every later one. So after a jump the
//! authority goes on by its monotonic clock, until the system clock returns or the jump is confirmed.
//! Its operator confirms it by a restart.

use std::{collections::VecDeque, time::Duration};

use lanternway_format::Timestamp;

use crate::Now;

/// How many of the times that it has gone by and left an authority remembers.
const FORMER_ANCHORS: usize = 8;

/// Each `i128` is a time of day less the monotonic clock, in milliseconds.
pub(crate) struct SteadyClock {
    /// The system clock, at the start or when a jump was last confirmed. No other step of it is
    /// followed, however small, or many could add up.
    anchor: i128,
    system: i128,
    /// Newest first.
    former_anchors: VecDeque<i128>,
    /// The time of day at which the anchor was set, so that peers can tell how long it has run since.
    setting: u64,
}

impl SteadyClock {
    pub fn new(now: Now) -> Self {
        let system = offset(now);
        Self {
            anchor: system,
            system,
            former_anchors: VecDeque::new(),
            setting: now.wall.0,
        }
    }

    /// What to journal whenever the clock is set.
    pub fn record(&self) -> (i128, u64) {
        (self.anchor, self.setting)
    }

    /// Takes over an earlier run's setting, if the system clock still tells the time that that run went by.
    /// Returns whether it did.
    ///
    /// A peer whose machine was paused can then tell our restart from one under a bad time server.
    pub fn resume(&mut self, (anchor, setting): (i128, u64), tolerance_ms: i128) -> bool {
        let is_unset = (self.anchor - anchor).abs() <= tolerance_ms;
        if is_unset {
            self.setting = setting;
        }
        is_unset
    }

    /// Takes a reading of the machine's clocks, and returns the one to go by.
    pub fn read(&mut self, machine: Now) -> Now {
        self.system = offset(machine);
        self.at(machine.monotonic)
    }

    /// How many milliseconds the system clock is ahead of this one.
    pub fn jump(&self) -> i128 {
        self.system - self.anchor
    }

    /// Whether the system clock is back at a time that this one went by before.
    pub fn has_returned(&self, tolerance_ms: i128) -> bool {
        self.former_anchors
            .iter()
            .any(|former| (self.system - former).abs() <= tolerance_ms)
    }

    /// Goes by the system clock from now on, and returns the new time.
    pub fn confirm(&mut self, monotonic: Duration) -> Now {
        self.former_anchors.push_front(self.anchor);
        self.former_anchors.truncate(FORMER_ANCHORS);
        self.anchor = self.system;
        let now = self.at(monotonic);
        self.setting = now.wall.0;
        now
    }

    pub fn setting(&self) -> u64 {
        self.setting
    }

    fn at(&self, monotonic: Duration) -> Now {
        let wall = self.anchor + monotonic.as_millis() as i128;
        Now {
            wall: Timestamp(wall.clamp(0, u64::MAX.into()) as u64),
            monotonic,
        }
    }
}

/// The time of day less the monotonic clock, in milliseconds.
pub(crate) fn offset(now: Now) -> i128 {
    i128::from(now.wall.0) - now.monotonic.as_millis() as i128
}
