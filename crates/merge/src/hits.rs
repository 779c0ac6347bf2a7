//! Records what a relay was named by, so that operators' lists go on naming it when it changes that.

use std::cmp::Reverse;

use lanternway_format::{
    Body, Entry, Flags, Hit, Network, Sanctioned, Selectors, admission::params::Rules,
};

use crate::{
    Ballot, Opinion,
    opinion::{self, SANCTIONS},
};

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
    (opinions.filter(|opinion| opinion.is_hit).count() > liars).then(|| Hit {
        selectors: Selectors::of(&entry.profile),
        age: u32::try_from(rules.height().since(rules.aging_since(entry))).unwrap_or(u32::MAX),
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

/// The records of unlisted identities in `body`: the parent's, and those of the entries just `dropped`.
pub(crate) fn of_unlisted(old: &Body, body: &Body, dropped: &[Entry]) -> Vec<Sanctioned> {
    // One that was only named returns at age 0, as a new identity could. So it takes no room from the sanctioned.
    let sanctioned = (dropped.iter()).filter(|it| !opinion::sanctions(it.flags).is_empty());
    let added = sanctioned.map(|entry| Sanctioned {
        id: entry.id(),
        flags: entry.flags & SANCTIONS,
        hits: entry.hits().collect(),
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
    records.truncate(Sanctioned::MAX);
    records
}
