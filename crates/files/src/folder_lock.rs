//! Keeping a folder to one process, on this host or any other that shares it.

use std::fs::{File, TryLockError};
use std::io;
use std::os::unix::fs::OpenOptionsExt as _;
use std::path::Path;

use crate::config::FileError;

/// It is hidden, so that a command on `keys/*` doesn't meet it.
pub(crate) const LOCK_FILE: &str = ".in-use";

/// A folder is its holder's until this is dropped. Where two holders would do harm, use a [`Lease`](crate::Lease).
///
/// It takes two locks. The one on the folder needs no write. But NFS keeps that one to its own host, and passes on only
/// those on files.
#[derive(Debug)]
pub struct FolderLock {
    folder: File,
    _file: Option<File>,
}

impl FolderLock {
    /// The error is `if_taken` if another process keeps the folder.
    pub fn take(dir: &Path, if_taken: &str) -> Result<Self, FileError> {
        let folder = lock_folder(dir, if_taken)?;
        let path = dir.join(LOCK_FILE);
        let wait = |lock: &dyn Fn() -> _| wait_for(lock, (dir, &path), if_taken);
        // A full or read-only disk must stop no cache and no relay.
        let file = match (open_or_make(&path), open(&path, false)) {
            (Ok(file), _) => Some(wait(&|| file.try_lock()).map(|()| file)?),
            // NFS gives a reader only a shared lock, which still keeps it apart from every writer.
            (_, Ok(file)) => Some(wait(&|| file.try_lock_shared()).map(|()| file)?),
            _ => None,
        };
        Ok(Self {
            folder,
            _file: file,
        })
    }

    /// The folder that is locked, whatever has since become of its name.
    pub fn folder(&self) -> &File {
        &self.folder
    }
}

pub(crate) fn lock_folder(dir: &Path, if_taken: &str) -> Result<File, FileError> {
    let folder = File::open(dir).map_err(|error| FileError::new(dir, error))?;
    wait_for(&|| folder.try_lock(), (dir, dir), if_taken).map(|()| folder)
}

/// Gives a holder that is ending time to let go of the lock on `path`.
pub(crate) fn wait_for(
    lock: &dyn Fn() -> Result<(), TryLockError>,
    (dir, path): (&Path, &Path),
    if_taken: &str,
) -> Result<(), FileError> {
    let taken = crate::take_over(lock, |it| matches!(it, TryLockError::WouldBlock));
    taken.map_err(|error| match error {
        TryLockError::WouldBlock => FileError::new(dir, if_taken),
        TryLockError::Error(error) => FileError::new(path, error),
    })
}

/// Opens the lock's file for writing.
pub(crate) fn open_or_make(path: &Path) -> io::Result<File> {
    let made = crate::privacy::create(path, path).map(drop);
    open(path, true).map_err(|error| match (error.kind(), made) {
        (io::ErrorKind::NotFound, Err(cause)) => cause,
        _ => error,
    })
}

pub(crate) fn open(path: &Path, writes: bool) -> io::Result<File> {
    // Opening a pipe would block, and a link may lead anywhere.
    let flags = libc::O_NONBLOCK | libc::O_NOFOLLOW;
    (File::options().read(true).write(writes))
        .custom_flags(flags)
        .open(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of another host's two locks only the file's is seen here, and release 0.5 takes only the folder's.
    #[test]
    #[ignore = "long"]
    fn another_host_and_an_earlier_release_each_exclude_it_and_are_excluded() {
        let dir = tempfile::tempdir().unwrap();
        for path in [dir.path().join(LOCK_FILE), dir.path().into()] {
            let lock = FolderLock::take(dir.path(), "taken").unwrap();
            let other = File::open(path).unwrap();
            assert!(matches!(other.try_lock(), Err(TryLockError::WouldBlock)));
            drop(lock);
            other.lock().unwrap();
            let refusal = FolderLock::take(dir.path(), "taken").unwrap_err();
            assert_eq!(refusal.cause.to_string(), "taken");
        }
    }

    #[test]
    fn a_folder_is_locked_though_its_file_cannot_be_made() {
        let dir = tempfile::tempdir().unwrap();
        let elsewhere = dir.path().join("elsewhere");
        std::os::unix::fs::symlink(&elsewhere, dir.path().join(LOCK_FILE)).unwrap();
        let _lock = FolderLock::take(dir.path(), "taken").unwrap();
        assert!(File::open(dir.path()).unwrap().try_lock().is_err());
        assert!(!elsewhere.exists());
    }
}
