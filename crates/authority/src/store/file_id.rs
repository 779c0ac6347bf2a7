//! Telling a file from its copies. A file that holds its own id shows whether it is the original.

use std::{
    fs::{File, Metadata},
    io,
    os::unix::fs::MetadataExt as _,
    path::Path,
    time::{Duration, UNIX_EPOCH},
};

use name_to_handle_at::{AT_EMPTY_PATH, name_to_handle_at};
use serde::{Deserialize, Serialize};

/// From a marker's making to its rename, where the file system counts whole seconds.
const WRITING_TIME_S: u64 = 2;

/// The type and length of Linux's two standard file handles: an inode of 32 or of 64 bits, and then its generation.
const STANDARD_HANDLES: [(i32, usize); 2] = [(0x01, 8), (0x81, 12)];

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
    /// Does it exactly, and is read only where there is no birth. A marker has it after its value.
    #[serde(skip)]
    pub generation: Option<u32>,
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
            generation: None,
        }
    }

    pub fn of_open(file: &File) -> io::Result<Self> {
        let id = Self::of(&file.metadata()?);
        let generation = id.birth.is_none().then(|| generation(file)).flatten();
        Ok(Self { generation, ..id })
    }

    /// For a file that is changed in place. A reboot may bring a kernel that tells births where the last didn't, or the reverse.
    pub fn may_be_same(&self, other: &Self) -> bool {
        self.inode == other.inode
            && (self.birth.zip(other.birth)).is_none_or(|(ours, theirs)| ours == theirs)
    }

    /// For a file that is written once.
    pub fn is_same(&self, other: &Self) -> bool {
        self.may_be_same(other)
            && match self.generation.zip(other.generation) {
                Some((ours, theirs)) => ours == theirs,
                None if self.birth.and(other.birth).is_some() => true,
                None => self.changed_s.abs_diff(other.changed_s) <= WRITING_TIME_S,
            }
    }
}

/// The number by which a file system tells the users of one inode apart. One that doesn't may give zero.
fn generation(file: &File) -> Option<u32> {
    let (it, _mount) = name_to_handle_at(file, Path::new(""), AT_EMPTY_PATH).ok()?;
    let generation = u32::from_ne_bytes(*it.handle.last_chunk()?);
    (STANDARD_HANDLES.contains(&(it.handle_type, it.handle.len())) && generation != 0)
        .then_some(generation)
}
