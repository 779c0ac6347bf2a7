//! A list's records as one stream of bytes, and the changes that turn one such stream into another.
//!
//! A record is its length in two bytes, and then its bytes. A change is how many of the old stream's bytes to
//! keep and how many then to drop, in four bytes each, and what to put there, written as a record is. Numbers
//! are big-endian.
//!
//! Neither stream is ever in memory. The codec's deltas are shorter, but each would cost a start a pass over
//! all the decoded entries. See `journal/bugs/a-list-is-stored-as-its-changes.md`.

use std::io::{self, BufRead, ErrorKind, Read, Write};

/// Reads the next record into `record`. Returns `false` at the end.
pub(super) fn read_record(stream: &mut dyn BufRead, record: &mut Vec<u8>) -> io::Result<bool> {
    if stream.fill_buf()?.is_empty() {
        return Ok(false);
    }
    record.resize(u16::from_be_bytes(read_array(stream)?).into(), 0);
    stream.read_exact(record).map(|()| true)
}

pub(super) fn write_record(record: &[u8], out: &mut impl Write) -> io::Result<()> {
    let length = u16::try_from(record.len()).map_err(io::Error::other)?;
    out.write_all(&length.to_be_bytes())?;
    out.write_all(record)
}

pub(super) fn read_array<const N: usize>(stream: &mut dyn Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    stream.read_exact(&mut bytes).map(|()| bytes)
}

/// Finds the changes from an old stream to the records that it is given.
///
/// They are exact whatever the old stream holds. They are few if both are in order of their records' keys.
pub(super) struct Comparison<'a> {
    old: &'a mut dyn BufRead,
    /// How many bytes at the start of a record are its key.
    key_bytes: usize,
    /// The old stream's next record, if it `has_more`.
    record: Vec<u8>,
    has_more: bool,
    kept: usize,
    dropped: usize,
    changes: Vec<u8>,
}

impl<'a> Comparison<'a> {
    const LENGTH_BYTES: usize = size_of::<u16>();

    pub fn new(old: &'a mut dyn BufRead, key_bytes: usize) -> io::Result<Self> {
        let mut record = Vec::new();
        Ok(Self {
            has_more: read_record(old, &mut record)?,
            old,
            key_bytes,
            record,
            kept: 0,
            dropped: 0,
            changes: Vec::new(),
        })
    }

    pub fn add(&mut self, new: &[u8]) -> io::Result<()> {
        let key = ..self.key_bytes;
        while self.has_more && self.record.get(key) <= new.get(key) {
            let is_paired = self.record.get(key) == new.get(key);
            if is_paired && self.record.len() == new.len() {
                self.edit(new)?;
                return self.advance();
            }
            self.dropped += Self::LENGTH_BYTES + self.record.len();
            self.advance()?;
            if is_paired {
                break;
            }
        }
        let mut whole = Vec::new();
        write_record(new, &mut whole)?;
        self.put(&whole)
    }

    /// How long the changes are so far.
    pub fn bytes(&self) -> usize {
        self.changes.len()
    }

    /// Whether the records that it was given are just those of the old stream.
    pub fn is_same(&self) -> bool {
        self.changes.is_empty() && !self.has_more
    }

    pub fn finish(mut self) -> io::Result<Vec<u8>> {
        self.put(&[]).map(|()| self.changes)
    }

    /// Keeps what the old record has in common with `new` at each end. Most changes are of a weight alone.
    fn edit(&mut self, new: &[u8]) -> io::Result<()> {
        if self.dropped > 0 {
            self.put(&[])?;
        }
        if self.record == new {
            self.kept += Self::LENGTH_BYTES + new.len();
            return Ok(());
        }
        let pairs = || self.record.iter().zip(new);
        let start = pairs().take_while(|(old, new)| old == new).count();
        let end = new.len() - pairs().rev().take_while(|(old, new)| old == new).count();
        (self.kept, self.dropped) = (self.kept + Self::LENGTH_BYTES + start, end - start);
        self.put(&new[start..end])?;
        self.kept = new.len() - end;
        Ok(())
    }

