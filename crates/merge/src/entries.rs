//! Merges the list. Listing is not an opinion: it is the parent's entries plus every upload.

use std::{borrow::Cow, cell::LazyCell, collections::BTreeMap, ops::Deref};

use lanternway_format::{
    Body, Descriptor, Entry, ExitPolicy, Extras, Fingerprint, Flags, Hit, Network, Profile, Role,
    SignedDescriptor, Standing,
    admission::{Crowding, params::Rules},
};

use crate::{
    Ballot, Opinion, Revisions, Version,
    addresses::{self, AddressClaim},
    budget::{
        cost::{self, Vocabulary},
        size::Size,
    },
    continues, hits,
    lifetimes::LONG_IDLE_DOCUMENTS,
    opinion::{self, SANCTIONS},
    retired, tally,
};

/// Fills in the entries and the retired keys of a body that has its header.
pub(crate) fn merge<'a>(
    version: Version,
    network: &Network,
    old: &Body,
    body: &mut Body,
    ballots: &[Ballot<'_>],
    uploads: impl IntoIterator<Item = &'a SignedDescriptor>,
) {
    let rules = Rules::after(network, Some(old));
    let uploads: Vec<_> = uploads.into_iter().collect();
    let revisions = Revisions::of(version, uploads.iter().copied());
    let mut uploads = winners(old, uploads);
    body.retired = retired::merge(version, old, body, &mut uploads);
    let profiles = uploads.values().map(|it| it.profile());
    let arrivals = hits::Arrivals::of(version, old, ballots, profiles);
    let mut merger = Merger {
        version,
        rules: &rules,
        majority_of_seats: tally::majority_of_seats(network),
        liars: network.founders().liars(),
        quorum: network.founders().quorum(),
        ballots,
        revisions,
        opinions: Vec::new(),
        scratch: Vec::new(),
    };
    // Built lazily, as it is needed only to price an upload that has both a new key or address and a new
    // policy, version or family.
    let vocabulary = LazyCell::new(|| Vocabulary::of(&old.entries));
    // A network's first relays would otherwise leave clients with no stable path.
    let withholds_stable = version >= Version::V5 && old.relays().next().is_some();
    let needs_usable = version >= Version::V6 && old.relays().any(|it| it.is_usable());
    let mut size = Size::of(&old.entries);
    let most = old.entries.len()
        + uploads
            .values()
            .filter(|each| old.entry(&each.profile().identity).is_none())
            .count();
    let mut uploads = uploads.into_iter().peekable();
    let mut listed = old.entries.iter().enumerate().peekable();
    let (mut entries, mut claims) = (Vec::with_capacity(most), Vec::with_capacity(most));
    loop {
        let next_listed = listed.peek().map(|(_, entry)| entry.id());
        let next_upload = uploads.peek().map(|(id, _)| *id);
        let Some(id) = next_listed.into_iter().chain(next_upload).min() else {
            break;
        };
        // Format 1 could list two keys with one id. They are one relay, and the highest revision wins.
        let twins = std::iter::from_fn(|| listed.next_if(|(_, entry)| entry.id() == id));
        let parent = twins.max_by_key(|(_, entry)| entry.profile.revision);
        let before = parent.map(|(_, entry)| entry);
        let upload = uploads.next_if(|(other, _)| *other == id);
        let upload = upload.map(|(_, upload)| upload.descriptor());
        let record = (version >= Version::V5 && before.is_none()).then(|| old.sanctioned(id));
        let (last_flags, last_hits) = record.flatten().map(|it| (it.flags, it.hits)).unzip();
        let last_hits = last_hits.unwrap_or_default();
        // Admission stops so far short that this never binds. If it did, an upload would wait,
        // where otherwise every authority would sign a list that nobody can read.
        let upload = upload.filter(|Descriptor { profile, .. }| {
            let growth = Size::growth(before.map(|entry| &entry.profile), profile)
                .plus(Size::of_hits(last_hits.len()));
            let fits =
                profile.standing == Standing::Retired || size.has_room(growth, Size::READABLE);
            if fits && profile.standing != Standing::Retired {
                size = size.plus(growth);
            }
            fits
        });
        let seen = before.map(|it| seen_by(version, it, |it| &mut it.profile));
        let mut entry = match (seen, upload) {
            (seen, Some(upload)) => {
                let upload = seen_by(version, upload, |it| &mut it.profile);
                apply(version, &rules, &vocabulary, seen.as_deref(), &upload)
            }
            (Some(before), None) => before.into_owned(),
            (None, None) => continue,
        };
        // Drop any fields that a later merge version added, since these rules can't keep them up to date.
        (entry.extension, entry.annex_extension) = Default::default();
        // One that was dropped under a sanction returns under it, so lifting that takes as many as ever.
        let flags = parent.map(|_| entry.flags).or(last_flags);
        claims.push(merger.vote_on(parent, flags, &mut entry));
        if version >= Version::V5 && !opinion::sanctions(entry.flags).is_empty()
            || version >= Version::V7 && !hits::is_cleared(network, &merger.opinions)
        {
            let of_listed = |(index, before)| merger.hits(index, before, &mut size);
            let mut hits = parent.map_or(last_hits, of_listed);
            arrivals.note_in(&mut hits, &entry);
            entry.add_hits(&hits);
        }
        // Only `Stable` relays are responsible for keys, by their addresses. Liars learn the random value at the cut,
        // and could still list a relay at an address that suits it, or bring one into use that waited there.
        let is_new_here =
            upload.is_some() && before.is_none_or(|it| !continues(&it.profile, &entry.profile));
        let comes_into_use = entry.is_usable() && before.is_some_and(|it| !it.is_usable());
        if withholds_stable && is_new_here || needs_usable && comes_into_use {
            entry.flags -= Flags::STABLE;
        }
        if version >= Version::V4 && upload.is_some() {
            // The opinions may be on another revision's policy.
            let Profile { role, policy, .. } = &entry.profile;
            (entry.flags).set(Flags::EXIT, *role == Role::Relay && is_exit(policy));
        }
        entries.push(entry);
    }
    let crowding = Crowding::new(&Rules::after(network, Some(body)));
    addresses::limit(version, &rules, &crowding, &mut entries, &mut claims);
    let dropped = entries.extract_if(.., |entry| {
        if entry.is_usable() {
            entry.listed_since = rules.aging_since(entry);
        }
        let since = entry.idle_since.unwrap_or(body.height);
        entry.idle_since = (!entry.is_usable()).then_some(since);
        !entry.is_usable() && body.height.since(since) >= Entry::IDLE_DOCUMENTS
    });
    let dropped: Vec<_> = dropped.collect();
    body.entries = entries;
    if version >= Version::V5 {
        body.add_sanctioned(&hits::of_unlisted(version, old, body, &dropped));
    }
}

