//! Every document of a run, and how they descend from each other.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter,
    ops::RangeInclusive,
    sync::Arc,
};

use lanternway_format::{Digest, Document, DocumentId, Network, Period, Trust, UnverifiedLean};

use crate::{Breach, check::require};

type Key = (Period, Digest);

/// The documents that got a quorum of signatures.
#[derive(Default)]
pub struct Documents {
    standing: BTreeMap<Key, Document>,
    /// Those that operators have voided since.
    void: BTreeMap<Key, Document>,
    /// Those that a child in the next period has made final.
    finals: BTreeSet<Key>,
    /// The digest of each set of signatures that has been served.
    served: BTreeSet<(Key, Digest)>,
    /// Documents before this period are not judged. They are from before the run, when keys may have been others'.
    pub first_period: Period,
}

impl Documents {
    /// Those that aren't void, by period.
    pub fn all(&self) -> impl DoubleEndedIterator<Item = &Document> {
        self.standing.values()
    }

    /// The last of those.
    pub fn newest(&self) -> Option<&Document> {
        self.all().next_back()
    }

    /// A document's parent, if that has been seen.
    pub fn parent(&self, document: &Document) -> Option<&Document> {
        let key = key(document.body().parent?);
        self.standing.get(&key).or(self.void.get(&key))
    }

    /// A document, and then its ancestors.
    pub fn chain<'a>(&'a self, document: &'a Document) -> impl Iterator<Item = &'a Document> {
        iter::successors(Some(document), |it| self.parent(it))
    }

    /// Whether the ancestor is in the document's chain.
    pub fn descends(&self, document: &Document, ancestor: &Document) -> bool {
        self.chain(document).any(|it| it.id() == ancestor.id())
    }

    pub(super) fn since(&self, period: Period) -> impl Iterator<Item = &Document> {
        (self.standing.range((period, Digest::default())..)).map(|(_, it)| it)
    }

    pub(super) fn is_relic(&self, document: &Document) -> bool {
        document.period() < self.first_period
    }

    /// Returns whether it is new.
    pub(super) fn add(&mut self, document: &Document) -> bool {
        let count = self.standing.len();
        (self.standing.entry(key(document.id()))).or_insert_with(|| document.clone());
        self.standing.len() > count
    }

    /// Whether this is the first time that the document is served with just these signatures.
    pub(super) fn is_newly_served(&mut self, document: &Document) -> bool {
        let signatures = Digest::of_value(&document.signatures());
        self.served.insert((key(document.id()), signatures))
    }

    pub(super) fn void(&mut self, periods: &RangeInclusive<Period>) {
        let void = (self.standing).extract_if(.., |(period, _), _| periods.contains(period));
        self.void.extend(void);
        self.finals = self.all().filter_map(made_final).collect();
    }

    pub(super) fn lose_after(&mut self, period: Period) {
        self.finals.retain(|it| it.0 <= period);
    }

    /// Judges a new document against the last final one before it, and all later ones against what it makes final.
    pub(super) fn judge_finality(&mut self, document: &Document, breaches: &mut Vec<Breach>) {
        let parent = made_final(document);
        self.finals.extend(parent);
        let earlier = self.finals.range(..(document.period(), Digest::default()));
        let last = earlier.last().map(|it| (*it, document));
        let later =
            (parent.iter()).flat_map(|it| self.since(it.0.next()).map(|later| (*it, later)));
        for (final_one, later) in later.chain(last) {
            require!(
                breaches,
                !self.passes_over(later, final_one),
                FinalStays,
                "the final document of period {} is undone by {}",
                final_one.0,
                describe(later)
            );
        }
    }

    /// Whether a document is known not to descend from an earlier one. A gap in its chain may hide either.
    fn passes_over(&self, document: &Document, earlier: Key) -> bool {
        let mut parents = self.chain(document).map(|it| it.body().parent.map(key));
        let first_as_old = parents.find(|it| it.is_none_or(|it| it.0 <= earlier.0));
        first_as_old.is_some_and(|it| it != Some(earlier))
    }
}

/// Judges a published document as a client would that has only the network file.
pub(super) fn judge_as_a_client(
    network: &Arc<Network>,
    host: usize,
    document: &Document,
    breaches: &mut Vec<Breach>,
) {
    let seats = BTreeSet::from_iter(document.signatures().iter().map(|it| it.seat));
    require!(
        breaches,
        seats.len() >= network.file().quorum,
        ClientAccepts,
        "host {host} publishes with the signatures of {seats:?}"
    );
    let client = Trust::new(network.clone());
    let verified = UnverifiedLean::parse(document.text()).map(|parsed| client.verify(parsed));
    require!(
        breaches,
        matches!(verified, Ok(Ok(_))),
        ClientAccepts,
        "host {host} publishes what a client refuses: {verified:?}"
    );
}

/// A document in one line, for traces and reports.
pub fn describe(document: &Document) -> String {
    let body = document.body();
    let signers = (document.signatures().iter()).map(|it| (it.seat.0, it.certificate.serial));
    let revoked = (body.revocations()).map(|it| (it.seat.0, it.below, it.since.0));
    format!(
        "{} on {:?}, height {}, epoch {}, names {:?}, signed {:?}, revokes {:?}",
        body.period,
        body.parent.map(|it| it.period.0),
        body.height.0,
        body.epoch(),
        (body.next_handover.as_ref()).map(|it| (it.handover.seat.0, it.handover.from.0)),
        Vec::from_iter(signers),
        Vec::from_iter(revoked),
    )
}

fn made_final(document: &Document) -> Option<Key> {
    let body = document.body();
    body.parent.filter(|_| body.follows_at_once()).map(key)
}

fn key(id: DocumentId) -> Key {
    (id.period, id.digest)
}
