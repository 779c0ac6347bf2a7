//! A revision is the authorities' time at which its descriptor was signed, in seconds since 1970.
//!
//! So the merge, which lists a key's highest revision, lists its latest descriptor. Lists and stored uploads may
//! still have a *counter* of release 0.5, which says nothing about time, and which no new upload may have.

use std::time::Duration;

pub use crate::descriptor::signed_at;
use crate::{Network, Timestamp};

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

/// What each voiding adds to the [`lead`]. Signing keys normally last no longer, so clocks that were further ahead
/// signed nothing.
const LEAD_OF_A_VOIDING: Duration = Duration::from_secs(366 * 86_400);

/// Later ones add nothing, so that revisions last until 2074.
pub const MAX_LEADING_VOIDINGS: usize = 32;

/// No network's [`lead`] is longer.
pub const MAX_LEAD: Duration = LEAD_OF_A_VOIDING.saturating_mul(MAX_LEADING_VOIDINGS as u32);

/// How far revisions are ahead of the authorities' clocks, as far as the network file tells.
///
/// Clocks that used future periods have told agents that time, and revisions must not fall when the clocks are put
/// right. A fixed step needs no line in the network file, and is the same for every operator.
pub fn lead(network: &Network) -> Duration {
    lead_of(network.file().void.len())
}

/// The [`lead`] after so many voidings.
pub fn lead_of(voidings: usize) -> Duration {
    LEAD_OF_A_VOIDING * voidings.min(MAX_LEADING_VOIDINGS) as u32
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Period, VoidPeriods, testing};

    const NOW: Timestamp = Timestamp(1_800_000_000_000);

    fn after_voidings(count: u64) -> testing::TestNetwork {
        let run = |it| VoidPeriods {
            first: Period(it),
            last: Period(it),
        };
        testing::TestNetwork::with(NOW, Duration::from_secs(60), |file| {
            file.void = (1..=count).map(run).collect()
        })
    }

    #[test]
    fn each_of_the_first_32_voidings_puts_revisions_a_year_ahead() {
        let days = |count| lead(&after_voidings(count).network).as_secs() / 86_400;
        assert_eq!([0, 1, 32, 33].map(days), [0, 366, 32 * 366, 32 * 366]);
    }

    #[test]
    fn the_time_of_signing_is_known_on_both_sides_of_a_voiding() {
        let network = after_voidings(1).network;
        let signed = |revision, date| {
            let mut descriptor = testing::descriptor(1, date);
            descriptor.profile.revision = revision;
            signed_at(lead(&network), &descriptor)
        };
        let (day, led) = (Duration::from_secs(86_400), at(NOW + lead(&network)));
        for (revision, date) in [
            (at(NOW), NOW),
            (led, NOW),
            (at(NOW), NOW + day),
            (led, NOW - day),
        ] {
            assert_eq!(signed(revision, date), Some(NOW));
        }
        assert_eq!(signed(7, NOW), None);
    }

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
