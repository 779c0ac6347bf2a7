//! One way to read the entries of a whole list and of a map, so that one piece of code chooses from both.

use std::{
    borrow::Cow,
    net::{SocketAddrV4, SocketAddrV6},
};

use crate::{ExitPolicy, Extension, Fingerprint, Flags, LeanEntry, Role, Word, parts::Map};

/// All of a document's entries. The methods that take an index panic if it is out of range.
#[derive(Clone, Copy, Debug)]
pub enum Entries<'a> {
    /// In order of id.
    List(&'a [LeanEntry]),
    /// In map order.
    Map(&'a Map),
}

/// All of an entry but its id and key. A map gives one without unpacking anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "they are the entry's")]
pub struct EntryView<'a> {
    pub role: Role,
    pub flags: Flags,
    pub weight: u32,
    pub ipv4: Option<SocketAddrV4>,
    pub ipv6: Option<SocketAddrV6>,
    pub family: &'a Option<Fingerprint>,
    pub version: &'a Word,
    pub policy: &'a ExitPolicy,
    pub extension: &'a Extension,
}

impl<'a> Entries<'a> {
    /// How many there are.
    #[inline]
    pub fn len(self) -> usize {
        match self {
            Self::List(entries) => entries.len(),
            Self::Map(map) => map.count(),
        }
    }

    /// Whether there are none.
    pub fn is_empty(self) -> bool {
        self.len() == 0
    }

    /// The cheapest way to read one.
    #[inline(always)]
    pub fn view(self, index: usize) -> EntryView<'a> {
        match self {
            Self::List(entries) => EntryView::of(&entries[index]),
            Self::Map(map) => map.view(index),
        }
    }

    /// The same for each in turn.
    pub fn views(self) -> impl ExactSizeIterator<Item = EntryView<'a>> {
        (0..self.len()).map(move |index| self.view(index))
    }

    /// The same for each relay, usable or not.
    pub fn relays(self) -> impl Iterator<Item = EntryView<'a>> {
        self.views().filter(|entry| entry.role == Role::Relay)
    }

    /// One entry, which a map unpacks and doesn't keep.
    #[inline]
    pub fn read(self, index: usize) -> Cow<'a, LeanEntry> {
        match self {
            Self::List(entries) => Cow::Borrowed(&entries[index]),
            Self::Map(map) => Cow::Owned(map.unpack(index)),
        }
    }

    /// The same for each in turn.
    pub fn read_all(self) -> impl ExactSizeIterator<Item = Cow<'a, LeanEntry>> {
        (0..self.len()).map(move |index| self.read(index))
    }

    /// One entry, which a map then keeps unpacked, in five times the memory.
    pub fn lend(self, index: usize) -> &'a LeanEntry {
        match self {
            Self::List(entries) => &entries[index],
            Self::Map(map) => map.lend(index),
        }
    }

    /// The same for each in turn.
    pub fn lend_all(self) -> impl ExactSizeIterator<Item = &'a LeanEntry> {
        (0..self.len()).map(move |index| self.lend(index))
    }

    /// Where the entry with this id is.
    pub fn index_of(self, id: Fingerprint) -> Option<usize> {
        match self {
            Self::List(entries) => crate::search::position(entries, id, |entry| entry.id),
            Self::Map(map) => map.position(id),
        }
    }

    /// [Lends](Self::lend) the entry with this id.
    pub fn find(self, id: Fingerprint) -> Option<&'a LeanEntry> {
        Some(self.lend(self.index_of(id)?))
    }
}

impl<'a> EntryView<'a> {
    #[inline]
    pub(crate) fn of(entry: &'a LeanEntry) -> Self {
        Self {
            role: entry.role,
            flags: entry.flags,
            weight: entry.weight,
            ipv4: entry.ipv4,
            ipv6: entry.ipv6,
            family: &entry.family,
            version: &entry.version,
            policy: &entry.policy,
            extension: &entry.extension,
        }
    }
}
