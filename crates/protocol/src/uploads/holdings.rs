//! The certified uploads that an authority keeps on disk.
//!
//! Those that it has *stamped*, or recovered as it caught up, are what its votes name (promise 3).
//! The rest were *fetched*, because a peer named them. They are kept so that they needn't be fetched
//! again, and so that whoever prepares a document can prove all that its votes name.
//!
//! Nothing is dropped between two documents, since a vote that has been sent may name it.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use lanternway_format::{
    Body, Digest, Fingerprint, Period, PublicKey, Seat, SignedDescriptor, Trust,
    binary::{self, BinaryError},
};

use super::{Bundle, Proof, Undone, may_recover, proof::oldest};
use crate::{
    Certified, Stored,
    certified::Basis,
    context::Context,
    effects::Effects,
    message::{Certificate, Date, Dated},
    records::{self, FETCHED, Record, STAMPED, StartError},
};

/// What stands for the first period of a stamp that was given before a restart, or by a predecessor.
pub(crate) const RECOVERED: Period = Period(0);

/// Why we keep an upload.
#[derive(Clone, Copy)]
pub(crate) enum Ground {
    /// Our votes name it from this period on.
    Stamped(Period),
    /// A peer named it.
    Fetched,
}

#[derive(Default)]
pub(crate) struct Holdings {
    /// By the descriptor's digest.
    uploads: BTreeMap<Digest, Upload>,
    /// Those that our newest document doesn't show or supersede.
    unlisted: BTreeSet<Digest>,
    proofs: BTreeMap<Record, Arc<Proof>>,
    /// That of our newest document.
    basis: Basis,
    pub undone: Undone,
    /// Those that we have recovered without their signatures, and from whom.
    unsigned: BTreeMap<Digest, BTreeSet<PublicKey>>,
}

/// One certified descriptor. Only what is needed to choose among them is kept in decoded form.
pub(crate) struct Upload {
    pub relay: Fingerprint,
    pub rank: u64,
    /// The period of our newest document, and whether that shows it. Every vote that names it asks.
    shown: (Period, bool),
    /// A bit for each seat that has told us that it has stamped it.
    pub holders: u32,
    /// Whether a peer has fetched it from us.
    pub is_served: bool,
    /// Nearly always one. We serve the first that will do, so that is the one that a share paid for.
    proofs: Vec<Arc<Proof>>,
}

impl Upload {
    /// The first of its certificates.
    pub fn proof(&self) -> &Arc<Proof> {
        &self.proofs[0]
    }

    /// Whether that one would prove it in a vote on our newest document.
    pub fn is_proven(&self, cx: &Context) -> bool {
        self.proof().is_good(cx)
    }

    pub(super) fn is_stamped(&self) -> bool {
        self.stamped().next().is_some()
    }

    fn stamped(&self) -> impl Iterator<Item = &Arc<Proof>> {
        (self.proofs.iter()).filter(|proof| proof.stamped_from.is_some())
    }
}

impl Holdings {
    pub fn restore(
        cx: &Context,
        effects: &mut Effects,
        stored: &Stored,
        undone: Undone,
    ) -> Result<Self, StartError> {
        let mut holdings = Self {
            basis: Basis::of(cx.newest_body()),
            undone,
            ..Self::default()
        };
        let kinds = [
            (STAMPED, Ground::Stamped(RECOVERED)),
            (FETCHED, Ground::Fetched),
        ];
        for (kind, ground) in kinds {
            for (record, certificate) in records::read_all::<Certificate>(stored, kind)? {
                let Ok(certified) = Certified::unchecked(&certificate, cx.committee.quorum())
                else {
                    return Err(record.unreadable(BinaryError::Content));
                };
                let all: Vec<_> = certified.descriptors.iter().collect();
                let digests = all.iter().map(|each| each.digest()).collect();
                match holdings.new_proof(cx, &certified, digests, ground) {
                    Some(proof) => holdings.index(cx, effects, Proof { record, ..proof }, &all),
                    None if matches!(ground, Ground::Fetched) => effects.forget(record),
                    // The reserve takes it.
                    None => {}
                }
            }
        }
        Ok(holdings)
    }

