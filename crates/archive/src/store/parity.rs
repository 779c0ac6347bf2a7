//! Parity for groups of files, from which any two of a group can be made again. `docs/formats/archive.md` specifies them.

mod recovery;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use lanternway_files::checked;
use lanternway_files::config::{self, FileError};
use lanternway_format::{Digest, binary};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Store;
use super::record::{MAX_FILE_BYTES, Record, Shelf};
use recovery::Recovery;

/// So many files are about 30 periods', so votes get their parity before the authorities drop them. See
/// `journal/bugs/parity-for-the-archive.md`.
const MEMBERS: usize = 64;

/// One file's content. A list that is fetched again may come with other signatures, so a name isn't enough.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Content {
    bytes: usize,
    digest: Digest,
}

/// Files of one shelf.
pub type Files = BTreeMap<Record, Content>;

type Members = [(Record, Content)];

/// A way to make up for lost payloads. Each group has a file of each, so that the loss of one of these is covered too.
pub trait Code: Serialize + DeserializeOwned {
    /// How its files' names end.
    const KIND: &str;
    /// How many payloads it makes up for.
    const LOSSES: usize;

    fn of(payloads: &[Vec<u8>]) -> Self;

    /// The payloads that are `None`, in order, perhaps with zeros after them.
    fn restore(&self, payloads: &[Option<Vec<u8>>]) -> Option<Vec<Vec<u8>>>;
}

/// The exclusive or of the payloads.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Sum(Vec<u8>);

impl Content {
    pub fn of(payload: &[u8]) -> Self {
        let (bytes, digest) = (payload.len(), Digest::of(payload));
        Self { bytes, digest }
    }
}

/// Makes again what a shelf has lost, and adds it to the `sound` files. Then a writer gives parity to those that
/// lack it, but for the last few, if they all `may_wait`.
pub fn mend_and_cover(
    store: &Store,
    shelf: Shelf,
    sound: &mut Files,
    may_wait: impl Fn(Record) -> bool,
) -> Result<(), FileError> {
    let folder = shelf.path(&store.shelves);
    // Groups may overlap, so each file that comes back may bring back others.
    let (by_sum, by_recovery) = loop {
        let before = sound.clone();
        let by_sum = mend_all::<Sum>(store, shelf, sound)?;
        let by_recovery = mend_all::<Recovery>(store, shelf, sound)?;
        if *sound == before {
            break (by_sum, by_recovery);
        }
    };
    if !store.is_writer {
        return Ok(());
    }
    cover::<Sum>(store, &folder, sound, &by_sum, &may_wait)?;
    cover::<Recovery>(store, &folder, sound, &by_recovery, &may_wait)
}

/// Returns the members of the groups that are whole.
fn mend_all<C: Code>(
    store: &Store,
    shelf: Shelf,
    sound: &mut Files,
) -> Result<BTreeSet<Record>, FileError> {
    let mut covered = BTreeSet::new();
    for (members, code) in groups::<C>(store, shelf)? {
        mend(store, &members, &code, sound)?;
        if members.iter().all(|member| is_sound(sound, member)) {
            covered.extend(members.iter().map(|(record, _)| *record));
        }
    }
    Ok(covered)
}

fn cover<C: Code>(
    store: &Store,
    folder: &Path,
    sound: &Files,
    covered: &BTreeSet<Record>,
    may_wait: impl Fn(Record) -> bool,
) -> Result<(), FileError> {
    let mut bare = Vec::from_iter(sound.clone());
    bare.retain(|(record, _)| !covered.contains(record));
    bare.sort_by_key(|(record, _)| record.list());
    let is_due = |it: &&Members| it.len() == MEMBERS || !it.iter().all(|(it, _)| may_wait(*it));
    for members in bare.chunks(MEMBERS).filter(is_due) {
        let payloads: Result<Vec<_>, _> = members.iter().map(|it| payload(store, it)).collect();
        let path = folder.join(format!("{}.{}", Digest::of_value(&members), C::KIND));
        let content = binary::encode(&(members, C::of(&payloads?)));
        store.stalls.time(|| checked::write(&path, &content))?;
    }
    Ok(())
}

