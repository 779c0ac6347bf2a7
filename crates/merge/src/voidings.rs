//! Which void periods a vote names, so that the list records the height at which the chain went on.
//!
//! The void periods come by votes. Authorities get a new network file one by one, and auditors much later, and all
//! must merge alike.

use std::collections::BTreeSet;

use lanternway_format::{Body, Network, VoidPeriods, Voidings};

use crate::{CERTIFICATE_DOCUMENTS, Version};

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
