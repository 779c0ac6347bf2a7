//! The archive's folder, with a file for each document.
//!
//! Most files hold a delta from a [base](bases), and none holds a delta from another delta. So any
//! document is two steps away, and no document depends on another's file.

mod bases;
mod file;
mod gaps;

use std::io::{self, Write as _};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};
use std::{
    collections::BTreeMap,
    fs::{self, File},
};

use lanternway_codec::{DecodeError, decode_lean, decode_within, encode, encode_from, lean_part};
use lanternway_files::Draft;
use lanternway_files::checked;
use lanternway_files::{clear_away, config::FileError};
use lanternway_format::{AnyDocument, Digest, Network, Period, UnverifiedDocument, UnverifiedLean};
use rustix::fs::{Mode, OFlags};

use super::{ArchiveError, parent_period};
use bases::Base;
use file::BaseId;

const EXTENSION: &str = ".snapshot";
/// A delta is stored only if its base is so many times as long. Deltas grow with the distance, and
/// each new base costs two snapshots. With a usual hour's changes, the sum is least at about this ratio.
const BASE_TO_DELTA: usize = 12;

pub(super) struct Disk {
    pub(super) folder: PathBuf,
    network: Digest,
    /// Documents are mostly written and read in order, so the next needs the same base.
    last_base: Mutex<Option<Base>>,
}

/// What the folder holds at a start.
#[derive(Default)]
pub(super) struct Found {
    /// Every period held, with its parent or zero.
    pub parents: BTreeMap<Period, Period>,
    /// The latest period whose file couldn't be read, and the latest whose file was set aside as damaged.
    pub unreadable: Option<Period>,
    pub damaged: Option<Period>,
}

impl Disk {
    fn at(folder: &Path, network: &Network) -> Self {
        Self {
            folder: folder.into(),
            network: network.id(),
            last_base: Mutex::default(),
        }
    }

    /// Takes the steps of [`open`](Self::open) that can refuse, and changes nothing.
    pub(super) fn check(folder: &Path, network: &Network) -> Result<(), ArchiveError> {
        lanternway_files::check_dir(folder)?;
        let disk = Self::at(folder, network);
        let mut periods = disk.paths().filter_map(|path| period_of(&path));
        periods.try_for_each(|period| disk.find(period).map(drop))
    }

    /// A stored document's parent, or else a fault that a start can bear.
    fn find(&self, period: Period) -> Result<Result<Period, ArchiveError>, ArchiveError> {
        match self.read_header(&self.path(period)) {
            Ok(header) => Ok(Ok(header.parent)),
            Err(it @ (ArchiveError::Damaged { .. } | ArchiveError::File(_))) => Ok(Err(it)),
            Err(refusal) => Err(refusal),
        }
    }

    /// Each readable document's period, with its parent's, which is 0 for the first.
    pub(super) fn parents(folder: &Path, network: &Network) -> Vec<(Period, Period)> {
        let disk = Self::at(folder, network);
        let link = |period| Some((period, disk.read_header(&disk.path(period)).ok()?.parent));
        Vec::from_iter(disk.paths().filter_map(|path| link(period_of(&path)?)))
    }

    /// Also finds the stored periods. Damaged and void files are set aside.
    pub(super) fn open(folder: &Path, network: &Network) -> Result<(Self, Found), ArchiveError> {
        let disk = Self::at(folder, network);
        let failed = |error| FileError::new(folder, error);
        lanternway_files::create_dir(folder).map_err(failed)?;
        Draft::remove_all(folder);
        let mut found = Found::default();
        for path in disk.list().map_err(failed)? {
            if is_draft_of_earlier_release(name_of(&path)) {
                clear_away(&path);
            } else if let Some(period) = period_of(&path) {
                match disk.find(period)? {
                    Ok(_) if network.is_void(period) => {
                        tracing::info!("period {period} is void, so its document is set aside");
                        disk.set_aside(period);
                    }
                    Ok(parent) => drop(found.parents.insert(period, parent)),
                    Err(error @ ArchiveError::Damaged { .. }) => {
                        tracing::warn!("{error}");
                        disk.set_aside(period);
                        found.damaged = found.damaged.max(Some(period));
                    }
                    // It is fetched again, and that write replaces the file.
                    Err(error) => {
                        tracing::warn!("{error}");
                        found.unreadable = found.unreadable.max(Some(period));
                    }
                }
            }
        }
        let is_empty = found.parents.is_empty();
        (found.parents).extend(disk.go_back_before_gap(network, is_empty)?);
        Ok((disk, found))
    }