    /// Makes sure that the disk has these uploads. Returns the digests of those that it didn't have on
    /// that ground.
    pub fn hold<'a>(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        certified: &Certified,
        descriptors: impl IntoIterator<Item = &'a SignedDescriptor>,
        ground: Ground,
    ) -> Vec<Digest> {
        let date = certified.date;
        let is_new = |descriptor: &&SignedDescriptor| {
            let descriptor = descriptor.digest();
            match ground {
                Ground::Stamped(RECOVERED) => !self.has_recovered(Dated { descriptor, date }),
                Ground::Stamped(_) => !self.has_stamped(Dated { descriptor, date }),
                Ground::Fetched => {
                    !(self.lasting(Dated { descriptor, date })).any(|it| !it.is_suspect)
                }
            }
        };
        let new: Vec<_> = descriptors.into_iter().filter(is_new).collect();
        let digests = Vec::from_iter(new.iter().map(|each| each.digest()));
        if !new.is_empty() {
            let carried = digests.iter().copied().collect();
            let Some(proof) = self.new_proof(cx, certified, carried, ground) else {
                return Vec::new();
            };
            effects.store_sealed(proof.record.clone(), proof.sealed.clone());
            self.index(cx, effects, proof, &new);
        }
        digests
    }

    /// Returns nothing for a certificate that we can't prove to peers.
    pub(super) fn new_proof(
        &self,
        cx: &Context,
        certified: &Certified,
        carried: BTreeSet<Digest>,
        ground: Ground,
    ) -> Option<Proof> {
        let handovers = self.undone.needed_by(cx, certified)?;
        let (kind, stamped_from) = match ground {
            Ground::Stamped(from) => (STAMPED, Some(from)),
            Ground::Fetched => (FETCHED, None),
        };
        let is_proven = carried.iter().all(|it| certified.proves(cx, *it));
        let certificate = certified.certificate().clone().carrying(carried);
        let sealed = Bytes::from(binary::seal(&certificate));
        Some(Proof {
            record: kind.of(Digest::of(&sealed)),
            date: certified.date,
            stamped_from,
            is_proven,
            is_suspect: (certificate.seated_by(&handovers)).has_revoked_key(&cx.trust, &self.basis),
            sealed,
            handovers,
        })
    }

    fn index(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        proof: Proof,
        descriptors: &[&SignedDescriptor],
    ) {
        let proof = Arc::new(proof);
        // Two peers may give us the same bytes, and one record must have one proof.
        let proof = (self.proofs.entry(proof.record.clone()).or_insert(proof)).clone();
        for descriptor in descriptors {
            let (digest, profile) = (descriptor.digest(), descriptor.profile());
            let upload = self.uploads.entry(digest).or_insert_with(|| {
                effects.judge.certified(descriptor.descriptor());
                Upload {
                    relay: profile.identity.id(),
                    rank: profile.rank(),
                    shown: (
                        cx.newest_period(),
                        cx.newest_body().is_some_and(|it| it.supersedes(profile)),
                    ),
                    holders: 0,
                    is_served: false,
                    proofs: Vec::with_capacity(1),
                }
            });
            upload.proofs.retain(|other| !Arc::ptr_eq(other, &proof));
            // Peers ask in the order of the certificates that we first told of. Served from others, nearly
            // each upload could come in a certificate of its own.
            let worth = |it: &Proof| it.is_good(cx).then_some(it.stamped_from.is_some());
            if upload
                .proofs
                .first()
                .is_none_or(|it| worth(&proof) > worth(it))
            {
                upload.proofs.insert(0, proof.clone());
            } else {
                upload.proofs.push(proof.clone());
            }
            if !is_shown(cx.newest_body(), upload) {
                self.unlisted.insert(digest);
            }
        }
    }

    /// Drops what a new document has made needless, and what it has voided or made expire. Returns the
    /// certificates that are left unused, whose records are still stored.
    pub(super) fn prune(&mut self, cx: &Context) -> BTreeMap<Record, Arc<Proof>> {
        let (newest, oldest) = (cx.newest_body(), oldest(cx));
        self.basis = Basis::of(newest);
        let alive = self.proofs.values().filter(|proof| {
            self.basis.count(proof.date).outlasts(oldest)
                && !proof.certificate().has_revoked_key(&cx.trust, &self.basis)
        });
        let alive: BTreeSet<_> = alive.map(|proof| &proof.record).collect();
        // A stamped upload is kept until the document that lists it is final, since until then that document could
        // be passed over. So is the rest of its certificate, which reaches the reserve only as a whole.
        let open = self
            .uploads
            .values()
            .filter(|it| !(is_shown(newest, it) && is_shown(final_body(cx), it)));
        let open = BTreeSet::from_iter(open.flat_map(Upload::stamped).map(Arc::as_ptr));
        for upload in self.uploads.values_mut() {
            let is_listed = is_shown(newest, upload);
            upload.shown = (cx.newest_period(), is_listed);
            upload.proofs.retain(|proof| {
                (!is_listed || open.contains(&Arc::as_ptr(proof))) && alive.contains(&proof.record)
            });
        }
        self.drop_replaced(cx.newest_period().next());
        self.uploads.retain(|_, upload| !upload.proofs.is_empty());

        let mut used = BTreeSet::new();
        self.unlisted.clear();
        for (digest, upload) in &self.uploads {
            used.extend(upload.proofs.iter().map(Arc::as_ptr));
            if !is_shown(newest, upload) {
                self.unlisted.insert(*digest);
            }
        }
        let is_unused = |_: &Record, proof: &mut Arc<Proof>| !used.contains(&Arc::as_ptr(proof));
        (self.unsigned).retain(|digest, _| self.uploads.contains_key(digest));
        self.proofs.extract_if(.., is_unused).collect()
    }

    /// Drops each stamped proof whose promise another keeps, by naming the same descriptor or one
    /// that the merge prefers. The other must last as long, or a liar could push out a stamped
    /// upload with a later revision whose certificate is about to lapse.
    ///
    /// A fetched proof goes if another of that descriptor lasts as long. Liars can supply any number.
    fn drop_replaced(&mut self, next_round: Period) {
        let basis = &self.basis;
        let mut best_first: Vec<_> = self.uploads.iter_mut().collect();
        best_first.sort_by_key(|(_, upload)| (upload.relay, Reverse(upload.rank)));
        for of_relay in best_first.chunk_by_mut(|(_, a), (_, b)| a.relay == b.relay) {
            let mut kept: Vec<Arc<Proof>> = Vec::new();
            for (_, upload) in of_relay {
                let stamped_date =
                    |proof: &Arc<Proof>| proof.stamped_from.map(|_| basis.count(proof.date));
                upload
                    .proofs
                    .sort_by_key(|proof| Reverse(stamped_date(proof)));
                let mut dates: Vec<Date> = Vec::new();
                upload.proofs.retain(|proof| {
                    let is_needed = match proof.stamped_from {
                        Some(_) => !kept
                            .iter()
                            .any(|other| other.replaces(proof, next_round, basis)),
                        None => !dates.iter().any(|date| basis.covers(*date, proof.date)),
                    };
                    if is_needed && proof.stamped_from.is_some() {
                        kept.push(proof.clone());
                    }
                    dates.extend(Some(proof.date).filter(|_| is_needed));
                    is_needed
                });
            }
        }
    }

    pub(super) fn has_record(&self, record: &Record) -> bool {
        self.proofs.contains_key(record)
    }

    /// Whether it holds every stamped certificate that it was restored from.
    pub fn has_all_stamped(&self, stored: &Stored) -> bool {
        records::all_of(stored, STAMPED).all(|(record, _)| self.has_record(&record))
    }

    pub(super) fn digests(&self) -> impl Iterator<Item = Digest> {
        self.uploads.keys().copied()
    }

    pub fn get(&self, descriptor: &Digest) -> Option<&Upload> {
        self.uploads.get(descriptor)
    }

    pub fn get_mut(&mut self, descriptor: &Digest) -> Option<&mut Upload> {
        self.uploads.get_mut(descriptor)
    }

    fn proofs_of(&self, descriptor: Digest) -> impl Iterator<Item = &Arc<Proof>> {
        (self.get(&descriptor).into_iter()).flat_map(|upload| &upload.proofs)
    }

    /// Those that last as long as a batch of this date.
    fn lasting(&self, like: Dated) -> impl Iterator<Item = &Arc<Proof>> {
        (self.proofs_of(like.descriptor)).filter(move |it| self.basis.covers(it.date, like.date))
    }

    /// A certificate that proves an upload in a vote on this parent.
    pub fn prove(&self, wanted: Dated, trust: &Trust, parent: &Basis) -> Option<&Arc<Proof>> {
        (self.proofs_of(wanted.descriptor))
            .filter(|proof| parent.count(proof.date).outlasts(wanted.date))
            .find(|proof| !proof.is_suspect || !proof.certificate().has_revoked_key(trust, parent))
    }

    /// What a peer asks for: one for a vote, or the very one that we named as it catches up. That may be `owed`.
    pub fn to_serve<'a>(
        &'a self,
        wanted: Dated,
        trust: &Trust,
        owed: Option<&'a Arc<Proof>>,
    ) -> Option<&'a Arc<Proof>> {
        let named = || {
            (self.proofs_of(wanted.descriptor)).find(|it| it.date == wanted.date && !it.is_suspect)
        };
        let lasting = self.prove(wanted, trust, &self.basis);
        (lasting.filter(|it| it.is_proven))
            .or_else(named)
            .or(owed)
            .or(lasting)
    }

    /// Whether our votes will name this upload for as long as a certificate of this date lasts.
    pub fn has_stamped(&self, upload: Dated) -> bool {
        (self.lasting(upload)).any(|proof| proof.stamped_from.is_some() && !proof.is_suspect)
    }

    /// Notes whether what a peer has given us in a catch-up has left us without a signature.
    pub fn note_recovered(&mut self, from: PublicKey, descriptor: Digest, is_signed: bool) {
        match is_signed {
            true => drop(self.unsigned.remove(&descriptor)),
            false => drop(self.unsigned.entry(descriptor).or_default().insert(from)),
        }
    }

    /// Whether a catch-up still needs an upload from this peer. A liar that gives it first may leave out the signature.
    pub fn needs_from(&self, peer: &PublicKey, upload: Dated) -> bool {
        !self.has_recovered(upload)
            || (self.unsigned.get(&upload.descriptor)).is_some_and(|givers| !givers.contains(peer))
    }

    /// As [`Self::has_stamped`]. But a certificate that old keys may have forged stands in for no other.
    fn has_recovered(&self, upload: Dated) -> bool {
        self.lasting(upload).any(|it| {
            it.stamped_from.is_some() && !it.is_suspect && (it.is_proven || it.date == upload.date)
        })
    }

    /// What our vote in this period names: of each relay's stamped uploads that our newest document
    /// doesn't show, the one that the merge prefers. They are in order of relay.
    pub fn for_vote(&self, cx: &Context, period: Period) -> Vec<SignedDescriptor> {
        // A later revocation spares what we hold, but a document that passes over ours may bring
        // an earlier one. Our vote must name nothing that a peer on its parent would refuse.
        let is_named = |proof: &Proof| {
            proof.stamped_from.is_some_and(|from| from <= period) && !proof.is_suspect
        };
        let best = self.best_unlisted(cx, is_named).into_iter();
        best.map(|(_, descriptor)| descriptor).collect()
    }

    /// The digests of what our next vote would name.
    pub fn best_stamped(&self, cx: &Context) -> Vec<Digest> {
        let best = self.for_vote(cx, Period(u64::MAX));
        let named = BTreeSet::from_iter(best.iter().map(SignedDescriptor::digest));
        let mut all = self.stamped_and_unlisted(cx);
        all.retain(|digest| named.contains(digest));
        all
    }

    /// Each relay's best unlisted upload, stamped or not, with its certificate's date.
    pub fn unlisted(&self, cx: &Context) -> Vec<(Date, SignedDescriptor)> {
        self.best_unlisted(cx, |_| true)
    }

    fn best_unlisted(
        &self,
        cx: &Context,
        counts: impl Fn(&Proof) -> bool,
    ) -> Vec<(Date, SignedDescriptor)> {
        let (date, mut best) = (oldest(cx), BTreeMap::new());
        for &descriptor in &self.unlisted {
            let upload = &self.uploads[&descriptor];
            let is_alive = |it: &&Arc<Proof>| self.basis.count(it.date).outlasts(date);
            let mut proofs = upload.proofs.iter().filter(is_alive);
            if let Some(proof) = proofs.find(|proof| counts(proof)) {
                // Digests ascend, so of equal ranks the smaller digest stays, as in the merge.
                let candidate = (upload.rank, descriptor, proof);
                let known = best.entry(upload.relay).or_insert(candidate);
                if candidate.0 > known.0 {
                    *known = candidate;
                }
            }
        }
        let bundle: Bundle = (best.into_values())
            .map(|(_, digest, proof)| (digest, proof))
            .collect();
        let mut all: Vec<_> = bundle.descriptors(cx).collect();
        all.sort_by_cached_key(|(_, descriptor)| descriptor.profile().identity.id());
        all
    }

    /// Whether it is one that our newest document doesn't show, so that an honest vote may name it.
    pub fn is_unlisted(&self, descriptor: &Digest) -> bool {
        self.unlisted.contains(descriptor)
    }

    /// The unlisted uploads that we have stamped and can prove. Those of one certificate are together.
    ///
    /// A liar can have us recover expired ones. Peers would ask us for those in vain, and get no further.
    pub fn stamped_and_unlisted(&self, cx: &Context) -> Vec<Digest> {
        let stamped = |digest: &Digest| {
            let proof = self.uploads[digest].stamped().find(|it| it.is_good(cx));
            Some((*digest, proof?))
        };
        let bundle: Bundle = self.unlisted.iter().filter_map(stamped).collect();
        bundle.into_digests().collect()
    }

    /// The relay and rank of each unlisted upload that our votes can name.
    pub(super) fn stamped_ranks(&self, cx: &Context) -> impl Iterator<Item = (Fingerprint, u64)> {
        let unlisted = self.unlisted.iter().map(|digest| &self.uploads[digest]);
        (unlisted.filter(|it| it.stamped().any(|it| it.is_good(cx)))).map(|it| (it.relay, it.rank))
    }

    /// The stamped uploads that the newest document lacks, though they were due before its period.
    ///
    /// A vote that is left out once needs no help, since the next leader prefers it.
    pub(super) fn missing(&self, cx: &Context) -> impl Iterator<Item = Missing> {
        // A recovered stamp has no period, but its batch has that of its origin's.
        let was_due = |proof: &&Arc<Proof>| {
            proof.stamped_from.max(Some(proof.date.period)) < Some(cx.newest_period())
        };
        let mut by_certificate = BTreeMap::new();
        for upload in self.unlisted.iter().map(|digest| &self.uploads[digest]) {
            let latest = upload.stamped().max_by_key(|it| self.basis.count(it.date));
            if let Some(proof) = latest.filter(was_due) {
                let missing = by_certificate
                    .entry(&proof.record)
                    .or_insert_with(|| Missing {
                        certificate: proof.stored(),
                        uploads: Vec::new(),
                    });
                missing.uploads.push((upload.relay, upload.rank));
            }
        }
        by_certificate.into_values()
    }

    /// What the peer in this seat must hold to have caught up with us: all that we stamped, or it told us
    /// that it had, and that no final document lists.
    ///
    /// A liar can have us stamp one relay under any number of descriptors and dates, and the peer would
    /// have to fetch them all. So this leaves out what another upload of that relay stands in for.
    pub fn for_catch_up(&self, cx: &Context, asker: Seat, is_lost: bool) -> Vec<Dated> {
        let is_open = |(_, upload): &(&Digest, &Upload)| !is_shown(final_body(cx), upload);
        let mut best_first: Vec<_> = self.uploads.iter().filter(is_open).collect();
        best_first.sort_by_key(|(_, upload)| (upload.relay, Reverse(upload.rank)));
        let mut by_certificate = BTreeMap::<_, Vec<_>>::new();
        for of_relay in best_first.chunk_by(|(_, a), (_, b)| a.relay == b.relay) {
            let mut named: Vec<Date> = Vec::new();
            for &(&descriptor, upload) in of_relay {
                let is_its_own = upload.holders >> asker.0 & 1 == 1;
                let is_owed = |proof: &&Arc<Proof>| {
                    (proof.stamped_from.is_some() || is_its_own)
                        && proof.is_good(cx)
                        && may_recover(cx, proof.date)
                };
                let mut proofs: Vec<_> = upload.proofs.iter().filter(is_owed).collect();
                proofs.sort_unstable_by_key(|proof| Reverse(self.basis.count(proof.date)));
                for proof in proofs {
                    let date = proof.date;
                    if !named.iter().any(|other| self.basis.covers(*other, date)) {
                        named.push(date);
                        let its = by_certificate.entry((is_its_own == is_lost, &proof.record));
                        its.or_default().push(Dated { descriptor, date });
                    }
                }
            }
        }
        // What the peer had stamped comes first, in case it takes only a share. One that is lost takes
        // everything, and gets that last, since all its peers name it. Apart from that each authority
        // has an order of its own, so that the peer asks each for different certificates.
        let mut lots: Vec<_> = by_certificate.into_iter().collect();
        lots.sort_by_cached_key(|((is_later, _), lot)| {
            (*is_later, Digest::of_value(&(cx.identity, lot[0])))
        });
        lots.into_iter().flat_map(|(_, lot)| lot).collect()
    }
}

/// Whether a document shows this upload, or supersedes it.
fn is_shown(body: Option<&Body>, upload: &Upload) -> bool {
    body.is_some_and(|body| match upload.shown {
        (period, is_shown) if period == body.period => is_shown,
        _ => body.shows_rank(upload.relay, upload.rank),
    })
}

/// Our newest document's parent, if we have it and every later document descends from it.
pub(super) fn final_body(cx: &Context) -> Option<&Body> {
    let newest = cx.newest_body().filter(|body| body.follows_at_once())?;
    Some(&**cx.document(newest.parent?.digest)?.body())
}

/// A stamped certificate, and the relay and rank of each of its uploads that the newest document lacks.
pub(super) struct Missing {
    pub certificate: Certificate,
    pub uploads: Vec<(Fingerprint, u64)>,
}
