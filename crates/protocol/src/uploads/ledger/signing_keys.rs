//! What a relay's signing key may upload while its identity key is offline.

use lanternway_format::{DescriptorError, RelayCertificateError, SignedDescriptor, Timestamp};

use super::{Ledger, MAX_WAITING_REVISIONS};
use crate::{UploadError, context::Context};

/// Checks a descriptor against its certificate, if it has one.
pub(super) fn check(
    cx: &Context,
    descriptor: &SignedDescriptor,
    posted: Timestamp,
) -> Result<(), UploadError> {
    let Some(certificate) = descriptor.certificate() else {
        return Ok(());
    };
    let newest = cx.newest_body().ok_or(UploadError::NotReady)?;
    let verdict = || {
        // Release 0.4 can read this version no better than that of extras.
        if !newest.takes_extras() {
            return Err(RelayCertificateError::NotTaken(newest.merge_version));
        }
        certificate.check_time(posted)?;
        // A late upload is renewed by its date, and must pass then if it does now.
        certificate.check_time(descriptor.descriptor().published)?;
        certificate.check_profile(descriptor.profile())
    };
    Ok(verdict().map_err(DescriptorError::from)?)
}

impl Ledger {
    /// How many revisions of its relay may be new since the last document, this one included. The first under a
    /// later certificate has room of its own, which a thief of the earlier key can't use up.
    pub(super) fn most_new_revisions(&self, descriptor: &SignedDescriptor) -> usize {
        let highest = || self.revisions.highest(descriptor.profile().identity.id());
        match descriptor.certificate() {
            Some(later) if highest() < Some(*later.revisions().start()) => {
                2 * MAX_WAITING_REVISIONS
            }
            _ => MAX_WAITING_REVISIONS,
        }
    }
}
