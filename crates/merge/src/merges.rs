//! Choosing the version of the merge's rules, so that authorities can upgrade one at a time.
//!
//! The choice follows from the parent and the agreed votes alone, and is the same in every version.

use std::{cmp::Ordering, collections::BTreeMap};

use lanternway_format::{
    Body, Committee, MergePlan, Network, Period, SignedDescriptor, UnverifiedDocument,
};

use crate::{
    Ballot, MERGE_VERSION, Version,
    body::{committed, draft},
};

/// One version of the rules: the body that these votes and uploads make of the parent.
pub type MergeFunction =
    fn(&Network, Period, Option<&UnverifiedDocument>, &[Ballot<'_>], &[&SignedDescriptor]) -> Body;

/// The versions of the merge that an authority can run. The default is those of this release.
#[derive(Clone, Debug)]
pub struct Merges(BTreeMap<u32, Rules>);

#[derive(Clone, Copy, Debug)]
enum Rules {
    Own(Version),
    Added(MergeFunction),
}

impl Default for Merges {
    fn default() -> Self {
        let own = |version| (version as u32, Rules::Own(version));
        Self(Version::ALL.map(own).into())
    }
}

impl Merges {
    /// These and one more.
    #[must_use]
    pub fn with(mut self, version: u32, rules: MergeFunction) -> Self {
        self.0.insert(version, Rules::Added(rules));
        self
    }

    /// The versions, ascending.
    pub fn versions(&self) -> Vec<u32> {
        self.0.keys().copied().collect()
    }

    /// Whether it has this version.
    pub fn can_run(&self, version: u32) -> bool {
        self.0.contains_key(&version)
    }

    /// Merges by the version that the parent and the votes call for. The caller has checked the
    /// approvals of each order in the votes, and that it covers the period.
    pub fn merge(
        &self,
        network: &Network,
        period: Period,
        parent: Option<&UnverifiedDocument>,
        ballots: &[Ballot<'_>],
        uploads: &[&SignedDescriptor],
    ) -> Result<Body, UnknownVersion> {
        let old = parent.map(|parent| &**parent.unverified_body());
        let used = old.map_or_else(|| first_version(network, ballots), version_of);
        let mut plan = old.map_or(unchanged(used), |_| plan_after(old));
        let committee = fullest_committee(network, old);
        let orders = ballots
            .iter()
            .filter_map(|ballot| ballot.vote.settings.merge.order.as_ref());
        let order = orders
            .filter(|order| plan.allows(order, &committee).is_ok())
            .max_by_key(|order| order.rank());
        if let Some(order) = order {
            plan.before = match order.version.cmp(&plan.next) {
                Ordering::Greater => Some(used),
                Ordering::Equal => plan.before,
                Ordering::Less => None,
            };
            (plan.next, plan.ordered_from) = (order.version, order.from);
        }
        // Only a version above all earlier ones is taken up unasked. Otherwise the authorities would
        // return at once to a faulty one that they had been ordered to leave.
        let higher =
            offered_by_all(&committee, ballots).filter(|all| *all > plan.highest.max(plan.next));
        // Releases of earlier versions wait for vacant seats, and their audits would call a list false that plans
        // a move past one. So that move is made at once, which every member can do.
        let is_sudden = plan.next < Version::V7 as u32 && ballots.len() < committee.members().len();
        if let Some(higher) = higher.filter(|_| is_sudden) {
            (plan.next, plan.before) = (higher, Some(plan.next));
        }
        let version = plan.next;
        let rules = self.0.get(&version).ok_or(UnknownVersion(version))?;
        plan.highest = plan.highest.max(version);
        if let Some(higher) = higher.filter(|_| !is_sudden) {
            (plan.next, plan.highest, plan.before) = (higher, higher, Some(version));
        }
        // A network that skipped versions still needs a way back, and all who can run version 7 can run 6.
        if version >= Version::V7 as u32
            && (plan.before).is_some_and(|before| plan.check_return(before).is_err())
        {
            plan.before = Some(Version::V6 as u32);
        }
        let body = match *rules {
            Rules::Own(version) => {
                let uploads = uploads.iter().copied();
                draft(version, network, period, parent, ballots, uploads)
            }
            Rules::Added(merge) => merge(network, period, parent, ballots, uploads),
        };
        Ok(committed(Body {
            merge_version: version,
            merge_plan: Some(plan).filter(|plan| *plan != unchanged(version)),
            ..body
        }))
    }
}

/// The votes call for a version that this program doesn't have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the round uses merge version {0}, which this release can't run")]
pub struct UnknownVersion(pub u32);

/// What holds for the round after this document, or for the first of a network that this release founds.
pub fn plan_after(document: Option<&Body>) -> MergePlan {
    let version = document.map_or(MERGE_VERSION, version_of);
    match document.and_then(|body| Some((body.merge_version, body.merge_plan?))) {
        Some((used, plan)) if used == version => plan,
        // The plan of an earlier version is void, but its orders must stay carried out.
        Some((_, MergePlan { ordered_from, .. })) => MergePlan {
            ordered_from,
            ..unchanged(version)
        },
        None => unchanged(version),
    }
}

/// The version that made a document, or the oldest that this release has if that is later.
fn version_of(document: &Body) -> u32 {
    document.merge_version.max(Version::OLDEST as u32)
}

/// A network starts with the newest version that a quorum offers. So the first document of an earlier
/// release merges as it did then.
fn first_version(network: &Network, ballots: &[Ballot<'_>]) -> u32 {
    let oldest = Version::OLDEST as u32;
    (oldest..=MERGE_VERSION)
        .rfind(|version| offers(ballots, *version) >= network.founders().quorum())
        .unwrap_or(oldest)
}

fn offers(ballots: &[Ballot<'_>], version: u32) -> usize {
    let has_it = |each: &&Ballot<'_>| each.vote.settings.merge.versions.contains(&version);
    ballots.iter().filter(has_it).count()
}

fn unchanged(version: u32) -> MergePlan {
    MergePlan {
        next: version,
        highest: version,
        ordered_from: Period(0),
        before: None,
    }
}

/// Who may hold a seat in the round after this document. The hand-over that it names may or may not have started,
/// so that seat counts as held.
fn fullest_committee(network: &Network, parent: Option<&Body>) -> Committee {
    let named = (parent.iter().flat_map(|it| &it.next_handover)).map(|it| &it.handover);
    let recorded = parent.iter().flat_map(|it| &it.handovers);
    (network.founders()).after_unchecked(recorded.chain(named.filter(|it| !it.member.is_vacant())))
}

/// The highest version that every member offers. Eight of nine would not do: two false offers and
/// one failure would leave five who can merge.
fn offered_by_all(committee: &Committee, ballots: &[Ballot<'_>]) -> Option<u32> {
    let first = ballots.first()?.vote.settings.merge.versions.iter();
    (first.copied())
        .filter(|version| {
            offers(ballots, *version) >= MergePlan::offers_needed(*version, committee)
        })
        .max()
}
