//! The stamped uploads that an authority can't speak for.
//!
//! Its word on a [late upload](super::renewals) says that it had the certificate while its keys still proved it.
//! But while it catches up it may not know of revocations, and takes certificates
//! of any age, so liars with old keys can give it false ones. Release 0.4 took those too, and kept no note of it.
//!
//! So all that comes in either way is *hearsay*, until the authority has caught up and finds it proven.
//!
//! It may be cut off as it does so, or as it stamps. So an upload also becomes hearsay once a document shows that its keys
//! had been given up by then.

use std::collections::{BTreeMap, BTreeSet};

use lanternway_format::{Digest, Period, binary::BinaryError};

use super::history::History;
use crate::{
    Certified, Stored,
    certified::Dated,
    context::Context,
    effects::Effects,
    message::Certificate,
    records::{self, HEARSAY, Record, SETTLED, StartError},
};

/// An upgrade settles the whole reserve at once, and a record stays until its last upload goes.
const UPLOADS_IN_A_RECORD: usize = 256;

#[derive(Default)]
pub(crate) struct Hearsay {
    certificates: BTreeMap<Record, Certified>,
    uploads: BTreeMap<Dated, Record>,
    /// Those that were hearsay, and when each was found proven.
    settled: BTreeMap<Dated, (Period, Record)>,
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
        for (record, (period, uploads)) in records::read_all::<(_, Vec<_>)>(stored, SETTLED)? {
            hearsay.index_settled(&record, period, uploads);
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

    fn index_settled(&mut self, record: &Record, period: Period, uploads: Vec<Dated>) {
        (self.settled).extend(uploads.into_iter().map(|it| (it, (period, record.clone()))));
    }

    /// When we found it proven. A stamp is given within a few periods of its batch.
    pub fn held_since(&self, upload: Dated) -> Period {
        (self.settled.get(&upload)).map_or(upload.date.period, |(period, _)| *period)
    }

    /// Notes what our newest document shows to have come too late. Later ones date a revocation less well.
    pub(super) fn review(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        history: &History,
        certified: &Certified,
    ) {
        let late = (certified.carried()).filter(|it| {
            !self.has(*it) && !history.proved(cx, certified, it.descriptor, self.held_since(*it))
        });
        let late =
            (certified.certificate().clone()).carrying(late.map(|it| it.descriptor).collect());
        self.note(cx, effects, &late.seated_by(&certified.handovers));
    }

    pub fn has(&self, upload: Dated) -> bool {
        self.uploads.contains_key(&upload)
    }

    /// Whether it is hearsay that liars with old keys could have made.
    pub fn is_unproven(&self, cx: &Context, upload: Dated) -> bool {
        (self.uploads.get(&upload))
            .is_some_and(|record| !self.certificates[record].proves(cx, upload.descriptor))
    }

    /// We have caught up, and so know which keys count, unless we have been cut off since.
    pub fn settle(&mut self, cx: &Context, effects: &mut Effects) {
        let is_proven = |it: &Dated| !self.is_unproven(cx, *it);
        let proven = Vec::from_iter(self.uploads.keys().copied().filter(is_proven));
        self.date(cx, effects, &proven);
        self.retain(cx, effects, |it| proven.binary_search(&it).is_err());
    }

    fn date(&mut self, cx: &Context, effects: &mut Effects, proven: &[Dated]) {
        let period = cx.open_round();
        for some in proven.chunks(UPLOADS_IN_A_RECORD) {
            let record = SETTLED.of(Digest::of_value(&(period, some)));
            effects.store(record.clone(), &(period, some));
            self.index_settled(&record, period, some.to_vec());
        }
    }

    /// Forgets all about the uploads that we no longer have, and dates anew what a fast clock has dated.
    pub fn prune(&mut self, cx: &Context, effects: &mut Effects, is_held: impl Fn(Dated) -> bool) {
        let mut unused =
            BTreeSet::from_iter(self.settled.values().map(|(_, record)| record.clone()));
        self.settled.retain(|it, _| is_held(*it));
        let ahead = self
            .settled
            .iter()
            .filter(|(_, (period, _))| *period > cx.open_round());
        self.date(
            cx,
            effects,
            &Vec::from_iter(ahead.map(|(upload, _)| *upload)),
        );
        for (_, record) in self.settled.values() {
            unused.remove(record);
        }
        unused.into_iter().for_each(|it| effects.forget(it));
        self.retain(cx, effects, is_held);
    }

    fn retain(&mut self, cx: &Context, effects: &mut Effects, stays: impl Fn(Dated) -> bool) {
        self.uploads.clear();
        for (record, certified) in std::mem::take(&mut self.certificates) {
            let left = certified.carried().filter(|it| stays(*it));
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
