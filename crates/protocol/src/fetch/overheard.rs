//! The certificates that origins send while we catch up, and so can't stamp, and answers that came too late.
//!
//! After each document our peers name those uploads too. If each had to cross the link again, a link that only
//! keeps up with the uploads would never catch up. So a copy from here stands in for the peer's answer, and
//! is judged as that would be.

use std::{collections::BTreeMap, sync::Arc};

use lanternway_format::{PublicKey, binary};

use crate::{
    Certified,
    certified::Basis,
    context::Context,
    message::{Certificate, Dated},
};

/// For each sender. At the usual rate of uploads that is over twenty minutes' worth. The rest is fetched.
const MAX_BYTES: usize = 2 << 20;

#[derive(Default)]
pub(crate) struct Overheard {
    uploads: BTreeMap<Dated, Arc<Certificate>>,
    bytes: BTreeMap<PublicKey, usize>,
}

impl Overheard {
    pub fn keep(&mut self, cx: &Context, origin: PublicKey, certificate: Certificate) {
        if cx.committee.seat_of(&origin).is_some()
            && self.bytes.get(&origin).is_none_or(|it| *it < MAX_BYTES)
            && let Ok(certified) = Certified::unchecked(&certificate, cx.committee.quorum())
            && certified.handovers.is_empty()
            && certified
                .carried()
                .any(|it| !self.uploads.contains_key(&it))
            && (certified.verify_on(&cx.trust, &Basis::of(cx.newest_body()))).is_ok()
        {
            // It is kept whole, with any slots that no quorum has accepted.
            *self.bytes.entry(origin).or_default() += binary::encode(&certificate).len();
            let certificate = Arc::new(certificate);
            for upload in certified.carried() {
                self.uploads.entry(upload).or_insert(certificate.clone());
            }
        }
    }

    pub fn take(&mut self, upload: Dated) -> Option<Arc<Certificate>> {
        self.uploads.remove(&upload)
    }
}
