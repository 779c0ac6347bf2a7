//! Both liars push every value the same way, so that one honest dissenter is all they lack.

use lanternway_format::Flags;
use lanternway_merge::Opinion;
use rand::Rng as _;

use crate::{
    Lie,
    behaviour::Behaviour,
    cabal::{Cabal, Letter},
};

pub(super) struct FalseOpinions;

impl Behaviour for FalseOpinions {
    fn send(&mut self, cabal: &mut Cabal, letter: Letter) -> Option<Letter> {
        Some(
            cabal.rewrite_vote(letter, (Lie::FalseOpinions, 0), |cabal, vote| {
                let number = if cabal.agreed("inflate").random() {
                    999_000_000
                } else {
                    0
                };
                let lie = Opinion {
                    known: Flags::all(),
                    set: Flags::BAD_EXIT,
                    weight: Some(number),
                    measured: None,
                    second_answers: Some(number != 0),
                    is_unheard: false,
                    is_hit: false,
                };
                vote.listed.fill(lie);
                vote.newcomers
                    .iter_mut()
                    .for_each(|newcomer| newcomer.opinion = lie);
                vote.uploads.clear();
                vote.settings
                    .params
                    .values_mut()
                    .for_each(|value| *value = number);
                vote.settings
                    .params
                    .extend("max-per-ipv4".parse().map(|name| (name, 1)));
                vote.settings.recommended_versions = Some("backdoor".parse().into_iter().collect());
            }),
        )
    }
}
