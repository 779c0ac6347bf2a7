//! Lengths of time, as people read them.

use std::fmt;

use lanternway_format::Timestamp;

/// Milliseconds, spelled to about two significant digits.
#[derive(Clone, Copy, Debug)]
pub struct Span(pub i64);

impl Span {
    /// From one instant to the other, which may be the earlier.
    pub fn between(from: Timestamp, to: Timestamp) -> Self {
        Self(to.0.wrapping_sub(from.0) as i64)
    }
}

impl fmt::Display for Span {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let seconds = self.0 as f64 / 1000.0;
        f.pad(&match self.0.unsigned_abs() / 1000 {
            0 => format!("{} ms", self.0),
            1..100 => format!("{seconds:.1} s"),
            100..6000 => format!("{:.0} min", seconds / 60.0),
            6000..172_800 => format!("{:.0} h", seconds / 3600.0),
            _ => format!("{:.0} days", seconds / 86_400.0),
        })
    }
}
