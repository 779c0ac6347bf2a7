//! An acceptance, from when it is decided until it is signed and sent.

use std::time::Duration;

use lanternway_format::{Digest, Height, Period, PublicKey};

use crate::{
    Message,
    context::Context,
    effects::{Effects, Mark},
    message::Acceptance,
    phase::Permit,
};

/// How long descriptors whose probes have answered wait for the rest of their batch.
pub(super) const STRAGGLER_WAIT: Duration = Duration::from_millis(250);

/// An acceptance that is yet to be signed.
#[derive(Clone, Copy)]
pub(super) struct Unsigned {
    pub origin: PublicKey,
    pub batch: Digest,
    pub period: Period,
    pub height: Height,
    /// A bit for each descriptor that we accept.
    pub mask: u64,
}

impl Unsigned {
    pub(super) fn send_after(self, cx: &Context, effects: &mut Effects, _: &Permit, mark: Mark) {
        let Self {
            batch,
            period,
            mask,
            ..
        } = self;
        if let Some((signer, seat)) = cx.signer(period) {
            let statement = Acceptance::statement(cx.network(), period, batch, mask);
            let endorsement = signer.endorse(seat, &statement);
            let acceptance = Acceptance { mask, endorsement };
            effects.send_after(mark, &[self.origin], Message::Accept { batch, acceptance });
        }
    }
}
