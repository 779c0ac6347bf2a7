//! Shares relays' weights between the hops of a path, so that the scarcest hop gets the most.

use lanternway_format::{Entry, Flags, PositionWeights, Role};

/// The usable weight of each kind of relay.
#[derive(Clone, Copy, Default)]
struct Kinds {
    guards: u64,
    exits: u64,
    both: u64,
    middles: u64,
}

impl Kinds {
    fn of(relays: impl IntoIterator<Item = (Flags, u32)>) -> Self {
        let mut kinds = Self::default();
        for (flags, weight) in relays {
            *match PositionWeights::ends(flags) {
                (true, true) => &mut kinds.both,
                (true, false) => &mut kinds.guards,
                (false, true) => &mut kinds.exits,
                (false, false) => &mut kinds.middles,
            } += u64::from(weight);
        }
        kinds
    }

    fn totals(self) -> [u64; 3] {
        let Self {
            guards,
            exits,
            both,
            middles,
        } = self;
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
        [as_guard, total - as_guard - as_exit, as_exit]
    }
}

/// The weight that usable relays with these flags and weights give to guards, middles and exits.
pub fn position_totals(relays: impl IntoIterator<Item = (Flags, u32)>) -> [u64; 3] {
    Kinds::of(relays).totals()
}

/// The shares that even out the usable weight of guards, middles and exits as far as flags allow.
pub fn position_weights(entries: &[Entry]) -> PositionWeights {
    let usable = |entry: &&Entry| entry.profile.role == Role::Relay && entry.is_usable();
    let kinds = Kinds::of(
        entries
            .iter()
            .filter(usable)
            .map(|entry| (entry.flags, entry.weight)),
    );
    let (
        Kinds {
            guards,
            exits,
            both,
            ..
        },
        [as_guard, _, as_exit],
    ) = (kinds, kinds.totals());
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
