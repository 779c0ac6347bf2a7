//! Lengths of time, as people read them.

use std::{fmt, time::Duration};

use crate::Timestamp;

/// Each unit in milliseconds, and how many of it there must be before it is used.
const UNITS: [(f64, f64, &str); 5] = [
    (31_557_600_000.0, 1.95, "years"),
    (86_400_000.0, 1.95, "days"),
    (3_600_000.0, 1.95, "hours"),
    (60_000.0, 1.95, "minutes"),
    (1000.0, 1.0, "s"),
];

/// Milliseconds, spelled to about two significant digits.
#[derive(Clone, Copy, Debug)]
pub struct Span(pub i64);

impl Span {
    /// From one instant to the other, which may be the earlier.
    pub fn between(from: Timestamp, to: Timestamp) -> Self {
        Self(to.0.wrapping_sub(from.0) as i64)
    }
}

impl From<Duration> for Span {
    fn from(length: Duration) -> Self {
        Self(length.as_millis().try_into().unwrap_or(i64::MAX))
    }
}

impl fmt::Display for Span {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ms = self.0 as f64;
        let fits = |(unit_ms, least, _): &(f64, f64, _)| ms.abs() >= unit_ms * least;
        let (unit_ms, _, name) = UNITS.into_iter().find(fits).unwrap_or((1.0, 0.0, "ms"));
        let count = ms / unit_ms;
        let precision = if count.abs() < 10.0 { 10.0 } else { 1.0 };
        f.pad(&format!(
            "{} {name}",
            (count * precision).round() / precision
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_span_has_the_largest_unit_that_needs_no_singular() {
        for (ms, text) in [
            (0, "0 ms"),
            (999, "999 ms"),
            (1000, "1 s"),
            (-2640, "-2.6 s"),
            (90_400, "90 s"),
            (150_000, "2.5 minutes"),
            (3_600_000, "60 minutes"),
            (7_199_000, "2 hours"),
            (1_727_000_000, "20 days"),
        ] {
            assert_eq!(Span(ms).to_string(), text);
        }
    }
}
