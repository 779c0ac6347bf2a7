//! Packs a map's entries as they come, so that they are never all held whole.

use foldhash::HashMap;

use super::{
    Map, order_by,
    table::{Cache, Row, Table, Traits},
};
use crate::{Fingerprint, LeanBody, LeanEntry, Role, form::MapError, parts::without_parts_line};

/// Takes entries in map order. A family may have any name that only its members share.
#[derive(Default)]
pub struct MapBuilder<'a> {
    table: Table,
    numbers: Numbers,
    base: Option<Base<'a>>,
}

/// An earlier map, and what its traits' and families' numbers have become here.
struct Base<'a> {
    map: &'a Map,
    traits: Vec<Option<u32>>,
    families: Vec<Option<u32>>,
}

#[derive(Default)]
struct Numbers {
    traits: HashMap<Traits, u32>,
    families: HashMap<Fingerprint, u32>,
}

impl<'a> MapBuilder<'a> {
    /// With room for so many entries.
    pub fn new(entries: usize) -> Self {
        let mut builder = Self::default();
        builder.table.rows.reserve_exact(entries);
        builder
    }

    /// The same, for a map that [keeps](Self::keep) entries of an earlier one.
    pub fn after(map: &'a Map, entries: usize) -> Self {
        let mut builder = Self::new(entries);
        builder.base = Some(Base {
            map,
            traits: vec![None; map.0.table.traits.len()],
            families: vec![None; map.0.families.len()],
        });
        builder
    }

    /// A relay's id, onion key and following lines are dropped, since the hash doesn't cover them.
    pub fn push(&mut self, entry: &LeanEntry) {
        let traits = self.numbers.of_traits(Traits::of(entry));
        self.push_with(entry, traits);
    }

    #[inline]
    fn push_with(&mut self, entry: &LeanEntry, traits: u32) {
        let table = &mut self.table;
        if entry.role == Role::Cache {
            let (position, entry) = (table.rows.len(), entry.clone());
            table.caches.push(Cache { position, entry });
        }
        let row = Row {
            ipv4: entry.ipv4,
            weight: entry.weight,
            ipv6: table.add_ipv6(entry.ipv6),
            family: self.numbers.of_family(entry.family),
            traits,
        };
        table.rows.push(row);
    }

    /// Adds the earlier map's entry at this position, with this weight. Its family has the name that it had there.
    ///
    /// # Panics
    /// If the builder wasn't made by [`after`](Self::after).
    pub fn keep(&mut self, position: usize, weight: u32) {
        let base = self.base.as_mut().expect("it follows a map");
        let (old, numbers) = (&base.map.0, &mut self.numbers);
        if let Some(mut cache) = old.table.cache_at(position).cloned() {
            cache.weight = weight;
            return self.push(&cache);
        }
        let row = &old.table.rows[position];
        let family = row.family as usize;
        let row = Row {
            ipv4: row.ipv4,
            weight,
            ipv6: self.table.add_ipv6(old.table.ipv6_of(row)),
            family: *base.families[family]
                .get_or_insert_with(|| numbers.of_family(old.families[family])),
            traits: *base.traits[row.traits as usize]
                .get_or_insert_with(|| numbers.of_traits(old.table.traits_of(row).clone())),
        };
        self.table.rows.push(row);
    }

    /// The map with this [header](crate::Body::map_header).
    pub fn finish(self, header: LeanBody) -> Result<Map, MapError> {
        Map::checked(header, self.into_table())
    }

    fn into_table(mut self) -> Table {
        let mut traits = vec![None; self.numbers.traits.len()];
        for (each, number) in self.numbers.traits {
            traits[number as usize] = Some(each);
        }
        let traits = traits.into_iter().map(|it| it.expect("numbered in turn"));
        self.table.traits = traits.collect();
        self.table.ipv6.shrink_to_fit();
        self.table
    }
}

impl Table {
    /// That of a whole list. Its entries are packed as they lie in memory, and only the rows are sorted.
    pub(in crate::parts) fn of(entries: &[LeanEntry]) -> Self {
        let mut builder = MapBuilder::new(entries.len());
        // Most entries share the very strings of an earlier one, so their traits needn't be copied or hashed.
        let mut recent: [Option<(&LeanEntry, u32)>; 256] = [None; _];
        for (index, entry) in LeanEntry::walk(entries).enumerate() {
            if index + 1 == entries.len() {
                builder.push(&without_parts_line(entries, index));
                break;
            }
            let slot = &mut recent[usize::from(Traits::slot(entry))];
            let traits = match slot.filter(|(other, _)| Traits::are_shared(entry, other)) {
                Some((_, traits)) => traits,
                None => builder.numbers.of_traits(Traits::of(entry)),
            };
            *slot = Some((entry, traits));
            builder.push_with(entry, traits);
        }
        let (mut traits, mut families) = (FirstUses::default(), FirstUses::default());
        // That of no family stays 0.
        families.number(0);
        let (by_id, mut caches) = (builder.into_table(), Vec::new());
        let order = order_by(by_id.rows.iter().map(|row| row.ipv4), entries);
        let place = |(position, index): (usize, usize)| {
            let (cache, row) = (by_id.cache_at(index).cloned(), by_id.rows[index]);
            caches.extend(cache.map(|entry| Cache { position, entry }));
            Row {
                family: families.number(row.family),
                traits: traits.number(row.traits),
                ..row
            }
        };
        let mut rows = Vec::from_iter(order.into_iter().enumerate().map(place));
        // Readers go through the rows in order, and would otherwise wait for memory at each of these.
        let mut ipv6 = Vec::with_capacity(by_id.ipv6.len());
        for row in rows.iter_mut().filter(|row| row.ipv6 != 0) {
            ipv6.push(by_id.ipv6[row.ipv6 as usize - 1]);
            row.ipv6 = ipv6.len() as u32;
        }
        let used = traits
            .old
            .iter()
            .map(|old| by_id.traits[*old as usize].clone());
        Self {
            rows,
            traits: used.collect(),
            ipv6,
            caches,
        }
    }

    fn add_ipv6(&mut self, address: Option<std::net::SocketAddrV6>) -> u32 {
        let Some(address) = address else { return 0 };
        self.ipv6.push((*address.ip(), address.port()));
        self.ipv6.len() as u32
    }
}

/// Renumbers things in order of first use.
#[derive(Default)]
struct FirstUses {
    new: Vec<Option<u32>>,
    old: Vec<u32>,
}

impl FirstUses {
    #[inline]
    fn number(&mut self, old: u32) -> u32 {
        if self.new.len() <= old as usize {
            self.new.resize(old as usize + 1, None);
        }
        *self.new[old as usize].get_or_insert_with(|| {
            self.old.push(old);
            self.old.len() as u32 - 1
        })
    }
}

impl Numbers {
    fn of_traits(&mut self, traits: Traits) -> u32 {
        let next = self.traits.len() as u32;
        *self.traits.entry(traits).or_insert(next)
    }

    fn of_family(&mut self, name: Option<Fingerprint>) -> u32 {
        let next = self.families.len() as u32 + 1;
        name.map_or(0, |name| *self.families.entry(name).or_insert(next))
    }
}
