//! The file that `--out` names. A program that reads it gets a usable list, or none.

use std::fs;
use std::path::Path;

use anyhow::Context;
use lanternway_files::config;
use lanternway_format::{Network, Timestamp};

use super::{annex_beside, read_document};

/// Readers of a plain file never see half of it. A pipe, device or link must not be replaced.
pub fn write(path: &Path, text: &[u8]) -> anyhow::Result<()> {
    if fs::symlink_metadata(path).is_ok_and(|metadata| !metadata.is_file()) {
        return fs::write(path, text).with_context(|| path.display().to_string());
    }
    Ok(config::write_atomically(path, text)?)
}

/// When the list in the file expires. A file with anything but this network's list isn't ours.
pub fn expiry(path: &Path, network: &Network) -> Option<Timestamp> {
    let document = read_document(Some(path).filter(|path| path.is_file())?).ok()?;
    (document.unverified_body().network == network.id())
        .then(|| network.schedule().usable_until(document.period()))
}

/// Removes the file and its annex.
pub fn withdraw(path: &Path) -> anyhow::Result<()> {
    remove(path)?;
    remove(&annex_beside(path))?;
    tracing::warn!("removed {}: its list has expired", path.display());
    Ok(())
}

/// A link stays, and what it points to is emptied. A pipe or a device is left alone.
pub fn remove(path: &Path) -> anyhow::Result<()> {
    match (path.is_file(), path.is_symlink()) {
        (false, _) => Ok(()),
        (true, true) => fs::write(path, ""),
        (true, false) => fs::remove_file(path),
    }
    .with_context(|| format!("can't remove the outdated file {}", path.display()))
}
