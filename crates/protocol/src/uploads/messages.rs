//! Passes peers' messages on uploads to the parts that need them.

use std::{collections::BTreeSet, sync::Arc};

use lanternway_format::{Digest, Fingerprint, Period, PublicKey, SignedDescriptor};

use super::{Bundle, Ground, Proof, RECOVERED, Refill, Uploads, acceptor::Offer};
use crate::{
    Certified, Message, Offence,
    context::Context,
    effects::{Effects, Mark},
    message::{Brief, Certificate, Date, Dated, SignedVote, Told},
    phase::Permit,
};

impl Uploads {
    /// Answers a question about uploads, if the message is one.
    pub fn handle_question(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        permit: &Permit,
        from: PublicKey,
        question: &Message,
    ) -> Result<(), Offence> {
        let ledger = &mut self.ledger;
        let mut accept =
            |offer| (self.acceptor).handle_batch(cx, effects, ledger, permit, from, offer);
        match question {
            Message::Admit(batch) => {
                accept(Offer::Signed(batch))?;
                let seen =
                    (batch.header.descriptors.iter()).filter(|it| self.acceptor.has_seen(it));
                seen.for_each(|it| self.origin.carried.note(cx, from, *it));
            }
            Message::Renew(renewal) => accept(Offer::Renewal {
                renewal,
                reserve: &mut self.reserve,
                held: &self.held,
            })?,
            Message::AskBacking(question) => {
                (self.stamper).handle_question(effects, permit, from, *question)
            }
            Message::AskUnaccepted(keys) => ledger.handle_question(cx, effects, permit, from, keys),
            &Message::AskRetired { asked, ref keys } => {
                let keys = ledger.retired_among(cx, permit, keys);
                effects.send(from, Message::Retired { asked, keys });
            }
            _ => {}
        }
        Ok(())
    }

    /// Takes a message that needs no [`Permit`] and concerns nothing but uploads, if it is one. `next` is our next vote's period.
    pub fn handle_message(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        from: PublicKey,
        message: Message,
        next: Option<Period>,
    ) -> Result<(), Offence> {
        let receipts = &mut self.origin.receipts;
        match message {
            Message::Accept { batch, acceptance } => {
                receipts.handle_acceptance(cx, from, batch, acceptance)?
            }
            Message::Stamp { selection, stamp } => {
                receipts.handle_stamp(cx, effects, from, selection, stamp, next)?
            }
            Message::Retired { asked, keys } => {
                (self.origin.repeats).handle_answer(cx, from, asked, &keys)
            }
            Message::Unaccepted { height, uploads } => {
                (self.ledger).handle_unaccepted(cx, effects, from, height, &uploads)
            }
            Message::Backing {
                question,
                from: period,
            } => self.stamper.handle_backing(cx, from, question, period),
            Message::ShareUsed(used) => self.stamper.handle_share_used(cx, from, used),
            Message::Reserve { last, certificates } => {
                let stores = (&mut self.reserve, &self.held);
                (self.refill).handle_answer(cx, effects, stores, (from, last), certificates);
            }
            _ => {}
        }
        Ok(())
    }

    pub fn handle_hold(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        from: PublicKey,
        certificate: &Certificate,
    ) -> Result<(), Offence> {
        let held = &self.held;
        let signatures = &mut self.ledger.signatures;
        let has_signatures = |certified: &_| {
            (self.acceptor).keep_signatures(cx, effects, signatures, (certificate, certified))
        };
        if cx.committee.seat_of(&from).is_some()
            && self.reserve.has_room_for(certificate)
            && let Some(certified) =
                self.stamper
                    .handle_hold(cx, held, from, certificate, has_signatures)?
        {
            // Its acceptances have been checked only if we have yet to stamp some.
            let new = certified.carried().filter(|it| !held.has_stamped(*it));
            let unsigned =
                (new.map(|it| it.descriptor)).filter(|it| self.ledger.signatures.get(it).is_none());
            (self.reserve.words).note_unsigned(cx, effects, certified, unsigned);
            self.ledger.handle_certificate(cx, certified);
            self.origin.carried.handle_certificate(cx, certified);
        }
        Ok(())
    }

