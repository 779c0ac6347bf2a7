//! The stamped uploads that documents have made us drop.
//!
//! Any document may have been signed ahead of time, by clocks that nobody knew to be wrong. If operators then
//! void it, the list goes on from an earlier one, and all that it made us drop is owed again.
//!
//! An upload also comes here if its certificate expires unlisted, and a rival chain may undo the document that
//! listed one. Whatever the newest document lacks in such a way is *owed*, and is [posted again](super::reposter).
//!
//! Every stamped certificate ends here, and only [`Reserve::thin_out`] deletes one. It never deletes the last copy of
//! what is owed, nor the newest upload of a key that the annex knows, so no number of void documents loses one. Whether an
//! upload is owed is worked out anew for each document.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use bytes::Bytes;
use lanternway_format::{
    Body, Digest, Fingerprint, Height, Network, Period, Profile, Seat, SignedDescriptor, Standing,
    VoidPeriods,
    admission::Edition,
    binary::{self, BinaryError},
    limits::MAX_RETIRED,
};
use lanternway_merge::CERTIFICATE_DOCUMENTS;

use super::{
    Ground, Holdings, RECOVERED, Signatures, Undone,
    dates::DOCUMENTS_KEPT,
    holdings::Missing,
    late,
    previous_release::{drops::Drops, words::Words},
};
use crate::{
    Certified, Evidence, Stored, Topic,
    context::Context,
    effects::Effects,
    message::{Certificate, Date},
    records::{self, RESERVE, Record, Reserved, STAMPED, StartError},
};

/// While so much of one origin's batches is owed, we stamp nothing new of its. That is 37,000 ordinary uploads.
const MAX_OWED_BYTES: usize = 8 << 20;

/// The most that is kept of uploads which final documents have listed and replaced, while those aren't [firm](firm_height).
const MAX_SPARE_BYTES: usize = 32 << 20;

pub(crate) struct Reserve {
    lots: Vec<Lot>,
    /// The origins of which too much is owed.
    full: BTreeSet<Seat>,
    owed: BTreeSet<Digest>,
    pub drops: Drops,
    pub words: Words,
}

/// One stored certificate.
struct Lot {
    record: Record,
    /// The height at which it came, or was last owed.
    since: Height,
    date: Date,
    origin: Seat,
    /// The record's value.
    sealed: Bytes,
    /// How many uploads that carries.
    carried: usize,
    /// Those for which it is still needed.
    uploads: Vec<Upload>,
}

struct Upload {
    descriptor: Digest,
    edition: Edition,
    rank: u64,
    standing: Standing,
    /// Whether the record has its relay's signature.
    is_signed: bool,
    /// Whether enough of the certificate's keys counted when it came here, or at the start, so that it is no forgery.
    is_proven: bool,
    /// Whether our newest document should show it, and doesn't.
    is_owed: bool,
    /// Since when all our documents have shown it, or that it may have come and gone. A restart counts afresh.
    shown_since: Option<Height>,
}

impl Reserve {
    /// Takes back what was dropped for a document that is now void. A certificate of a committee that we don't
    /// know stays here, since no vote may name it until peers have told us of that committee.
    pub fn restore(
        cx: &Context,
        effects: &mut Effects,
        stored: &Stored,
        held: &mut Holdings,
        signatures: &mut Signatures,
    ) -> Result<Self, StartError> {
        let reserved = records::read_all::<Reserved>(stored, RESERVE)?;
        let stamped = records::read_all::<Certificate>(stored, STAMPED)?;
        let mut reserve = Self {
            lots: Vec::new(),
            full: BTreeSet::new(),
            owed: BTreeSet::new(),
            words: Words::restore(cx, effects, stored)?,
            drops: Drops::restore(cx, effects, stored)?,
        };
        for (record, (period, _, certificate)) in reserved {
            let Ok(certified) = Certified::unchecked(&certificate, cx.committee.quorum()) else {
                return Err(record.unreadable(BinaryError::Content));
            };
            if !cx.network().is_void(period) {
                let sealed = stored[&record.clone().into_name()].clone();
                (reserve.lots).push(Lot::new(cx, record, sealed, &held.undone));
                continue;
            }
            if held.undone.needed_by(cx, &certified).is_some() {
                signatures.keep_carried(cx, effects, &certificate, |_, _| true);
                let ground = Ground::Stamped(RECOVERED);
                held.hold(cx, effects, &certified, &certified.descriptors, ground);
            } else {
                reserve.keep(cx, effects, &held.undone, certificate);
            }
            effects.forget(record);
        }
        for (record, certificate) in stamped.into_iter().filter(|it| !held.has_record(&it.0)) {
            let certificate = certificate.with_signatures(|it| signatures.get(it));
            reserve.keep(cx, effects, &held.undone, certificate);
            effects.forget(record);
        }
        reserve.judge(cx, effects, &held.undone);
        Ok(reserve)
    }

