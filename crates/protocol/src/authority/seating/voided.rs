//! Confirmations and pledges that were made before the operators voided periods.
//!
//! A true document may have named their hand-over, or only void ones. Operators restart at different times, and
//! must all come to the same end, so the true documents decide. Until they do, an authority signs nothing for
//! the hand-over: a few that did could carry out one that has since been withdrawn.
//!
//! Those who have pledged may be needed for the next true document. So they also ask their peers for
//! [namings](super::namings).

use std::collections::{BTreeMap, BTreeSet};

use lanternway_format::{Digest, Epoch, Handover, Network, Period, PublicKey};

use super::{
    Pledge, Seating,
    consents::{StoredConsents, subject, subject_under},
};
use crate::{
    Message,
    context::Context,
    effects::Effects,
    phase::Ready,
    records::{CONFIRMED, PLEDGE},
};

#[derive(Default)]
pub(super) struct Voided {
    pub confirmed: BTreeMap<Epoch, Handover>,
    /// These still bind, since a true document of the next committee may rest on them.
    pub pledges: BTreeMap<Epoch, Pledge>,
    /// The peers that have held no true document which named the next hand-over, by what it would be signed as.
    denials: BTreeMap<Digest, BTreeSet<PublicKey>>,
}

impl Seating {
    /// Those that we confirmed before a voiding, by epoch.
    pub fn voided_handovers(&self) -> Vec<Handover> {
        self.voided.confirmed.values().cloned().collect()
    }

    /// The next hand-over, if we pledged to it before a voiding and our peers' denials can end that.
    ///
    /// They can if it rests on a final naming, true or void. After an earlier voiding, only its confirmations tell.
    fn doubted(&self) -> Option<&Handover> {
        let epoch = self.next_epoch();
        let handover = &self.voided.pledges.get(&epoch)?.handover;
        let consents = self.restored.get(&epoch)?;
        let was_final = consents.subject == handover.digest()
            || consents.show_final_naming(self.learned.committee());
        was_final.then_some(handover)
    }

    pub(super) fn spread_doubt(
        &self,
        cx: &Context,
        effects: &mut Effects,
        peer: Option<PublicKey>,
    ) {
        if let Some(handover) = self.doubted() {
            let peers = peer.map_or_else(|| cx.peers(), |peer| vec![peer]);
            effects.send_to(&peers, Message::Doubt(handover.clone()));
        }
    }

    /// One that isn't ready may lack the document that would keep it from denying a naming.
    pub fn handle_doubt(
        &self,
        effects: &mut Effects,
        _: &Ready,
        from: PublicKey,
        handover: &Handover,
    ) {
        if let Some(ranked) = self.ranked(handover) {
            effects.send(from, Message::Approved(ranked.clone()));
        }
        if self.denies(handover) {
            effects.send(
                from,
                Message::Denial(subject(self.learned.network(), handover)),
            );
        }
    }

    fn denies(&self, handover: &Handover) -> bool {
        handover.epoch == self.next_epoch()
            && (self.namings.latest(self.learned.network(), handover)).is_none()
    }

    pub fn handle_denial(&mut self, from: PublicKey, denied: Digest) {
        // A peer with other void periods may take a document for void that we don't.
        if (self.doubted()).is_some_and(|it| subject(self.learned.network(), it) == denied)
            && self.learned.committee().seat_of(&from).is_some()
        {
            self.voided.denials.entry(denied).or_default().insert(from);
        }
    }

    fn is_denied(&self, cx: &Context, handover: &Handover) -> bool {
        let committee = self.learned.committee();
        let peers = self.voided.denials.get(&subject(cx.network(), handover));
        let own = committee.seat_of(&cx.identity).is_some() && self.denies(handover);
        peers.map_or(0, BTreeSet::len) + usize::from(own) >= committee.quorum()
    }

    /// Forgets each hand-over whose naming no true document can have made final, and returns whether there was one.
    ///
    /// No true document from the round `unused` on existed when this run began, and a naming is final only
    /// in the period after it. Our newest document names none of them, and every document after a final naming
    /// repeats it.
    pub fn forget_void(&mut self, cx: &Context, effects: &mut Effects, unused: Period) -> bool {
        let last = unused.previous().previous();
        let denied = (self.doubted().filter(|it| self.is_denied(cx, it))).map(Handover::digest);
        let has_forgotten = self.voided.forget(effects, |it| {
            cx.newest_period() >= last || !it.may_be_named_in(last) || denied == Some(it.digest())
        });
        if has_forgotten {
            self.announce_peers(effects);
        }
        has_forgotten
    }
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
        Self {
            confirmed,
            pledges,
            denials: BTreeMap::new(),
        }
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

    /// Returns whether there was any to forget.
    fn forget(&mut self, effects: &mut Effects, is_unnamed: impl Fn(&Handover) -> bool) -> bool {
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
