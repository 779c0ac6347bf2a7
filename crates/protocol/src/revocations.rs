//! Revocations on their way into a document.
//!
//! Whoever has stolen a signing key can speak for its seat, and so keep the owner's vote out of
//! every merge. A revocation that travelled only in that vote would never arrive. So each authority
//! passes on the revocations that it learns of, and carries them in its own vote.

use std::collections::BTreeMap;

use lanternway_format::{Document, KeyCertificate, PublicKey, Seat};

use crate::{
    Message, Stored,
    context::Context,
    effects::Effects,
    offence::{Offence, require},
    records::{self, REVOKED, REVOKING, StartError},
};

impl Context {
    /// Remembers the revocations of a document whose committee we know.
    pub fn distrust_revoked(&mut self, effects: &mut Effects, document: &Document) {
        let (body, recorded) = (document.body(), &mut self.distrusted.recorded);
        let committee = self.trust.committee_at(body.epoch());
        let mut has_news = false;
        for revocation in body.revocations() {
            if let Some(member) = committee.and_then(|it| it.member(revocation.seat))
                && recorded.get(&member.identity) < Some(&revocation.below)
            {
                recorded.insert(member.identity, revocation.below);
                has_news = true;
                if let Some(key) = body.keys.iter().find(|it| it.seat == revocation.seat) {
                    let identity = member.identity;
                    effects.store(REVOKING.of(identity), &(identity, key.certificate));
                }
            }
        }
        if has_news {
            effects.store(REVOKED, &(self.trust.network().id(), recorded));
        }
    }
}

/// For each authority, the certificate that revokes the most. It is kept once a document has it, as
/// that document may be passed over.
#[derive(Default)]
pub(crate) struct Revocations(BTreeMap<PublicKey, KeyCertificate>);

impl Revocations {
    /// Takes back those that documents have shown. The documents may since have been voided, and the
    /// key's owner may not be there to tell us again.
    pub fn restore(cx: &mut Context, stored: &Stored) -> Result<Self, StartError> {
        let mut revocations = Self::default();
        for (_, (identity, certificate)) in records::read_all(stored, REVOKING)? {
            // Peers would refuse one that only release 0.1's rule for signatures let into a document.
            revocations.install(cx, identity, certificate).ok();
        }
        Ok(revocations)
    }

    /// Takes a peer's. One certificate for each member bounds what a liar can make us keep.
    pub fn handle(
        &mut self,
        cx: &mut Context,
        identity: PublicKey,
        certificate: KeyCertificate,
    ) -> Result<(), Offence> {
        let is_member = [&cx.committee, cx.trust.committee()]
            .iter()
            .any(|each| each.seat_of(&identity).is_some());
        if is_member || identity == cx.identity {
            self.install(cx, identity, certificate)?;
        }
        Ok(())
    }

    /// Takes our operator's, which may be of an authority that has yet to get its seat.
    pub fn install(
        &mut self,
        cx: &mut Context,
        identity: PublicKey,
        certificate: KeyCertificate,
    ) -> Result<(), Offence> {
        // A lower one adds nothing, since a revocation covers every serial below it.
        if certificate.revokes() > self.0.get(&identity).map_or(0, KeyCertificate::revokes) {
            require(
                certificate.is_from(&identity),
                Offence::ForgedRevocation(identity),
            )?;
            self.0.insert(identity, certificate);
            (cx.distrusted.heard).insert(identity, certificate.revokes());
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
