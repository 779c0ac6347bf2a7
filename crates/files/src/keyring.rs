//! An authority's key folder: its signing keys, and the revocations and hand-overs that its
//! operator installed.
//!
//! Operators add files while the authority runs, and it reads the folder again unasked.

use std::{
    fs,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};

use crate::{
    config::{self, FileError, MAX_TOML_BYTES},
    draft, secrets,
};
use lanternway_format::{
    Digest, Handover, KeyCertificate, Network, PublicKey, Rank, RankedHandover, SecretKey, Signer,
    VoidPeriods,
};

const FORMAT: u32 = 1;

/// Holds the [sealing secret](Keyring::sealing_secret).
pub const SEALING_KEY_FILE: &str = "sealing.key";

/// A cache's identity key, which it keeps beside its sealing key.
pub const CACHE_IDENTITY_FILE: &str = "identity.key";
/// Each costs a server one more key agreement for every question that it can't open.
const MAX_RETIRED_SEALING_KEYS: usize = 3;
const CHECKPOINT_KEY_FILE: &str = "checkpoint.key";
const REVOCATION: &str = "revocation";
const RETIRED_SEALING_PREFIX: &str = "sealing-retired-";

/// A folder of `signing-SERIAL.key`, `revocation-SERIAL.toml`, `handover-EPOCH.toml`, `checkpoint.key`, `sealing.key`
/// and `sealing-retired-N.key` files. Others are ignored, unless they are [named like these](Self::check_names).
#[derive(Clone, Debug)]
pub struct Keyring {
    dir: PathBuf,
}

impl Keyring {
    /// The keyring in this folder, which is made when something is first added.
    pub fn new(dir: impl Into<PathBuf>) -> Self {
        Self { dir: dir.into() }
    }

    /// The readable signing key with the highest serial.
    pub fn signer(&self) -> Result<Signer, FileError> {
        let cause = "holds no signing key (signing-SERIAL.key); `lanternway keys` makes one";
        self.find_signer()?
            .ok_or_else(|| FileError::new(&self.dir, cause))
    }

    /// The readable signing key with the highest serial, if the folder has any signing key.
    pub fn find_signer(&self) -> Result<Option<Signer>, FileError> {
        let signers = self.signers()?.into_iter();
        signers.max_by_key(Result::is_ok).transpose()
    }

    /// Every signing key, or why it can't be read, in order of serial.
    pub fn signers(&self) -> Result<Vec<Result<Signer, FileError>>, FileError> {
        let paths = self.numbered("signing-", ".key")?;
        Ok(paths.iter().map(|path| read_signer(path)).collect())
    }

    /// Every revocation, of whichever authority, or why it can't be read. Operators send these to each
    /// other, and browsers rename them. Each proves itself, so any `.toml` or `.txt` with that word in its name will do.
    pub fn revocations(&self) -> Result<Vec<Result<CertificateFile, FileError>>, FileError> {
        let mut paths = self.named(REVOCATION)?;
        paths.retain(|path| is_text(path));
        Ok(paths
            .iter()
            .map(|path| CertificateFile::read(path))
            .collect())
    }

    /// Adds a revocation, and returns its file.
    pub fn add_revocation(&self, revocation: &CertificateFile) -> Result<PathBuf, FileError> {
        let path = (self.dir).join(format!("revocation-{}.toml", revocation.certificate.serial));
        revocation.write(&path).map(|()| path)
    }

    /// The X25519 secret that clients' requests are sealed to. It is made if there is none.
    pub fn sealing_secret(&self) -> Result<[u8; 32], FileError> {
        crate::create_private_dir(&self.dir)?;
        Ok(config::read_or_create_key(&self.dir.join(SEALING_KEY_FILE))?.expose_seed())
    }

    /// Whether each key that a server makes for itself can be read, if it is there. It changes nothing.
    pub fn check_own_keys(&self) -> Result<(), FileError> {
        let paths = [CACHE_IDENTITY_FILE, SEALING_KEY_FILE, CHECKPOINT_KEY_FILE]
            .map(|it| self.dir.join(it));
        let mut there = paths.iter().filter(|it| it.symlink_metadata().is_ok());
        there.try_for_each(|it| config::read_key(it).map(drop))
    }

    /// The key that signs the log's checkpoints. It outlasts signing keys, as witnesses are given it by hand. It is made
    /// if there is none.
    pub fn checkpoint_key(&self) -> Result<SecretKey, FileError> {
        crate::create_private_dir(&self.dir)?;
        config::read_or_create_key(&self.dir.join(CHECKPOINT_KEY_FILE))
    }

    /// Each secret that was replaced, or why it can't be read, newest first.
    pub fn retired_sealing_secrets(&self) -> Result<Vec<Result<[u8; 32], FileError>>, FileError> {
        let paths = self.numbered(RETIRED_SEALING_PREFIX, ".key")?;
        let read = |path: &PathBuf| Ok(config::read_key(path)?.expose_seed());
        Ok(paths.iter().rev().map(read).collect())
    }