    /// Takes the stamped certificates that our newest document makes us drop, before their records go.
    pub fn add(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        held: &Holdings,
        dropped: impl Iterator<Item = Certificate>,
    ) {
        dropped.for_each(|certificate| self.keep(cx, effects, &held.undone, certificate));
        self.drops.handle_document(cx, effects);
        self.words.settle(cx, effects);
        self.judge(cx, effects, &held.undone);
        self.thin_out(cx, effects);
        let reserved = self.lots.iter().flat_map(|lot| &lot.uploads);
        let kept = reserved.map(|it| it.descriptor).chain(held.digests());
        self.words.handle_document(effects, kept);
    }

    /// Takes a peer's certificate of listed uploads, unless another peer has given us the same.
    pub(super) fn refill(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        undone: &Undone,
        certificate: Certificate,
    ) {
        let date = Date::of(&certificate.batch.header);
        let mut new = BTreeSet::from_iter(certificate.signed().map(|(digest, _)| digest));
        for lot in self.lots.iter().filter(|lot| lot.date == date) {
            (lot.uploads.iter().filter(|it| it.is_signed))
                .for_each(|it| _ = new.remove(&it.descriptor));
        }
        if !new.is_empty() {
            self.keep(cx, effects, undone, certificate.carrying(new));
        }
    }

    fn keep(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        undone: &Undone,
        certificate: Certificate,
    ) {
        let (period, height) = (cx.newest_period(), cx.height());
        let record = record_of(period, &certificate);
        let sealed = Bytes::from(binary::seal(&(period, height, certificate)));
        effects.store_sealed(record.clone(), sealed.clone());
        self.lots.push(Lot::new(cx, record, sealed, undone));
    }

    /// Whether we may stamp a certificate. Each origin has a bound of its own, so a liar shuts out only itself.
    pub fn has_room_for(&self, certificate: &Certificate) -> bool {
        let header = &certificate.batch.header;
        !self.full.contains(&header.origin)
            || header.descriptors.iter().all(|it| self.owed.contains(it))
    }

    /// The uploads that are owed.
    pub(super) fn missing(&self) -> impl Iterator<Item = Missing> {
        self.lots.iter().filter(|lot| lot.is_owed()).map(|lot| {
            let owed = lot.uploads.iter().filter(|it| it.is_owed);
            Missing {
                certificate: lot.open().2,
                uploads: owed.map(|it| (it.edition.relay, it.rank)).collect(),
            }
        })
    }

    /// The keys whose newest upload is here with its signature, and is no forgery.
    pub(super) fn proven_keys(&self, cx: &Context) -> impl Iterator<Item = Fingerprint> {
        let all = self.lots.iter().flat_map(|lot| &lot.uploads);
        (all.filter(|it| {
            it.is_proven && it.is_signed && late::is_newest(cx, it.edition.relay, it.rank)
        }))
        .map(|it| it.edition.relay)
    }