    fn put(&mut self, bytes: &[u8]) -> io::Result<()> {
        for count in [&mut self.kept, &mut self.dropped] {
            let count = u32::try_from(std::mem::take(count)).map_err(io::Error::other)?;
            self.changes.extend(count.to_be_bytes());
        }
        write_record(bytes, &mut self.changes)
    }

    fn advance(&mut self) -> io::Result<()> {
        self.has_more = read_record(self.old, &mut self.record)?;
        Ok(())
    }
}

/// The stream that some changes make of an old one.
pub(super) struct Changed<Old, Changes> {
    old: Old,
    changes: Changes,
    /// What is left of the present change.
    to_keep: usize,
    to_drop: usize,
    to_put: usize,
}

impl<Old, Changes> Changed<Old, Changes> {
    pub fn new(old: Old, changes: Changes) -> Self {
        Self {
            old,
            changes,
            to_keep: 0,
            to_drop: 0,
            to_put: 0,
        }
    }
}

impl<Old: BufRead, Changes: BufRead> Read for Changed<Old, Changes> {
    fn read(&mut self, mut out: &mut [u8]) -> io::Result<usize> {
        let room = out.len();
        while !out.is_empty() {
            if self.to_keep > 0 {
                self.to_keep -= pass(&mut self.old, self.to_keep, &mut out)?;
            } else if self.to_drop > 0 {
                self.to_drop -= pass(&mut self.old, self.to_drop, &mut io::sink())?;
            } else if self.to_put > 0 {
                self.to_put -= pass(&mut self.changes, self.to_put, &mut out)?;
            } else if self.changes.fill_buf()?.is_empty() {
                break;
            } else {
                self.to_keep = u32::from_be_bytes(read_array(&mut self.changes)?) as usize;
                self.to_drop = u32::from_be_bytes(read_array(&mut self.changes)?) as usize;
                self.to_put = u16::from_be_bytes(read_array(&mut self.changes)?).into();
            }
        }
        Ok(room - out.len())
    }
}

/// Moves at least one byte and at most `most`, and returns how many.
fn pass(from: &mut impl BufRead, most: usize, to: &mut impl Write) -> io::Result<usize> {
    let count = match from.fill_buf()? {
        [] => return Err(ErrorKind::UnexpectedEof.into()),
        ready => to.write(&ready[..most.min(ready.len())])?,
    };
    from.consume(count);
    Ok(count)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every sequence of up to three of these, so also with repeated keys and out of order.
    fn streams() -> Vec<Vec<&'static [u8]>> {
        let records: [&[u8]; 7] = [b"", b"a", b"axyz", b"ax-z", b"a-y-", b"bxyz", b"c"];
        let mut streams = vec![Vec::new()];
        for at in 0..1 + 7 + 49 {
            let longer = records.map(|record| [&streams[at][..], &[record]].concat());
            streams.extend(longer);
        }
        streams
    }

    #[test]
    fn the_changes_between_any_two_streams_rebuild_the_second() {
        let written = |records: &Vec<&[u8]>| {
            let mut bytes = Vec::new();
            (records.iter()).for_each(|it| write_record(it, &mut bytes).unwrap());
            bytes
        };
        let streams = streams();
        for old in streams.iter().map(written) {
            for new in &streams {
                let mut unread = &old[..];
                let mut comparison = Comparison::new(&mut unread, 1).unwrap();
                new.iter().for_each(|it| comparison.add(it).unwrap());
                assert_eq!(comparison.is_same(), old == written(new));
                let (changes, mut rebuilt) = (comparison.finish().unwrap(), Vec::new());
                (Changed::new(&old[..], &changes[..]).read_to_end(&mut rebuilt)).unwrap();
                assert_eq!(rebuilt, written(new));
            }
        }
    }
}