/// The files that a shelf has had, as far as its parity shows.
pub fn members(store: &Store, shelf: Shelf) -> Result<Vec<Record>, FileError> {
    let members = groups::<Sum>(store, shelf)?.flat_map(|(members, _)| members);
    Ok(members.map(|(record, _)| record).collect())
}

fn groups<C: Code>(
    store: &Store,
    shelf: Shelf,
) -> Result<impl Iterator<Item = (Vec<(Record, Content)>, C)>, FileError> {
    let folder = shelf.path(&store.shelves);
    let mut paths = store.note_read(shelf, &folder, store.paths_in(&folder))?;
    paths.retain(|path| path.extension().is_some_and(|kind| kind == C::KIND));
    Ok(paths
        .into_iter()
        .filter_map(move |path| read(store, shelf, &path)))
}

fn read<C: Code>(store: &Store, shelf: Shelf, path: &Path) -> Option<(Vec<(Record, Content)>, C)> {
    let bytes = (store.stalls).time(|| config::read_bytes(path, MAX_FILE_BYTES));
    let bytes = store.note_read(shelf, path, bytes).ok()?;
    let Some(content) = checked::content(&bytes) else {
        store.set_aside(path);
        return None;
    };
    binary::decode(content).ok()
}

/// Makes the missing members again, if it can. One that has come back with other bytes is of no use here, and stays
/// unless those were rejected.
fn mend<C: Code>(
    store: &Store,
    members: &Members,
    code: &C,
    sound: &mut Files,
) -> Result<(), FileError> {
    let lost = Vec::from_iter(members.iter().filter(|member| !is_sound(sound, member)));
    let is_wanted = |sound: &Files, (record, content): &(Record, Content)| {
        (sound.get(record)).is_none_or(|it| store.was_rejected(it) && !store.was_rejected(content))
    };
    if lost.len() > C::LOSSES || !lost.iter().any(|member| is_wanted(sound, member)) {
        return Ok(());
    }
    let kept = |member| is_sound(sound, member).then(|| payload(store, member));
    let payloads: Result<Vec<_>, _> = members.iter().map(|it| kept(it).transpose()).collect();
    let restored = code.restore(&payloads?).unwrap_or_default();
    for (&(record, content), mut payload) in lost.into_iter().zip(restored) {
        payload.truncate(content.bytes);
        if is_wanted(sound, &(record, content)) && Content::of(&payload) == content {
            store.restore(record, payload)?;
            sound.insert(record, content);
        }
    }
    Ok(())
}

fn is_sound(sound: &Files, (record, content): &(Record, Content)) -> bool {
    sound.get(record) == Some(content)
}

fn payload(store: &Store, (record, content): &(Record, Content)) -> Result<Vec<u8>, FileError> {
    let path = record.path(&store.shelves);
    let read = (store.note_read(record.shelf(), &path, store.read_record(&path))?)
        .filter(|(_, it)| Content::of(it) == *content);
    let (_, payload) = read.ok_or_else(|| FileError::new(&path, "it has just changed"))?;
    Ok(payload)
}

impl Sum {
    fn add(mut self, payload: &[u8]) -> Self {
        self.0.resize(self.0.len().max(payload.len()), 0);
        (self.0.iter_mut().zip(payload)).for_each(|(sum, byte)| *sum ^= byte);
        self
    }
}

impl Code for Sum {
    const KIND: &str = "parity";
    const LOSSES: usize = 1;

    fn of(payloads: &[Vec<u8>]) -> Self {
        payloads.iter().fold(Self::default(), |sum, it| sum.add(it))
    }

    fn restore(&self, payloads: &[Option<Vec<u8>>]) -> Option<Vec<Vec<u8>>> {
        let kept = payloads.iter().flatten();
        Some(vec![kept.fold(self.clone(), |sum, it| sum.add(it)).0])
    }
}
