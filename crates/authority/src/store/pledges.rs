//! The records in the keys folder.
//!
//! Peers can't give a pledge back, and forgetting one could split the list. So each file holds its
//! record twice, each copy with a checksum, and is mended from the copy that is whole.

use std::path::Path;

use bytes::Bytes;
use lanternway_files::{
    checked,
    config::{self, FileError},
    pledges::{SUFFIX, files, whole_copy},
};
use tracing::error;

use super::{Store, folders, migrate};

impl Store {
    /// Whether a start could read the records in this key folder. It changes nothing.
    pub fn check_pledges(keys: &Path) -> Result<(), FileError> {
        peek(keys).map(drop)
    }
}

/// As [`read_all`], but it mends nothing.
pub fn peek(folder: &Path) -> Result<Vec<(String, Bytes)>, FileError> {
    // A running authority may forget a record between the listing and the read.
    let files = files(folder).or_else(|_| files(folder))?.into_iter();
    (files.map(|(key, path, file)| {
        let value = Bytes::copy_from_slice(record_in(&key, &path, &file)?);
        Ok((key, value))
    }))
    .collect()
}

/// Stores a record durably, or with `None` forgets it.
pub fn write(folder: &Path, key: &str, value: Option<&[u8]>) -> Result<(), FileError> {
    let path = folder.join(format!("{key}{SUFFIX}"));
    match value {
        Some(value) => config::write_atomically(&path, &checked::wrap(value).repeat(2)),
        None => folders::remove(&path).and_then(|()| folders::sync(folder)),
    }
}

pub fn read_all(folder: &Path) -> Result<Vec<(String, Bytes)>, FileError> {
    let mut records = Vec::new();
    for (key, path, file) in files(folder)? {
        let value = record_in(&key, &path, &file)?;
        if file == value {
            // A bare pledge stays readable if it can't be given its checksums now.
            let _ = write(folder, &key, Some(value));
        } else if file != checked::wrap(value).repeat(2) {
            let path = path.display();
            match write(folder, &key, Some(value)) {
                Ok(()) => error!("{path} was damaged, and is mended; check the hardware"),
                Err(cause) => error!("{path} is damaged, and can't be mended: {cause}"),
            }
        }
        records.push((key, Bytes::copy_from_slice(value)));
    }
    Ok(records)
}

fn record_in<'a>(key: &str, path: &Path, file: &'a [u8]) -> Result<&'a [u8], FileError> {
    whole_copy(file)
        .or_else(|| migrate::is_bare_pledge(key, file).then_some(file))
        .ok_or_else(|| FileError::new(path, "it is damaged; restore it from a backup"))
}
