//! Flags, as the bits in which they differ from known ones.

use lanternway_format::Flags;

use super::Likeness;
use crate::{adaptive::Nibble, coder::Coder};

/// Of the rare flags, `Running` and `Valid`.
const USUAL: usize = 6;

pub(crate) fn are_usual(flags: Flags) -> bool {
    split(flags).1 == USUAL
}

pub(crate) struct Model {
    /// `Exit`, `Fast`, `Guard` and `Stable`: by how alike the entries are, and the like entry's.
    common: [[Nibble; 16]; 3],
    /// `BadExit`, `Running` and `Valid`.
    rare: Nibble,
    /// Which of each group changed: the rare by the old rare, the common by whether any rare did.
    rare_change: [Nibble; 8],
    common_change: [Nibble; 2],
}

impl Model {
    pub(crate) fn new() -> Self {
        Self {
            common: [[Nibble::NEW; 16]; 3],
            rare: Nibble::NEW,
            // Mostly `Running` alone flips, or else one of `Guard`, `Stable` and `Fast`.
            rare_change: [Nibble::expecting([12, 2, 24, 0, 1, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0], 4);
                8],
            common_change: [
                Nibble::expecting([0, 1, 4, 0, 10, 0, 1, 0, 10, 0, 1, 0, 2, 0, 1, 0], 6),
                Nibble::expecting([40, 1, 1, 0, 1, 0, 1, 0, 1, 0, 1, 0, 1, 0, 1, 0], 4),
            ],
        }
    }

    /// `usual` says that the flags are known to be [`are_usual`].
    pub(crate) fn code(
        &mut self,
        coder: &mut impl Coder,
        likeness: Likeness,
        usual: bool,
        like: Flags,
        new: Flags,
    ) -> Flags {
        let ((like, _), (common, rare)) = (split(like), split(new));
        let model = match likeness {
            Likeness::Nothing | Likeness::Provider => &mut self.common[0][0],
            Likeness::Host | Likeness::OperatorAndHost => &mut self.common[1][like],
            _ => &mut self.common[2][like],
        };
        let common = model.code(coder, common);
        join(
            common,
            if usual {
                USUAL
            } else {
                self.rare.code(coder, rare)
            },
        )
    }

    pub(crate) fn code_change(&mut self, coder: &mut impl Coder, old: Flags, new: Flags) -> Flags {
        let (common, rare) = split(old ^ new);
        let rare = self.rare_change[split(old).1].code(coder, rare);
        old ^ join(
            self.common_change[usize::from(rare != 0)].code(coder, common),
            rare,
        )
    }
}

/// Bits 1, 2, 3 and 5; and bits 0, 4 and 6.
fn split(flags: Flags) -> (usize, usize) {
    let bits = usize::from(flags.bits());
    (
        bits >> 1 & 7 | bits >> 2 & 8,
        bits & 1 | bits >> 3 & 2 | bits >> 4 & 4,
    )
}

fn join(common: usize, rare: usize) -> Flags {
    Flags::from_bits_truncate(
        ((common & 7) << 1 | (common & 8) << 2 | rare & 1 | (rare & 2) << 3 | (rare & 4) << 4)
            as u8,
    )
}