    /// Puts a new sealing secret in the present one's place, and returns the file that keeps that one.
    ///
    /// The folder has a sealing key at every moment, so a failure or a kill stops no server, and this can be repeated.
    pub fn replace_sealing_secret(&self) -> Result<PathBuf, FileError> {
        let current = self.dir.join(SEALING_KEY_FILE);
        let retired = self.numbered(RETIRED_SEALING_PREFIX, ".key")?;
        let read = |path: &Path| config::read_bytes(path, MAX_TOML_BYTES);
        // An earlier try got this far. One of release 0.6 left no `sealing.key`.
        let has_it = |last: &&PathBuf| !current.exists() || read(last).ok() == read(&current).ok();
        let kept = match retired.last().filter(has_it) {
            Some(last) => last.clone(),
            None => {
                let path = self.next_retired_path(&retired)?;
                config::create_secret(&path, &read(&current)?).map(|()| path)?
            }
        };
        secrets::replace_key(&current, &SecretKey::generate()).map(|()| kept)
    }

    fn next_retired_path(&self, retired: &[PathBuf]) -> Result<PathBuf, FileError> {
        if retired.len() >= MAX_RETIRED_SEALING_KEYS {
            let cause = format!(
                "holds {} retired sealing keys, and each slows the server; delete one that no network file in use names",
                retired.len()
            );
            return Err(FileError::new(&self.dir, cause));
        }
        let last = retired
            .last()
            .and_then(|path| number(path, RETIRED_SEALING_PREFIX, ".key"));
        let next = u64::from(last.unwrap_or(0)) + 1;
        Ok(self.dir.join(format!("{RETIRED_SEALING_PREFIX}{next}.key")))
    }

    /// Adds a signing key, and returns its file.
    pub fn add_signer(&self, signer: &Signer) -> Result<PathBuf, FileError> {
        let file = SignerFile {
            format: FORMAT,
            identity: signer.identity,
            secret: hex::encode(signer.key.expose_seed()),
            certificate: signer.certificate,
        };
        crate::create_private_dir(&self.dir)?;
        let path = self
            .dir
            .join(format!("signing-{}.key", signer.certificate.serial));
        let text = toml::to_string(&file).expect("a key file has only TOML's types");
        config::create_secret(&path, text.as_bytes())?;
        Ok(path)
    }

    /// Every hand-over, or why it can't be read, in order of epoch. Approvals are not checked.
    pub fn handovers(
        &self,
        network: &Network,
    ) -> Result<Vec<Result<RankedHandover, FileError>>, FileError> {
        let paths = self.numbered("handover-", ".toml")?;
        Ok(paths
            .iter()
            .map(|path| read_handover(path, network))
            .collect())
    }

    /// Adds a hand-over, in place of one of a lower rank, and returns its file.
    pub fn add_handover(
        &self,
        network: &Network,
        ranked: &RankedHandover,
    ) -> Result<PathBuf, FileError> {
        let path = self.handover_path(&ranked.handover);
        if path.exists() && read_handover(&path, network)?.replaces(ranked) {
            return Err(FileError::new(
                &path,
                "is a later hand-over for the same epoch",
            ));
        }
        draft::write_atomically(&path, handover_text(network, ranked).as_bytes())?;
        Ok(path)
    }

    /// Adds a hand-over that has taken effect, in place of any other for its epoch.
    pub fn add_past_handover(
        &self,
        network: &Network,
        handover: &Handover,
    ) -> Result<(), FileError> {
        let text = handover_text(network, &handover.clone().into());
        draft::write_atomically(&self.handover_path(handover), text.as_bytes())
    }

    /// Finds a key or a revocation that was copied here under a name that isn't read. It may be one that was put aside on
    /// purpose, so it is neither used nor passed over in silence.
    pub fn check_names(&self) -> Result<(), FileError> {
        for prefix in ["signing-", RETIRED_SEALING_PREFIX] {
            let mut paths = self.named(prefix.trim_end_matches('-'))?.into_iter();
            if let Some(path) = paths.find(|path| number(path, prefix, ".key").is_none()) {
                let cause = format!("is not read; name it {prefix}NUMBER.key, or move it away");
                return Err(FileError::new(&path, cause));
            }
        }
        match self.named(REVOCATION)?.iter().find(|path| !is_text(path)) {
            Some(path) => Err(FileError::new(
                path,
                "is not read; end its name with .toml, or move it away",
            )),
            None => Ok(()),
        }
    }

    fn handover_path(&self, handover: &Handover) -> PathBuf {
        self.dir.join(format!("handover-{}.toml", handover.epoch))
    }

    fn numbered(&self, prefix: &str, suffix: &str) -> Result<Vec<PathBuf>, FileError> {
        let number = |path: &PathBuf| number(path, prefix, suffix);
        let mut paths = self.named(prefix)?;
        paths.retain(|path| number(path).is_some());
        paths.sort_by_key(number);
        Ok(paths)
    }

