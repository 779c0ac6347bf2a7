//! A document or annex as text, kept in a file with no name. Texts are four times as long as
//! snapshots and seldom asked for, so in memory they would be a third of a cache's peak.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt as _;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use lanternway_format::Digest;

/// Each block has a digest in memory, since a disk may give back other bytes than it was given.
const BLOCK_BYTES: usize = 4096;

/// A text that gives its true bytes, or none.
pub(crate) struct Text {
    length: usize,
    /// `None` once it is discarded.
    store: Mutex<Option<Store>>,
    spent: Arc<SpentFiles>,
}

enum Store {
    File(File, Vec<Digest>),
    /// The disk wouldn't take it.
    Memory(Bytes),
}

/// Closing a file with no name may wait for the disk, so only the archive's writer does it.
#[derive(Default)]
pub(crate) struct SpentFiles(Mutex<Vec<File>>);

impl Text {
    /// With a `copy`, it is read from that and takes next to no memory.
    pub(crate) fn new(bytes: Bytes, copy: Option<File>, spent: Arc<SpentFiles>) -> Self {
        let length = bytes.len();
        let store = match copy {
            Some(file) => Store::File(file, bytes.chunks(BLOCK_BYTES).map(Digest::of).collect()),
            None => Store::Memory(bytes),
        };
        Self {
            length,
            store: Some(store).into(),
            spent,
        }
    }

    /// Damage discards the text, so that it is made again for the next request.
    pub(super) fn read(&self, part: Range<usize>) -> io::Result<Bytes> {
        let read = match &*self.store() {
            Some(Store::File(file, digests)) => self.read_checked(file, digests, part),
            // A slice would keep all of it in memory after it is discarded.
            Some(Store::Memory(bytes)) => Ok(Bytes::copy_from_slice(&bytes[part])),
            None => return Err(io::Error::other("the text was discarded")),
        };
        read.inspect_err(|error| {
            tracing::warn!("a temporary copy of a text in the data folder is damaged: {error}");
            self.discard();
        })
    }

    /// Gives up its room. Each reply that is sent from it fails when it next reads.
    pub(crate) fn discard(&self) {
        if let Some(Store::File(file, _)) = self.store().take() {
            self.spent.files().push(file);
        }
    }

    pub(crate) fn is_discarded(&self) -> bool {
        self.store().is_none()
    }

    pub(super) fn memory_bytes(&self) -> usize {
        match *self.store() {
            Some(Store::Memory(_)) => self.length,
            _ => 0,
        }
    }

    fn read_checked(
        &self,
        file: &File,
        digests: &[Digest],
        part: Range<usize>,
    ) -> io::Result<Bytes> {
        let first = part.start / BLOCK_BYTES;
        let (start, end) = (first * BLOCK_BYTES, part.end.next_multiple_of(BLOCK_BYTES));
        let mut blocks = vec![0; end.min(self.length) - start];
        file.read_exact_at(&mut blocks, start as u64)?;
        let mut pairs = blocks.chunks(BLOCK_BYTES).zip(&digests[first..]);
        if pairs.any(|(block, digest)| Digest::of(block) != *digest) {
            return Err(io::Error::other("its checksum is wrong"));
        }
        Ok(Bytes::from(blocks).slice(part.start - start..part.end - start))
    }

    fn store(&self) -> MutexGuard<'_, Option<Store>> {
        self.store.lock().expect("no panic under the lock")
    }
}

impl Drop for Text {
    fn drop(&mut self) {
        self.discard();
    }
}

impl SpentFiles {
    pub(super) fn is_empty(&self) -> bool {
        self.files().is_empty()
    }

    pub(super) fn close(&self) {
        let files = std::mem::take(&mut *self.files());
        drop(files);
    }

    fn files(&self) -> MutexGuard<'_, Vec<File>> {
        self.0.lock().expect("no panic under the lock")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn whoever_drops_a_text_leaves_its_file_for_the_archives_thread_to_close() {
        let (path, spent) = (tempfile::NamedTempFile::new().unwrap(), Arc::default());
        let file = path.reopen().unwrap();
        file.lock().unwrap();
        drop(Text::new(Bytes::new(), Some(file), Arc::clone(&spent)));
        assert!(path.as_file().try_lock().is_err());
        spent.close();
        path.as_file().try_lock().unwrap();
    }
}
