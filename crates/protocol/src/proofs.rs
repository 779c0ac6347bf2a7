//! Keeps and spreads proofs of equivocation.

use std::{collections::BTreeMap, sync::Arc};

use lanternway_format::{Digest, Period, PublicKey};

use crate::{
    Doubt, Equivocation, Event, Message, Signed, Stored,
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
    pub fn restore(
        cx: &Context,
        effects: &mut Effects,
        stored: &Stored,
    ) -> Result<Self, StartError> {
        let mut proofs = Self::default();
        for (_, (accused, proof)) in records::read_all::<(PublicKey, Equivocation)>(stored, PROOF)?
        {
            // Its key counted when it came, unless release 0.6 took it.
            if proof
                .doubt(&cx.trust, cx.now.wall)
                .is_some_and(|it| it != Doubt::Lapsed)
            {
                continue;
            }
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
        // The sender may be honest, and not know of the revocation yet.
        let is_distrusted = |it: &Signed| cx.is_key_revoked(&accused, &it.endorsement.certificate);
        if proof.doubt(&cx.trust, cx.now.wall).is_some()
            || [proof.first, proof.second].iter().any(is_distrusted)
        {
            return Ok(());
        }
        periods.push(claim.period);
        effects.store(PROOF.of(Digest::of_value(&proof)), &(accused, &proof));
        effects.send_to(&cx.peers(), Message::Equivocation(Box::new(proof.clone())));
        effects.emit(Event::Equivocation(Arc::new(proof)));
        Ok(())
    }
}
