//! A lock for short turns, which no holder can keep.

use std::fs::{File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use crate::{fs, take_over};

/// A turn among programs that share files. It ends when this is dropped.
///
/// A holder may be paused, or may have ended after a fork, which leaves the lock with its child. So
/// after three seconds the lock's file is replaced, and that holder delays nobody again.
pub struct Lock {
    file: File,
    path: PathBuf,
}

impl Lock {
    /// Blocks for the turn. `None` where no lock is to be had, as in a read-only folder or in WebAssembly.
    pub fn take(path: &Path) -> Option<Self> {
        if cfg!(target_family = "wasm") {
            return None;
        }
        let is_taken = |error: &TryLockError| matches!(error, TryLockError::WouldBlock);
        let wait = || take_over(|| Self::try_take(path), is_taken);
        match wait() {
            Err(TryLockError::WouldBlock) => match free_name(path) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => None,
                _ => wait().ok(),
            },
            taken => taken.ok(),
        }
    }

    /// Whether no other program has taken the turn away.
    pub fn is_held(&self) -> bool {
        fs::is_same_file(&self.file, &self.path)
    }

    fn try_take(path: &Path) -> Result<Self, TryLockError> {
        let file = match File::create_new(path) {
            // NFS locks only what is open for writing, but another user's file can only be read.
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists && !is_odd(path) => {
                (File::options().write(true).open(path))
                    .or_else(|_| File::open(path))
                    .map_err(|error| match error.kind() {
                        io::ErrorKind::NotFound => TryLockError::WouldBlock,
                        _ => TryLockError::Error(error),
                    })
            }
            created => created.map_err(TryLockError::Error),
        }?;
        file.try_lock()?;
        let path = path.to_owned();
        (Some(Self { file, path }).filter(Self::is_held)).ok_or(TryLockError::WouldBlock)
    }
}

impl Drop for Lock {
    /// Closing it isn't enough, if the program has forked meanwhile.
    fn drop(&mut self) {
        let _ = self.file.unlock();
    }
}

/// Takes the name from a file that its holder has open.
fn free_name(path: &Path) -> io::Result<()> {
    if !cfg!(windows) {
        return fs::remove_file(path);
    }
    // On some disks there, a file that is removed keeps its name until it is closed.
    let aside = crate::draft::new_path(path);
    fs::rename(path, &aside).inspect(|()| drop(fs::remove_file(&aside)))
}

/// Opening a pipe would block, and a link may lead anywhere.
fn is_odd(path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|it| !it.is_file())
}
