//! Seats that a voiding has handed back.
//!
//! Their leavers are lost until they have made up for their newcomers, so two of them could wait for each other.
//! But a leaver and its only newcomer have all their seat's stamps between them, and together count as one peer.

use lanternway_format::PublicKey;

use super::{CatchUp, Progress, Tally};
use crate::{
    context::Context,
    effects::Effects,
    fetch::Fetcher,
    message::Recall,
    uploads::{Holdings, Undone},
    witness::Witness,
};

impl CatchUp {
    /// Forgets the hand-overs that its documents have since shown to be true. With an old or empty disk it starts
    /// without those documents, and takes every hand-over from before a voiding for undone.
    pub fn keep_to_undone(&mut self, cx: &Context, undone: &Undone) {
        let pairs = undone.pairs(cx);
        (self.pairs).retain(|leaver, newcomer| pairs.get(leaver) == Some(newcomer));
        self.needs_newcomer &= undone.are_many(cx);
    }

    /// Comes after the members are counted one by one.
    pub(super) fn count_pairs(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        (held, witness): (&Holdings, &Witness),
        fetcher: &mut Fetcher,
        asking: bool,
        tally: &mut Tally,
    ) {
        for (leaver, newcomer) in self.pairs.clone() {
            if (self.answers.get(&leaver)).is_none_or(|it| it.recall != Recall::Lost) {
                continue;
            }
            let [has_leavers, has_newcomers] = [leaver, newcomer].map(|holder| {
                let progress = self.fetch_from(cx, effects, held, fetcher, holder);
                matches!(progress, Progress::Complete) && self.has_given_own(cx, witness, holder)
            });
            if asking && !has_newcomers {
                self.ask(cx, effects, newcomer);
            }
            if has_leavers && has_newcomers && self.would_know_of_other_host(leaver, newcomer) {
                tally.remembering += 1;
                tally.counting += 1;
                tally.in_order += 1;
                tally.awaited.retain(|it| *it != leaver);
            }
        }
    }

    /// Whether a complete answer has all that its sender ever stamped.
    fn has_given_own(&self, cx: &Context, witness: &Witness, holder: PublicKey) -> bool {
        let answer = &self.answers[&holder];
        answer.has_own_stamps
            && answer.is_ripe
            && witness.above(cx, &holder, answer.number).is_none()
    }

    /// Whether every member that counts has shown this newcomer's number. An answer that has no room for all shows only
    /// the asker's own newcomer's.
    fn would_know_of_other_host(&self, leaver: PublicKey, newcomer: PublicKey) -> bool {
        (self.answers.iter())
            .filter(|(peer, answer)| answer.counts || **peer == leaver)
            .all(|(_, answer)| answer.numbered.contains(&newcomer))
    }
}
