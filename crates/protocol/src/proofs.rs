//! Keeps and spreads proofs of equivocation.

use std::{collections::BTreeMap, sync::Arc};

use lanternway_format::{Digest, Period, PublicKey};

use crate::{
    Equivocation, Event, Message, Stored,
    context::Context,
    effects::Effects,
    offence::Offence,
    records::{self, PROOF, StartError},
};

/// One proof convicts; a few more show a pattern.
const PROOFS_PER_AUTHORITY: usize = 8;

#[derive(Default)]
pub(crate) struct Proofs {
    periods: BTreeMap<PublicKey, Vec<Period>>,
}

impl Proofs {
    pub fn restore(effects: &mut Effects, stored: &Stored) -> Result<Self, StartError> {
        let mut proofs = Self::default();
        for (_, (accused, proof)) in records::read_all::<(PublicKey, Equivocation)>(stored, PROOF)?
        {
            proofs
                .periods
                .entry(accused)
                .or_default()
                .push(proof.first.claim.period);
            effects.emit(Event::Equivocation(Arc::new(proof)));
        }
        Ok(proofs)
    }

    pub fn handle(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        proof: Equivocation,
    ) -> Result<(), Offence> {
        let claim = proof.first.claim;
        let member = cx
            .trust
            .committee_at(claim.epoch)
            .and_then(|committee| committee.member(proof.first.seat()));
        let Some(accused) = member.map(|member| member.identity) else {
            return Ok(());
        };
        let periods = self.periods.entry(accused).or_default();
        // A liar can make proofs against itself without end, and each would cost disk and traffic.
        if periods.len() >= PROOFS_PER_AUTHORITY || periods.contains(&claim.period) {
            return Ok(());
        }
        // We pass it on and show it to anyone, so an unchecked one would let a liar frame a peer.
        proof.verify(&cx.trust)?;
        periods.push(claim.period);
        effects.store(PROOF.of(Digest::of_value(&proof)), &(accused, &proof));
        effects.send_to(&cx.peers(), Message::Equivocation(Box::new(proof.clone())));
        effects.emit(Event::Equivocation(Arc::new(proof)));
        Ok(())
    }
}
