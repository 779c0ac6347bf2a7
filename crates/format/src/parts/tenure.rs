//! Since when a relay has held its address. A map has no ids, so that is how its client tells a guard which it has
//! never contacted from a stranger who came later. `docs/formats/parts.md` specifies the word.

use std::net::SocketAddr;

use crate::{
    Body, Entry, Extension, Fingerprint, LeanEntry, Listed, Period, limits::MAX_LINE_BYTES,
};

const WORD: &str = "since=";
const LAST_MAP: &str = "last-map ";
const VACATED: &str = "vacated ";

/// For how many periods a list goes on showing that a relay has come to its address. No client keeps a guard for
/// longer without seeing it. That is six months of hours.
pub const TENURE_PERIODS: u64 = 4320;

/// The period on an entry's word `since=`, if it has one.
pub fn stated_since(entry: &impl Listed) -> Option<Period> {
    since(entry.extension())
}

pub(crate) fn since(extension: &Extension) -> Option<Period> {
    let mut words = extension.words_and_lines().0.split(' ');
    words.find_map(|word| word.strip_prefix(WORD)?.parse().ok().map(Period))
}

impl Entry {
    /// Gives it that word, in place of all further ones but its capabilities.
    pub fn state_since(&mut self, period: Period) {
        self.extension = format!(" {WORD}{period}").parse().expect("a word");
    }
}

impl LeanEntry {
    /// Whether it has held its address since this period or before, as far as its list says.
    pub fn has_held_since(&self, period: Period) -> bool {
        stated_since(self) <= Some(period)
    }
}

/// An address that a relay has left, and at which no relay has been in use since.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Vacated {
    /// The relay's id.
    pub relay: Fingerprint,
    /// Its first address.
    pub address: SocketAddr,
    /// The period on its last word `since=`, or 0.
    pub since: Period,
}

impl Vacated {
    /// The most that a line of the annex has. An IPv6 address with its port takes up to 47 bytes.
    pub const MAX_PER_LINE: usize = (MAX_LINE_BYTES - VACATED.len()) / (1 + 22 + 1 + 47 + 1 + 20);

    fn parse(word: &str) -> Option<Self> {
        let mut fields = word.split(',');
        Some(Self {
            relay: fields.next()?.parse().ok()?,
            address: fields.next()?.parse().ok()?,
            since: Period(fields.next()?.parse().ok()?),
        })
    }
}

impl Body {
    /// The last period in which clients drew guards from a map: its own, or else the one in its annex.
    pub fn last_map(&self) -> Option<Period> {
        let read = |line: &String| line.strip_prefix(LAST_MAP)?.parse().ok().map(Period);
        (self.proves_keys().then_some(self.period))
            .or_else(|| self.unknown_annex_lines.iter().find_map(read))
    }

    /// Records that in the annex, whose keywords stay in byte order.
    pub fn set_last_map(&mut self, period: Period) {
        let at = (self.unknown_annex_lines).partition_point(|line| line.as_str() < LAST_MAP);
        (self.unknown_annex_lines).insert(at, format!("{LAST_MAP}{period}"));
    }

    /// Its annex's lines `vacated`, oldest first.
    pub fn vacated(&self) -> impl Iterator<Item = Vec<Vacated>> {
        let lines = (self.unknown_annex_lines.iter()).filter_map(|it| it.strip_prefix(VACATED));
        lines.map(|line| line.split(' ').filter_map(Vacated::parse).collect())
    }

    /// Records those in an annex that has none.
    pub fn add_vacated(&mut self, lines: &[Vec<Vacated>]) {
        let word = |it: &Vacated| format!("{},{},{}", it.relay, it.address, it.since);
        let line =
            |it: &Vec<_>| VACATED.to_owned() + &Vec::from_iter(it.iter().map(word)).join(" ");
        let at = (self.unknown_annex_lines).partition_point(|line| line.as_str() < VACATED);
        (self.unknown_annex_lines).splice(at..at, lines.iter().map(line));
    }
}
