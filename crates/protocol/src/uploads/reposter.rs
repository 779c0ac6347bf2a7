//! Posts a stamped upload again, when a document that owed it lacks it.
//!
//! That takes more faults than promise 3 allows, such as a disk snapshot beside two liars. The honest holders
//! that are left still name the upload, but their votes may be cut off or left out until its certificate expires.
//! So after each such document a holder acts as its origin, and all who stamp it then name it too.
//!
//! - While the certificate may be stamped, it is sent as it is. Peers of every release take that.
//! - After that it is *renewed*: peers admit its descriptors to a new batch, at the usual price. The old
//!   certificate and the holders' words [stand in](super::renewals) for the relays' signatures.
//!
//! Nothing here is stored. What is owed follows from the [`Holdings`], the [`Reserve`] and the newest document,
//! so no refusal, outage or restart can end it. Nor can a lost disk or seat, since a peer that catches up is given it too.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use lanternway_format::{
    BatchHeader, Digest, Fingerprint, Period, PublicKey, Seat, SignedDescriptor,
};

use super::{
    Dropped, Ground, Holdings, Proof, RECOVERED, Rate, Reserve, Stamper, Undone, may_recover,
    origin::heading, receipts::Receipts, renewals::first_probe_serves, stamper::may_stamp,
};
use crate::{
    Certified, Message,
    certified::{Basis, Date, Dated},
    context::Context,
    effects::Effects,
    message::{Batch, Certificate, Renewal},
};

/// Posts take at most this part of our share, so that liars who leave our votes out can't crowd out our relays.
const PART_OF_SHARE: u32 = 4;

#[derive(Default)]
pub(crate) struct Reposter {
    /// What is yet to be posted since the newest document, last first.
    queue: Vec<Post>,
    next_turn: Duration,
    /// The descriptors that we have asked to renew since the newest document.
    asked: BTreeMap<Digest, Asked>,
    /// What is owed, where a peer that catches up would take its certificate.
    to_hand_on: BTreeMap<Dated, Arc<Proof>>,
}

/// A stamped certificate, and the relay and rank of each of its uploads that the newest document lacks.
pub(super) struct Missing {
    pub certificate: Certificate,
    pub uploads: Vec<(Fingerprint, u64)>,
}

struct Post {
    /// With any signatures of its relays.
    stored: Certificate,
    certified: Certified,
    owed: Vec<SignedDescriptor>,
    held_since: Period,
}

struct Asked {
    relay: Fingerprint,
    rank: u64,
    /// That of the earliest certificate, since an answer doesn't say which it is to.
    date: Date,
    /// Those who say that it was listed, and has been dropped.
    witnesses: BTreeSet<Seat>,
}

