//! The file that `--out` names. A program that reads it gets a whole, usable list, or none.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail};
use lanternway_client::{Client, Directory};
use lanternway_files::config;
use lanternway_format::limits::MAX_ANNEX_BYTES;
use lanternway_format::{Digest, Document, LeanDocument, Timestamp, Trust, UnverifiedLean};
use tokio::io::AsyncWriteExt;
use tokio::net::unix::pipe;

use super::{annex_beside, read_document};

/// As many as Linux follows.
const MAX_LINKS: usize = 40;
/// The error `ENXIO`, which opening a pipe gives while it has no reader.
const NO_READER: i32 = 6;
/// How often a pipe is tried for a reader, and a list on its way through one is checked for its age.
const PIPE_INTERVAL: Duration = Duration::from_millis(20);

pub struct Out<'a> {
    pub path: &'a Path,
    /// Whether its annex is kept beside it.
    pub has_annex: bool,
    pub client: &'a Client,
}

impl Out<'_> {
    /// Gives out the list in use. Returns the list that a reader now has, or `None` if there ceased to
    /// be a usable one.
    pub async fn deliver(&self) -> anyhow::Result<Option<LeanDocument>> {
        // A reader may be long in coming, so the list is chosen afterwards.
        let pipe = open_if_pipe(self.path).await?;
        let _turn = pipe.is_none().then(|| self.take_turn());
        let Ok(directory) = self.client.directory() else {
            return Ok(None);
        };
        let Ok(document) = directory.document() else {
            return Ok(None);
        };
        let written = self.read();
        if let Some(later) = written.clone().and_then(|it| self.later_than(document, it)) {
            return Ok(Some(later));
        }
        if self.has_annex && !self.has_annex_of(document) {
            remove(&annex_beside(self.path))?;
        }
        match pipe {
            Some(mut pipe) => tokio::select! {
                biased;
                () = expiry_of(&directory) => return Ok(None),
                sent = pipe.write_all(document.text()) => sent.with_context(|| name(self.path))?,
            },
            // That it is there already matters on a full disk.
            None if written.is_some_and(|it| it.text() == document.text()) => {}
            None => replace(self.path, document.text())?,
        }
        Ok(Some(document.clone()))
    }

    pub fn has_annex_of(&self, document: &LeanDocument) -> bool {
        let path = annex_beside(self.path);
        path.is_file()
            && config::read_bytes(&path, MAX_ANNEX_BYTES as u64)
                .is_ok_and(|text| Some(Digest::of(&text)) == document.annex_digest())
    }

    /// Returns `false` if the annex has come too late, when its list is no longer in the file.
    pub async fn deliver_annex(&self, whole: &Document) -> anyhow::Result<bool> {
        let path = annex_beside(self.path);
        let pipe = open_if_pipe(&path).await?;
        let _turn = pipe.is_none().then(|| self.take_turn());
        let is_file = self.path.is_file() || !self.path.exists();
        if is_file && self.read().is_none_or(|list| list.id() != whole.id()) {
            return Ok(false);
        }
        match pipe {
            Some(mut pipe) => {
                (pipe.write_all(&whole.annex_text()).await).with_context(|| name(&path))?
            }
            None => replace(&path, &whole.annex_text())?,
        }
        Ok(true)
    }

    /// When the list in the file expires.
    pub fn expiry(&self) -> Option<Timestamp> {
        let schedule = self.client.network().schedule();
        Some(schedule.usable_until(self.read()?.period()))
    }

    /// Removes the file and its annex, if the list that is in it now has expired.
    pub fn withdraw_if_expired(&self) -> anyhow::Result<()> {
        let _turn = self.take_turn();
        if self.expiry().is_some_and(|end| self.client.now() > end) {
            remove(self.path)?;
            remove(&annex_beside(self.path))?;
            tracing::warn!("removed {}: its list has expired", self.path.display());
        }
        Ok(())
    }

    /// Whether standard output is this very file, so that a line printed there would damage the list.
    pub fn is_standard_output(&self) -> bool {
        let stdout = io::stdout().as_fd().try_clone_to_owned();
        let stdout = stdout.and_then(|stdout| File::from(stdout).metadata());
        matches!((stdout, self.path.metadata()), (Ok(one), Ok(other))
            if one.is_file() && (one.dev(), one.ino()) == (other.dev(), other.ino()))
    }

    /// Keeps other clients from the file between a look at it and a change, until the result is dropped.
    /// The file itself gets replaced, so the lock is on its folder. A paused holder isn't waited for long.
    fn take_turn(&self) -> Option<File> {
        let file = Path::new(".").join(plain_file_behind(self.path).ok()??);
        let folder = File::open(file.parent()?).ok()?;
        let is_taken = |error: &TryLockError| matches!(error, TryLockError::WouldBlock);
        lanternway_files::take_over(|| folder.try_lock(), is_taken).ok()?;
        Some(folder)
    }

    /// The list in the file. A file with anything but this network's list isn't ours.
    fn read(&self) -> Option<UnverifiedLean> {
        let document = read_document(Some(self.path).filter(|path| path.is_file())?).ok()?;
        Some(document).filter(|it| it.unverified_body().network == self.client.network().id())
    }

    /// The `written` list, if it is a true one that replacing would be a step back from. The state
    /// folder may have failed to take it, or another client may have written it.
    fn later_than(&self, own: &LeanDocument, written: UnverifiedLean) -> Option<LeanDocument> {
        let network = self.client.network();
        let usable = (network.schedule()).check_usable(written.period(), self.client.now());
        let is_later = written.period() > own.period() && usable.is_ok();
        is_later.then(|| Trust::new(network.clone()).verify(written).ok())?
    }
}

