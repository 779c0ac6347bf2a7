//! The state folder: the [list in use and the next one](documents), and what else a client keeps.
//!
//! | Other file | Has |
//! |---|---|
//! | `guards`, `guard-addresses`, `guard-periods`, `guard-pins` | The [guards] |
//! | `guard-turns` | Which of them runs the next errand |
//! | `routed` | That the proxy is a router, which runs errands |
//! | `split-N`, `split-N.unconfirmed` | A list that is kept as evidence |
//! | `partial` | The [start of a download](partial) that was cut short |
//! | `bucket`, `bucket-history` | What mirrors have been told of the list held, and what came of that |
//! | `expired` | The latest period whose list was seen to have expired |
//! | `sources` | Which mirror is asked first, or whether the servers are |
//! | `whole-base` | A whole list, [apart](whole_base) from those that a client of maps gives up |
//! | `lock` | Nothing. It is locked while guards are read, drawn and written |

mod chain;
mod changes;
mod documents;
mod guards;
mod names;
mod notes;
mod partial;
mod records;
mod splits;
mod whole_base;

use std::io;
use std::path::{Path, PathBuf};

use lanternway_files::config::FileError;
use lanternway_files::{Lock, fs};

const LOCK_FILE: &str = "lock";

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

    /// A system that is short of room may remove an app's folder at any time.
    fn make_folder(&self) -> Result<(), FileError> {
        fs::create_dir_all(&self.folder).map_err(|error| FileError::new(&self.folder, error))
    }
}

fn remove(path: &Path) -> Result<(), FileError> {
    // A read-only disk refuses even to remove what it doesn't have.
    let is_gone =
        || fs::symlink_metadata(path).is_err_and(|it| it.kind() == io::ErrorKind::NotFound);
    match fs::remove_file(path) {
        Err(error) if !is_gone() => Err(FileError::new(path, error)),
        _ => Ok(()),
    }
}
