//! Finds relays that have joined lately and look alike, as those of one party do when it wants a share of all paths.
//!
//! Honest relays look alike too, since they share defaults and hosters. So a trait counts only if it is far more
//! common among newcomers than among the relays that were there before. A party that varies every trait, or that
//! joins slowly, isn't found. `journal/design/look-alikes.md` has the figures.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    fmt,
    sync::Arc,
};

use lanternway_format::{
    Body, Entry, Fingerprint, Flags, Height, Standing,
    admission::{Prefix, Width},
};

use crate::{Alert, Level, Observed};

/// How many times more common a trait must be among newcomers. They differ from old relays in small ways anyhow.
const MIN_EXCESS: f64 = 5.0;

/// Chance must give such a count less than once in e to this power, since thousands of traits are tried.
const MIN_SURPRISE: f64 = 12.0;

/// An alert ends so many documents after the group's last arrival, since operators may find it harmless.
const ALERT_DOCUMENTS: u64 = 24;

/// What to look for.
#[derive(Clone, Copy)]
pub struct Search {
    /// Relays count as new for so many documents.
    pub within: u64,
    /// The smallest group.
    pub at_least: usize,
}

/// Relays that have joined lately and share a trait.
pub struct Group<'a> {
    /// In order of id.
    pub relays: Vec<&'a Entry>,
    /// All that every one of them has.
    pub traits: BTreeSet<Trait>,
}

/// Something that a party's relays may have in common.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Trait {
    /// A family key, by its id.
    Family(Fingerprint),
    /// A contact.
    Contact(String),
    /// A nickname's letters, in lower case.
    Letters(String),
    /// How a nickname begins, in lower case. The rest may be random.
    Start(String),
    /// A range of addresses.
    Range(String),
    /// The version, port, claimed bandwidth and exit policy together.
    Setup(String),
}

impl Search {
    /// What authorities warn of: a week of hourly periods.
    pub const USUAL: Self = Self {
        within: 168,
        at_least: 10,
    };

    /// The groups that no sanction has hit, the most surprising first. No relay is in two.
    pub fn groups<'a>(&self, list: &'a Body) -> Vec<Group<'a>> {
        let mut relays = Vec::from_iter(list.relays().filter(|it| is_in_play(it)));
        relays.sort_by_key(|it| it.listed_since);
        let mut holders = HashMap::<_, Vec<_>>::new();
        for relay in &relays {
            for each in traits(relay) {
                holders.entry(each).or_default().push(*relay);
            }
        }
        let influx = |holders: &[&'a Entry]| self.influx(list.height, &relays, holders);
        let candidates = holders
            .iter()
            .filter_map(|(each, it)| Some((influx(it)?.0, each, it)));
        let mut candidates = Vec::from_iter(candidates);
        candidates.sort_by(|a, b| b.0.total_cmp(&a.0).then(a.1.cmp(b.1)));

        // A group shows under each of its traits. Joining those would pull in neighbours that share just one.
        let (mut groups, mut taken) = (Vec::new(), BTreeSet::new());
        for (_, _, holders) in candidates {
            let find = |taken: &BTreeSet<_>| {
                let left = holders
                    .iter()
                    .copied()
                    .filter(|it| !taken.contains(&it.id()));
                let mut left = Vec::from_iter(left);
                influx(&left).map(|(_, first)| left.split_off(first))
            };
            // Anybody can copy a family's traits, and one copy mustn't make it a group that isn't a family. Only one
            // is split off, so a party that declares several is still found.
            let family = find(&taken).map(|found| largest_family(&found));
            if let Some(family) = family.filter(|it| it.len() >= self.at_least) {
                taken.extend(family.iter().map(|it| it.id()));
                groups.push(Group::of(&family));
            }
            if let Some(rest) = find(&taken) {
                taken.extend(rest.iter().map(|it| it.id()));
                groups.push(Group::of(&rest));
            }
        }
        groups
    }

    /// How surprising the latest of a trait's `holders` are at most, and the first of those. Both lists are oldest first.
    fn influx(&self, now: Height, all: &[&Entry], holders: &[&Entry]) -> Option<(f64, usize)> {
        let before =
            |relays: &[&Entry], since| relays.partition_point(|it| it.listed_since < since);
        let recent = holders.iter().map(|it| it.listed_since);
        let starts = BTreeSet::from_iter(recent.filter(|it| now.since(*it) < self.within));
        let surprises = starts.into_iter().filter_map(|since| {
            let (old, first) = (before(all, since), before(holders, since));
            let count = holders.len() - first;
            // One more of each, so that a trait which nobody had is rare and not impossible.
            let expected = (all.len() - old) as f64 * (first + 1) as f64 / (old + 1) as f64;
            let excess = count as f64 / expected;
            // The exponent in Chernoff's bound on a Poisson count.
            let surprise = count as f64 * (excess.ln() - 1.0) + expected;
            (count >= self.at_least && excess >= MIN_EXCESS && surprise >= MIN_SURPRISE)
                .then_some((surprise, first))
        });
        surprises.max_by(|a, b| a.0.total_cmp(&b.0))
    }
}