    /// Stores a document, if it can as a delta from the base of its `neighbour`. Blocks until it is durable.
    pub(super) fn write(
        &self,
        document: &UnverifiedDocument,
        neighbour: Option<Period>,
    ) -> Result<(), ArchiveError> {
        let (period, parent) = (document.period(), parent_period(document));
        match neighbour.and_then(|it| self.delta_beside(it, document)) {
            Some((base, delta)) => {
                self.write_file(&self.path(period), parent, Some(base), &delta)?
            }
            None => self.write_snapshot(document)?,
        }
        // It may have replaced a file that couldn't be read.
        self.mend_bases_of(period);
        Ok(())
    }

    fn write_snapshot(&self, document: &UnverifiedDocument) -> Result<(), ArchiveError> {
        let (period, encoded) = (document.period(), encode(None, document));
        self.write_file(&self.path(period), parent_period(document), None, &encoded)?;
        let snapshot = Digest::of(&encoded);
        *self.last_base() = Some(Base {
            id: BaseId { period, snapshot },
            document: document.clone(),
            snapshot_bytes: encoded.len(),
        });
        Ok(())
    }

    fn delta_beside(
        &self,
        neighbour: Period,
        document: &UnverifiedDocument,
    ) -> Option<(BaseId, Vec<u8>)> {
        let header = self.read_header(&self.path(neighbour)).ok()?;
        let itself = BaseId {
            period: neighbour,
            snapshot: header.content,
        };
        let base = self.base(header.base.unwrap_or(itself)).ok()?;
        let delta = encode_from(Some(&base.document), document);
        let is_short = delta.len() * BASE_TO_DELTA <= base.snapshot_bytes;
        // While history is fetched, the base's files would otherwise be read again many times a second.
        let is_safe = || {
            header.base.is_some() && document.period() < neighbour
                || self.keep_twice(base.id).is_ok()
        };
        (is_short && rebuilds(&base.document, &delta, document) && is_safe())
            .then_some((base.id, delta))
    }

    pub(super) fn read(&self, period: Period) -> Result<UnverifiedDocument, ArchiveError> {
        self.read_with(period, |base, encoded| {
            decode_within(base, encoded, usize::MAX)
        })
    }

    /// Leaves out the annex, which is most of the work.
    pub(super) fn read_lean(&self, period: Period) -> Result<UnverifiedLean, ArchiveError> {
        self.read_with(period, |base, encoded| {
            decode_lean(base.map(|base| &**base), lean_part(encoded)?)
        })
    }

    fn read_with<D: AnyDocument>(
        &self,
        period: Period,
        decode: impl FnOnce(Option<&UnverifiedDocument>, &[u8]) -> Result<D, DecodeError>,
    ) -> Result<D, ArchiveError> {
        let stored = self.read_file(&self.path(period))?;
        let base = stored.header.base.map(|id| self.base(id)).transpose()?;
        let document = decode(base.as_ref().map(|base| &base.document), &stored.encoded)
            .map_err(|error| self.damaged(period, error))?;
        let held = document.unverified_body().period;
        if parent_period(&document) != stored.header.parent {
            Err(self.damaged(period, "its header names another parent"))
        } else if held != period {
            Err(self.damaged(period, format!("it holds period {held}")))
        } else {
            Ok(document)
        }
    }

    /// A file with no name, gone once closed.
    pub(super) fn unnamed_copy(&self, bytes: &[u8]) -> Option<File> {
        let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC;
        let mut file = File::from(rustix::fs::open(&self.folder, flags, Mode::RUSR).ok()?);
        file.write_all(bytes).ok().map(|()| file)
    }

