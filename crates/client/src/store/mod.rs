//! The state folder: the [list in use and the next one](documents), and what else a client keeps.
//!
//! | Other file | Has |
//! |---|---|
//! | `guards` | The [`Memory`] |
//! | `guard-addresses` | Where each path guard was last listed |
//! | `split-N`, `split-N.unconfirmed` | A list that is kept as evidence |
//! | `partial` | The start of a download that was cut short |
//! | `lock` | Nothing. It is locked while guards are read, drawn and written |

mod bucket;
mod chain;
mod changes;
mod documents;
mod names;
mod pins;
mod records;
mod splits;

use std::io::{self, Write as _};
use std::path::{Path, PathBuf};

use lanternway_download::Prefix;
use lanternway_files::config::{self, FileError};
use lanternway_files::{Draft, Lock, checked, fs};
use lanternway_format::{Digest, MAX_DOCUMENT_BYTES, binary};

use serde::{Serialize, de::DeserializeOwned};

use crate::memory::{Base, Memory, is_stored_alike};

const MEMORY_FILE: &str = "guards";
const ADDRESSES_FILE: &str = "guard-addresses";
const LOCK_FILE: &str = "lock";
const PARTIAL_FILE: &str = "partial";
/// Far above what the guards and every server of a network file take.
const MAX_MEMORY_BYTES: u64 = 1 << 20;

/// Why guards weren't stored.
pub(crate) enum Unsaved {
    /// Another client has written them, or begun to, since they were read.
    Overtaken(FileError),
    Failed(FileError),
}

