//! Files that only those may read who may write their folder.
//!
//! Users who share a folder must all be able to write it, so this shuts none of them out.

use std::fs::{self, File, Metadata, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt as _, OpenOptionsExt as _, PermissionsExt as _, fchown};
use std::path::Path;

use crate::config::{folder_of, give_to_owner};

fn allowed_in(folder: &Metadata) -> u32 {
    match folder.mode() {
        mode if mode & 0o002 != 0 => 0o666,
        // It lets in only those with whom it is shared, so its files need keep nobody out.
        mode if mode & 0o011 == 0o010 => 0o666,
        _ if is_shared(folder) => 0o660,
        _ => 0o600,
    }
}

/// Whether some users besides its owner may write it. The group's bits stand for those in an ACL too.
fn is_shared(folder: &Metadata) -> bool {
    folder.mode() & 0o022 == 0o020
}

/// Makes such a file, to take the place of `target`. It is private from its first instant, since whoever had opened
/// it could read on.
pub(crate) fn create(path: &Path, target: &Path) -> io::Result<File> {
    let folder = fs::metadata(folder_of(path))?;
    let allowed = allowed_in(&folder);
    let file = (File::options().write(true).create_new(true).mode(allowed)).open(path)?;
    // Some file systems have neither owners nor permissions.
    let _ = fchown(&file, None, Some(folder.gid()));
    if let Ok(old) = fs::metadata(target) {
        let _ = file.set_permissions(Permissions::from_mode(old.mode() & allowed));
    }
    give_to_owner(&file, &folder)?;
    if is_shared(&folder) {
        let _ = share(&file, folder_of(path));
    }
    Ok(file)
}

/// Gives those rights to a file that an earlier release wrote, or whose folder has been shared since.
pub fn make_private(path: &Path) -> io::Result<()> {
    let (file, folder) = (fs::symlink_metadata(path)?, fs::metadata(folder_of(path))?);
    let (mode, allowed) = (file.mode() & 0o777, allowed_in(&folder));
    if !file.is_file() {
        return Ok(());
    }
    if is_shared(&folder) {
        let flags = libc::O_NOFOLLOW | libc::O_NONBLOCK;
        let file = File::options().read(true).custom_flags(flags).open(path)?;
        return share(&file, folder_of(path));
    }
    // The folder's owner may need to read another user's file.
    if file.uid() == folder.uid() && mode & !allowed != 0 {
        fs::set_permissions(path, Permissions::from_mode(mode & allowed))?;
    }
    Ok(())
}

/// Lets all who may write a shared folder read this file in it.
fn share(file: &File, folder: &Path) -> io::Result<()> {
    let (of_file, of_folder) = (file.metadata()?, fs::metadata(folder)?);
    // Any of them could have put a link to some other file there.
    if of_file.nlink() != 1 {
        return Ok(());
    }
    let mode = allowed_in(&of_folder) & 0o644;
    let is_open = mode & 0o004 != 0;
    #[cfg(target_os = "linux")]
    if !is_open && crate::acl::let_writers_read(file, folder).is_ok() {
        return Ok(());
    }
    if is_open || of_file.gid() == of_folder.gid() {
        file.set_permissions(Permissions::from_mode(mode))?;
    }
    Ok(())
}
