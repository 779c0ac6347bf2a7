//! The file that `--out` names. A program that reads it gets a whole, usable list, or none.
//!
//! Clients that share it take turns. A paused one loses its turn, so the lock alone can't keep it from
//! writing late. Thus a writer first has its draft, then cancels all others, and only then looks at
//! the file: whoever changes the file after that look has cancelled the draft. A removal has a draft too.
//!
//! A file that is mounted by itself can't be replaced, so it is written in place: see [`Mounted`].

mod mounted;
#[cfg(unix)]
mod pipe;

use std::fs::{self, File};
use std::io::{self, BufRead as _, BufReader, ErrorKind, Read as _, Write as _};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use bytes::Bytes;
use clap::builder::{PathBufValueParser, TypedValueParser};
use lanternway_client::Client;
use lanternway_files::fs::is_same_file;
use lanternway_files::{Draft, Lock, config};
use lanternway_format::limits::{MAX_ANNEX_BYTES, MAX_DOCUMENT_BYTES};
use lanternway_format::{Digest, Document, LeanDocument, Period, Trust, UnverifiedLean};
use tokio::io::AsyncWriteExt as _;

use self::mounted::Mounted;
#[cfg(unix)]
use self::pipe::{Pipe, open_if_pipe};
use super::{annex_beside, read_document};

/// As many as Linux follows.
const MAX_LINKS: usize = 40;

/// Another program keeps this one from the file for now. `follow` then tries again.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Held(String);

