//! Whether the disk has room for the next round. A write that has yet to fail is no evidence of that.

use std::path::Path;

use lanternway_files::config::FileError;

use crate::store::DISK_FILE;

/// A period's list, annex and votes take less than this for each listed relay.
const BYTES_PER_ENTRY: u64 = 1 << 10;
/// The same for their headers and signatures.
const BYTES_PER_PERIOD: u64 = 64 << 10;
/// A list, its annex, its votes, and drafts of the other files.
const FILES_PER_PERIOD: u64 = 8;

pub fn check(data_dir: &Path, runtime_dir: &Path, entries: usize) -> Result<(), FileError> {
    // A start copies the records.
    let records = data_dir.join(DISK_FILE).metadata().map_or(0, |it| it.len());
    let period = BYTES_PER_PERIOD + BYTES_PER_ENTRY * entries as u64;
    check_one(data_dir, records + period)?;
    check_one(runtime_dir, period)
}

fn check_one(folder: &Path, needed: u64) -> Result<(), FileError> {
    let disk = rustix::fs::statvfs(folder);
    let disk = disk.map_err(|error| FileError::new(folder, std::io::Error::from(error)))?;
    if disk.f_favail < FILES_PER_PERIOD && disk.f_files > 0 {
        return Err(FileError::new(folder, "its disk is running out of inodes"));
    }
    let free = disk.f_bavail.saturating_mul(disk.f_frsize);
    // Some file systems state no size.
    if free >= needed || disk.f_blocks == 0 {
        return Ok(());
    }
    let cause = format!("{free} bytes are free, and a restart and the next list may need {needed}");
    Err(FileError::new(folder, cause))
}

#[test]
fn a_list_that_would_not_fit_is_a_problem_before_it_is_written() {
    let folder = tempfile::tempdir().unwrap();
    check(folder.path(), folder.path(), 8_000).unwrap();
    let problem = check(folder.path(), folder.path(), 1 << 50).unwrap_err();
    assert!(problem.to_string().contains("bytes are free"));
}
