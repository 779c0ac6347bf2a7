//! Which version of the merge's rules makes each document.

use std::{cmp::Reverse, fmt};

use serde::{Deserialize, Serialize};

use crate::{
    ApprovalError, Committee, Digest, Extras, FieldError, Period, Purpose, Seat, SecretKey,
    Signature, Statement, committee::add_approval, field::Fields,
};

/// What a document records once its network has changed merge versions, or is about to.
///
/// Spelled `NEXT HIGHEST ORDERED-FROM`. `before` has a line of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MergePlan {
    /// The version of the next document, unless an order sets another.
    pub next: u32,
    /// The highest version that the network has ever moved to.
    pub highest: u32,
    /// The [`MergeOrder::from`] of the last order that was carried out, or 0.
    pub ordered_from: Period,
    /// The version to which the network can go back, if its last move was up. It is the one that it left, or from
    /// merge version 7 on, 6 in place of one that [lacks something](Self::check_return).
    pub before: Option<u32>,
}

impl MergePlan {
    /// The first version whose releases know that a seat can be vacant.
    const VACANCY_VERSION: u32 = 7;

    /// How many offers of a version show that every honest member can run it, so that a move to it stops none.
    ///
    /// A vacant seat has nobody to stop. But earlier releases wait for it, and all who can run a version must merge alike.
    pub fn offers_needed(version: u32, committee: &Committee) -> usize {
        match version >= Self::VACANCY_VERSION {
            true => committee.holders().count(),
            false => committee.members().len(),
        }
    }

    /// How many approvals an order for this version needs.
    ///
    /// Liars may approve a version that they can't run. So a move up needs a quorum beyond them, or else everybody. A
    /// quorum is enough to go back, since every later release keeps the version used before.
    pub fn approvals_needed(
        &self,
        version: u32,
        committee: &Committee,
    ) -> Result<usize, OrderError> {
        if version > self.next {
            Ok((committee.quorum() + committee.liars())
                .min(Self::offers_needed(version, committee)))
        } else if version == self.next || Some(version) == self.before {
            Ok(committee.quorum())
        } else {
            Err(OrderError::NotUsedBefore(version))
        }
    }

    /// Refuses a return to a version that lists no [`Extras`], since it would drop those of every relay.
    ///
    /// No such order is made or carried, and a round takes no vote with one. The merge still [allows](Self::allows)
    /// it, since audits repeat the lists that carried one out.
    pub fn check_return(&self, version: u32) -> Result<(), OrderError> {
        match version < self.next.min(Extras::MERGE_VERSION) {
            true => Err(OrderError::LossyReturn(version)),
            false => Ok(()),
        }
    }

    /// Whether this order is to be carried out. It counts the approvals, and doesn't check them.
    pub fn allows(&self, order: &MergeOrder, committee: &Committee) -> Result<(), OrderError> {
        // An old order stays validly signed, so without this any vote could bring it back.
        if order.from <= self.ordered_from {
            return Err(OrderError::CarriedOut);
        }
        let (got, needed) = (
            order.approvals.len(),
            self.approvals_needed(order.version, committee)?,
        );
        if got < needed {
            return Err(OrderError::TooFewApprovals { got, needed });
        }
        Ok(())
    }

    pub(crate) fn read(fields: &mut Fields<'_>) -> Result<Self, FieldError> {
        Ok(Self {
            next: fields.next("a merge version")?,
            highest: fields.next("a merge version")?,
            ordered_from: Period(fields.next("a period")?),
            before: None,
        })
    }
}

impl fmt::Display for MergePlan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {} {}", self.next, self.highest, self.ordered_from)
    }
}

/// Why an order is passed over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message names its fields")]
pub enum OrderError {
    #[error("this order, or a later one, has been carried out already")]
    CarriedOut,
    #[error(
        "an order can go down only to the version on the list's `merge-before` line, and {0} is not that one"
    )]
    NotUsedBefore(u32),
    #[error(
        "no order can go back to merge version {0}, which would drop relays' capabilities and second keys"
    )]
    LossyReturn(u32),
    #[error("the order has {got} approvals and needs {needed}")]
    TooFewApprovals { got: usize, needed: usize },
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

    /// Of two orders, that of the higher rank counts.
    pub fn rank(&self) -> impl Ord + use<> {
        (self.from, self.until, Reverse(self.version))
    }

    /// Whether a vote for this period may carry it.
    pub fn covers(&self, period: Period) -> bool {
        (self.from..=self.until).contains(&period)
    }

    /// Checks that a quorum of this committee approved it.
    pub fn check(&self, committee: &Committee, network: Digest) -> Result<(), ApprovalError> {
        committee.check_approvals(&self.statement(network), &self.approvals)
    }

    /// The same order without the approvals that are not by this committee's members. A hand-over
    /// voids its leaver's, and the rest may still be enough.
    #[must_use]
    pub fn as_approved_by(&self, committee: &Committee, network: Digest) -> Self {
        let (mut order, statement) = (self.clone(), self.statement(network));
        order.approvals.retain(|(seat, signature)| {
            (committee.member(*seat)).is_some_and(|it| it.identity.verify(&statement, signature))
        });
        order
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
