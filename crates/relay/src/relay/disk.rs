//! What a relay reads of its keys and revisions, in a form that another thread can take along.

use std::path::Path;
use std::sync::Arc;

use lanternway_format::{Network, PublicKey};

use super::Relay;
use crate::RelayError;
use crate::credentials::KeyFiles;
use crate::family::{self, Consent, Neighbours};
use crate::folder::Folder;

/// It doesn't hold the folder, so a read that hangs keeps nobody out of that.
pub(super) struct Disk {
    pub network: Arc<Network>,
    pub identity: PublicKey,
    pub files: KeyFiles,
    folder: Folder,
    neighbours: Neighbours,
    may_write: bool,
}

impl Relay {
    pub(super) fn disk(&self) -> Disk {
        let neighbours = self.berth.as_ref().map(|it| it.neighbours.clone());
        Disk {
            network: self.network.clone(),
            identity: self.identity,
            files: self.files.clone(),
            folder: self.folder.unheld(),
            neighbours: neighbours.unwrap_or_default(),
            may_write: self.folder.is_held(),
        }
    }
}

impl Disk {
    /// The family of a relay that names this `key`, and has been in the `last` one.
    pub fn family(
        &self,
        key: Option<&Path>,
        is_key_new: bool,
        last: Option<Consent>,
    ) -> Result<Option<Consent>, RelayError> {
        let sources = family::Sources {
            network: &self.network,
            identity: self.identity,
            files: &self.files,
            key,
            is_key_new,
            neighbours: &self.neighbours,
            may_write: self.may_write,
        };
        sources.read(last)
    }

    /// The highest that this folder has signed, as far as it can be read.
    pub fn used_revision(&self) -> u32 {
        let last = self.folder.last(&self.network, self.identity);
        let last = last.ok().flatten().map(|it| it.profile.revision);
        (last.max(self.folder.highest_sent(self.identity))).unwrap_or(0)
    }
}
