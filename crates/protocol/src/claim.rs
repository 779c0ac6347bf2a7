//! The signed statements of a round, and proofs that an authority contradicted itself.

use std::{fmt, ops::Deref};

use lanternway_format::{
    Digest, Endorsement, EndorsementError, Epoch, Network, Period, Purpose, Revoked, Seat, Signer,
    Statement, Timestamp, Trust,
};
use serde::{Deserialize, Serialize};

/// One leader's turn in a round. A round starts in the first, and moves on when a leader fails.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct View(pub u64);

impl View {
    /// The view that a round starts in.
    pub const FIRST: Self = Self(0);

    /// The view after it.
    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl fmt::Display for View {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The question that a claim answers. Of two of one kind, the later is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Topic {
    /// Which vote it casts on a parent.
    Vote {
        /// The parent's period, or zero for a vote on no parent.
        parent: Period,
    },
    /// Which document it proposes as this view's leader.
    Proposal(View),
    /// Which proposal it supports in this view.
    Prepare(View),
    /// Which document it has seen a quorum prepare in this view.
    Commit(View),
    /// What it had prepared when it asked for this view.
    ViewChange(View),
    /// Which document it signs.
    Document,
    /// Which hand-over can no longer be replaced.
    Confirmation,
    /// Which hand-over it confirms after a voiding, though it knows of no final naming.
    Reconfirmation,
    /// For which hand-over it leaves the committee.
    Release,
    /// Which proposal it has merged itself in this view, and which document it had then.
    Vouch(View),
}

impl Topic {
    /// What a signature on it is labelled with.
    pub fn purpose(self) -> Purpose {
        self.encode().0
    }

    /// The view that it belongs to. What belongs to the whole round counts as the first view's.
    pub fn view(self) -> View {
        match self {
            Self::Proposal(view)
            | Self::Prepare(view)
            | Self::Vouch(view)
            | Self::Commit(view)
            | Self::ViewChange(view) => view,
            Self::Vote { .. }
            | Self::Document
            | Self::Confirmation
            | Self::Reconfirmation
            | Self::Release => View::FIRST,
        }
    }

    /// As it is signed, sent and stored: a purpose and a number.
    fn encode(self) -> (Purpose, u64) {
        match self {
            Self::Vote { parent } => (Purpose::Vote, parent.0),
            Self::Proposal(view) => (Purpose::Proposal, view.0),
            Self::Prepare(view) => (Purpose::Prepare, view.0),
            Self::Commit(view) => (Purpose::Commit, view.0),
            Self::ViewChange(view) => (Purpose::ViewChange, view.0),
            Self::Vouch(view) => (Purpose::Vouch, view.0),
            Self::Document => (Purpose::Document, 0),
            Self::Confirmation => (Purpose::Confirmation, 0),
            Self::Reconfirmation => (Purpose::Confirmation, 1),
            Self::Release => (Purpose::Release, 0),
        }
    }

    /// The topic with this purpose and number, if there is one.
    pub fn decode(purpose: Purpose, number: u64) -> Option<Self> {
        Some(match (purpose, number) {
            (Purpose::Vote, parent) => Self::Vote {
                parent: Period(parent),
            },
            (Purpose::Proposal, view) => Self::Proposal(View(view)),
            (Purpose::Prepare, view) => Self::Prepare(View(view)),
            (Purpose::Commit, view) => Self::Commit(View(view)),
            (Purpose::ViewChange, view) => Self::ViewChange(View(view)),
            (Purpose::Vouch, view) => Self::Vouch(View(view)),
            // A document's signature doesn't cover the number. If any were allowed, one signature
            // could pass for many claims.
            (Purpose::Document, 0) => Self::Document,
            (Purpose::Confirmation, 0) => Self::Confirmation,
            (Purpose::Confirmation, 1) => Self::Reconfirmation,
            (Purpose::Release, 0) => Self::Release,
            _ => return None,
        })
    }
}

/// What an authority says. An honest one says one `subject` for each value of the other fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "EncodedClaim", try_from = "EncodedClaim")]
pub struct Claim {
    /// What it is about.
    pub topic: Topic,
    /// The committee.
    pub epoch: Epoch,
    /// The round. For a release it is the first period released, and for a confirmation the next
    /// that its signer was to enter.
    pub period: Period,
    /// The digest of a vote, a document, a prepared value or a hand-over.
    pub subject: Digest,
}

#[derive(Serialize, Deserialize)]
struct EncodedClaim {
    purpose: Purpose,
    epoch: Epoch,
    period: Period,
    #[serde(rename = "slot")]
    number: u64,
    subject: Digest,
}

impl From<Claim> for EncodedClaim {
    fn from(
        Claim {
            topic,
            epoch,
            period,
            subject,
        }: Claim,
    ) -> Self {
        let (purpose, number) = topic.encode();
        Self {
            purpose,
            epoch,
            period,
            number,
            subject,
        }
    }
}

impl TryFrom<EncodedClaim> for Claim {
    type Error = &'static str;

    fn try_from(encoded: EncodedClaim) -> Result<Self, Self::Error> {
        Ok(Self {
            topic: Topic::decode(encoded.purpose, encoded.number).ok_or("no such kind of claim")?,
            epoch: encoded.epoch,
            period: encoded.period,
            subject: encoded.subject,
        })
    }
}

impl Claim {
    /// Its topic's [`Topic::purpose`].
    pub fn purpose(&self) -> Purpose {
        self.topic.purpose()
    }

    /// Its topic's [`Topic::view`].
    pub fn view(&self) -> View {
        self.topic.view()
    }

    /// What is signed. A document's signature covers its digest alone, so that clients can check it.
    pub fn statement(&self, network: &Network) -> Statement {
        let (purpose, number) = self.topic.encode();
        // The purpose, network, period, epoch and view are all signed, so a signature made for one
        // question can't be shown as the answer to another.
        let subject = match self.topic {
            Topic::Document => self.subject,
            _ => Digest::of_value(&(self.epoch, number, self.subject)),
        };
        network.statement(purpose, self.period, subject)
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
        // Only the steps of a round are judged. A confirmation's or a release's period doesn't name
        // a round, so two of them are not two answers in one. A parting is signed anew after a voiding.
        !matches!(
            self.topic,
            Topic::Confirmation
                | Topic::Reconfirmation
                | Topic::Release
                | Topic::Vouch(_)
                | Topic::ViewChange(View::FIRST)
        ) && self.subject != other.subject
            && (self.topic, self.epoch, self.period) == (other.topic, other.epoch, other.period)
    }
}

/// Something whose signatures are good. What an authority counts or acts on has this type.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Checked<T>(T);

impl<T> Checked<T> {
    /// For what this authority signed itself, or put together from checked parts.
    pub(crate) fn without_checking(value: T) -> Self {
        Self(value)
    }

    /// The value, to be sent or stored.
    pub fn into_inner(self) -> T {
        self.0
    }
}

impl<T> Deref for Checked<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

/// A claim and what is said to be one authority's signature.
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

    /// Checks the signature, whose key must not be `revoked`.
    pub fn check(self, trust: &Trust, revoked: Revoked) -> Result<Checked<Self>, EndorsementError> {
        let signed = [(self.claim.statement(trust.network()), &self.endorsement)];
        trust.check(self.claim.epoch, revoked, signed)?;
        Ok(Checked(self))
    }
}

/// A claim and what is said to be a quorum's signatures: a prepare or commit certificate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quorum {
    /// What they say.
    pub claim: Claim,
    /// In order of seat.
    pub endorsements: Vec<Endorsement>,
}

