//! Getting whole files out of a [`Folder`].

use lanternway_format::{Digest, Timestamp};

use super::files::Snapshot;
use super::{Error, Flaw, MAX_FILE_BYTES};

/// A snapshot is kept in so many parts. A mirror could recognise a client that resumed at any byte of its choice.
const KEPT_PARTS: usize = 8;
/// A reply that breaks off is asked for again if it brought this much. That bounds the requests for a file.
const LEAST_PROGRESS_BYTES: usize = 4 << 10;

/// The way to one mirror's files: `GET`, with a range. It sets its own time limits.
#[allow(async_fn_in_trait, reason = "a browser's futures can't be sent")]
pub trait Folder {
    /// Why a request failed.
    type Error;

    /// Asks for the file at `path` under the mirror's prefix, from this byte on. It ends any earlier reply.
    async fn open(&mut self, path: &str, from_byte: usize) -> Result<Head, Self::Error>;

    /// Adds the reply's next bytes to `into`. Returns `false` at its end.
    async fn read(&mut self, into: &mut Vec<u8>) -> Result<bool, Self::Error>;

    /// Closes the connection. That comes before deltas are applied, since their time would tell their number.
    fn hang_up(&mut self) {}

    /// The start of this snapshot, if it was [kept](Self::keep).
    fn kept(&mut self, _snapshot: Digest) -> Vec<u8> {
        Vec::new()
    }

    /// Keeps the start of a snapshot for a later download, in place of any other. An empty one is to be forgotten.
    fn keep(&mut self, _snapshot: Digest, _start: &[u8]) {}

    /// Told as a snapshot's bytes come.
    fn progress(&mut self, _received_bytes: usize, _total_bytes: usize) {}

    /// Told that the mirror's deltas didn't lead from the base to a list. Don't ask it from that base again: by
    /// spoiling one delta after another, it could find the period held.
    fn note_misfit(&mut self) {}
}

/// What matters of a reply's head.
#[derive(Clone, Copy, Debug)]
pub struct Head {
    /// The HTTP status.
    pub status: u16,
    /// Its `Date` plus its `Age`, if they can be read.
    pub time: Option<Timestamp>,
}

/// The requests of one download.
pub(super) struct Visit<'a, F> {
    pub folder: &'a mut F,
    /// By the mirror's clock.
    pub time: Option<Timestamp>,
    nonce: u32,
    /// It is empty until a file is missing. A proxy may remember that for minutes, and a query gets past it.
    query: String,
}

impl<'a, F: Folder> Visit<'a, F> {
    pub fn new(folder: &'a mut F, nonce: u32) -> Self {
        Self {
            folder,
            time: None,
            nonce,
            query: String::new(),
        }
    }

    /// The file, or `None` if it is missing.
    pub async fn look_for(&mut self, path: &str) -> Result<Option<Vec<u8>>, Error<F::Error>> {
        match self.get(path).await {
            Err(Error::File(_, Flaw::Missing(_))) => Ok(None),
            bytes => bytes.map(Some),
        }
    }

    pub async fn get(&mut self, path: &str) -> Result<Vec<u8>, Error<F::Error>> {
        self.open(path, &self.query.clone(), 0).await?;
        let mut bytes = Vec::new();
        while self.folder.read(&mut bytes).await.map_err(Error::Folder)? {
            if bytes.len() > MAX_FILE_BYTES {
                return Err(Flaw::TooLarge.at(path));
            }
        }
        Ok(bytes)
    }

    pub async fn snapshot(&mut self, snapshot: Snapshot) -> Result<Vec<u8>, Error<F::Error>> {
        let path = snapshot.path();
        if snapshot.length > MAX_FILE_BYTES {
            return Err(Flaw::TooLarge.at(&path));
        }
        let mut bytes = self.folder.kept(snapshot.digest);
        bytes.reserve_exact(snapshot.length.saturating_sub(bytes.len()));
        let mut is_first = true;
        while bytes.len() < snapshot.length {
            // A query would have the proxy fetch the largest file anew, so it is the last resort.
            let is_range = match self.open(&path, "", bytes.len()).await {
                Err(Error::File(_, Flaw::Missing(_))) => {
                    self.open(&path, &self.query.clone(), bytes.len()).await?
                }
                opened => opened?,
            };
            if !is_range {
                bytes.clear();
            }
            let enough = bytes.len() + LEAST_PROGRESS_BYTES;
            // A server that ignores ranges would start again for ever.
            let may_resume = std::mem::take(&mut is_first) || is_range;
            match self.read_rest(snapshot, &mut bytes).await {
                Ok(()) => break,
                Err(_) if may_resume && bytes.len() >= enough => {}
                Err(error) => return Err(Error::Folder(error)),
            }
        }
        self.folder.keep(snapshot.digest, &[]);
        match Digest::of(&bytes) == snapshot.digest {
            true => Ok(bytes),
            false => Err(Flaw::of_damaged(&bytes).at(&path)),
        }
    }

    async fn read_rest(&mut self, snapshot: Snapshot, bytes: &mut Vec<u8>) -> Result<(), F::Error> {
        let part_bytes = snapshot.length.div_ceil(KEPT_PARTS);
        let mut parts = bytes.len() / part_bytes;
        while bytes.len() <= snapshot.length && self.folder.read(bytes).await? {
            self.folder
                .progress(bytes.len().min(snapshot.length), snapshot.length);
            if std::mem::replace(&mut parts, bytes.len() / part_bytes) < parts {
                self.folder
                    .keep(snapshot.digest, &bytes[..parts * part_bytes]);
            }
        }
        Ok(())
    }

    /// Returns whether the reply is the range, and not the whole file.
    async fn open(
        &mut self,
        path: &str,
        query: &str,
        from_byte: usize,
    ) -> Result<bool, Error<F::Error>> {
        let head = self.folder.open(&[path, query].concat(), from_byte).await;
        let Head { status, time } = head.map_err(Error::Folder)?;
        self.time = time.or(self.time);
        match status {
            200 => Ok(false),
            // After a 416 the digest fails, and what was kept is dropped.
            206 | 416 if from_byte > 0 => Ok(true),
            // A bucket that may not be listed answers 403 for a file that it lacks.
            403 | 404 | 410 => {
                // The mirror's own time tells nothing of the client, and all who ask in a second share one reply.
                let stamp = time.map_or(self.nonce.into(), Timestamp::as_secs);
                self.query = format!("?t={stamp}");
                Err(Flaw::Missing(status).at(path))
            }
            _ => Err(Flaw::Status(status).at(path)),
        }
    }
}
