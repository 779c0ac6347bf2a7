//! A map's entries as they are held, which is also how they are hashed. So nothing is held that the hash leaves out.

use std::net::{Ipv6Addr, SocketAddrV4, SocketAddrV6};

use super::{address_number, stand_in};
use crate::{
    ExitPolicy, Extension, Fingerprint, Flags, Hash256, LeanEntry, Role, Word,
    parts::EntryKeys,
    text::{Hashed, Line, Sink},
};

#[derive(Default)]
pub(in crate::parts) struct Table {
    /// In map order.
    pub(super) rows: Vec<Row>,
    pub(super) ipv6: Vec<(Ipv6Addr, u16)>,
    /// Each is here once, in order of first use.
    pub(super) traits: Vec<Traits>,
    /// In map order.
    pub(super) caches: Vec<Cache>,
}

#[derive(Clone, Copy)]
pub(super) struct Row {
    pub ipv4: Option<SocketAddrV4>,
    pub weight: u32,
    /// It counts from 1, and is 0 for none.
    pub ipv6: u32,
    /// Likewise, in order of first use.
    pub family: u32,
    pub traits: u32,
}

/// What many entries share. Two entries have the same text for their traits just if these are equal.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Traits {
    pub role: Role,
    pub flags: Flags,
    pub version: Word,
    pub policy: ExitPolicy,
    /// The extension without its lines.
    pub words: Extension,
}

pub(super) struct Cache {
    pub position: usize,
    pub entry: LeanEntry,
}

impl Table {
    #[inline]
    pub(super) fn traits_of(&self, row: &Row) -> &Traits {
        &self.traits[row.traits as usize]
    }

    #[inline]
    pub(super) fn ipv6_of(&self, row: &Row) -> Option<SocketAddrV6> {
        let (ip, port) = self.ipv6.get((row.ipv6 as usize).wrapping_sub(1))?;
        Some(SocketAddrV6::new(*ip, *port, 0, 0))
    }

    #[inline]
    pub(super) fn cache_at(&self, position: usize) -> Option<&LeanEntry> {
        let index = || self.caches.partition_point(|it| it.position < position);
        (self.traits_of(&self.rows[position]).role == Role::Cache)
            .then(|| &self.caches[index()].entry)
    }

    /// Where the entries with this [number](address_number) start.
    pub(super) fn first_at(&self, address: u64) -> usize {
        (self.rows).partition_point(|row| address_number(row.ipv4) < address)
    }

    pub(super) fn id(&self, position: usize) -> Fingerprint {
        let ipv4 = self.rows[position].ipv4;
        let is_tied = self.rows[..position]
            .last()
            .is_some_and(|it| it.ipv4 == ipv4);
        match self.cache_at(position) {
            Some(cache) => cache.id,
            None if is_tied => stand_in(ipv4, position - self.first_at(address_number(ipv4))),
            None => stand_in(ipv4, 0),
        }
    }

    /// Drops the families that have one member. Returns the others' names by their new numbers: each is its lowest id.
    pub(super) fn name_families(&mut self) -> Vec<Option<Fingerprint>> {
        let count = self.rows.iter().map(|row| row.family).max().unwrap_or(0);
        let mut families = vec![(u128::MAX, 0u32); count as usize + 1];
        for (position, row) in self.rows.iter().enumerate().filter(|it| it.1.family != 0) {
            let (lowest, members) = &mut families[row.family as usize];
            *lowest = u128::from_be_bytes(self.id(position).0).min(*lowest);
            *members += 1;
        }
        let (mut names, mut numbers) = (vec![None], vec![0; families.len()]);
        for ((lowest, members), number) in families.into_iter().zip(&mut numbers) {
            if members > 1 {
                *number = names.len() as u32;
                names.push(Some(Fingerprint(lowest.to_be_bytes())));
            }
        }
        (self.rows.iter_mut()).for_each(|row| row.family = numbers[row.family as usize]);
        for Cache { position, entry } in &mut self.caches {
            entry.set_family(names[self.rows[*position].family as usize]);
        }
        names
    }

    /// Every list and text that is hashed has its length, and every address says whether it is present. Otherwise a
    /// cache could pass one map off as another, such as by giving relays the address `[::]:0`.
    pub(in crate::parts) fn hash(&self) -> Hash256 {
        let (digest, _) = Hashed::of(|out| {
            put_length(self.rows.len(), out.buffer());
            (self.rows.iter()).for_each(|row| self.put_row(row, out.buffer()));
            put_strings(&self.traits, Traits::spell, out);
            let leaf = |cache: &Cache, leaf: &mut Vec<u8>| {
                *leaf = EntryKeys::of(&cache.entry).leaf().concat();
            };
            put_strings(&self.caches, leaf, out);
        });
        Hash256(digest.0)
    }

    fn put_row(&self, row: &Row, out: &mut Vec<u8>) {
        out.push(row.ipv4.is_some().into());
        if let Some(address) = row.ipv4 {
            out.extend(address.ip().octets());
            out.extend(address.port().to_be_bytes());
        }
        let ipv6 = self.ipv6_of(row);
        out.push(ipv6.is_some().into());
        if let Some(address) = ipv6 {
            out.extend(address.ip().octets());
            out.extend(address.port().to_be_bytes());
        }
        for number in [row.weight, row.family, row.traits] {
            out.extend(number.to_be_bytes());
        }
    }
}

impl Traits {
    pub fn of(entry: &LeanEntry) -> Self {
        let words = match entry.extension.as_str().split_once('\n') {
            Some((words, _)) => (words.parse()).expect("an extension stays one without its lines"),
            None => entry.extension.clone(),
        };
        Self {
            role: entry.role,
            flags: entry.flags,
            version: entry.version.clone(),
            policy: entry.policy.clone(),
            words,
        }
    }

    /// A quick hash, which is the same for entries that share their strings.
    #[inline]
    pub fn slot(entry: &LeanEntry) -> u8 {
        let [version, policy] =
            [entry.version.as_str(), entry.policy.as_str()].map(|it| it.as_ptr().addr() as u64);
        let mixed = version ^ policy.rotate_left(21) ^ u64::from(entry.flags.bits()) << 48;
        (mixed.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8
    }

    /// If this holds, the two have the same traits.
    #[inline]
    pub fn are_shared(a: &LeanEntry, b: &LeanEntry) -> bool {
        (a.role, a.flags) == (b.role, b.flags)
            && (&a.version, &a.policy, &a.extension) == (&b.version, &b.policy, &b.extension)
    }

    /// As in an entry's line, with no line end.
    fn spell(&self, out: &mut Vec<u8>) {
        let mut line = Line::start(out, self.role.keyword());
        line.all_flags(self.flags, &self.words);
        line.text(self.version.as_str().as_bytes());
        line.text(self.policy.as_str().as_bytes());
        out.extend_from_slice(self.words.parts().1.as_bytes());
    }
}

/// Writes a list with a string for each item.
fn put_strings<T>(items: &[T], spell: impl Fn(&T, &mut Vec<u8>), out: &mut impl Sink) {
    put_length(items.len(), out.buffer());
    let mut string = Vec::new();
    for item in items {
        spell(item, &mut string);
        put_length(string.len(), out.buffer());
        out.buffer().append(&mut string);
    }
}

fn put_length(length: usize, out: &mut Vec<u8>) {
    out.extend((length as u32).to_be_bytes());
}