    /// Certificates of the signed uploads that the list has for these keys.
    pub(super) fn newest_of(&self, cx: &Context, keys: &[Fingerprint]) -> Vec<Certificate> {
        let (keys, mut best) = (BTreeSet::from_iter(keys), BTreeMap::new());
        for (place, lot) in self.lots.iter().enumerate() {
            for it in &lot.uploads {
                if keys.contains(&it.edition.relay)
                    && it.is_signed
                    && late::is_newest(cx, it.edition.relay, it.rank)
                {
                    let candidate = (it.is_proven, lot.date, place, it.descriptor);
                    let known = best.entry(it.edition.relay).or_insert(candidate);
                    *known = candidate.max(*known);
                }
            }
        }
        let mut by_lot = BTreeMap::<usize, BTreeSet<Digest>>::new();
        for (.., place, descriptor) in best.into_values() {
            by_lot.entry(place).or_default().insert(descriptor);
        }
        let carrying = |(place, wanted): (usize, _)| self.lots[place].open().2.carrying(wanted);
        by_lot.into_iter().map(carrying).collect()
    }

    /// Works out what our newest document shows, and what it owes.
    fn judge(&mut self, cx: &Context, effects: &mut Effects, undone: &Undone) {
        let Some(body) = cx.newest_body() else { return };
        let mut left = BTreeSet::new();
        let were_owed = Vec::from_iter(self.lots.iter().map(Lot::is_owed));
        for lot in &mut self.lots {
            for upload in &mut lot.uploads {
                let place = (upload.edition, lot.date);
                let is_shown = !late::is_unlisted(cx, &self.drops, place, upload.standing);
                upload.shown_since = is_shown.then(|| upload.shown_since.unwrap_or(body.height));
            }
            let is_sure = |it: &Upload| it.is_signed || self.words.has(&it.descriptor);
            let is_in_doubt =
                (lot.uploads.iter()).any(|it| it.shown_since.is_none() && !is_sure(it));
            // One of a committee that we don't know yet may prove its uploads once we do.
            let certified = is_in_doubt
                .then(|| undone.read(cx, &lot.open().2))
                .flatten();
            for upload in &mut lot.uploads {
                let relay = upload.edition.relay;
                upload.is_owed = upload.shown_since.is_none()
                    && (is_sure(upload)
                        || (certified.as_ref()).is_none_or(|it| it.proves(cx, upload.descriptor)));
                if upload.is_owed && body.find(relay).is_none() {
                    match upload.standing {
                        // The list is as this farewell would have left it, and the relay's earlier uploads too.
                        Standing::Leaving if !cx.would_still_list(lot.date) => {
                            left.insert((relay, upload.rank));
                        }
                        Standing::Active | Standing::Leaving => {}
                        // A full annex forgets first the keys that never served. Posting one would push out the next.
                        Standing::Retired => {
                            upload.is_owed = body.retired.len() < MAX_RETIRED
                                || cx.departures.revision(relay).is_some()
                                || self.drops.has(relay);
                        }
                    }
                }
            }
        }
        let mut owed_bytes = BTreeMap::<Seat, usize>::new();
        self.owed.clear();
        for (lot, was_owed) in self.lots.iter_mut().zip(were_owed) {
            for upload in &mut lot.uploads {
                let relay = upload.edition.relay;
                let from_rank = (relay, upload.rank)..=(relay, Profile::RETIRED_RANK);
                upload.is_owed &= left.range(from_rank).next().is_none();
                self.owed
                    .extend(upload.is_owed.then_some(upload.descriptor));
            }
            // A forged certificate can name any origin.
            if lot.uploads.iter().any(|it| it.is_owed && it.is_proven) {
                *owed_bytes.entry(lot.origin).or_default() += lot.sealed.len();
            }
            if was_owed && !lot.is_owed() {
                lot.since = lot.since.max(body.height.before(1));
                lot.store(effects);
            }
        }
        owed_bytes.retain(|_, bytes| *bytes >= MAX_OWED_BYTES);
        self.full = owed_bytes.into_keys().collect();
    }

