//! Which row of an earlier document is the same relay as a row of a later one.
//!
//! A map's relays have only stand-in ids, which end in a rank that others' arrivals shift. So those go by their address.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::net::SocketAddr;

use lanternway_format::Fingerprint;

use crate::client::view::Row;

#[derive(PartialEq, Eq, Hash)]
enum Name {
    Id(Fingerprint),
    Address(Option<SocketAddr>),
}

fn name(row: &Row) -> Name {
    match row.id.is_stand_in() {
        true => Name::Address(row.ipv4.map(Into::into).or(row.ipv6.map(Into::into))),
        false => Name::Id(row.id),
    }
}

/// By its id in `new`, the id that each row had in `old`.
pub fn former_ids<'a>(old: &[Row<'a>], new: &[Row<'a>]) -> BTreeMap<Fingerprint, Fingerprint> {
    let (mut unpaired, mut former) = (HashMap::<_, VecDeque<_>>::new(), BTreeMap::new());
    for row in old {
        unpaired.entry(name(row)).or_default().push_back(row);
    }
    // Relays may share an address and a port. Of those, the ones that haven't changed are paired first.
    for must_be_alike in [true, false] {
        for row in new {
            let Some(namesakes) = unpaired
                .get_mut(&name(row))
                .filter(|_| !former.contains_key(&row.id))
            else {
                continue;
            };
            let is_alike = |other: &Row<'a>| {
                let mut renamed = row.clone();
                (renamed.id, renamed.family) = (other.id, other.family);
                renamed == *other
            };
            let place = namesakes
                .iter()
                .position(|it| !must_be_alike || is_alike(it));
            former.extend(place.and_then(|it| Some((row.id, namesakes.remove(it)?.id))));
        }
    }
    former
}
