//! A relay's folder, which one process holds at a time.

use std::path::{Path, PathBuf};

use curve25519_dalek::MontgomeryPoint;
use lanternway_announce::Acknowledgement;
use lanternway_files::config::{self, FileError};
use lanternway_files::create_private_dir;
use lanternway_files::{Draft, FolderLock, checked};
use lanternway_format::{Descriptor, MAX_DESCRIPTOR_BYTES, Network, PublicKey, SignedDescriptor};

use crate::evidence;

pub(crate) const IDENTITY_KEY: &str = "identity.key";
pub(crate) const SIGNING_KEY: &str = "signing.key";
/// A copy of the last signing key that counted.
pub(crate) const SPARE_KEY: &str = "signing.key.spare";
pub(crate) const FAMILY_CERTIFICATE: &str = "family.cert";
/// Holds the id of a key, and the highest revision of it that was ever sent.
const REVISION: &str = "revision";

pub(crate) struct Folder {
    dir: PathBuf,
    /// Nothing is written without it.
    lock: Option<FolderLock>,
}

impl Folder {
    pub fn open(dir: &Path) -> Result<Self, FileError> {
        lanternway_files::check_not_an_authoritys(dir)?;
        create_private_dir(dir)?;
        let lock = FolderLock::take(dir, "another relay is using this folder; stop it first")?;
        Draft::remove_all(dir);
        Ok(Self {
            dir: dir.into(),
            lock: Some(lock),
        })
    }

    /// For reading, beside a process that may hold it.
    pub fn look_at(dir: &Path) -> Result<Self, FileError> {
        lanternway_files::check_not_an_authoritys(dir)?;
        let (dir, lock) = (dir.into(), None);
        Ok(Self { dir, lock })
    }

    /// The same, for reading.
    pub fn unheld(&self) -> Self {
        let (dir, lock) = (self.dir.clone(), None);
        Self { dir, lock }
    }

    pub fn is_held(&self) -> bool {
        self.lock.is_some()
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn documents(&self) -> PathBuf {
        self.dir.join("documents")
    }

    pub fn proofs(&self) -> PathBuf {
        self.dir.join("proofs")
    }

    /// Holds the id of a key that is known to be retired. The systemd units don't start while it exists.
    pub fn retired_file(&self) -> PathBuf {
        self.dir.join("retired")
    }

    pub fn onion_file(&self) -> PathBuf {
        self.dir.join("onion.key")
    }

    pub fn onion_key(&self) -> OwnOnionKey {
        OwnOnionKey {
            path: self.onion_file(),
            is_held: self.is_held(),
        }
    }

    /// The last acknowledged descriptor, if it is of this key and network. A damaged one is set
    /// aside, since the authorities know the revision too.
    pub fn last(&self, network: &Network, key: PublicKey) -> Result<Option<Descriptor>, FileError> {
        let path = self.dir.join(evidence::DESCRIPTOR);
        if !(path.try_exists()).map_err(|error| FileError::new(&path, error))? {
            return Ok(None);
        }
        let bytes = config::read_bytes(&path, 16 * MAX_DESCRIPTOR_BYTES as u64)?;
        match SignedDescriptor::parse(bytes.into()) {
            Ok(signed) => {
                let is_own = signed.profile().identity == key && signed.verify(network).is_ok();
                Ok(is_own.then(|| signed.descriptor().clone()))
            }
            Err(_) if !self.is_held() => Ok(None),
            Err(error) => {
                let aside = checked::set_aside(&path)?;
                tracing::warn!("{error}; it was set aside as {}", aside.display());
                Ok(None)
            }
        }
    }

    /// The highest revision of this key that was sent, with a receipt or without. The authorities know
    /// all but those that liars have kept, so a file that can't be read stops nothing.
    pub fn highest_sent(&self, key: PublicKey) -> Option<u32> {
        read_revision(&self.dir.join(REVISION), key)
    }

    /// What keeps [`highest_sent`](Self::highest_sent) up to date.
    pub fn revision_writer(&self, key: PublicKey) -> impl Fn(u32) + Send + Sync + use<> {
        let path = self.dir.join(REVISION);
        move |revision| {
            let line = format!("{} {revision}\n", key.id());
            if let Err(error) = config::write_atomically(&path, line.as_bytes()) {
                tracing::warn!("the revision is not saved: {error}");
            }
        }
    }

    /// What saves a receipt and what it is for, as evidence for `audit`. The upload has taken effect, so a full
    /// disk costs only the evidence.
    pub fn receipt_writer(
        &self,
    ) -> impl Fn(&SignedDescriptor, &Acknowledgement) + Send + Sync + use<> {
        let dir = self.dir.clone();
        move |descriptor, acknowledgement| {
            if let Err(error) = evidence::write(&dir, descriptor, &acknowledgement.receipt) {
                tracing::warn!("the receipt is not saved: {error}");
            }
        }
    }
}

/// The folder's [`onion_file`](Folder::onion_file).
#[derive(Clone)]
pub(crate) struct OwnOnionKey {
    path: PathBuf,
    is_held: bool,
}

impl OwnOnionKey {
    /// Its public half. A look at the folder doesn't miss one that a start would make.
    pub fn read(&self) -> Result<PublicKey, FileError> {
        if !self.is_held && !is_there(&self.path) {
            return Ok(PublicKey::default());
        }
        let secret = config::read_key(&self.path)?.expose_seed();
        Ok(PublicKey(MontgomeryPoint::mul_base_clamped(secret).0))
    }
}

/// A link that leads nowhere is a file that can't be read, and not one that was never given.
pub(crate) fn is_there(path: &Path) -> bool {
    path.symlink_metadata().is_ok()
}

fn read_revision(path: &Path, key: PublicKey) -> Option<u32> {
    let text = config::read_text(path, 1024).ok()?;
    let revision = text.strip_prefix(&key.id().to_string())?;
    revision.trim().parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_descriptor_of_release_0_1_is_read() {
        let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/relay-v1");
        let network = lanternway_files::read_network(&fixture.join("network.toml")).unwrap();
        let (dir, name) = (tempfile::tempdir().unwrap(), evidence::DESCRIPTOR);
        std::fs::copy(fixture.join(name), dir.path().join(name)).unwrap();
        let key = "vrFO1gb6e0CzOEkE6itFbkqBKswB6PxjvRLvjTHIAJ8"
            .parse()
            .unwrap();
        let last = Folder::open(dir.path()).unwrap().last(&network, key);
        assert_eq!(last.unwrap().unwrap().profile.revision, 1);
    }

    #[test]
    fn a_draft_that_a_kill_left_is_cleared_away() {
        let dir = tempfile::tempdir().unwrap();
        let left = Draft::write(&dir.path().join(REVISION), b"half").unwrap();
        Folder::open(dir.path()).unwrap();
        assert!(left.is_cancelled());
    }
}
