//! What an authority restores when it starts.

use std::{collections::BTreeMap, time::Duration};

use lanternway_format::{Period, Trust};

use super::{Authority, Reported, clearance::Clearance, seating::Seating};
use crate::{
    Loss, Start, Stored,
    bodies::Coded,
    catch_up::CatchUp,
    clock::Clocks,
    context::{Context, Distrusted},
    effects::Effects,
    fetch::Fetcher,
    memory::Memory,
    message::SignedVote,
    nonces::Nonces,
    parts::Parts,
    phase::Phase,
    proofs::Proofs,
    records::{self, ENTERED, FIRST_ROUND, SIGNED, StartError, VOTE},
    revocations::Revocations,
    round::Round,
    uploads::{Undone, Uploads},
    witness::Witness,
};

impl Authority {
    /// Restores an authority from what earlier runs stored.
    pub fn new(start: Start) -> Result<Self, StartError> {
        let Start {
            network,
            signer,
            judge,
            stored,
            document,
            seed,
            now,
        } = start;
        let first_key = signer.certificate;
        let mut cx = Context::new(Trust::of_server(network), signer, now);
        let mut effects = Effects::new(cx.identity, judge, now.monotonic);
        let mut stored = forget_void_rounds(&cx, &mut effects, stored)?;
        let mut seating = Seating::restore(&cx, &mut effects, &stored)?;
        cx.trust = seating.trust();
        let voided = seating.voided_handovers();
        cx.distrusted = Distrusted::restore(cx.network(), &stored)?;
        // Our own disk is trusted no more than a peer is. Without a good document we fetch one.
        match document.map(|document| seating.verify(document)) {
            Some(Ok(document)) => {
                seating.learn(&mut effects, &document);
                cx.trust = seating.trust();
                cx.distrust_revoked(&mut effects, &document);
                cx.push_document(document);
            }
            Some(Err(error)) => effects.refuse(None, error),
            None => {}
        }
        cx.committee = seating.learned().committee().clone();
        // The key that we start with may revoke earlier ones, and no document may have said so yet.
        let (mut revocations, identity) = (Revocations::restore(&mut cx, &stored)?, cx.identity);
        if let Err(error) = revocations.install(&mut cx, identity, first_key) {
            effects.refuse(None, error);
        }
        let mut nonces = Nonces::new(seed);
        let (mut memory, journal) = Memory::restore(&cx, &mut effects, &mut stored, nonces.next())?;
        let round = Round::restore(&cx, &mut effects, &stored)?;
        let entered = records::read(&stored, ENTERED)?;
        let (is_restart, entered) = (entered.is_some(), entered.unwrap_or(Period(0)));
        // The disk may have come back older than the journal, so we take the later of the two. The
        // journal's last vote counts even if a hand-over has since started its round again.
        let last_vote = records::read::<SignedVote>(&stored, VOTE)?;
        let entered = last_vote.map_or(entered, |vote| entered.max(vote.signed.claim.period));
        let (undone, has_seat_back) = Undone::restore(&cx, &stored, &voided)?;
        let mut uploads = Uploads::restore(&cx, &mut effects, &mut stored, undone)?;
        // Without the document it can't prove a certificate of a committee that a voiding has undone, and sets that aside.
        if memory.lacks_document() && !uploads.held().has_all_stamped(&stored) {
            memory.lose(&cx, &mut effects, Loss::OldData);
        }
        if memory.is_doubted() {
            uploads.handle_doubt(&mut effects);
        }
        let catch_up = CatchUp::of_seat(&cx, nonces.next(), &memory, uploads.undone());
        let mut authority = Self {
            clocks: Clocks::restore(&cx, &mut effects, &stored, is_restart)?,
            seating,
            revocations,
            phase: Phase::recovering(memory.recall(), catch_up, journal),
            going_on: None,
            memory,
            tenure: None,
            registrars: BTreeMap::new(),
            clearance: Clearance::restore(&cx, &stored)?,
            witness: Witness::restore(&stored)?,
            started: now.monotonic,
            heard: None,
            fallbacks_checked: false,
            is_told_to_found: false,
            doubted: None,
            first_round: records::read(&stored, FIRST_ROUND)?,
            entered,
            signed: records::read(&stored, SIGNED)?,
            round,
            must_recount: false,
            reported: Reported::default(),
            uploads,
            fetcher: Fetcher::default(),
            coded: Coded::default(),
            parts: Parts::default(),
            proofs: Proofs::restore(&cx, &mut effects, &stored)?,
            peers: BTreeMap::new(),
            nonces,
            cx,
            effects,
        };
        // Either way, this signs its number and begins the catch-up with that.
        authority.heed_undone(has_seat_back);
        authority.follow_order_to_found();
        authority.report_first_round();
        Ok(authority)
    }

    /// The same authority, able to run these versions of the merge in place of this release's.
    #[must_use]
    pub fn with_merges(mut self, merges: lanternway_merge::Merges) -> Self {
        self.cx.merge_versions.merges = merges;
        self
    }

    /// The same authority, which times its work by this clock and reports it in [`Event::Took`].
    #[must_use]
    pub fn with_stopwatch(mut self, read: fn() -> Duration) -> Self {
        self.effects.stopwatch = Some(read);
        self
    }

    /// The same authority, which never admits that it is lost. Tests run two of these with one key, as a liar.
    #[cfg(feature = "testing")]
    #[must_use]
    pub fn with_false_memory(mut self) -> Self {
        self.memory.pretend();
        self.begin_catch_up(self.phase.journal());
        self
    }
}

/// What is stored, less all memory of rounds if any was in a void period.
///
/// Such a round was entered ahead of time, and would bar every round before it. Forgetting is as
/// safe as losing the disk and the journal: the clocks then say which rounds to sit out, and
/// nothing is ever signed for a void period again.
fn forget_void_rounds(
    cx: &Context,
    effects: &mut Effects,
    mut stored: Stored,
) -> Result<Stored, StartError> {
    let mut periods = records::periods_used(&stored)?.chain(Round::period_in(&stored)?);
    if periods.any(|period| cx.network().is_void(period)) {
        for record in records::take_rounds(&mut stored) {
            effects.forget(record);
        }
    }
    Ok(stored)
}
