//! Claiming the authority's folders, and deciding whether the journal can be believed.

use std::{
    ffi::OsStr,
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt as _,
    path::{Path, PathBuf},
    sync::Mutex,
};

use lanternway_files::{FolderLock, Lease, config::FileError};
use lanternway_format::{Digest, PublicKey};
use rustix::{fs::Access, io::Errno};

/// Linux's numbers for tmpfs and ramfs.
const MEMORY_FILE_SYSTEMS: [u32; 2] = [0x0102_1994, 0x8584_58f6];

/// The runtime folder of an authority whose configuration names none.
pub fn default_runtime_dir(identity: &PublicKey) -> PathBuf {
    let name = format!("lanternway-{:.16}", Digest(identity.0));
    runtime_parent(&std::env::var_os("RUNTIME_DIRECTORY").unwrap_or_default()).join(name)
}

/// systemd joins a unit's runtime folders with colons.
fn runtime_parent(list: &OsStr) -> PathBuf {
    let first = std::env::split_paths(list).find(|it| !it.as_os_str().is_empty());
    first.unwrap_or("/dev/shm".into())
}

const IF_TAKEN: &str =
    "another authority is using this folder; each needs its own keys, data_dir and runtime_dir";

/// Creates the folder if need be, and locks it.
pub fn claim(folder: &Path) -> Result<FolderLock, FileError> {
    lanternway_files::create_private_dir(folder)?;
    FolderLock::take(folder, IF_TAKEN)
}

/// The key folder and the data folder, which other hosts may have mounted too.
pub struct Leases(Mutex<[Lease; 2]>);

impl Leases {
    /// Creates them if need be.
    pub fn take(keys: &Path, data: &Path) -> Result<Self, FileError> {
        let take = |folder| {
            lanternway_files::create_private_dir(folder)?;
            Lease::take(folder, rand::random(), IF_TAKEN)
        };
        Ok(Self(Mutex::new([take(keys)?, take(data)?])))
    }

    pub fn confirm(&self) -> Result<(), FileError> {
        let mut all = self.0.lock().expect("no holder panics");
        all.iter_mut().try_for_each(Lease::confirm)
    }

    /// Writes only into folders that are still ours. If it succeeds, a host that takes them later reads what it wrote.
    pub fn guard<T>(&self, write: impl FnOnce() -> Result<T, FileError>) -> Result<T, FileError> {
        self.confirm()?;
        let written = write()?;
        self.confirm().map(|()| written)
    }

    /// Gives them up for good, since another host has written there.
    pub fn forfeit(&self) {
        let mut all = self.0.lock().expect("no holder panics");
        all.iter_mut().for_each(Lease::forfeit);
    }

    /// Why no write can succeed again, if another host may have used a folder.
    pub fn loss(&self) -> Option<FileError> {
        let mut all = self.0.lock().expect("no holder panics");
        (all.iter_mut()).find_map(|it| it.confirm().err().filter(|_| it.is_lost()))
    }
}

/// Whether a start could use this runtime folder. It changes nothing.
pub fn check_runtime_dir(path: &Path) -> Result<(), FileError> {
    let unusable = |_| FileError::new(path, "it can't make or write this runtime_dir");
    lanternway_files::check_dir(path).map_err(unusable)?;
    File::open(path).map_or(Ok(()), |folder| check_private(path, &folder))
}

/// Refuses a folder in which another user could have put an old journal.
pub fn check_private(path: &Path, folder: &File) -> Result<(), FileError> {
    let metadata = folder
        .metadata()
        .map_err(|error| FileError::new(path, error))?;
    if metadata.uid() != rustix::process::geteuid().as_raw() || metadata.mode() & 0o022 != 0 {
        let cause = "runtime_dir must belong to this user, and no other may write to it; on a shared volume, name a new folder inside it";
        return Err(FileError::new(path, cause));
    }
    Ok(())
}

/// Whether the folder lives in memory, where no disk snapshot or backup reaches it.
pub fn is_in_memory(folder: &File) -> bool {
    rustix::fs::fstatfs(folder)
        .is_ok_and(|system| MEMORY_FILE_SYSTEMS.contains(&(system.f_type as u32)))
}

/// What tells this boot of the machine from every other; empty if the system doesn't say.
pub fn boot_id() -> String {
    fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default()
}

/// Makes the folder's list of files durable, and its own name in its parent.
pub fn sync(folder: &Path) -> Result<(), FileError> {
    sync_list(folder)?;
    sync_name(folder)
}

/// Only the latter.
pub fn sync_name(folder: &Path) -> Result<(), FileError> {
    // A volume's parent may be closed or read-only. Then this user can't have made the name.
    let parent = folder.join("..");
    match rustix::fs::access(&parent, Access::WRITE_OK) {
        Err(Errno::ACCESS | Errno::ROFS) => Ok(()),
        _ => sync_list(&parent),
    }
}

fn sync_list(folder: &Path) -> Result<(), FileError> {
    let synced = File::open(folder).and_then(|open| open.sync_all());
    synced.map_err(|error| FileError::new(folder, error))
}

/// Makes this file's name durable.
pub fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(path.with_file_name("."))?.sync_all()
}

/// Removes the file if it is there.
pub fn remove(path: &Path) -> Result<(), FileError> {
    match fs::remove_file(path) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(FileError::new(path, error)),
        _ => Ok(()),
    }
}

#[test]
fn the_runtime_folder_is_in_the_first_of_a_list() {
    for (list, parent) in [
        ("/run/a:/run/b", "/run/a"),
        ("/run/a", "/run/a"),
        ("", "/dev/shm"),
    ] {
        assert_eq!(runtime_parent(list.as_ref()), Path::new(parent));
    }
}
