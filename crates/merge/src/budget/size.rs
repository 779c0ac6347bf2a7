//! How near a list is to the limits of those who read it.

use lanternway_format::{
    Entry, Hit, Profile,
    limits::{self, MAX_ANNEX_BYTES, MAX_DOCUMENT_BYTES, MAX_ENTRIES},
};

/// Some entries, at the most that votes can make of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Size {
    entries: usize,
    document_bytes: usize,
    annex_bytes: usize,
}

impl Size {
    /// What every reader takes, less room for the other lines and the retired keys.
    pub const READABLE: Self = Self {
        entries: MAX_ENTRIES,
        document_bytes: MAX_DOCUMENT_BYTES / 8 * 7,
        annex_bytes: MAX_ANNEX_BYTES / 8 * 7,
    };

    /// Where each authority stops. A certificate needs only four of seven honest acceptances, so
    /// together they can admit 7/4 of this, which is still [`Self::READABLE`].
    pub const ADMITTED: Self = Self {
        entries: MAX_ENTRIES / 2,
        document_bytes: MAX_DOCUMENT_BYTES / 2,
        annex_bytes: MAX_ANNEX_BYTES / 2,
    };

    /// What ranges have shares of. The last sixteenth is for those that have no entry yet.
    pub const SHARED: Self = Self {
        entries: Self::ADMITTED.entries / 16 * 15,
        document_bytes: Self::ADMITTED.document_bytes / 16 * 15,
        annex_bytes: Self::ADMITTED.annex_bytes / 16 * 15,
    };

    pub fn of(entries: &[Entry]) -> Self {
        let add = |size: Self, entry: &Entry| {
            size.plus(Self::growth(None, &entry.profile))
                .plus(Self::of_hits(entry.hits().count()))
        };
        entries.iter().fold(Self::default(), add)
    }

    /// What entries of this size leave of the annex's bytes that they may take.
    pub fn spare_annex_bytes(self) -> usize {
        Self::READABLE.annex_bytes.saturating_sub(self.annex_bytes)
    }

    /// What so many of an entry's [`Hit`]s add.
    pub fn of_hits(count: usize) -> Self {
        Self {
            annex_bytes: count * Hit::MAX_BYTES,
            ..Self::default()
        }
    }

    /// What a profile adds, in place of `old`. Nothing is freed until a document shows it.
    pub fn growth(old: Option<&Profile>, new: &Profile) -> Self {
        let (before, after) = (
            old.map_or((0, 0), limits::entry_bytes),
            limits::entry_bytes(new),
        );
        Self {
            entries: old.is_none().into(),
            document_bytes: after.0.saturating_sub(before.0),
            annex_bytes: after.1.saturating_sub(before.1),
        }
    }

    pub fn plus(self, more: Self) -> Self {
        Self {
            entries: self.entries + more.entries,
            document_bytes: self.document_bytes + more.document_bytes,
            annex_bytes: self.annex_bytes + more.annex_bytes,
        }
    }

    /// The room that is left below a limit, with each of its measures put through `share`.
    pub fn room(self, limit: Self, share: impl Fn(usize) -> usize) -> Self {
        let left = |now: usize, limit: usize| share(limit.saturating_sub(now));
        Self {
            entries: left(self.entries, limit.entries),
            document_bytes: left(self.document_bytes, limit.document_bytes),
            annex_bytes: left(self.annex_bytes, limit.annex_bytes),
        }
    }

    /// Whether it can grow by this much. What doesn't grow always fits.
    pub fn has_room(self, growth: Self, limit: Self) -> bool {
        let fits = |now: usize, more: usize, limit: usize| more == 0 || now + more <= limit;
        fits(self.entries, growth.entries, limit.entries)
            && fits(
                self.document_bytes,
                growth.document_bytes,
                limit.document_bytes,
            )
            && fits(self.annex_bytes, growth.annex_bytes, limit.annex_bytes)
    }
}
