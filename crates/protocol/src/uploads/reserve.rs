//! The stamped uploads that documents have made us drop.
//!
//! Any document may have been signed ahead of time, by clocks that nobody knew to be wrong. If operators then
//! void it, the list goes on from an earlier one, and all that it made us drop is owed again.
//!
//! An upload also comes here if its certificate expires unlisted, and a rival chain may undo the document that
//! listed one. Whatever the newest document lacks in such a way is *owed*, and is [posted again](super::reposter).
//!
//! Every stamped certificate ends here, and only [`Reserve::thin_out`] deletes one. It never deletes the last copy of
//! what is owed. Whether an upload is owed is worked out anew for each document.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use bytes::Bytes;
use lanternway_format::{
    Body, Digest, Fingerprint, Height, Network, Period, Seat, SignedDescriptor, Standing,
    binary::{self, BinaryError},
    limits::MAX_RETIRED,
};

use super::{
    Dropped, Ground, Holdings, RECOVERED, Undone, hearsay::Hearsay, reposter::Missing,
    stamper::is_too_far_ahead,
};
use crate::{
    Certified, Evidence, Stored, Topic,
    certified::{Date, Dated},
    context::Context,
    effects::Effects,
    message::Certificate,
    records::{self, RESERVE, Record, STAMPED, StartError, WATCH},
};

/// How many documents can be voided without a loss. An archive keeps no more, so the last true one would be gone too.
pub(super) const DOCUMENTS_KEPT: u64 = 168;

/// While so much of one origin's batches is owed, we stamp nothing new of its. That is 37,000 ordinary uploads.
const MAX_OWED_BYTES: usize = 8 << 20;

/// The most that is kept of uploads which final documents have listed and replaced, while those aren't [firm](firm_height).
const MAX_SPARE_BYTES: usize = 32 << 20;

/// The period of the document that made us drop it, the height from which its time counts, and a certificate.
type Reserved = (Period, Height, Certificate);

pub(crate) struct Reserve {
    lots: Vec<Lot>,
    /// The origins of which too much is owed.
    full: BTreeSet<Seat>,
    owed: BTreeSet<Digest>,
    pub dropped: Dropped,
    pub(super) hearsay: Hearsay,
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
    /// Those for which it is still needed.
    uploads: Vec<Upload>,
}

