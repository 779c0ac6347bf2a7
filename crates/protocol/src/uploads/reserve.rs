//! The stamped uploads that documents have made us drop.
//!
//! Any document may have been signed ahead of time, by clocks that nobody knew to be wrong. If operators then
//! void it, the list goes on from an earlier one, and all that it made us drop is owed again.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use lanternway_format::{
    Digest, Fingerprint, Height, Network, Period,
    binary::{self, BinaryError},
};

use super::{Ground, Holdings, RECOVERED, stamper::is_too_far_ahead};
use crate::{
    Certified, Evidence, Stored, Topic,
    certified::Date,
    context::Context,
    effects::Effects,
    message::Certificate,
    records::{self, RESERVE, Record, StartError},
};

/// How many documents can be voided without a loss. An archive keeps no more, so the last true one would be gone too.
const DOCUMENTS_KEPT: u64 = 168;

/// The period and height of the document that made us drop it, and a certificate.
type Reserved = (Period, Height, Certificate);

#[derive(Default)]
pub(crate) struct Reserve(Vec<Lot>);

/// One stored certificate.
struct Lot {
    record: Record,
    dropped_at: Height,
    date: Date,
    /// The relay and rank of each upload for which it is still needed.
    uploads: Vec<(Fingerprint, u64)>,
}

impl Reserve {
    /// Takes back what was dropped for a document that is now void.
    pub fn restore(
        cx: &Context,
        effects: &mut Effects,
        stored: &Stored,
        held: &mut Holdings,
    ) -> Result<Self, StartError> {
        let mut reserve = Self::default();
        for (record, (period, height, certificate)) in
            records::read_all::<Reserved>(stored, RESERVE)?
        {
            let Ok(certified) = Certified::unchecked(&certificate, cx.committee.quorum()) else {
                return Err(record.unreadable(BinaryError::Content));
            };
            if cx.network().is_void(period) {
                let ground = Ground::Stamped(RECOVERED);
                held.hold(cx, effects, &certified, &certified.descriptors, ground);
                effects.forget(record);
            } else {
                reserve.0.push(Lot::new(record, height, &certified));
            }
        }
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
            self.0.push(Lot::new(record.clone(), height, &certified));
            effects.store(record, &(period, height, certificate));
        }
        self.thin_out(effects, height);
    }

    /// Forgets what is old, and what a later upload of the same relay stands in for. A voiding that takes back
    /// the earlier takes back the later too. So the reserve grows with the relays, and not with their uploads.
    fn thin_out(&mut self, effects: &mut Effects, height: Height) {
        (self.0).sort_by_key(|lot| Reverse((lot.dropped_at, lot.date)));
        let mut later = BTreeMap::<Fingerprint, Vec<(u64, Date)>>::new();
        for Lot { date, uploads, .. } in &mut self.0 {
            uploads.retain(|&(relay, rank)| {
                let kept = later.entry(relay).or_default();
                let is_needed = !kept.iter().any(|it| it.0 >= rank && it.1.outlasts(*date));
                kept.extend(is_needed.then_some((rank, *date)));
                is_needed
            });
        }
        let is_needless =
            |lot: &mut Lot| lot.uploads.is_empty() || lot.dropped_at.after(DOCUMENTS_KEPT) < height;
        for lot in self.0.extract_if(.., is_needless) {
            effects.forget(lot.record);
        }
    }
}

impl Lot {
    fn new(record: Record, dropped_at: Height, certified: &Certified) -> Self {
        let profiles = certified.descriptors.iter().map(|each| each.profile());
        Self {
            record,
            dropped_at,
            date: certified.date,
            uploads: profiles.map(|it| (it.identity.id(), it.rank())).collect(),
        }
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
