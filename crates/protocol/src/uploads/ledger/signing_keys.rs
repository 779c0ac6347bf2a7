//! What a relay's signing key may upload while its identity key is offline.

use lanternway_format::{
    DescriptorError, RelayCertificate, RelayCertificateError, SignedDescriptor,
};

use super::MAX_WAITING_REVISIONS;
use crate::{UploadError, context::Context};

/// Checks that a new upload's certificate counts now, if it has one. Reading it has checked the rest.
pub(super) fn check(cx: &Context, descriptor: &SignedDescriptor) -> Result<(), UploadError> {
    let Some(certificate) = descriptor.certificate() else {
        return Ok(());
    };
    let verdict = match cx.newest_body().ok_or(UploadError::NotReady)?.merge_version {
        // Such a list forgets a revocation with the entry, so a thief could bring the relay back.
        old @ ..RelayCertificate::MERGE_VERSION if cx.listed(descriptor.profile()).is_none() => {
            Err(RelayCertificateError::NotTaken(old))
        }
        _ => certificate.check_time(cx.now.wall),
    };
    Ok(verdict.map_err(DescriptorError::from)?)
}

/// The revisions of one relay that we have accepted since the newest document.
#[derive(Clone, Copy, Default)]
pub(super) struct NewRevisions {
    count: usize,
    /// The highest that any of their keys may sign.
    reach: u32,
}

impl NewRevisions {
    /// The first under a later key has room of its own, which a thief of an earlier key can't use up.
    pub fn has_room_for(self, descriptor: &SignedDescriptor) -> bool {
        self.count < MAX_WAITING_REVISIONS * (1 + usize::from(reach(descriptor) > self.reach))
    }

    pub fn are_too_many_with(self, more: usize) -> bool {
        self.count + more > MAX_WAITING_REVISIONS
    }

    pub fn add(&mut self, descriptor: &SignedDescriptor) {
        (self.count, self.reach) = (self.count + 1, self.reach.max(reach(descriptor)));
    }
}

fn reach(descriptor: &SignedDescriptor) -> u32 {
    (descriptor.certificate()).map_or(u32::MAX, |it| it.last_revision)
}
