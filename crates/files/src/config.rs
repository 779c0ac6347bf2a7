//! Files that people edit, and files that hold secrets.

use std::{
    fmt,
    fs::File,
    io::{self, Read as _, Write as _},
    path::{Path, PathBuf},
};

use atomic_write_file::AtomicWriteFile;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use lanternway_format::{Network, SecretKey};

/// The largest TOML file read.
pub const MAX_TOML_BYTES: u64 = 4 << 20;

/// Something is wrong with a named file.
#[derive(Debug, thiserror::Error)]
#[error("{}: {cause}", path.display())]
pub struct FileError {
    /// The file.
    pub path: PathBuf,
    /// What is wrong, with the line and key where there is one.
    pub cause: String,
}

impl FileError {
    /// An error about this file.
    pub fn new(path: &Path, cause: impl fmt::Display) -> Self {
        Self {
            path: path.into(),
            cause: cause.to_string(),
        }
    }
}

/// Reads a TOML file. An error names the file, the line and the key.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    parse_toml(&read_text(path, MAX_TOML_BYTES)?).map_err(|cause| FileError::new(path, cause))
}

/// Parses TOML. An error names the line and the key.
pub fn parse_toml<T: DeserializeOwned>(text: &str) -> Result<T, String> {
    let line = |error: &toml::de::Error| {
        let before = &text.as_bytes()[..error.span().map_or(0, |span| span.start.min(text.len()))];
        1 + before.iter().filter(|byte| **byte == b'\n').count()
    };
    let parsed = toml::Deserializer::parse(text)
        .map_err(|error| format!("line {}: {}", line(&error), error.message()))?;
    serde_path_to_error::deserialize(parsed).map_err(|error| match error.path().iter().next() {
        Some(_) => format!(
            "line {}, key `{}`: {}",
            line(error.inner()),
            error.path(),
            error.inner().message()
        ),
        None => format!("line {}: {}", line(error.inner()), error.inner().message()),
    })
}

/// Reads a UTF-8 file of at most `max_bytes`, without its byte-order mark.
pub fn read_text(path: &Path, max_bytes: u64) -> Result<String, FileError> {
    let text = String::from_utf8(read_bytes(path, max_bytes)?).map_err(|error| {
        FileError::new(path, format!("not UTF-8 text ({error}); save it as UTF-8"))
    })?;
    Ok(text
        .strip_prefix('\u{feff}')
        .map(str::to_owned)
        .unwrap_or(text))
}

/// Reads a file of at most `max_bytes`.
pub fn read_bytes(path: &Path, max_bytes: u64) -> Result<Vec<u8>, FileError> {
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| file.take(max_bytes + 1).read_to_end(&mut bytes))
        .map_err(|error| FileError::new(path, error))?;
    if bytes.len() as u64 > max_bytes {
        return Err(FileError::new(
            path,
            format!("larger than the limit of {max_bytes} bytes"),
        ));
    }
    Ok(bytes)
}

/// Replaces a file durably: after a crash it has all of the old content or all of the new.
pub fn write_atomically(path: &Path, content: &[u8]) -> Result<(), FileError> {
    let write = || {
        let mut file = AtomicWriteFile::open(path)?;
        file.write_all(content)?;
        file.commit()
    };
    write().map_err(|error| FileError::new(path, error))
}

/// Durably creates a file that only its owner can read. Never replaces one.
pub fn create_secret(path: &Path, content: &[u8]) -> Result<(), FileError> {
    let folder = path
        .parent()
        .filter(|folder| !folder.as_os_str().is_empty())
        .unwrap_or(Path::new("."));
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

/// Reads and checks a network file.
pub fn read_network(path: &Path) -> Result<Network, FileError> {
    Network::new(read_toml(path)?).map_err(|error| FileError::new(path, error))
}