impl Quorum {
    /// Checks the signatures and their number.
    ///
    /// An honest peer may have gathered them before it saw our newest document, and may be locked
    /// on the result. If a revocation in that document made us refuse them, we would refuse every
    /// view change of that peer's, and with only six left the round would never end.
    pub fn check(self, trust: &Trust) -> Result<Checked<Self>, EndorsementError> {
        let statement = self.claim.statement(trust.network());
        let signed = self.endorsements.iter().map(|each| (statement, each));
        trust.check_quorum(self.claim.epoch, Revoked::ForGood, signed)?;
        Ok(Checked(self))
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

    /// Why it may not convict the owner of its keys, as far as `trust` knows at this time.
    pub fn doubt(&self, trust: &Trust, now: Timestamp) -> Option<Doubt> {
        let Claim { epoch, period, .. } = self.first.claim;
        let accused = trust.committee_at(epoch)?.member(self.first.seat())?;
        let keys = [self.first, self.second].map(|it| it.endorsement.certificate);
        let is_revoked =
            |when| (keys.iter()).any(|key| trust.is_revoked(&accused.identity, key, when));
        // The chain grows by at most one list a period, so it had come so far by then.
        let height =
            (trust.newest_height()).before(trust.newest_period().0.saturating_sub(period.0));
        if trust.network().is_void(period) {
            Some(Doubt::Void)
        } else if is_revoked(Revoked::BeforeBatch(height)) {
            Some(Doubt::Revoked)
        } else if is_revoked(Revoked::ByNow) || keys.iter().any(|key| key.until <= now.as_secs()) {
            Some(Doubt::Lapsed)
        } else {
            None
        }
    }
}

/// Why two signed claims that contradict each other may be no fault of the authority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Doubt {
    /// Authorities forget what they signed for void periods.
    #[error("its period is void")]
    Void,
    /// The lists had recorded that before the claims' period.
    #[error("its signing key had been revoked before its period, so a thief may have made it")]
    Revoked,
    /// A signature doesn't show when it was made. So it convicts only if somebody honest saw it before that.
    #[error("its signing key has expired or been revoked, so a thief may have made it since")]
    Lapsed,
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
