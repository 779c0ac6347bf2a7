//! Which part takes each of the peers' messages about uploads.

use std::sync::Arc;

use lanternway_format::{Period, PublicKey, SignedDescriptor};

use super::{Bundle, Ground, Proof, RECOVERED, Uploads, acceptor::Offer};
use crate::{
    Certified, Message, Offence,
    context::Context,
    effects::Effects,
    message::{Brief, Dated, SignedVote, Told},
    phase::Permit,
};

impl Uploads {
    /// Answers a question about uploads, if the message is one.
    pub fn answer(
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
                dropped: &self.reserve.dropped,
                held: &self.held,
            })?,
            Message::AskBacking(question) => {
                (self.stamper).handle_question(cx, effects, permit, from, *question)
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

    /// Takes a message about uploads that needs no permit. `next` is the period of our next vote.
    pub fn handle_message(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        from: PublicKey,
        message: Message,
        next: Option<Period>,
    ) -> Result<(), Offence> {
        match message {
            Message::Dropped(digests) => {
                let dropped = &mut self.reserve.dropped;
                (self.reposter).handle_dropped(cx, effects, dropped, from, &digests);
            }
            Message::Retired { asked, keys } => {
                self.origin.repeats.handle_answer(cx, from, asked, &keys)
            }
            Message::Unaccepted { height, uploads } => {
                (self.ledger).handle_unaccepted(cx, effects, from, height, &uploads);
            }
            Message::Accept { batch, acceptance } => self
                .origin
                .receipts
                .handle_acceptance(cx, effects, from, batch, acceptance)?,
            Message::Hold(certificate) => {
                if cx.committee.seat_of(&from).is_some()
                    && let Some(certified) =
                        (self.stamper).handle_hold(cx, &self.held, from, &certificate)?
                {
                    self.ledger.handle_certificate(cx, certified);
                }
            }
            Message::Stamp { selection, stamp } => self
                .origin
                .receipts
                .handle_stamp(cx, effects, from, selection, stamp, next)?,
            Message::Backing {
                question,
                from: period,
            } => self.stamper.handle_backing(cx, from, question, period),
            Message::ShareUsed(used) => self.stamper.handle_share_used(cx, from, used),
            _ => {}
        }
        Ok(())
    }

    /// Returns the peer's vote, if that has waited for this stretch of its roll.
    pub fn handle_told(
        &mut self,
        cx: &Context,
        from: PublicKey,
        told: &Told,
    ) -> Option<SignedVote> {
        self.spreader.handle_told(cx, &mut self.held, from, told)
    }

    /// Returns the whole vote, if the peer's roll covers it.
    pub fn handle_brief(
        &mut self,
        cx: &Context,
        from: PublicKey,
        brief: Brief,
    ) -> Option<SignedVote> {
        self.spreader.handle_brief(cx, from, brief)
    }

    /// Holds what a catch-up has recovered as if we had stamped it.
    pub fn hold_recovered(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        certified: &Certified,
        recovered: Vec<&SignedDescriptor>,
    ) {
        (self.reserve).note_hearsay(cx, effects, &self.held, certified, &recovered);
        let ground = Ground::Stamped(RECOVERED);
        self.held.hold(cx, effects, certified, recovered, ground);
    }

    /// Counts a fetched certificate against the share of the peer that sent it.
    pub fn charge(&mut self, cx: &Context, from: PublicKey, certified: &Certified) {
        (self.spreader).charge(cx, from, certified.bytes_of(&certified.descriptors));
    }

    /// Holds the descriptors that we asked for, of a certificate that has been verified.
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
        wanted: Vec<Dated>,
        in_round: impl Fn(Dated) -> Option<&'a Arc<Proof>>,
    ) {
        for each in &wanted {
            if let Some(upload) = self.held.get_mut(&each.descriptor) {
                upload.is_served = true;
            }
        }
        let prove = |wanted: Dated| {
            let proof = in_round(wanted)
                .or_else(|| self.held.to_serve(wanted, &cx.trust))
                .or_else(|| self.reposter.to_serve(wanted))?;
            Some((wanted.descriptor, proof))
        };
        for certificate in Bundle::from_iter(wanted.into_iter().filter_map(prove)).certificates() {
            let mark = self.origin.receipts.certified;
            effects.send_after(mark, &[to], Message::Certificate(certificate));
        }
    }
}
