//! What each authority voted for, beside what the list says.
//!
//! It is made from one document and its signed votes alone, so honest authorities give the same survey.
//! Every name and value in it is a [`Word`], a nickname or a number, and its tables have a limit on rows.

mod relays;
mod settings;

use std::collections::HashMap;

use lanternway_format::{Body, Committee, Period, Word};
use lanternway_merge::Vote;
use lanternway_protocol::Evidence;
use serde::{Deserialize, Serialize};

pub use relays::{FlagCount, FlagRow, Sanction, SanctionRow};
pub use settings::{Camp, Setting, SettingRow, Value};

/// What `/v1/votes` gives.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survey {
    /// The document's period.
    pub period: Period,
    /// How many relays every vote could judge: those that the previous list had at the same address.
    pub relays: u32,
    /// Those whose votes were merged, in order of seat.
    pub voters: Vec<Voter>,
    /// One row for each flag, counted among those relays.
    pub flags: Vec<FlagRow>,
    /// Parameters and versions, the most telling first.
    pub settings: Rows<SettingRow>,
    /// Relays that some vote sanctions, the most telling first.
    pub sanctions: Rows<SanctionRow>,
}

/// One authority's totals, which also count rows that were left out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voter {
    /// Its name.
    pub name: Word,
    /// Whether any of its weights is a scanner's.
    pub measures: bool,
    /// On how many parameters and versions it voted.
    pub settings: usize,
    /// On how many of those the list says otherwise.
    pub unmet_settings: usize,
    /// How many relays it rejects.
    pub rejects: usize,
    /// How many it calls bad exits.
    pub bad_exits: usize,
}

/// The start of a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rows<T> {
    /// At most [`Survey::MAX_ROWS`].
    pub rows: Vec<T>,
    /// How many the whole table has.
    pub total: usize,
    /// On how many of those some authority dissents.
    pub disputed: usize,
    /// On how many more authorities dissent than can lie.
    pub contested: usize,
}

/// A matter on which authorities may differ.
pub trait Row {
    /// How many votes are on the losing side.
    fn dissenters(&self) -> usize;
    /// The authorities whose turn it takes in a table.
    fn sponsors(&self) -> impl Iterator<Item = &Word>;
}

/// A vote, with its voter's name.
type Named<'a> = (&'a Word, Vote);

impl Survey {
    /// The most rows of a table.
    pub const MAX_ROWS: usize = 256;
    /// The most rows of a table on a page or a terminal.
    pub const SHOWN_ROWS: usize = 32;

    /// `None` unless these are the votes that `list` names, and they are on `parent`.
    pub(crate) fn of(
        list: &Body,
        parent: Option<&Body>,
        evidence: &Evidence,
        committee: &Committee,
    ) -> Option<Self> {
        // The protocol has checked their signatures, and the folder their checksum.
        if evidence.votes_digest() != list.votes {
            return None;
        }
        let entries = parent.map_or(&[][..], |parent| &parent.entries);
        let votes = evidence.votes.iter().map(|vote| {
            let name = &committee.member(vote.signed.seat())?.name;
            Some((name, Vote::decode(&vote.content, entries).ok()?))
        });
        let votes: Vec<_> = votes.collect::<Option<_>>()?;
        Some(Self::of_votes(list, parent, &votes, committee.liars()))
    }

    pub(crate) fn of_votes(
        list: &Body,
        parent: Option<&Body>,
        votes: &[Named],
        liars: usize,
    ) -> Self {
        let judged = relays::judged(list, parent);
        let (settings, sanctions) = (
            settings::rows(list, votes),
            relays::sanctions(&judged, votes),
        );
        let voter = |&(name, ref vote): &Named| {
            let imposed = |sanction| {
                let is_its = |row: &&SanctionRow| row.sanction == sanction && row.by.contains(name);
                sanctions.iter().filter(is_its).count()
            };
            let is_in = |camp: &&Camp| camp.by.contains(name);
            Voter {
                name: name.clone(),
                measures: vote.listed.iter().any(|it| it.measured == Some(true)),
                settings: settings
                    .iter()
                    .flat_map(|row| &row.votes)
                    .filter(is_in)
                    .count(),
                unmet_settings: settings
                    .iter()
                    .flat_map(SettingRow::unmet)
                    .filter(is_in)
                    .count(),
                rejects: imposed(Sanction::Reject),
                bad_exits: imposed(Sanction::BadExit),
            }
        };
        Self {
            period: list.period,
            relays: judged.len() as u32,
            voters: votes.iter().map(voter).collect(),
            flags: relays::flags(&judged, votes),
            settings: Rows::of(settings, liars),
            sanctions: Rows::of(sanctions, liars),
        }
    }

    /// Whether one that a server gave is no larger than a true one among so many seats.
    pub fn fits(&self, seats: usize) -> bool {
        let (settings, sanctions) = (&self.settings.rows, &self.sanctions.rows);
        self.voters.len() <= seats
            && self.flags.len() <= u8::BITS as usize
            && self
                .flags
                .iter()
                .all(|row| row.votes.len() == self.voters.len())
            && settings.len().max(sanctions.len()) <= Self::MAX_ROWS
            && settings.iter().all(|row| {
                row.votes
                    .iter()
                    .map(|camp| camp.by.len().max(1))
                    .sum::<usize>()
                    <= seats
            })
            && sanctions
                .iter()
                .all(|row| row.by.len() + row.against.len() <= seats)
    }

    /// These voters' names, or "all".
    pub fn names(&self, names: &[Word]) -> String {
        match names.len() {
            0 => "none".into(),
            count if count == self.voters.len() => format!("all {count}"),
            _ => Vec::from_iter(names.iter().map(Word::as_str)).join(", "),
        }
    }

    /// Who voted for which value.
    pub fn camps(&self, row: &SettingRow) -> String {
        let camp = |camp: &Camp| format!("{} by {}", camp.value, self.names(&camp.by));
        match &row.votes[..] {
            [] => "none".into(),
            camps => Vec::from_iter(camps.iter().map(camp)).join("; "),
        }
    }
}

impl<T: Row> Rows<T> {
    /// Contested rows come first. Within each kind the authorities take turns, so that a liar's
    /// many rows can't push out another's few.
    fn of(mut rows: Vec<T>, liars: usize) -> Self {
        let above = |least| rows.iter().filter(|row| row.dissenters() > least).count();
        let (total, disputed, contested) = (rows.len(), above(0), above(liars));
        rows.sort_by_key(|row| std::cmp::Reverse(row.dissenters()));
        let mut turns = HashMap::<Word, usize>::new();
        let mut placed = Vec::from_iter(rows.into_iter().enumerate().map(|(index, row)| {
            let turn = row.sponsors().map(|name| {
                let turn = turns.entry(name.clone()).or_default();
                *turn += 1;
                *turn
            });
            (
                (
                    row.dissenters() <= liars,
                    turn.min().unwrap_or(index.saturating_sub(disputed)),
                ),
                row,
            )
        }));
        placed.sort_by_key(|(place, _)| *place);
        let rows = placed
            .into_iter()
            .take(Survey::MAX_ROWS)
            .map(|(_, row)| row);
        Self {
            rows: rows.collect(),
            total,
            disputed,
            contested,
        }
    }

    /// The rows for a page or a terminal.
    pub fn shown(&self) -> &[T] {
        &self.rows[..self.rows.len().min(Survey::SHOWN_ROWS)]
    }

    /// How many rows those leave out.
    pub fn hidden(&self) -> usize {
        self.total.saturating_sub(self.shown().len())
    }
}
