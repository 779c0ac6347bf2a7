//! The file system of all code that a client runs: the standard one, or in WebAssembly the host's.
//!
//! The methods of [`Path`] that look at a file always ask the standard one, so such code doesn't call them.

#[cfg(target_family = "wasm")]
mod hosted;

#[cfg(not(target_family = "wasm"))]
pub use std::fs::{
    DirEntry, File, Metadata, metadata, read_dir, remove_file, rename, symlink_metadata,
};
// Windows can't open a folder as a file, so none is synced there.
#[cfg(not(any(unix, target_family = "wasm")))]
pub use std::fs::create_dir_all;
use std::path::Path;

#[cfg(target_family = "wasm")]
pub use hosted::*;

/// As [`std::fs::create_dir_all`], and durable.
#[cfg(unix)]
pub fn create_dir_all(path: impl AsRef<Path>) -> std::io::Result<()> {
    crate::create_dir(path.as_ref())
}

/// As [`Path::exists`].
pub fn exists(path: &Path) -> bool {
    metadata(path).is_ok()
}

/// As [`Path::is_file`].
pub fn is_file(path: &Path) -> bool {
    metadata(path).is_ok_and(|it| it.is_file())
}
