//! What a relay signs with: its identity key, or what the offline machine has made for it.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use lanternway_announce::Identity;
use lanternway_files::config::FileError;
use lanternway_format::{
    Network, PublicKey, RelayCertificate, RelayCertificateError, Span, Timestamp,
};

use crate::folder::{FAMILY_CERTIFICATE, IDENTITY_KEY, SIGNING_KEY};
use crate::keys;
use crate::offline::{FamilyCertificate, SigningKey};

#[derive(Clone)]
pub(crate) struct Credentials {
    pub key: Arc<dyn Identity>,
    /// Where `key` came from.
    pub key_file: PathBuf,
    pub family: Option<FamilyCertificate>,
    /// That of the folder's signing key, even if the identity key signs, or the thief of an earlier one could go on.
    pub first_revision: u32,
    renew_from: Option<Timestamp>,
}

impl Credentials {
    pub fn expires(&self) -> Option<Timestamp> {
        Some(self.key.certificate()?.expires)
    }

    /// Whether the two, of one identity, would sign the same descriptor.
    pub fn is_like(&self, other: &Self) -> bool {
        let signs = |it: &Self| (it.key.certificate(), it.family, it.first_revision);
        signs(self) == signs(other)
    }

    /// Checks that the key can sign a revision above the `used` one now.
    pub fn check(&self, now: Timestamp, used: u32) -> Result<(), FileError> {
        let verdict = match self.key.certificate() {
            Some(it) if used >= it.last_revision => Err(RelayCertificateError::Superseded),
            Some(it) => it.check_time(now),
            None => Ok(()),
        };
        verdict.map_err(|cause| FileError::new(&self.key_file, cause))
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

    /// Changes when any of the files does, or what a link among them leads to.
    pub fn versions(&self) -> impl PartialEq + use<> {
        // No program can set the time of a change, as it can that of a modification.
        let version = |it: Metadata| (it.dev(), it.ino(), it.len(), it.ctime(), it.ctime_nsec());
        [&self.identity, &self.signing, &self.family]
            .map(|path| (is_there(path), path.metadata().map(version).ok()))
    }

    pub fn has_signing_key(&self) -> bool {
        is_there(&self.signing)
    }

    /// A signing key goes before the identity key, so that it can be tried out before that is taken away. But it
    /// waits for a list whose `merge_version` takes it, since older authorities would fail its answers to probes.
    ///
    /// It must be for the folder's `owner`, if that is known. Among many folders, another is far more likely a slip than a wish.
    pub fn read(
        &self,
        network: &Network,
        owner: Option<PublicKey>,
        merge_version: Option<u32>,
    ) -> Result<Credentials, FileError> {
        let signing = (self.has_signing_key()).then(|| SigningKey::read(&self.signing, network));
        let (signing, master) = (signing.transpose()?, keys::read_identity(&self.identity));
        if let Some(signing) = &signing {
            self.check_owner(
                signing.public(),
                master.as_ref().ok().map(|it| it.public()),
                owner,
            )?;
        }
        let first_revision = signing.as_ref().map_or(0, |it| it.first_revision);
        let is_taken = merge_version >= Some(RelayCertificate::MERGE_VERSION);
        let (renew_from, key, key_file) = match signing.filter(|_| is_taken || master.is_err()) {
            Some(it) => (
                Some(it.renew_from),
                Arc::new(it) as Arc<dyn Identity>,
                &self.signing,
            ),
            None => (None, master?, &self.identity),
        };
        let family = is_there(&self.family)
            .then(|| FamilyCertificate::read(&self.family, network, key.public()));
        Ok(Credentials {
            family: family.transpose()?,
            key,
            key_file: key_file.clone(),
            first_revision,
            renew_from,
        })
    }

    fn check_owner(
        &self,
        named: PublicKey,
        master: Option<PublicKey>,
        owner: Option<PublicKey>,
    ) -> Result<(), FileError> {
        let rest = match (master, owner) {
            (Some(other), _) if other != named => format!(
                "but {} holds the key of {}; remove one of the two",
                self.identity.display(),
                other.id()
            ),
            (None, Some(own)) if own != named => format!(
                "and this is the folder of {}; to give that identity up, delete the folder's `descriptor` and start the relay anew",
                own.id()
            ),
            _ => return Ok(()),
        };
        Err(FileError::new(
            &self.signing,
            format!("it is for relay {}, {rest}", named.id()),
        ))
    }
}

/// A link that leads nowhere is a file that can't be read, and not one that was never given.
fn is_there(path: &Path) -> bool {
    path.symlink_metadata().is_ok()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use lanternway_format::testing::TestNetwork;
    use lanternway_net::system_time;

    use super::*;
    use crate::Master;

    #[test]
    fn the_identity_key_signs_while_it_is_here_and_the_network_takes_no_other() {
        let (dir, hour) = (tempfile::tempdir().unwrap(), Duration::from_secs(3600));
        let network = TestNetwork::with(system_time(), hour, |_| {}).network;
        let mut master = Master::create(dir.path()).unwrap();
        (master.renew(&network, system_time(), hour, true, dir.path())).unwrap();
        let files = KeyFiles::new(dir.path(), None);
        let read = |version| files.read(&network, None, version).unwrap();
        let is_certified = |version| read(version).expires().is_some();
        assert_eq!(
            [None, Some(6), Some(7)].map(is_certified),
            [false, false, true]
        );
        assert_eq!(read(Some(6)).first_revision, read(Some(7)).first_revision);
        std::fs::remove_file(&files.identity).unwrap();
        assert!(is_certified(Some(6)));
    }

    #[test]
    fn a_key_file_has_a_new_version_when_one_of_the_same_length_and_date_takes_its_place() {
        let dir = tempfile::tempdir().unwrap();
        let files = KeyFiles::new(dir.path(), None);
        let put = |text: &str| {
            let draft = dir.path().join("draft");
            std::fs::write(&draft, text).unwrap();
            let file = std::fs::File::options().write(true).open(&draft).unwrap();
            file.set_modified(std::time::UNIX_EPOCH).unwrap();
            std::fs::rename(draft, &files.signing).unwrap();
            files.versions()
        };
        let (missing, first) = (files.versions(), put("one"));
        assert!(missing != files.versions() && first == files.versions());
        assert!(first != put("two"));
    }
}