    /// Deletes what no document has owed for [`DOCUMENTS_KEPT`] if the annex doesn't know its key, and what another certificate stands in for:
    ///
    /// - A later upload of its relay, once both are shown and that is [firm](firm_height). A voiding that takes back the
    ///   earlier takes back the later too. So the reserve grows with the relays, and not with their uploads.
    /// - The first and the last of the very same descriptor. One spares it a probe, and the other has the newest keys.
    ///
    /// What may be forged stands in for nothing, and what lacks a signature for nothing that has one.
    fn thin_out(&mut self, cx: &Context, effects: &mut Effects) {
        (self.lots).sort_by_key(|lot| Reverse((lot.since, lot.date)));
        let (last_final, firm) = (cx.newest_body().map(Body::final_height), firm_height(cx));
        let mut spans = BTreeMap::<(Digest, bool), [Date; 2]>::new();
        for Lot { date, uploads, .. } in &self.lots {
            for upload in uploads.iter().filter(|it| it.is_proven) {
                let span = spans.entry((upload.descriptor, upload.is_signed));
                let [first, last] = span.or_insert([*date; 2]);
                (*first, *last) = (*date.min(first), *date.max(last));
            }
        }
        let is_known = |relay| {
            cx.departures.revision(relay).is_some()
                || cx.newest_body().is_some_and(|it| it.shows_rank(relay, 0))
        };
        let mut later = BTreeMap::<Fingerprint, Vec<(u64, Date, bool)>>::new();
        let mut spare_bytes = 0;
        let is_needless = |lot: &mut Lot| {
            let (date, mut is_spare) = (lot.date, true);
            let is_old = lot.is_old(cx) && !lot.is_owed();
            let firm = if spare_bytes < MAX_SPARE_BYTES {
                firm
            } else {
                last_final
            };
            lot.uploads.retain(|upload| {
                let (relay, is_signed) = (upload.edition.relay, upload.is_signed);
                let kept = later.entry(relay).or_default();
                let is_replaced = upload.shown_since.is_some()
                    && (kept.iter())
                        .any(|it| it.0 >= upload.rank && it.1.outlasts(date) && it.2 >= is_signed);
                if !is_replaced && upload.shown_since.is_some() && (upload.is_proven || is_signed) {
                    kept.push((upload.rank, date, is_signed));
                }
                is_spare &= is_replaced;
                let span = spans.get(&(upload.descriptor, is_signed));
                let is_useless = upload.shown_since.is_none() || !is_known(relay);
                !(is_old && is_useless && upload.shown_since <= last_final
                    || is_replaced && upload.shown_since <= firm
                    || span.is_some_and(|[first, last]| *first < date && date < *last))
            });
            spare_bytes += lot.sealed.len() * usize::from(is_spare && !lot.uploads.is_empty());
            lot.uploads.is_empty()
        };
        for lot in self.lots.extract_if(.., is_needless) {
            effects.forget(lot.record);
        }
        // One key that stays listed would otherwise keep its whole batch for years.
        for lot in &mut self.lots {
            if lot.is_old(cx) && 2 * lot.uploads.len() <= lot.carried {
                lot.store(effects);
            }
        }
    }
}

/// The height up to which not even a disk snapshot beside the liars can undo our documents, if the newest shows one.
/// It does if more than a quorum voted for it, since they all had its parent.
fn firm_height(cx: &Context) -> Option<Height> {
    let newest = (cx.newest_body()).filter(|it| it.voters.len() > cx.committee.quorum())?;
    Some(cx.document(newest.parent?.digest)?.body().final_height())
}

