//! The `parts` line, by which a document's signatures also vouch for its header, its [`Map`] and its
//! [`KeyTree`], for a reader who lacks the text. `docs/formats/parts.md` specifies it.
//!
//! It is the body's last line. It is held where release 0.4 holds any line that it doesn't know: in the last
//! entry's extension, or with no entries among the header's unknown lines. Both releases so have the same base
//! for a delta.

mod key_tree;
mod map;
mod midstate;

use std::borrow::Borrow;

pub use self::{
    key_tree::{EntryKeys, KeyProof, KeyProofError, KeyTree},
    map::{Map, MapEntry},
    midstate::Midstate,
};
use crate::{Body, Digest, Hash256, LeanBody, LeanEntry, Listed, UnknownLine, merkle, text};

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
    pub fn new(header: &LeanBody, map: &Map, keys: Hash256) -> Self {
        Self {
            header: Hash256::of_pieces([header_text(header).as_bytes()]),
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

    /// It builds no [`KeyTree`], since a merge needs only the root.
    fn of<E: Listed>(
        body: &Body<E>,
        lines: impl ExactSizeIterator<Item = impl Borrow<LeanEntry>>,
    ) -> Self {
        let (map, leaves) = split(lines, |keys| merkle::leaf(keys.leaf()));
        let mut tree = merkle::Frontier::default();
        leaves.for_each(|leaf| tree.push(leaf));
        Self::new(&body.map_header(), &map, tree.root())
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
        Parts::of(self, self.lines())
    }
}

impl LeanBody {
    /// Its map and its keys.
    pub fn split(&self) -> (Map, KeyTree) {
        let (map, keys) = split(self.entries.iter(), |keys| keys);
        (map, KeyTree::new(keys.collect()))
    }

    /// Checks its `parts` line, if it ends with one. A client that holds the text needn't.
    pub fn check_parts(&self) -> Result<(), FalseParts> {
        self.compare_parts(|| Parts::of(self, self.entries.iter()))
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
    fn parts_line(&self) -> Option<String> {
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

/// The map, and in its order what `keep` makes of each entry's keys.
fn split<T: Clone>(
    entries: impl ExactSizeIterator<Item = impl Borrow<LeanEntry>>,
    keep: impl Fn(EntryKeys) -> T,
) -> (Map, impl Iterator<Item = T>) {
    let count = entries.len();
    let (mut draft, mut kept) = (map::Draft::with_capacity(count), Vec::with_capacity(count));
    for entry in entries {
        let mut keys = EntryKeys::of(entry.borrow());
        if kept.len() + 1 == count {
            keys.lines = take_line(&keys.lines).0.into();
        }
        draft.add(entry.borrow(), &keys);
        kept.push(keep(keys));
    }
    let (map, order) = draft.finish();
    (map, order.into_iter().map(move |index| kept[index].clone()))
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
