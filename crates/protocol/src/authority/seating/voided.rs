//! Confirmations and pledges that were made before the operators voided periods.
//!
//! A true document may have named their hand-over, or only void ones. Operators restart at different times, and
//! must all come to the same end, so the true documents decide. Until they do, an authority signs nothing for
//! the hand-over: a few that did could carry out one that has since been withdrawn.

use std::collections::BTreeMap;

use lanternway_format::{Digest, Epoch, Handover, Network, Period};

use super::{
    Pledge,
    consents::{StoredConsents, subject, subject_under},
};
use crate::{
    effects::Effects,
    records::{CONFIRMED, PLEDGE},
};

#[derive(Default)]
pub(super) struct Voided {
    pub confirmed: BTreeMap<Epoch, Handover>,
    /// These still bind, since a true document of the next committee may rest on them.
    pub pledges: BTreeMap<Epoch, Pledge>,
}

impl Voided {
    /// Takes them out of the stored records.
    pub fn set_aside(
        network: &Network,
        effects: &mut Effects,
        confirmed: &mut BTreeMap<Epoch, Handover>,
        pledges: &mut BTreeMap<Epoch, Pledge>,
        consents: &BTreeMap<Epoch, StoredConsents>,
    ) -> Self {
        let signed = |epoch: &Epoch| consents.get(epoch).map(|it| it.subject);
        let is_voided = |handover: &Handover| {
            let subject = subject(network, handover);
            subject != handover.digest() && signed(&handover.epoch) != Some(subject)
        };
        let confirmed = confirmed.extract_if(.., |_, it| is_voided(it)).collect();
        let mut pledges =
            BTreeMap::from_iter(pledges.extract_if(.., |_, it| is_voided(&it.handover)));
        pledges.retain(|epoch, pledge| {
            let is_idle = signed(epoch).is_some_and(|signed| is_idle(network, pledge, signed));
            if is_idle {
                effects.forget(PLEDGE.of(epoch));
            }
            !is_idle
        });
        Self { confirmed, pledges }
    }

    pub fn get(&self, epoch: Epoch) -> Option<&Handover> {
        let pledged = self.pledges.get(&epoch).map(|pledge| &pledge.handover);
        pledged.or(self.confirmed.get(&epoch))
    }

    /// Whether a pledge keeps us from confirming this hand-over on others' word.
    pub fn bars(&self, handover: &Handover) -> bool {
        (self.pledges.get(&handover.epoch))
            .is_some_and(|it| it.handover.digest() != handover.digest())
    }

    /// Forgets each whose naming no true document can have made final. Returns whether there was one.
    ///
    /// No true document from the round `unused` on existed when they were made, and a naming is final only
    /// in the period after it. Our newest document, of period `newest`, names none of them, and every
    /// document after a final naming repeats it.
    pub fn forget_unnamed(
        &mut self,
        effects: &mut Effects,
        newest: Period,
        unused: Period,
    ) -> bool {
        let last = unused.previous().previous();
        let is_unnamed = |it: &Handover| newest >= last || !it.may_be_named_in(last);
        let mut has_forgotten = false;
        for (epoch, _) in (self.pledges).extract_if(.., |_, it| is_unnamed(&it.handover)) {
            effects.forget(PLEDGE.of(epoch));
            has_forgotten = true;
        }
        for (epoch, _) in self.confirmed.extract_if(.., |_, it| is_unnamed(it)) {
            effects.forget(CONFIRMED.of(epoch));
            has_forgotten = true;
        }
        has_forgotten
    }
}

/// Whether no true document can rest on this pledge, whose releases signed the subject `signed`.
///
/// That is so if it begins no sooner than periods that were voided since. It says nothing of earlier ones,
/// and by the end of those nobody counts its releases. Keeping it could leave both committees without a quorum.
fn is_idle(network: &Network, pledge: &Pledge, signed: Digest) -> bool {
    let (void, handover) = (&network.file().void, &pledge.handover);
    // `network void` appends to the list.
    let known = (0..void.len()).rfind(|count| subject_under(&void[..*count], handover) == signed);
    known.is_some_and(|known| {
        (void[known..].iter())
            .any(|it| it.first <= pledge.from && handover.may_be_named_in(it.last))
    })
}
