//! Making and locking folders. A synced file is still lost in a power cut if its folder's own name wasn't synced.

use std::{fs::DirBuilder, io, path::Path};

use crate::{config::FileError, fs::sync_folder};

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
    create(dir, 0o777)
}

/// As [`create_dir`], for a folder that only its owner can enter. Those above it may hold other users' folders too.
pub fn create_private_dir(dir: &Path) -> Result<(), FileError> {
    create(dir, 0o700).map_err(|error| FileError::new(dir, error))
}

/// Locks a folder for as long as the returned file is open. The error is `if_taken` if another process keeps it.
#[cfg(unix)]
pub fn lock_dir(dir: &Path, if_taken: &str) -> Result<std::fs::File, FileError> {
    use std::fs::{File, TryLockError};

    let lock = File::open(dir).map_err(|error| FileError::new(dir, error))?;
    match crate::take_over(
        || lock.try_lock(),
        |it| matches!(it, TryLockError::WouldBlock),
    ) {
        Ok(()) => Ok(lock),
        Err(TryLockError::WouldBlock) => Err(FileError::new(dir, if_taken)),
        Err(TryLockError::Error(error)) => Err(FileError::new(dir, error)),
    }
}

#[cfg_attr(
    windows,
    expect(unused_variables, reason = "a folder has its parent's rights there")
)]
fn create(dir: &Path, mode: u32) -> io::Result<()> {
    let is_missing = |it: &&Path| !it.as_os_str().is_empty() && !it.is_dir();
    let missing = Vec::from_iter(dir.ancestors().take_while(is_missing));
    // An empty one may have been made a moment ago, by the user or by a run that was killed here.
    if missing.is_empty() && dir.read_dir().is_ok_and(|mut it| it.next().is_none()) {
        // A read-only disk may refuse, and then has nothing to lose.
        let _ = sync_name(dir);
    }
    for each in missing.into_iter().rev() {
        let mut builder = DirBuilder::new();
        #[cfg(unix)]
        std::os::unix::fs::DirBuilderExt::mode(
            &mut builder,
            if each == dir { mode } else { 0o777 },
        );
        // Another process may make it first, which only a recursive builder lets pass.
        builder.recursive(true).create(each)?;
        sync_name(each)?;
    }
    Ok(())
}

fn sync_name(dir: &Path) -> io::Result<()> {
    match sync_folder(&dir.join("..")) {
        // A folder that may be written and not read can't be opened. Syncing the new one commits its making too.
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => sync_folder(dir),
        synced => synced,
    }
}
