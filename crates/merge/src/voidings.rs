//! Which void periods a vote names, so that the list records the height at which the chain went on.
//!
//! The void periods come by votes. Authorities get a new network file one by one, and auditors much later, and all
//! must merge alike.

use std::collections::BTreeSet;
use std::time::Duration;

use lanternway_format::{Body, Network, VoidPeriods, Voidings, revision};

use crate::{CERTIFICATE_DOCUMENTS, Version};

/// Operators wait for periods that were signed no further ahead, so a voiding of such is for another cause.
const NEAR_PERIODS: u64 = 3;

/// What an honest vote on this parent names: the file's latest void periods, while a batch from any can be merged.
pub fn void_to_name(network: &Network, parent: Option<&Body>) -> BTreeSet<VoidPeriods> {
    let matters = |void| parent.is_some_and(|it| matters(void, it));
    match may_name_void(parent) && latest(network).any(matters) {
        true => latest(network).copied().collect(),
        false => BTreeSet::new(),
    }
}

fn latest(network: &Network) -> impl Iterator<Item = &VoidPeriods> {
    network.file().void.iter().rev().take(Voidings::MAX_RUNS)
}

fn matters(void: &VoidPeriods, parent: &Body) -> bool {
    parent.period.0 <= void.last_batch().0.saturating_add(CERTIFICATE_DOCUMENTS)
}

/// Adds the runs that `body` names to those that its parent remembers.
pub(crate) fn remember(old: &Body, body: &mut Body) {
    let mut runs = old.past_voidings();
    for void in body.voidings.0.keys() {
        if runs.len() < revision::MAX_LEADING_VOIDINGS {
            runs.insert(*void);
        }
    }
    body.add_past_voidings(&runs);
}

/// The [lead](revision::lead) that an authority tells while this is its newest list.
///
/// If it went by its file, the lead would differ among authorities until all had restarted, and fall when a voiding was
/// undone. So the file counts only for runs that no list is going to name, and for those that may have been signed ahead
/// of time. Uploads of that time would outrank all that were signed until the next list.
pub fn revision_lead(network: &Network, newest: Option<&Body>) -> Duration {
    let Some(list) = newest.filter(|it| Version::of(it) >= Version::V8) else {
        return revision::lead(network);
    };
    let is_near = |void: &VoidPeriods| void.last.0 <= list.period.0.saturating_add(NEAR_PERIODS);
    let is_due = |void: &VoidPeriods| {
        is_near(void) && matters(void, list) && latest(network).any(|it| it == void)
    };
    let mut runs = list.past_voidings();
    runs.extend(network.file().void.iter().filter(|it| !is_due(it)));
    revision::lead_of(runs.len())
}

/// Whether a vote on this parent may name any. Release 0.3 couldn't read it.
pub fn may_name_void(parent: Option<&Body>) -> bool {
    parent.is_some_and(|it| it.merge_version >= Version::V4 as u32)
}
