//! A revision is the authorities' time at which its descriptor was signed, in seconds since 1970.
//!
//! So the merge, which lists a key's highest revision, lists its latest descriptor. Agents of release 0.5
//! count from 1 instead, and a *counter* says nothing about time.

use crate::Timestamp;

/// The lowest revision that is a time, which was in 2004. All below it are counters.
pub const FIRST_TIMED: u32 = 1 << 30;

/// The revision of a descriptor that is signed at this time. It stops rising in 2106.
pub fn at(time: Timestamp) -> u32 {
    u32::try_from(time.0 / 1000).unwrap_or(u32::MAX)
}

/// The start of the second that a revision stands for, unless it is a counter.
pub fn time_of(revision: u32) -> Option<Timestamp> {
    (revision >= FIRST_TIMED).then(|| Timestamp::from_secs(revision.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_counter_has_no_time_and_the_next_revision_has() {
        assert_eq!(time_of(FIRST_TIMED - 1), None);
        assert_eq!(time_of(FIRST_TIMED), Some(Timestamp(1_073_741_824_000)));
    }

    #[test]
    fn a_revision_lasts_a_whole_second_and_never_wraps() {
        assert_eq!(at(Timestamp(1_800_000_000_999)), 1_800_000_000);
        assert_eq!(at(Timestamp(1_800_000_001_000)), 1_800_000_001);
        assert_eq!(at(Timestamp(1000 << 32)), u32::MAX);
    }
}
