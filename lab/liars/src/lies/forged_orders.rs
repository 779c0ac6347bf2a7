//! Puts the liars' identity keys to every use that a vote has for one. Some of these votes must be
//! refused, and the others must do no harm.

use lanternway_format::{KeyCertificate, MergeOrder, Period, Seat, Timestamp, testing};
use lanternway_merge::Vote;
use lanternway_protocol::Message;
use rand::{Rng as _, seq::IndexedRandom as _};

use crate::{
    Lie, NEXT_MERGE_VERSION,
    behaviour::Behaviour,
    cabal::{Cabal, Letter},
};

pub(super) struct ForgedOrders;

impl Behaviour for ForgedOrders {
    fn beat(&mut self, cabal: &mut Cabal) -> Vec<Letter> {
        let forged = against_a_victim(cabal).filter(|_| cabal.rng.random_ratio(1, 10));
        let message = forged.map(|(seat, certificate)| Message::Revocation {
            identity: cabal.trust.committee().members()[seat.index()].identity,
            certificate,
        });
        cabal.to_victims(message)
    }

    fn send(&mut self, cabal: &mut Cabal, letter: Letter) -> Option<Letter> {
        Some(cabal.rewrite_vote(letter, (Lie::ForgedOrders, 0), edit))
    }
}

fn edit(cabal: &mut Cabal, vote: &mut Vote) {
    match cabal.rng.random_range(0..4) {
        0 => vote.revocations = against_a_victim(cabal).into_iter().collect(),
        1 => vote.settings.merge.order = Some(order_of_the_liars(cabal)),
        2 => vote.revocations = against_the_accomplice(cabal).into_iter().collect(),
        _ => vote.certificate = unusable_key(cabal).unwrap_or(vote.certificate),
    }
}

/// A revocation of all of an honest seat's keys, by a liar's identity key.
fn against_a_victim(cabal: &Cabal) -> Option<(Seat, KeyCertificate)> {
    let victim = *cabal.victims().choose(&mut cabal.agreed("victim"))?;
    let forged = testing::signer(cabal.identities.first()?, u32::MAX, u32::MAX);
    Some((
        cabal.trust.committee().seat_of(&victim)?,
        forged.certificate,
    ))
}

/// A true revocation of the other liar's key, which the node inside that liar doesn't expect. It
/// claims to revoke every key, its own too.
fn against_the_accomplice(cabal: &Cabal) -> Option<(Seat, KeyCertificate)> {
    let (seat, signer) = *cabal.seated(cabal.epoch()).get(1)?;
    let identity = cabal.identity_key(&signer.identity)?;
    let serial = signer.certificate.serial + 1;
    Some((
        seat,
        testing::signer(identity, serial, u32::MAX).certificate,
    ))
}

fn order_of_the_liars(cabal: &Cabal) -> MergeOrder {
    let mut order = MergeOrder {
        version: NEXT_MERGE_VERSION,
        from: cabal.period,
        until: Period(u64::MAX),
        approvals: Vec::new(),
    };
    for (seat, signer) in cabal.seated(cabal.epoch()) {
        if let Some(identity) = cabal.identity_key(&signer.identity) {
            order.approve(cabal.network().id(), seat, identity);
        }
    }
    order
}

/// A true certificate with the last serial, for a time that never comes. Every document then lists it.
fn unusable_key(cabal: &Cabal) -> Option<KeyCertificate> {
    let identity = cabal.identity_key(&cabal.signer.identity)?;
    let (key, never) = (cabal.signer.certificate.key, Timestamp(u64::MAX));
    Some(KeyCertificate::issue(
        identity,
        key,
        u32::MAX,
        0,
        never..never,
    ))
}
