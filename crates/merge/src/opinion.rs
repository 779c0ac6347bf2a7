//! What one authority thinks of one entry.

use lanternway_format::{Flags, Profile, Role};

/// The flags that an operator can turn against an entry.
pub(crate) const SANCTIONS: Flags = Flags::BAD_EXIT.union(Flags::VALID);

/// An opinion on one entry. The default abstains on everything.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Opinion {
    /// The flags that it has an opinion on.
    pub known: Flags,
    /// Those of them that it would set.
    pub set: Flags,
    /// In kB/s. Travels with three significant digits.
    pub weight: Option<u32>,
    /// Whether that weight is a scanner's.
    pub measured: Option<bool>,
    /// Whether the second address of the parent's entry answers.
    pub second_answers: Option<bool>,
    /// It abstains on `Running` only because no relay at all has answered it for long, and the fault
    /// may be its own.
    pub is_unheard: bool,
    /// Its operator names the parent's entry by a family or range that none of its [hits](lanternway_format::Entry::hits) has.
    pub is_hit: bool,
}

impl Opinion {
    /// Its vote on one flag.
    pub fn on(&self, flag: Flags) -> Option<bool> {
        self.known.contains(flag).then_some(self.set.contains(flag))
    }

    /// What still holds of an opinion on `old`, once its key is at the place of `new`.
    pub(crate) fn after_move(self, old: &Profile, new: &Profile) -> Self {
        // It can't lift a sanction, since the new address may be one that its operator names.
        let imposed = sanctions(self.set);
        // A relay's merits go with its key. A cache is tested anew at each address.
        let kept = Some(self).filter(|_| [old.role, new.role] == [Role::Relay; 2]);
        let merits = kept.map_or(Flags::empty(), |_| {
            Flags::FAST | Flags::STABLE | Flags::GUARD
        });
        let mut known = self.known & (imposed | merits);
        // Nobody ranks a relay that it finds down, so one that kept leaving would keep them for ever.
        if self.on(Flags::RUNNING) == Some(false) {
            known |= merits;
        }
        Self {
            known,
            set: self.set & known,
            second_answers: None,
            is_unheard: false,
            is_hit: false,
            ..kept.unwrap_or_default()
        }
    }
}

/// The sanctions that these flags impose: `BadExit` if it is set, and `Valid` if it isn't.
pub fn sanctions(flags: Flags) -> Flags {
    (flags ^ Flags::VALID) & SANCTIONS
}
