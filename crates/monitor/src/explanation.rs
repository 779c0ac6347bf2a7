//! A relay's entry, traced back to the signed votes, for the health page and `lanternway explain`.

use lanternway_format::admission::Left;
use lanternway_format::{
    Document, Entry, Flags, Hit, Member, Nickname, Period, Profile, PublicKey, Seat,
    SignedDescriptor, Standing, Trust, Word,
};
use lanternway_merge::{Opinion, Revisions, Version, Vote, budget::Footprint, carried_flags};
use serde::Serialize;

use super::limits;

/// A document, with the votes that make it.
pub struct Merged {
    /// The document.
    pub document: Document,
    /// The one before it.
    pub parent: Option<Document>,
    /// Each voter's vote.
    pub votes: Vec<(Seat, Vote)>,
    /// The uploads that the votes name, from [`Self::named`].
    pub uploads: Vec<SignedDescriptor>,
    /// From [`Trust::behind`].
    pub trust: Trust,
}

impl Merged {
    /// Those of `uploads` that the votes name, in the order of their relays' ids.
    pub fn named(
        votes: &[(Seat, Vote)],
        uploads: impl Iterator<Item = SignedDescriptor>,
    ) -> Vec<SignedDescriptor> {
        let is_named = |it: &SignedDescriptor| votes.iter().any(|(_, vote)| names(vote, it));
        let mut named = Vec::from_iter(uploads.filter(is_named));
        named.sort_by_cached_key(|it| (it.profile().identity.id(), it.digest()));
        named.dedup_by_key(|it| it.digest());
        named
    }

    /// Who held this seat in the round.
    pub fn member(&self, seat: Seat) -> &Member {
        &self.trust.committee().members()[seat.index()]
    }

    /// Why the relay with this key is listed as it is, or isn't.
    pub fn explain(&self, identity: PublicKey) -> Explanation {
        self.explainer(&[identity])(identity)
    }

    /// The same for any of these keys. They share the one step that reads the whole list.
    pub(crate) fn explainer(
        &self,
        keys: &[PublicKey],
    ) -> impl Fn(PublicKey) -> Explanation + use<'_> {
        let body = self.document.body();
        let footprint = limits::footprint(body, keys.iter().filter_map(|key| body.entry(key)));
        move |identity| Trace::new(self, identity).explain(&footprint)
    }
}

/// Why a relay is listed as it is, or isn't.
#[derive(Serialize)]
#[allow(missing_docs, reason = "named as the manual names them")]
pub struct Explanation {
    pub period: Period,
    pub id: lanternway_format::Fingerprint,
    /// Its whole key, if it is or just was listed.
    pub identity: Option<PublicKey>,
    pub nickname: Option<Nickname>,
    pub listed: bool,
    /// Why it is or isn't.
    pub reason: String,
    pub flags: Vec<FlagTally>,
    pub weight: Option<WeightTally>,
    /// The ages and budgets that bear on it.
    pub limits: Vec<String>,
    pub votes: Vec<Ballot>,
}

/// How the votes went on one flag.
#[derive(Serialize)]
#[allow(missing_docs, reason = "named as the manual names them")]
pub struct FlagTally {
    pub flag: &'static str,
    pub set: bool,
    pub before: bool,
    pub yes: usize,
    pub no: usize,
    pub reason: String,
}

/// How the votes went on the weight.
#[derive(Serialize)]
#[allow(missing_docs, reason = "named as the manual names them")]
pub struct WeightTally {
    pub value: u32,
    pub before: u32,
    pub reason: String,
}

/// What one signed vote says of the relay.
#[derive(Serialize)]
#[allow(missing_docs, reason = "named as the manual names them")]
pub struct Ballot {
    pub authority: Word,
    pub yes: Vec<&'static str>,
    pub no: Vec<&'static str>,
    pub weight: Option<u32>,
    /// Whether the vote names an upload of the relay's.
    pub has_upload: bool,
}

/// One relay's way through a merge. Results are read from the document, never worked out again.
struct Trace<'a> {
    merged: &'a Merged,
    id: PublicKey,
    before: Option<&'a Entry>,
    after: Option<&'a Entry>,
    uploads: &'a [SignedDescriptor],
}

fn names(vote: &Vote, upload: &SignedDescriptor) -> bool {
    vote.uploads.binary_search(&upload.digest()).is_ok()
}

/// Why an entry's last documents counted towards dropping it.
fn idleness(entry: &Entry) -> &'static str {
    match entry.profile.standing {
        Standing::Active if entry.flags.contains(Flags::VALID) => "without Running or an upload",
        Standing::Active => {
            "without an upload, in which it was never both running and valid; in the last it lacked Valid"
        }
        Standing::Leaving | Standing::Retired => "since its operator took it out of use",
    }
}

