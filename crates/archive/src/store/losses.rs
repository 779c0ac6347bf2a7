//! What a store does about files that it has had, and that are damaged or gone.

use std::collections::BTreeSet;
use std::fs::File;
use std::path::Path;
use std::sync::MutexGuard;
use std::sync::atomic::Ordering::Relaxed;

use lanternway_files::config::FileError;
use lanternway_format::{DocumentId, Period};

use super::record::Record;
use super::{Store, doubts::is_gone, folder, parity};
use crate::locked;

impl Store {
    /// Whether the folder has been removed since it was opened.
    pub fn was_removed(&self) -> bool {
        self.was_removed.load(Relaxed)
    }

    /// The periods whose lists the folder's other files name, and which it can't rebuild, and those of the files
    /// that a reader has had to make from parity, or of votes that only the parity still names.
    pub fn losses(&self) -> Result<BTreeSet<Period>, FileError> {
        let (mut named, mut without_votes) = (BTreeSet::new(), Vec::new());
        for shelf in self.shelves_on_disk()? {
            named.extend(
                self.files(shelf)?
                    .iter()
                    .filter_map(|it| Record::list_at(it)),
            );
            for record in parity::members(self, shelf)? {
                named.insert(record.list());
                if let Record::Votes(list) = record
                    && !self.network.is_void(list.period)
                    && !record.path(&self.shelves).exists()
                {
                    without_votes.push(list);
                }
            }
        }
        let catalog = self.catalog();
        named.extend(catalog.records.iter().filter_map(|record| match record {
            Record::List(link) => link.base,
            Record::Votes(_) => None,
        }));
        named.retain(|list| !catalog.holds(*list) && !self.network.is_void(list.period));
        if !named.is_empty() {
            // A running archive may have added them since the folder was opened.
            let later = Self::scan(&self.folder, self.network.clone(), None)?.catalog();
            named.retain(|list| !later.holds(*list));
        }
        named.extend(
            locked(&self.restored)
                .values()
                .map(|(record, _)| record.list()),
        );
        named.extend(without_votes);
        Ok(named.iter().map(|list| list.period).collect())
    }

    /// Whether there is a file of this list's votes, and neither that nor the parity gives them.
    pub fn has_damaged_votes(&self, list: DocumentId) -> bool {
        if self.catalog().has_votes(list) {
            return self.votes(list).is_none();
        }
        // A check of its shelf may have taken it out of the catalog.
        let path = Record::Votes(list).path(&self.shelves);
        path.exists() && !matches!(self.read_record(&path), Ok(Some(_)))
    }

    /// A writer whose folder is gone makes it anew, so that it still gets what the authorities are about to drop.
    pub(super) fn take_turn(&self) -> Result<MutexGuard<'_, Option<File>>, FileError> {
        let mut lock = locked(&self.turn);
        let is_unmarked = || is_gone(&self.folder.join(folder::MARKER));
        if self.is_writer && (lock.is_none() || self.stalls.time(is_unmarked)) {
            // The old one's file may still be there.
            *lock = None;
            *lock = Some(folder::claim(&self.folder, &self.network)?);
            tracing::error!(
                "{} had lost its {}, and is an archive again",
                self.folder.display(),
                folder::MARKER
            );
            self.was_removed.store(true, Relaxed);
            self.edit(|records| records.retain(|it| !is_gone(&it.path(&self.shelves))));
        }
        Ok(lock)
    }

    /// Has a reader make up for the damage that has shown. Returns whether there was any.
    pub(super) fn mend_in_memory(&self) -> bool {
        if self.is_writer {
            return false;
        }
        let harmed = std::mem::take(&mut *locked(&self.harmed));
        for error in harmed.iter().filter_map(|shelf| self.check(*shelf).err()) {
            tracing::warn!("{error}");
        }
        !harmed.is_empty()
    }

    /// Keeps what parity has brought back.
    pub(super) fn restore(&self, record: Record, payload: Vec<u8>) -> Result<(), FileError> {
        let path = record.path(&self.shelves);
        if self.is_writer {
            (self.stalls).time(|| record.write(&self.shelves, &payload))?;
            tracing::warn!("{} is made again", path.display());
            if let Record::Votes(list) = record {
                locked(&self.unfit).note_restored(list);
            }
        } else {
            tracing::warn!("parity stands in for {}", path.display());
            locked(&self.restored).insert(path, (record, payload));
        }
        Ok(())
    }

    /// As [`Record::read`], but it also finds what a reader has restored.
    pub(super) fn read_record(&self, path: &Path) -> Result<Option<(Record, Vec<u8>)>, FileError> {
        let restored = locked(&self.restored).get(path).cloned();
        let _use = self.stalls.begin();
        restored.map_or_else(|| Record::read(&self.shelves, path), |it| Ok(Some(it)))
    }
}
