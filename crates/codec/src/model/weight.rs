//! Weights, as a *rank* among the numbers with two significant digits, and what is left over.
//!
//! Equal ratios are about equal steps of rank, and a weight with three significant digits leaves one digit over.

use lanternway_format::Flags;

use super::Likeness;
use crate::{
    adaptive::{Bit, Nibble, Number, Words},
    coder::Coder,
};

/// How many values [`class`] has.
pub(crate) const CLASSES: usize = 6;

/// Weights of one class change about as often.
#[inline]
pub(crate) fn class(weight: u32) -> usize {
    [100, 1000, 3000, 10_000, 30_000]
        .into_iter()
        .map(|bound| usize::from(weight >= bound))
        .sum()
}

pub(crate) struct Model {
    rank: Words,
    near: [Number; Likeness::COUNT],
    /// By the first digit: a step of rank is a smaller ratio at 90 than at 10.
    change: [Number; 3],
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
            change: [Number::NEW; 3],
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
        let rank = self.change[model].code_near(coder, rank(old), rank(new));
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
