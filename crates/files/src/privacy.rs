//! Files that only those may read who may write their folder.
//!
//! Users who share a folder must all be able to write it, so this shuts none of them out.

use std::fs::{self, File, Metadata, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt as _, OpenOptionsExt as _, PermissionsExt as _, fchown};
use std::path::Path;

use crate::config::{folder_of, give_to_owner};

fn allowed_in(folder: &Metadata) -> u32 {
    match folder.mode() & 0o022 {
        0o000 => 0o600,
        0o020 => 0o660,
        _ => 0o666,
    }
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
    Ok(file)
}

/// Makes an existing file private, unless it has another owner or group than its folder, whose own may need it.
pub fn make_private(path: &Path) -> io::Result<()> {
    let (file, folder) = (fs::symlink_metadata(path)?, fs::metadata(folder_of(path))?);
    let (mode, allowed) = (file.mode() & 0o777, allowed_in(&folder));
    let is_theirs = match allowed {
        0o600 => file.uid() == folder.uid(),
        _ => file.gid() == folder.gid(),
    };
    if file.is_file() && is_theirs && mode & !allowed != 0 {
        fs::set_permissions(path, Permissions::from_mode(mode & allowed))?;
    }
    Ok(())
}
