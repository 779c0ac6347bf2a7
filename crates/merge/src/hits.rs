//! Records what a relay was named by, so that operators' lists go on naming it when it changes that.

use std::{cmp::Reverse, collections::HashSet, net::IpAddr};

use lanternway_format::{
    Body, Entry, Flags, Hit, Network, Profile, Role, Sanctioned, Selectors, Standing,
    admission::params::Rules,
};

use crate::{
    Ballot, Opinion, Version,
    opinion::{self, SANCTIONS},
};

/// From version 8 on. The other lines of an annex must fit beside them, and 32 seats can need over two hundred.
const MAX_RECORDS: usize = 3800;

/// The hit to record of the parent's entry at this index. It takes more votes than there can be liars, so
/// those can't tie a relay to its address, and nor can the loss of `Valid` on a crowded one.
pub(crate) fn voted(
    rules: &Rules,
    ballots: &[Ballot<'_>],
    liars: usize,
    index: usize,
    entry: &Entry,
) -> Option<Hit> {
    let opinions = ballots.iter().filter_map(|it| it.vote.listed.get(index));
    (opinions.filter(|opinion| opinion.is_hit).count() > liars).then(|| {
        let age = rules.height().since(rules.aging_since(entry));
        Hit::new(
            Selectors::of(&entry.profile),
            age.try_into().unwrap_or(u32::MAX),
        )
    })
}

/// Whether so many votes want no sanction for an entry that only liars can still want one. Until then it has hits
/// even without a sanction, from merge version 7 on, since operators take days to agree and the relay sees their votes.
///
/// A missing vote clears nothing, or a lying leader could erase a hit by leaving out those who made it.
pub(crate) fn is_cleared(network: &Network, opinions: &[Opinion]) -> bool {
    let clears =
        |it: &&Opinion| it.on(Flags::VALID) == Some(true) && it.on(Flags::BAD_EXIT) == Some(false);
    let committee = network.founders();
    opinions.iter().filter(clears).count() + committee.liars() >= committee.members().len()
}

/// Adds a hit. If there are too many it replaces the latest, so that moving on never sheds the first.
pub(crate) fn add(hits: &mut Vec<Hit>, hit: Hit) {
    if hits.iter().all(|known| known.selectors != hit.selectors) {
        hits.truncate(Hit::MAX_PER_IDENTITY - 1);
        hits.push(hit);
    }
}

/// The addresses that relays come to with this document.
///
/// An operator who names an address that has changed hands may mean either relay, and the one that has left is spared.
/// Only the address itself counts, or whoever joined a range would free every bad relay that had left it.
pub(crate) struct Arrivals(Option<HashSet<IpAddr>>);

impl Arrivals {
    pub fn of<'a>(
        version: Version,
        old: &Body,
        ballots: &[Ballot<'_>],
        uploads: impl Iterator<Item = &'a Profile>,
    ) -> Self {
        // Most lists have no hit, and a round with thousands of uploads has no time to spare.
        let may_have_hits = old.all_sanctioned().next().is_some()
            || (old.entries.iter()).any(|it| it.hits().next().is_some())
            || (ballots.iter()).any(|it| it.vote.listed.iter().any(|it| it.is_hit));
        let new_addresses = |profile: &Profile| {
            let before = old.entry(&profile.identity);
            // One that returns to where it was hit is a neighbour.
            let had = move |address: &IpAddr| {
                before.is_some_and(|entry| {
                    let hits = entry.hits().map(|hit| hit.selectors);
                    (hits.chain([Selectors::of(&entry.profile)]))
                        .any(|it| it.addresses().any(|it| it == *address))
                })
            };
            Selectors::of(profile)
                .addresses()
                .filter(move |it| !had(it))
        };
        // No list of bad exits can mean a cache.
        let relays = uploads.filter(|it| (it.role, it.standing) == (Role::Relay, Standing::Active));
        Self(
            (version >= Version::V8 && may_have_hits)
                .then(|| relays.flat_map(new_addresses).collect()),
        )
    }

    /// Notes the tenants in the hits of this merged entry. An address has none while the entry itself runs there, and
    /// no tenant lifts a sanction.
    pub fn note_in(&self, hits: &mut [Hit], entry: &Entry) {
        let arrivals = (self.0.as_ref()).filter(|_| opinion::sanctions(entry.flags).is_empty());
        let runs_at = |address| {
            entry.flags.contains(Flags::RUNNING)
                && entry.profile.addresses().any(|it| it.ip() == address)
        };
        for hit in hits {
            hit.update_tenants(|address, had_one| {
                arrivals.is_some_and(|it| had_one || it.contains(&address)) && !runs_at(address)
            });
        }
    }
}

/// The records of unlisted identities in `body`: the parent's, and those of the entries just `dropped`.
pub(crate) fn of_unlisted(
    version: Version,
    old: &Body,
    body: &Body,
    dropped: &[Entry],
) -> Vec<Sanctioned> {
    // One that was only named returns at age 0, as a new identity could. So it takes no room from the sanctioned.
    let sanctioned = (dropped.iter()).filter(|it| !opinion::sanctions(it.flags).is_empty());
    let added = sanctioned.map(|entry| Sanctioned {
        id: entry.id(),
        flags: entry.flags & SANCTIONS,
        // One that is crowded out may have tenants. Earlier versions carry the record, and know of none.
        hits: (entry.hits().map(|it| Hit::new(it.selectors, it.age))).collect(),
    });
    let is_needed = |record: &Sanctioned| {
        !record.hits.is_empty()
            && !body.retired.contains_key(&record.id)
            && (body.entries.binary_search_by_key(&record.id, Entry::id)).is_err()
    };
    let mut records = Vec::from_iter(old.all_sanctioned().chain(added).filter(is_needed));
    // Those stay that had served longest before their first hit, and among equals those already here. A key
    // that is made in a named range or family is hit at once, so no number of those pushes out another.
    records.sort_by_key(|record| Reverse(record.hits[0].age));
    records.truncate(match version >= Version::V8 {
        true => MAX_RECORDS,
        false => Sanctioned::MAX,
    });
    records
}
