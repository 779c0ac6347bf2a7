//! Judges each random value against what the honest votes alone draw.

use std::collections::BTreeMap;

use lanternway_format::{Body, DocumentId, Epoch, Period, Seat};
use lanternway_merge::{Draw, Vote};
use lanternway_protocol::message::SignedVote;

use super::documents::Documents;
use crate::{
    Counter, Counts,
    facts::Facts,
    verdict::{Verdict, ensure},
};

#[derive(Default)]
pub(super) struct HonestVotes(BTreeMap<Round, BTreeMap<Seat, SignedVote>>);

type Round = (Period, Epoch, Option<DocumentId>);

impl HonestVotes {
    pub fn add(&mut self, vote: &SignedVote) {
        let claim = vote.signed.claim;
        let round = self.0.entry((claim.period, claim.epoch, vote.parent));
        round.or_default().insert(vote.signed.seat(), vote.clone());
    }

    pub fn judge(
        &self,
        facts: &Facts,
        documents: &Documents,
        body: &Body,
        counts: &mut Counts,
    ) -> Verdict {
        let parent = documents.all().find(|it| Some(it.id()) == body.parent);
        let Some((parent, votes)) =
            parent.zip(self.0.get(&(body.period, body.epoch(), body.parent)))
        else {
            return Ok(());
        };
        let read = |(seat, vote): (&Seat, &SignedVote)| {
            let vote = Vote::decode(&vote.content, &parent.body().entries).ok()?;
            Some((*seat, vote.settings.random))
        };
        // In reverse, so that these are other openings than the merge took.
        let honest = Vec::from_iter(votes.iter().rev().filter_map(read));
        let draw = Draw::new(facts.trust.network(), body.period, Some(parent));
        let truth = draw.value(honest.iter().map(|(seat, said)| (*seat, said)));
        let merged = (honest.iter())
            .filter(|(seat, said)| body.voters.contains(seat) && !said.opening.0.is_empty());
        let (period, is_drawn) = (body.period, body.opens_pot());
        ensure!(
            is_drawn || merged.count() < 3,
            RandomValue,
            "period {period} draws no value from three honest openings"
        );
        ensure!(
            !is_drawn || truth.is_none() || truth == body.random.map(|it| it.value),
            RandomValue,
            "period {period} has another value than the honest votes draw"
        );
        counts.add(Counter::RandomValuesDrawn, is_drawn.into());
        Ok(())
    }
}
