//! Each authority's latest claim at each step of a round. One slot a step bounds what a liar can
//! make us keep, and is where a contradiction shows.

use std::collections::BTreeMap;

use lanternway_format::{PublicKey, Purpose, Seat};

use crate::{
    Claim, Equivocation, Event, Message, Quorum, Signed, Step,
    context::Context,
    offence::{Offence, require},
};

#[derive(Default)]
pub(super) struct Claims(BTreeMap<(Step, Seat), Signed>);

impl Claims {
    /// Checks a claim's signature and keeps it if it is the latest. Returns whether it was.
    pub fn record(
        &mut self,
        cx: &mut Context,
        from: PublicKey,
        signed: &Signed,
    ) -> Result<bool, Offence> {
        let step = match signed.claim.purpose {
            Purpose::Vote => Step::Vote,
            Purpose::Proposal => Step::Propose,
            Purpose::Prepare => Step::Prepare,
            Purpose::Commit => Step::Commit,
            Purpose::ViewChange => Step::ViewChange,
            Purpose::Document => Step::Sign,
            _ => return Err(Offence::Rule("its claim belongs to no step of a round")),
        };
        // A document's signature doesn't cover the slot.
        require(
            step != Step::Sign || signed.claim.slot == 0,
            "its signature names a view",
        )?;
        let known = self.0.get(&(step, signed.seat())).copied();
        if known.as_ref() == Some(signed) {
            return Ok(false);
        }
        if from != cx.identity {
            signed.check(&cx.trust)?;
        }
        match known {
            None => cx.emit(Event::Step {
                period: signed.claim.period,
                seat: signed.seat(),
                step,
            }),
            Some(first) if first.claim.contradicts(&signed.claim) => {
                cx.send(
                    cx.identity,
                    Message::Equivocation(Box::new(Equivocation {
                        first,
                        second: *signed,
                    })),
                );
                return Ok(false);
            }
            Some(later) if later.claim.slot >= signed.claim.slot => return Ok(false),
            Some(_) => {}
        }
        self.0.insert((step, signed.seat()), *signed);
        Ok(true)
    }

    pub fn get(&self, step: Step, seat: Seat) -> Option<&Signed> {
        self.0.get(&(step, seat))
    }

    /// In order of seat.
    pub fn of(&self, step: Step) -> impl Iterator<Item = &Signed> + Clone {
        self.0
            .range((step, Seat(0))..=(step, Seat(u8::MAX)))
            .map(|(_, signed)| signed)
    }

    /// A claim that a quorum makes, with everyone's signature on it.
    pub fn quorum(
        &self,
        cx: &Context,
        step: Step,
        wanted: impl Fn(&Claim) -> bool,
    ) -> Option<Quorum> {
        let agreeing = |claim: Claim| self.of(step).filter(move |other| other.claim == claim);
        let mut claims = self.of(step).map(|signed| signed.claim).filter(wanted);
        let claim = claims.find(|claim| agreeing(*claim).count() >= cx.committee.quorum())?;
        Some(Quorum {
            claim,
            endorsements: agreeing(claim).map(|signed| signed.endorsement).collect(),
        })
    }
}
