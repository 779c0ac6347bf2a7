//! The content of the lists' files.
//!
//! Each has a first line, the length of the list's [head](super::records) in four bytes, and that head. A whole
//! file goes on with the list's records, and any other with the [changes](super::changes) from an earlier list's.

use std::error::Error;
use std::io::{self, BufReader, BufWriter, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};

use lanternway_files::config;
use lanternway_files::fs::File;
use lanternway_format::{MAX_DOCUMENT_BYTES, UnverifiedLean};

use super::changes::{Changed, Comparison, read_array, write_record};
use super::records;

const FIRST_LINE: &[u8; 25] = b"lanternway stored list 1\n";

/// A start passes the records through each file. More files would slow it, and with fewer the whole list would be
/// written more often.
const MAX_FILES: usize = 32;

/// Reads a list from its files: a whole one, and then changes. The first may also be a document's text, as
/// release 0.4 writes it over a binary one.
pub(super) fn read(
    files: &[PathBuf],
    like: Option<&UnverifiedLean>,
) -> Result<UnverifiedLean, Box<dyn Error>> {
    let mut chain = match (Chain::open(files), files) {
        (Err(error), [first, changes @ ..]) if error.kind() == ErrorKind::InvalidData => {
            let text = config::read_bytes(first, MAX_DOCUMENT_BYTES as u64);
            let base = UnverifiedLean::parse_held(&text.map_err(|it| it.cause)?)?;
            if changes.is_empty() {
                return Ok(base);
            }
            Chain::of(&base)?.changed_by(changes)?
        }
        (opened, _) => opened?,
    };
    records::read(&chain.head, &mut chain.records, like)
}

/// Whether these files have just this list.
pub(super) fn has(files: &[PathBuf], document: &UnverifiedLean) -> bool {
    Chain::open(files).is_ok_and(|mut chain| {
        records::head(document).is_some_and(|head| head == chain.head)
            && chain.compare(document, 0).is_ok_and(|it| it.is_same())
    })
}

/// The file that leads from these to `document`, unless it is better stored whole.
///
/// It is compared with what the files hold, and not with what they should hold. So the earlier list needn't be in
/// memory, and damage to its records doesn't reach this one.
pub(super) fn next_file(files: &[PathBuf], document: &UnverifiedLean) -> Option<Vec<u8>> {
    let mut chain = Chain::open(files)
        .ok()
        .filter(|_| files.len() < MAX_FILES)?;
    let start = start_of_file(&records::head(document)?);
    let room = chain.room_bytes.checked_sub(start.len())?;
    let mut file = chain.compare(document, room).ok()?.finish().ok()?;
    file.splice(..0, start);
    Some(file)
}

pub(super) fn write_whole(document: &UnverifiedLean, file: &mut File) -> io::Result<()> {
    let Some(head) = records::head(document) else {
        return file.write_all(document.text());
    };
    let mut out = BufWriter::with_capacity(64 << 10, file);
    out.write_all(&start_of_file(&head))?;
    records::each_record(document, |record| write_record(record, &mut out))?;
    out.flush()
}

fn start_of_file(head: &[u8]) -> Vec<u8> {
    [FIRST_LINE, &(head.len() as u32).to_be_bytes()[..], head].concat()
}

/// A list's files, all of them open, so that another client may rename or remove them.
struct Chain {
    head: Vec<u8>,
    records: BufReader<Box<dyn Read>>,
    /// What further changes may take. Together they get half the whole file's length, which bounds the folder's.
    room_bytes: usize,
}

impl Chain {
    fn open(files: &[PathBuf]) -> io::Result<Self> {
        let (first, changes) = files.split_first().ok_or(ErrorKind::NotFound)?;
        let (head, rest) = open_file(first)?;
        let whole = Self {
            head,
            room_bytes: rest.get_ref().metadata()?.len() as usize / 2,
            records: BufReader::new(Box::new(rest)),
        };
        whole.changed_by(changes)
    }

    fn of(document: &UnverifiedLean) -> io::Result<Self> {
        let mut all = Vec::new();
        records::each_record(document, |record| write_record(record, &mut all))?;
        Ok(Self {
            head: Vec::new(),
            records: BufReader::new(Box::new(io::Cursor::new(all))),
            room_bytes: 0,
        })
    }

    fn changed_by(self, files: &[PathBuf]) -> io::Result<Self> {
        if files.len() >= MAX_FILES {
            return Err(io::Error::other("it follows too many other files"));
        }
        files.iter().try_fold(self, |old, file| {
            let (head, rest) = open_file(file)?;
            let file_bytes = rest.get_ref().metadata()?.len() as usize;
            Ok(Self {
                head,
                room_bytes: old.room_bytes.saturating_sub(file_bytes),
                records: BufReader::new(Box::new(Changed::new(old.records, rest))),
            })
        })
    }

    fn compare(&mut self, new: &UnverifiedLean, limit_bytes: usize) -> io::Result<Comparison<'_>> {
        let mut comparison = Comparison::new(&mut self.records, records::KEY_BYTES)?;
        records::each_record(new, |record| match comparison.add(record) {
            Ok(()) if comparison.bytes() > limit_bytes => Err(ErrorKind::FileTooLarge.into()),
            added => added,
        })?;
        Ok(comparison)
    }
}

/// The head, and the file at what follows it.
fn open_file(path: &Path) -> io::Result<(Vec<u8>, BufReader<File>)> {
    let (mut file, mut head) = (BufReader::new(File::open(path)?), Vec::new());
    if read_array(&mut file)? != *FIRST_LINE {
        return Err(ErrorKind::InvalidData.into());
    }
    let length = u32::from_be_bytes(read_array(&mut file)?).min(MAX_DOCUMENT_BYTES as u32);
    file.by_ref().take(length.into()).read_to_end(&mut head)?;
    Ok((head, file))
}
