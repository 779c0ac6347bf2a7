//! A file's next content, which waits beside it under a hidden name.

use std::fs::{self, File};
use std::hash::{BuildHasher as _, RandomState};
use std::io::{self, Write as _};
use std::path::{Path, PathBuf};

use crate::config::{FileError, folder_of};

const SUFFIX: &str = ".draft";

/// Content that is durable, and not yet in its place. It is removed if this is dropped.
pub struct Draft {
    path: PathBuf,
    target: PathBuf,
}

impl Draft {
    /// Writes `.NAME.XXXXXXXX.draft` beside `target`, with the owner and permissions that it has.
    pub fn write(target: &Path, content: &[u8]) -> Result<Self, FileError> {
        let unique = RandomState::new().hash_one(()) as u32;
        let path = folder_of(target).join(format!("{}{unique:08x}{SUFFIX}", prefix_for(target)));
        let write = || -> io::Result<Self> {
            let mut file = File::create_new(&path)?;
            let target = target.to_owned();
            let draft = Self { path, target };
            let old = fs::metadata(&draft.target);
            let permissions = old.as_ref().ok().map(fs::Metadata::permissions);
            #[cfg(unix)]
            crate::config::give_to_owner(
                &file,
                &old.or_else(|_| fs::metadata(folder_of(&draft.target)))?,
            )?;
            permissions.map_or(Ok(()), |it| file.set_permissions(it))?;
            file.write_all(content)?;
            file.sync_all()?;
            Ok(draft)
        };
        write().map_err(|error| FileError::new(target, error))
    }

    /// Whether another writer has removed it, so that it can't take the file's place any more.
    pub fn is_cancelled(&self) -> bool {
        !self.path.exists()
    }

    /// Removes every other draft of `target`, whether its writer is slow, paused or dead.
    pub fn cancel_others(&self, target: &Path) {
        let prefix = prefix_for(target);
        let is_draft = |name: &str| {
            let unique = (name.strip_prefix(&prefix)).and_then(|it| it.strip_suffix(SUFFIX));
            unique.is_some_and(|it| it.len() == 8 && it.bytes().all(|it| it.is_ascii_hexdigit()))
        };
        let entries = fs::read_dir(folder_of(target)).into_iter().flatten();
        for entry in entries.flatten() {
            let name = entry.file_name();
            if is_draft(&name.to_string_lossy()) && Some(&*name) != self.path.file_name() {
                let _ = fs::remove_file(entry.path());
            }
        }
    }

    /// Takes the file's place, durably. Returns `false` if it had been cancelled.
    pub fn commit(self) -> Result<bool, FileError> {
        let commit = || -> io::Result<bool> {
            match fs::rename(&self.path, &self.target) {
                Err(_) if self.is_cancelled() => return Ok(false),
                renamed => renamed?,
            }
            // Windows can't open a folder as a file.
            #[cfg(unix)]
            File::open(folder_of(&self.target))?.sync_all()?;
            Ok(true)
        };
        commit().map_err(|error| FileError::new(&self.target, error))
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.path);
    }
}

fn prefix_for(target: &Path) -> String {
    format!(".{}.", target.file_name().unwrap_or_default().display())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cancelled_draft_does_not_replace_the_file() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("list");
        let [early, late] = [b"1", b"2"].map(|text| Draft::write(&path, text).unwrap());
        late.cancel_others(&path);
        assert!(late.commit().unwrap() && !early.commit().unwrap());
        assert_eq!(fs::read(&path).unwrap(), b"2");
    }
}
