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

use super::{Store, folders};

impl Store {
    /// Whether a start could read the records in this key folder. It changes nothing.
    pub fn check_pledges(keys: &Path) -> Result<(), FileError> {
        // A running authority may forget a record between the listing and the read.
        let files = files(keys).or_else(|_| files(keys))?;
        (files.iter()).try_for_each(|(_, path, file)| record_in(path, file).map(drop))
    }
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
        let value = record_in(&path, &file)?;
        // A record of release 0.1 is the whole file.
        if file != value && file != checked::wrap(value).repeat(2) {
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

fn record_in<'a>(path: &Path, file: &'a [u8]) -> Result<&'a [u8], FileError> {
    whole_copy(file)
        .or(checked::is_unchecked_record(file).then_some(file))
        .ok_or_else(|| FileError::new(path, "it is damaged; restore it from a backup"))
}

/// Rewrites the records of release 0.1, which have one copy and no checksum.
pub fn protect_bare(folder: &Path) -> Result<(), FileError> {
    let is_bare = |file: &[u8]| checked::is_unchecked_record(file) && whole_copy(file).is_none();
    let mut bare = files(folder)?
        .into_iter()
        .filter(|(.., file)| is_bare(file));
    bare.try_for_each(|(key, _, file)| write(folder, &key, Some(&file)))
}