impl<'a> Trace<'a> {
    fn new(merged: &'a Merged, id: PublicKey) -> Self {
        let id_of = |upload: &SignedDescriptor| upload.profile().identity.id();
        let from = &merged.uploads[merged.uploads.partition_point(|it| id_of(it) < id.id())..];
        Self {
            uploads: &from[..from.partition_point(|it| id_of(it) == id.id())],
            merged,
            id,
            before: merged
                .parent
                .as_ref()
                .and_then(|parent| parent.body().entry(&id)),
            after: merged.document.body().entry(&id),
        }
    }

    fn explain(&self, footprint: &Footprint) -> Explanation {
        let profile = self.after.or(self.before).map(|entry| &entry.profile);
        let opinions = self.opinions(profile);
        let votes = self.ballots(&opinions);
        let flags = Flags::all().iter().zip(Flags::NAMES);
        let tally = |(flag, name)| Some(self.flag(self.after?, flag, name, &opinions));
        Explanation {
            period: self.merged.document.period(),
            id: self.id.id(),
            identity: profile.map(|profile| profile.identity),
            nickname: profile.map(|profile| profile.nickname),
            listed: self.after.is_some(),
            reason: self.listing(votes.iter().filter(|vote| vote.has_upload).count())
                + &self.hits(),
            flags: flags.filter_map(tally).collect(),
            weight: self.after.map(|entry| self.weight(entry, &opinions)),
            limits: self.after.map_or_else(Vec::new, |entry| {
                limits::of(
                    self.merged.trust.network(),
                    self.merged.document.body(),
                    entry,
                    footprint,
                )
            }),
            votes,
        }
    }

    fn opinions(&self, profile: Option<&Profile>) -> Vec<Opinion> {
        let parent = self.merged.parent.as_ref();
        let index = parent.and_then(|parent| parent.body().index_of(&self.id));
        let version = Version::of(self.merged.document.body());
        let revisions = Revisions::of(version, self.uploads);
        let votes = self.merged.votes.iter();
        votes
            .map(|(_, vote)| {
                profile
                    .map(|profile| vote.opinion(index.zip(self.before), profile, &revisions))
                    .unwrap_or_default()
            })
            .collect()
    }

    /// The entry whose weight the votes start from.
    fn start(&self, after: &Entry) -> Option<&Entry> {
        self.before
            .filter(|before| before.profile.role == after.profile.role)
    }

    fn ballots(&self, opinions: &[Opinion]) -> Vec<Ballot> {
        let ballots = self.merged.votes.iter().zip(opinions);
        ballots
            .map(|((seat, vote), opinion)| Ballot {
                authority: self.merged.member(*seat).name.clone(),
                yes: opinion.set.names().collect(),
                no: (opinion.known - opinion.set).names().collect(),
                weight: opinion.weight,
                has_upload: self.uploads.iter().any(|it| names(vote, it)),
            })
            .collect()
    }

    /// What the annex remembers of an entry that an earlier document dropped. Its lines may have been joined.
    fn departure(&self) -> Option<String> {
        let its = |line: Left| {
            let (_, revision) = line.entries.into_iter().find(|it| it.0 == self.id.id())?;
            Some((line.period, revision))
        };
        let (period, revision) = self.merged.document.body().left().filter_map(its).last()?;
        Some(format!(
            "it was dropped in period {period} or shortly before, with revision {revision}, after {} documents out of use",
            Entry::IDLE_DOCUMENTS
        ))
    }

    fn listing(&self, uploads: usize) -> String {
        let limit = Entry::IDLE_DOCUMENTS;
        let Some(after) = self.after else {
            let is_retired = self
                .merged
                .document
                .body()
                .retired
                .contains_key(&self.id.id());
            return match self.before {
                _ if is_retired => "its key has been retired for good".into(),
                Some(before) => format!(
                    "it was dropped with this document, after {limit} {}",
                    idleness(before)
                ),
                None if uploads > 0 => "votes name an upload of its, but the list is full".into(),
                None => {
                    self.departure()
                        .unwrap_or("the previous document doesn't list it".into())
                        + ", and no vote names a certified upload of its"
                }
            };
        };
        let revision = after.profile.revision;
        let mut reason = if self
            .before
            .is_some_and(|before| before.profile.revision == revision)
        {
            format!("revision {revision} is carried over from the previous document")
        } else {
            format!("a quorum certified revision {revision}, and {uploads} votes name its uploads")
        };
        match after.profile.standing {
            Standing::Active => {}
            Standing::Leaving => reason += "; its operator has taken it out of use",
            Standing::Retired => reason += "; its key has been retired for good",
        }
        if !after.is_usable() {
            let lacks = (Flags::RUNNING | Flags::VALID) - after.flags;
            reason += &format!("; clients don't use it, since it lacks {lacks}");
        }
        if let Some(since) = after.idle_since {
            let left = since.after(limit).since(self.merged.document.body().height);
            reason += match after.profile.standing {
                Standing::Retired => "; it is dropped ",
                Standing::Leaving => "; unless it uploads, it is dropped ",
                Standing::Active if after.flags.contains(Flags::VALID) => {
                    "; unless it runs or uploads, it is dropped "
                }
                Standing::Active => {
                    "; unless it is running and valid again, or uploads, it is dropped "
                }
            };
            reason += &match left {
                1 => "from the next document".into(),
                _ => format!("{left} documents from this one"),
            };
        }
        reason
    }

