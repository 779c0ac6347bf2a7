//! The rules by which votes move a value away from the parent's.
//!
//! What authorities measure moves on a majority of the merged votes, so that it keeps moving with
//! three of them down. What operators decide moves only on a majority of all seats: a lying leader
//! chooses which six votes are merged, and could otherwise overrule five operators with two liars
//! and two who disagree.

use lanternway_format::{Flags, Network};

use crate::{Opinion, sanctions};

/// More than half of the seats, however many voted: five of nine.
pub(crate) fn majority_of_seats(network: &Network) -> usize {
    network.founders().members().len() / 2 + 1
}

/// A yes or no keeps its value unless `needed` votes change it. Otherwise two liars and one honest
/// dissenter, picked by a lying leader, could empty the list.
pub(crate) fn choice(
    parent: bool,
    votes: impl Iterator<Item = Option<bool>>,
    needed: usize,
) -> bool {
    parent ^ (votes.filter(|vote| *vote == Some(!parent)).count() >= needed)
}

/// The value that `needed` votes name alike. That is more than half of them, so there is at most one.
pub(crate) fn alike<T: PartialEq>(
    votes: impl Iterator<Item = T> + Clone,
    needed: usize,
) -> Option<T> {
    let mut candidates = votes.clone();
    candidates.find(|vote| votes.clone().filter(|other| other == vote).count() >= needed)
}

impl Opinion {
    /// How many of `merged` opinions it takes to change a flag of an entry that had `parent`, or of a
    /// new one.
    pub fn needed_to_change(
        network: &Network,
        parent: Option<Flags>,
        flag: Flags,
        merged: usize,
    ) -> usize {
        needed(parent, flag, merged, majority_of_seats(network))
    }
}

/// Lifting a sanction takes `majority_of_seats` votes. Imposing one takes only a majority of those
/// merged, since a relay that is wrongly shunned for a period endangers nobody.
fn needed(parent: Option<Flags>, flag: Flags, merged: usize, majority_of_seats: usize) -> usize {
    if parent.is_some_and(|flags| sanctions(flags).contains(flag)) {
        majority_of_seats
    } else {
        merged / 2 + 1
    }
}

/// The flags of an entry that had `listed`, or of a new one.
pub(crate) fn flags(
    listed: Option<Flags>,
    opinions: &[Opinion],
    majority_of_seats: usize,
) -> Flags {
    let parent = listed.unwrap_or_default();
    let disputed = opinions.iter().fold(Flags::empty(), |all, opinion| {
        all | (opinion.set ^ parent) & opinion.known
    });
    disputed.iter().fold(parent, |mut flags, flag| {
        let needed = needed(listed, flag, opinions.len(), majority_of_seats);
        let votes = opinions.iter().map(|opinion| opinion.on(flag));
        flags.set(flag, choice(parent.contains(flag), votes, needed));
        flags
    })
}

/// A number keeps its value unless `needed` votes lie on one side of it, and then moves as far as
/// that many go. `needed` is more than half of the votes and more than the liars, so the result
/// lies in the honest range. `scratch` saves an allocation for each relay.
pub(crate) fn number_by(
    parent: u32,
    votes: impl Iterator<Item = Option<u32>>,
    needed: usize,
    scratch: &mut Vec<u32>,
) -> u32 {
    scratch.clear();
    scratch.extend(votes.map(|vote| vote.unwrap_or(parent)));
    scratch.sort_unstable();
    match scratch.len().checked_sub(needed) {
        Some(spare) => parent.clamp(scratch[spare], scratch[needed - 1]),
        None => parent,
    }
}

/// A measured number keeps its value, clamped between the lower and the upper median.
pub(crate) fn number(
    parent: u32,
    votes: impl ExactSizeIterator<Item = Option<u32>>,
    scratch: &mut Vec<u32>,
) -> u32 {
    let majority = votes.len() / 2 + 1;
    number_by(parent, votes, majority, scratch)
}
