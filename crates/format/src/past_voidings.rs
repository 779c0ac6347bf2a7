//! What the annex remembers of voidings, from which the lead of revisions follows.

use std::collections::BTreeSet;

use crate::{Body, Period, VoidPeriods};

const VOIDING: &str = "voiding ";

impl Body {
    /// The runs that it or any earlier document has named, also those whose voiding was undone. Merge versions before
    /// 8 record none.
    pub fn past_voidings(&self) -> BTreeSet<VoidPeriods> {
        let parse = |line: &String| {
            let mut periods = line.strip_prefix(VOIDING)?.split(' ');
            let mut next = || periods.next()?.parse().ok().map(Period);
            let (first, last) = (next()?, next()?);
            Some(VoidPeriods { first, last })
        };
        self.unknown_annex_lines.iter().filter_map(parse).collect()
    }

    /// Records those in an annex that has none. Keywords stay in byte order.
    pub fn add_past_voidings(&mut self, runs: &BTreeSet<VoidPeriods>) {
        let at = (self.unknown_annex_lines).partition_point(|line| line.as_str() < VOIDING);
        let lines = (runs.iter()).map(|it| format!("{VOIDING}{} {}", it.first, it.last));
        self.unknown_annex_lines.splice(at..at, lines);
    }
}
