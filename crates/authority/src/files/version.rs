//! Tells that a file has changed without reading it.

use std::{fs, os::unix::fs::MetadataExt as _, path::Path};

/// A file's inode, length and time of change.
pub type Version = (u64, u64, i64, i64);

pub fn version(path: &Path) -> Option<Version> {
    let file = fs::metadata(path).ok()?;
    Some((file.ino(), file.len(), file.ctime(), file.ctime_nsec()))
}
