//! Files that hold secrets.

use std::{
    fs::File,
    io::{self, Write as _},
    path::Path,
};

use lanternway_format::SecretKey;
use serde::{Deserialize, Serialize};

use crate::config::{FileError, MAX_TOML_BYTES, folder_of, read_text};

/// Durably creates a file that only its owner can read. Never replaces one.
pub fn create_secret(path: &Path, content: &[u8]) -> Result<(), FileError> {
    let folder = folder_of(path);
    let create = || -> io::Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(folder)?;
        file.write_all(content)?;
        file.as_file().sync_all()?;
        file.persist_noclobber(path)?;
        File::open(folder)?.sync_all()
    };
    create().map_err(|error| match error.kind() {
        io::ErrorKind::AlreadyExists => {
            FileError::new(path, "exists, and a secret is never overwritten")
        }
        _ => FileError::new(path, error),
    })
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyFile {
    format: u32,
    secret: String,
}

/// Saves a secret key with [`create_secret`].
pub fn create_key(path: &Path, key: &SecretKey) -> Result<(), FileError> {
    let file = KeyFile {
        format: 1,
        secret: hex::encode(key.expose_seed()),
    };
    create_secret(
        path,
        toml::to_string(&file).expect("two plain fields").as_bytes(),
    )
}

/// Reads what [`create_key`] wrote. No error quotes the file.
pub fn read_key(path: &Path) -> Result<SecretKey, FileError> {
    let file = toml::from_str::<KeyFile>(&read_text(path, MAX_TOML_BYTES)?).ok();
    file.filter(|file| file.format == 1)
        .and_then(|file| hex::decode(file.secret).ok()?.try_into().ok())
        .map(SecretKey::from_seed)
        .ok_or_else(|| FileError::new(path, "not a secret key file of format 1"))
}

/// Reads the key at `path`, first making one if there is none.
pub fn read_or_create_key(path: &Path) -> Result<SecretKey, FileError> {
    if !path.exists() {
        create_key(path, &SecretKey::generate())?;
    }
    read_key(path)
}
