//! Getting whole files out of a [`Folder`].

use lanternway_format::limits::MAX_PART_BYTES;
use lanternway_format::{Digest, Period, Timestamp};

use super::files::Snapshot;
use super::{Error, Flaw};

/// A snapshot is kept in so many parts. A mirror could recognise a client that resumed at any byte of its choice.
const KEPT_PARTS: usize = 8;
/// A reply that breaks off is asked for again if it brought this much. That bounds the requests for a file.
const LEAST_PROGRESS_BYTES: usize = 4 << 10;
/// After each reply that was cut before that, the next of these is the most that a request asks for, and each request has
/// a connection of its own. The cut may have come early because the connection had carried other files. Or no record of
/// TLS fits before it, and only a short reply has short records.
const AFTER_CUTS: [Option<usize>; 3] = [
    None,
    Some(2 * LEAST_PROGRESS_BYTES),
    Some(LEAST_PROGRESS_BYTES),
];
/// How often a missing snapshot is asked for. Of several hosts under one name, only the recipe's may have it.
const SNAPSHOT_TRIES: usize = 6;

/// The way to one mirror's files: `GET`, with a range. It sets its own time limits.
#[allow(async_fn_in_trait, reason = "a browser's futures can't be sent")]
pub trait Folder {
    /// Why a request failed.
    type Error;

    /// Asks for the file at `path` under the mirror's prefix, from this byte on, and up to and with the last if there is
    /// one. It ends any earlier reply.
    async fn open(
        &mut self,
        path: &str,
        from_byte: usize,
        last_byte: Option<usize>,
    ) -> Result<Head, Self::Error>;

    /// Adds the reply's next bytes to `into`. Returns `false` at its end.
    async fn read(&mut self, into: &mut Vec<u8>) -> Result<bool, Self::Error>;

    /// Whether this failure may be the path's cutting a connection to a mirror that works.
    fn may_be_cut(&self, _error: &Self::Error) -> bool {
        false
    }

    /// Closes the connection. That comes before deltas are applied, since their time would tell their number.
    fn hang_up(&mut self) {}

    /// The start of this snapshot, if it was [kept](Self::keep). One of another snapshot of this mirror is to be
    /// forgotten, or the mirror could try name after name until it had found the client.
    fn kept(&mut self, _snapshot: Digest) -> Vec<u8> {
        Vec::new()
    }

    /// Keeps the start of a snapshot for a later download, in place of any other. An empty one is to be forgotten.
    fn keep(&mut self, _snapshot: Digest, _start: &[u8]) {}

    /// Told as a snapshot's bytes come.
    fn progress(&mut self, _received_bytes: usize, _total_bytes: usize) {}

    /// Told the latest period in the index, if that is read.
    fn note_newest(&mut self, _period: Option<Period>) {}

    /// Told that the mirror's deltas didn't lead from the base to a list. Ask no mirror from that base again: by
    /// spoiling one delta after another, they could find the period held.
    ///
    /// A mirror that `disputes` the base holds another list of its period, or lies.
    fn note_misfit(&mut self, _disputes: bool) {}
}

/// What matters of a reply's head.
#[derive(Clone, Copy, Debug)]
pub struct Head {
    /// The HTTP status.
    pub status: u16,
    /// Its `Date` plus its `Age`, if they can be read.
    pub time: Option<Timestamp>,
    /// Whether its `Age` shows that a proxy has kept it.
    pub is_copy: bool,
    /// Whether it is that of a web page, or of the way to one.
    pub is_page: bool,
}

/// The requests of one download.
pub(super) struct Visit<'a, F> {
    pub folder: &'a mut F,
    /// That of the last reply.
    pub head: Option<Head>,
    nonce: u32,
    /// The snapshots that were damaged even past the proxies. None is fetched a third time.
    damaged: Vec<Digest>,
    /// How many replies were cut before they had brought enough.
    early_cuts: usize,
}

/// How long a file must have grown by a reply.
#[derive(Clone, Copy)]
struct Marks {
    /// For the reply to be resumed, if it breaks off.
    enough: usize,
    /// For more to follow, if it is one piece of the file.
    full: Option<usize>,
}

/// Whose reply will do.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Route {
    AnyCopy,
    /// A proxy may keep a missing or damaged file for days, and a new query gets past it. That is random,
    /// since whoever could foresee it could have the proxy keep an old reply under it.
    PastProxies,
}

impl<'a, F: Folder> Visit<'a, F> {
    pub fn new(folder: &'a mut F, nonce: u32) -> Self {
        Self {
            folder,
            head: None,
            nonce,
            damaged: Vec::new(),
            early_cuts: 0,
        }
    }

    /// A reply that breaks off is resumed at once. Nothing is kept for a later visit, which it would mark.
    pub async fn get(&mut self, path: &str, route: Route) -> Result<Vec<u8>, Error<F::Error>> {
        let (mut bytes, mut is_first) = (Vec::new(), true);
        loop {
            let marks = (self.open_rest(path, route, &mut bytes, &mut is_first)).await?;
            let end = loop {
                match self.folder.read(&mut bytes).await {
                    _ if bytes.len() > MAX_PART_BYTES => {
                        return Err(Flaw::TooLarge(MAX_PART_BYTES).at(path));
                    }
                    Ok(true) => {}
                    end => break end.map(drop),
                }
            };
            if self.is_whole(end, marks, &mut bytes)? {
                return Ok(bytes);
            }
        }
    }

