//! Merges the list. Listing is not an opinion: it is the parent's entries plus every upload.

use std::{cmp::Reverse, collections::BTreeMap};

use lanternway_format::{
    Body, Entry, Flags, MAX_ENTRIES, Network, Profile, PublicKey, SignedDescriptor,
    admission::Crowding,
};

use crate::{Ballot, Opinion, Upload, continues, is_expired, tally};

pub(crate) fn merge<'a>(
    network: &Network,
    old: &Body,
    header: &Body,
    ballots: &[Ballot<'_>],
    uploads: impl IntoIterator<Item = Upload<'a>>,
) -> Vec<Entry> {
    let uploads = winners(old, uploads);
    let mut merger = Merger {
        height: header.height,
        majority_of_seats: tally::majority_of_seats(network),
        ballots,
        opinions: Vec::new(),
        scratch: Vec::new(),
    };
    let mut room = MAX_ENTRIES.saturating_sub(old.entries.len());
    let mut uploads = uploads.into_iter().peekable();
    let mut listed = old.entries.iter().enumerate().peekable();
    let (mut entries, mut incumbent) = (Vec::with_capacity(old.entries.len()), Vec::new());
    loop {
        let next_listed = listed.peek().map(|(_, entry)| entry.profile.identity);
        let Some(identity) = next_listed
            .into_iter()
            .chain(uploads.peek().map(|(identity, _)| *identity))
            .min()
        else {
            break;
        };
        let parent = listed.next_if(|(_, entry)| entry.profile.identity == identity);
        let upload = uploads
            .next_if(|(other, _)| *other == identity)
            .map(|(_, upload)| upload.profile());
        if parent.is_none() {
            let Some(left) = room.checked_sub(1) else {
                continue;
            };
            room = left;
        }
        if let Some(entry) = merger.entry(parent, upload) {
            incumbent.push(parent.is_some_and(|(_, was)| {
                was.is_usable() && Crowding::same_places(&was.profile, &entry.profile)
            }));
            entries.push(entry);
        }
    }
    limit_addresses(
        Crowding::new(network, Some(header)),
        &mut entries,
        &incumbent,
    );
    entries
}

/// Each relay's highest revision, if above the parent's; on a tie the smaller digest.
fn winners<'a>(
    old: &Body,
    uploads: impl IntoIterator<Item = Upload<'a>>,
) -> BTreeMap<PublicKey, &'a SignedDescriptor> {
    let rank = |descriptor: &SignedDescriptor| {
        (descriptor.profile().revision, Reverse(descriptor.digest()))
    };
    let mut winners = BTreeMap::new();
    for Upload { height, descriptor } in uploads {
        let Profile {
            identity, revision, ..
        } = descriptor.profile();
        let superseded = old
            .entry(identity)
            .is_some_and(|entry| entry.profile.revision >= *revision);
        if !superseded && !is_expired(height, old.height) {
            let winner = winners.entry(*identity).or_insert(descriptor);
            if rank(descriptor) > rank(winner) {
                *winner = descriptor;
            }
        }
    }
    winners
}

/// Past the limit on an address, the newcomers lose `Valid`.
fn limit_addresses(mut crowding: Crowding, entries: &mut [Entry], incumbent: &[bool]) {
    for turn in [true, false] {
        for (entry, _) in entries
            .iter_mut()
            .zip(incumbent)
            .filter(|(_, is)| **is == turn)
        {
            if entry.is_usable() && crowding.add(&entry.profile).is_err() {
                entry.flags -= Flags::VALID;
            }
        }
    }
}

struct Merger<'a> {
    height: u64,
    majority_of_seats: usize,
    ballots: &'a [Ballot<'a>],
    opinions: Vec<Opinion>,
    scratch: Vec<u32>,
}

impl Merger<'_> {
    fn entry(
        &mut self,
        parent: Option<(usize, &Entry)>,
        upload: Option<&Profile>,
    ) -> Option<Entry> {
        let profile = upload.or(parent.map(|(_, entry)| &entry.profile))?;
        let continued = parent.filter(|(_, entry)| continues(&entry.profile, profile));
        let (flags, weight) = match parent {
            Some((_, entry)) if continued.is_some() => (entry.flags, entry.weight),
            // `Running` belongs to a key at an address.
            Some((_, entry)) if entry.profile.role == profile.role => {
                (entry.flags - Flags::RUNNING, entry.weight)
            }
            // Sanctions belong to the key, or a spell as a cache would lift them.
            Some((_, entry)) => (entry.flags & (Flags::BAD_EXIT | Flags::VALID), 0),
            None => (Flags::empty(), 0),
        };
        self.opinions.clear();
        self.opinions.extend(self.ballots.iter().map(|ballot| {
            ballot
                .vote
                .opinion(continued.map(|(index, _)| index), profile)
        }));
        let flags = tally::flags(
            parent.map(|_| flags),
            &self.opinions,
            self.majority_of_seats,
        );
        let weight = tally::number(
            weight,
            self.opinions.iter().map(|opinion| opinion.weight),
            &mut self.scratch,
        );
        let idle_before = parent
            .filter(|_| upload.is_none())
            .and_then(|(_, entry)| entry.idle_since);
        let idle_since =
            (!flags.contains(Flags::RUNNING)).then(|| idle_before.unwrap_or(self.height));
        let dropped = idle_since
            .is_some_and(|since| self.height.saturating_sub(since) >= Entry::IDLE_DOCUMENTS);
        (!dropped).then(|| Entry {
            flags,
            weight,
            idle_since,
            ..Entry::new(profile.clone())
        })
    }
}
