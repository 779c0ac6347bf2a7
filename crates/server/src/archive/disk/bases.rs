//! The snapshots that stored deltas start from.
//!
//! Many documents need one base, so it is always in two files: at first its own document's and a copy,
//! and later two copies. Losing any one file then costs no document but that file's own.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use lanternway_files::{clear_away, config::FileError};
use lanternway_format::{Period, UnverifiedDocument};

use super::file::{BaseId, Stored};
use super::{ArchiveError, Disk, period_of};

const COPY_EXTENSIONS: [&str; 2] = ["base-1", "base-2"];

#[derive(Clone)]
pub(super) struct Base {
    pub(super) id: BaseId,
    pub(super) document: UnverifiedDocument,
    pub(super) snapshot_bytes: usize,
}

impl Disk {
    /// Checks the files of one base, and of the next at the next `turn`. An old base may never be
    /// read otherwise, and one of its files could then be lost unseen until the other is too.
    pub(in crate::archive) fn check_a_base(&self, turn: u64) {
        let (bases, _) = self.bases_in_use();
        let index = turn.checked_rem(bases.len() as u64).unwrap_or(0);
        if let Some(id) = bases.into_iter().nth(index as usize) {
            self.mend(id);
        }
    }

    /// The error is never one of damage, since the file that needs the base is whole, and must stay.
    pub(super) fn base(&self, id: BaseId) -> Result<Base, ArchiveError> {
        if let Some(base) = self.last_base().clone().filter(|base| base.id == id) {
            return Ok(base);
        }
        let stored = (self.homes(id).iter()).find_map(|home| self.read_base(home, id));
        let snapshot = stored.ok_or_else(|| self.lost(id))?.encoded;
        let base = Base {
            id,
            document: lanternway_codec::decode(None, &snapshot).map_err(|_| self.lost(id))?,
            snapshot_bytes: snapshot.len(),
        };
        *self.last_base() = Some(base.clone());
        Ok(base)
    }

    /// Makes sure that two whole files hold the base.
    pub(super) fn keep_twice(&self, id: BaseId) -> Result<(), ArchiveError> {
        let homes = self.homes(id);
        let found = homes.each_ref().map(|home| self.read_base(home, id));
        let (only, copy) = match &found {
            [None, None, None] => return Err(self.lost(id)),
            [Some(only), None, None] | [None, None, Some(only)] => (only, &homes[1]),
            [None, Some(only), None] => (only, &homes[2]),
            _ => return Ok(()),
        };
        if copy.exists() {
            tracing::warn!("{} is damaged, and is written again", copy.display());
        }
        self.write_file(copy, only.header.parent, None, &only.encoded)
    }

    /// Makes a document's file a copy of the base that it is, if that is needed. A rename works on a full disk too.
    pub(super) fn keep_as_base(&self, period: Period) {
        for id in self.bases_of(period) {
            let [own, copies @ ..] = self.homes(id);
            if let Some(copy) = copies.iter().find(|it| self.read_base(it, id).is_none())
                && self.read_base(&own, id).is_some()
                && let Err(error) = fs::rename(&own, copy)
            {
                tracing::warn!("can't rename {}: {error}", own.display());
            }
        }
    }

    /// Comes after a document's file has gone.
    pub(super) fn mend_bases_of(&self, period: Period) {
        self.bases_of(period).for_each(|id| self.mend(id));
    }

    /// Removes the copies that no file needs, once the documents up to `expired` have left.
    pub(super) fn remove_unused_bases(&self, expired: Period) {
        let (bases, unreadable) = self.bases_in_use();
        // Such a file may be whole, and may need any of them.
        if unreadable > Some(expired) {
            return;
        }
        let needed = BTreeSet::from_iter(bases.into_iter().flat_map(|id| self.homes(id)));
        for path in self.paths().filter(|path| !needed.contains(path)) {
            let extension = path.extension().and_then(|it| it.to_str());
            if extension.is_some_and(|it| COPY_EXTENSIONS.contains(&it)) && path.is_file() {
                clear_away(&path);
            }
        }
    }

    /// The bases that files name, and the latest period whose file may name another.
    fn bases_in_use(&self) -> (BTreeSet<BaseId>, Option<Period>) {
        let (mut bases, mut unreadable) = (BTreeSet::new(), None);
        let Ok(paths) = self.list() else {
            return (bases, Some(Period(u64::MAX)));
        };
        for path in paths.iter().filter(|path| period_of(path).is_some()) {
            match self.read_header(path) {
                Ok(header) => bases.extend(header.base),
                Err(ArchiveError::Damaged { .. }) => {}
                Err(_) => unreadable = unreadable.max(period_of(path)),
            }
        }
        (bases, unreadable)
    }

    fn bases_of(&self, period: Period) -> impl Iterator<Item = BaseId> {
        let (bases, _) = self.bases_in_use();
        bases.into_iter().filter(move |id| id.period == period)
    }

    fn mend(&self, id: BaseId) {
        if let Err(error) = self.keep_twice(id) {
            tracing::warn!("{error}");
        }
    }

    fn read_base(&self, home: &Path, id: BaseId) -> Option<Stored> {
        let stored = self.read_file(home).ok();
        stored.filter(|stored| stored.header.content == id.snapshot)
    }

    /// Its own document's file, and the two copies.
    fn homes(&self, id: BaseId) -> [PathBuf; 3] {
        let name = format!("{}-{:.16}", id.period, id.snapshot.to_string());
        let [first, second] = COPY_EXTENSIONS.map(|it| self.folder.join(format!("{name}.{it}")));
        [self.path(id.period), first, second]
    }

    fn lost(&self, id: BaseId) -> ArchiveError {
        let cause =
            "no file of this base can be read, so the documents that need it are fetched again";
        FileError::new(&self.homes(id)[1], cause).into()
    }
}