/// Checks the value of `--out`.
pub fn parser() -> impl TypedValueParser<Value = PathBuf> {
    PathBufValueParser::new().try_map(|path| {
        let is_device = |it: PathBuf| it.to_string_lossy().starts_with(r"\\.\");
        // There the mere look at a pipe would be taken for a writer.
        match cfg!(windows) && std::path::absolute(&path).is_ok_and(is_device) {
            true => Err("on Windows it must be a file, and not a device or a pipe"),
            false => Ok(path),
        }
    })
}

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
        let mut pipe = open_if_pipe(self.path).await?;
        let annex = annex_beside(self.path);
        let (mut draft, mut removal) = (None::<(Digest, Draft)>, None::<Removal>);
        let (mut lacks_room, mut has_made_room) = (false, false);
        loop {
            draft.take_if(|(_, draft)| draft.is_cancelled());
            let mounted = Mounted::lock(self.path).await?;
            let turn = self.take_turn([
                draft.as_ref().map(|(_, draft)| draft),
                removal.as_ref().and_then(Removal::draft),
            ]);
            let Ok(directory) = self.client.directory() else {
                return Ok(None);
            };
            let Ok(document) = directory.document() else {
                return Ok(None);
            };
            // A later list stays, but another list's annex beside it must still go.
            let later = self.later_than(document);
            let document = later.as_ref().unwrap_or(document);
            // That it is there already matters on a full disk.
            let is_there = later.is_some() || self.has(document);
            let is_drafted = draft.as_ref().is_some_and(|it| it.0 == document.digest());
            let has_old_annex = self.has_annex && annex.is_file() && !self.has_annex_of(document);
            if !(is_there || is_drafted || lacks_room && has_old_annex)
                && let Some(file) = plain_file(self.path)?
            {
                // A slow disk must not cost the turn.
                drop(turn);
                match Draft::write_with(&file, |out| document.write_text(out)) {
                    // That annex must go anyway, and its room may be enough.
                    Err(_) if has_old_annex && !has_made_room => lacks_room = true,
                    written => draft = Some((document.digest(), written?)),
                }
                continue;
            }
            if has_old_annex {
                let is_removed = removal.take().map(Removal::commit).transpose()?;
                if is_removed != Some(true) {
                    drop((turn, mounted));
                    removal = Some(Removal::prepare(&annex).await?);
                    continue;
                }
                if lacks_room {
                    (lacks_room, has_made_room) = (false, true);
                    continue;
                }
            }
            let drafted = draft.take().filter(|_| is_drafted).map(|it| it.1);
            if !is_there
                && !put(
                    self.path,
                    &mut pipe,
                    mounted,
                    drafted,
                    document.text_pieces(),
                )
                .await?
            {
                continue;
            }
            // A pipe's reader may have taken so long that it needs another list.
            let is_outdated = pipe.is_some() && directory.document().is_err();
            return Ok((!is_outdated).then(|| document.clone()));
        }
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
        let (mut pipe, text) = (open_if_pipe(&path).await?, Bytes::from(whole.annex_text()));
        loop {
            let draft = plain_file(&path)?.map(|file| Draft::write(&file, &text));
            let draft = draft.transpose()?;
            let mounted = Mounted::lock(&path).await?;
            let _turn = pipe
                .is_none()
                .then(|| self.take_turn([draft.as_ref(), None]));
            let is_file = self.path.is_file() || !self.path.exists();
            if is_file && self.read().is_none_or(|list| list.id() != whole.id()) {
                return Ok(false);
            }
            if put(&path, &mut pipe, mounted, draft, [text.clone()]).await? {
                return Ok(true);
            }
        }
    }

    /// The period of the list in the file. That of a part of one is zero.
    pub fn listed(&self) -> Option<Period> {
        match Mounted::is_unfinished(self.path) {
            true => Some(Period(0)),
            false => self.period(),
        }
    }

    /// Removes the file and its annex, if the list that is in it now has expired.
    pub async fn withdraw_if_expired(&self) -> anyhow::Result<()> {
        let is_expired = || {
            self.listed()
                .is_some_and(|it| self.client.now() > self.client.expiry_of(it))
        };
        while is_expired() {
            // The list goes even if its annex can't.
            let annex = Removal::prepare(&annex_beside(self.path)).await;
            let list = Removal::prepare(self.path).await?;
            let _turn =
                self.take_turn([list.draft(), annex.as_ref().ok().and_then(Removal::draft)]);
            if !is_expired() {
                break;
            }
            // The annex goes first, as nothing would be left to say that it has expired.
            let annex = annex.and_then(Removal::commit);
            if !matches!(annex, Ok(false)) && list.commit()? {
                let path = self.path.display();
                tracing::warn!("removed {path}: its list has expired, or is void or unfinished");
                return annex.map(drop);
            }
        }
        Ok(())
    }

    /// Whether standard output is this very file or pipe, so that a line printed there would damage the list.
    pub fn is_standard_output(&self) -> bool {
        #[cfg(unix)]
        let stdout = std::os::fd::AsFd::as_fd(&io::stdout()).try_clone_to_owned();
        #[cfg(windows)]
        let stdout = std::os::windows::io::AsHandle::as_handle(&io::stdout()).try_clone_to_owned();
        #[cfg(unix)]
        if (self.path.metadata())
            .is_ok_and(|it| std::os::unix::fs::FileTypeExt::is_char_device(&it.file_type()))
        {
            return false;
        }
        stdout.is_ok_and(|stdout| is_same_file(&stdout.into(), self.path))
    }

    /// Keeps other clients from the file between a look at it and a change, until the result is dropped.
    /// A client that has `drafts` ready cancels theirs, and so also clears what a kill has left.
    fn take_turn(&self, drafts: [Option<&Draft>; 2]) -> Turn {
        let files = [self.path, &annex_beside(self.path)].map(|it| plain_file(it).ok().flatten());
        let turn = Turn::beside(files[0].as_deref());
        let own = Vec::from_iter(drafts.into_iter().flatten());
        if own.iter().any(|it| !it.is_cancelled()) {
            (files.iter().flatten()).for_each(|file| Draft::cancel_others(file, &own));
        }
        turn
    }

    /// The list in the file. A file with anything but this network's list isn't ours.
    fn read(&self) -> Option<UnverifiedLean> {
        let document = read_document(Some(self.path).filter(|path| path.is_file())?).ok()?;
        Some(document).filter(|it| it.unverified_body().network == self.client.network().id())
    }

    /// The period of the list in the file, by its header alone. Reading it all would double the client's memory.
    fn period(&self) -> Option<Period> {
        let lines = BufReader::new(self.open()?.take(MAX_DOCUMENT_BYTES as u64)).lines();
        let is_header = |line: &String| !line.starts_with("relay ") && !line.starts_with("cache ");
        let header = lines.map_while(Result::ok).take_while(is_header);
        let header = String::from_iter(header.map(|line| line + "\n"));
        let list = UnverifiedLean::parse_held(header.as_bytes()).ok()?;
        (list.unverified_body().network == self.client.network().id()).then(|| list.period())
    }

    /// Whether the file has just this list's text.
    fn has(&self, document: &LeanDocument) -> bool {
        self.open().is_some_and(|mut file| {
            let mut comes_next = |piece: &[u8]| {
                let mut read = vec![0; piece.len()];
                file.read_exact(&mut read).is_ok() && read == piece
            };
            document.text_pieces().all(|it| comes_next(&it)) && matches!(file.read(&mut [0]), Ok(0))
        })
    }

    fn open(&self) -> Option<File> {
        File::open(Some(self.path).filter(|path| path.is_file())?).ok()
    }

    /// The list in the file, if it is a true one that replacing would be a step back from. The state
    /// folder may have failed to take it, or another client may have written it, who knew that the clock is slow.
    fn later_than(&self, own: &LeanDocument) -> Option<LeanDocument> {
        let (network, now) = (self.client.network(), self.client.now());
        let is_later = |it: Period| {
            it > own.period() && now <= self.client.expiry_of(it) && !self.client.is_far_ahead(it)
        };
        self.period().filter(|period| is_later(*period))?;
        let written = self.read().filter(|it| is_later(it.period()))?;
        Trust::new(network.clone()).verify(written).ok()
    }
}

