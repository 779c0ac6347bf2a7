//! A folder's lock that is checked again, for a holder that must never act beside another.
//!
//! No program can see whether a lock reaches other hosts. Some shared file systems keep locks to one host, and NFS
//! takes one away in silence from a host that was cut off. So each holder also writes a name of its own into the lock's
//! file, and reads that back around its writes. Of two that both got the lock, the earlier then stops.

use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt as _, MetadataExt as _};
use std::path::{Path, PathBuf};

use crate::config::FileError;
use crate::folder_lock::{LOCK_FILE, lock_folder, open, open_or_make, wait_for};

/// With these, NFS, SMB and the file systems of clusters keep locks or writes from other hosts.
const UNSHARED_OPTIONS: [&str; 8] = [
    "nolock",
    "local_lock=all",
    "local_lock=flock",
    "nocto",
    "nobrl",
    "localflock",
    "localflocks",
    "noflock",
];

/// A folder is its holder's until this is dropped, or [`confirm`](Self::confirm) fails.
#[derive(Debug)]
pub struct Lease {
    _folder: File,
    path: PathBuf,
    /// Locked, unless there was no room to make it or its last use failed.
    file: Option<File>,
    name: u128,
    /// The name that the file had when it was taken.
    predecessor: u128,
    is_lost: bool,
}

impl Lease {
    /// Takes the folder under a random `name`, or refuses with `if_taken`. It is first written by [`Self::confirm`].
    pub fn take(dir: &Path, name: u128, if_taken: &str) -> Result<Self, FileError> {
        let folder = lock_folder(dir, if_taken)?;
        Self::check(dir)?;
        let path = dir.join(LOCK_FILE);
        let refusal = |error| unwritable(&path, &error);
        let (file, predecessor) = match open_or_make(&path) {
            Ok(file) => {
                wait_for(&|| file.try_lock(), (dir, &path), if_taken)?;
                let predecessor = name_in(&file).map_err(refusal)?;
                (Some(file), predecessor)
            }
            // A full disk passes, and its holder acts on nothing until then.
            Err(it) if matches!(it.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => {
                (None, 0)
            }
            Err(error) => return Err(refusal(error)),
        };
        Ok(Self {
            _folder: folder,
            path,
            file,
            name,
            predecessor,
            is_lost: false,
        })
    }

    /// Refuses a folder that no holder could take as it is, and changes nothing. What is missing would be made.
    pub fn check(dir: &Path) -> Result<(), FileError> {
        let mounts = std::fs::read("/proc/self/mountinfo").unwrap_or_default();
        if let Ok(folder) = dir.metadata()
            && let Some(option) = unshared_option(&String::from_utf8_lossy(&mounts), folder.dev())
        {
            let cause = format!(
                "it is mounted with `{option}`, so no lock can keep other hosts out; mount it without that, or use a local disk"
            );
            return Err(FileError::new(dir, cause));
        }
        let path = dir.join(LOCK_FILE);
        match open(&path, true) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(unwritable(&path, &error)),
            _ => Ok(()),
        }
    }

    /// Succeeds if the folder has been nobody else's since it was taken. It may succeed again later, unless it
    /// [is lost](Self::is_lost).
    pub fn confirm(&mut self) -> Result<(), FileError> {
        self.is_lost =
            self.is_lost || !self.is_own().map_err(|it| FileError::new(&self.path, it))?;
        let cause = "another host has taken this folder, or this file was replaced";
        (!self.is_lost)
            .then_some(())
            .ok_or_else(|| FileError::new(&self.path, cause))
    }

    /// Whether another may have used the folder, so that what was read from it is out of date.
    pub fn is_lost(&self) -> bool {
        self.is_lost
    }

    /// For a holder that finds by other means that another has used the folder.
    pub fn forfeit(&mut self) {
        self.is_lost = true;
    }

    fn is_own(&mut self) -> io::Result<bool> {
        // Only opening a file makes NFS ask its server for what others have written.
        let is_current = |held: &File| {
            open(&self.path, false).is_ok() && crate::fs::is_same_file(held, &self.path)
        };
        let file = match self.file.take().filter(is_current) {
            Some(held) => held,
            None => {
                let file = open_or_make(&self.path)?;
                match file.try_lock() {
                    Err(TryLockError::WouldBlock) => return Ok(false),
                    locked => locked.map(|()| file)?,
                }
            }
        };
        // On NFS an error may mean that the lock is gone. So it drops the file, and the next try locks that anew.
        let mut name = name_in(&file)?;
        if name == self.predecessor {
            // Closing a descriptor sends what was written to the server.
            file.try_clone()?
                .write_all_at(&self.name.to_be_bytes(), 0)?;
            name = name_in(&file)?;
        }
        self.file = Some(file);
        Ok(name == self.name)
    }
}