    pub(super) fn check_exists(&self, period: Period) -> Result<(), ArchiveError> {
        let path = self.path(period);
        fs::metadata(&path).map_err(|error| FileError::new(&path, error))?;
        Ok(())
    }

    /// Also removes what was set aside of this period, and of earlier ones that were never replaced.
    pub(super) fn remove(&self, period: Period) {
        self.keep_as_base(period);
        clear_away(&self.path(period));
        self.mend_bases_of(period);
        for path in self.paths() {
            let number = path.file_prefix().and_then(|it| it.to_str()?.parse().ok());
            let is_aside = |it| it <= period && path == checked::aside_path(&self.path(it));
            if number.map(Period).is_some_and(is_aside) {
                clear_away(&path);
            }
        }
    }

    /// Removes the oldest document, and what only it needed. No write may be under way, since its
    /// base would look unused.
    pub(super) fn expire(&self, period: Period) {
        self.remove(period);
        self.remove_unused_bases(period);
    }

    /// Keeps a damaged file for the operator to look at, until its period leaves the archive.
    pub(super) fn set_aside(&self, period: Period) {
        if let Err(error) = checked::set_aside(&self.path(period)) {
            tracing::warn!("{error}");
        }
        self.mend_bases_of(period);
    }

    pub(super) fn damaged(&self, period: Period, cause: impl ToString) -> ArchiveError {
        file::damaged(&self.path(period), cause)
    }

    fn last_base(&self) -> MutexGuard<'_, Option<Base>> {
        self.last_base.lock().expect("no panic under the lock")
    }

    fn list(&self) -> io::Result<Vec<PathBuf>> {
        let entries = fs::read_dir(&self.folder)?;
        entries.map(|entry| Ok(entry?.path())).collect()
    }

    /// What is in the folder, or nothing if that can't be read.
    fn paths(&self) -> impl Iterator<Item = PathBuf> {
        self.list().into_iter().flatten()
    }

    fn path(&self, period: Period) -> PathBuf {
        self.folder.join(format!("{period}{EXTENSION}"))
    }
}

/// A fault of the codec would damage every server's copy alike, and show only at a restart.
fn rebuilds(base: &UnverifiedDocument, delta: &[u8], document: &UnverifiedDocument) -> bool {
    let is_right = decode_within(Some(base), delta, usize::MAX).is_ok_and(|it| it == *document);
    if !is_right {
        let period = document.period();
        tracing::error!("the delta of period {period} doesn't rebuild it, so a snapshot is stored");
    }
    is_right
}

/// The period of the document whose file this is.
fn period_of(path: &Path) -> Option<Period> {
    let number = name_of(path).strip_suffix(EXTENSION)?;
    number.parse().ok().map(Period)
}

fn name_of(path: &Path) -> &str {
    (path.file_name().and_then(|name| name.to_str())).unwrap_or_default()
}

/// Whether this is what a killed write left before release 0.4: `.PERIOD.snapshot.RANDOM`.
fn is_draft_of_earlier_release(name: &str) -> bool {
    let parts = name
        .strip_prefix('.')
        .and_then(|name| name.rsplit_once('.'));
    parts.is_some_and(|(file, random)| {
        (file.strip_suffix(EXTENSION)).is_some_and(|period| period.parse::<u64>().is_ok())
            && matches!(random.len(), 6 | 8)
    })
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use lanternway_format::Timestamp;
    use lanternway_format::testing::{TestNetwork, entry};

    use super::*;

    #[test]
    fn only_a_delta_that_gives_the_document_back_is_fit_to_store() {
        let test = TestNetwork::new(Timestamp::from_secs(1_800_000_000), Duration::from_secs(60));
        let base = test.sign(test.body(Period(1), None, vec![entry(0)]));
        let [right, other] =
            [1, 2].map(|it| test.sign(test.body(Period(2), Some(&base), vec![entry(it)])));
        let delta = encode_from(Some(&*base), &right);
        assert!(rebuilds(&base, &delta, &right));
        assert!(!rebuilds(&base, &delta, &other));
        assert!(!rebuilds(&base, &delta[..delta.len() / 2], &right));
    }
}