impl Reposter {
    /// Finds all that is owed, at the start, after catching up and after each document.
    pub fn start_again(&mut self, cx: &Context, held: &Holdings, reserve: &Reserve) {
        let reserved = Vec::from_iter(reserve.missing());
        (self.queue, self.asked, self.to_hand_on) = Default::default();
        let open = |it: Missing| it.open(cx, &held.undone);
        let mut missing = Vec::from_iter(reserved.into_iter().filter_map(open));
        let reserved = missing.len();
        missing.extend(held.missing(cx).filter_map(open));
        let named = highest_ranks(held.stamped_ranks(cx));
        // An earlier upload could be listed before the one that replaces it. But we may be the only holder of the
        // later one, so that stands in only while our votes name it or its certificate proves it.
        let proven = missing.iter().flat_map(|(_, certified, owed)| {
            let proven = owed.iter().filter(|it| certified.proves(cx, it.digest()));
            proven.map(relay_and_rank)
        });
        let best = highest_ranks(proven.chain(named.clone()));
        for (place, (stored, certified, mut owed)) in missing.into_iter().enumerate() {
            self.note_to_hand_on(cx, held, &certified, &owed);
            owed.retain(|it| {
                let (relay, rank) = relay_and_rank(it);
                let is_renewed = place < reserved && named.get(&relay) == Some(&rank);
                // Hearsay that is proven ends as we catch up, and we post nothing before that.
                !is_renewed
                    && best.get(&relay) <= Some(&rank)
                    && !reserve.hearsay.has(certified.dated(it))
            });
            let since = (owed.iter()).map(|it| reserve.hearsay.held_since(certified.dated(it)));
            if let Some(held_since) = since.max() {
                self.queue.push(Post {
                    stored,
                    certified,
                    owed,
                    held_since,
                });
            }
        }
        // A period may be too short for all, so each has an order of its own. A batch's later certificates
        // leave out what its earlier ones carried, and are stamped only after those.
        self.queue.sort_by_cached_key(
            |Post {
                 certified, owed, ..
             }| {
                // Peers would ignore it while they probe for another certificate of the same uploads.
                let goes_first = first_probe_serves(cx, &owed[0], certified.date);
                let lot = Digest::of_value(&(cx.newest_period(), certified.batch));
                (goes_first, lot, !certified.mask)
            },
        );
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
            stored,
            certified,
            owed,
            held_since,
        } = post;
        let certificate = certified.certificate().clone();
        if may_stamp(cx, certified.date, next)
            && !certificate.has_revoked_key(&cx.trust, &Basis::of(cx.newest_body()))
        {
            stamper.use_own_share(cx, sending_time);
            return effects.send_to(&cx.peers(), Message::Hold(certificate));
        }
        for descriptor in &owed {
            let ((relay, rank), date) = (relay_and_rank(descriptor), certified.date);
            let asked = self.asked.entry(descriptor.digest()).or_insert(Asked {
                relay,
                rank,
                date,
                witnesses: BTreeSet::new(),
            });
            asked.date = asked.date.min(date);
        }
        let header = BatchHeader {
            epoch: cx.committee.epoch(),
            origin,
            period,
            height,
            descriptors: owed.iter().map(SignedDescriptor::digest).collect(),
        };
        let old = stored.carrying(header.descriptors.iter().copied().collect());
        let old = old.seated_by(&certified.handovers);
        let (signer, _) = cx.signer(period).expect("it has a heading");
        let statement = Renewal::statement(cx.network(), &header, &old, held_since);
        let word = signer.endorse(origin, &statement);
        let batch = Batch {
            header: header.clone(),
            descriptors: owed.iter().map(|it| it.bytes().clone()).collect(),
        };
        let renewal = Renewal {
            header,
            old,
            held_since,
            word,
        };
        receipts.renew(cx, effects, batch, renewal);
    }

    /// We may have been away for all the time that an upload was listed. One honest peer's word settles that.
    pub fn handle_dropped(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        dropped: &mut Dropped,
        from: PublicKey,
        descriptors: &[Digest],
    ) {
        for digest in descriptors {
            if let Some(asked) = self.asked.get_mut(digest) {
                asked.witnesses.extend(cx.committee.seat_of(&from));
                if asked.witnesses.len() > cx.committee.liars() {
                    dropped.note(cx, effects, asked.relay, asked.rank, asked.date);
                }
            }
        }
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

impl Missing {
    /// Returns nothing if there is nothing that peers could take.
    fn open(
        self,
        cx: &Context,
        undone: &Undone,
    ) -> Option<(Certificate, Certified, Vec<SignedDescriptor>)> {
        let certified = undone.read(cx, &self.certificate)?;
        let mut owed = certified.descriptors.clone();
        owed.retain(|it| self.uploads.contains(&relay_and_rank(it)));
        (!owed.is_empty()).then_some((self.certificate, certified, owed))
    }
}

fn relay_and_rank(descriptor: &SignedDescriptor) -> (Fingerprint, u64) {
    let profile = descriptor.profile();
    (profile.identity.id(), profile.rank())
}
