//! A certificate that an authority [holds](super::holdings), and the sets of them that it sends.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use lanternway_format::{Digest, Handover, Period, SignedDescriptor, binary};

use crate::{
    Certified,
    certified::Basis,
    context::Context,
    message::{Certificate, Date},
    records::Record,
};

/// A certificate as it is stored, which carries only the descriptors that we needed it for.
pub(crate) struct Proof {
    pub(super) record: Record,
    /// The batch's own.
    pub(super) date: Date,
    /// The period from which our votes name its descriptors, unless it was only fetched.
    pub(super) stamped_from: Option<Period>,
    /// Whether we know of a revocation that voids it. It may still do for a vote on an older parent.
    pub(super) is_suspect: bool,
    /// Whether enough of its keys counted when we got it, so that it is no forgery.
    pub(super) is_proven: bool,
    pub(super) sealed: Bytes,
    /// Those that seated its committee, if peers may not know them. They are stored once, in [`Undone`](super::Undone).
    pub(super) handovers: Vec<Handover>,
}

impl Proof {
    pub fn certificate(&self) -> Certificate {
        self.stored().seated_by(&self.handovers)
    }

    pub(super) fn stored(&self) -> Certificate {
        binary::open(&self.sealed).expect("sealed here")
    }

    pub(super) fn is_good(&self, cx: &Context) -> bool {
        !self.is_suspect
            && Basis::of(cx.newest_body())
                .count(self.date)
                .outlasts(oldest(cx))
    }

    /// Whether a vote that names this proof's descriptors keeps every promise made with the other.
    pub(super) fn replaces(&self, other: &Self, next_round: Period, basis: &Basis) -> bool {
        let both = self.stamped_from.zip(other.stamped_from);
        both.is_some_and(|(own, other)| own <= other.max(next_round))
            && basis.covers(self.date, other.date)
    }
}

/// Descriptors, by the stored certificates that prove them.
#[derive(Default)]
pub(crate) struct Bundle(BTreeMap<Record, (Arc<Proof>, BTreeSet<Digest>)>);

impl<'a> FromIterator<(Digest, &'a Arc<Proof>)> for Bundle {
    fn from_iter<I: IntoIterator<Item = (Digest, &'a Arc<Proof>)>>(all: I) -> Self {
        let mut bundle = Self::default();
        for (digest, proof) in all {
            let entry = bundle.0.entry(proof.record.clone());
            let (_, digests) = entry.or_insert_with(|| (proof.clone(), BTreeSet::new()));
            digests.insert(digest);
        }
        bundle
    }
}

impl Bundle {
    /// The descriptors' digests. Those of one certificate are together.
    pub fn into_digests(self) -> impl Iterator<Item = Digest> {
        self.0.into_values().flat_map(|(_, digests)| digests)
    }

    /// Certificates that carry these descriptors and no others.
    pub fn certificates(&self) -> impl Iterator<Item = Certificate> {
        (self.0.values()).map(|(proof, digests)| proof.certificate().carrying(digests.clone()))
    }

    /// The descriptors, each with the date of its certificate.
    pub fn descriptors(&self, cx: &Context) -> impl Iterator<Item = (Date, SignedDescriptor)> {
        self.certificates().flat_map(|certificate| {
            let Certified {
                date, descriptors, ..
            } = Certified::unchecked(&certificate, cx.committee.quorum()).expect("read before");
            descriptors.into_iter().map(move |each| (date, each))
        })
    }
}

/// The oldest date that our own votes may rely on.
pub(super) fn oldest(cx: &Context) -> Date {
    Date::oldest_on(cx.newest_body(), cx.committee.epoch())
}
