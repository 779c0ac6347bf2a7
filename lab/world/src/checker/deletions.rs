//! Judges each deletion of a stamped upload, from the records that an honest authority writes.

use std::collections::BTreeMap;

use bytes::Bytes;
use lanternway_format::{Digest, Fingerprint, Height, Period, SignedDescriptor, binary};
use lanternway_protocol::{Stored, message::Certificate};

use super::documents::Documents;
use crate::{Breach, check::require};

/// How many documents follow the first that shows an upload, of the 168 for which it is kept.
const LATER_DOCUMENTS: u64 = 167;

/// A relay, a rank, and a descriptor of that.
type Upload = (Fingerprint, u64, Digest);

/// One authority's stamped uploads.
#[derive(Default)]
pub(super) struct Stamped {
    by_record: BTreeMap<String, Vec<Upload>>,
    copies: BTreeMap<Upload, usize>,
}

impl Stamped {
    pub fn in_store(stored: &Stored) -> Self {
        let mut stamped = Self::default();
        for ((_, key), value) in stored {
            stamped.write(key, Some(value));
        }
        stamped
    }

    /// Whether this is a record of stamped uploads that can't be read. A test may damage one, but no authority may write one.
    pub fn is_unreadable(key: &str, value: &Bytes) -> bool {
        (key.starts_with("certificate-") || key.starts_with("reserve-"))
            && uploads_in(key, value).is_none()
    }

    /// Returns the uploads whose last copies this deletes.
    pub fn write(&mut self, key: &str, value: Option<&Bytes>) -> Vec<Upload> {
        let mut old = self.by_record.remove(key).unwrap_or_default();
        if let Some(new) = value.and_then(|it| uploads_in(key, it)) {
            for upload in &new {
                *self.copies.entry(*upload).or_default() += 1;
            }
            self.by_record.insert(key.into(), new);
        }
        old.retain(|upload| {
            let left = self.copies.remove(upload).expect("it was counted") - 1;
            self.copies.extend((left > 0).then_some((*upload, left)));
            left == 0
        });
        old
    }

    pub fn judge_deletion(
        &self,
        documents: &Documents,
        host: usize,
        (relay, rank, _): Upload,
        breaches: &mut Vec<Breach>,
    ) {
        let bodies = || documents.all().map(|it| it.body());
        let shown = bodies()
            .find(|it| it.shows_rank(relay, rank))
            .map(|it| it.height);
        let mut later = self.copies.range((relay, rank, Digest::default())..);
        let kept_for = match later.next().is_some_and(|(it, _)| it.0 == relay) {
            true => 0,
            false => LATER_DOCUMENTS,
        };
        require!(
            breaches,
            shown
                .is_some_and(|since| bodies().any(|it| it.final_height() >= since.after(kept_for))),
            StampsAreKept,
            "host {host} deletes rank {rank} of {relay}, first shown at {shown:?}, and due to stay {kept_for} more"
        );
    }
}

fn uploads_in(key: &str, value: &[u8]) -> Option<Vec<Upload>> {
    let certificate = match key.split_once('-')?.0 {
        "certificate" => binary::open::<Certificate>(value),
        "reserve" => binary::open::<(Period, Height, Certificate)>(value).map(|it| it.2),
        _ => return None,
    };
    // A test may have damaged the record.
    let batch = certificate.ok()?.batch;
    let slots = batch.descriptors.into_iter().zip(batch.header.descriptors);
    let read = |(slot, digest): (Bytes, Digest)| {
        let descriptor = match Digest::of(&slot) == digest {
            true => SignedDescriptor::from_certificate(&slot, digest),
            false => SignedDescriptor::parse(slot),
        };
        let descriptor = descriptor.ok()?;
        let profile = descriptor.profile();
        Some((profile.identity.id(), profile.rank(), digest))
    };
    slots.filter(|it| !it.0.is_empty()).map(read).collect()
}
