//! What an archive says of itself.

use std::collections::BTreeSet;
use std::fmt;

use lanternway_format::Period;
use lanternway_net::system_time;
use serde::Serialize;

use crate::{follow::Shared, locked};

/// What `/v1/archive` gives. `docs/archive.md` describes the fields.
#[derive(Serialize)]
pub struct Summary {
    oldest: Option<Period>,
    newest: Option<Period>,
    lists: usize,
    with_votes: usize,
    missing: Vec<(Period, Period)>,
    off_chain: Vec<Period>,
    splits: BTreeSet<Period>,
    pub problems: Vec<String>,
}

impl Summary {
    pub fn of(shared: &Shared) -> Self {
        let (catalog, schedule) = (shared.store.catalog(), shared.store.network().schedule());
        let chain = catalog.chain();
        let (newest, splits) = (chain.last().map(|it| it.period), catalog.splits());

        let mut problems = Vec::from_iter(
            locked(&shared.failing)
                .iter()
                .map(|work| format!("it can't {work}; its log has the cause")),
        );
        if newest.is_none_or(|period| schedule.usable_until(period) < system_time()) {
            problems.push("it has no current list".into());
        }
        if shared.store.unreadable().is_some() {
            problems.push("it can't read some of its files, which its log names; mend the disk, or restore or remove them".into());
        }
        if shared.store.stalls.is_hung() {
            problems.push("its disk doesn't answer, so it can neither store nor give lists".into());
        }
        if shared.store.was_removed() {
            problems.push("its folder or archive.toml was removed while it ran; copy a backup into the folder, and restart it".into());
        }
        if let Some(period) = splits.last() {
            problems.push(format!("two lists were signed for period {period}"));
        }
        if let Some(list) = catalog.forsaken().last() {
            let period = list.period;
            problems.push(format!(
                "the list of period {period} was final, and the newest doesn't build on it"
            ));
        }
        let progress = shared.progress();
        if let Some(period) = progress.ahead_of_clock() {
            problems.push(format!(
                "a list was signed for period {period}, which is ahead of this machine's clock"
            ));
        }
        if let Some(want) = progress.overdue().next() {
            problems.push(format!("it still lacks {want}, which a server may have"));
        }
        drop(progress);

        let off_chain = catalog.beside_chain();
        Self {
            oldest: chain.first().map(|it| it.period),
            newest,
            lists: catalog.lists().len(),
            with_votes: catalog.lists().filter(|it| catalog.has_votes(*it)).count(),
            missing: catalog.holes().map(|it| (it.first, it.last)).collect(),
            off_chain: off_chain.map(|it| it.period).collect(),
            splits,
            problems,
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Some(oldest), Some(newest)) = (self.oldest, self.newest) else {
            return f.write_str("It has no list yet.");
        };
        write!(
            f,
            "It has {} lists from period {oldest} to {newest}, and the votes of {}.",
            self.lists, self.with_votes
        )
    }
}
