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
    check_by(
        |folder| rustix::fs::statvfs(folder),
        data_dir,
        runtime_dir,
        entries,
    )
}

fn check_by(
    measure: impl Fn(&Path) -> rustix::io::Result<rustix::fs::StatVfs>,
    data_dir: &Path,
    runtime_dir: &Path,
    entries: usize,
) -> Result<(), FileError> {
    // A start copies the records.
    let records = data_dir.join(DISK_FILE).metadata().map_or(0, |it| it.len());
    let period = BYTES_PER_PERIOD + BYTES_PER_ENTRY * entries as u64;
    for (folder, needed) in [(data_dir, records + period), (runtime_dir, period)] {
        let disk =
            measure(folder).map_err(|it| FileError::new(folder, std::io::Error::from(it)))?;
        judge(&disk, needed).map_err(|cause| FileError::new(folder, cause))?;
    }
    Ok(())
}

fn judge(disk: &rustix::fs::StatVfs, needed: u64) -> Result<(), String> {
    if disk.f_favail < FILES_PER_PERIOD && disk.f_files > 0 {
        return Err("its disk is running out of inodes".into());
    }
    let free = disk.f_bavail.saturating_mul(disk.f_frsize);
    // Some file systems state no size.
    if free >= needed || disk.f_blocks == 0 {
        return Ok(());
    }
    Err(format!(
        "{free} bytes are free, and a restart and the next list may need {needed}"
    ))
}

#[test]
fn a_list_that_would_not_fit_is_a_problem_before_it_is_written() {
    let folder = tempfile::tempdir().unwrap();
    check(folder.path(), folder.path(), 8_000).unwrap();
    let problem = check(folder.path(), folder.path(), 1 << 50).unwrap_err();
    assert!(problem.to_string().contains("bytes are free"));
}

#[test]
fn either_folder_is_named_if_it_lacks_bytes_or_inodes() {
    for short in ["data", "runtime"] {
        for (left, cause) in [((0, 1000), "bytes are free"), ((1 << 30, 1), "inodes")] {
            let measure = |folder: &Path| {
                let mut disk = rustix::fs::statvfs(".")?;
                (disk.f_blocks, disk.f_files) = (1 << 30, 1000);
                let is_short = folder == Path::new(short);
                (disk.f_bavail, disk.f_favail) = if is_short { left } else { (1 << 30, 1000) };
                Ok(disk)
            };
            let problem = check_by(measure, "data".as_ref(), "runtime".as_ref(), 1);
            let problem = problem.unwrap_err().to_string();
            assert!(
                problem.contains(short) && problem.contains(cause),
                "{problem}"
            );
        }
    }
}
