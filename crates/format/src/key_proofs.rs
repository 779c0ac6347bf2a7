//! The parameter `key-proofs`: whether relays prove their keys as circuits are built, so that clients need
//! only the map.

use crate::{Body, Timestamp, admission::params::KEY_PROOFS};

/// The first release that checks key proofs.
pub const KEY_PROOFS_RELEASE: &str = "0.5.0";

/// Why `key-proofs` has no effect, though it is set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyProofsHindrance {
    /// A client that asks for no proof would stand out, so all that can't must first be too old.
    #[error("it needs a `required-version` of at least {KEY_PROOFS_RELEASE}")]
    NoRequiredVersion,
    /// Older releases still have time to upgrade.
    #[error("it waits for the time of `required-version`, which is {0}")]
    NotBefore(Timestamp),
    /// There is nothing to check a proof against.
    #[error("documents of merge version {0} have no map")]
    MergeVersion(u32),
}

impl<E> Body<E> {
    /// Whether every hop of a path from this list must prove its key, so that the map is enough.
    pub fn proves_keys(&self) -> bool {
        self.param(KEY_PROOFS.name).is_some() && self.key_proofs_hindrance().is_none()
    }

    /// Why they needn't, if it has the parameter all the same.
    pub fn key_proofs_hindrance(&self) -> Option<KeyProofsHindrance> {
        self.param(KEY_PROOFS.name)?;
        let required = (self.required_version.as_ref()).filter(|it| it.reaches(KEY_PROOFS_RELEASE));
        match required.map(|required| required.from) {
            None => Some(KeyProofsHindrance::NoRequiredVersion),
            // The lines `log` and `parts` came together, and only the first is in a map's header.
            _ if self.log.is_none() => Some(KeyProofsHindrance::MergeVersion(self.merge_version)),
            Some(from) => (from > self.valid_after).then_some(KeyProofsHindrance::NotBefore(from)),
        }
    }
}
