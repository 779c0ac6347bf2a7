//! The two files that a relay's host holds while its identity and family keys stay offline, and how they are made.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use lanternway_announce::Identity;
use lanternway_files::config::{self, FileError};
use lanternway_files::{Draft, create_private_dir};
use lanternway_format::{
    Descriptor, Digest, Fingerprint, Network, PublicKey, RelayCertificate, SecretKey, Signature,
    Statement, Timestamp, rfc3339,
};
use serde::{Deserialize, Serialize};

use crate::folder::{FAMILY_CERTIFICATE, IDENTITY_KEY, SIGNING_KEY};
use crate::keys;

const TOR_IDENTITY_KEY: &str = "ed25519_master_id_secret_key";
/// Beside an offline identity key: the [`Certified`] revisions of its latest key.
const CERTIFIED: &str = "certified.toml";
const MAX_FILE_BYTES: u64 = 4096;
const FORMAT: u32 = 1;

/// A relay's identity key, in its folder on the offline machine.
pub struct Master {
    dir: PathBuf,
    key: Arc<dyn Identity>,
    certified: Certified,
    /// A copy of the last that was made, so that a renewal without the family key leaves no relay without one.
    family: Option<FamilyCertificate>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Certified {
    /// Above all that revoked keys may sign. Later keys begin there too, since the revoking one may never have been used.
    first_revision: u32,
    last_revision: u32,
}

impl Master {
    /// The key in `dir`, ours or Tor's, if there is one.
    pub fn key_file(dir: &Path) -> Option<PathBuf> {
        let files = [IDENTITY_KEY, TOR_IDENTITY_KEY].map(|name| dir.join(name));
        files.into_iter().find(|file| file.exists())
    }

    /// Makes the folder, and a new identity key in it.
    pub fn create(dir: &Path) -> Result<Self, FileError> {
        create_private_dir(dir)?;
        config::create_key(&dir.join(IDENTITY_KEY), &SecretKey::generate())?;
        Self::open(dir)
    }

    /// Reads the folder.
    pub fn open(dir: &Path) -> Result<Self, FileError> {
        let missing = format!("not a folder with {IDENTITY_KEY} or {TOR_IDENTITY_KEY}");
        let key_file = Self::key_file(dir).ok_or_else(|| FileError::new(dir, missing))?;
        let file = dir.join(CERTIFIED);
        let damaged = "it is damaged; delete it, and repeat any revocation";
        let certified = match file.exists() {
            true => toml::from_str(&config::read_text(&file, MAX_FILE_BYTES)?)
                .map_err(|_| FileError::new(&file, damaged))?,
            false => Certified::default(),
        };
        let family = Some(dir.join(FAMILY_CERTIFICATE)).filter(|it| it.exists());
        Ok(Self {
            family: family.as_deref().map(config::read_toml).transpose()?,
            dir: dir.into(),
            key: keys::read_identity(&key_file)?,
            certified,
        })
    }

    /// The relay's name in the document.
    pub fn id(&self) -> Fingerprint {
        self.key.public().id()
    }

    /// Writes a new signing key to the folder `out`, and the relay's last family certificate. If it `revokes`, the first upload by it or a later key shuts out all earlier ones.
    pub fn renew(
        &mut self,
        network: &Network,
        now: Timestamp,
        life: Duration,
        revokes: bool,
        out: &Path,
    ) -> Result<RelayCertificate, FileError> {
        let earlier = self.certified;
        let (first, last) =
            RelayCertificate::revisions_after(now, earlier.last_revision).into_inner();
        // Nothing could outrank this key or any later one.
        if last == u32::MAX {
            let cause = format!("no revisions are left at {now}; check the clock");
            return Err(FileError::new(&self.dir, cause));
        }
        let first_revision = if revokes {
            first
        } else {
            earlier.first_revision
        };
        self.certified = Certified {
            first_revision,
            last_revision: last,
        };
        write(&self.dir, CERTIFIED, &self.certified)?;
        let (secret, issued) = (SecretKey::generate(), Timestamp::from_secs(now.as_secs()));
        let sign = |statement: &_| self.key.sign(statement);
        let certificate =
            RelayCertificate::issue(network, secret.public(), last, issued + life, sign);
        let file = SigningKeyFile {
            format: FORMAT,
            network: network.id(),
            identity: self.key.public(),
            first_revision,
            last_revision: last,
            issued,
            expires: certificate.expires,
            signature: certificate.signature,
            secret: Digest(secret.expose_seed()),
        };
        let is_own =
            |it: &FamilyCertificate| (it.network, it.identity) == (file.network, file.identity);
        if let Some(family) = self.family.filter(is_own) {
            write(out, FAMILY_CERTIFICATE, &family)?;
        }
        write(out, SIGNING_KEY, &file).map(|()| certificate)
    }

