//! One way to read the entries of a whole list and of a map, so that one piece of code chooses from both.

use std::{borrow::Cow, net::SocketAddr};

use crate::{
    EntryView, Fingerprint, LeanEntry, Period, Role,
    entry::addresses,
    parts::{Map, since},
};

/// All of a document's entries. The methods that take an index panic if it is out of range.
#[derive(Clone, Copy, Debug)]
pub enum Entries<'a> {
    /// In order of id.
    List(&'a [LeanEntry]),
    /// In map order.
    Map(&'a Map),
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

impl Map {
    /// Its relays and caches, in map order.
    #[inline]
    pub fn entries(&self) -> Entries<'_> {
        Entries::Map(self)
    }
}

impl Entries<'_> {
    /// The earliest period from this one on, since which a relay with this first address
    /// [has held it](LeanEntry::has_held_since), if there is any such relay.
    pub fn first_held(self, address: SocketAddr, from: Period) -> Option<Period> {
        let there =
            (self.relays()).filter(|it| addresses(it.ipv4, it.ipv6).next() == Some(address));
        let held = there.map(|it| since(it.extension).unwrap_or(from).max(from));
        held.min()
    }
}
