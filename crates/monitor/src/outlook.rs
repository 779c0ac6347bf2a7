//! What clients have now, until when, and how many more failures the network can take.

use std::fmt;

use lanternway_format::{Period, Timestamp};
use serde::{Deserialize, Serialize};

use super::{Check, Level, NoPass, Span};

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
    /// The document that is signed and not yet in use, if there is one.
    pub next: Option<NextList>,
    /// The most authorities that can vote, weren't missing in the last round, and have no link that is
    /// known to be broken, to the reporter or among themselves.
    pub working: usize,
    /// The same, counting only authorities and links that are known to work.
    pub proven: usize,
    /// How many more would be working, but for broken links.
    pub left_out: usize,
    /// How many more were away in that round, and have a link again.
    pub returned: usize,
    /// How many it takes to publish.
    pub quorum: usize,
    /// Whether the others could be publishing without the reporter's knowing.
    pub is_cut_off: bool,
    /// Whether more peers than can lie say that they have a newer document.
    pub is_behind: bool,
    /// A link that broke within so many milliseconds before `now` may still count.
    pub blind_ms: i64,
}

/// A list that clients are to switch to.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NextList {
    /// Its period.
    pub period: Period,
    /// When they switch.
    pub valid_after: Timestamp,
    /// When they refuse it.
    pub usable_until: Timestamp,
}

impl Outlook {
    /// How many more authorities are known to be able to fail. Below zero, how many must return.
    pub fn spare(&self) -> i64 {
        // An unknown link gives nothing to spare, and is no sign of an outage either.
        self.beyond_quorum(self.proven)
            .max(0)
            .min(self.beyond_quorum(self.working))
    }

    fn beyond_quorum(&self, count: usize) -> i64 {
        (count as i64).saturating_sub(self.quorum as i64)
    }

    /// Whether there would be more to spare if the unknown links all worked.
    fn is_unsure(&self) -> bool {
        self.spare() < self.beyond_quorum(self.working)
    }

    /// Whether an authority may stop now.
    pub(super) fn has_a_spare(&self) -> Check {
        Err(match self.spare() {
            1.. => return Ok(()),
            _ if self.is_unsure() => {
                NoPass::not_checked("it doesn't know that enough of the others reach each other")
            }
            _ if self.left_out > 0 => {
                NoPass::failed("a link is broken, and it knows of no authority to spare")
            }
            _ => NoPass::failed("it knows of no authority to spare"),
        })
    }

    /// What an answer that rests on this, and is given at `now`, can't have seen.
    pub(super) fn blind_spot(&self, now: Timestamp) -> String {
        let blind = Span(self.blind_ms.saturating_add(Span::between(self.now, now).0));
        format!(
            "a fault of the last {blind} may not show yet, nor a link that has grown slow since the last round"
        )
    }

    /// Whether there may be documents that the reporter lacks.
    pub(super) fn may_be_outdated(&self) -> bool {
        self.is_cut_off || self.is_behind
    }

    /// When clients are left without a list, if no more is signed.
    pub(super) fn runs_out(&self) -> Timestamp {
        let in_time = self.next.filter(|it| it.valid_after <= self.usable_until);
        in_time.map_or(self.usable_until, |it| it.usable_until)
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
        self.write_lists(f)?;
        self.write_spare(f)
    }
}

impl Outlook {
    fn write_lists(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            now,
            in_use,
            valid_until,
            usable_until,
            ..
        } = *self;
        let clients = match self.may_be_outdated() && !self.is_current() {
            true => "As far as this authority knows, clients",
            false => "Clients",
        };
        let until = |end| match end < self.runs_out() {
            true => format!("usable until {end}"),
            false => format!("usable until {end} (in {})", Span::between(now, end)),
        };
        let usable = until(usable_until);
        if in_use == Period(0) {
            write!(f, "Clients have no list that this authority knows of.")?;
        } else if self.is_current() {
            write!(
                f,
                "{clients} have the list of period {in_use}, current until {valid_until} and {usable}."
            )?;
        } else if now <= usable_until {
            write!(
                f,
                "{clients} have the stale list of period {in_use}, {usable}."
            )?;
        } else {
            let ago = Span::between(usable_until, now);
            write!(
                f,
                "{clients} have no usable list: that of period {in_use} expired at {usable_until} ({ago} ago)."
            )?;
        }
        self.next.map_or(Ok(()), |next| {
            write!(
                f,
                " That of period {} is signed, comes into use in {}, and is {}.",
                next.period,
                Span::between(now, next.valid_after),
                until(next.usable_until)
            )
        })
    }

    fn write_spare(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (working, quorum, spare) = (self.working, self.quorum, self.spare());
        let failures = match spare {
            2.. => format!("{spare} more failures"),
            1 => "1 more failure".into(),
            _ => "no more failures".into(),
        };
        match spare {
            _ if self.is_cut_off => write!(
                f,
                " This authority is cut off from most others, who may know better."
            ),
            _ if self.is_unsure() => write!(
                f,
                " Some links are unknown, and without them the network can take {failures}."
            ),
            0.. => write!(f, " The network can take {failures}."),
            _ if !self.lacks_quorum() => write!(
                f,
                " The next list depends on authorities that are back, and have yet to take part in a round."
            ),
            _ if working.saturating_add(self.left_out) >= quorum => write!(
                f,
                " Broken links may stop publication: it is assured by {quorum} authorities that all reach each other, and the largest such group has {working}."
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
            proven: working,
            quorum: 6,
            ..Outlook::default()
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
