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

use super::folders;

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
        let value = match whole_copy(&file) {
            Some(value) if file == checked::wrap(value).repeat(2) => value,
            Some(value) => {
                let path = path.display();
                match write(folder, &key, Some(value)) {
                    Ok(()) => error!("{path} was damaged, and is mended; check the hardware"),
                    Err(cause) => error!("{path} is damaged, and can't be mended: {cause}"),
                }
                value
            }
            None if checked::is_unchecked_record(&file) => &file,
            None => {
                return Err(FileError::new(
                    &path,
                    "it is damaged; restore it from a backup",
                ));
            }
        };
        records.push((key, Bytes::copy_from_slice(value)));
    }
    Ok(records)
}

/// Rewrites the records of release 0.1, which have one copy and no checksum.
pub fn protect_bare(folder: &Path) -> Result<(), FileError> {
    let is_bare = |file: &[u8]| checked::is_unchecked_record(file) && whole_copy(file).is_none();
    let mut bare = files(folder)?
        .into_iter()
        .filter(|(.., file)| is_bare(file));
    bare.try_for_each(|(key, _, file)| write(folder, &key, Some(&file)))
}
