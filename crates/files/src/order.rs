//! The files by which an operator gives a running authority an order that must not be repeated.
//!
//! Each is empty, and the authority removes it. It is an order only while its command holds a lock on it,
//! so one that a killed command or a backup has left is never carried out.

use std::{
    fs::{self, File},
    os::unix::fs::PermissionsExt as _,
    path::{Path, PathBuf},
};

use crate::config::FileError;

/// What the authority is told.
#[derive(Clone, Copy, Debug)]
pub enum Order {
    /// To go on without the peers that it waits for after a loss.
    GoOn,
    /// That its seat has run on no other host, so that it may found the network.
    Found,
}

impl Order {
    /// Where an authority with this key folder looks for it.
    pub fn path(self, keys: &Path) -> PathBuf {
        keys.join(match self {
            Self::GoOn => "go-on-without-peers",
            Self::Found => "found",
        })
    }

    /// Gives the order, for as long as the result is kept.
    pub fn give(self, keys: &Path) -> Result<File, FileError> {
        let path = self.path(keys);
        // A leftover may be another user's.
        let _ = fs::remove_file(&path);
        let lock = |file: File| {
            // Root may give it, under any umask, and the authority must open it to see the lock.
            file.set_permissions(fs::Permissions::from_mode(0o644))?;
            file.lock().map(|()| file)
        };
        // The service's user owns the folder, and could have put a link there meanwhile.
        (File::create_new(&path).and_then(lock)).map_err(|error| FileError::new(&path, error))
    }

    /// Whether there was an order. Its command learns of that by the file's removal.
    pub fn take(self, keys: &Path) -> bool {
        let is_locked =
            |file: File| matches!(file.try_lock_shared(), Err(fs::TryLockError::WouldBlock));
        let path = self.path(keys);
        File::open(&path).is_ok_and(is_locked) && fs::remove_file(&path).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_order_is_taken_once_and_only_while_its_command_waits() {
        for (order, other) in [(Order::GoOn, Order::Found), (Order::Found, Order::GoOn)] {
            let keys = tempfile::tempdir().unwrap();
            drop(order.give(keys.path()).unwrap());
            assert!(!order.take(keys.path()));
            let _waiting = order.give(keys.path()).unwrap();
            assert!(!other.take(keys.path()));
            assert!(order.take(keys.path()));
            assert!(!order.take(keys.path()));
        }
    }
}
