//! The file by which an operator tells a lost authority to go on without the peers that it waits for.
//!
//! The file is empty, and the authority removes it. It is an order only while its command holds a lock on it,
//! so one that a killed command or a backup has left is never carried out.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::PermissionsExt as _,
    path::{Path, PathBuf},
};

/// Where an authority with this key folder looks for it.
pub fn path(keys: &Path) -> PathBuf {
    keys.join("go-on-without-peers")
}

/// Gives the order, for as long as the result is kept.
pub fn give(keys: &Path) -> io::Result<File> {
    // A leftover may be another user's.
    let _ = fs::remove_file(path(keys));
    let file = File::create(path(keys))?;
    // Root may give it, under any umask, and the authority must open it to see the lock.
    file.set_permissions(fs::Permissions::from_mode(0o644))?;
    file.lock()?;
    Ok(file)
}

/// Whether there was an order. Its command learns of that by the file's removal.
pub fn take(keys: &Path) -> bool {
    let is_locked =
        |file: File| matches!(file.try_lock_shared(), Err(fs::TryLockError::WouldBlock));
    File::open(path(keys)).is_ok_and(is_locked) && fs::remove_file(path(keys)).is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_order_is_taken_once_and_only_while_its_command_waits() {
        let keys = tempfile::tempdir().unwrap();
        drop(give(keys.path()).unwrap());
        assert!(!take(keys.path()));
        let _waiting = give(keys.path()).unwrap();
        assert!(take(keys.path()));
        assert!(!take(keys.path()));
    }
}
