//! Files that hold secrets.

use std::{
    fs::File,
    io::{self, Write as _},
    path::Path,
};

use lanternway_format::{Digest, SecretKey};
use serde::{Deserialize, Serialize};

use crate::{
    checked,
    config::{FileError, MAX_TOML_BYTES, folder_of, read_bytes, read_text},
};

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
    /// Any 32 bytes are a key, so without this a flipped bit would quietly make another.
    checksum: Option<String>,
}

fn checksum(key: &SecretKey) -> String {
    hex::encode(&Digest::of(&key.expose_seed()).0[..4])
}

/// Saves a secret key with [`create_secret`].
pub fn create_key(path: &Path, key: &SecretKey) -> Result<(), FileError> {
    let file = KeyFile {
        format: 1,
        secret: hex::encode(key.expose_seed()),
        checksum: Some(checksum(key)),
    };
    create_secret(
        path,
        toml::to_string(&file)
            .expect("three plain fields")
            .as_bytes(),
    )
}

/// Reads what [`create_key`] wrote. No error quotes the file.
pub fn read_key(path: &Path) -> Result<SecretKey, FileError> {
    let file = toml::from_str::<KeyFile>(&read_text(path, MAX_TOML_BYTES)?).ok();
    let file = file.filter(|file| file.format == 1);
    let seed = |file: &KeyFile| hex::decode(&file.secret).ok()?.try_into().ok();
    let key = file.as_ref().and_then(seed).map(SecretKey::from_seed);
    let key = key.ok_or_else(|| FileError::new(path, "not a secret key file of format 1"))?;
    match file.and_then(|file| file.checksum) {
        Some(stated) if stated != checksum(&key) => Err(FileError::new(
            path,
            "it is damaged: its checksum is not its secret's",
        )),
        _ => Ok(key),
    }
}

/// Sets aside a key file that can be read and holds no key, and returns what was wrong with it.
/// For keys that are better replaced than waited for.
pub fn set_aside_damaged_key(path: &Path) -> Result<Option<FileError>, FileError> {
    match read_key(path) {
        Err(damage) if read_bytes(path, MAX_TOML_BYTES).is_ok() => {
            checked::set_aside(path).map(|_| Some(damage))
        }
        _ => Ok(None),
    }
}

/// Reads the key at `path`, first making one if there is none.
pub fn read_or_create_key(path: &Path) -> Result<SecretKey, FileError> {
    if !path.exists() {
        create_key(path, &SecretKey::generate())?;
    }
    read_key(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_flipped_bit_makes_another_key() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("key");
        let key = read_or_create_key(&path).unwrap().public();
        let whole = std::fs::read(&path).unwrap();
        for bit in 0..whole.len() * 8 {
            let mut flipped = whole.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            std::fs::write(&path, flipped).unwrap();
            let read = read_key(&path).ok().map(|read| read.public());
            assert!(read.is_none_or(|read| read == key), "bit {bit}");
            assert_eq!(
                set_aside_damaged_key(&path).unwrap().is_some(),
                read.is_none()
            );
            assert_eq!(path.exists(), read.is_some());
        }
    }
}
