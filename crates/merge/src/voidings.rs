//! Records the height at which the chain went on after a voiding.
//!
//! The void periods come by votes. Authorities get a new network file one by one, and auditors much later, and all
//! must merge alike.

use std::collections::BTreeSet;

use lanternway_format::{Body, Network, VoidPeriods, Voidings};

use crate::{Ballot, CERTIFICATE_DOCUMENTS, Version};

/// What an honest vote on this parent names: the file's latest void periods, while a batch from any can be merged.
pub fn void_to_name(network: &Network, parent: Option<&Body>) -> BTreeSet<VoidPeriods> {
    let latest = network.file().void.iter().rev().take(Voidings::MAX_RUNS);
    let matters = |void: &VoidPeriods| {
        let end = void.last_batch().0.saturating_add(CERTIFICATE_DOCUMENTS);
        parent.is_some_and(|it| it.period.0 <= end)
    };
    match may_name_void(parent) && latest.clone().any(matters) {
        true => latest.copied().collect(),
        false => BTreeSet::new(),
    }
}

/// Whether a vote on this parent may name any. Release 0.3 couldn't read it.
pub fn may_name_void(parent: Option<&Body>) -> bool {
    parent.is_some_and(|it| it.merge_version >= Version::V4 as u32)
}

/// The runs that a majority names. Each keeps the height at which it first had one.
pub(crate) fn merge(old: &Body, ballots: &[Ballot<'_>]) -> Voidings {
    let named = || ballots.iter().flat_map(|ballot| &ballot.vote.settings.void);
    let has_majority =
        |void: &&VoidPeriods| named().filter(|it| it == void).count() > ballots.len() / 2;
    let agreed = BTreeSet::from_iter(named().filter(has_majority));
    let dated = agreed.into_iter().take(Voidings::MAX_RUNS).map(|void| {
        let since = old.voidings.0.get(void);
        (*void, since.copied().unwrap_or(old.height.next()))
    });
    Voidings(dated.collect())
}
