//! Whole folders: listing, measuring, copying and removing them.

use std::io;
use std::path::{Path, PathBuf};

use anyhow::Context;
use walkdir::WalkDir;

/// Every file under `dir`.
pub fn list(dir: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let entries = WalkDir::new(dir)
        .sort_by_file_name()
        .into_iter()
        .collect::<Result<Vec<_>, _>>()?;
    Ok(entries
        .into_iter()
        .filter(|entry| entry.file_type().is_file())
        .map(|entry| entry.into_path())
        .collect())
}

/// Of a folder in use, so files that vanish meanwhile count for nothing.
pub fn size(dir: &Path) -> u64 {
    WalkDir::new(dir)
        .into_iter()
        .flatten()
        .flat_map(|entry| entry.metadata())
        .filter(|file| file.is_file())
        .map(|file| file.len())
        .sum()
}

/// Adds the files under `from` to `to`, in place of any of the same name.
pub fn copy(from: &Path, to: &Path) -> anyhow::Result<()> {
    for entry in WalkDir::new(from) {
        let entry = entry?;
        let target = to.join(entry.path().strip_prefix(from)?);
        let copied = if entry.file_type().is_dir() {
            std::fs::create_dir_all(&target)
        } else {
            std::fs::copy(entry.path(), &target).map(drop)
        };
        copied.with_context(|| target.display().to_string())?;
    }
    Ok(())
}

pub fn remove(dir: &Path) -> anyhow::Result<()> {
    match std::fs::remove_dir_all(dir) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => {
            Err(error).context(dir.display().to_string())
        }
        _ => Ok(()),
    }
}
