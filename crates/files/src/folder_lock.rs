//! Keeping a folder to one process, on this host or any other that shares it.

use std::fs::{File, TryLockError};
use std::os::unix::fs::OpenOptionsExt as _;
use std::path::Path;

use crate::config::FileError;

/// It is empty, and hidden so that a command on `keys/*` doesn't meet it.
const LOCK_FILE: &str = ".in-use";

/// A folder is its holder's until this is dropped.
///
/// It takes two locks. The one on the folder is all that release 0.5 knows, and needs no write. But NFS keeps that
/// one to its own host, and passes on only those on files.
#[derive(Debug)]
pub struct FolderLock {
    folder: File,
    _file: Option<File>,
}

impl FolderLock {
    /// The error is `if_taken` if another process keeps the folder.
    pub fn take(dir: &Path, if_taken: &str) -> Result<Self, FileError> {
        let wait = |path: &Path, lock: &dyn Fn() -> Result<(), TryLockError>| {
            let taken = crate::take_over(lock, |it| matches!(it, TryLockError::WouldBlock));
            taken.map_err(|error| match error {
                TryLockError::WouldBlock => FileError::new(dir, if_taken),
                TryLockError::Error(error) => FileError::new(path, error),
            })
        };
        let folder = File::open(dir).map_err(|error| FileError::new(dir, error))?;
        wait(dir, &|| folder.try_lock())?;

        let path = dir.join(LOCK_FILE);
        // A full or read-only disk must stop no server. If the file can't be made, nobody holds it.
        let _ = crate::privacy::create(&path, &path);
        let open = |writes| {
            // Opening a pipe would block, and a link may lead anywhere.
            let flags = libc::O_NONBLOCK | libc::O_NOFOLLOW;
            (File::options().read(true).write(writes))
                .custom_flags(flags)
                .open(&path)
        };
        let file = match (open(true), open(false)) {
            (Ok(file), _) => Some(wait(&path, &|| file.try_lock()).map(|()| file)?),
            // NFS gives a reader only a shared lock, which still keeps it apart from every writer.
            (_, Ok(file)) => Some(wait(&path, &|| file.try_lock_shared()).map(|()| file)?),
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
