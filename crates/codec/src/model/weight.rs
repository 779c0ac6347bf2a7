//! Weights, as a *rank* among the numbers with two significant digits, and what is left over.
//!
//! Equal ratios are about equal steps of rank, and a weight with three significant digits leaves one digit over.

use lanternway_format::Flags;

use super::Likeness;
use crate::{
    adaptive::{Bit, Nibble, Number, Words},
    coder::Coder,
};

pub(crate) struct Model {
    rank: Words,
    near: [Number; Likeness::COUNT],
    /// By the first digit: a step of rank is a smaller ratio at 90 than at 10.
    steps: [Nibble; 3],
    more_steps: Number,
    rises: Bit,
    is_round: Bit,
    third_digit: Nibble,
}

impl Model {
    /// In place of a third digit: the weight has more, and follows whole.
    const WHOLE: usize = 10;

    pub(crate) fn new() -> Self {
        Self {
            rank: Words::new(9),
            near: [Number::NEW; Likeness::COUNT],
            steps: [Nibble::expecting([12, 32, 12, 6, 4, 3, 2, 2, 1, 1, 1, 1, 1, 1, 1, 4], 12); 3],
            more_steps: Number::NEW,
            rises: Bit::rarely(2, 30),
            is_round: Bit::NEW,
            third_digit: Nibble::NEW,
        }
    }

    pub(crate) fn code(
        &mut self,
        coder: &mut impl Coder,
        likeness: Likeness,
        (like_flags, like_weight): (Flags, u32),
        flags: Flags,
        new: u32,
    ) -> u32 {
        let speed = Flags::FAST | Flags::GUARD;
        let alike = matches!(
            likeness,
            Likeness::Host | Likeness::OperatorAndHost | Likeness::OperatorAndNeighbour
        );
        let rank = if alike && flags & speed == like_flags & speed {
            self.near[likeness as usize].code_near(coder, rank(like_weight), rank(new))
        } else {
            let coarse = self.rank.code(
                coder,
                (flags & speed).bits().into(),
                2,
                rank(new) as u16 >> 2,
            );
            u64::from(coarse) << 2 | coder.bits(2, rank(new))
        };
        self.code_rest(coder, rank, new)
    }

    pub(crate) fn code_change(&mut self, coder: &mut impl Coder, old: u32, new: u32) -> u32 {
        let model = match rank(old).saturating_sub(10) % 90 {
            ..10 => 0,
            10..35 => 1,
            _ => 2,
        };
        let (from, to) = (rank(old), rank(new));
        let mut steps = self.steps[model].code(coder, from.abs_diff(to).min(15) as usize) as u64;
        if steps == 15 {
            steps = steps.wrapping_add(
                self.more_steps
                    .code(coder, from.abs_diff(to).wrapping_sub(15)),
            );
        }
        let rises = steps == 0 || self.rises.code(coder, to > from);
        let rank = if rises {
            from.wrapping_add(steps)
        } else {
            from.wrapping_sub(steps)
        };
        self.code_rest(coder, rank, new)
    }

    fn code_rest(&mut self, coder: &mut impl Coder, rank: u64, new: u32) -> u32 {
        let rank = rank.min(self::rank(u32::MAX)) as u32;
        if rank < 100 {
            return rank;
        }
        let unit = 10u32.pow((rank - 100) / 90);
        let round = ((rank - 100) % 90 + 10) * 10 * unit;
        if self.is_round.code(coder, new == round) {
            return round;
        }
        let rest = new.wrapping_sub(round);
        match self.third_digit.code(
            coder,
            if rest.is_multiple_of(unit) {
                (rest / unit) as usize
            } else {
                Self::WHOLE
            },
        ) {
            Self::WHOLE.. => coder.bits(32, new.into()) as u32,
            digit => round.wrapping_add(digit as u32 * unit),
        }
    }
}

fn rank(mut weight: u32) -> u64 {
    let mut passed = 0;
    while weight >= 100 {
        (weight, passed) = (weight / 10, passed + 90);
    }
    u64::from(passed + weight)
}
