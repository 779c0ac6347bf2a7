//! What this authority offers and carries in its votes, so that the merge's version can change.

use lanternway_format::{Body, Committee, Digest, MergeOrder, Period};
use lanternway_merge::{MergeOffer, Merges, plan_after};

#[derive(Default)]
pub(crate) struct MergeVersions {
    pub merges: Merges,
    /// The one that the operator installed last.
    pub order: Option<MergeOrder>,
}

impl MergeVersions {
    /// For this authority's vote on `parent`.
    pub fn offer(
        &self,
        network: Digest,
        committee: &Committee,
        period: Period,
        parent: Option<&Body>,
    ) -> MergeOffer {
        // Peers refuse a vote with a bad order, and a hand-over can void one of its approvals, so
        // it is checked anew for each vote. We carry none that we can't run: if nobody could, it
        // would stop every round that it got into.
        let plan = plan_after(parent);
        let is_good = |order: &MergeOrder| {
            order.covers(period)
                && plan.allows(order, committee).is_ok()
                && plan.check_return(order.version).is_ok()
                && self.merges.can_run(order.version)
                && order.check(committee, network).is_ok()
        };
        let order = (self.order.as_ref()).map(|it| it.as_approved_by(committee, network));
        MergeOffer {
            versions: self.merges.versions(),
            order: order.filter(is_good),
        }
    }
}
