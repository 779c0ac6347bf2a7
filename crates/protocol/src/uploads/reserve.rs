//! The stamped uploads that documents have made us drop.
//!
//! Any document may have been signed ahead of time, by clocks that nobody knew to be wrong. If operators then
//! void it, the list goes on from an earlier one, and all that it made us drop is owed again.
//!
//! An upload also comes here if its certificate expires unlisted, and a rival chain may undo the document that
//! listed one. Whatever the newest document lacks in such a way is [posted again](super::reposter), and stays.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use bytes::Bytes;
use lanternway_format::{
    Digest, Fingerprint, Height, Network, Period, SignedDescriptor, Standing,
    binary::{self, BinaryError},
    limits::MAX_RETIRED,
};

use super::{
    Dropped, Ground, Holdings, RECOVERED, hearsay::Hearsay, reposter::Missing,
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

/// The most that is kept for longer because it is still owed. That is 150,000 ordinary uploads in full batches.
const MAX_OVERDUE_BYTES: usize = 32 << 20;

/// The period and height of the document that made us drop it, and a certificate.
type Reserved = (Period, Height, Certificate);

pub(crate) struct Reserve {
    lots: Vec<Lot>,
    pub dropped: Dropped,
    pub(super) hearsay: Hearsay,
}

/// One stored certificate.
struct Lot {
    record: Record,
    dropped_at: Height,
    date: Date,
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
}

impl Reserve {
    /// Takes back what was dropped for a document that is now void.
    pub fn restore(
        cx: &Context,
        effects: &mut Effects,
        stored: &Stored,
        held: &mut Holdings,
    ) -> Result<Self, StartError> {
        let reserved = records::read_all::<Reserved>(stored, RESERVE)?;
        let mut hearsay = Hearsay::restore(cx, stored)?;
        // Only an earlier release's data lacks this record, which is written after these.
        if !stored.contains_key(&WATCH.into_name()) {
            let stamped = records::read_all::<Certificate>(stored, STAMPED)?;
            let reserved = reserved.iter().map(|(_, (.., certificate))| certificate);
            for certificate in reserved.chain(stamped.iter().map(|(_, it)| it)) {
                hearsay.note(cx, effects, certificate);
            }
        }
        let mut reserve = Self {
            lots: Vec::new(),
            hearsay,
            dropped: Dropped::restore(cx, effects, stored)?,
        };
        for (record, (period, height, certificate)) in reserved {
            let Ok(certified) = Certified::unchecked(&certificate, cx.committee.quorum()) else {
                return Err(record.unreadable(BinaryError::Content));
            };
            if cx.network().is_void(period) {
                let ground = Ground::Stamped(RECOVERED);
                held.hold(cx, effects, &certified, &certified.descriptors, ground);
                effects.forget(record);
            } else {
                let sealed = stored[&record.clone().into_name()].clone();
                reserve
                    .lots
                    .push(Lot::new(record, sealed, height, &certified));
            }
        }
        reserve.mark_owed(cx);
        Ok(reserve)
    }

    /// Takes the stamped certificates that our newest document makes us drop, before their records go.
    pub fn add(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        dropped: impl Iterator<Item = Certificate>,
    ) {
        let (period, height) = (cx.newest_period(), cx.height());
        for certificate in dropped {
            let certified =
                Certified::unchecked(&certificate, cx.committee.quorum()).expect("read before");
            let record = record_of(period, &certificate);
            let sealed =
                Bytes::from(binary::seal(&(period, height, certificate)).into_boxed_slice());
            effects.store_sealed(record.clone(), sealed.clone());
            self.lots.push(Lot::new(record, sealed, height, &certified));
        }
        self.dropped.handle_document(cx, effects);
        self.mark_owed(cx);
        for each in Vec::from_iter(self.missing()) {
            self.hearsay.review(cx, effects, each.certificate);
        }
        self.thin_out(effects, height);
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
        let new = recovered
            .iter()
            .filter(|it| !held.has_stamped(certified.dated(it)));
        let mut new = BTreeSet::from_iter(new.map(|it| it.digest()));
        let of_date = self.lots.iter().filter(|lot| lot.date == certified.date);
        for upload in of_date.flat_map(|lot| &lot.uploads) {
            new.remove(&upload.descriptor);
        }
        let certificate = certified.certificate().clone().carrying(new);
        (self.hearsay).note(cx, effects, &certificate.seated_by(&certified.handovers));
    }

    pub fn handle_caught_up(&mut self, cx: &Context, effects: &mut Effects) {
        self.hearsay.settle(cx, effects);
        self.mark_owed(cx);
    }

    /// Forgets the hearsay that no record has any more. A record may carry more than it is still needed for.
    pub fn prune_hearsay(&mut self, cx: &Context, effects: &mut Effects, held: &Holdings) {
        let dates = BTreeSet::from_iter(self.lots.iter().map(|lot| lot.date).chain(held.dates()));
        (self.hearsay).prune(cx, effects, |it| dates.contains(&it.date));
    }

    /// The uploads that are owed.
    pub(super) fn missing(&self) -> impl Iterator<Item = Missing> {
        self.lots.iter().filter(|lot| lot.is_owed()).map(|lot| {
            let (_, _, certificate): Reserved = binary::open(&lot.sealed).expect("read before");
            let owed = lot.uploads.iter().filter(|it| it.is_owed);
            let uploads = owed.map(|it| (it.relay, it.rank)).collect();
            Missing {
                certificate,
                uploads,
            }
        })
    }

    fn mark_owed(&mut self, cx: &Context) {
        let Some(body) = cx.newest_body() else { return };
        let mut left = BTreeSet::new();
        for lot in &mut self.lots {
            for upload in &mut lot.uploads {
                let Upload { relay, rank, .. } = *upload;
                let (descriptor, date) = (upload.descriptor, lot.date);
                upload.is_owed = !body.shows_rank(relay, rank)
                    && !self.hearsay.is_unproven(cx, Dated { descriptor, date })
                    && !self.dropped.has(cx, relay, rank, lot.date);
                if upload.is_owed && body.find(relay).is_none() {
                    match upload.standing {
                        // The list is as this farewell would have left it, and the relay's earlier uploads too.
                        Standing::Leaving if !cx.would_still_list(lot.date) => {
                            left.insert((relay, rank));
                        }
                        // Nearly all such are of relays that were dropped, and no peer could tell us which.
                        Standing::Active | Standing::Leaving => {
                            upload.is_owed = !self.dropped.began_after(cx, lot.date);
                        }
                        // A full annex forgets first the keys that never served. Posting one would push out the next.
                        Standing::Retired => {
                            upload.is_owed = body.retired.len() < MAX_RETIRED
                                || self.dropped.has(cx, relay, 0, lot.date);
                        }
                    }
                }
            }
        }
        for upload in self.lots.iter_mut().flat_map(|lot| &mut lot.uploads) {
            let from_rank = (upload.relay, upload.rank)..=(upload.relay, u64::MAX);
            upload.is_owed &= left.range(from_rank).next().is_none();
        }
    }

    /// Forgets what is old and not owed, and what a later upload of the same relay stands in for. A voiding that takes
    /// back the earlier takes back the later too. So the reserve grows with the relays, and not with their uploads.
    fn thin_out(&mut self, effects: &mut Effects, height: Height) {
        (self.lots).sort_by_key(|lot| Reverse((lot.dropped_at, lot.date)));
        let mut later = BTreeMap::<Fingerprint, Vec<(u64, Date)>>::new();
        for Lot { date, uploads, .. } in &mut self.lots {
            uploads.retain(
                |&Upload {
                     descriptor,
                     relay,
                     rank,
                     ..
                 }| {
                    let date = *date;
                    let kept = later.entry(relay).or_default();
                    let is_needed = !kept.iter().any(|it| it.0 >= rank && it.1.outlasts(date));
                    // Hearsay may be false, so it stands in for nothing.
                    if is_needed && !self.hearsay.has(Dated { descriptor, date }) {
                        kept.push((rank, date));
                    }
                    is_needed
                },
            );
        }
        let mut overdue_bytes = 0;
        let is_needless = |lot: &mut Lot| {
            let is_old = lot.dropped_at.after(DOCUMENTS_KEPT) < height;
            if is_old && lot.is_owed() {
                overdue_bytes += lot.sealed.len();
                return overdue_bytes > MAX_OVERDUE_BYTES;
            }
            is_old || lot.uploads.is_empty()
        };
        for lot in self.lots.extract_if(.., is_needless) {
            effects.forget(lot.record);
        }
    }
}

impl Lot {
    fn new(record: Record, sealed: Bytes, dropped_at: Height, certified: &Certified) -> Self {
        let profiles = certified
            .descriptors
            .iter()
            .map(|each| (each.digest(), each.profile()));
        Self {
            record,
            dropped_at,
            date: certified.date,
            sealed,
            uploads: Vec::from_iter(profiles.map(|(descriptor, it)| Upload {
                descriptor,
                relay: it.identity.id(),
                rank: it.rank(),
                standing: it.standing,
                is_owed: false,
            })),
        }
    }

    fn is_owed(&self) -> bool {
        self.uploads.iter().any(|it| it.is_owed)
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
