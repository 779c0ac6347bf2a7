//! Merges what a document says of the authorities' signing and sealing keys.

use std::collections::BTreeMap;

use lanternway_format::{
    Body, Handover, Height, KeyRecord, MAX_BATCH_LEAD, Network, PublicKey, Revocation, Seat,
};

use crate::{Ballot, Version, ballot::handover, is_expired};

/// As in a [`Body`].
pub(crate) struct Keys {
    pub keys: Vec<KeyRecord>,
    pub earlier_revocations: Vec<Revocation>,
    pub former_keys: BTreeMap<PublicKey, KeyRecord>,
}

pub(crate) fn merge(
    version: Version,
    network: &Network,
    old: &Body,
    handover: Option<&Handover>,
    ballots: &[Ballot<'_>],
) -> Keys {
    let height = old.height.next();
    let vacated = handover.filter(|handover| changes_identity(network, old, handover));
    let stays = |seat| vacated.is_none_or(|handover| handover.seat != seat);
    let kept = old.keys.iter().filter(|record| stays(record.seat));
    let mut records: BTreeMap<_, _> = kept.map(|record| (record.seat, *record)).collect();

    // A revocation belongs to the identity, so it leaves the seat with it, and comes back with it.
    let mut former_keys = BTreeMap::new();
    if version >= Version::V4 {
        former_keys.clone_from(&old.former_keys);
        if let Some(handover @ &Handover { seat, .. }) = vacated {
            let revoking =
                (old.keys.iter()).find(|it| it.seat == seat && it.revocation().is_some());
            former_keys.extend(leaver(network, old, handover).zip(revoking.copied()));
            let returning = former_keys.remove(&handover.member.identity);
            records.extend(returning.map(|record| (seat, KeyRecord { seat, ..record })));
        }
    }

    let own = ballots
        .iter()
        .map(|ballot| (ballot.seat, ballot.vote.certificate));
    // A revocation is signed by the identity key, so it counts whoever carries it. A thief can keep
    // the owner's vote out of the merge, but not four honest votes.
    let carried = ballots.iter().flat_map(|ballot| &ballot.vote.revocations);
    for (seat, certificate) in own.chain(carried.copied()) {
        let record = records.entry(seat).or_insert(KeyRecord {
            seat,
            revoked_below: 0,
            revoked_since: Height::ZERO,
            certificate,
        });
        if certificate.serial > record.certificate.serial {
            record.certificate = certificate;
        }
        if certificate.revokes() > record.revoked_below {
            (record.revoked_below, record.revoked_since) = (certificate.revokes(), height);
        }
    }

    // Each revocation spares the batches dated up to shortly after it. So an earlier revocation is kept until
    // all that the next one spares have expired. Otherwise the keys that it revoked would count again for
    // those batches.
    let latest = records.values().filter_map(KeyRecord::revocation);
    let mut all: Vec<_> = old
        .revocations()
        .filter(|each| stays(each.seat))
        .chain(latest)
        .collect();
    all.sort_unstable();
    all.dedup();
    let matters = |pair: &&[Revocation]| {
        pair[0].seat == pair[1].seat && !is_expired(pair[1].since.after(MAX_BATCH_LEAD), height)
    };
    let earlier = all.windows(2).filter(matters).map(|pair| pair[0]).collect();
    Keys {
        keys: records.into_values().collect(),
        earlier_revocations: earlier,
        former_keys,
    }
}

/// Keys of a kind that each voter states for itself, given the parent's. A seat keeps its key while its authority is
/// away, but not for a newcomer.
pub(crate) fn stated(
    network: &Network,
    old: &Body,
    ballots: &[Ballot<'_>],
    mut keys: BTreeMap<Seat, PublicKey>,
    key_in: impl Fn(&Ballot<'_>) -> Option<PublicKey>,
) -> BTreeMap<Seat, PublicKey> {
    let handover = handover(ballots);
    if let Some(vacated) = handover.filter(|handover| changes_identity(network, old, handover)) {
        keys.remove(&vacated.seat);
    }
    let stated = |ballot: &Ballot<'_>| Some((ballot.seat, key_in(ballot)?));
    keys.extend(ballots.iter().filter_map(stated));
    keys
}

/// Whether the seat goes to another authority, and not just to another address.
fn changes_identity(network: &Network, old: &Body, handover: &Handover) -> bool {
    leaver(network, old, handover) != Some(handover.member.identity)
}

/// The identity that has the seat before this hand-over.
fn leaver(network: &Network, old: &Body, handover: &Handover) -> Option<PublicKey> {
    let earlier = (old.handovers.iter()).rfind(|earlier| earlier.seat == handover.seat);
    let leaver = earlier
        .map(|earlier| &earlier.member)
        .or(network.founders().member(handover.seat));
    leaver.map(|leaver| leaver.identity)
}
