//! What a relay signs with: its identity key, or what the offline machine has made for it.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use lanternway_announce::Identity;
use lanternway_files::config::FileError;
use lanternway_format::{Network, PublicKey, RelayCertificateError, Span, Timestamp};

use crate::folder::{FAMILY_CERTIFICATE, IDENTITY_KEY, SIGNING_KEY};
use crate::keys;
use crate::offline::{FamilyCertificate, SigningKey};

#[derive(Clone)]
pub(crate) struct Credentials {
    pub key: Arc<dyn Identity>,
    /// Where `key` came from.
    pub key_file: PathBuf,
    pub family: Option<FamilyCertificate>,
    pub renew_from: Option<Timestamp>,
}

impl Credentials {
    pub fn identity(&self) -> PublicKey {
        self.key.public()
    }

    pub fn expires(&self) -> Option<Timestamp> {
        Some(self.key.certificate()?.expires)
    }

    /// Whether the two, of one identity, would sign the same descriptor.
    pub fn is_like(&self, other: &Self) -> bool {
        self.key.certificate() == other.key.certificate() && self.family == other.family
    }

    /// Checks that the key can sign a revision above the `used` one now.
    pub fn check(&self, now: Timestamp, used: u32) -> Result<(), FileError> {
        let verdict = match self.key.certificate() {
            Some(it) if used >= *it.revisions().end() => Err(RelayCertificateError::Superseded),
            Some(it) => it.check_time(now),
            None => Ok(()),
        };
        verdict.map_err(|cause| FileError::new(&self.key_file, cause))
    }

    /// The revision that follows the `used` one, and is out of reach of all earlier signing keys.
    pub fn revision_after(&self, used: u32) -> u32 {
        used.saturating_add(1).max(self.first_revision())
    }

    pub fn first_revision(&self) -> u32 {
        (self.key.certificate()).map_or(0, |it| *it.revisions().start())
    }

    /// What to tell the operator, once it is time to renew the signing key.
    pub fn reminder(&self, now: Timestamp) -> Option<String> {
        let expires = self.expires()?;
        (self.renew_from?..expires).contains(&now).then(|| {
            format!(
                "the signing key expires in {}, at {expires}; make a new one with `lanternway relay-keys renew`",
                Span::between(now, expires)
            )
        })
    }
}

/// The files that [`Credentials`] come from. Any of them may be missing.
pub(crate) struct KeyFiles {
    pub identity: PathBuf,
    pub signing: PathBuf,
    pub family: PathBuf,
}

impl KeyFiles {
    pub fn new(dir: &Path, identity_key: Option<&Path>) -> Self {
        Self {
            identity: identity_key.map_or(dir.join(IDENTITY_KEY), Path::to_owned),
            signing: dir.join(SIGNING_KEY),
            family: dir.join(FAMILY_CERTIFICATE),
        }
    }

    /// The same relay's credentials with its identity key, if that is here.
    pub fn with_identity_key(&self, own: &Credentials) -> Option<Credentials> {
        let key = keys::read_identity(&self.identity).ok();
        Some(Credentials {
            key: key.filter(|it| it.public() == own.identity())?,
            key_file: self.identity.clone(),
            family: own.family,
            renew_from: None,
        })
    }

    pub fn has_signing_key(&self) -> bool {
        is_there(&self.signing)
    }

    /// A signing key goes before the identity key, so that it can be tried out before that is taken away.
    ///
    /// It must be for the folder's `owner`, if that is known. Among many folders, another is far more likely a slip than a wish.
    pub fn read(
        &self,
        network: &Network,
        owner: Option<PublicKey>,
    ) -> Result<Credentials, FileError> {
        let master = keys::read_identity(&self.identity);
        let (key, key_file, renew_from) = if self.has_signing_key() {
            let signing = SigningKey::read(&self.signing, network)?;
            if let Some(other) = master.ok().filter(|it| it.public() != signing.public()) {
                let cause = format!(
                    "it is for relay {}, but {} holds the key of {}; remove one of the two",
                    signing.public().id(),
                    self.identity.display(),
                    other.public().id()
                );
                return Err(FileError::new(&self.signing, cause));
            }
            if let Some(owner) = owner.filter(|it| *it != signing.public()) {
                let (its, own) = (signing.public().id(), owner.id());
                let cause = format!(
                    "it is for relay {its}, and this is the folder of {own}; to give that identity up, delete the folder's `descriptor` and start the relay anew"
                );
                return Err(FileError::new(&self.signing, cause));
            }
            let renew_from = Some(signing.renew_from);
            (
                Arc::new(signing) as Arc<dyn Identity>,
                &self.signing,
                renew_from,
            )
        } else {
            (master?, &self.identity, None)
        };
        let family = is_there(&self.family)
            .then(|| FamilyCertificate::read(&self.family, network, key.public()));
        Ok(Credentials {
            family: family.transpose()?,
            key,
            key_file: key_file.clone(),
            renew_from,
        })
    }
}

/// A link that leads nowhere is a file that can't be read, and not one that was never given.
fn is_there(path: &Path) -> bool {
    path.symlink_metadata().is_ok()
}
