//! The file system of all code that a client runs: the standard one, or in WebAssembly the host's.
//!
//! The methods of [`Path`] that look at a file always ask the standard one, so such code doesn't call them.

#[cfg(not(target_family = "wasm"))]
mod folders;
#[cfg(target_family = "wasm")]
mod hosted;
#[cfg(unix)]
mod unix;
#[cfg(windows)]
mod windows;

#[cfg(not(target_family = "wasm"))]
pub use std::fs::{DirEntry, File, Metadata, metadata, read_dir, symlink_metadata};
use std::path::Path;

#[cfg(not(target_family = "wasm"))]
pub(crate) use folders::create_folder;
#[cfg(target_family = "wasm")]
pub use hosted::*;
#[cfg(unix)]
pub use unix::*;
#[cfg(windows)]
pub use windows::*;

/// As [`std::fs::create_dir_all`], and durable.
#[cfg(not(target_family = "wasm"))]
pub fn create_dir_all(path: impl AsRef<Path>) -> std::io::Result<()> {
    create_folder(path.as_ref(), 0o777)
}

/// As [`Path::exists`].
pub fn exists(path: &Path) -> bool {
    metadata(path).is_ok()
}

/// As [`Path::is_file`].
pub fn is_file(path: &Path) -> bool {
    metadata(path).is_ok_and(|it| it.is_file())
}