    pub async fn snapshot(&mut self, snapshot: Snapshot) -> Result<Vec<u8>, Error<F::Error>> {
        if snapshot.length > MAX_PART_BYTES {
            return Err(Flaw::TooLarge(MAX_PART_BYTES).at(&snapshot.path()));
        }
        if self.damaged.contains(&snapshot.digest) {
            return Err(Flaw::Damaged.at(&snapshot.path()));
        }
        // A query has the proxy fetch the largest file anew, so it is the last resort.
        let (mut route, mut tries) = (Route::AnyCopy, 1);
        loop {
            match self.resume(snapshot, route).await {
                Ok(bytes) if Digest::of(&bytes) == snapshot.digest => return Ok(bytes),
                Ok(bytes) if route == Route::PastProxies => {
                    let flaw = Flaw::of_damaged(&bytes);
                    (self.damaged).extend(matches!(flaw, Flaw::Damaged).then_some(snapshot.digest));
                    return Err(flaw.at(&snapshot.path()));
                }
                Err(error) if !error.is_in_transit() || tries == SNAPSHOT_TRIES => {
                    return Err(error);
                }
                _ => (route, tries) = (Route::PastProxies, tries + 1),
            }
        }
    }

    /// Reads on from what was kept, which is then forgotten.
    async fn resume(
        &mut self,
        snapshot: Snapshot,
        route: Route,
    ) -> Result<Vec<u8>, Error<F::Error>> {
        let mut bytes = self.folder.kept(snapshot.name());
        bytes.reserve_exact(snapshot.length.saturating_sub(bytes.len()));
        let mut is_first = true;
        while bytes.len() < snapshot.length {
            let path = snapshot.path();
            let marks = (self.open_rest(&path, route, &mut bytes, &mut is_first)).await?;
            let end = self.read_rest(snapshot, &mut bytes).await;
            if self.is_whole(end, marks, &mut bytes)? {
                break;
            }
        }
        self.folder.keep(snapshot.name(), &[]);
        Ok(bytes)
    }

    /// Takes the end of a reply. Returns `false` if the rest is to be asked for.
    fn is_whole(
        &mut self,
        end: Result<(), F::Error>,
        marks: Marks,
        bytes: &mut Vec<u8>,
    ) -> Result<bool, Error<F::Error>> {
        match end {
            // Its last byte is asked for again, so that no range starts past the file's end.
            Ok(()) if marks.full == Some(bytes.len()) => drop(bytes.pop()),
            Ok(()) => return Ok(true),
            // Its connection may be silent, and not closed.
            Err(_) if bytes.len() >= marks.enough => self.folder.hang_up(),
            Err(error) => self.handle_early_end(error)?,
        }
        Ok(false)
    }

    /// Passes the error on, unless another way of asking is left that may get past it.
    fn handle_early_end(&mut self, error: F::Error) -> Result<(), Error<F::Error>> {
        if self.early_cuts == AFTER_CUTS.len() || !self.folder.may_be_cut(&error) {
            return Err(Error::Folder(error));
        }
        self.early_cuts += 1;
        Ok(())
    }

    /// Asks for what follows `bytes`.
    async fn open_rest(
        &mut self,
        path: &str,
        route: Route,
        bytes: &mut Vec<u8>,
        is_first: &mut bool,
    ) -> Result<Marks, Error<F::Error>> {
        let (is_range, last_byte) = loop {
            let most_bytes = AFTER_CUTS[..self.early_cuts].last().and_then(|most| {
                self.folder.hang_up();
                *most
            });
            let last_byte = most_bytes.map(|it| bytes.len() + it);
            match self.open(path, route, bytes.len(), last_byte).await {
                Err(Error::Folder(error)) => self.handle_early_end(error)?,
                is_range => break (is_range?, last_byte),
            }
        };
        if !is_range {
            bytes.clear();
        }
        // A server that ignores ranges would start again for ever.
        let enough = match std::mem::take(is_first) || is_range {
            true => bytes.len() + LEAST_PROGRESS_BYTES,
            false => usize::MAX,
        };
        let full = last_byte.filter(|_| is_range).map(|it| it + 1);
        Ok(Marks { enough, full })
    }

    async fn read_rest(&mut self, snapshot: Snapshot, bytes: &mut Vec<u8>) -> Result<(), F::Error> {
        let part_bytes = snapshot.length.div_ceil(KEPT_PARTS);
        let mut parts = bytes.len() / part_bytes;
        while bytes.len() <= snapshot.length && self.folder.read(bytes).await? {
            self.folder
                .progress(bytes.len().min(snapshot.length), snapshot.length);
            if std::mem::replace(&mut parts, bytes.len() / part_bytes) < parts {
                self.folder
                    .keep(snapshot.name(), &bytes[..parts * part_bytes]);
            }
        }
        Ok(())
    }

    /// Returns whether the reply is the range, and not the whole file.
    async fn open(
        &mut self,
        path: &str,
        route: Route,
        from_byte: usize,
        last_byte: Option<usize>,
    ) -> Result<bool, Error<F::Error>> {
        self.nonce = self.nonce.wrapping_add(1);
        let url = match route {
            Route::AnyCopy => path.into(),
            Route::PastProxies => format!("{path}?t={}", self.nonce),
        };
        let head = self.folder.open(&url, from_byte, last_byte).await;
        let head = self.head.insert(head.map_err(Error::Folder)?);
        match head.status {
            _ if head.is_page => Err(Flaw::WebPage.at(path)),
            200 => Ok(false),
            // After a 416 the digest fails, and what was kept is dropped.
            206 | 416 if from_byte > 0 || last_byte.is_some() => Ok(true),
            // A bucket that may not be listed answers 403 for a file that it lacks.
            status @ (403 | 404 | 410) => Err(Flaw::Missing(status).at(path)),
            status => Err(Flaw::Status(status).at(path)),
        }
    }
}