/// An entry or an upload as a merge sees it. After an order back to version 4, either may have extras, which that
/// version neither lists nor charges for.
fn seen_by<T: Clone>(
    version: Version,
    whole: &T,
    profile: impl Fn(&mut T) -> &mut Profile,
) -> Cow<'_, T> {
    let mut seen = Cow::Borrowed(whole);
    if (version as u32) < Extras::MERGE_VERSION {
        profile(seen.to_mut()).extras = Extras::default();
    }
    seen
}

/// Each relay's upload of the highest rank, if above the parent's; on a tie the smaller digest.
fn winners<'a>(
    old: &Body,
    uploads: impl IntoIterator<Item = &'a SignedDescriptor>,
) -> BTreeMap<Fingerprint, &'a SignedDescriptor> {
    let mut winners = BTreeMap::new();
    for descriptor in uploads {
        let profile = descriptor.profile();
        if !old.supersedes(profile) {
            let winner = winners.entry(profile.identity.id()).or_insert(descriptor);
            if descriptor.precedence() > winner.precedence() {
                *winner = descriptor;
            }
        }
    }
    winners
}

/// An entry as an upload leaves it, before the votes.
fn apply(
    version: Version,
    rules: &Rules,
    vocabulary: &impl Deref<Target = Vocabulary>,
    before: Option<&Entry>,
    upload: &Descriptor,
) -> Entry {
    let profile = &upload.profile;
    let fresh = Entry {
        listed_since: rules.height(),
        bandwidth: upload.bandwidth,
        // A test network's relays needn't own their addresses.
        second_confirmed: profile.second_address().is_some() && !rules.are_strict(),
        ..Entry::new(profile.clone())
    };
    let Some(before) = before else { return fresh };
    if profile.standing == Standing::Retired {
        // A retirement is neither probed nor paid for, so it changes nothing else.
        let mut entry = before.clone();
        entry.profile.standing = Standing::Retired;
        entry.profile.revision = profile.revision.max(before.profile.revision);
        entry.idle_since = None;
        return entry;
    }
    let allowance = cost::allowance_after(rules, vocabulary, before, profile);
    let flags = carried_flags(before, profile);
    if before.profile.role != profile.role {
        return Entry {
            flags,
            allowance,
            ..fresh
        };
    }
    let keeps_second = before.profile.second_address() == profile.second_address();
    // A cache's capacity belongs to the address that passed a test download.
    let is_untested = version >= Version::V4
        && rules.are_strict()
        && profile.role == Role::Cache
        && !continues(&before.profile, profile);
    // A farewell is free until its entry has long been idle, so another must not start that count again. It
    // only holds the count there, so that the entry outlasts the certificates of earlier revisions.
    let stays_away = version >= Version::V4
        && [before.profile.standing, profile.standing] == [Standing::Leaving; 2];
    let long_idle = rules.height().before(LONG_IDLE_DOCUMENTS);
    let idle_since = (before.idle_since.filter(|_| stays_away)).map(|it| it.max(long_idle));
    // What still counts as idle comes off its age when the spell ends.
    let still_idle = idle_since.map_or(0, |since| rules.height().since(since));
    Entry {
        flags,
        idle_since,
        weight: if is_untested { 0 } else { before.weight },
        listed_since: (rules.aging_since(before).before(still_idle)).max(before.listed_since),
        allowance,
        second_confirmed: fresh.second_confirmed || keeps_second && before.second_confirmed,
        ..fresh
    }
}

