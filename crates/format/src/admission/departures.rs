//! What the annex remembers of the entries that the list has dropped.
//!
//! A list lacks a descriptor that was never listed just as it lacks one that was listed, replaced and dropped.
//! Only the first may be admitted. So the annex names the last revision of each dropped entry, and says how far back
//! that memory reaches. All of it is in the annex's room to grow, which readers of earlier releases carry.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    Body, Descriptor, Fingerprint, Height, Network, Period, Timestamp, VoidPeriods, descriptor,
    limits::MAX_LINE_BYTES, revision,
};

const LEFT: &str = "left ";
const SINCE: &str = "left-since ";

/// No entry is dropped within this many periods of its last upload, even if a document is signed a little early.
const LEAST_STAY_PERIODS: u64 = 12;

/// The entries that one document dropped, or several in a row. It is one line of the annex.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Left {
    /// The period of the last of those documents.
    pub period: Period,
    /// Each one's id and last revision.
    pub entries: Vec<(Fingerprint, u32)>,
}

impl Left {
    /// The most that one of its entries takes in the annex, were it alone on its line.
    pub const MAX_ENTRY_BYTES: usize = Self::MAX_START_BYTES + Self::MAX_WORD_BYTES + 1;
    /// The most entries that a line has.
    pub const MAX_ENTRIES: usize = (MAX_LINE_BYTES - Self::MAX_START_BYTES) / Self::MAX_WORD_BYTES;

    const MAX_START_BYTES: usize = LEFT.len() + 20;
    const MAX_WORD_BYTES: usize = 1 + 22 + 1 + 10;

    /// A later merge version may add fields to a word.
    fn parse(line: &str) -> Option<Self> {
        let entry = |word: &str| {
            let mut fields = word.split(',');
            Some((fields.next()?.parse().ok()?, fields.next()?.parse().ok()?))
        };
        let mut words = line.strip_prefix(LEFT)?.split(' ');
        Some(Self {
            period: Period(words.next()?.parse().ok()?),
            entries: words.filter_map(entry).collect(),
        })
    }

    fn line(&self) -> String {
        let words = (self.entries.iter()).map(|(id, revision)| format!(" {id},{revision}"));
        format!("{LEFT}{}{}", self.period, String::from_iter(words))
    }
}

impl Body {
    /// Its `left` lines, oldest first.
    pub fn left(&self) -> impl Iterator<Item = Left> {
        (self.unknown_annex_lines.iter()).filter_map(|line| Left::parse(line))
    }

    /// The period after which those name every entry that was dropped. Merge versions before 7 record none.
    pub fn left_since(&self) -> Option<Period> {
        let mut lines = self.unknown_annex_lines.iter();
        lines.find_map(|line| line.strip_prefix(SINCE)?.parse().ok().map(Period))
    }

    /// Records both in an annex that has neither. Keywords stay in byte order.
    pub fn add_left(&mut self, since: Period, left: &[Left]) {
        let at = (self.unknown_annex_lines).partition_point(|line| line.as_str() < LEFT);
        let lines = (left.iter().map(Left::line)).chain([format!("{SINCE}{since}")]);
        self.unknown_annex_lines.splice(at..at, lines);
    }
}

/// A document's memory of who left, ready for looking up.
#[derive(Clone, Debug, Default)]
pub struct Departures {
    since: Period,
    revisions: BTreeMap<Fingerprint, u32>,
    /// Revisions keep the lead of these, though a network file loses one that is undone.
    voidings: BTreeSet<VoidPeriods>,
}

/// What places a descriptor among its key's others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Edition {
    /// Its key's id.
    pub relay: Fingerprint,
    /// Its revision.
    pub revision: u32,
    /// When it was signed. A counter has only its date to tell.
    pub signed: Timestamp,
}

/// Why a document leaves no place for a descriptor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bar {
    /// Its key is listed with this revision, which is no lower.
    Listed(u32),
    /// Its key was dropped with this revision, which is no lower.
    Left(u32),
    /// It was signed so long ago that a later one may have come and gone, and been forgotten.
    Floor,
}

impl Departures {
    /// Those of this document. One that records none has forgotten all up to itself.
    pub fn of(body: &Body) -> Self {
        let mut revisions = BTreeMap::new();
        for (id, revision) in body.left().flat_map(|line| line.entries) {
            let known = revisions.entry(id).or_default();
            *known = revision.max(*known);
        }
        let since = body.left_since().unwrap_or(body.period);
        Self {
            since,
            revisions,
            voidings: body.past_voidings(),
        }
    }

    /// What places this descriptor.
    pub fn edition(&self, network: &Network, descriptor: &Descriptor) -> Edition {
        let unnamed = (network.file().void.iter()).filter(|it| !self.voidings.contains(it));
        let lead = revision::lead_of(self.voidings.len() + unnamed.count());
        Edition {
            relay: descriptor.profile.identity.id(),
            revision: descriptor.profile.revision,
            signed: descriptor::signed_at(lead, descriptor).unwrap_or(descriptor.published),
        }
    }

    /// The highest revision that a key is known to have been dropped with.
    pub fn revision(&self, id: Fingerprint) -> Option<u32> {
        self.revisions.get(&id).copied()
    }

    /// Whether an entry that came after the document of this period and height may have been dropped and forgotten
    /// by `body`, whose departures these are.
    pub fn may_miss_stay(&self, body: &Body, period: Period, height: Height) -> bool {
        let forgotten_periods = self.since.0.saturating_sub(period.0);
        forgotten_periods.min(body.height.since(height)) > LEAST_STAY_PERIODS
    }

    /// The time from which each descriptor is either unlisted so far or still known, if all drops after this period are.
    ///
    /// It follows from when entries were dropped and not from their revisions, which any key could set to the highest.
    pub fn floor_of(network: &Network, since: Period) -> Timestamp {
        match since.0.saturating_sub(LEAST_STAY_PERIODS) {
            0 => Timestamp(0),
            period => network.schedule().valid_after(Period(period)),
        }
    }

    /// What keeps a descriptor out of the list after `body`, whose departures these are: its key's entry, or else its
    /// `left` line, and the floor. A retirement is never kept out by these, so the caller asks only about others.
    pub fn bar(&self, network: &Network, body: &Body, edition: Edition) -> Option<Bar> {
        let entry = body.find(edition.relay);
        let known = (entry.map(|it| it.profile.revision)).or_else(|| self.revision(edition.relay));
        if let Some(known) = known.filter(|known| *known >= edition.revision) {
            return Some(entry.map_or(Bar::Left(known), |_| Bar::Listed(known)));
        }
        // Two times compare whatever is forgotten. But a counter begins again once its key is.
        let is_later = known.and_then(revision::time_of).is_some();
        // Nothing of a key is forgotten while it is listed.
        let age = entry.map_or(0, |it| body.height.since(it.listed_since));
        let since = self.since.min(Period(body.period.0.saturating_sub(age)));
        (!is_later && edition.signed < Self::floor_of(network, since)).then_some(Bar::Floor)
    }
}
