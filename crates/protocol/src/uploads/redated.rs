//! How long our votes name a certificate whose height counts documents that are now void.
//!
//! By that height it would outlast the entry that lists it, and bring back a relay that has been dropped. So
//! its life is counted from the true document that we had when we first held it.

use std::collections::BTreeMap;

use lanternway_format::{Digest, Height, Network};

use super::{reserve::DOCUMENTS_KEPT, stamper::is_too_far_ahead};
use crate::{
    Certified, Stored,
    certified::Date,
    context::Context,
    effects::Effects,
    records::{self, REDATED, StartError},
};

/// By batch, the height that counts.
#[derive(Default)]
pub(super) struct Redated(BTreeMap<Digest, Heights>);

#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
struct Heights {
    counted: Height,
    signed: Height,
}

impl Redated {
    pub fn restore(stored: &Stored) -> Result<Self, StartError> {
        let all = records::read_all(stored, REDATED)?.into_iter();
        Ok(Self(all.map(|(_, value)| value).collect()))
    }

    pub fn has(&self, batch: &Digest) -> bool {
        self.0.contains_key(batch)
    }

    /// The date by which our votes name it. It is stored, so that no restart starts its life again.
    pub fn date_of(&mut self, cx: &Context, effects: &mut Effects, certified: &Certified) -> Date {
        let (batch, date) = (certified.batch, certified.date);
        if !self.has(&batch) && is_too_far_ahead(cx, date) && date.may_follow_void(cx.network()) {
            let heights = Heights {
                // We may have missed the last true documents.
                counted: cx.height().max(least_true_height(cx.network(), date)),
                signed: date.height,
            };
            effects.store(REDATED.of(batch), &(batch, heights));
            self.0.insert(batch, heights);
        }
        let height = self.0.get(&batch).map_or(date.height, |it| it.counted);
        Date { height, ..date }
    }

    /// Forgets the batches that no voiding can bring back from the reserve.
    pub fn prune(&mut self, cx: &Context, effects: &mut Effects) {
        let is_old = |_: &Digest, it: &mut Heights| {
            lanternway_merge::is_expired(it.signed.after(DOCUMENTS_KEPT), cx.height())
        };
        for (batch, _) in self.0.extract_if(.., is_old) {
            effects.forget(REDATED.of(batch));
        }
    }
}

/// A batch's height, had every void period before it had a document.
fn least_true_height(network: &Network, date: Date) -> Height {
    let void = network.file().void.iter();
    void.fold(date.height, |height, void| {
        let end = date.period.0.min(void.last.0.saturating_add(1));
        height.before(end.saturating_sub(void.first.0))
    })
}
