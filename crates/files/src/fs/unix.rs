//! What Linux, Android and Apple's systems do in their own way.

pub use std::fs::{remove_file, rename};
use std::io;
use std::os::fd::AsRawFd as _;
use std::os::unix::fs::MetadataExt as _;
use std::path::Path;

use super::File;

/// Whether `path` leads to this very file.
pub fn is_same_file(file: &File, path: &Path) -> bool {
    matches!((file.metadata(), path.metadata()), (Ok(one), Ok(other))
        if (one.dev(), one.ino()) == (other.dev(), other.ino()))
}

/// Makes a file's content durable.
pub(crate) fn sync(file: &File) -> io::Result<()> {
    match file.sync_all() {
        // There it is `F_FULLFSYNC`, which network volumes refuse.
        Err(error) if cfg!(target_vendor = "apple") && is_refusal(&error) => plain_sync(file),
        synced => synced,
    }
}

/// Makes the names in a folder durable.
pub(crate) fn sync_folder(folder: &Path) -> io::Result<()> {
    sync(&File::open(folder)?)
}

/// Any other error may have cost data, which a second sync would hide.
fn is_refusal(error: &io::Error) -> bool {
    let refusals = [libc::ENOTSUP, libc::EOPNOTSUPP, libc::ENOTTY, libc::EINVAL];
    (error.raw_os_error()).is_some_and(|it| refusals.contains(&it))
}

#[allow(unsafe_code, reason = "the standard library has no such call there")]
fn plain_sync(file: &File) -> io::Result<()> {
    // SAFETY: the descriptor is open for as long as `file` is borrowed.
    match unsafe { libc::fsync(file.as_raw_fd()) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Whether this process's rights, and the folder's mount, allow that.
#[allow(unsafe_code, reason = "the standard library has no such call")]
pub(crate) fn may_make_files_in(folder: &Path) -> bool {
    std::ffi::CString::new(folder.as_os_str().as_encoded_bytes()).is_ok_and(|path| {
        // SAFETY: the path ends with a zero, and outlives the call.
        unsafe { libc::access(path.as_ptr(), libc::W_OK | libc::X_OK) == 0 }
    })
}
