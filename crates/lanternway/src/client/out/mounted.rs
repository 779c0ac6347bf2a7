//! A file that is a mount point, as when a container is given one file. It can't be renamed over or removed.

use std::fs::{File, TryLockError};
use std::io::{self, Read as _, Seek as _, SeekFrom, Write as _};
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use tokio::time::{sleep, timeout};

use super::{Held, name};

/// How long another may hold the lock before this delivery fails. `follow` then tries again.
const PATIENCE: Duration = Duration::from_secs(2);
const RETRY: Duration = Duration::from_millis(20);

/// Such a file, under its own `flock`. There is no draft to cancel, so the lock is never taken from a
/// paused writer. A reader that takes it shared sees no write under way.
pub struct Mounted(File);

impl Mounted {
    #[cfg(target_os = "linux")]
    pub fn is_at(path: &Path) -> bool {
        use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};

        let found = statx(CWD, path, AtFlags::empty(), StatxFlags::empty());
        path.is_file()
            && found.is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
    }

    #[cfg(not(target_os = "linux"))]
    pub fn is_at(_: &Path) -> bool {
        false
    }

    /// `None` if anything else is at `path`.
    pub async fn lock(path: &Path) -> anyhow::Result<Option<Self>> {
        if !Self::is_at(path) {
            return Ok(None);
        }
        let lock = async {
            let file = File::options().write(true).open(path)?;
            loop {
                match file.try_lock() {
                    Ok(()) => return Ok(Some(Self(file))),
                    Err(TryLockError::WouldBlock) => sleep(RETRY).await,
                    Err(TryLockError::Error(error)) => return Err(error),
                }
            }
        };
        let locked = timeout(PATIENCE, lock)
            .await
            .map_err(|_| Held("another program holds its lock".into()));
        (locked.with_context(|| name(path))?).with_context(|| name(path))
    }

    /// Whether a write to it has begun and not ended.
    pub fn is_unfinished(path: &Path) -> bool {
        let mut first = [1];
        Self::is_at(path)
            && File::open(path).is_ok_and(|mut it| it.read(&mut first).is_ok() && first == [0])
    }

    /// It is emptied first, so a kill leaves no mix of two texts. The first byte comes last, so what a kill
    /// does leave begins with a zero, as no text does. A write that fails leaves it empty.
    pub fn write(self, pieces: impl IntoIterator<Item = Bytes>) -> io::Result<()> {
        let text = Vec::from_iter(pieces).concat();
        self.0.set_len(0)?;
        let (first, rest) = text.split_at(text.len().min(1));
        let written = (self.write_at(1, rest))
            .and_then(|()| self.0.sync_data())
            .and_then(|()| self.write_at(0, first))
            .and_then(|()| self.0.sync_all());
        written.inspect_err(|_| drop(self.0.set_len(0)))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        (&self.0).seek(SeekFrom::Start(offset))?;
        (&self.0).write_all(bytes)
    }
}
