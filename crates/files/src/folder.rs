//! Making folders. A synced file is still lost in a power cut if its folder's own name wasn't synced.

use std::{io, path::Path};

use crate::{config::FileError, fs::create_folder};

/// The database in an authority's data folder.
pub const AUTHORITY_RECORDS: &str = "records.redb";

/// Keeps another kind of server out of an authority's data folder, since each one's start clears away drafts.
///
/// A lock would not do: whoever took it while the authority restarted would keep the authority out.
pub fn check_not_an_authoritys(dir: &Path) -> Result<(), FileError> {
    if dir.join(AUTHORITY_RECORDS).exists() {
        let cause = format!(
            "this is an authority's data_dir, since it has {AUTHORITY_RECORDS}; choose another folder"
        );
        return Err(FileError::new(dir, cause));
    }
    Ok(())
}

/// Durably makes a folder, and any above it that are missing.
pub fn create_dir(dir: &Path) -> io::Result<()> {
    create_folder(dir, 0o777)
}

/// As [`create_dir`], for a folder that only its owner can enter. Those above it may hold other users' folders too.
pub fn create_private_dir(dir: &Path) -> Result<(), FileError> {
    create_folder(dir, 0o700).map_err(|error| FileError::new(dir, error))
}

/// Refuses a folder that this process couldn't make, list or write. It changes nothing.
#[cfg(unix)]
pub fn check_dir(dir: &Path) -> Result<(), FileError> {
    let failed = |error| FileError::new(dir, error);
    let absolute = std::path::absolute(dir).map_err(failed)?;
    // A link that leads nowhere keeps a folder from being made.
    let nearest = (absolute.ancestors()).find(|it| it.symlink_metadata().is_ok());
    if !nearest.is_some_and(|it| it.is_dir() && crate::fs::may_make_files_in(it)) {
        let cause = "this user can't make or write that folder";
        return Err(FileError::new(dir, cause));
    }
    match dir.read_dir() {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(failed(error)),
        _ => Ok(()),
    }
}
