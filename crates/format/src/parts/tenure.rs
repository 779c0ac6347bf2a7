//! Since when a relay has held its address. A map has no ids, so that is how its client tells a guard which it has
//! never contacted from a stranger who came later. `docs/formats/parts.md` specifies the word.

use std::net::SocketAddr;

use crate::{Body, Entries, Entry, Extension, LeanEntry, Listed, Period, entry::addresses};

const WORD: &str = "since=";
const LAST_MAP: &str = "last-map ";

/// For how many periods a list goes on showing that a relay has come to its address. No client keeps a guard for
/// longer without seeing it. That is six months of hours.
pub const TENURE_PERIODS: u64 = 4320;

/// The period on an entry's word `since=`, if it has one.
pub fn stated_since(entry: &impl Listed) -> Option<Period> {
    since(entry.extension())
}

fn since(extension: &Extension) -> Option<Period> {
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

impl Entries<'_> {
    /// The first addresses of the relays that [haven't held them](LeanEntry::has_held_since) since this period.
    pub fn taken_after(self, period: Period) -> Vec<SocketAddr> {
        let later = self
            .relays()
            .filter(|it| since(it.extension) > Some(period));
        Vec::from_iter(later.filter_map(|it| addresses(it.ipv4, it.ipv6).next()))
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
}
