//! Making a folder durably.

use std::{fs::DirBuilder, io, path::Path};

use super::sync_folder;

#[cfg_attr(
    windows,
    expect(unused_variables, reason = "a folder has its parent's rights there")
)]
pub(crate) fn create_folder(dir: &Path, mode: u32) -> io::Result<()> {
    let is_missing = |it: &&Path| !it.as_os_str().is_empty() && !it.is_dir();
    let missing = Vec::from_iter(dir.ancestors().take_while(is_missing));
    // An empty one may have been made a moment ago, by the user or by a run that was killed here.
    if missing.is_empty() && dir.read_dir().is_ok_and(|mut it| it.next().is_none()) {
        // A read-only disk may refuse, and then has nothing to lose.
        let _ = sync_name(dir);
    }
    for each in missing.into_iter().rev() {
        let mut builder = DirBuilder::new();
        #[cfg(unix)]
        std::os::unix::fs::DirBuilderExt::mode(
            &mut builder,
            if each == dir { mode } else { 0o777 },
        );
        // Another process may make it first, which only a recursive builder lets pass.
        builder.recursive(true).create(each)?;
        sync_name(each)?;
    }
    Ok(())
}

fn sync_name(dir: &Path) -> io::Result<()> {
    match sync_folder(&dir.join("..")) {
        // A folder that may be written and not read can't be opened. Syncing the new one commits its making too.
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => sync_folder(dir),
        synced => synced,
    }
}
