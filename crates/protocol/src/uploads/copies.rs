//! While batches are slow, an upload that another origin is passing on waits for that origin.
//!
//! A relay that gets no prompt receipt asks a further origin every 2 s. If each passed its copy on, a short delay
//! would multiply the load by nine, and so would never end. The relay hangs up once any origin has answered it.

use std::{collections::BTreeMap, time::Duration};

use lanternway_format::{Digest, PublicKey};

use super::queue::Queued;
use crate::{Certified, context::Context};

/// What peers have asked us to accept since the newest document.
#[derive(Default)]
pub(crate) struct Carried(BTreeMap<Digest, Carriers>);

#[derive(Default)]
struct Carriers {
    /// A bit for each origin.
    seats: u32,
    /// When the latest of their first batches ends.
    until: Duration,
    /// When its certificate came, after that batch.
    certified: Option<Duration>,
}

impl Carried {
    pub fn note(&mut self, cx: &Context, from: PublicKey, descriptor: Digest) {
        let Some(origin) = cx.committee.seat_of(&from).filter(|_| from != cx.identity) else {
            return;
        };
        let carriers = self.0.entry(descriptor).or_default();
        // A liar may pass it on and give no receipt, so each origin is waited for only once.
        if carriers.seats >> origin.0 & 1 == 0 {
            carriers.seats |= 1 << origin.0;
            (carriers.until, carriers.certified) = (cx.after(cx.timing.upload), None);
        }
    }

    pub fn handle_certificate(&mut self, cx: &Context, certified: &Certified) {
        for descriptor in &certified.descriptors {
            if let Some(carriers) = self.0.get_mut(&descriptor.digest()) {
                carriers.certified.get_or_insert(cx.now.monotonic);
            }
        }
    }

    /// Whether another origin may yet give it a receipt. One that was posted after that origin's last step may be a
    /// repeat, whose relay waits for nobody else.
    pub(super) fn is_under_way(&self, cx: &Context, copy: &Queued) -> bool {
        (self.0.get(&copy.descriptor.digest())).is_some_and(|it| {
            cx.now.monotonic < it.until
                && it
                    .certified
                    .is_none_or(|at| copy.until < at + cx.timing.upload)
        })
    }
}
