//! Which family a relay is in.
//!
//! One path may have two relays of an operator unless they name the same family. So a relay stays in its family until
//! its operator asks for another or none, and a file that is missing asks for nothing.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use lanternway_files::config;
use lanternway_format::{Descriptor, Network, PublicKey, SecretKey, Signature};
use tokio::sync::watch;
use tracing::warn;

use crate::credentials::KeyFiles;
use crate::folder::{FAMILY_CERTIFICATE, is_there};
use crate::offline::FamilyCertificate;
use crate::{RelayError, evidence};

/// A family key, and its signature on one identity.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Consent(PublicKey, Signature);

impl Consent {
    pub fn of(descriptor: &Descriptor) -> Option<Self> {
        Some(Self(descriptor.profile.family?, descriptor.family_proof?))
    }

    pub fn put(consent: Option<Self>, descriptor: &mut Descriptor) {
        descriptor.profile.family = consent.map(|it| it.0);
        descriptor.family_proof = consent.map(|it| it.1);
    }
}

/// The folders of a host's relays, each with the family key that its section names. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct Neighbours {
    pub folders: watch::Sender<Vec<(PathBuf, Option<PathBuf>)>>,
    /// Or each new relay of a large host would read all folders.
    founding: Arc<Mutex<()>>,
}

impl Neighbours {
    /// The folder of one that has a family, which the missing key at `path` may stand for.
    fn member(&self, path: &Path) -> Option<PathBuf> {
        let has_family = |dir: &PathBuf| {
            is_there(&dir.join(FAMILY_CERTIFICATE))
                || evidence::read_descriptor(dir).is_ok_and(|it| it.profile().family.is_some())
        };
        let folders = self.folders.borrow().clone().into_iter();
        let kin = folders.filter(|(_, key)| key.as_ref().is_none_or(|it| it == path));
        kin.map(|(dir, _)| dir).find(has_family)
    }
}

/// Where one relay's family comes from.
pub(crate) struct Sources<'a> {
    pub network: &'a Network,
    pub identity: PublicKey,
    pub files: &'a KeyFiles,
    pub key: Option<&'a Path>,
    /// Whether the operator may just have taken `key` away, as at a start.
    pub is_key_new: bool,
    pub neighbours: &'a Neighbours,
    /// If not, a key that would be made is stood in for.
    pub may_write: bool,
}

impl Sources<'_> {
    /// The family that they give a relay which has been in the `last` one.
    pub fn read(&self, last: Option<Consent>) -> Result<Option<Consent>, RelayError> {
        let given = self.given(last).inspect_err(|_| self.note_miss(last))?;
        // Also with a certificate, since the key may have gone offline before any trace was left, or with its trace.
        if let Some((path, Consent(family, _))) = self.key.zip(given).filter(|_| self.may_write) {
            leave_trace(path, family);
        }
        Ok(given)
    }

    /// A relay that has a family leaves a trace even if it must stop. The name may as well be mistyped, or be meant
    /// for its next family, so this trace holds up only other relays.
    fn note_miss(&self, last: Option<Consent>) {
        if let Some(trace) = self
            .key
            .map(trace_of)
            .filter(|it| self.may_write && last.is_some() && !is_there(it))
        {
            let _ = config::write_atomically(&trace, self.note_of_miss().as_bytes());
        }
    }

    fn note_of_miss(&self) -> String {
        format!("missed by relay {}\n", self.identity.id())
    }

    fn given(&self, last: Option<Consent>) -> Result<Option<Consent>, RelayError> {
        let certificate = &self.files.family;
        if is_there(certificate) {
            let read = FamilyCertificate::read(certificate, self.network, self.identity)?;
            return Ok(Some(Consent(read.family, read.signature)));
        }
        let key = match (self.key, last) {
            (Some(path), _) if is_there(path) => Some(config::read_key(path)?),
            (Some(path), None) => Some(self.found(path)?),
            (Some(path), Some(last)) if !self.files.are_from_offline() => {
                return Err(RelayError::NoFamilyKey(path.into(), last.0.id()));
            }
            _ => None,
        };
        let statement = Descriptor::family_statement(self.network, self.identity);
        let given = key.map(|it| Consent(it.public(), it.sign(&statement)));
        // With offline keys, the last one may have come from a certificate that a renewal has left out.
        let is_asked = !self.files.are_from_offline() && (given.is_some() || self.is_key_new);
        match last.filter(|last| Some(*last) != given && !is_asked) {
            Some(last) => Err(RelayError::NoFamilyCertificate(
                certificate.clone(),
                last.0.id(),
            )),
            None => Ok(given),
        }
    }

    fn found(&self, path: &Path) -> Result<SecretKey, RelayError> {
        let _founding = (self.neighbours.founding.lock()).expect("no holder panics");
        if !is_there(path) {
            if let Some(member) = self.neighbours.member(path) {
                let key = path.into();
                return Err(RelayError::FamilyElsewhere { key, member });
            }
            if !trace_says(path, &self.note_of_miss()) {
                check_not_gone(path)?;
            }
            if !self.may_write {
                return Ok(SecretKey::generate());
            }
            warn!("{} is missing, so a new family is made", path.display());
        }
        read_or_create(path)
    }
}

/// Reads a family key, and notes beside it that it is in use.
pub fn read_family_key(path: &Path) -> Result<SecretKey, RelayError> {
    Ok(config::read_key(path).inspect(|key| leave_trace(path, key.public()))?)
}

/// The same, but makes the key if there has never been one of that name.
pub fn read_or_create_family_key(path: &Path) -> Result<SecretKey, RelayError> {
    check_not_gone(path)?;
    read_or_create(path)
}

fn read_or_create(path: &Path) -> Result<SecretKey, RelayError> {
    Ok(config::read_or_create_key(path).inspect(|key| leave_trace(path, key.public()))?)
}

fn check_not_gone(path: &Path) -> Result<(), RelayError> {
    let (key, trace) = (path.into(), trace_of(path));
    // The key comes before its trace, so another agent may be making both just now.
    match is_there(&trace) && !is_there(path) {
        true => Err(RelayError::FamilyKeyGone { key, trace }),
        false => Ok(()),
    }
}

/// Stays when the key is taken offline. Separate agents that name one key can't see each other's folders.
fn trace_of(key: &Path) -> PathBuf {
    key.with_added_extension("id")
}

/// Where that can't be written, no new key can be made either.
fn leave_trace(path: &Path, family: PublicKey) {
    let line = format!("{}\n", family.id());
    if !trace_says(path, &line) {
        let _ = config::write_atomically(&trace_of(path), line.as_bytes());
    }
}

fn trace_says(key: &Path, line: &str) -> bool {
    config::read_text(&trace_of(key), 1024).is_ok_and(|it| it == line)
}
