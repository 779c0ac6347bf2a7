//! A script's size, and the changes that every kept script goes through before random ones.

use lanternway_liars::script::Span;

use super::{Cast, Move, Script};
use crate::{plan::unspared, population::MAX_LISTED};

/// How many sizes of script there are.
pub(super) const SIZES: usize = 5;

/// The most uploads and relays of the smallest. Each size has [`STEP`] times as many as the one before.
const FEWEST: u32 = 256;

/// Random changes may give a rule more copies than this, and its first children don't.
pub(super) const MANY_COPIES: u32 = 8;

/// How much more of a thing a harder script has.
const STEP: u32 = 4;

/// The most uploads and relays in a script of this size, unless it is the largest.
pub(super) fn most_at(size: usize) -> u32 {
    FEWEST * STEP.pow(size as u32)
}

impl Script {
    /// First the script without each of its moves, since one that does nothing would take its share of
    /// every later change. Then the script with each move made harder.
    pub(super) fn first_children(&self, cast: Cast) -> Vec<Self> {
        let with = |place: usize, new: Option<Move>| {
            let mut script = self.clone();
            script.moves.splice(place..=place, new);
            script
        };
        // The liars' own batch stays as it is, since later moves may need it.
        let first = usize::from(cast != Cast::Uploaders);
        let places = || (first..self.moves.len()).rev();
        let trimmed = places().map(|place| with(place, None));
        let harder = places().flat_map(|place| {
            (self.moves[place].harder().into_iter()).map(move |new| with(place, Some(new)))
        });
        let all = trimmed.chain(harder);
        all.filter(|child| !child.moves.is_empty() && child != self)
            .collect()
    }

    /// Which of the [`SIZES`] it has, by its uploads and its list.
    pub(super) fn size(&self) -> usize {
        let uploads = self.moves.iter().map(|each| match each {
            Move::Upload(it) => u64::from(it.open) * unspared(&it.spares).count() as u64,
            _ => 0,
        });
        let load = uploads.sum::<u64>().max(self.relays.into()) * self.rounds;
        (0..SIZES - 1)
            .filter(|size| load > most_at(*size).into())
            .count()
    }

    /// The same moves, with more and longer uploads and a longer list.
    pub(super) fn enlarged(&self) -> Self {
        let mut script = self.clone();
        script.relays = (script.relays * STEP).min(MAX_LISTED);
        for each in &mut script.moves {
            if let Move::Upload(uploader) = each {
                uploader.open = uploader.open.saturating_mul(STEP);
                uploader.ports = uploader.ports.saturating_mul(STEP);
            }
        }
        script
    }
}

impl Move {
    /// The same move with more of it, or for longer. Some may be the move as it is.
    fn harder(&self) -> Vec<Self> {
        fn each<T: Clone>(old: &T, changes: &[fn(&mut T)], wrap: fn(T) -> Move) -> Vec<Move> {
            let changed = |change: &fn(&mut T)| {
                let mut new = old.clone();
                change(&mut new);
                wrap(new)
            };
            changes.iter().map(changed).collect()
        }
        match self {
            Self::Send(rule) => each(
                rule,
                &[
                    |it| it.copies = it.copies.saturating_mul(STEP).min(MANY_COPIES),
                    |it| it.span = Span::default(),
                ],
                Self::Send,
            ),
            Self::Upload(uploader) => each(
                uploader,
                &[
                    |it| it.again_ms += 1000 * u32::from(it.again_ms == 0),
                    |it| it.span = Span::default(),
                ],
                Self::Upload,
            ),
            Self::HangUp(links) => each(links, &[|it| *it = Default::default()], Self::HangUp),
            Self::Stall(_)
            | Self::Lie { .. }
            | Self::Restart { .. }
            | Self::CutOff { .. }
            | Self::HandOver { .. } => Vec::new(),
        }
    }
}
