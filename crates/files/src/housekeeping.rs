//! Clearing away what is no longer needed. It never fails the write that it follows.

use std::io::ErrorKind;
use std::path::Path;

/// Removes a file, and only warns if that fails. A folder is no file of ours, as `lost+found` isn't, and stays.
pub fn clear_away(path: &Path) {
    if let Err(error) = crate::fs::remove_file(path)
        && error.kind() != ErrorKind::NotFound
        && !crate::fs::metadata(path).is_ok_and(|it| it.is_dir())
    {
        tracing::warn!("can't remove {}: {error}", path.display());
    }
}