    /// Writes the family's consent to this relay to the folder `out`, and keeps it for later renewals.
    pub fn join(&self, network: &Network, family: &SecretKey, out: &Path) -> Result<(), FileError> {
        let identity = self.key.public();
        let file = FamilyCertificate {
            format: FORMAT,
            network: network.id(),
            identity,
            family: family.public(),
            signature: family.sign(&Descriptor::family_statement(network, identity)),
        };
        write(&self.dir, FAMILY_CERTIFICATE, &file)?;
        write(out, FAMILY_CERTIFICATE, &file)
    }
}

fn write(dir: &Path, name: &str, content: &impl Serialize) -> Result<(), FileError> {
    create_private_dir(dir)?;
    write_file(&dir.join(name), content)
}

fn write_file(path: &Path, content: &impl Serialize) -> Result<(), FileError> {
    let text = toml::to_string(content).expect("plain fields");
    Draft::write_private(path, text.as_bytes())?
        .commit()
        .map(drop)
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SigningKeyFile {
    format: u32,
    network: Digest,
    identity: PublicKey,
    first_revision: u32,
    last_revision: u32,
    #[serde(with = "rfc3339")]
    issued: Timestamp,
    #[serde(with = "rfc3339")]
    expires: Timestamp,
    signature: Signature,
    secret: Digest,
}

/// A key that signs in its identity's place.
pub(crate) struct SigningKey {
    file: SigningKeyFile,
    secret: SecretKey,
    certificate: RelayCertificate,
}

impl SigningKey {
    /// Checks all but its expiry. No error quotes the file.
    pub fn read(path: &Path, network: &Network) -> Result<Self, FileError> {
        let file = toml::from_str::<SigningKeyFile>(&config::read_text(path, MAX_FILE_BYTES)?);
        let file = (file.ok().filter(|file| file.format == FORMAT)).ok_or_else(|| {
            FileError::new(
                path,
                "not a whole signing key from `lanternway relay-keys renew`",
            )
        })?;
        let secret = SecretKey::from_seed(file.secret.0);
        let certificate = RelayCertificate {
            key: secret.public(),
            last_revision: file.last_revision,
            expires: file.expires,
            signature: file.signature,
        };
        let is_signed = (file.identity).verify(&certificate.statement(network), &file.signature);
        check_origin(path, network, file.network, is_signed)?;
        Ok(Self {
            file,
            secret,
            certificate,
        })
    }

    pub fn write(&self, path: &Path) -> Result<(), FileError> {
        write_file(path, &self.file)
    }

    /// Above all that revoked keys may sign, or 0 if there are none.
    pub fn first_revision(&self) -> u32 {
        self.file.first_revision
    }

    /// How long before its end the operator is reminded.
    pub fn notice(&self) -> Duration {
        self.file.expires.since(self.file.issued) / 3
    }
}

impl Identity for SigningKey {
    fn public(&self) -> PublicKey {
        self.file.identity
    }

    fn sign(&self, statement: &Statement) -> Signature {
        self.secret.sign(statement)
    }

    fn certificate(&self) -> Option<RelayCertificate> {
        Some(self.certificate)
    }
}

/// A family key's consent to one identity. It is of no use without that identity, and so needn't expire.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct FamilyCertificate {
    format: u32,
    network: Digest,
    identity: PublicKey,
    pub family: PublicKey,
    pub signature: Signature,
}

impl FamilyCertificate {
    pub fn read(path: &Path, network: &Network, identity: PublicKey) -> Result<Self, FileError> {
        let file: Self = config::read_toml(path)?;
        let statement = Descriptor::family_statement(network, file.identity);
        let is_signed = file.format == FORMAT && file.family.verify(&statement, &file.signature);
        check_origin(path, network, file.network, is_signed)?;
        if file.identity != identity {
            let (its, own) = (file.identity.id(), identity.id());
            let cause = format!("it is for relay {its}, and this is {own}");
            return Err(FileError::new(path, cause));
        }
        Ok(file)
    }
}

fn check_origin(
    path: &Path,
    network: &Network,
    named: Digest,
    is_signed: bool,
) -> Result<(), FileError> {
    if named != network.id() {
        return Err(FileError::new(path, "it was made for another network"));
    }
    match is_signed {
        true => Ok(()),
        false => Err(FileError::new(
            path,
            "it is damaged or edited: its signature does not verify",
        )),
    }
}
