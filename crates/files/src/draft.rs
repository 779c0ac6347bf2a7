//! A file's next content, which waits beside it under a hidden name.

use std::io::{self, Write as _};
use std::path::{Path, PathBuf};

use crate::config::{FileError, folder_of};
use crate::fs::{self, File};

const SUFFIX: &str = ".draft";

/// A change to a file that is ready, and not yet made. It is undone if this is dropped.
pub struct Draft {
    path: PathBuf,
    target: PathBuf,
    change: Change,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Change {
    Write,
    /// The draft is a folder, into which the file is moved.
    MoveAway,
    /// The draft is a link to its own folder, through which the file is removed.
    #[cfg(unix)]
    Unlink,
}

impl Draft {
    /// Writes `.NAME.XXXXXXXX.draft` beside `target`, with the owner and permissions that it has.
    pub fn write(target: &Path, content: &[u8]) -> Result<Self, FileError> {
        Self::write_with(target, |file| file.write_all(content))
    }

    /// The same, for content that `fill` writes.
    pub fn write_with(
        target: &Path,
        fill: impl FnOnce(&mut File) -> io::Result<()>,
    ) -> Result<Self, FileError> {
        Self::write_new(
            target,
            |path| File::create_new(path),
            |file| {
                #[cfg(not(target_family = "wasm"))]
                inherit(file, target)?;
                fill(file)
            },
        )
    }

    /// As [`write`](Self::write), for a file that only those may read who may write its folder. In WebAssembly the
    /// host sees to that, and on Windows the folder's own rights do.
    pub fn write_private(target: &Path, content: &[u8]) -> Result<Self, FileError> {
        #[cfg(unix)]
        let create = |path: &Path| crate::privacy::create(path, target);
        #[cfg(not(unix))]
        let create = |path: &Path| File::create_new(path);
        Self::write_new(target, create, |file| file.write_all(content))
    }

    fn write_new(
        target: &Path,
        create: impl FnOnce(&Path) -> io::Result<File>,
        fill: impl FnOnce(&mut File) -> io::Result<()>,
    ) -> Result<Self, FileError> {
        let path = new_path(target);
        let write = || -> io::Result<Self> {
            let mut file = create(&path)?;
            let target = target.to_owned();
            let draft = Self {
                path,
                target,
                change: Change::Write,
            };
            fill(&mut file)?;
            fs::sync(&file)?;
            Ok(draft)
        };
        write().map_err(|error| FileError::new(target, error))
    }

    /// Prepares to remove `target`, by a path that leads through this draft. So a removal can be cancelled
    /// as a write can.
    pub fn removal(target: &Path) -> Result<Self, FileError> {
        let removal = Self::made_by(|path| std::fs::create_dir(path), target, Change::MoveAway);
        #[cfg(unix)]
        let removal = removal.or_else(|_| Self::removal_without_room(target));
        removal
    }

    /// A short link takes no block, so a full disk has room for it. Not every file system has links.
    #[cfg(unix)]
    fn removal_without_room(target: &Path) -> Result<Self, FileError> {
        Self::made_by(
            |path| std::os::unix::fs::symlink(".", path),
            target,
            Change::Unlink,
        )
    }

    fn made_by(
        make: fn(&Path) -> io::Result<()>,
        target: &Path,
        change: Change,
    ) -> Result<Self, FileError> {
        let path = new_path(target);
        make(&path).map_err(|error| FileError::new(target, error))?;
        let target = target.to_owned();
        Ok(Self {
            path,
            target,
            change,
        })
    }

    /// If `name` is a draft's, the name of the file that it is for.
    pub fn target_name(name: &str) -> Option<&str> {
        let (of, unique) = (name.strip_prefix('.')?.strip_suffix(SUFFIX)?).rsplit_once('.')?;
        (unique.len() == 8 && unique.bytes().all(|it| it.is_ascii_hexdigit())).then_some(of)
    }

    /// Whether another writer has removed it, so that it can't take the file's place any more.
    pub fn is_cancelled(&self) -> bool {
        !fs::exists(&self.path)
    }

    /// Removes every draft of `target` but one's `own`, whether its writer is slow, paused or dead.
    pub fn cancel_others(target: &Path, own: &[&Self]) {
        let name = target.file_name().unwrap_or_default().to_string_lossy();
        for (path, of) in drafts_in(folder_of(target)) {
            if of == name && own.iter().all(|it| path.file_name() != it.path.file_name()) {
                discard(&path);
            }
        }
    }

    /// Removes every draft that a kill has left in `folder`. A write that is under way there fails.
    pub fn remove_all(folder: &Path) {
        drafts_in(folder).for_each(|(path, _)| discard(&path));
    }

    /// Makes the change, durably. Returns `false` if it had been cancelled.
    pub fn commit(self) -> Result<bool, FileError> {
        (self.try_commit()).map_err(|error| FileError::new(&self.target, error))
    }

