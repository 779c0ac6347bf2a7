//! The `parts` line, by which a document's signatures also vouch for its header, its [`Map`] and its
//! [`KeyTree`], for a reader who lacks the text. `docs/formats/parts.md` specifies it.
//!
//! It is the body's last line. It is held where release 0.4 holds any line that it doesn't know: in the last
//! entry's extension, or with no entries among the header's unknown lines. Both releases so have the same base
//! for a delta.

mod held;
mod key_tree;
mod map;
mod midstate;
mod tenure;
mod ties;

use std::borrow::Cow;

pub use self::{
    held::HeldMap,
    key_tree::{EntryKeys, KeyProof, KeyProofError, KeyTree},
    map::{Map, MapBuilder},
    midstate::Midstate,
    tenure::{TENURE_PERIODS, Vacated, stated_since},
    ties::Ties,
};
use crate::{Body, Digest, Hash256, LeanBody, LeanEntry, Listed, UnknownLine, merkle, text};
pub use crate::{
    form::{Form, MapError},
    signed::MapHead,
};
pub(crate) use tenure::since;

const KEYWORD: &str = "parts";

/// The hashes of a document's three parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Parts {
    /// Of the text of [`Body::map_header`].
    pub header: Hash256,
    /// [`Map::hash`].
    pub map: Hash256,
    /// [`KeyTree::root`].
    pub keys: Hash256,
}

impl Parts {
    /// From what a map client holds. Only the header's text is hashed, so a reader must use the header that this
    /// text parses to.
    pub fn new(map: &Map, keys: Hash256) -> Self {
        Self {
            header: header_hash(map.body()),
            map: map.hash(),
            keys,
        }
    }

    /// The body's last line, without its end. It has one hash for all three, since every delta carries it.
    pub fn line(&self) -> String {
        let label = &b"lanternway parts v1\n"[..];
        let hash = Hash256::of_pieces([label, &self.header.0, &self.map.0, &self.keys.0]);
        format!("{KEYWORD} {hash}")
    }

    fn of(list: &LeanBody) -> Self {
        Self {
            header: header_hash(&list.map_header()),
            map: map::Table::of(&list.entries).hash(),
            keys: list.keys_root(),
        }
    }
}

/// A document would give map clients another list than it gives everyone else.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("its `parts` line is false: its header and entries give `{expected}`")]
pub struct FalseParts {
    /// The true line.
    pub expected: String,
}

impl Body {
    /// Ends it with its `parts` line, in place of any that it has. Nothing in the document may change afterwards.
    pub fn commit_to_parts(&mut self) {
        self.unknown_lines.retain(|line| !is_parts_line(&line.text));
        let line = self.parts().line();
        if let Some(last) = self.entries.last_mut() {
            let (rest, _) = take_line(last.extension.as_str());
            last.extension = (format!("{rest}\n{line}").parse())
                .expect("a merge leaves each entry room for this line");
        } else {
            let after = header_text(self).lines().count() - self.unknown_lines.len();
            self.unknown_lines.push(UnknownLine { after, text: line });
        }
    }

    /// Checks its `parts` line, if it ends with one.
    pub fn check_parts(&self) -> Result<(), FalseParts> {
        self.compare_parts(|| self.parts())
    }

    fn parts(&self) -> Parts {
        Parts::of(&self.lean())
    }
}

impl LeanBody {
    /// The tree of a whole list's keys, which gives each relay its proof.
    pub fn key_tree(&self) -> KeyTree {
        let mut keys = Vec::with_capacity(self.entries.len());
        in_map_order(&self.entries, |entry| keys.push(EntryKeys::of(entry)));
        KeyTree::new(keys)
    }

    /// What that tree has of one of its entries.
    pub fn keys_of(&self, entry: &LeanEntry) -> EntryKeys {
        let mut keys = EntryKeys::of(entry);
        if self.entries.last().is_some_and(|last| last.id == entry.id) {
            keys.lines = take_line(&keys.lines).0.into();
        }
        keys
    }

    /// What key proofs are checked against, given [its map](Map::of). `None` unless it ends with a true `parts` line.
    pub fn committed_keys_root(&self, map: &Map) -> Option<Hash256> {
        let (stated, root) = (self.parts_line()?, self.keys_root());
        (Parts::new(map, root).line() == stated).then_some(root)
    }

    /// That tree's root, without the memory for the tree.
    pub(crate) fn keys_root(&self) -> Hash256 {
        let mut tree = merkle::Frontier::default();
        in_map_order(&self.entries, |entry| tree.push(leaf(entry)));
        tree.root()
    }

    /// Checks its `parts` line, if it ends with one. A client that holds the text needn't.
    pub fn check_parts(&self) -> Result<(), FalseParts> {
        self.compare_parts(|| Parts::of(self))
    }
}

impl<E: Listed> Body<E> {
    /// The header as a map client holds it. It has zeros for the digests of the votes and the annex: neither is
    /// of use without the entries, and each would add 32 bytes to every update.
    pub fn map_header(&self) -> LeanBody {
        let mut header = self.with_entries(Vec::new());
        header.votes = Digest::default();
        if self.entries.is_empty() && self.parts_line().is_some() {
            header.unknown_lines.pop();
        }
        header
    }

    /// Its last line, if that is a `parts` line.
    pub(crate) fn parts_line(&self) -> Option<String> {
        let owned = |text: &str| take_line(text).1.map(str::to_owned);
        match self.entries.last() {
            Some(last) => owned(last.extension().as_str()),
            None => owned(header_text(self).trim_end()),
        }
    }

    fn compare_parts(&self, parts: impl FnOnce() -> Parts) -> Result<(), FalseParts> {
        match self.parts_line().map(|stated| (stated, parts().line())) {
            Some((stated, expected)) if stated != expected => Err(FalseParts { expected }),
            _ => Ok(()),
        }
    }
}

/// Takes a whole list's entries in map order, without its `parts` line.
fn in_map_order(entries: &[LeanEntry], mut take: impl FnMut(&LeanEntry)) {
    for index in LeanEntry::walk_by(&map::order(entries), |index| &entries[*index]) {
        take(&without_parts_line(entries, *index));
    }
}

#[inline]
fn without_parts_line(entries: &[LeanEntry], index: usize) -> Cow<'_, LeanEntry> {
    let mut entry = Cow::Borrowed(&entries[index]);
    if index + 1 == entries.len() {
        let (rest, _) = take_line(entries[index].extension.as_str());
        entry.to_mut().extension =
            (rest.parse()).expect("an extension stays one without its last line");
    }
    entry
}

fn leaf(entry: &LeanEntry) -> Hash256 {
    merkle::leaf(EntryKeys::of(entry).leaf())
}

fn header_hash(header: &LeanBody) -> Hash256 {
    Hash256::of_pieces([header_text(header).as_bytes()])
}

/// Parts a text at its last line feed, if a `parts` line follows that.
fn take_line(text: &str) -> (&str, Option<&str>) {
    match text.rsplit_once('\n') {
        Some((rest, line)) if is_parts_line(line) => (rest, Some(line)),
        _ => (text, None),
    }
}

fn is_parts_line(line: &str) -> bool {
    line.split(' ').next() == Some(KEYWORD)
}

fn header_text<E>(body: &Body<E>) -> String {
    let text = text::render_header(body, Some(Digest::default()));
    String::from_utf8(text).expect("it was written from strings")
}
