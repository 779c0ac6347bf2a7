//! Stamped uploads, as they were before a long gap between documents.
//!
//! The document after the gap may have been signed ahead of time, by wrong clocks. It makes us drop
//! what we have stamped, as listed or as expired. If operators then void it, the list goes on from before
//! the gap, and those uploads are owed again.

use lanternway_format::{Document, Height, Period, binary::BinaryError};

use super::{Ground, Holdings, RECOVERED};
use crate::{
    Certified, Stored,
    context::Context,
    effects::Effects,
    message::Certificate,
    records::{self, RESERVE, Record, StartError},
};

/// Operators void only a period that is more than three away, which is further than this from our newest.
const LONGEST_SHORT_GAP: u64 = 2;

/// How many documents wrong clocks may go on making before operators act: a week's, at one an hour.
const DOCUMENTS_KEPT: u64 = 168;

/// The period and height of the document after the gap, and a certificate.
type Reserved = (Period, Height, Certificate);

/// Each record, with the height of its document.
#[derive(Default)]
pub(crate) struct Reserve(Vec<(Record, Height)>);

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
            if !cx.network().is_void(period) {
                reserve.0.push((record, height));
                continue;
            }
            let Ok(certified) = Certified::unchecked(&certificate, cx.committee.quorum()) else {
                return Err(record.unreadable(BinaryError::Content));
            };
            let ground = Ground::Stamped(RECOVERED);
            held.hold(cx, effects, &certified, &certified.descriptors, ground);
            effects.forget(record);
        }
        Ok(reserve)
    }

    /// Comes before a document is published.
    pub fn prepare_for(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        held: &Holdings,
        document: &Document,
    ) {
        let (period, height) = (document.period(), document.body().height);
        let is_old = |(_, since): &mut (Record, Height)| since.after(DOCUMENTS_KEPT) < height;
        for (record, _) in self.0.extract_if(.., is_old) {
            effects.forget(record);
        }
        if period.0 - cx.newest_period().0 > LONGEST_SHORT_GAP {
            for (place, certificate) in held.stamped_certificates().enumerate() {
                let record = RESERVE.of(format_args!("{period}-{place}"));
                effects.store(record.clone(), &(period, height, certificate));
                self.0.push((record, height));
            }
        }
    }
}
