//! The changes to a [table](super::table) since its database was written, appended to a file beside that.
//!
//! A table is read only at a start. Changing its database in place would write several pages for each record, which is
//! forty times its size.
//!
//! The file is a row of frames, and each is durable before the next is begun. A frame has its database's [`Id`], the
//! length of its changes as eight bytes, those changes, and the SHA-256 of the three. Only the last can have been cut
//! short by a crash, so a bad frame is damage if another begins after it.

use std::{
    fs::{self, File},
    io::{self, BufWriter, Write as _},
    iter,
    path::{Path, PathBuf},
};

use bytes::Bytes;
use lanternway_format::{Digest, Hash256};

use super::folders;

/// Drawn for each database. It tells a former one's frames from its own, and no uploader can put it in a record.
pub type Id = [u8; 16];

/// What stands for the length of a forgotten record's value.
const FORGOTTEN: u64 = u64::MAX;

const BUFFER_BYTES: usize = 64 << 10;

/// A record's key, and its value unless it is forgotten.
pub type Change<'a, V> = (&'a str, Option<V>);

pub struct Tail {
    pub file: File,
    id: Id,
    is_durable: bool,
}

/// The tail of the database in this file.
pub fn path_of(database: &Path) -> PathBuf {
    database.with_extension("changes")
}

impl Tail {
    /// Replaces a former database's tail, so this one's must be durable by now.
    pub fn create(path: &Path, id: Id, is_durable: bool) -> io::Result<Self> {
        let _ = fs::remove_file(path);
        let file = File::create_new(path)?;
        if is_durable {
            folders::sync_parent(path)?;
        }
        Ok(Self {
            file,
            id,
            is_durable,
        })
    }

    /// Makes these changes durable as one, with one sync. Returns the bytes that it added.
    ///
    /// After an error it must be dropped, and not closed.
    pub fn append<'a>(
        &mut self,
        changes: impl Iterator<Item = Change<'a, &'a Bytes>>,
    ) -> io::Result<usize> {
        let bytes = self.write_frame(changes)?;
        if self.is_durable {
            #[cfg(test)]
            super::draft_file::SYNCS.with(|it| it.set(it.get() + 1));
            self.file.sync_data()?;
        }
        Ok(bytes)
    }

    /// Ends it with an empty frame, so that damage to the one before doesn't pass for a crash.
    pub fn close(mut self) {
        let _ = self.write_frame(iter::empty());
    }

    fn write_frame<'a>(
        &mut self,
        changes: impl Iterator<Item = Change<'a, &'a Bytes>>,
    ) -> io::Result<usize> {
        let field = |it: Option<&'a [u8]>| {
            let length = it.map_or(FORGOTTEN, |it| it.len() as u64);
            (length.to_le_bytes(), it.unwrap_or_default())
        };
        let fields = changes.flat_map(|(key, value)| [Some(key.as_bytes()), value.map(|it| &**it)]);
        let fields = Vec::from_iter(fields.map(field));
        let body = || fields.iter().flat_map(|(length, bytes)| [length, *bytes]);
        let length = body().map(<[u8]>::len).sum::<usize>();
        let head = [&self.id[..], &(length as u64).to_le_bytes()].concat();
        let pieces = iter::once(&head[..]).chain(body());
        let checksum = Hash256::of_pieces(pieces.clone()).0;
        let mut out = BufWriter::with_capacity(BUFFER_BYTES, &self.file);
        (pieces.chain([&checksum[..]])).try_for_each(|it| out.write_all(it))?;
        out.flush().map(|()| head.len() + length + checksum.len())
    }
}

/// The changes in each of a database's frames, or `None` if they are damaged.
pub fn read<'a>(mut bytes: &'a [u8], id: &Id) -> Option<Vec<Vec<Change<'a, &'a [u8]>>>> {
    let mut frames = Vec::new();
    while let Some(changes) = take_frame(&mut bytes, id) {
        frames.push(changes);
    }
    let has_later_frame = bytes.windows(id.len()).skip(1).any(|it| it == id);
    (!has_later_frame).then_some(frames)
}

fn take_frame<'a>(bytes: &mut &'a [u8], id: &Id) -> Option<Vec<Change<'a, &'a [u8]>>> {
    let mut rest = bytes.strip_prefix(id)?;
    let mut fields = take_field(&mut rest)??;
    let (checksum, after) = rest.split_first_chunk()?;
    if Digest::of(&bytes[..bytes.len() - rest.len()]) != Digest(*checksum) {
        return None;
    }
    let mut changes = Vec::new();
    while !fields.is_empty() {
        let key = str::from_utf8(take_field(&mut fields)??).ok()?;
        changes.push((key, take_field(&mut fields)?));
    }
    *bytes = after;
    Some(changes)
}

/// A length and so many bytes, or [`FORGOTTEN`].
fn take_field<'a>(bytes: &mut &'a [u8]) -> Option<Option<&'a [u8]>> {
    let length = bytes.split_off(..size_of::<u64>())?;
    match u64::from_le_bytes(length.try_into().ok()?) {
        FORGOTTEN => Some(None),
        length => bytes.split_off(..usize::try_from(length).ok()?).map(Some),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ID: Id = *b"0123456789abcdef";

    /// Two frames, and where the second begins.
    fn two_frames() -> (Vec<u8>, usize) {
        let folder = tempfile::tempdir().unwrap();
        let (path, value) = (folder.path().join("tail"), Bytes::from("value"));
        let mut tail = Tail::create(&path, ID, true).unwrap();
        let first = tail.append([("key", Some(&value))].into_iter()).unwrap();
        let both = [("key", None), ("empty", Some(&Bytes::new()))];
        tail.append(both.into_iter()).unwrap();
        (fs::read(path).unwrap(), first)
    }

    #[test]
    fn a_frame_counts_only_whole_and_only_for_its_own_database() {
        let (bytes, second) = two_frames();
        let frames = [
            vec![("key", Some(&b"value"[..]))],
            vec![("key", None), ("empty", Some(&[][..]))],
        ];
        for length in 0..=bytes.len() {
            let whole = usize::from(length >= second) + usize::from(length == bytes.len());
            assert_eq!(read(&bytes[..length], &ID).unwrap(), frames[..whole]);
        }
        assert_eq!(read(&bytes, &[7; 16]), Some(Vec::new()));
    }

    #[test]
    fn a_flipped_bit_is_damage_unless_it_is_in_the_last_frame() {
        let (bytes, second) = two_frames();
        for bit in 0..bytes.len() * 8 {
            let mut flipped = bytes.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            let frames = read(&flipped, &ID).map(|it| it.len());
            assert_eq!(frames, (bit / 8 >= second).then_some(1), "bit {bit}");
        }
    }
}
