//! The signed statements of a round, and proofs that an authority contradicted itself.

use lanternway_format::{
    Digest, Endorsement, EndorsementError, Network, Period, Purpose, Revoked, Seat, Signer,
    Statement, Trust,
};
use serde::{Deserialize, Serialize};

/// What an authority says. An honest one says one `subject` for each value of the other fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// Vote, proposal, prepare, commit, view change, document or release.
    pub purpose: Purpose,
    /// The committee.
    pub epoch: u32,
    /// The round; for a release, the first period released.
    pub period: Period,
    /// The view; for a vote, its parent's period; otherwise zero.
    pub slot: u64,
    /// The digest of a vote, a document, a prepared value or a hand-over.
    pub subject: Digest,
}

impl Claim {
    /// What is signed. A document's signature covers its digest alone, so that clients can check it.
    pub fn statement(&self, network: &Network) -> Statement {
        let subject = match self.purpose {
            Purpose::Document => self.subject,
            _ => Digest::of_value(&(self.epoch, self.slot, self.subject)),
        };
        network.statement(self.purpose, self.period, subject)
    }

    /// Signs it as the authority in this seat.
    pub fn sign(self, network: &Network, signer: &Signer, seat: Seat) -> Signed {
        Signed {
            claim: self,
            endorsement: signer.endorse(seat, &self.statement(network)),
        }
    }

    /// Whether an honest authority could not sign both.
    pub fn contradicts(&self, other: &Self) -> bool {
        use Purpose::{Commit, Document, Prepare, Proposal, ViewChange, Vote};
        matches!(
            self.purpose,
            Vote | Proposal | Prepare | Commit | ViewChange | Document
        ) && self.subject != other.subject
            && *self
                == Self {
                    subject: self.subject,
                    ..*other
                }
    }
}

/// A claim and one authority's signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signed {
    /// What is said.
    pub claim: Claim,
    /// Who says it.
    pub endorsement: Endorsement,
}

impl Signed {
    /// The signer's seat.
    pub fn seat(&self) -> Seat {
        self.endorsement.seat
    }

    /// Checks the signature, which no revoked key may have made.
    pub fn check(&self, trust: &Trust) -> Result<(), EndorsementError> {
        trust.check(
            self.claim.epoch,
            Revoked::ByNow,
            [(self.claim.statement(trust.network()), &self.endorsement)],
        )
    }
}

/// A claim and a quorum's signatures: a prepare or commit certificate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quorum {
    /// What they say.
    pub claim: Claim,
    /// In order of seat.
    pub endorsements: Vec<Endorsement>,
}

impl Quorum {
    /// Checks the signatures and their number.
    pub fn check(&self, trust: &Trust) -> Result<(), EndorsementError> {
        let statement = self.claim.statement(trust.network());
        trust.check_quorum(
            self.claim.epoch,
            Revoked::ByNow,
            self.endorsements.iter().map(|each| (statement, each)),
        )
    }
}

/// Two signed claims that contradict each other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Equivocation {
    /// One claim.
    pub first: Signed,
    /// The other.
    pub second: Signed,
}

impl Equivocation {
    /// Checks the proof, and returns the seat that it accuses in the claims' epoch. It holds
    /// against keys that were revoked since, too.
    pub fn verify(&self, trust: &Trust) -> Result<Seat, EquivocationError> {
        let Self { first, second } = self;
        if first.seat() != second.seat() || !first.claim.contradicts(&second.claim) {
            return Err(EquivocationError::NoContradiction);
        }
        let signed =
            [first, second].map(|each| (each.claim.statement(trust.network()), &each.endorsement));
        trust.check(first.claim.epoch, Revoked::Ignored, signed)?;
        Ok(first.seat())
    }
}

/// Why two claims prove nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message explains itself")]
pub enum EquivocationError {
    #[error("the two messages are not one authority's different answers to one question")]
    NoContradiction,
    #[error(transparent)]
    Signature(#[from] EndorsementError),
}
