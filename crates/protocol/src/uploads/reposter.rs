//! Posts a stamped upload again, when a document that owed it lacks it.
//!
//! That takes more faults than promise 3 allows, such as a disk snapshot beside two liars. The honest holders
//! that are left still name the upload, but their votes may be cut off or left out until its certificate expires.
//! So after each such document a holder acts as its origin, and all who stamp it then name it too.
//!
//! - While the certificate may be stamped, it is sent as it is. Peers of every release take that.
//! - After that it is *renewed*: peers admit its descriptors to a new batch, at the usual price, and
//!   [whatever their dates](super::late).
//!
//! Nothing here is stored. What is owed follows from the [`Holdings`], the [`Reserve`] and the newest document,
//! so no refusal, outage or restart can end it. Nor can a lost disk or seat, since a peer that catches up is given it too.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use lanternway_format::{BatchHeader, Digest, Fingerprint, Period, SignedDescriptor};

use super::{
    Ground, Holdings, Proof, RECOVERED, Rate, Reserve, Signatures, Stamper, Undone,
    dates::may_stamp, holdings::Missing, late::first_probe_serves, may_recover, origin::heading,
    previous_release::words::Words, receipts::Receipts,
};
use crate::{
    Certified, Message,
    certified::Basis,
    context::Context,
    effects::Effects,
    message::{Batch, Certificate, Dated},
};

/// Posts take at most this part of our share, so that liars who leave our votes out can't crowd out our relays.
const PART_OF_SHARE: u32 = 4;

#[derive(Default)]
pub(crate) struct Reposter {
    /// What is yet to be posted since the newest document, last first.
    queue: Vec<Post>,
    next_turn: Duration,
    /// What is owed, as its relays signed it.
    signed: BTreeMap<Digest, Bytes>,
    /// What is owed, where a peer that catches up would take its certificate.
    to_hand_on: BTreeMap<Dated, Arc<Proof>>,
}

struct Post {
    certified: Certified,
    owed: Vec<SignedDescriptor>,
    /// Whether we know that its relays signed them, whatever the certificate's keys are worth.
    is_sure: bool,
}

impl Reposter {
    /// Finds all that is owed, at the start, after catching up and after each document.
    pub fn start_again(
        &mut self,
        cx: &Context,
        held: &Holdings,
        reserve: &Reserve,
        signatures: &Signatures,
    ) {
        (self.queue, self.signed, self.to_hand_on) = Default::default();
        let mut open = |it: Missing| {
            let stored = it.certificate.with_signatures(|it| signatures.get(it));
            (self.signed).extend(stored.signed().map(|(digest, it)| (digest, it.clone())));
            open(cx, &held.undone, &stored, &it.uploads)
        };
        let mut missing = Vec::from_iter(reserve.missing().filter_map(&mut open));
        let reserved = missing.len();
        missing.extend(held.missing(cx).filter_map(open));
        let named = highest_ranks(held.stamped_ranks(cx));
        // An earlier upload could be listed before the one that replaces it. But a liar may have given us a later one that
        // no probe would pass, so that stands in only while our votes name it or its certificate proves it.
        let proven = missing.iter().flat_map(|(certified, owed)| {
            let proven = owed.iter().filter(|it| certified.proves(cx, it.digest()));
            proven.map(relay_and_rank)
        });
        let best = highest_ranks(proven.chain(named.clone()));
        for (place, (certified, mut owed)) in missing.into_iter().enumerate() {
            self.note_to_hand_on(cx, held, &certified, &owed);
            let is_sure = |it: &SignedDescriptor| {
                self.signed.contains_key(&it.digest()) || reserve.words.has(&it.digest())
            };
            owed.retain(|it| {
                let (relay, rank) = relay_and_rank(it);
                let is_renewed = place < reserved && named.get(&relay) == Some(&rank);
                !is_renewed
                    && best.get(&relay) <= Some(&rank)
                    && (is_sure(it) || certified.proves(cx, it.digest()))
            });
            if !owed.is_empty() {
                self.queue.push(Post {
                    is_sure: owed.iter().all(is_sure),
                    certified,
                    owed,
                });
            }
        }
        // A period may be too short for all, so each has an order of its own. A batch's later certificates
        // leave out what its earlier ones carried, and are stamped only after those.
        self.queue.sort_by_cached_key(|post| {
            let (certified, first) = (&post.certified, &post.owed[0]);
            // Liars can forge the rest.
            let is_true = certified.proves(cx, first.digest());
            // Peers would ignore it while they probe for another certificate of the same uploads.
            let goes_first = first_probe_serves(cx, first, certified.date);
            let lot = Digest::of_value(&(cx.newest_period(), certified.batch));
            (is_true, goes_first, lot, !certified.mask)
        });
    }