impl From<FileError> for Unsaved {
    fn from(error: FileError) -> Self {
        Self::Failed(error)
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Store {
    folder: PathBuf,
}

impl Store {
    pub fn open(folder: PathBuf) -> Result<Self, FileError> {
        use io::ErrorKind::{PermissionDenied, QuotaExceeded, ReadOnlyFilesystem, StorageFull};
        // The host may change its working directory later. WebAssembly has none.
        #[cfg(not(target_family = "wasm"))]
        let folder = std::path::absolute(Path::new(".").join(&folder))
            .map_err(|error| FileError::new(&folder, error))?;
        match fs::create_dir_all(&folder) {
            // The list can be had without it. Each refresh says that nothing was saved.
            Err(error)
                if !matches!(
                    error.kind(),
                    PermissionDenied | QuotaExceeded | ReadOnlyFilesystem | StorageFull
                ) =>
            {
                Err(FileError::new(
                    &folder,
                    format!("can't be used as a state folder: {error}"),
                ))
            }
            _ => Ok(Self { folder }),
        }
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// `None` where no lock is to be had. The list must not wait for that, and each file is still
    /// written whole.
    pub fn lock(&self) -> Option<Lock> {
        self.make_folder().ok()?;
        Lock::take(&self.folder.join(LOCK_FILE))
    }

    /// Empty in a new folder.
    pub fn load_memory(&self) -> Result<Memory, FileError> {
        let mut memory = self.load_record(MEMORY_FILE)?.unwrap_or_else(|| Memory {
            // The damaged file may have said that the newest list must not be named.
            base: Base::Earlier(None),
            ..Memory::default()
        });
        let addresses = self.load_record(ADDRESSES_FILE).ok().flatten();
        memory.path_guards.recall(addresses.unwrap_or_default());
        Ok(memory)
    }

    /// Writes the files in which `memory` differs from what is `stored`.
    pub fn save_memory(&self, stored: &Memory, memory: &Memory) -> Result<(), Unsaved> {
        if !is_stored_alike(stored, memory) {
            let draft = self.draft_record(MEMORY_FILE, memory)?;
            self.commit_record(MEMORY_FILE, draft, stored)?;
        }
        let addresses = memory.path_guards.addresses();
        if addresses != stored.path_guards.addresses() {
            let draft = self.draft_record(ADDRESSES_FILE, &addresses)?;
            self.commit_record(ADDRESSES_FILE, draft, memory)?;
        }
        Ok(())
    }

    /// `None` for a damaged file, which costs the client its guards. One that can't be read is an
    /// error, since it may be whole.
    fn load_record<T: DeserializeOwned + Default>(
        &self,
        name: &str,
    ) -> Result<Option<T>, FileError> {
        let path = self.folder.join(name);
        if !fs::exists(&path) {
            return Ok(Some(T::default()));
        }
        let is_too_long = |it: fs::Metadata| it.len() > MAX_MEMORY_BYTES;
        let damage = match checked::read(&path, MAX_MEMORY_BYTES) {
            Ok(bytes) => match binary::decode(&bytes) {
                Ok(record) => return Ok(Some(record)),
                Err(error) => FileError::new(&path, error),
            },
            Err(error) if fs::metadata(&path).is_ok_and(|it| !is_too_long(it)) => {
                return Err(error);
            }
            Err(error) => error,
        };
        let _ = checked::set_aside(&path);
        tracing::warn!("doing without stored guards: {damage}");
        Ok(None)
    }

    /// This is the slow half of a write, so it cancels nobody else's. On a slow disk, none would ever end.
    fn draft_record(&self, name: &str, record: &impl Serialize) -> Result<Draft, FileError> {
        self.make_folder()?;
        let (path, content) = (
            self.folder.join(name),
            checked::wrap(&binary::encode(record)),
        );
        Draft::write(&path, &content).or_else(|_| {
            // What a kill left may take the room that the draft needs.
            Draft::cancel_others(&path, &[]);
            Draft::write(&path, &content)
        })
    }

    /// Puts a draft in place, unless `guards` has come to hold anything else than `expected`.
    ///
    /// The lock may have been taken away during a pause. So the draft is made before the look: whoever
    /// writes after that look cancels it first.
    fn commit_record(&self, name: &str, draft: Draft, expected: &Memory) -> Result<(), Unsaved> {
        let path = self.folder.join(name);
        if !draft.is_cancelled() {
            Draft::cancel_others(&path, &[&draft]);
        }
        let is_changed = fs::exists(&self.folder.join(MEMORY_FILE))
            && (self.load_record(MEMORY_FILE)?).is_some_and(|it| !is_stored_alike(&it, expected));
        if is_changed || !draft.commit()? {
            let cause = "another client wrote it at the same time";
            return Err(Unsaved::Overtaken(FileError::new(&path, cause)));
        }
        Ok(())
    }

    pub fn load_prefix(&self) -> Option<Prefix> {
        let path = Some(self.folder.join(PARTIAL_FILE)).filter(|path| fs::is_file(path))?;
        let file = config::read_bytes(&path, MAX_DOCUMENT_BYTES as u64).ok()?;
        let (outline, bytes) = file.split_first_chunk()?;
        Some(Prefix {
            outline: Digest(*outline),
            bytes: bytes.to_vec().into(),
        })
    }

    /// It isn't synced, and a failure is ignored: the blocks are checked again before they are used,
    /// and without them the download only takes longer.
    pub fn save_prefix(&self, prefix: Option<&Prefix>) {
        let path = self.folder.join(PARTIAL_FILE);
        let _ = match prefix {
            Some(prefix) => fs::File::create(path).and_then(|mut file| {
                file.write_all(&prefix.outline.0)?;
                file.write_all(&prefix.bytes)
            }),
            None => fs::remove_file(path),
        };
    }

    /// A system that is short of room may remove an app's folder at any time.
    fn make_folder(&self) -> Result<(), FileError> {
        fs::create_dir_all(&self.folder).map_err(|error| FileError::new(&self.folder, error))
    }
}

fn remove(path: &Path) -> Result<(), FileError> {
    match fs::remove_file(path) {
        Err(error) if fs::symlink_metadata(path).is_ok() => Err(FileError::new(path, error)),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use lanternway_format::Period;

    use super::*;

    /// Each client starts a draft while the other's is still being synced.
    #[test]
    fn of_two_slow_writes_of_guards_the_first_to_end_is_kept() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(folder.path().into()).unwrap();
        let [first, rival, second] = [1, 2, 3].map(|period| Memory {
            base: Base::Earlier(Some(Period(period))),
            ..Memory::default()
        });
        let draft = |memory| store.draft_record(MEMORY_FILE, memory).unwrap();
        let commit = |draft, expected: &Memory| store.commit_record(MEMORY_FILE, draft, expected);
        let (early, late) = (draft(&first), draft(&rival));
        assert!(commit(early, &Memory::default()).is_ok());
        let next = draft(&second);
        let overtaken = commit(late, &Memory::default());
        assert!(matches!(overtaken, Err(Unsaved::Overtaken(_))));
        assert!(commit(next, &first).is_ok());
        assert_eq!(store.load_memory().unwrap(), second);
    }
}
