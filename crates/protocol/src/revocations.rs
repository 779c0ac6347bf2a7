//! Revocations on their way into a document.
//!
//! Whoever has stolen a signing key can speak for its seat, and so keep the owner's vote out of
//! every merge. A revocation that travelled only in that vote would never arrive. So each authority
//! passes on the revocations that it learns of, and carries them in its own vote.

use std::collections::BTreeMap;

use lanternway_format::{KeyCertificate, PublicKey, Seat};

use crate::{
    Message,
    context::Context,
    effects::Effects,
    offence::{Offence, require},
};

/// For each authority, the certificate that revokes the most. It is kept once a document has it, as
/// that document may be passed over.
#[derive(Default)]
pub(crate) struct Revocations(BTreeMap<PublicKey, KeyCertificate>);

impl Revocations {
    pub fn handle(
        &mut self,
        cx: &Context,
        identity: PublicKey,
        certificate: KeyCertificate,
    ) -> Result<(), Offence> {
        let known = self.0.get(&identity).map_or(0, KeyCertificate::revokes);
        let is_member = [&cx.committee, cx.trust.committee()]
            .iter()
            .any(|each| each.seat_of(&identity).is_some());
        // One certificate for each member bounds what a liar can make us keep. A lower one adds
        // nothing, since a revocation covers every serial below it.
        if certificate.revokes() > known && (is_member || identity == cx.identity) {
            require(
                certificate.is_from(&identity),
                Offence::ForgedRevocation(identity),
            )?;
            self.0.insert(identity, certificate);
        }
        Ok(())
    }

    /// Tells peers of those that our newest document lacks.
    pub fn spread(&self, cx: &Context, effects: &mut Effects, peers: &[PublicKey]) {
        for (seat, certificate) in self.unrecorded(cx) {
            let identity = cx.identity_of(seat);
            effects.send_to(
                peers,
                Message::Revocation {
                    identity,
                    certificate,
                },
            );
        }
    }

    /// Those that our newest document lacks, in order of seat.
    pub fn unrecorded(&self, cx: &Context) -> Vec<(Seat, KeyCertificate)> {
        let of_seat = |seat| {
            let identity = cx.identity_of(seat);
            let certificate = self.0.get(&identity)?;
            (certificate.revokes() > cx.trust.revoked_below(&identity))
                .then_some((seat, *certificate))
        };
        cx.committee.seats().filter_map(of_seat).collect()
    }
}
