//! The stamped uploads that an authority can't speak for.
//!
//! Its word on a [late upload](super::renewals) says that it had the certificate while its keys still proved it.
//! That is so of whatever it stamps. But while it catches up it may not know of revocations, and takes certificates
//! of any age, so liars with old keys can give it false ones. Release 0.4 took those too, and kept no note of it.
//!
//! So all that comes in either way is *hearsay*, until the authority has caught up and finds it proven.

use std::collections::{BTreeMap, BTreeSet};

use lanternway_format::{Digest, binary::BinaryError};

use crate::{
    Certified, Stored,
    certified::Dated,
    context::Context,
    effects::Effects,
    message::Certificate,
    records::{self, HEARSAY, Record, StartError},
};

#[derive(Default)]
pub(crate) struct Hearsay {
    certificates: BTreeMap<Record, Certified>,
    uploads: BTreeMap<Dated, Record>,
}

impl Hearsay {
    pub fn restore(cx: &Context, stored: &Stored) -> Result<Self, StartError> {
        let mut hearsay = Self::default();
        for (record, certificate) in records::read_all::<Certificate>(stored, HEARSAY)? {
            match Certified::unchecked(&certificate, cx.committee.quorum()) {
                Ok(certified) => hearsay.index(record, certified),
                Err(_) => return Err(record.unreadable(BinaryError::Content)),
            }
        }
        Ok(hearsay)
    }

    /// Takes all that a certificate carries for hearsay. Its signatures must have been checked.
    pub fn note(&mut self, cx: &Context, effects: &mut Effects, certificate: &Certificate) {
        // It may carry nothing.
        if let Ok(certified) = Certified::unchecked(certificate, cx.committee.quorum()) {
            let record = HEARSAY.of(Digest::of_value(certificate));
            effects.store(record.clone(), certificate);
            self.index(record, certified);
        }
    }

    fn index(&mut self, record: Record, certified: Certified) {
        (self.uploads).extend(certified.carried().map(|it| (it, record.clone())));
        self.certificates.insert(record, certified);
    }

    pub fn has(&self, upload: Dated) -> bool {
        self.uploads.contains_key(&upload)
    }

    /// Whether it is hearsay that liars with old keys could have made.
    pub fn is_unproven(&self, cx: &Context, upload: Dated) -> bool {
        (self.uploads.get(&upload))
            .is_some_and(|record| !self.certificates[record].proves(cx, upload.descriptor))
    }

    /// We have caught up, and so know which keys count.
    pub fn settle(&mut self, cx: &Context, effects: &mut Effects) {
        self.retain(cx, effects, |certified, upload| {
            !certified.proves(cx, upload.descriptor)
        });
    }

    pub fn retain(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        stays: impl Fn(&Certified, Dated) -> bool,
    ) {
        for (record, certified) in std::mem::take(self).certificates {
            let left = certified.carried().filter(|it| stays(&certified, *it));
            let left = Vec::from_iter(left.map(|it| it.descriptor));
            if left.len() == certified.descriptors.len() {
                self.index(record, certified);
            } else {
                let rest = certified.certificate().clone();
                self.note(cx, effects, &rest.carrying(BTreeSet::from_iter(left)));
                effects.forget(record);
            }
        }
    }
}
