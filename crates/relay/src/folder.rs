//! A relay's folder, which one process holds at a time.

use std::fs::File;
use std::path::{Path, PathBuf};

use curve25519_dalek::MontgomeryPoint;
use lanternway_announce::Acknowledgement;
use lanternway_files::config::{self, FileError};
use lanternway_files::keyring::create_private_dir;
use lanternway_files::{checked, take_over};
use lanternway_format::{Descriptor, MAX_DESCRIPTOR_BYTES, Network, PublicKey, SignedDescriptor};

pub(crate) struct Folder {
    dir: PathBuf,
    _lock: File,
}

impl Folder {
    pub fn open(dir: &Path) -> Result<Self, FileError> {
        create_private_dir(dir)?;
        let lock = File::open(dir).map_err(|error| FileError::new(dir, error))?;
        take_over(|| lock.try_lock(), |_| true).map_err(|_| {
            FileError::new(dir, "another relay is using this folder; stop it first")
        })?;
        Ok(Self {
            dir: dir.into(),
            _lock: lock,
        })
    }

    pub fn identity_file(&self) -> PathBuf {
        self.dir.join("identity.key")
    }

    pub fn documents(&self) -> PathBuf {
        self.dir.join("documents")
    }

    /// Holds the id of a key that is known to be retired. The systemd units don't start while it exists.
    pub fn retired_file(&self) -> PathBuf {
        self.dir.join("retired")
    }

    /// The public half of `onion.key`, which is made if it is missing.
    pub fn onion_key(&self) -> Result<PublicKey, FileError> {
        let secret = config::read_or_create_key(&self.dir.join("onion.key"))?.expose_seed();
        Ok(PublicKey(MontgomeryPoint::mul_base_clamped(secret).0))
    }

    /// The last acknowledged descriptor, if it is of this key and network. A damaged one is set
    /// aside, since the authorities know the revision too.
    pub fn last(&self, network: &Network, key: PublicKey) -> Result<Option<Descriptor>, FileError> {
        let path = self.dir.join("descriptor");
        if !path.exists() {
            return Ok(None);
        }
        let bytes = config::read_bytes(&path, 16 * MAX_DESCRIPTOR_BYTES as u64)?;
        match SignedDescriptor::parse(bytes.into()) {
            Ok(signed) => {
                let is_own = signed.profile().identity == key && signed.verify(network).is_ok();
                Ok(is_own.then(|| signed.descriptor().clone()))
            }
            Err(error) => {
                let aside = checked::set_aside(&path)?;
                tracing::warn!("{error}; it was set aside as {}", aside.display());
                Ok(None)
            }
        }
    }

    /// Saves a receipt and what it is for, as evidence for `audit`.
    pub fn keep(
        &self,
        descriptor: &SignedDescriptor,
        acknowledgement: &Acknowledgement,
    ) -> Result<(), FileError> {
        config::write_atomically(&self.dir.join("descriptor"), descriptor.bytes())?;
        config::write_atomically(
            &self.dir.join("receipt"),
            &acknowledgement.receipt.to_bytes(),
        )
    }
}