    /// What a sanction goes on naming it by, as the end of a sentence.
    fn hits(&self) -> String {
        let record = self.merged.document.body().sanctioned(self.id.id());
        let unlisted = record.into_iter().flat_map(|record| record.hits);
        let describe = |hit: Hit| {
            let selectors = hit.still_its_own();
            let addresses = selectors.addresses().map(|ip| format!("the address {ip}"));
            let family = selectors.family.map(|id| format!("the family {id}"));
            Vec::from_iter(addresses.chain(family)).join(" and ")
        };
        let hits = self.after.into_iter().flat_map(Entry::hits).chain(unlisted);
        match Vec::from_iter(hits.map(describe).filter(|it| !it.is_empty()))
            .join(", and again with ")
        {
            had if had.is_empty() => had,
            had => format!(
                "; operators named it when it had {had}, and lists that name any of that go on naming it, whatever it changes, unless it is `pardoned`"
            ),
        }
    }

    fn flag(
        &self,
        after: &Entry,
        flag: Flags,
        name: &'static str,
        opinions: &[Opinion],
    ) -> FlagTally {
        let parent = self
            .before
            .map(|before| carried_flags(before, &after.profile))
            .or_else(|| {
                Some(
                    self.merged
                        .parent
                        .as_ref()?
                        .body()
                        .sanctioned(after.id())?
                        .flags,
                )
            });
        let before = parent.is_some_and(|flags| flags.contains(flag));
        let set = after.flags.contains(flag);
        let count = |value| {
            opinions
                .iter()
                .filter(|opinion| opinion.on(flag) == Some(value))
                .count()
        };
        let needed =
            Opinion::needed_to_change(self.merged.trust.network(), parent, flag, opinions.len());
        let dissent = count(!before);
        let reason = if set != (before ^ (dissent >= needed)) {
            match flag {
                Flags::RUNNING if after.profile.standing != Standing::Active => {
                    "taken away: it has left".into()
                }
                Flags::RUNNING if opinions.iter().any(|it| it.is_unheard) => {
                    "taken away: a quorum has had no answer from any relay".into()
                }
                Flags::STABLE => "withheld: the list before didn't have it in use at its address".into(),
                Flags::RUNNING => {
                    "withheld: votes that missed its upload could have made a majority for a sanction".into()
                }
                Flags::VALID if set => "given: votes that missed its upload impose no sanction".into(),
                Flags::EXIT => "follows from the policy in its upload".into(),
                _ => "taken away: too many relays share its address".into(),
            }
        } else if set != before {
            "changed by a majority".into()
        } else if dissent > 0 {
            format!("unchanged: {dissent} voted for a change, which takes {needed}")
        } else {
            "unchanged".into()
        };
        FlagTally {
            flag: name,
            set,
            before,
            yes: count(true),
            no: count(false),
            reason,
        }
    }

    fn weight(&self, after: &Entry, opinions: &[Opinion]) -> WeightTally {
        let (value, before) = (
            after.weight,
            self.start(after).map_or(0, |entry| entry.weight),
        );
        let mut weights: Vec<_> = opinions
            .iter()
            .map(|opinion| opinion.weight.unwrap_or(before))
            .collect();
        weights.sort_unstable();
        let (lower, upper) = (weights[(weights.len() - 1) / 2], weights[weights.len() / 2]);
        let mut reason = if lower == upper {
            format!("the median of {}", joined(&weights))
        } else {
            format!(
                "the nearest to the previous {before} between the two medians of {}",
                joined(&weights)
            )
        };
        if let abstentions @ 1.. = opinions
            .iter()
            .filter(|opinion| opinion.weight.is_none())
            .count()
        {
            reason += &format!("; {abstentions} abstained, and count as the previous {before}");
        }
        WeightTally {
            value,
            before,
            reason,
        }
    }
}

fn joined(weights: &[u32]) -> String {
    let weights: Vec<_> = weights.iter().map(u32::to_string).collect();
    weights.join(", ")
}
