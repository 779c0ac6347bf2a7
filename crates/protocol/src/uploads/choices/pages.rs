//! Hands choices on, and takes them. Each comes with its relay's signature on a date, and counts as no later than that.
//! So a liar can bar only what the relay itself has dated earlier.

use std::ops::Bound::{Excluded, Unbounded};

use lanternway_format::{
    MAX_BATCH_DESCRIPTORS, MAX_BATCH_LEAD, PublicKey, SignedDescriptor, admission::MAX_DATE_ERROR,
};

use super::{Choices, Recollection};
use crate::{
    CertificateError, Message,
    context::Context,
    effects::Effects,
    message::{ChoicePage, ChoicesWanted},
    records::RECOLLECTION,
    uploads::revisions::{self, Revisions},
};

impl Choices {
    /// Follows a catch-up after which our seat may lack some.
    pub fn recollect(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        other_holder: Option<PublicKey>,
    ) {
        let recollection = Recollection::new(cx.now.wall, other_holder);
        effects.store(RECOLLECTION, self.recollection.insert(recollection));
    }

    /// Goes on with those that it has.
    pub fn end_recollection(&mut self, effects: &mut Effects) {
        if self.recollection.take().is_some() {
            effects.forget(RECOLLECTION);
        }
    }

    /// Whether our seat may have known of a choice after this one, and we don't yet.
    pub fn may_lack_one_after(&self, descriptor: &SignedDescriptor) -> bool {
        (self.recollection.as_ref()).is_some_and(|it| descriptor.descriptor().published < it.since)
    }

    pub fn tick(&mut self, cx: &Context, effects: &mut Effects) {
        match &mut self.recollection {
            Some(it) if it.is_over(cx) => self.end_recollection(effects),
            Some(it) => it.tick(cx, effects),
            None => {}
        }
    }

    /// The answer to a peer's question, if it wants what we have. Without `has_acceptances` we lack some.
    pub fn page(&self, wanted: ChoicesWanted, has_acceptances: bool) -> Option<Message> {
        let is_whole = has_acceptances && self.recollection.is_none();
        if wanted.needs_all && !is_whole {
            return None;
        }
        let rest = (self.all).range((wanted.after.map_or(Unbounded, Excluded), Unbounded));
        let signed =
            rest.filter_map(|(key, it)| Some((*key, (it.signed_by, it.height, it.proof()?))));
        let (keys, choices): (Vec<_>, _) = signed.take(MAX_BATCH_DESCRIPTORS).unzip();
        Some(Message::Choices(ChoicePage {
            wanted,
            choices,
            next: keys.get(MAX_BATCH_DESCRIPTORS - 1).copied(),
            is_whole,
        }))
    }

    /// Takes only what is listed, or among the `taken` revisions, since liars can sign any number of others.
    pub(in crate::uploads) fn handle_page(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        taken: &Revisions,
        from: PublicKey,
        page: &ChoicePage,
    ) -> Result<(), CertificateError> {
        let turn =
            |it: &mut Recollection| it.turn_page(cx, (from, page.is_whole), page.wanted, page.next);
        if !self.recollection.as_mut().is_some_and(turn) {
            return Ok(());
        }
        for (signed_by, height, bytes) in page.choices.iter().take(MAX_BATCH_DESCRIPTORS) {
            let descriptor = SignedDescriptor::parse(bytes.clone())?;
            let (profile, published) = (descriptor.profile(), descriptor.descriptor().published);
            let entry = (cx.newest_body()).and_then(|it| it.entry(&profile.identity));
            let matters = entry.is_some_and(|it| it.profile == *profile)
                || taken.is_taken(&revisions::key(&descriptor));
            if !matters || published > cx.now.wall + MAX_DATE_ERROR {
                continue;
            }
            // Most peers hand on the same.
            let known = self.all.get(&super::key(&descriptor));
            if known.and_then(|it| it.proof()).as_ref() != Some(bytes) {
                descriptor.verify(cx.network())?;
            }
            let signed_by = published.min(cx.now.wall).min(*signed_by);
            // By our own height it would seem to have come after a late upload that follows it.
            let height = cx.height().after(MAX_BATCH_LEAD).min(*height);
            self.update(effects, &descriptor, height, |choice| {
                choice.published = choice.published.max(published);
                choice.signed_by = choice.signed_by.max(signed_by);
            });
        }
        Ok(())
    }
}
