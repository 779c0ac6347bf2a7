//! The records in the keys folder.
//!
//! Peers can't give a pledge back, and forgetting one could split the list. So each file holds its
//! record twice, each copy with a checksum, and is mended from the copy that is whole.

use std::{
    fs,
    path::{Path, PathBuf},
};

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

/// The key, path and bytes of each record's file.
fn files(folder: &Path) -> Result<Vec<(String, PathBuf, Vec<u8>)>, FileError> {
    let named = |error| FileError::new(folder, error);
    let mut files = Vec::new();
    for entry in fs::read_dir(folder).map_err(named)? {
        let entry = entry.map_err(named)?;
        if let Some(key) = entry.file_name().to_string_lossy().strip_suffix(SUFFIX) {
            let file = config::read_bytes(&entry.path(), MAX_BYTES)?;
            files.push((key.into(), entry.path(), file));
        }
    }
    Ok(files)
}

/// The record in a copy that is whole. Damage may have changed the file's length, so the two needn't meet
/// in the middle. They meet where the second one's first line begins, or what is left of it.
fn whole_copy(file: &[u8]) -> Option<&[u8]> {
    let may_begin_copy = |at: &usize| {
        let rest = &file[*at..];
        rest.starts_with(checked::MAGIC) || checked::MAGIC.starts_with(rest)
    };
    let mut meetings = [file.len() / 2]
        .into_iter()
        .chain((0..=file.len()).filter(may_begin_copy));
    meetings.find_map(|at| checked::content(&file[..at]).or_else(|| checked::content(&file[at..])))
}
