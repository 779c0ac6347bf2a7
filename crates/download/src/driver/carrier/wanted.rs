//! The bytes that a link is to bring.

use std::ops::Range;

/// Ranges that don't overlap, in the order in which they are wanted.
#[derive(Clone, Debug, Default)]
pub(super) struct Wanted(Vec<Range<u64>>);

impl Wanted {
    pub fn add(&mut self, range: Range<u64>) {
        self.remove(&range);
        match self.0.last_mut() {
            _ if range.is_empty() => {}
            Some(last) if last.end == range.start => last.end = range.end,
            _ => self.0.push(range),
        }
    }

    pub fn remove(&mut self, gone: &Range<u64>) {
        if gone.is_empty() {
            return;
        }
        let sides = |it: &Range<u64>| {
            [
                it.start..it.end.min(gone.start),
                it.start.max(gone.end)..it.end,
            ]
        };
        self.0 = Vec::from_iter(self.0.iter().flat_map(sides).filter(|it| !it.is_empty()));
    }

    /// Removes the start of the first range, up to this length.
    pub fn take(&mut self, most_bytes: u64) -> Option<Range<u64>> {
        let first = self.0.first().filter(|_| most_bytes > 0)?;
        let taken = first.start..first.end.min(first.start.saturating_add(most_bytes));
        self.remove(&taken);
        Some(taken)
    }

    /// Removes the end of the last range, up to this length.
    pub fn take_last(&mut self, most_bytes: u64) -> Option<Range<u64>> {
        let last = self.0.last().filter(|_| most_bytes > 0)?;
        let taken = last.start.max(last.end.saturating_sub(most_bytes))..last.end;
        self.remove(&taken);
        Some(taken)
    }

    pub fn bytes(&self) -> u64 {
        self.0.iter().map(|it| it.end - it.start).sum()
    }

    /// The lowest wanted byte of `range`.
    pub fn first_in(&self, range: &Range<u64>) -> Option<u64> {
        let shared = |it: &Range<u64>| it.start.max(range.start)..it.end.min(range.end);
        let shared = self.0.iter().map(shared).filter(|it| !it.is_empty());
        shared.map(|it| it.start).min()
    }
}
