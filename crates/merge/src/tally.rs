//! The two rules by which votes move a value away from the parent's.

use lanternway_format::Flags;

use crate::Opinion;

/// A yes or no keeps its value unless a majority votes to change it. Otherwise two liars and one
/// honest dissenter, picked by a lying leader, could empty the list.
pub(crate) fn choice(parent: bool, votes: impl ExactSizeIterator<Item = Option<bool>>) -> bool {
    let voters = votes.len();
    parent ^ (votes.filter(|vote| *vote == Some(!parent)).count() > voters / 2)
}

pub(crate) fn flags(parent: Flags, opinions: &[Opinion]) -> Flags {
    let disputed = opinions.iter().fold(Flags::empty(), |all, opinion| {
        all | (opinion.set ^ parent) & opinion.known
    });
    disputed.iter().fold(parent, |mut flags, flag| {
        flags.set(
            flag,
            choice(
                parent.contains(flag),
                opinions.iter().map(|opinion| opinion.on(flag)),
            ),
        );
        flags
    })
}

/// A number keeps its value, clamped between the lower and upper median. Both lie in the honest
/// range. `scratch` saves an allocation for each relay.
pub(crate) fn number(
    parent: u32,
    votes: impl Iterator<Item = Option<u32>>,
    scratch: &mut Vec<u32>,
) -> u32 {
    scratch.clear();
    scratch.extend(votes.map(|vote| vote.unwrap_or(parent)));
    scratch.sort_unstable();
    match scratch.len() {
        0 => parent,
        count => parent.clamp(scratch[(count - 1) / 2], scratch[count / 2]),
    }
}
