//! The file of a database that is being written anew.
//!
//! The library syncs a new file about ten times as it grows, and each start makes one. Nothing reads that file before
//! it has its name, so one sync just before is enough.

use std::{fs::File, io, path::Path, sync::Arc};

use redb::{BackendError, StorageBackend, backends::FileBackend};

#[cfg(test)]
thread_local! {
    /// How many syncs a test's thread has let through.
    pub static SYNCS: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

/// It takes no locks, since its folder is locked.
#[derive(Clone, Debug)]
pub struct DraftFile {
    file: Arc<FileBackend>,
}

impl DraftFile {
    pub fn create(path: &Path) -> io::Result<Self> {
        Ok(Self {
            file: Arc::new(FileBackend::new(File::create_new(path)?)),
        })
    }

    /// Makes it durable, once its database is closed.
    pub fn finish(&self) -> Result<(), BackendError> {
        #[cfg(test)]
        SYNCS.set(SYNCS.get() + 1);
        self.file.sync_data()
    }
}

impl StorageBackend for DraftFile {
    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(())
    }

    fn len(&self) -> Result<u64, BackendError> {
        self.file.len()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.file.read(offset, out)
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.file.set_len(len)
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.file.write(offset, data)
    }
}

#[test]
fn a_new_table_takes_one_sync_and_so_does_each_commit_after_it() {
    let folder = tempfile::tempdir().unwrap();
    let mut table = super::Table::open(&folder.path().join("table")).unwrap();
    let [long, short] = [300_000, 10].map(|length| bytes::Bytes::from(vec![7; length]));
    table.apply(&[("long", Some(&long))].into()).unwrap();
    assert_eq!(SYNCS.take(), 1);
    table.apply(&[("short", Some(&short))].into()).unwrap();
    assert_eq!(SYNCS.take(), 1);
}
