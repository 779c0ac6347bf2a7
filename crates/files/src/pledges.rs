//! Reads the records that an authority keeps in its key folder. Each file holds its record twice.

use std::{
    fs,
    path::{Path, PathBuf},
};

use crate::{
    checked,
    config::{self, FileError},
};

/// What follows a record's key in its file's name.
pub const SUFFIX: &str = ".pledge";
/// An empty folder. Releases up to 0.4 take it for a record, fail to read it, and stop with its name as the cause.
/// It is hidden so that a command on `keys/*` still meets only files.
pub const FENCE: &str = ".this-authority-needs-release-0.5-or-later.pledge";
/// A file of release 0.4 that holds no record.
pub const TRIPWIRE_FILE: &str = "tripwire.pledge";
const MAX_BYTES: u64 = 4 << 20;

/// The key, path and bytes of each record's file.
pub fn files(folder: &Path) -> Result<Vec<(String, PathBuf, Vec<u8>)>, FileError> {
    let named = |error| FileError::new(folder, error);
    let mut files = Vec::new();
    for entry in fs::read_dir(folder).map_err(named)? {
        let entry = entry.map_err(named)?;
        if let Some(key) = entry.file_name().to_string_lossy().strip_suffix(SUFFIX)
            && entry.file_name() != FENCE
            && entry.file_name() != TRIPWIRE_FILE
        {
            let file = config::read_bytes(&entry.path(), MAX_BYTES)?;
            files.push((key.into(), entry.path(), file));
        }
    }
    Ok(files)
}

/// The record in a copy that is whole. Damage may have changed the file's length, so the two needn't meet
/// in the middle. They meet where the second one's first line begins, or what is left of it.
pub fn whole_copy(file: &[u8]) -> Option<&[u8]> {
    let may_begin_copy = |at: &usize| {
        let rest = &file[*at..];
        rest.starts_with(checked::MAGIC) || checked::MAGIC.starts_with(rest)
    };
    let mut meetings = [file.len() / 2]
        .into_iter()
        .chain((0..=file.len()).filter(may_begin_copy));
    meetings.find_map(|at| checked::content(&file[..at]).or_else(|| checked::content(&file[at..])))
}
