//! Which version of the merge's rules makes each document.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{
    ApprovalError, Committee, Digest, FieldError, Period, Purpose, Seat, SecretKey, Signature,
    Statement, committee::add_approval, text::Fields,
};

/// What a document records once its network has changed merge versions, or is about to.
///
/// Spelled `NEXT HIGHEST ORDERED-FROM`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MergePlan {
    /// The version of the next document, unless an order sets another.
    pub next: u32,
    /// The highest version that the network has ever moved to.
    pub highest: u32,
    /// The [`MergeOrder::from`] of the last order that was carried out, or 0.
    pub ordered_from: Period,
}

impl MergePlan {
    pub(crate) fn read(fields: &mut Fields<'_>) -> Result<Self, FieldError> {
        Ok(Self {
            next: fields.next("a merge version")?,
            highest: fields.next("a merge version")?,
            ordered_from: Period(fields.next("a period")?),
        })
    }
}

impl fmt::Display for MergePlan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {} {}", self.next, self.highest, self.ordered_from)
    }
}

/// The operators' order to use a merge version, higher or lower. It is carried out once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MergeOrder {
    /// The version to use.
    pub version: u32,
    /// The first period in which it can be carried out. Of two orders, the later one counts.
    pub from: Period,
    /// The last such period. Without one, a liar could keep an unused order for a worse day.
    pub until: Period,
    /// By identity keys, in order of seat.
    pub approvals: Vec<(Seat, Signature)>,
}

impl MergeOrder {
    /// Identifies the order, whoever approved it.
    pub fn digest(&self) -> Digest {
        Digest::of(format!("{} {} {}", self.version, self.from, self.until).as_bytes())
    }

    /// Adds the approval of the authority in `seat`.
    pub fn approve(&mut self, network: Digest, seat: Seat, identity: &SecretKey) {
        let signature = identity.sign(&self.statement(network));
        add_approval(&mut self.approvals, seat, signature);
    }

    /// Whether a vote for this period may carry it.
    pub fn covers(&self, period: Period) -> bool {
        (self.from..=self.until).contains(&period)
    }

    /// Checks that a quorum of this committee approved it.
    pub fn check(&self, committee: &Committee, network: Digest) -> Result<(), ApprovalError> {
        committee.check_approvals(&self.statement(network), &self.approvals)
    }

    fn statement(&self, network: Digest) -> Statement {
        Statement {
            purpose: Purpose::MergeOrder,
            network,
            period: self.from,
            subject: self.digest(),
        }
    }
}