struct Upload {
    descriptor: Digest,
    relay: Fingerprint,
    rank: u64,
    standing: Standing,
    /// Whether our newest document should show it, and doesn't.
    is_owed: bool,
    /// Since when all our documents have shown it, or a note that it was dropped. A restart counts afresh.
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
    ) -> Result<Self, StartError> {
        let reserved = records::read_all::<Reserved>(stored, RESERVE)?;
        let stamped = records::read_all::<Certificate>(stored, STAMPED)?;
        let mut hearsay = Hearsay::restore(cx, stored)?;
        // Only an earlier release's data lacks this record, which is written after these.
        if !stored.contains_key(&WATCH.into_name()) {
            let reserved = reserved.iter().map(|(_, (.., certificate))| certificate);
            for certificate in reserved.chain(stamped.iter().map(|(_, it)| it)) {
                hearsay.note(cx, effects, certificate);
            }
        }
        let mut reserve = Self {
            lots: Vec::new(),
            full: BTreeSet::new(),
            owed: BTreeSet::new(),
            hearsay,
            dropped: Dropped::restore(cx, effects, stored)?,
        };
        for (record, (period, height, certificate)) in reserved {
            let Ok(certified) = Certified::unchecked(&certificate, cx.committee.quorum()) else {
                return Err(record.unreadable(BinaryError::Content));
            };
            if !cx.network().is_void(period) {
                let sealed = stored[&record.clone().into_name()].clone();
                (reserve.lots).push(Lot::new(record, sealed, height, &certified));
                continue;
            }
            if held.undone.needed_by(cx, &certified).is_some() {
                let ground = Ground::Stamped(RECOVERED);
                held.hold(cx, effects, &certified, &certified.descriptors, ground);
            } else {
                reserve.keep(cx, effects, certificate);
            }
            effects.forget(record);
        }
        for (record, certificate) in stamped.into_iter().filter(|it| !held.has_record(&it.0)) {
            reserve.keep(cx, effects, certificate);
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
        undone: &Undone,
        dropped: impl Iterator<Item = Certificate>,
    ) {
        dropped.for_each(|certificate| self.keep(cx, effects, certificate));
        self.dropped.handle_document(cx, effects);
        self.judge(cx, effects, undone);
        self.thin_out(cx, effects);
    }

    fn keep(&mut self, cx: &Context, effects: &mut Effects, certificate: Certificate) {
        let (period, height) = (cx.newest_period(), cx.height());
        let certified =
            Certified::unchecked(&certificate, cx.committee.quorum()).expect("read before");
        let record = record_of(period, &certificate);
        let sealed = Bytes::from(binary::seal(&(period, height, certificate)).into_boxed_slice());
        effects.store_sealed(record.clone(), sealed.clone());
        self.lots.push(Lot::new(record, sealed, height, &certified));
    }

    /// Must precede the holding of what a catch-up has recovered. A liar could otherwise take our word away by
    /// naming an upload, so what we have already stays as it is.
    pub fn note_hearsay(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        held: &Holdings,
        certified: &Certified,
        recovered: &[&SignedDescriptor],
    ) {
        let new = (recovered.iter()).filter(|it| !held.has_recovered(certified.dated(it)));
        let mut new = BTreeSet::from_iter(new.map(|it| it.digest()));
        let of_date = self.lots.iter().filter(|lot| lot.date == certified.date);
        for upload in of_date.flat_map(|lot| &lot.uploads) {
            new.remove(&upload.descriptor);
        }
        let certificate = certified.certificate().clone().carrying(new);
        (self.hearsay).note(cx, effects, &certificate.seated_by(&certified.handovers));
    }

    pub fn handle_caught_up(&mut self, cx: &Context, effects: &mut Effects, undone: &Undone) {
        self.hearsay.settle(cx, effects);
        self.judge(cx, effects, undone);
    }

    /// Forgets the hearsay that no record has any more. A record may carry more than it is still needed for.
    pub fn prune_hearsay(&mut self, cx: &Context, effects: &mut Effects, held: &Holdings) {
        let dates = BTreeSet::from_iter(self.lots.iter().map(|lot| lot.date).chain(held.dates()));
        (self.hearsay).prune(cx, effects, |it| dates.contains(&it.date));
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
                uploads: owed.map(|it| (it.relay, it.rank)).collect(),
            }
        })
    }

    /// Works out what our newest document shows, and what it owes.
    fn judge(&mut self, cx: &Context, effects: &mut Effects, undone: &Undone) {
        let Some(body) = cx.newest_body() else { return };
        let mut left = BTreeSet::new();
        let were_owed = Vec::from_iter(self.lots.iter().map(Lot::is_owed));
        for lot in &mut self.lots {
            let date = lot.date;
            for upload in &mut lot.uploads {
                let Upload { relay, rank, .. } = *upload;
                let is_shown =
                    body.shows_rank(relay, rank) || self.dropped.has(cx, relay, rank, date);
                upload.shown_since = is_shown.then(|| upload.shown_since.unwrap_or(body.height));
            }
            if lot.uploads.iter().any(|it| it.shown_since.is_none())
                && let Some(certified) = undone.read(cx, &lot.open().2)
            {
                (self.hearsay).review(cx, effects, &self.dropped.history, &certified);
            }
            for upload in &mut lot.uploads {
                let Upload {
                    descriptor,
                    relay,
                    rank,
                    ..
                } = *upload;
                upload.is_owed = upload.shown_since.is_none()
                    && !self.hearsay.is_unproven(cx, Dated { descriptor, date });
                if upload.is_owed && body.find(relay).is_none() {
                    match upload.standing {
                        // The list is as this farewell would have left it, and the relay's earlier uploads too.
                        Standing::Leaving if !cx.would_still_list(date) => {
                            left.insert((relay, rank));
                        }
                        // Nearly all such are of relays that were dropped, and no peer could tell us which.
                        Standing::Active | Standing::Leaving => {
                            upload.is_owed = !self.dropped.began_after(cx, date);
                        }
                        // A full annex forgets first the keys that never served. Posting one would push out the next.
                        Standing::Retired => {
                            upload.is_owed = self.dropped.has_served(cx, effects, relay, date)
                                || body.retired.len() < MAX_RETIRED;
                        }
                    }
                }
            }
        }
        let mut owed_bytes = BTreeMap::<Seat, usize>::new();
        self.owed.clear();
        for (lot, was_owed) in self.lots.iter_mut().zip(were_owed) {
            for upload in &mut lot.uploads {
                let from_rank = (upload.relay, upload.rank)..=(upload.relay, u64::MAX);
                upload.is_owed &= left.range(from_rank).next().is_none();
                self.owed
                    .extend(upload.is_owed.then_some(upload.descriptor));
            }
            if lot.is_owed() {
                *owed_bytes.entry(lot.origin).or_default() += lot.sealed.len();
            } else if was_owed {
                lot.count_from(effects, body.height.before(1));
            }
        }
        owed_bytes.retain(|_, bytes| *bytes >= MAX_OWED_BYTES);
        self.full = owed_bytes.into_keys().collect();
    }

    /// Deletes what no document has owed for [`DOCUMENTS_KEPT`], and what another certificate stands in for:
    ///
    /// - A later upload of its relay, once both are shown and that is [firm](firm_height). A voiding that takes back the
    ///   earlier takes back the later too. So the reserve grows with the relays, and not with their uploads.
    /// - The first and the last of the very same descriptor. One spares it a probe, and the other has the newest keys.
    ///
    /// Hearsay may be false, so it stands in for nothing.
    fn thin_out(&mut self, cx: &Context, effects: &mut Effects) {
        (self.lots).sort_by_key(|lot| Reverse((lot.since, lot.date)));
        let (last_final, firm) = (cx.newest_body().map(Body::final_height), firm_height(cx));
        let is_sure = |descriptor, date| !self.hearsay.has(Dated { descriptor, date });
        let mut spans = BTreeMap::<Digest, [Date; 2]>::new();
        for Lot { date, uploads, .. } in &self.lots {
            for upload in uploads.iter().filter(|it| is_sure(it.descriptor, *date)) {
                let [first, last] = spans.entry(upload.descriptor).or_insert([*date; 2]);
                (*first, *last) = (*date.min(first), *date.max(last));
            }
        }
        let mut later = BTreeMap::<Fingerprint, Vec<(u64, Date)>>::new();
        let mut spare_bytes = 0;
        let is_needless = |lot: &mut Lot| {
            let (date, mut is_spare) = (lot.date, true);
            let is_old = lot.since.after(DOCUMENTS_KEPT) < cx.height() && !lot.is_owed();
            let firm = if spare_bytes < MAX_SPARE_BYTES {
                firm
            } else {
                last_final
            };
            lot.uploads.retain(|upload| {
                let kept = later.entry(upload.relay).or_default();
                let is_replaced = upload.shown_since.is_some()
                    && (kept.iter()).any(|it| it.0 >= upload.rank && it.1.outlasts(date));
                if !is_replaced && upload.shown_since.is_some() && is_sure(upload.descriptor, date)
                {
                    kept.push((upload.rank, date));
                }
                is_spare &= is_replaced;
                let span = spans.get(&upload.descriptor);
                !(is_old && upload.shown_since <= last_final
                    || is_replaced && upload.shown_since <= firm
                    || span.is_some_and(|[first, last]| *first < date && date < *last))
            });
            spare_bytes += lot.sealed.len() * usize::from(is_spare && !lot.uploads.is_empty());
            lot.uploads.is_empty()
        };
        for lot in self.lots.extract_if(.., is_needless) {
            effects.forget(lot.record);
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
    fn new(record: Record, sealed: Bytes, since: Height, certified: &Certified) -> Self {
        let profiles = (certified.descriptors.iter()).map(|each| (each.digest(), each.profile()));
        Self {
            record,
            since,
            date: certified.date,
            origin: certified.certificate().batch.header.origin,
            sealed,
            uploads: Vec::from_iter(profiles.map(|(descriptor, it)| Upload {
                descriptor,
                relay: it.identity.id(),
                rank: it.rank(),
                standing: it.standing,
                is_owed: false,
                shown_since: None,
            })),
        }
    }

    fn open(&self) -> Reserved {
        binary::open(&self.sealed).expect("read before")
    }

    fn is_owed(&self) -> bool {
        self.uploads.iter().any(|it| it.is_owed)
    }

    fn count_from(&mut self, effects: &mut Effects, height: Height) {
        let (period, _, certificate) = self.open();
        self.since = self.since.max(height);
        self.sealed = binary::seal(&(period, self.since, certificate)).into();
        effects.store_sealed(self.record.clone(), self.sealed.clone());
    }
}

fn record_of(period: Period, certificate: &Certificate) -> Record {
    RESERVE.of(format_args!("{period}-{}", Digest::of_value(certificate)))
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

/// Whether a certificate of this date is handed on, and taken, in catching up.
pub(crate) fn may_recover(cx: &Context, date: Date) -> bool {
    !is_too_far_ahead(cx, date) || date.may_follow_void(cx.network())
}
