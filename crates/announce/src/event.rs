//! What an agent tells its owner.

use std::net::SocketAddr;

use lanternway_format::{
    Advice, Flags, Period, RelayCertificateError, SignedDescriptor, Timestamp,
};
use tracing::{error, info, warn};

use crate::{Acknowledgement, NoReceipt, Unusable};

/// What an [`Agent`](crate::Agent) has to tell. Each period is that of a document.
#[derive(Debug)]
pub enum Event<'a> {
    /// This descriptor has a verified receipt.
    Acknowledged(&'a SignedDescriptor, &'a Acknowledgement),
    /// Every authority was tried in vain.
    Failed {
        /// How each failed.
        error: &'a NoReceipt,
        /// See [`NoReceipt::is_refusal`].
        is_refusal: bool,
        /// When they will be tried again.
        retry_at: Timestamp,
    },
    /// Its signing key can't sign the upload that is due. Probes are still answered, and a new key is tried at once.
    CannotSign(RelayCertificateError),
    /// The first document to list it since the receipt, or one that changes its flags. With its weight.
    Listed(Period, Flags, u32),
    /// It is listed, but clients have stopped using it.
    Unusable(Period, Unusable),
    /// The document lacks it, so it will be uploaded again.
    Missing(Period),
    /// Another holder of its key has replaced its entry.
    Displaced {
        /// The document that shows it.
        period: Period,
        /// Where the entry now points.
        address: Option<SocketAddr>,
        /// Whether it will be uploaded again, which it is unless another copy answers the probes.
        takes_back: bool,
    },
    /// Another holder of its key has taken it out of use, so this agent uploads nothing more.
    Withdrawn(Period),
    /// While it saw no documents, it may have been taken out of use, and the list doesn't tell. So it uploads nothing more.
    MaybeWithdrawn(Period),
    /// A document shows that its key has been retired, so it can never be listed again.
    Retired(Period),
    /// Its version isn't recommended, or this agent is too old or soon will be.
    Outdated(&'a Advice),
}

impl Event<'_> {
    /// Writes it to the log.
    pub fn log(&self) {
        match self {
            Self::Acknowledged(descriptor, acknowledgement) => info!(
                authority = %acknowledgement.authority,
                revision = descriptor.profile().revision,
                listed_from = acknowledgement.listed_from.0,
                "the upload has a receipt, and is listed from {}",
                acknowledgement.listed_at
            ),
            Self::Failed {
                error, retry_at, ..
            } => warn!("{error}; trying again at {retry_at}"),
            Self::CannotSign(cause) => error!("nothing can be uploaded: {cause}"),
            Self::Listed(period, flags, weight) => {
                info!(period = period.0, %flags, weight, "listed")
            }
            Self::Unusable(period, reason) => warn!(period = period.0, "not in use: {reason}"),
            Self::Missing(period) => warn!(period = period.0, "not listed; uploading again"),
            Self::Displaced {
                period,
                address,
                takes_back,
            } => {
                let place = address
                    .map(|address| format!(" at {address}"))
                    .unwrap_or_default();
                let outcome = if *takes_back {
                    "no other agent answers for it, so this one takes the entry back"
                } else {
                    "if it runs, stop one of the two, or retire the key if it was stolen"
                };
                warn!(
                    period = period.0,
                    "another copy of this key is listed{place} instead; {outcome}"
                );
            }
            Self::Withdrawn(period) => warn!(
                period = period.0,
                "it was taken out of use with --leave; start this agent again to bring it back"
            ),
            Self::MaybeWithdrawn(period) => warn!(
                period = period.0,
                "it may have been taken out of use with --leave while this agent saw no lists; start this agent again to bring it back"
            ),
            Self::Retired(period) => {
                error!(
                    period = period.0,
                    "this key has been retired for good; make a new one"
                );
            }
            Self::Outdated(advice @ Advice::TooOld(_)) => error!("{advice}"),
            Self::Outdated(advice) => warn!("{advice}"),
        }
    }
}