impl<'a> Group<'a> {
    fn of(relays: &[&'a Entry]) -> Self {
        let by_id = BTreeMap::from_iter(relays.iter().map(|it| (it.id(), *it)));
        let shared = (relays.iter().map(|it| traits(it))).reduce(|all, next| &all & &next);
        Self {
            relays: by_id.into_values().collect(),
            traits: shared.unwrap_or_default(),
        }
    }

    /// Whether they say that they have one operator, so that no path has two of them.
    pub fn is_one_family(&self) -> bool {
        self.traits.iter().any(|it| matches!(it, Trait::Family(_)))
    }

    /// How many are exits.
    pub fn exits(&self) -> usize {
        (self
            .relays
            .iter()
            .filter(|it| it.flags.contains(Flags::EXIT)))
        .count()
    }

    /// How old the youngest and the oldest are in this list, in documents.
    pub fn ages(&self, list: &Body) -> [u64; 2] {
        let ages = self
            .relays
            .iter()
            .map(|it| list.height.since(it.listed_since));
        [ages.clone().min(), ages.max()].map(Option::unwrap_or_default)
    }
}

/// The relays of each family key.
fn families<'a>(relays: impl Iterator<Item = &'a Entry>) -> impl Iterator<Item = Vec<&'a Entry>> {
    let mut families = BTreeMap::<_, Vec<_>>::new();
    for (key, relay) in relays.filter_map(|it| Some((it.profile.family?, it))) {
        families.entry(key).or_default().push(relay);
    }
    families.into_values()
}

fn largest_family<'a>(relays: &[&'a Entry]) -> Vec<&'a Entry> {
    (families(relays.iter().copied()).max_by_key(Vec::len)).unwrap_or_default()
}

/// The relays that share their family key with another. A stranger can draw a family of any size into a group.
pub fn in_families(list: &Body) -> BTreeSet<Fingerprint> {
    let declared = families(list.relays()).filter(|it| it.len() > 1);
    declared.flatten().map(Entry::id).collect()
}

pub(crate) fn newest_alert(state: &Observed) -> Option<Alert> {
    let list = state.list.borrow().clone()?;
    let mut known = state.look_alikes.lock().expect("no holder panics");
    if known.0.as_ptr() != Arc::as_ptr(&list) {
        *known = (Arc::downgrade(&list), alert(&list));
    }
    known.1.clone()
}

/// Relays choose their traits, so no alert quotes any.
fn alert(list: &Body) -> Option<Alert> {
    let mut groups = Search::USUAL.groups(list);
    groups.retain(|it| !it.is_one_family() && it.ages(list)[0] < ALERT_DOCUMENTS);
    let relays: usize = groups.iter().map(|it| it.relays.len()).sum();
    let exits: usize = groups.iter().map(Group::exits).sum();
    (relays > 0).then(|| Alert {
        level: Level::Warning,
        own: false,
        text: format!(
            "new relays look alike, and are no declared family: {relays}, of which {exits} are exits; `lanternway look-alikes` names them"
        ),
    })
}

fn is_in_play(relay: &Entry) -> bool {
    relay.profile.standing == Standing::Active
        && relay.flags & (Flags::VALID | Flags::BAD_EXIT) == Flags::VALID
}

fn traits(relay: &Entry) -> BTreeSet<Trait> {
    /// Shorter ones are shared by chance.
    const START_CHARS: usize = 5;
    let profile = &relay.profile;
    let nickname = profile.nickname.as_str().to_ascii_lowercase();
    let port = profile.address().map_or(0, |it| it.port());
    let (version, policy, claim) = (&profile.version, &profile.policy, relay.bandwidth);
    let ranges = profile.addresses().flat_map(|address| {
        [Width::Narrow, Width::Wide].map(|width| Prefix::of(address.ip(), width).to_string())
    });
    let others = [
        profile.family.map(|it| Trait::Family(it.id())),
        (profile.contact.as_ref()).map(|it| Trait::Contact(it.to_string())),
        Some(Trait::Letters(
            nickname.replace(|it: char| it.is_ascii_digit(), ""),
        )),
        nickname
            .get(..START_CHARS)
            .map(|it| Trait::Start(it.into())),
        Some(Trait::Setup(format!(
            "version {version}, port {port}, {claim} kB/s and the policy {policy}"
        ))),
    ];
    ranges
        .map(Trait::Range)
        .chain(others.into_iter().flatten())
        .collect()
}

impl fmt::Display for Trait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Family(id) => write!(f, "the family {id}"),
            Self::Contact(contact) => write!(f, "the contact {contact:?}"),
            Self::Letters(letters) => write!(f, "nicknames of {letters:?} and digits"),
            Self::Start(start) => write!(f, "nicknames that begin with {start:?}"),
            Self::Range(range) => write!(f, "addresses in {range}"),
            Self::Setup(setup) => f.write_str(setup),
        }
    }
}

#[cfg(test)]
mod tests;
