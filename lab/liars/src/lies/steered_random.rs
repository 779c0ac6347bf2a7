//! All that two liars can do to the random value: spoil their own parts, copy an honest one's, and as leader try sets
//! of votes for one that draws nothing, or else the lowest value.

use lanternway_merge::Vote;
use rand::{Rng as _, seq::SliceRandom as _};

use crate::{
    Lie,
    behaviour::Behaviour,
    cabal::{Cabal, Letter},
    forge::Proposals,
};

const TRIED_SETS: usize = 8;

#[derive(Default)]
pub(super) struct SteeredRandom {
    proposals: Proposals,
}

impl Behaviour for SteeredRandom {
    fn send(&mut self, cabal: &mut Cabal, letter: Letter) -> Option<Letter> {
        let letter = cabal.rewrite_vote(letter, (Lie::SteeredRandom, 0), spoil);
        Some(self.proposals.rewrite(letter, 0, |honest| {
            let all = cabal.candidates(&honest.signed.claim)?;
            let try_a_set = |_| {
                let mut votes = all.clone();
                votes.shuffle(&mut cabal.rng);
                votes.sort_by_key(|vote| !cabal.is_by_liar(&vote.signed));
                votes.truncate(cabal.quorum());
                votes.sort_by_key(|vote| vote.signed.seat());
                Some((cabal.merge(&votes)?, votes))
            };
            let (document, votes) =
                (0..TRIED_SETS)
                    .filter_map(try_a_set)
                    .min_by_key(|(merged, _)| {
                        let body = merged.unverified_body();
                        (body.opens_pot(), body.random.map(|it| it.value.0))
                    })?;
            cabal.propose(honest, &votes, document.digest())
        }))
    }
}

fn spoil(cabal: &mut Cabal, vote: &mut Vote) {
    let own = &mut vote.settings.random;
    let any_point = own.dealing.0.first().copied();
    match cabal.rng.random_range(0..6) {
        0 => own.opening.0.clear(),
        1 => own
            .opening
            .0
            .iter_mut()
            .zip(any_point)
            .for_each(|(share, other)| *share = other),
        2 => own
            .dealing
            .0
            .iter_mut()
            .skip(1)
            .zip(any_point)
            .for_each(|(share, other)| *share = other),
        3 => own.dealing.0.clear(),
        4 => {
            *own = an_honest_vote(cabal)
                .map(|it| it.settings.random)
                .unwrap_or_default()
        }
        _ => {}
    }
}

fn an_honest_vote(cabal: &Cabal) -> Option<Vote> {
    let mut votes = cabal.rounds.get(&cabal.period)?.votes.values();
    let vote = votes.find(|vote| !cabal.is_by_liar(&vote.signed))?;
    let parent = cabal.parent(vote.parent)??;
    Vote::decode(&vote.content, &parent.unverified_body().entries).ok()
}
