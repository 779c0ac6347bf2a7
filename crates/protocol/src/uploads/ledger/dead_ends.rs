//! Frees the room of an accepted upload once no certificate can rest on our acceptance.
//!
//! Uploads that split the authorities would otherwise block their range until their batches expired. An
//! origin's word won't do, since a liar may hold a certificate back. But an authority accepts no batch that
//! is more than [`MAX_BATCH_LEAD`] below its own height. If a quorum are past that and have never accepted the
//! upload, no quorum ever will, as any two share an honest authority.

use std::collections::BTreeMap;

use lanternway_format::{Digest, Height, MAX_BATCH_LEAD, PublicKey, Seat};

use super::{Ledger, WaitingUpload};
use crate::{Message, context::Context, effects::Effects, phase::Permit, uploads::revisions::Key};

/// So many fit in a message many times over. The rest are asked about at later documents.
const MAX_ASKED: usize = 1024;

/// For each upload that we have asked about since the newest document, who has never accepted it, and at
/// what height it said so.
#[derive(Default)]
pub(super) struct Inquiry(BTreeMap<Digest, (Key, BTreeMap<Seat, Height>)>);

impl Ledger {
    pub(super) fn ask_about_dead_ends(&mut self, cx: &Context, effects: &mut Effects) {
        let all = self.waiting.all().filter(|it| it.origin.is_some());
        let keys = all.map(WaitingUpload::revision);
        let old = keys.filter(|key| self.is_too_late_to_accept(key, cx.height()));
        let keys = Vec::from_iter(old.take(MAX_ASKED));
        self.inquiry = Inquiry(
            keys.iter()
                .map(|key| (key.2, (*key, BTreeMap::new())))
                .collect(),
        );
        if !keys.is_empty() {
            effects.send_to(&cx.peers(), Message::AskUnaccepted(keys));
        }
    }

    /// Whether an authority of this height refuses every batch in which we have accepted an upload.
    fn is_too_late_to_accept(&self, key: &Key, height: Height) -> bool {
        let last = self.revisions.uncertified_height(key);
        last.is_some_and(|last| height > last.after(MAX_BATCH_LEAD))
    }

    /// Tells a peer which of these uploads we have neither accepted nor seen certified.
    pub fn handle_question(
        &self,
        cx: &Context,
        effects: &mut Effects,
        _: &Permit,
        from: PublicKey,
        keys: &[Key],
    ) {
        let unknown = keys
            .iter()
            .take(MAX_ASKED)
            .filter(|key| !self.revisions.is_taken(key));
        let (height, uploads) = (cx.height(), unknown.map(|key| key.2).collect());
        effects.send(from, Message::Unaccepted { height, uploads });
    }

    pub fn handle_unaccepted(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        from: PublicKey,
        height: Height,
        uploads: &[Digest],
    ) {
        let Some(seat) = cx.committee.seat_of(&from) else {
            return;
        };
        for digest in uploads {
            let Some((_, said)) = self.inquiry.0.get_mut(digest) else {
                continue;
            };
            said.insert(seat, height);
            // We may have accepted it in a later batch since we asked.
            let (key, said) = &self.inquiry.0[digest];
            let never = said
                .values()
                .filter(|it| self.is_too_late_to_accept(key, **it));
            if never.count() < cx.committee.quorum() {
                continue;
            }
            let is_it = |it: &&WaitingUpload| it.digest == *digest && !it.is_refunded;
            let Some(upload) = self.waiting.of(key.0).find(is_it).cloned() else {
                continue;
            };
            self.waiting.refund(effects, *digest, &upload.profile);
            (self.budgets).refund(&upload.profile, upload.held().prefix_bytes, false);
        }
    }
}
