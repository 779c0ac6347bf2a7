//! An authority's identity key on disk, with or without a passphrase.
//!
//! No command replaces such a file. A passphrase is set by writing a copy, so neither a crash nor a passphrase that was
//! mistyped twice can cost the key.

use std::path::{Path, PathBuf};

use anyhow::{Context as _, anyhow, bail};
use argon2::{Algorithm, Argon2, Params, Version};
use chacha20poly1305::{ChaCha20Poly1305, KeyInit as _, Nonce, aead::Aead as _};
use clap::Args;
use lanternway_files::config::{self, FileError};
use lanternway_format::{Digest, PublicKey, SecretKey};
use serde::{Deserialize, Serialize};
use tracing::warn;

use super::passphrase::{NOT_UTF_8, Passphrase};

/// A file without a passphrase has format 1.
const FORMAT: u32 = 2;

/// Argon2id's cost, which is part of the format. RFC 9106 has three passes over 64 MiB for the smallest machines.
const MEMORY_KIB: u32 = 256 << 10;
const PASSES: u32 = 3;

#[derive(Args)]
pub struct Identity {
    /// The identity key, which stays offline
    #[arg(long = "identity", value_name = "FILE")]
    pub path: PathBuf,
    /// Read its passphrase from this file, and not from the terminal
    #[arg(long, value_name = "FILE")]
    pub passphrase_file: Option<PathBuf>,
}

impl Identity {
    /// Reads the key, and asks for its passphrase if it has one.
    pub fn open(&self) -> anyhow::Result<SecretKey> {
        let text = config::read_text(&self.path, config::MAX_TOML_BYTES)?;
        // It may be a pipe, which can be read only once.
        let plain = config::key_of(&self.path, text.clone().into());
        if plain.is_ok() || !text.contains("sealed") {
            return Ok(plain?);
        }
        let file = Sealed::parse(&text).map_err(|cause| FileError::new(&self.path, cause))?;
        let name = self.path.display();
        let prompt = format!("Passphrase of {name}: ");
        let passphrase = Passphrase::recall(self.passphrase_file.as_deref(), &prompt)?;
        let key = (file.open(&passphrase)).with_context(|| name.to_string())?;
        if passphrase.has_lost_letters() {
            warn!(
                "{name} was protected at a terminal without UTF-8, so only what is ASCII of its passphrase counts, and others open it too; set another with `keys passphrase`"
            );
        }
        Ok(key)
    }

    /// Gives a copy of the key the records that commands keep beside it, of what it has certified and approved.
    pub fn copy_records_to(&self, copy: &Path) -> anyhow::Result<()> {
        let path = std::path::absolute(&self.path)?;
        let prefix = format!("{}.", path.file_name().unwrap_or_default().display());
        for entry in path.with_file_name("").read_dir()? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            let is_record = |it: &&str| *it == "newest.toml" || it.starts_with("approved-");
            if let Some(ending) = name.strip_prefix(&prefix).filter(is_record) {
                let record = config::read_bytes(&entry.path(), config::MAX_TOML_BYTES)?;
                config::write_atomically(&copy.with_added_extension(ending), &record)?;
            }
        }
        Ok(())
    }
}

/// Writes a new file, and reads it back.
pub fn create(path: &Path, key: &SecretKey, passphrase: Option<&Passphrase>) -> anyhow::Result<()> {
    let Some(passphrase) = passphrase else {
        return Ok(config::create_key(path, key)?);
    };
    let text = toml::to_string(&Sealed::of(key, passphrase)?)?;
    config::create_own_secret(path, text.as_bytes())?;
    // A fault of memory while the key was derived would otherwise show only when the key is needed.
    let read_back = || {
        let text = config::read_text(path, config::MAX_TOML_BYTES)?;
        Sealed::parse(&text)
            .map_err(|it| anyhow!(it))?
            .open(passphrase)
    };
    let opened = read_back().inspect_err(|_| drop(std::fs::remove_file(path)));
    let context = || format!("{} didn't open again, and was removed", path.display());
    opened.map(drop).with_context(context)
}

/// Each file has a salt of its own, so the cipher's key is used once, and its nonce can be zero.
fn cipher(passphrase: &str, salt: &Digest) -> anyhow::Result<ChaCha20Poly1305> {
    let params = Params::new(MEMORY_KIB, PASSES, 1, None).expect("they are in range");
    let mut key = [0; 32];
    Argon2::new(Algorithm::Argon2id, Version::V0x13, params)
        .hash_password_into(passphrase.as_bytes(), &salt.0, &mut key)
        .map_err(|it| {
            anyhow!(
                "a passphrase takes {} MiB of memory: {it}",
                MEMORY_KIB >> 10
            )
        })?;
    Ok(ChaCha20Poly1305::new(&key.into()))
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Sealed {
    format: u32,
    /// So that the operator can tell which key it is.
    identity: PublicKey,
    salt: Digest,
    /// The seed and its tag, in hexadecimal.
    sealed: String,
    /// It tells a damaged file from a wrong passphrase.
    checksum: Digest,
}

impl Sealed {
    fn of(key: &SecretKey, passphrase: &Passphrase) -> anyhow::Result<Self> {
        let salt = Digest(rand::random());
        let sealed =
            cipher(passphrase.as_str(), &salt)?.encrypt(&Nonce::default(), &key.expose_seed()[..]);
        let mut file = Self {
            format: FORMAT,
            identity: key.public(),
            salt,
            sealed: hex::encode(sealed.expect("a seed is short")),
            checksum: Digest::default(),
        };
        file.checksum = file.sum();
        Ok(file)
    }

    fn parse(text: &str) -> Result<Self, &'static str> {
        let file = toml::from_str::<Self>(text).ok();
        let file = file.filter(|it| it.format == FORMAT && it.checksum == it.sum());
        file.ok_or("it is damaged, or of a later release; use another copy")
    }

    fn open(&self, passphrase: &Passphrase) -> anyhow::Result<SecretKey> {
        let sealed = hex::decode(&self.sealed)?;
        for spelling in passphrase.spellings() {
            let seed = cipher(&spelling, &self.salt)?.decrypt(&Nonce::default(), &sealed[..]);
            let key = (seed.ok().and_then(|it| it.try_into().ok())).map(SecretKey::from_seed);
            if let Some(key) = key.filter(|it| it.public() == self.identity) {
                return Ok(key);
            }
        }
        match passphrase.as_str() {
            _ if passphrase.has_lost_letters() => bail!("the passphrase is wrong: {NOT_UTF_8}"),
            text if text.trim() != text => {
                bail!("the passphrase is wrong, and begins or ends with a space")
            }
            _ => bail!("the passphrase is wrong"),
        }
    }

    fn sum(&self) -> Digest {
        Digest::of(format!("{} {} {}", self.identity, self.salt, self.sealed).as_bytes())
    }
}
