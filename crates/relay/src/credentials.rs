//! What a relay signs with: its identity key, or what the offline machine has made for it.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use lanternway_announce::Identity;
use lanternway_files::config::FileError;
use lanternway_format::{
    AuthoritiesTime, Network, PublicKey, RelayCertificate, RelayCertificateError, Span, Timestamp,
};

use crate::folder::{FAMILY_CERTIFICATE, IDENTITY_KEY, SIGNING_KEY, SPARE_KEY, is_there};
use crate::keys;
use crate::offline::SigningKey;

#[derive(Clone)]
pub(crate) struct Credentials {
    pub key: Arc<dyn Identity>,
    /// Where `key` came from.
    pub key_file: PathBuf,
    /// That of the folder's signing key, even if the identity key signs, or the thief of an earlier one could go on.
    pub first_revision: u32,
    /// Whether it has been found good by the authorities' time.
    pub is_proven: bool,
    /// The same as `key`, if that is a signing key.
    signing: Option<Arc<SigningKey>>,
}

impl Credentials {
    pub fn of_identity(key: Arc<dyn Identity>, file: &Path) -> Self {
        Self {
            key,
            key_file: file.into(),
            first_revision: 0,
            is_proven: false,
            signing: None,
        }
    }

    fn of_signing_key(key: SigningKey, file: &Path) -> Self {
        let key = Arc::new(key);
        Self {
            first_revision: key.first_revision(),
            signing: Some(key.clone()),
            ..Self::of_identity(key, file)
        }
    }

    pub fn expires(&self) -> Option<Timestamp> {
        Some(self.key.certificate()?.expires)
    }

    /// The revision with which these begin, in a folder that has `used` this one.
    pub fn least_revision(&self, used: u32) -> u32 {
        used.saturating_add(1).max(self.first_revision)
    }

    /// Whether the two, of one identity, would sign the same descriptor.
    pub fn is_like(&self, other: &Self) -> bool {
        let signs = |it: &Self| (it.key.certificate(), it.first_revision);
        signs(self) == signs(other)
    }

    /// Whether authorities take its answers to probes. Until they have told the time, every key is presumed good.
    pub fn is_live(&self, now: Option<AuthoritiesTime>) -> bool {
        (self.key.certificate().zip(now)).is_none_or(|(it, now)| it.check_time(now.time).is_ok())
    }

    /// Checks that a command could upload with it now, above the `used` revision.
    pub fn check(&self, now: Option<AuthoritiesTime>, used: u32) -> Result<(), FileError> {
        let Some(certificate) = self.key.certificate() else {
            return Ok(());
        };
        let next = now.map_or(0, |it| it.revision).max(used.saturating_add(1));
        let room = (next <= certificate.last_revision).then_some(());
        (now.map_or(Ok(()), |it| certificate.check_time(it.time)))
            .and(room.ok_or(RelayCertificateError::Superseded))
            .map_err(|cause| FileError::new(&self.key_file, cause))
    }

    /// What to tell the operator, once the signing key nears its expiry or its last revision.
    pub fn reminder(&self, now: AuthoritiesTime) -> Option<String> {
        let (signing, certificate) = (self.signing.as_ref()?, self.key.certificate()?);
        let used_up = now.time + now.until(certificate.last_revision);
        let (end, event) = match used_up < certificate.expires {
            true => (used_up, "runs out of revisions"),
            false => (certificate.expires, "expires"),
        };
        (now.time < end && end.since(now.time) <= signing.notice()).then(|| {
            format!(
                "the signing key {event} in {}, at {end}; make a new one with `lanternway relay-keys renew`",
                Span::between(now.time, end)
            )
        })
    }
}

/// The files that [`Credentials`] come from. Any of them may be missing.
#[derive(Clone)]
pub(crate) struct KeyFiles {
    pub identity: PathBuf,
    pub signing: PathBuf,
    pub family: PathBuf,
    spare: PathBuf,
}

impl KeyFiles {
    pub fn new(dir: &Path, identity_key: Option<&Path>) -> Self {
        Self {
            identity: identity_key.map_or(dir.join(IDENTITY_KEY), Path::to_owned),
            signing: dir.join(SIGNING_KEY),
            family: dir.join(FAMILY_CERTIFICATE),
            spare: dir.join(SPARE_KEY),
        }
    }

    /// Changes when any of the files does, or what a link among them leads to.
    pub fn versions(&self) -> impl PartialEq + Send + use<> {
        // No program can set the time of a change, as it can that of a modification.
        let version = |it: Metadata| (it.dev(), it.ino(), it.len(), it.ctime(), it.ctime_nsec());
        [&self.identity, &self.signing, &self.family]
            .map(|path| (is_there(path), path.metadata().map(version).ok()))
    }

    pub fn has_signing_key(&self) -> bool {
        is_there(&self.signing)
    }

    /// Whether the relay has gone by a signing key, even if that file is missing for now.
    pub fn are_from_offline(&self) -> bool {
        self.has_signing_key() || is_there(&self.spare)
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
        let first_revision = signing.as_ref().map_or(0, |it| it.first_revision());
        let is_taken = merge_version >= Some(RelayCertificate::MERGE_VERSION);
        Ok(match signing.filter(|_| is_taken || master.is_err()) {
            Some(it) => Credentials::of_signing_key(it, &self.signing),
            None => Credentials {
                first_revision,
                ..Credentials::of_identity(master?, &self.identity)
            },
        })
    }

    /// What may stand in for a signing key that is at fault, as one is that was made by a wrong clock.
    pub fn spares(&self, network: &Network) -> impl Iterator<Item = Credentials> + use<> {
        let kept = SigningKey::read(&self.spare, network);
        let kept = kept.map(|it| Credentials::of_signing_key(it, &self.spare));
        let master = keys::read_identity(&self.identity);
        let master = master.map(|it| Credentials::of_identity(it, &self.identity));
        kept.into_iter().chain(master)
    }

    /// Makes these the spare, since a renewal may overwrite their file.
    pub fn keep(&self, credentials: &Credentials) -> Result<(), FileError> {
        match &credentials.signing {
            Some(key) => key.write(&self.spare),
            None if self.has_signing_key() || !is_there(&self.spare) => Ok(()),
            None => std::fs::remove_file(&self.spare).map_err(|it| FileError::new(&self.spare, it)),
        }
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
    fn the_reminder_goes_by_the_expiry_or_the_last_revision_whichever_is_first() {
        let (dir, day) = (tempfile::tempdir().unwrap(), Duration::from_secs(86_400));
        let (made, mut master) = (system_time(), Master::create(dir.path()).unwrap());
        let network = TestNetwork::with(made, day, |_| {}).network;
        (master.renew(&network, made, 90 * day, false, dir.path())).unwrap();
        let files = KeyFiles::new(dir.path(), None);
        let key = files.read(&network, None, Some(7)).unwrap();
        let reminder = |age: u32, lead: u32| {
            let time = made + age * day;
            let revision = lanternway_format::revision::at(time + lead * day);
            key.reminder(AuthoritiesTime { time, revision })
        };
        // A key of release 0.6 is as near its last revision after one voiding as this one is after the most.
        let most = 32 * 366;
        assert_eq!((reminder(59, most), reminder(3, most + 366)), (None, None));
        assert!(reminder(61, 0).unwrap().contains("expires in"));
        assert!(
            reminder(5, most + 366)
                .unwrap()
                .contains("runs out of revisions")
        );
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