    fn note_to_hand_on(
        &mut self,
        cx: &Context,
        held: &Holdings,
        certified: &Certified,
        owed: &[SignedDescriptor],
    ) {
        let (digests, date) = (owed.iter().map(|it| it.digest()), certified.date);
        let ground = Ground::Stamped(RECOVERED);
        let proof = held.new_proof(cx, certified, digests.clone().collect(), ground);
        if let Some(proof) = proof.filter(|it| !it.is_suspect && may_recover(cx, date)) {
            let proof = Arc::new(proof);
            let entry = |descriptor| (Dated { descriptor, date }, proof.clone());
            self.to_hand_on.extend(digests.map(entry));
        }
    }

    /// Adds what is owed to the uploads that we name for a peer that catches up. It may have been a holder.
    pub fn hand_on(&self, mut named: Vec<Dated>) -> Vec<Dated> {
        let known = BTreeSet::from_iter(&named);
        let mut more = Vec::from_iter(self.to_hand_on.iter().filter(|it| !known.contains(it.0)));
        more.sort_by_key(|(_, proof)| &proof.record);
        named.extend(more.into_iter().map(|(upload, _)| *upload));
        named
    }

    pub fn to_serve(&self, wanted: Dated) -> Option<&Arc<Proof>> {
        self.to_hand_on.get(&wanted)
    }

    /// An upload that is owed, as its relay signed it.
    pub fn signed(&self, descriptor: &Digest) -> Option<&Bytes> {
        self.signed.get(descriptor)
    }

    /// `next` is the next period that we vote in.
    pub fn tick(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        receipts: &mut Receipts,
        stamper: &mut Stamper,
        next: Period,
    ) {
        if self.queue.is_empty() || cx.is_round_running() || !effects.wait_until(self.next_turn) {
            return;
        }
        let Ok((origin, period, height)) = heading(cx, Some(next)) else {
            return;
        };
        let Some(post) = self
            .queue
            .pop_if(|it| it.bytes() <= stamper.own_room_bytes(cx))
        else {
            return;
        };
        let sending_time = Rate::of_an_origin(cx).time_for(post.bytes());
        self.next_turn = cx.after(sending_time * PART_OF_SHARE);
        effects.wake_at(self.next_turn);

        let Post {
            certified,
            owed,
            is_sure,
        } = post;
        let certificate = (certified.certificate().clone()).with_signatures(|it| self.signed(it));
        if may_stamp(cx, certified.date, next)
            && !certificate.has_revoked_key(&cx.trust, &Basis::of(cx.newest_body()))
        {
            stamper.use_own_share(cx, sending_time);
            return effects.send_to(&cx.peers(), Message::Hold(certificate));
        }
        let header = BatchHeader {
            epoch: cx.committee.epoch(),
            origin,
            period,
            height,
            descriptors: owed.iter().map(SignedDescriptor::digest).collect(),
        };
        let old = certificate.carrying(header.descriptors.iter().copied().collect());
        let signed =
            |it: &SignedDescriptor| self.signed(&it.digest()).unwrap_or(it.bytes()).clone();
        let batch = Batch {
            header: header.clone(),
            descriptors: owed.iter().map(signed).collect(),
        };
        let renewal = Words::renewal(cx, header, old.seated_by(&certified.handovers), is_sure);
        receipts.renew(cx, effects, batch, renewal);
    }
}

fn highest_ranks(uploads: impl Iterator<Item = (Fingerprint, u64)>) -> BTreeMap<Fingerprint, u64> {
    let mut highest = BTreeMap::new();
    for (relay, rank) in uploads {
        let known = highest.entry(relay).or_insert(rank);
        *known = rank.max(*known);
    }
    highest
}

impl Post {
    fn bytes(&self) -> usize {
        self.certified.bytes_of(&self.certified.descriptors)
    }
}

/// A stored certificate, and its descriptors of these relays and ranks, unless there is nothing that peers could take.
fn open(
    cx: &Context,
    undone: &Undone,
    stored: &Certificate,
    uploads: &[(Fingerprint, u64)],
) -> Option<(Certified, Vec<SignedDescriptor>)> {
    let certified = undone.read(cx, stored)?;
    let mut owed = certified.descriptors.clone();
    owed.retain(|it| uploads.contains(&relay_and_rank(it)));
    (!owed.is_empty()).then_some((certified, owed))
}

fn relay_and_rank(descriptor: &SignedDescriptor) -> (Fingerprint, u64) {
    let profile = descriptor.profile();
    (profile.identity.id(), profile.rank())
}
