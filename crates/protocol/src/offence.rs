//! Why a peer's message is refused. Messages that are merely late or repeated are dropped quietly.

use lanternway_codec::DecodeError;
use lanternway_format::{EndorsementError, HandoverError, VerifyError};

use crate::{CertificateError, EquivocationError, EvidenceError, message::MessageError};

#[derive(Debug, thiserror::Error)]
pub(crate) enum Offence {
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
    #[error("{0}")]
    Rule(&'static str),
}

/// Refuses a message for which `holds` is false.
pub(crate) fn require(holds: bool, otherwise: &'static str) -> Result<(), Offence> {
    holds.then_some(()).ok_or(Offence::Rule(otherwise))
}
