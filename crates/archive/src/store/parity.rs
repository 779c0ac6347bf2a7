//! Parity files, each of which can make any one of some other files again. `docs/formats/archive.md` specifies them.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use lanternway_files::checked;
use lanternway_files::config::FileError;
use lanternway_format::{Digest, binary};
use serde::{Deserialize, Serialize};

use super::record::{MAX_FILE_BYTES, Record, Shelf};

/// So many files are about 30 periods', so votes get their parity before the authorities drop them. See
/// `journal/parity-for-the-archive.md`.
const MEMBERS: usize = 64;
const KIND: &str = "parity";

/// One file's content. A list that is fetched again may come with other signatures, so a name isn't enough.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Content {
    bytes: usize,
    digest: Digest,
}

/// Files of one shelf.
pub type Files = BTreeMap<Record, Content>;

#[derive(Serialize, Deserialize)]
struct Parity {
    members: Vec<(Record, Content)>,
    sum: Vec<u8>,
}

impl Content {
    pub fn of(payload: &[u8]) -> Self {
        let (bytes, digest) = (payload.len(), Digest::of(payload));
        Self { bytes, digest }
    }
}

/// Makes again what a shelf has lost, and adds it to the `sound` files. Then it gives parity to those that lack it,
/// but for the last few of a shelf that `is_growing`.
pub fn mend_and_cover(
    shelves: &Path,
    shelf: Shelf,
    sound: &mut Files,
    is_growing: bool,
) -> Result<(), FileError> {
    let (folder, mut covered) = (shelf.path(shelves), BTreeSet::new());
    let mut paths = super::paths_in(&folder)?;
    paths.retain(|path| path.extension().is_some_and(|kind| kind == KIND));
    for parity in paths.iter().filter_map(|path| Parity::read(path)) {
        if parity.mend(shelves, sound)? {
            covered.extend(parity.members.iter().map(|(record, _)| *record));
        }
    }
    let mut bare = Vec::from_iter(sound.clone());
    bare.retain(|(record, _)| !covered.contains(record));
    bare.sort_by_key(|(record, _)| record.list());
    for members in (bare.chunks(MEMBERS)).filter(|it| it.len() == MEMBERS || !is_growing) {
        let parity = Parity {
            members: members.into(),
            sum: add(Vec::new(), shelves, members)?,
        };
        let path = folder.join(format!("{}.{KIND}", Digest::of_value(&members)));
        checked::write(&path, &binary::encode(&parity))?;
    }
    Ok(())
}

impl Parity {
    fn read(path: &Path) -> Option<Self> {
        let content = checked::read(path, MAX_FILE_BYTES);
        let content = content.inspect_err(|error| tracing::error!("{error}"));
        binary::decode(&content.ok()?).ok()
    }

    /// Makes a member again, if it is the only one lost. Returns whether all are sound now.
    fn mend(&self, shelves: &Path, sound: &mut Files) -> Result<bool, FileError> {
        let (kept, lost): (Vec<_>, Vec<_>) = (self.members.iter().copied())
            .partition(|(record, content)| sound.get(record) == Some(content));
        if let [(record, content)] = lost[..]
            && !sound.contains_key(&record)
        {
            let mut payload = add(self.sum.clone(), shelves, &kept)?;
            payload.truncate(content.bytes);
            record.write(shelves, &payload)?;
            sound.insert(record, content);
            tracing::warn!("{} is made again", record.path(shelves).display());
            return Ok(true);
        }
        Ok(lost.is_empty())
    }
}

/// The exclusive or of `sum` and these files' payloads.
fn add(
    mut sum: Vec<u8>,
    shelves: &Path,
    files: &[(Record, Content)],
) -> Result<Vec<u8>, FileError> {
    for (record, content) in files {
        let path = record.path(shelves);
        let read = Record::read(shelves, &path)?.filter(|(_, it)| Content::of(it) == *content);
        let (_, payload) = read.ok_or_else(|| FileError::new(&path, "it has just changed"))?;
        sum.resize(sum.len().max(payload.len()), 0);
        (sum.iter_mut().zip(payload)).for_each(|(sum, byte)| *sum ^= byte);
    }
    Ok(sum)
}
