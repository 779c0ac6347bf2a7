//! The records in the keys folder.
//!
//! Peers can't give a pledge back, and forgetting one could split the list. So each file holds its
//! record twice, each copy with a checksum, and is mended from the copy that is whole.

use std::{fs, path::Path};

use bytes::Bytes;
use lanternway_files::{
    checked,
    config::{self, FileError},
};
use tracing::error;

use super::folders;

const SUFFIX: &str = ".pledge";
const MAX_BYTES: u64 = 4 << 20;

/// Stores a record durably, or with `None` forgets it.
pub fn write(folder: &Path, key: &str, value: Option<&[u8]>) -> Result<(), FileError> {
    let path = folder.join(format!("{key}{SUFFIX}"));
    match value {
        Some(value) => config::write_atomically(&path, &checked::wrap(value).repeat(2)),
        None => folders::remove(&path).and_then(|()| folders::sync(folder)),
    }
}

pub fn read_all(folder: &Path) -> Result<Vec<(String, Bytes)>, FileError> {
    let named = |error| FileError::new(folder, error);
    let mut records = Vec::new();
    for entry in fs::read_dir(folder).map_err(named)? {
        let entry = entry.map_err(named)?;
        if let Some(key) = entry.file_name().to_string_lossy().strip_suffix(SUFFIX) {
            let path = entry.path();
            let file = config::read_bytes(&path, MAX_BYTES)?;
            let (first, second) = file.split_at(file.len() / 2);
            let is_bare = checked::is_unchecked_record(&file);
            let whole = checked::content(first).or(checked::content(second));
            let value = whole
                .or(is_bare.then_some(&file))
                .ok_or_else(|| FileError::new(&path, "it is damaged; restore it from a backup"))?;
            if first != second {
                if !is_bare {
                    error!(
                        "{} was damaged, and is mended; check the hardware",
                        path.display()
                    );
                }
                write(folder, key, Some(value))?;
            }
            records.push((key.into(), Bytes::copy_from_slice(value)));
        }
    }
    Ok(records)
}
