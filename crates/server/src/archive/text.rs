//! A long reply that is seldom asked for, and so is sent from a file. Its readers hold no memory, however slow they are.
//! Documents as text are four times as long as snapshots, and would be a third of a cache's peak.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt as _;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use lanternway_format::Digest;

use super::Archive;
use super::waiter::Waiter;

/// Each block has a digest in memory, since a disk may give back other bytes than it was given.
const BLOCK_BYTES: usize = 4096;

/// A text that gives its true bytes, or none. One among the extensions of a host's reply is that reply's body.
pub struct Text {
    pub(crate) length: usize,
    /// `None` once it is discarded.
    store: Mutex<Option<Store>>,
    files: Arc<TextFiles>,
}

enum Store {
    File(Arc<CheckedFile>),
    /// The disk wouldn't take it.
    Memory(Bytes),
}

struct CheckedFile {
    file: File,
    /// Where the text starts in it.
    offset: u64,
    length: usize,
    digests: Vec<Digest>,
}

/// What the files of an archive's texts share.
#[derive(Default)]
pub(crate) struct TextFiles {
    /// The kernel may have to fetch any block from the disk, so no thread that serves reads one.
    pub(super) reader: Waiter,
    /// Closing a file with no name may wait for the disk, so only the archive's writer does it.
    spent: Mutex<Vec<Arc<CheckedFile>>>,
}

impl Text {
    /// With a `copy`, it is read from that and takes next to no memory.
    pub(crate) fn new(bytes: Bytes, copy: Option<File>, files: Arc<TextFiles>) -> Self {
        Self::within(bytes, copy.map(|file| (file, 0)), files)
    }

    fn within(bytes: Bytes, copy: Option<(File, u64)>, files: Arc<TextFiles>) -> Self {
        let length = bytes.len();
        let store = match copy {
            Some((file, offset)) => Store::File(Arc::new(CheckedFile {
                file,
                offset,
                length,
                digests: bytes.chunks(BLOCK_BYTES).map(Digest::of).collect(),
            })),
            None => Store::Memory(bytes),
        };
        Self {
            length,
            store: Some(store).into(),
            files,
        }
    }

    /// Damage or a stall discards the text, so that it is made again for the next request.
    pub async fn read(self: Arc<Self>, part: Range<usize>) -> io::Result<Bytes> {
        let file = match &*self.store() {
            Some(Store::File(file)) => file.clone(),
            // A slice would keep all of it in memory after it is discarded.
            Some(Store::Memory(bytes)) => return Ok(Bytes::copy_from_slice(&bytes[part])),
            None => return Err(io::Error::other("the text was discarded")),
        };
        let read = self.files.reader.run_apart(move || file.read(part)).await;
        let read = read.unwrap_or_else(|| Err(io::Error::other("the disk has stalled")));
        read.inspect_err(|error| {
            tracing::warn!("a text in the data folder can't be read: {error}");
            self.discard();
        })
    }

    /// Gives up its room. Each reply that is sent from it fails when it next reads.
    pub fn discard(&self) {
        if let Some(Store::File(file)) = self.store().take() {
            self.files.spent().push(file);
        }
    }

    /// Whether it has been [discarded](Self::discard).
    pub fn is_discarded(&self) -> bool {
        self.store().is_none()
    }

    /// How much of it is held in memory.
    pub fn memory_bytes(&self) -> usize {
        match *self.store() {
            Some(Store::Memory(ref bytes)) => bytes.len(),
            _ => 0,
        }
    }

    fn store(&self) -> MutexGuard<'_, Option<Store>> {
        self.store.lock().expect("no panic under the lock")
    }
}

impl Archive {
    /// A text of the host's. It is sent from the `copy` at that offset of a file, or else from memory.
    pub fn host_text(&self, bytes: Bytes, copy: Option<(File, u64)>) -> Arc<Text> {
        Text::within(bytes, copy, self.shared.texts.clone()).into()
    }
}

impl Drop for Text {
    fn drop(&mut self) {
        self.discard();
    }
}

impl CheckedFile {
    fn read(&self, part: Range<usize>) -> io::Result<Bytes> {
        let first = part.start / BLOCK_BYTES;
        let (start, end) = (first * BLOCK_BYTES, part.end.next_multiple_of(BLOCK_BYTES));
        let mut blocks = vec![0; end.min(self.length) - start];
        self.file
            .read_exact_at(&mut blocks, self.offset + start as u64)?;
        let mut pairs = blocks.chunks(BLOCK_BYTES).zip(&self.digests[first..]);
        if pairs.any(|(block, digest)| Digest::of(block) != *digest) {
            return Err(io::Error::other("its checksum is wrong"));
        }
        Ok(Bytes::from(blocks).slice(part.start - start..part.end - start))
    }
}

impl TextFiles {
    pub(super) fn new(reader: Waiter) -> Self {
        Self {
            reader,
            spent: Mutex::default(),
        }
    }

    pub(super) fn has_spent(&self) -> bool {
        !self.spent().is_empty()
    }

    pub(super) fn close_spent(&self) {
        let files = std::mem::take(&mut *self.spent());
        drop(files);
    }

    fn spent(&self) -> MutexGuard<'_, Vec<Arc<CheckedFile>>> {
        self.spent.lock().expect("no panic under the lock")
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
        spent.close_spent();
        path.as_file().try_lock().unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_text_whose_disk_hangs_blocks_no_thread_and_is_made_again() {
        let files = Arc::new(TextFiles::new(Waiter::spawn("texts").unwrap()));
        let (_disk, hang) = std::sync::mpsc::channel::<()>();
        files
            .reader
            .run(std::time::Duration::ZERO, move || hang.recv());
        let file = tempfile::tempfile().unwrap();
        file.write_all_at(b"text", 0).unwrap();
        let text = Arc::new(Text::new("text".into(), Some(file), files));
        let error = text.clone().read(0..4).await.unwrap_err();
        assert!(error.to_string().contains("stalled") && text.is_discarded());
    }
}