impl Lot {
    fn new(cx: &Context, record: Record, sealed: Bytes, undone: &Undone) -> Self {
        let (came, since, stored): Reserved = binary::open(&sealed).expect("read before");
        let mut certified =
            Certified::unchecked(&stored, cx.committee.quorum()).expect("read before");
        certified.handovers = undone.needed_by(cx, &certified).unwrap_or_default();
        let signed = BTreeSet::from_iter(stored.signed().map(|(digest, _)| digest));
        // The list dates a void batch only until its periods are past. It came here before its certificate had expired.
        let mut date = certified.date;
        if date.may_follow_void(cx.network()) && date.period > came {
            date.period = Period(came.0.saturating_sub(CERTIFICATE_DOCUMENTS));
        }
        let upload = |descriptor: &SignedDescriptor| Upload {
            descriptor: descriptor.digest(),
            edition: late::edition(cx, descriptor, date),
            rank: descriptor.profile().rank(),
            standing: descriptor.profile().standing,
            is_signed: signed.contains(&descriptor.digest()),
            is_proven: certified.proves(cx, descriptor.digest()),
            is_owed: false,
            shown_since: None,
        };
        Self {
            record,
            since,
            date: certified.date,
            origin: stored.batch.header.origin,
            sealed,
            carried: certified.descriptors.len(),
            uploads: certified.descriptors.iter().map(upload).collect(),
        }
    }

    fn open(&self) -> Reserved {
        binary::open(&self.sealed).expect("read before")
    }

    fn is_old(&self, cx: &Context) -> bool {
        self.since.after(DOCUMENTS_KEPT) < cx.height()
    }

    fn is_owed(&self) -> bool {
        self.uploads.iter().any(|it| it.is_owed)
    }

    /// Stores it anew, without the uploads that it is no longer needed for.
    fn store(&mut self, effects: &mut Effects) {
        let (period, _, certificate) = self.open();
        let certificate =
            certificate.carrying(self.uploads.iter().map(|it| it.descriptor).collect());
        self.carried = self.uploads.len();
        self.sealed = binary::seal(&(period, self.since, certificate)).into();
        effects.store_sealed(self.record.clone(), self.sealed.clone());
    }
}

fn record_of(period: Period, certificate: &Certificate) -> Record {
    RESERVE.of(format_args!("{period}-{}", Digest::of_value(certificate)))
}

/// The latest period of a stamped batch that is too long after these void periods to be [dated](lanternway_format::Voidings) by them.
///
/// An authority whose newest document they make void must not start with one. The batch's height counts void documents,
/// so no peer would take it in catching up, and a receipt would not outlast lost disks.
pub fn stamped_after_void(
    stored: &Stored,
    network: &Network,
    void: VoidPeriods,
) -> Result<Option<Period>, StartError> {
    let stamped = records::read_all::<Certificate>(stored, STAMPED)?;
    let dates = stamped.iter().map(|(_, it)| Date::of(&it.batch.header));
    let late = dates.filter(|it| it.period > void.last_batch() && !it.may_follow_void(network));
    Ok(late.map(|it| it.period).max())
}

/// For a driver that keeps the evidence of these periods: adds its certificates to the reserve, if this start voids them.
///
/// Release 0.3 kept no reserve, so nothing else has the uploads of its documents. The start forgets the void rounds,
/// so this happens once. An earlier voiding's uploads could bring back relays that have been dropped since.
pub fn reserve_void_evidence(
    stored: &mut Stored,
    network: &Network,
    periods: impl Iterator<Item = Period>,
    read: impl Fn(Period) -> Option<Evidence>,
) -> Result<(), StartError> {
    let used = records::periods_used(stored)?;
    let mut voided = Vec::from_iter(used.filter_map(|it| network.void_around(it)));
    // To list the `periods` may take a disk that hangs, and that a start doesn't otherwise need.
    if voided.is_empty() {
        return Ok(());
    }
    for period in BTreeSet::from_iter(periods).into_iter().rev() {
        let is_voided = (network.void_around(period)).is_some_and(|it| voided.contains(&it));
        let Some(Evidence {
            votes,
            certificates,
            ..
        }) = is_voided.then(|| read(period)).flatten()
        else {
            continue;
        };
        // The clocks may have been wrong twice, and these documents then build on those of another run.
        if let Some(Topic::Vote { parent }) = votes.first().map(|it| it.signed.claim.topic) {
            voided.extend(network.void_around(parent));
        }
        for certificate in certificates {
            let name = record_of(period, &certificate).into_name();
            let reserved: Reserved = (period, Height::ZERO, certificate);
            stored.entry(name).or_insert(binary::seal(&reserved).into());
        }
    }
    Ok(())
}