    /// Returns the peer's vote, if it came in brief and can now be read.
    pub fn handle_told(
        &mut self,
        cx: &Context,
        from: PublicKey,
        told: &Told,
    ) -> Option<SignedVote> {
        self.spreader.handle_told(cx, &mut self.held, from, told)
    }

    /// Returns the whole vote, if we have been told of all that it names.
    pub fn handle_brief(
        &mut self,
        cx: &Context,
        from: PublicKey,
        brief: Brief,
    ) -> Option<SignedVote> {
        self.spreader.handle_brief(cx, from, brief)
    }

    /// Holds those of a checked certificate's descriptors that our seat may have stamped before. Returns the new ones.
    pub fn hold_recovered(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        from: PublicKey,
        (certificate, certified): (&Certificate, &Certified),
        recovered: Vec<&SignedDescriptor>,
    ) -> Vec<Digest> {
        let signatures = &mut self.ledger.signatures;
        signatures.keep_recovered(cx, effects, from, (certificate, certified), &recovered);
        for digest in recovered.iter().map(|it| it.digest()) {
            let is_whole = !cx.all_send_signatures() || signatures.get(&digest).is_some();
            self.held.note_recovered(from, digest, is_whole);
        }
        let unsigned =
            (recovered.iter().map(|it| it.digest())).filter(|it| signatures.get(it).is_none());
        (self.reserve.words).note_unsigned(cx, effects, certified, unsigned);
        let ground = Ground::Stamped(RECOVERED);
        self.held.hold(cx, effects, certified, recovered, ground)
    }

    /// Has peers fetch before the cut what we have recovered since we are ready.
    pub fn tell_recovered(&mut self, descriptors: &[Digest]) {
        self.spreader.tell_stamped(&self.held, descriptors);
    }

    /// Counts a fetched certificate against the share of the peer that sent it.
    pub fn charge_fetch(&mut self, cx: &Context, from: PublicKey, certified: &Certified) {
        (self.spreader).charge(cx, from, certified.bytes_of(&certified.descriptors));
    }

    /// Holds those of a checked certificate's descriptors that we asked for.
    pub fn hold_fetched(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        certified: &Certified,
        asked: Vec<&SignedDescriptor>,
    ) {
        (self.held).hold(cx, effects, certified, asked, Ground::Fetched);
        self.ledger.handle_certificate(cx, certified);
    }

    /// Answers a request for descriptors, with each certificate once.
    pub fn serve<'a>(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        to: PublicKey,
        wanted: impl Iterator<Item = Dated>,
        in_round: impl Fn(Dated) -> Option<&'a Arc<Proof>>,
    ) {
        let wanted: Vec<_> = wanted.collect();
        for each in &wanted {
            if let Some(upload) = self.held.get_mut(&each.descriptor) {
                upload.is_served = true;
            }
        }
        let prove = |wanted: Dated| {
            let proof = in_round(wanted).or_else(|| {
                self.held
                    .to_serve(wanted, &cx.trust, self.reposter.to_serve(wanted))
            })?;
            Some((wanted.descriptor, proof))
        };
        let exact = BTreeSet::from_iter(&wanted);
        for certificate in
            Bundle::from_iter(wanted.iter().copied().filter_map(prove)).certificates()
        {
            // A vote needs no signature, and any certificate that lasts. One that catches up asks for the very one.
            let date = Date::of(&certificate.batch.header);
            let certificate = certificate.with_signatures(|&descriptor| {
                exact.get(&Dated { descriptor, date })?;
                (self.ledger.signatures.get(&descriptor)).or(self.reposter.signed(&descriptor))
            });
            effects.send_after(Mark::NONE, &[to], Message::Certificate(certificate));
        }
    }

    /// Answers a peer that was lost with a page of our reserve.
    pub fn serve_reserve(
        &self,
        cx: &Context,
        effects: &mut Effects,
        to: PublicKey,
        keys: &[Fingerprint],
    ) {
        if let Some(answer) = Refill::answer(cx, &self.reserve, keys) {
            effects.send_after(Mark::NONE, &[to], answer);
        }
    }
}
