//! What Windows does in its own way.

use std::io::{self, ErrorKind};
use std::os::windows::fs::OpenOptionsExt as _;
use std::path::Path;

use same_file::Handle;

use super::File;
use crate::take_over;

const ERROR_ACCESS_DENIED: i32 = 5;
const ERROR_SHARING_VIOLATION: i32 = 32;
/// Without it a folder can't be opened.
const FILE_FLAG_BACKUP_SEMANTICS: u32 = 0x0200_0000;

/// As [`std::fs::rename`]. It fails with [`ErrorKind::ResourceBusy`] if another program keeps either file open.
pub fn rename(from: impl AsRef<Path>, to: impl AsRef<Path>) -> io::Result<()> {
    once_closed(|| std::fs::rename(&from, &to))
}

/// The same for [`std::fs::remove_file`].
pub fn remove_file(path: impl AsRef<Path>) -> io::Result<()> {
    // A folder gives the same error as a file that is open.
    if path.as_ref().symlink_metadata()?.is_dir() {
        return Err(ErrorKind::IsADirectory.into());
    }
    once_closed(|| std::fs::remove_file(&path))
}

/// Whether `path` leads to this very file.
pub fn is_same_file(file: &File, path: &Path) -> bool {
    let own = file.try_clone().and_then(Handle::from_file);
    matches!((own, Handle::from_path(path)), (Ok(one), Ok(other)) if one == other)
}

/// Makes a file's content durable.
pub(crate) fn sync(file: &File) -> io::Result<()> {
    file.sync_all()
}

/// Makes the names in a folder durable, as NTFS can. Other file systems refuse, each with an error of its own.
pub(crate) fn sync_folder(folder: &Path) -> io::Result<()> {
    let mut options = File::options();
    options.write(true).custom_flags(FILE_FLAG_BACKUP_SEMANTICS);
    let _ = options.open(folder).and_then(|it| it.sync_all());
    Ok(())
}

/// Most programs open a file so that it can't be replaced or removed, and a virus scanner opens each new one.
fn once_closed(change: impl FnMut() -> io::Result<()>) -> io::Result<()> {
    let is_open = |error: &io::Error| {
        matches!(
            error.raw_os_error(),
            Some(ERROR_ACCESS_DENIED | ERROR_SHARING_VIOLATION)
        )
    };
    let cause = "another program has it open, or it is read-only";
    take_over(change, is_open).map_err(|error| match is_open(&error) {
        true => io::Error::new(ErrorKind::ResourceBusy, cause),
        false => error,
    })
}
