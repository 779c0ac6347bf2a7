//! The time that an authority goes by: its system clock, less any jump that nobody has confirmed.
//!
//! One bad time server can step six system clocks at once. If they believed it, they would sign a
//! far-future period, and that document would outrank every later one. So after a jump the
//! authority goes on by its monotonic clock, until the system clock returns or peers confirm it.
//! Its operator confirms it by a restart.

use std::time::Duration;

use lanternway_format::Timestamp;

use crate::Now;

/// Each `i128` is a time of day less the monotonic clock, in milliseconds.
pub(crate) struct SteadyClock {
    /// The system clock, at the start or when a jump was last confirmed. Jumps are measured from
    /// here, so that small steps can't add up unnoticed.
    anchor: i128,
    /// The system clock, when it was last near the anchor.
    followed: i128,
    system: i128,
    /// Changes with the anchor, so that peers can tell when this clock was set.
    setting: u64,
}

impl SteadyClock {
    pub fn new(now: Now, setting: u64) -> Self {
        let system = offset(now);
        Self {
            anchor: system,
            followed: system,
            system,
            setting,
        }
    }

    /// Takes a reading of the machine's clocks, and returns the one to go by.
    pub fn read(&mut self, machine: Now, skew: Duration) -> Now {
        self.system = offset(machine);
        if self.system.abs_diff(self.anchor) <= skew.as_millis() {
            self.followed = self.system;
        }
        self.at(machine.monotonic)
    }

    /// The system clock's offset from the monotonic one, if it has jumped.
    pub fn jumped_to(&self) -> Option<i128> {
        (self.system != self.followed).then_some(self.system)
    }

    /// Goes by the system clock from now on, and returns the new time.
    pub fn confirm(&mut self, monotonic: Duration) -> Now {
        (self.anchor, self.followed) = (self.system, self.system);
        self.setting = self.setting.wrapping_add(1);
        self.at(monotonic)
    }

    pub fn setting(&self) -> u64 {
        self.setting
    }

    fn at(&self, monotonic: Duration) -> Now {
        let wall = self.followed + monotonic.as_millis() as i128;
        Now {
            wall: Timestamp(wall.clamp(0, u64::MAX.into()) as u64),
            monotonic,
        }
    }
}

fn offset(now: Now) -> i128 {
    i128::from(now.wall.0) - now.monotonic.as_millis() as i128
}
