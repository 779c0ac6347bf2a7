//! While batches are slow, an upload that another origin is passing on waits for that origin.
//!
//! A relay that gets no prompt receipt asks a further origin every 2 s. If each passed its copy on, a short delay
//! would multiply the load by nine, and so would never end. The relay hangs up once any origin has answered it.

use std::{collections::BTreeMap, time::Duration};

use lanternway_format::{Digest, PublicKey};

use crate::context::Context;

/// What peers have asked us to accept since the newest document.
#[derive(Default)]
pub(crate) struct Carried(BTreeMap<Digest, Carriers>);

#[derive(Default)]
struct Carriers {
    /// A bit for each origin.
    seats: u32,
    /// When the latest of their first batches ends.
    until: Duration,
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
            carriers.until = cx.after(cx.timing.upload);
        }
    }

    /// Whether another origin may yet give it a receipt.
    pub(super) fn is_under_way(&self, cx: &Context, descriptor: &Digest) -> bool {
        (self.0.get(descriptor)).is_some_and(|it| cx.now.monotonic < it.until)
    }
}
