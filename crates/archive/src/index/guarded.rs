//! The index's file, read so that damage shows.
//!
//! The database checks its checksums only when it is opened. So a hash is kept here of each block that it has read or
//! written since, and a block that has changed by itself gives an error in place of a wrong answer.

use std::collections::HashMap;
use std::fs::File;
use std::hash::{BuildHasher as _, RandomState};
use std::io;
use std::os::unix::fs::FileExt as _;
use std::path::Path;
use std::sync::{Arc, Mutex};

use redb::{BackendError, StorageBackend};

use crate::locked;
use crate::store::Stalls;

/// The database's page. Its files have a whole number of them.
const BLOCK_BYTES: usize = 4096;

#[derive(Debug)]
pub struct GuardedFile {
    file: File,
    stalls: Arc<Stalls>,
    hasher: RandomState,
    /// By the block's offset.
    hashes: Mutex<Hashes>,
}

type Hashes = HashMap<u64, u64>;

impl GuardedFile {
    pub fn open(path: &Path, stalls: Arc<Stalls>) -> io::Result<Self> {
        let mut options = File::options();
        options.read(true).write(true).create(true).truncate(false);
        Ok(Self {
            file: stalls.time(|| options.open(path))?,
            stalls,
            hasher: RandomState::new(),
            hashes: Mutex::default(),
        })
    }

    /// The whole blocks that hold these bytes, and how many bytes of the first come before them.
    fn blocks(
        &self,
        hashes: &mut Hashes,
        offset: u64,
        bytes: usize,
    ) -> io::Result<(Vec<u8>, usize)> {
        let before = (offset % BLOCK_BYTES as u64) as usize;
        let mut blocks = vec![0; (before + bytes).next_multiple_of(BLOCK_BYTES)];
        let start = offset - before as u64;
        (self.stalls).time(|| self.file.read_exact_at(&mut blocks, start))?;
        for (at, hash) in self.hash_each(start, &blocks) {
            if *hashes.entry(at).or_insert(hash) != hash {
                return Err(io::Error::other("the index is damaged"));
            }
        }
        Ok((blocks, before))
    }

    fn hash_each(&self, start: u64, blocks: &[u8]) -> impl Iterator<Item = (u64, u64)> {
        let hashes = blocks
            .chunks(BLOCK_BYTES)
            .map(|it| self.hasher.hash_one(it));
        (start..).step_by(BLOCK_BYTES).zip(hashes)
    }
}

impl StorageBackend for GuardedFile {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.file.metadata()?.len())
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let (blocks, before) = self.blocks(&mut locked(&self.hashes), offset, out.len())?;
        out.copy_from_slice(&blocks[before..][..out.len()]);
        Ok(())
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        locked(&self.hashes).retain(|at, _| *at < len);
        Ok(self.file.set_len(len)?)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        // It isn't timed, since it may write a whole shelf's pages, and no query waits for it.
        Ok(self.file.sync_data()?)
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let mut hashes = locked(&self.hashes);
        if offset.is_multiple_of(BLOCK_BYTES as u64) && data.len().is_multiple_of(BLOCK_BYTES) {
            hashes.extend(self.hash_each(offset, data));
        } else {
            let (mut blocks, before) = self.blocks(&mut hashes, offset, data.len())?;
            blocks[before..][..data.len()].copy_from_slice(data);
            hashes.extend(self.hash_each(offset - before as u64, &blocks));
        }
        Ok(self.stalls.time(|| self.file.write_all_at(data, offset))?)
    }
}

#[cfg(test)]
mod tests {
    use redb::{Database, ReadableDatabase as _, ReadableTable as _, TableDefinition};

    use super::*;

    #[test]
    fn a_value_that_changes_on_the_disk_gives_an_error_and_not_another_value() {
        const TABLE: TableDefinition<u8, &str> = TableDefinition::new("table");
        let folder = tempfile::tempdir().unwrap();
        let read_damaged = |name: &str, open: fn(&redb::Builder, &Path) -> Database| {
            let path = folder.path().join(name);
            let database = open(Database::builder().set_cache_size(0), &path);
            let transaction = database.begin_write().unwrap();
            transaction
                .open_table(TABLE)
                .unwrap()
                .insert(0, "heron")
                .unwrap();
            transaction.commit().unwrap();
            let at = memchr::memmem::find(&std::fs::read(&path).unwrap(), b"heron").unwrap();
            let file = File::options().write(true).open(&path).unwrap();
            file.write_all_at(b"egret", at as u64).unwrap();
            let table = database.begin_read()?.open_table(TABLE)?;
            anyhow::Ok(table.get(0)?.unwrap().value().to_owned())
        };
        let unguarded = read_damaged("plain", |builder, path| builder.create(path).unwrap());
        assert_eq!(unguarded.unwrap(), "egret");
        let guarded = read_damaged("guarded", |builder, path| {
            builder
                .create_with_backend(GuardedFile::open(path, Arc::default()).unwrap())
                .unwrap()
        });
        assert!(guarded.unwrap_err().to_string().contains("is damaged"));
    }
}
