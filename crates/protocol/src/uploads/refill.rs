//! Gets the [reserve](super::reserve) back from peers, after a lost disk, a hand-over, or a reboot that may hide a snapshot.
//!
//! A catch-up hands on only what no final list shows. But operators may void any list, and an upload would then be lost
//! if all its stampers had lost their disks in turn. So one that was lost asks each peer for the uploads that it lacks.
//!
//! It takes only what its own list shows, with the relay's signature. That is at most one upload of each key from each
//! peer, and none that could displace another. It asks between rounds, and no vote or stamp waits for an answer.
//!
//! That takes minutes in a large network, so the highest revisions come first. A voiding takes back only the latest
//! lists, and a command that has ended, such as a farewell, has the time as its revision and nobody to upload it again.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use lanternway_format::{Fingerprint, Period, PublicKey, Revoked, SignedDescriptor, Standing};

use super::{Holdings, Reserve, late, may_recover};
use crate::{
    Certified, Message, Stored,
    context::Context,
    effects::{Effects, Mark},
    message::Certificate,
    records::{self, REFILL, StartError},
};

/// So many certificates of the largest descriptors fit in a small message.
const KEYS_IN_A_PAGE: usize = 32;

/// A key, in the order of asking.
type Place = (Reverse<Option<u32>>, Fingerprint);

/// It runs for as long as its record is stored.
#[derive(Default)]
pub(crate) struct Refill(Option<Progress>);

#[derive(Default)]
struct Progress {
    /// The peers that have been asked for every key. Only this is stored.
    done: BTreeSet<PublicKey>,
    /// What each of the others has answered for. A key's place changes with its revision, so the last won't do.
    answered: BTreeMap<PublicKey, BTreeSet<Place>>,
    asked: BTreeMap<PublicKey, Vec<Place>>,
    /// The keys that we lack an upload of, by the list of this period.
    lacking: (Period, BTreeSet<Place>),
    turn: usize,
    next_turn: Duration,
}

impl Refill {
    pub fn restore(stored: &Stored) -> Result<Self, StartError> {
        let progress = |done| Progress {
            done,
            ..Progress::default()
        };
        Ok(Self(records::read(stored, REFILL)?.map(progress)))
    }

    /// For as long as we are lost, and once after a reboot.
    pub fn handle_loss(&mut self, effects: &mut Effects) {
        let earlier = self.0.replace(Progress::default());
        if earlier.is_none_or(|it| !it.done.is_empty()) {
            effects.store(REFILL, &BTreeSet::<PublicKey>::new());
        }
    }

    /// Asks the peers in turn, so that a silent one holds up no other.
    pub fn tick(&mut self, cx: &Context, effects: &mut Effects, reserve: &Reserve) {
        let (Some(progress), Some(body)) = (&mut self.0, cx.newest_body()) else {
            return;
        };
        if cx.is_round_running() || !effects.every(&mut progress.next_turn, cx.timing.resend) {
            return;
        }
        if progress.lacking.0 != body.period {
            let listed =
                (body.entries.iter().map(|it| it.id())).chain(body.retired.keys().copied());
            let left = body.left().flat_map(|it| it.entries).map(|(id, _)| id);
            let mut lacking = BTreeSet::from_iter(listed.chain(left));
            reserve
                .proven_keys(cx)
                .for_each(|it| _ = lacking.remove(&it));
            progress.lacking = (
                body.period,
                lacking.into_iter().map(|it| place(cx, it)).collect(),
            );
        }
        let mut peers = cx.peers();
        peers.retain(|it| !progress.done.contains(it));
        if peers.is_empty() || progress.lacking.1.is_empty() {
            self.0 = None;
            return effects.forget(REFILL);
        }
        progress.turn += 1;
        let peer = peers[progress.turn % peers.len()];
        let next = (progress.lacking.1).difference(progress.answered.entry(peer).or_default());
        let keys = Vec::from_iter(next.take(KEYS_IN_A_PAGE).copied());
        if keys.is_empty() {
            progress.done.insert(peer);
            return effects.store(REFILL, &progress.done);
        }
        let question = Message::AskReserve(keys.iter().map(|(_, id)| *id).collect());
        progress.asked.insert(peer, keys);
        effects.send_after(Mark::NONE, &[peer], question);
    }

    /// The answer to a peer's question, which names the last key that it is for.
    pub fn answer(cx: &Context, reserve: &Reserve, keys: &[Fingerprint]) -> Option<Message> {
        let keys = &keys[..keys.len().min(KEYS_IN_A_PAGE)];
        Some(Message::Reserve {
            last: *keys.last()?,
            certificates: reserve.newest_of(cx, keys),
        })
    }

    pub fn handle_answer(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        (reserve, held): (&mut Reserve, &Holdings),
        (from, last): (PublicKey, Fingerprint),
        certificates: Vec<Certificate>,
    ) {
        let Some(progress) = &mut self.0 else { return };
        let asked = progress.asked.remove(&from).unwrap_or_default();
        if asked.last().is_none_or(|(_, id)| *id != last) {
            return;
        }
        progress.answered.entry(from).or_default().extend(&asked);
        let mut keys = BTreeSet::from_iter(asked.iter().map(|(_, id)| *id));
        for certificate in certificates.into_iter().take(KEYS_IN_A_PAGE) {
            // The peer may know of a committee, or have a list, that we don't.
            let Ok(certified) = Certified::unchecked(&certificate, cx.committee.quorum()) else {
                continue;
            };
            let signed = (certificate.signed())
                .filter(|(digest, _)| certified.carried().any(|it| it.descriptor == *digest))
                .filter_map(|(_, bytes)| SignedDescriptor::parse(bytes.clone()).ok())
                .filter(|it| keys.remove(&it.profile().identity.id()) && is_shown(cx, it))
                .filter(|it| it.verify(cx.network()).is_ok());
            let signed = BTreeMap::from_iter(signed.map(|it| (it.digest(), it)));
            if signed.is_empty()
                || !may_recover(cx, certified.date)
                || certified.verify(&cx.trust, Revoked::Ignored).is_err()
            {
                continue;
            }
            // Old keys can forge a certificate whose date puts it below the floor, so only a proven one ends the search.
            for (_, proven) in signed.iter().filter(|it| certified.proves(cx, *it.0)) {
                progress
                    .lacking
                    .1
                    .remove(&place(cx, proven.profile().identity.id()));
            }
            let kept = (certified.certificate().clone())
                .carrying(signed.keys().copied().collect())
                .with_signatures(|it| Some(signed.get(it)?.bytes()));
            reserve.refill(cx, effects, &held.undone, kept);
        }
    }
}

fn place(cx: &Context, id: Fingerprint) -> Place {
    let listed = (cx.newest_body()).and_then(|body| Some(body.find(id)?.profile.revision));
    (Reverse(listed.or(cx.departures.revision(id))), id)
}

/// Whether it is the very upload that the list has for its key, and no twin of that.
fn is_shown(cx: &Context, descriptor: &SignedDescriptor) -> bool {
    let (profile, id) = (descriptor.profile(), descriptor.profile().identity.id());
    let entry = cx.newest_body().and_then(|body| body.find(id));
    late::is_newest(cx, id, profile.rank())
        && (profile.standing == Standing::Retired
            || entry.is_none_or(|it| descriptor.is_shown_by(it)))
}
