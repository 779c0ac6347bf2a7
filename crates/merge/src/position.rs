//! Shares relays' weights between the hops of a path, so that the scarcest hop gets the most.

use lanternway_format::{Entry, PositionWeights, Role};

/// The shares that even out the usable weight of guards, middles and exits as far as flags allow.
pub fn position_weights(entries: &[Entry]) -> PositionWeights {
    let (mut guards, mut exits, mut both, mut middles) = (0_u64, 0, 0, 0);
    for entry in entries
        .iter()
        .filter(|entry| entry.profile.role == Role::Relay && entry.is_usable())
    {
        *match PositionWeights::ends(entry.flags) {
            (true, true) => &mut both,
            (true, false) => &mut guards,
            (false, true) => &mut exits,
            (false, false) => &mut middles,
        } += u64::from(entry.weight);
    }
    let total = guards + exits + both + middles;
    let level = (total / 3).min((guards + exits + both) / 2);
    // An end that can't reach the level takes all it can; the other two hops split the rest.
    let (as_guard, as_exit) = if exits + both < level {
        (guards.min((guards + middles) / 2), exits + both)
    } else if guards + both < level {
        (guards + both, exits.min((exits + middles) / 2))
    } else {
        (level, level)
    };
    let share = |part: u64, whole: u64, of_nothing: u16| {
        (part.min(whole) * u64::from(PositionWeights::SCALE))
            .checked_div(whole)
            .map_or(of_nothing, |share| share as u16)
    };
    let third = PositionWeights::SCALE / 3;
    PositionWeights {
        guard_as_guard: share(as_guard, guards, 2 * third),
        exit_as_exit: share(as_exit, exits, 2 * third),
        both_as_guard: share(as_guard.saturating_sub(guards), both, third),
        both_as_exit: share(as_exit.saturating_sub(exits), both, third),
    }
}