fn unwritable(path: &Path, error: &io::Error) -> FileError {
    let cause = format!(
        "{error}; this user must be able to write the folder and this file, whose lock keeps other hosts out"
    );
    FileError::new(path, cause)
}

/// An empty file has zero.
fn name_in(file: &File) -> io::Result<u128> {
    let mut name = [0; size_of::<u128>()];
    let _length = file.read_at(&mut name, 0)?;
    Ok(u128::from_be_bytes(name))
}

/// Each line of `mounts` has its device third, and the file system's own options last.
fn unshared_option(mounts: &str, device: u64) -> Option<&str> {
    let device = format!("{}:{}", libc::major(device as _), libc::minor(device as _));
    (mounts.lines())
        .filter(|line| line.split(' ').nth(2) == Some(&device))
        .flat_map(|line| line.rsplit(' ').take(1).flat_map(|it| it.split(',')))
        .find(|option| UNSHARED_OPTIONS.contains(option))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    fn confirmed(dir: &Path, name: u128) -> Lease {
        let mut lease = Lease::take(dir, name, "taken").unwrap();
        lease.confirm().unwrap();
        lease
    }

    /// As when a shared file system has given up its locks, or never passed them on.
    fn unlock(lease: &Lease) {
        lease._folder.unlock().unwrap();
        lease.file.as_ref().unwrap().unlock().unwrap();
    }

    #[test]
    fn of_two_that_both_got_the_lock_the_earlier_stops_for_good() {
        let dir = tempfile::tempdir().unwrap();
        let mut first = confirmed(dir.path(), 1);
        unlock(&first);
        first.confirm().unwrap();
        let mut second = confirmed(dir.path(), 2);
        assert!(first.confirm().is_err() && first.is_lost());
        second.confirm().unwrap();
        drop(second);
        fs::write(dir.path().join(LOCK_FILE), 1_u128.to_be_bytes()).unwrap();
        assert!(first.confirm().is_err());
    }

    #[test]
    fn one_that_had_no_room_for_its_name_gives_way_to_one_that_ran_meanwhile() {
        let dir = tempfile::tempdir().unwrap();
        let mut first = Lease::take(dir.path(), 1, "taken").unwrap();
        unlock(&first);
        first.file = None;
        drop(confirmed(dir.path(), 2));
        assert!(first.confirm().is_err() && first.is_lost());
    }

    #[test]
    fn a_file_that_is_replaced_by_its_copy_is_locked_anew_and_a_removed_one_ends_it() {
        let dir = tempfile::tempdir().unwrap();
        let (path, copy) = (dir.path().join(LOCK_FILE), dir.path().join("copy"));
        drop(confirmed(dir.path(), 1));
        let mut lease = confirmed(dir.path(), 2);
        fs::copy(&path, &copy).unwrap();
        fs::rename(&copy, &path).unwrap();
        lease.confirm().unwrap();
        assert!(File::open(&path).unwrap().try_lock().is_err());
        fs::remove_file(&path).unwrap();
        assert!(lease.confirm().is_err() && lease.is_lost());
    }

    #[test]
    fn a_file_that_cannot_be_written_is_refused() {
        let obstacles: [fn(&Path) -> io::Result<()>; 2] = [
            |path| fs::create_dir(path),
            |path| std::os::unix::fs::symlink("elsewhere", path),
        ];
        for make in obstacles {
            let dir = tempfile::tempdir().unwrap();
            make(&dir.path().join(LOCK_FILE)).unwrap();
            let refusal = Lease::take(dir.path(), 1, "taken").unwrap_err();
            assert!(refusal.path.ends_with(LOCK_FILE), "{refusal}");
        }
    }

    #[test]
    fn a_mount_that_keeps_its_locks_to_itself_is_known_by_its_device() {
        let mounts = "\
            30 1 0:50 / /a\\040b rw,relatime shared:9 - nfs s:/a rw,vers=3,nolock,local_lock=all
31 1 0:51 / /b rw - nfs4 s:/b rw,vers=4.2,local_lock=flock,addr=192.0.2.1
32 1 0:52 / /nolock rw - nfs4 s:/c rw,vers=4.2,local_lock=none
33 1 0:53 / /d rw - nfs4 s:/d rw,local_lock=posix
34 1 0:54 / /e rw - cifs //s/e rw,nobrl";
        let found = [50, 51, 52, 53, 54, 5]
            .map(|minor| unshared_option(mounts, libc::makedev(0, minor) as _).unwrap_or("-"));
        assert_eq!(
            found,
            ["nolock", "local_lock=flock", "-", "-", "nobrl", "-"]
        );
    }
}