    /// The same, for a caller that goes by the kind of error.
    pub fn try_commit(&self) -> io::Result<bool> {
        let name = self.target.file_name().unwrap_or_default();
        let changed = match self.change {
            Change::Write => fs::rename(&self.path, &self.target),
            Change::MoveAway => fs::rename(&self.target, self.path.join(name)),
            #[cfg(unix)]
            Change::Unlink => fs::remove_file(self.path.join(name)),
        };
        let is_removal = self.change != Change::Write;
        match changed {
            Err(_) if self.is_cancelled() => return Ok(false),
            Err(error) if is_removal && error.kind() == io::ErrorKind::NotFound => {}
            changed => changed?,
        }
        fs::sync_folder(folder_of(&self.target))?;
        Ok(true)
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        discard(&self.path);
    }
}

/// Gives a draft the owner and permissions of its target.
#[cfg(not(target_family = "wasm"))]
fn inherit(file: &File, target: &Path) -> io::Result<()> {
    let old = fs::metadata(target);
    let permissions = old.as_ref().ok().map(fs::Metadata::permissions);
    #[cfg(unix)]
    crate::config::give_to_owner(file, &old.or_else(|_| fs::metadata(folder_of(target)))?)?;
    permissions.map_or(Ok(()), |it| file.set_permissions(it))
}

pub(crate) fn new_path(target: &Path) -> PathBuf {
    #[cfg(not(target_family = "wasm"))]
    let unique = std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), ()) as u32;
    // There the standard library has no randomness.
    #[cfg(target_family = "wasm")]
    let unique = (js_sys::Math::random() * f64::from(u32::MAX)) as u32;
    let name = target.file_name().unwrap_or_default().display();
    folder_of(target).join(format!(".{name}.{unique:08x}{SUFFIX}"))
}

/// An empty folder is tried first, since another user's may not be readable.
fn discard(draft: &Path) {
    let _ = (fs::remove_file(draft))
        .or_else(|_| std::fs::remove_dir(draft))
        .or_else(|_| std::fs::remove_dir_all(draft));
}

/// Each draft's path, with the name of the file that it is for.
fn drafts_in(folder: &Path) -> impl Iterator<Item = (PathBuf, String)> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries.filter_map(|entry| {
        let name = entry.file_name().to_string_lossy().into_owned();
        Some((entry.path(), Draft::target_name(&name)?.into()))
    })
}

/// Replaces a file durably: after a crash it has all of the old content or all of the new.
///
/// It keeps its owner, and a new file gets its folder's. Otherwise a command that root runs in a service's
/// folder would leave files that the service can't read.
pub fn write_atomically(path: &Path, content: &[u8]) -> Result<(), FileError> {
    write_atomically_with(path, |file| file.write_all(content))
}

/// The same, for content that depends on the new file itself.
pub fn write_atomically_with(
    path: &Path,
    fill: impl FnOnce(&mut File) -> io::Result<()>,
) -> Result<(), FileError> {
    match crate::Draft::write_with(path, fill)?.commit()? {
        true => Ok(()),
        false => Err(FileError::new(path, "another program removed its draft")),
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_cancelled_draft_does_not_replace_the_file() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("list");
        let [early, late] = [b"1", b"2"].map(|text| Draft::write(&path, text).unwrap());
        Draft::cancel_others(&path, &[&late]);
        assert!(late.commit().unwrap() && !early.commit().unwrap());
        assert_eq!(fs::read(&path).unwrap(), b"2");
    }

    #[test]
    fn a_cancelled_removal_leaves_the_file_and_any_other_leaves_nothing() {
        removes_unless_cancelled(Draft::removal);
    }

    #[test]
    #[cfg(unix)]
    fn a_removal_that_takes_no_room_can_be_cancelled_too() {
        removes_unless_cancelled(Draft::removal_without_room);
    }

    fn removes_unless_cancelled(prepare: fn(&Path) -> Result<Draft, FileError>) {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("list");
        fs::write(&path, b"1").unwrap();
        let removal = || prepare(&path).unwrap();
        let [early, late] = [removal(), removal()];
        Draft::cancel_others(&path, &[&late]);
        assert!(!early.commit().unwrap() && path.exists());
        assert!(late.commit().unwrap() && removal().commit().unwrap());
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
    }

    #[test]
    fn only_drafts_are_cleared_away() {
        let folder = tempfile::tempdir().unwrap();
        let others = [
            "list",
            ".list.20270106",
            ".list.my.draft",
            "a.0123abcd.draft",
        ];
        for name in others {
            fs::write(folder.path().join(name), b"mine").unwrap();
        }
        let left = Draft::write(&folder.path().join("list"), b"half").unwrap();
        Draft::remove_all(folder.path());
        assert!(left.is_cancelled());
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), others.len());
    }
}
