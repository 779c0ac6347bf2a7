//! Which of two approved hand-overs for one epoch is the later.

use serde::{Deserialize, Serialize};

use crate::{
    Committee, Digest, Handover, HandoverError, Purpose, Seat, SecretKey, Signature, Statement,
    committee::add_approval,
};

/// A hand-over as operators pass it round, until a document names it. Documents don't need the rank.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RankedHandover {
    /// The hand-over.
    pub handover: Handover,
    /// Its place among others for the same epoch.
    pub rank: Rank,
}

/// The approvers' word that a hand-over replaces those with a lower number. The default is the
/// lowest, and needs no approvals.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rank {
    /// Higher is later.
    pub number: u64,
    /// By identity keys, in order of seat.
    pub approvals: Vec<(Seat, Signature)>,
}

impl From<Handover> for RankedHandover {
    fn from(handover: Handover) -> Self {
        Self {
            handover,
            rank: Rank::default(),
        }
    }
}

impl RankedHandover {
    /// Whether it takes the other's place. Of any two different ones, exactly one does.
    pub fn replaces(&self, other: &Self) -> bool {
        self.order() > other.order()
    }

    /// Adds the approval of the authority in `seat`, of both the hand-over and its rank.
    pub fn approve(&mut self, network: Digest, seat: Seat, identity: &SecretKey) {
        self.handover.approve(network, seat, identity);
        let signature = identity.sign(&self.statement(network));
        add_approval(&mut self.rank.approvals, seat, signature);
    }

    /// Checks that a quorum of the committee before it approved both.
    pub fn check(&self, before: &Committee, network: Digest) -> Result<(), HandoverError> {
        before.after(&self.handover, network)?;
        match self.rank.number {
            // A newcomer is given the hand-overs that have taken effect, and those have no rank.
            0 => Ok(()),
            _ => {
                before.check_draft(&self.handover)?;
                Ok(before.check_approvals(&self.statement(network), &self.rank.approvals)?)
            }
        }
    }

    fn order(&self) -> (u64, Digest) {
        (self.rank.number, self.handover.digest())
    }

    fn statement(&self, network: Digest) -> Statement {
        let (number, digest) = self.order();
        Statement {
            purpose: Purpose::HandoverRank,
            subject: Digest::of(format!("{digest} {number}").as_bytes()),
            ..self.handover.statement(network)
        }
    }
}