/// The lock `.NAME.lock`, where one is to be had. The folder is the user's, so its file doesn't stay.
struct Turn(Option<(Lock, PathBuf)>);

impl Turn {
    fn beside(file: Option<&Path>) -> Self {
        Self(file.and_then(|file| {
            let path = file.with_file_name(format!(".{}.lock", file.file_name()?.display()));
            Some((Lock::take(&path)?, path))
        }))
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        if let Some((_, path)) = self.0.as_ref().filter(|(lock, _)| lock.is_held()) {
            let _ = fs::remove_file(path);
        }
    }
}

/// Gives a text to a pipe, a plain file or a device. Returns `false` if the draft had been cancelled.
///
/// Nothing is cut short in a pipe: its reader would see no end, and take the next list for the rest.
async fn put(
    path: &Path,
    pipe: &mut Option<Pipe>,
    mounted: Option<Mounted>,
    draft: Option<Draft>,
    pieces: impl IntoIterator<Item = Bytes>,
) -> anyhow::Result<bool> {
    match (pipe, mounted, draft) {
        (Some(pipe), ..) => {
            for piece in pieces {
                pipe.write_all(&piece).await.with_context(|| name(path))?;
            }
        }
        (_, Some(file), _) => file.write(pieces).with_context(|| name(path))?,
        (.., Some(draft)) => return commit(&draft, path),
        (None, None, None) => {
            let write =
                |mut device: File| pieces.into_iter().try_for_each(|it| device.write_all(&it));
            File::create(path)
                .and_then(write)
                .with_context(|| name(path))?;
        }
    }
    Ok(true)
}

fn commit(draft: &Draft, path: &Path) -> anyhow::Result<bool> {
    let committed = draft.try_commit().map_err(|error| match error.kind() {
        ErrorKind::ResourceBusy if cfg!(windows) => anyhow::Error::new(Held(error.to_string())),
        _ => error.into(),
    });
    committed.with_context(|| name(path))
}

/// Windows has none among its files, and [`parser`] refuses the others.
#[cfg(windows)]
async fn open_if_pipe(_: &Path) -> anyhow::Result<Option<Pipe>> {
    Ok(None)
}

#[cfg(windows)]
type Pipe = tokio::net::windows::named_pipe::NamedPipeClient;

/// The file to replace, so that readers never see half of it, through a link either.
pub fn plain_file(path: &Path) -> anyhow::Result<Option<PathBuf>> {
    plain_file_behind(path).with_context(|| name(path))
}

