//! Why an input is refused. Messages that are merely late or repeated are dropped quietly.

use lanternway_codec::DecodeError;
use lanternway_format::{
    Digest, EndorsementError, Epoch, HandoverError, Period, PublicKey, Purpose, Seat, VerifyError,
};

use crate::{CertificateError, EquivocationError, EvidenceError, View, message::MessageError};

/// What is wrong with a peer's message, or with what the driver gave. "It" is the sender.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message names its fields")]
pub enum Offence {
    #[error(transparent)]
    Message(#[from] MessageError),
    #[error(transparent)]
    Signature(#[from] EndorsementError),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    Vote(#[from] EvidenceError),
    #[error("the document is not valid: {0}")]
    Document(#[from] VerifyError),
    #[error("the document can't be decoded: {0}")]
    Delta(#[from] DecodeError),
    #[error("the hand-over is not valid: {0}")]
    Handover(#[from] HandoverError),
    #[error("the proof is not valid: {0}")]
    Proof(#[from] EquivocationError),

    // Claims and proposals.
    #[error("its {} belongs to no step of a round", .0.label())]
    NotAStep(Purpose),
    #[error("its vote for period {period} names a parent of period {parent}")]
    ParentNotEarlier { period: Period, parent: Period },
    #[error("its proposal for view {view} is not one by that view's leader, seat {leader}")]
    ProposalNotByLeader { view: View, leader: Seat },
    #[error("it passes on the proposal of seat {leader}")]
    ProposalPassedOn { leader: Seat },
    #[error("its proposal lacks the certificate for view {0}")]
    ProposalNotJustified(View),
    #[error("its proposal doesn't repeat the prepared document {0}")]
    ProposalIgnoresLock(Digest),
    #[error("its proposal lacks the votes of {0} different authorities, in order of seat")]
    ProposalLacksVotes(usize),
    #[error("its proposal names something by seat {0} that is no vote of this round")]
    ProposalNamesOtherVote(Seat),
    #[error("it proposes {proposed}, and its votes merge to {merged}")]
    ProposalIsNotTheMerge { proposed: Digest, merged: Digest },
    #[error("its commit certificate is a quorum's {}", .0.label())]
    NotACommitCertificate(Purpose),

    // Changing views.
    #[error("its view certificate is empty")]
    EmptyViewCertificate,
    #[error("its view certificate mixes requests for views {0} and {1}")]
    MixedViews(View, View),
    #[error("the request of seat {0} for a view is not what was signed")]
    RequestNotAsSigned(Seat),
    #[error("it lacks the prepare certificate that it reports")]
    PrepareCertificateMissing,
    #[error("its prepare certificate is of another kind or round")]
    NotAPrepareCertificate,

    // Fetching and catching up.
    #[error("it asks for {0} things at once")]
    FetchTooLarge(usize),
    #[error("it sent document {got} when asked for {asked}")]
    OtherBody { asked: Digest, got: Digest },
    #[error("it has {0} signatures, more than there are seats")]
    TooManySignatures(usize),
    #[error("it claims {0} certificates, more than there can be")]
    TooManyCertificates(usize),
    #[error("it shows the numbers of {0} hosts, more than there are seats")]
    TooManyTenures(usize),
    #[error("a host's number is not signed by a good key of {0}")]
    Tenure(PublicKey),

    // Uploads.
    #[error("its batch names seat {0} as the origin")]
    OtherOrigin(Seat),
    #[error("it is past its quota of uploads")]
    PastQuota,
    #[error("it accepts more than the batch holds")]
    AcceptsBeyondBatch,

    // Keys and hand-overs.
    #[error("it has {0} confirmations or releases, more than there are seats")]
    TooManyReleases(usize),
    #[error("a confirmation or release by seat {0} is for another hand-over")]
    ReleaseOfOtherHandover(Seat),
    #[error("another hand-over to epoch {epoch} has a higher rank, or can no longer be replaced")]
    HandoverSuperseded { epoch: Epoch },
    #[error(
        "the document of period {0} has a hand-over that this authority doesn't expect, and its keys have expired; it waits for more peers to back it, or for that hand-over to be installed"
    )]
    LapsedDocument(Period),
    #[error(
        "the key folder's `*-{epoch}.pledge` files hold a hand-over of another network, and it is ignored; if that was a rehearsal, delete those that are older than this network"
    )]
    ForeignPledge { epoch: Epoch },
    #[error("the revocation is not signed by the identity key {0}")]
    ForgedRevocation(PublicKey),
    #[error("the new signing key is another authority's")]
    ForeignKey,
}

/// Refuses a message for which `holds` is false.
pub(crate) fn require(holds: bool, otherwise: Offence) -> Result<(), Offence> {
    holds.then_some(()).ok_or(otherwise)
}