    /// The files with this word in their names, in any case. Hidden ones are drafts, or an editor's.
    fn named(&self, word: &str) -> Result<Vec<PathBuf>, FileError> {
        if !self
            .dir
            .try_exists()
            .map_err(|error| FileError::new(&self.dir, error))?
        {
            return Ok(Vec::new());
        }
        let mut paths: Vec<PathBuf> = fs::read_dir(&self.dir)
            .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect())
            .map_err(|error| FileError::new(&self.dir, error))?;
        paths.retain(|path| {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            !name.starts_with('.') && name.to_lowercase().contains(word)
        });
        paths.sort();
        Ok(paths)
    }
}

fn is_text(path: &Path) -> bool {
    let extension = path.extension().unwrap_or_default();
    ["toml", "txt"]
        .iter()
        .any(|it| extension.eq_ignore_ascii_case(it))
}

fn number(path: &Path, prefix: &str, suffix: &str) -> Option<u32> {
    let name = path.file_name()?.to_str()?;
    name.strip_prefix(prefix)?
        .strip_suffix(suffix)?
        .parse()
        .ok()
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SignerFile {
    format: u32,
    identity: PublicKey,
    secret: String,
    certificate: KeyCertificate,
}

/// A key certificate with its issuer, and no secret.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CertificateFile {
    format: u32,
    /// The authority.
    pub identity: PublicKey,
    /// Signed by its identity key.
    pub certificate: KeyCertificate,
}

impl CertificateFile {
    /// The public part of a signing key.
    pub fn of(signer: &Signer) -> Self {
        Self {
            format: FORMAT,
            identity: signer.identity,
            certificate: signer.certificate,
        }
    }

    /// Reads one, and checks its signature.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        let file: Self = config::read_toml(path)?;
        check_format(path, file.format, FORMAT)?;
        if !file.certificate.is_from(&file.identity) {
            return Err(FileError::new(
                path,
                "its identity key didn't sign its certificate",
            ));
        }
        Ok(file)
    }

    /// Writes it, in place of any file there.
    pub fn write(&self, path: &Path) -> Result<(), FileError> {
        let text = toml::to_string(self).expect("a certificate has only TOML's types");
        draft::write_atomically(path, text.as_bytes())
    }
}

/// No error quotes the file.
fn read_signer(path: &Path) -> Result<Signer, FileError> {
    let parse = |text: &str| {
        let file = toml::from_str::<SignerFile>(text)
            .ok()
            .filter(|file| file.format == FORMAT)?;
        let key = SecretKey::from_seed(hex::decode(file.secret).ok()?.try_into().ok()?);
        Some(Signer {
            identity: file.identity,
            key,
            certificate: file.certificate,
        })
    };
    let signer = parse(&config::read_text(path, MAX_TOML_BYTES)?).ok_or_else(|| {
        FileError::new(path, format!("not a signing key file of format {FORMAT}"))
    })?;
    if signer.certificate.key != signer.key.public()
        || !signer.certificate.is_from(&signer.identity)
    {
        return Err(FileError::new(
            path,
            "its certificate is not its identity's for this key",
        ));
    }
    Ok(signer)
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct HandoverFile {
    format: u32,
    network: Digest,
    handover: Handover,
    #[serde(default)]
    rank: Rank,
    /// Those of its writer's network file. A stored copy has none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    void: Vec<VoidPeriods>,
}

/// The text of a hand-over's file, be it a draft or approved.
pub fn handover_text(network: &Network, ranked: &RankedHandover) -> String {
    text_with(network, ranked, &[])
}

/// The same for other operators, whose network files must have this one's void periods.
pub fn handover_text_to_send(network: &Network, ranked: &RankedHandover) -> String {
    text_with(network, ranked, &network.file().void)
}

fn text_with(network: &Network, ranked: &RankedHandover, void: &[VoidPeriods]) -> String {
    let file = HandoverFile {
        format: FORMAT,
        network: network.id(),
        handover: ranked.handover.clone(),
        rank: ranked.rank.clone(),
        void: void.into(),
    };
    toml::to_string(&file).expect("a hand-over has only TOML's types")
}

/// Reads what [`handover_text`] wrote. Its approvals are not checked.
pub fn read_handover(path: &Path, network: &Network) -> Result<RankedHandover, FileError> {
    let file: HandoverFile = config::read_toml(path)?;
    check_format(path, file.format, FORMAT)?;
    if file.network != network.id() {
        return Err(FileError::new(path, "is a hand-over of another network"));
    }
    // Its confirmations and releases sign the void periods, so one with an older file could take no part.
    if let Some(VoidPeriods { first, last }) = network.lacks_void(&file.void) {
        let cause = format!(
            "it was written with a network file that voids periods {first} to {last}, and this one doesn't; get the newest network file, and start your authority with it"
        );
        return Err(FileError::new(path, cause));
    }
    Ok(RankedHandover {
        handover: file.handover,
        rank: file.rank,
    })
}

/// Refuses a file whose `format` key is not the one that this release reads.
pub fn check_format(path: &Path, found: u32, known: u32) -> Result<(), FileError> {
    let cause = || format!("`format` is {found}, and this release reads format {known}");
    if found == known {
        Ok(())
    } else {
        Err(FileError::new(path, cause()))
    }
}