async fn expiry_of(directory: &Directory) {
    while directory.document().is_ok() {
        tokio::time::sleep(PIPE_INTERVAL).await;
    }
}

/// Waits for a reader, without blocking the thread that follows the list and takes signals.
async fn open_if_pipe(path: &Path) -> anyhow::Result<Option<pipe::Sender>> {
    while path.metadata().is_ok_and(|it| it.file_type().is_fifo()) {
        match pipe::OpenOptions::new().open_sender(path) {
            Err(error) if error.raw_os_error() == Some(NO_READER) => {
                tokio::time::sleep(PIPE_INTERVAL).await;
            }
            opened => return opened.map(Some).with_context(|| name(path)),
        }
    }
    Ok(None)
}

/// Readers of a plain file never see half of it, through a link either. A link or a device stays.
fn replace(path: &Path, text: &[u8]) -> anyhow::Result<()> {
    match plain_file_behind(path).with_context(|| name(path))? {
        Some(file) => Ok(config::write_atomically(&file, text)?),
        None => fs::write(path, text).with_context(|| name(path)),
    }
}

/// Where the links from `path` end, if that is at a plain file or at nothing.
fn plain_file_behind(path: &Path) -> anyhow::Result<Option<PathBuf>> {
    let mut path = path.to_owned();
    for _ in 0..MAX_LINKS {
        match path.symlink_metadata() {
            Ok(found) if found.is_symlink() => {}
            Ok(found) => return Ok(found.is_file().then_some(path)),
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Some(path)),
            Err(error) => return Err(error.into()),
        }
        let folder = Path::new(".")
            .join(path.parent().unwrap_or(&path))
            .canonicalize()?;
        // A link there, as behind `/dev/stdout`, stands for an open file and not for a name.
        if folder.starts_with("/proc") {
            return Ok(None);
        }
        path = folder.join(path.read_link()?);
    }
    bail!("it is a loop of links")
}

/// A link stays, and what it points to is emptied. A pipe or a device is left alone.
fn remove(path: &Path) -> anyhow::Result<()> {
    match (path.is_file(), path.is_symlink()) {
        (false, _) => Ok(()),
        (true, true) => replace(path, b"").or_else(|_| fs::write(path, "")),
        (true, false) => fs::remove_file(path),
    }
    .or_else(|error| if path.exists() { Err(error) } else { Ok(()) })
    .with_context(|| format!("can't remove the outdated file {}", path.display()))
}

fn name(path: &Path) -> String {
    path.display().to_string()
}
