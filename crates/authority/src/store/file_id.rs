//! Telling a file from its copies. A file that holds its own id shows whether it is the original.

use std::{
    fs::Metadata,
    os::unix::fs::MetadataExt as _,
    time::{Duration, UNIX_EPOCH},
};

use serde::{Deserialize, Serialize};

/// From a marker's making to its rename, where the file system counts whole seconds.
const WRITING_TIME_S: u64 = 2;

#[cfg(test)]
thread_local! {
    /// Whether a test's thread takes itself to be on a file system without birth times.
    pub static HIDES_BIRTHS: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

/// What a file keeps for life, and no copy can choose. The device's number is left out, since a reboot can change it.
#[derive(Serialize, Deserialize)]
pub struct FileId {
    pub inode: u64,
    /// Tells apart files that had the same inode in turn, or on two disks. It is never compared with a clock.
    pub birth: Option<Duration>,
    /// Does that less exactly where there is no birth. No copy can set it back, but a change of mode moves it.
    pub changed_s: i64,
}

impl FileId {
    pub fn of(file: &Metadata) -> Self {
        let birth = (file.created().ok()).and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        #[cfg(test)]
        let birth = birth.filter(|_| !HIDES_BIRTHS.get());
        let (inode, changed_s) = (file.ino(), file.ctime());
        Self {
            inode,
            birth,
            changed_s,
        }
    }

    /// For a file that is changed in place. A reboot may bring a kernel that tells births where the last didn't, or the reverse.
    pub fn may_be_same(&self, other: &Self) -> bool {
        self.inode == other.inode
            && (self.birth.zip(other.birth)).is_none_or(|(ours, theirs)| ours == theirs)
    }

    /// For a file that is written once.
    pub fn is_same(&self, other: &Self) -> bool {
        self.may_be_same(other)
            && (self.birth.and(other.birth).is_some()
                || self.changed_s.abs_diff(other.changed_s) <= WRITING_TIME_S)
    }
}
