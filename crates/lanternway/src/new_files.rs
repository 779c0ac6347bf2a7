//! Keeps a command's output from overwriting anything.

use std::path::Path;

use lanternway_files::config::FileError;

/// Refuses to let an output take the place of a file, which might be a key.
pub fn check_absent(path: &Path) -> Result<(), FileError> {
    match path.symlink_metadata() {
        Ok(_) => Err(FileError::new(
            path,
            "exists already, and is not overwritten",
        )),
        Err(_) => Ok(()),
    }
}