/// Where the links from `path` end, if that is at a plain file or at nothing.
fn plain_file_behind(path: &Path) -> anyhow::Result<Option<PathBuf>> {
    let mut path = path.to_owned();
    for _ in 0..MAX_LINKS {
        match path.symlink_metadata() {
            Ok(found) if found.is_symlink() => {}
            Ok(found) => return Ok((found.is_file() && !Mounted::is_at(&path)).then_some(path)),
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

/// A file that is to go. A link stays, and what it points to is emptied. A pipe or a device is left alone.
struct Removal {
    path: PathBuf,
    draft: Option<Draft>,
    /// Where no draft can be made, as without a free inode, this very file is removed, or else emptied.
    /// Its name may be a newer list's by then.
    file: Option<File>,
    _lock: Option<Mounted>,
}

impl Removal {
    async fn prepare(path: &Path) -> anyhow::Result<Self> {
        Ok(Self::under(Mounted::lock(path).await?, path))
    }

    fn under(lock: Option<Mounted>, path: &Path) -> Self {
        let draft = match plain_file(path) {
            Ok(Some(_)) if !path.is_symlink() => Draft::removal(path).ok(),
            Ok(Some(file)) if file.exists() => Draft::write(&file, b"").ok(),
            _ => None,
        };
        let open = || (File::options().write(true).open(path)).or_else(|_| File::open(path));
        let file = path.is_file().then(open);
        let (path, file) = (path.to_owned(), file.and_then(Result::ok));
        Self {
            path,
            draft,
            file,
            _lock: lock,
        }
    }

    fn draft(&self) -> Option<&Draft> {
        self.draft.as_ref()
    }

    /// Returns `false` if it had been cancelled.
    fn commit(self) -> anyhow::Result<bool> {
        let path = &self.path;
        match self.draft.map(|draft| commit(&draft, path)) {
            Some(Ok(is_done)) => return Ok(is_done),
            // To empty it would cut short what its reader gets.
            Some(Err(error)) if error.is::<Held>() => return Err(error),
            _ => {}
        }
        let cannot = || format!("can't remove the outdated file {}", path.display());
        if path.is_file() {
            let file = self.file.with_context(cannot)?;
            // An empty file would keep the inode that the next list needs.
            if let Err(cause) = unlink_if_same(path, &file) {
                (file.set_len(0).map_err(|_| cause)).with_context(cannot)?;
            }
        }
        Ok(!path.metadata().is_ok_and(|it| it.is_file() && it.len() > 0))
    }
}

/// Removes `path` if it is `file`. Only a rename can take a name and tell afterwards whose it was, and it
/// needs no inode. The new name is a draft's, so that the next writer clears what a kill leaves.
fn unlink_if_same(path: &Path, file: &File) -> io::Result<()> {
    if path.is_symlink() {
        return Err(io::Error::other(
            "it is a link to a file that can't be written",
        ));
    }
    let name = path.file_name().unwrap_or_default();
    let aside = path.with_file_name(format!(
        ".{}.{:08x}.draft",
        name.display(),
        std::process::id()
    ));
    fs::rename(path, &aside)?;
    if !is_same_file(file, &aside)
        // Unlike a rename, a link can't replace a list that has come since.
        && fs::hard_link(&aside, path).is_err_and(|it| it.kind() != ErrorKind::AlreadyExists)
    {
        return fs::rename(&aside, path);
    }
    fs::remove_file(aside)
}

fn name(path: &Path) -> String {
    path.display().to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_removal_without_a_draft_frees_its_own_inode_and_leaves_a_newer_file() {
        let folder = tempfile::tempdir().unwrap();
        let [path, newer] = ["list", "newer"].map(|it| folder.path().join(it));
        let prepare = || Removal {
            draft: None,
            ..Removal::under(None, &path)
        };
        fs::write(&path, "expired").unwrap();
        let paused = prepare();
        fs::write(&newer, "newer").unwrap();
        fs::rename(&newer, &path).unwrap();
        assert!(!paused.commit().unwrap());
        assert_eq!(fs::read(&path).unwrap(), b"newer");
        assert!(prepare().commit().unwrap());
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
    }

    #[test]
    fn a_removal_without_a_draft_empties_its_own_file_and_no_newer_one() {
        let folder = tempfile::tempdir().unwrap();
        // A draft's name would be too long.
        let [path, newer] = ["l".repeat(250), "newer".into()].map(|it| folder.path().join(it));
        fs::write(&path, "expired").unwrap();
        let paused = Removal::under(None, &path);
        fs::write(&newer, "newer").unwrap();
        fs::rename(&newer, &path).unwrap();
        assert!(!paused.commit().unwrap());
        assert_eq!(fs::read(&path).unwrap(), b"newer");
        assert!(Removal::under(None, &path).commit().unwrap());
        assert_eq!(fs::read(&path).unwrap(), b"");
    }
}