/// The flags that the votes start from, when the entry `before` now has `profile`.
pub fn carried_flags(before: &Entry, profile: &Profile) -> Flags {
    if before.profile.role != profile.role {
        // Sanctions belong to the key, or a spell as a cache would lift them.
        before.flags & SANCTIONS
    } else if continues(&before.profile, profile) {
        before.flags
    } else {
        // `Running` belongs to a key at an address.
        before.flags - Flags::RUNNING
    }
}

/// Whether a relay with this policy earns `Exit`.
pub fn is_exit(policy: &ExitPolicy) -> bool {
    policy.allows(80) && policy.allows(443)
}

struct Merger<'a> {
    version: Version,
    rules: &'a Rules,
    majority_of_seats: usize,
    liars: usize,
    quorum: usize,
    ballots: &'a [Ballot<'a>],
    revisions: Revisions,
    opinions: Vec<Opinion>,
    scratch: Vec<u32>,
}

impl Merger<'_> {
    /// The hits of the parent's entry at this index, with one that the votes add, if the annex has room.
    fn hits(&self, index: usize, before: &Entry, size: &mut Size) -> Vec<Hit> {
        let mut all = before.hits().collect();
        if let Some(hit) = hits::voted(self.rules, self.ballots, self.liars, index, before)
            && size.has_room(Size::of_hits(1), Size::READABLE)
        {
            *size = size.plus(Size::of_hits(1));
            hits::add(&mut all, hit);
        }
        all
    }

    /// Moves an entry's weight, and the `flags` that it had if it isn't new, as the votes say.
    fn vote_on(
        &mut self,
        parent: Option<(usize, &Entry)>,
        flags: Option<Flags>,
        entry: &mut Entry,
    ) -> AddressClaim {
        let profile = &entry.profile;
        let continued = parent.filter(|(_, before)| continues(&before.profile, profile));
        let ballots = self.ballots.iter();
        self.opinions.clear();
        (self.opinions)
            .extend(ballots.map(|ballot| ballot.vote.opinion(parent, profile, &self.revisions)));
        entry.flags = tally::flags(flags, &self.opinions, self.majority_of_seats);
        if self.version >= Version::V4 && flags.is_none() && self.is_denied_by_absence(entry) {
            entry.flags = (entry.flags | Flags::VALID) - Flags::RUNNING;
        }
        let is_held_back = self.version >= Version::V4
            && (self.is_unheard() || continued.is_none() && self.may_be_sanctioned(entry));
        if profile.standing != Standing::Active || is_held_back {
            entry.flags -= Flags::RUNNING;
        }
        let weights = self.opinions.iter().map(|opinion| opinion.weight);
        entry.weight = tally::number(entry.weight, weights, &mut self.scratch);

        let verdict = continued.and_then(|(_, before)| self.second_answers(before, profile));
        entry.second_confirmed &= verdict != Some(false);
        let claim = AddressClaim::of(self.version, parent.map(|it| it.1), entry, verdict);
        if self.version >= Version::V4 {
            let was = parent.is_some_and(|(_, before)| before.is_measured());
            let votes = self.opinions.iter().map(|opinion| opinion.measured);
            let is = tally::choice(was, votes, self.opinions.len() / 2 + 1);
            entry.set_measured(is && profile.role == Role::Relay);
        }
        claim
    }

    /// Whether a quorum has heard from no relay at all. That is more than can be lying or cut off, so the
    /// fault is the relays'.
    fn is_unheard(&self) -> bool {
        self.opinions.iter().filter(|it| it.is_unheard).count() >= self.quorum
    }

    /// Whether a new entry lacks `Valid` only because some votes haven't heard of it. That mustn't pass for a
    /// sanction, which takes five to lift. It waits without `Running` instead, until all judge it.
    fn is_denied_by_absence(&self, entry: &Entry) -> bool {
        let opinions =
            (self.ballots.iter()).map(|it| it.vote.on_place(&entry.profile, &self.revisions));
        let may_accept =
            |judged: &Option<Opinion>| judged.is_none_or(|it| it.on(Flags::VALID) == Some(true));
        !entry.flags.contains(Flags::VALID)
            && opinions.filter(may_accept).count() > self.ballots.len() / 2
    }

    /// Whether the votes that haven't heard of a key at its new place could have made a majority for a
    /// sanction that it lacks. It then stays out of use until the next document, for which all judge it.
    fn may_be_sanctioned(&self, entry: &Entry) -> bool {
        let lacking = SANCTIONS - opinion::sanctions(entry.flags);
        lacking.iter().any(|sanction| {
            let clears = |opinion: &Opinion| {
                !(opinion::sanctions(opinion.set) & opinion.known).contains(sanction)
            };
            let ballots = self.ballots.iter();
            let judged = ballots.filter_map(|it| it.vote.on_place(&entry.profile, &self.revisions));
            self.ballots.len() - judged.filter(clears).count() > self.ballots.len() / 2
        })
    }

    /// Whether the second address answers, by a majority of the authorities that can tell, if
    /// they are more than the liars. Those without IPv6 have no say, or they could withhold all.
    fn second_answers(&self, before: &Entry, profile: &Profile) -> Option<bool> {
        // Opinions are on the parent's address, which is all that every voter knows.
        let second = before.profile.second_address();
        if second.is_none() || second != profile.second_address() || !self.rules.are_strict() {
            return None;
        }
        let count = |answers| {
            let opinions = self.opinions.iter();
            opinions
                .filter(|opinion| opinion.second_answers == Some(answers))
                .count()
        };
        let (yes, no) = (count(true), count(false));
        (yes != no && yes.max(no) > self.liars).then_some(yes > no)
    }
}
