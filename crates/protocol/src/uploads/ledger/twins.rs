//! What peers are told, and what is taken from them, so that no revision gets two certificates across a loss.

use lanternway_format::{
    Digest, Height, MAX_BATCH_DESCRIPTORS, MAX_BATCH_LEAD, PublicKey, SignedDescriptor, Timestamp,
};

use super::Ledger;
use crate::{
    CertificateError, Event, UploadError,
    context::Context,
    effects::Effects,
    message::{Accepted, Authorship, Certificate, ChoicePage, Date},
    phase::Permit,
    records::HEIR,
    uploads::{
        Heir, Holdings,
        inheritance::Kept,
        revisions::{self, Key},
    },
};

impl Ledger {
    /// Our acceptances, unless they are too many to hand on.
    pub fn to_hand_on(&self, cx: &Context, held: &Holdings) -> Option<Vec<Accepted>> {
        self.inheritance.to_hand_on(cx, held)
    }

    /// Whether we have all the acceptances of our seat.
    pub fn is_whole(&self) -> bool {
        self.heir.is_none()
    }

    pub fn await_inheritance(&mut self, cx: &Context, effects: &mut Effects, heir: Heir) {
        if !heir.has_all(cx) {
            effects.store(HEIR, self.heir.insert(heir));
        } else if self.heir.take().is_some() {
            effects.forget(HEIR);
        }
        self.tell_awaited(cx, effects);
    }

    /// Its operator has told it to go on without the acceptances and choices that it lacks.
    pub fn give_up_peers(&mut self, effects: &mut Effects) {
        self.choices.end_recollection(effects);
        self.heir.iter_mut().for_each(|it| it.debtors.clear());
    }

    fn tell_awaited(&mut self, cx: &Context, effects: &mut Effects) {
        let awaited = self.heir.as_ref().map_or(Vec::new(), |it| it.awaited(cx));
        if awaited != self.awaited {
            self.awaited.clone_from(&awaited);
            effects.emit(Event::Inherits(awaited));
        }
    }

    pub fn tick(&mut self, cx: &Context, effects: &mut Effects) {
        if self.heir.take_if(|it| it.has_all(cx)).is_some() {
            effects.forget(HEIR);
        } else if let Some(heir) = &mut self.heir {
            heir.tick(cx, effects);
        }
        // The acceptances tell which choices matter.
        if self.is_whole() {
            self.choices.tick(cx, effects);
        }
        self.tell_awaited(cx, effects);
    }

    pub fn handle_choices(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        from: PublicKey,
        page: &ChoicePage,
    ) -> Result<(), CertificateError> {
        (self.choices).handle_page(cx, effects, &self.revisions, from, page)
    }

    pub fn handle_all_accepted(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        from: PublicKey,
        (asked, is_whole): (Timestamp, bool),
        answer: &[Accepted],
    ) -> Result<(), CertificateError> {
        let counts = |heir: &mut Heir| {
            (cx.committee.seat_of(&from).is_some() || heir.debtors.contains(&from))
                && heir.count(from, asked, is_whole)
        };
        match self.heir.as_mut().is_some_and(counts) {
            true => self.inherit(cx, effects, answer),
            false => Ok(()),
        }
    }

    /// Takes what one peer has handed on. What comes before a lie counts all the same.
    pub fn inherit(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        answer: &[Accepted],
    ) -> Result<(), CertificateError> {
        for some in answer.chunks(MAX_BATCH_DESCRIPTORS) {
            for (descriptor, mut kept) in self.inheritance.checked(cx, some)? {
                // A peer's answer counts only once we have its newest document.
                let height = kept.accepted.height.min(cx.height().after(MAX_BATCH_LEAD));
                kept.accepted.height = height;
                let key = revisions::key(&descriptor);
                if kept.is_proven {
                    self.revisions.recall(key, height);
                    self.choices.note(cx, effects, &descriptor, height);
                }
                self.inheritance.keep(effects, key, kept);
            }
        }
        Ok(())
    }

    /// Takes what a catch-up has recovered, which no peer hands on as an acceptance.
    pub fn inherit_stamped(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        date: Date,
        recovered: &[&SignedDescriptor],
    ) {
        for descriptor in recovered {
            (self.choices).note(cx, effects, descriptor, cx.counted_height(date));
        }
    }

    /// Must follow the admission of a renewal, whose descriptor has no signature to keep.
    pub fn keep_renewed(
        &mut self,
        effects: &mut Effects,
        descriptor: &SignedDescriptor,
        old: &Certificate,
        height: Height,
    ) {
        let authorship =
            Authorship::Certified(old.clone().carrying([descriptor.digest()].into()).into());
        let kept = Kept::own(height, authorship);
        (self.inheritance).keep(effects, revisions::key(descriptor), kept);
    }

    /// The refusal of a descriptor whose twin our seat may have accepted. One that has a certificate
    /// has no twin that could get one.
    pub(super) fn inherited_rival(&self, key: &Key) -> Option<UploadError> {
        (self.inheritance.rival_of(key)).filter(|_| !self.revisions.is_certified(key))
    }

    /// Whether we know another descriptor of the same revision as this one, which we hold.
    pub fn knows_twin_of(&self, held: &Holdings, digest: &Digest) -> bool {
        (held.get(digest)).is_some_and(|it| self.revisions.has_twin(it.relay, digest))
    }

    /// A bit for each of these whose twins we refuse for as long as a batch of this height lasts, and have never accepted.
    /// Of one that restates what is listed, it is enough that we have noted its date.
    pub fn taken_among(&self, _: &Permit, height: Height, keys: &[Key]) -> u64 {
        let is_taken = |key: &Key| {
            self.redated.contains_key(&key.2)
                || self.heir.is_none()
                    && self.revisions.lasts_as(key, height)
                    && self.revisions.holder(key.0, key.1) == Some(key.2)
                    && self.inherited_rival(key).is_none()
        };
        let keys = keys.iter().take(MAX_BATCH_DESCRIPTORS).enumerate();
        keys.fold(0, |mask, (bit, key)| mask | u64::from(is_taken(key)) << bit)
    }
}
