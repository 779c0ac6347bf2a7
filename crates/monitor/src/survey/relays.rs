//! The votes on relays' flags, and on sanctions.

use std::fmt;

use lanternway_format::{Body, Entry, Fingerprint, Flags, Nickname, Role, Word};
use lanternway_merge::continues;
use serde::{Deserialize, Serialize};

use super::{Named, Row};

/// The votes on one flag.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlagRow {
    /// Its name.
    pub flag: Word,
    /// How many relays have it in the list.
    pub listed: u32,
    /// In the order of the voters.
    pub votes: Vec<FlagCount>,
}

/// One authority's votes on one flag, in relays.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlagCount {
    /// It would give them the flag.
    pub yes: u32,
    /// It said the opposite of most votes.
    pub outvoted: u32,
    /// It had no opinion, though most votes had the same one.
    pub abstained: u32,
}

/// The votes on one sanction of one relay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "named as the manual names them")]
pub struct SanctionRow {
    pub id: Fingerprint,
    pub nickname: Nickname,
    pub sanction: Sanction,
    pub in_force: bool,
    pub by: Vec<Word>,
    pub against: Vec<Word>,
}

/// What an operator can do to a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Sanction {
    /// Taking `Valid` away.
    Reject,
    /// Giving `BadExit`.
    BadExit,
}

/// A relay as it is listed now, and its place in the votes.
pub(super) struct Judged<'a> {
    index: usize,
    entry: &'a Entry,
}

/// New and moved relays are left out, since a vote may have missed their uploads.
pub(super) fn judged<'a>(list: &'a Body, parent: Option<&Body>) -> Vec<Judged<'a>> {
    let judged = |(index, before): (usize, &Entry)| {
        let entry = list.entry(&before.profile.identity)?;
        let counts =
            entry.profile.role == Role::Relay && continues(&before.profile, &entry.profile);
        counts.then_some(Judged { index, entry })
    };
    (parent.iter().flat_map(|it| &it.entries).enumerate())
        .filter_map(judged)
        .collect()
}

/// Votes are compared with each other and not with the list, since the merge's own rules withhold flags too.
pub(super) fn flags(relays: &[Judged], votes: &[Named]) -> Vec<FlagRow> {
    let row = |(flag, name): (Flags, &str)| {
        let (mut listed, mut counts) = (0, vec![FlagCount::default(); votes.len()]);
        for relay in relays {
            listed += u32::from(relay.entry.flags.contains(flag));
            let said = || relay.votes_on(flag, votes).map(|(_, it)| it);
            let has_most =
                |it: &bool| said().filter(|said| *said == Some(*it)).count() > votes.len() / 2;
            let most = [true, false].into_iter().find(has_most);
            for (count, said) in counts.iter_mut().zip(said()) {
                count.yes += u32::from(said == Some(true));
                count.outvoted += u32::from(most.is_some_and(|most| said == Some(!most)));
                count.abstained += u32::from(most.is_some() && said.is_none());
            }
        }
        FlagRow {
            flag: name.parse().expect("a word"),
            listed,
            votes: counts,
        }
    };
    Flags::all().iter().zip(Flags::NAMES).map(row).collect()
}

pub(super) fn sanctions(relays: &[Judged], votes: &[Named]) -> Vec<SanctionRow> {
    let mut rows = Vec::new();
    for relay in relays {
        for (sanction, flag, imposed) in [
            (Sanction::Reject, Flags::VALID, false),
            (Sanction::BadExit, Flags::BAD_EXIT, true),
        ] {
            let saying = |value| {
                let alike = relay
                    .votes_on(flag, votes)
                    .filter(|(_, said)| *said == Some(value));
                Vec::from_iter(alike.map(|(name, _)| name.clone()))
            };
            let by = saying(imposed);
            if !by.is_empty() {
                rows.push(SanctionRow {
                    id: relay.entry.id(),
                    nickname: relay.entry.profile.nickname,
                    sanction,
                    in_force: relay.entry.flags.contains(flag) == imposed,
                    by,
                    against: saying(!imposed),
                });
            }
        }
    }
    rows
}

impl Judged<'_> {
    fn votes_on<'a>(
        &self,
        flag: Flags,
        votes: &'a [Named],
    ) -> impl Iterator<Item = (&'a Word, Option<bool>)> {
        (votes.iter()).map(move |(name, vote)| (*name, vote.listed[self.index].on(flag)))
    }
}

impl Row for SanctionRow {
    fn dissenters(&self) -> usize {
        self.by.len().min(self.against.len())
    }

    fn sponsors(&self) -> impl Iterator<Item = &Word> {
        self.by.iter()
    }
}

impl fmt::Display for Sanction {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Reject => "reject",
            Self::BadExit => "bad-exit",
        })
    }
}
