//! What clients have now, until when, and how many more failures the network can take.

use std::fmt;

use lanternway_format::{Period, Timestamp};
use serde::{Deserialize, Serialize};

use super::{Level, Span};

/// The headline of a status.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outlook {
    /// The reporter's clock.
    pub now: Timestamp,
    /// The period of the document in use, or zero.
    pub in_use: Period,
    /// When that document goes stale.
    pub valid_until: Timestamp,
    /// When clients refuse it.
    pub usable_until: Timestamp,
    /// How many authorities have a link to the reporter, and weren't missing in the last round.
    pub working: usize,
    /// How many more were away in that round, and have a link again.
    #[serde(default)]
    pub returned: usize,
    /// How many it takes to publish.
    pub quorum: usize,
    /// Whether the others could be publishing without the reporter's knowing.
    pub is_cut_off: bool,
}

impl Outlook {
    /// How many more authorities may fail. Below zero, how many must return.
    pub fn spare(&self) -> i64 {
        self.working as i64 - self.quorum as i64
    }

    /// How urgent it is, unless all is well.
    pub fn level(&self) -> Option<Level> {
        match self.spare() {
            _ if !self.is_current() => Some(Level::Critical),
            _ if self.lacks_quorum() => Some(Level::Critical),
            ..=0 => Some(Level::Warning),
            1.. => None,
        }
    }

    /// One that is back may have yet to catch up, so it is no spare. But nor is it known to be failing.
    fn lacks_quorum(&self) -> bool {
        self.working.saturating_add(self.returned) < self.quorum
    }

    /// Whether clients have the current period's document.
    pub fn is_current(&self) -> bool {
        self.in_use > Period(0) && self.now < self.valid_until
    }
}

impl fmt::Display for Outlook {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            now,
            in_use,
            valid_until,
            usable_until,
            working,
            quorum,
            ..
        } = *self;
        let left = Span::between(now, usable_until);
        if in_use == Period(0) {
            write!(f, "Clients have no list that this authority knows of.")?;
        } else if self.is_current() {
            write!(
                f,
                "Clients have the list of period {in_use}, current until {valid_until} and usable until {usable_until} (in {left})."
            )?;
        } else if now <= usable_until {
            write!(
                f,
                "Clients have the stale list of period {in_use}, usable until {usable_until} (in {left})."
            )?;
        } else {
            let ago = Span::between(usable_until, now);
            write!(
                f,
                "Clients have no usable list: that of period {in_use} expired at {usable_until} ({ago} ago)."
            )?;
        }
        match self.spare() {
            _ if self.is_cut_off => write!(
                f,
                " This authority is cut off from most others, who may know better."
            ),
            2.. => write!(f, " The network can take {} more failures.", self.spare()),
            1 => write!(f, " The network can take 1 more failure."),
            0 => write!(f, " The network can take no more failures."),
            _ if !self.lacks_quorum() => write!(
                f,
                " The next list depends on authorities that are back, and have yet to take part in a round."
            ),
            _ => write!(
                f,
                " Nothing can be published: it takes {quorum} authorities, and {working} {} working.",
                if working == 1 { "is" } else { "are" }
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn line(now_ms: u64, working: usize) -> String {
        let outlook = Outlook {
            now: Timestamp(now_ms),
            in_use: Period(7),
            valid_until: Timestamp(60_000),
            usable_until: Timestamp(240_000),
            working,
            returned: 0,
            quorum: 6,
            is_cut_off: false,
        };
        outlook.to_string().replace("1970-01-01T00:", "")
    }

    #[test]
    fn one_authority_is_singular() {
        assert!(line(0, 1).ends_with("and 1 is working."));
    }

    #[test]
    fn the_line_changes_as_the_list_goes_stale_and_expires() {
        assert_eq!(
            line(59_999, 9),
            "Clients have the list of period 7, current until 01:00Z and usable until 04:00Z (in 3 minutes). The network can take 3 more failures."
        );
        assert_eq!(
            line(60_000, 7),
            "Clients have the stale list of period 7, usable until 04:00Z (in 3 minutes). The network can take 1 more failure."
        );
        assert_eq!(
            line(240_000, 6),
            "Clients have the stale list of period 7, usable until 04:00Z (in 0 ms). The network can take no more failures."
        );
        assert_eq!(
            line(240_001, 5),
            "Clients have no usable list: that of period 7 expired at 04:00Z (1 ms ago). Nothing can be published: it takes 6 authorities, and 5 are working."
        );
    }
}
