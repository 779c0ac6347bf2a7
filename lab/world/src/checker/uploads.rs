//! What promise 3 owes each upload that has a receipt.

use std::collections::BTreeMap;

use bytes::Bytes;
use lanternway_agents::{Relay, last_entry};
use lanternway_format::{
    Body, Document, Period, Profile, PublicKey, SignedDescriptor, Standing, Timestamp, revision,
};

use super::documents::{Documents, describe};
use crate::{Breach, Check};

/// The first merge version that remembers a dropped revision.
const REMEMBERS_DROPS: u32 = 7;

/// The uploads of a run.
#[derive(Default)]
pub struct Uploads {
    /// By identity. A test that signs through these has the order of its commands judged, besides the revisions.
    pub relays: BTreeMap<PublicKey, Relay>,
    /// Those that await an answer, by host and ticket.
    open: BTreeMap<(usize, u64), Bytes>,
    /// Each with the period from which it is owed.
    receipts: Vec<(SignedDescriptor, Period)>,
}

impl Uploads {
    /// What a document does wrong by the receipts and commands so far.
    pub fn judge(&self, documents: &Documents, document: &Document) -> Vec<Breach> {
        let chain = Chain::of(documents, document);
        let owed = (self.receipts.iter()).filter(|(_, from)| *from <= document.period());
        let broken = owed.filter_map(|(upload, from)| {
            let own = upload.profile();
            chain.breaks(&self.relays[&own.identity], own, *from)
        });
        let revived = (self.relays.iter()).filter_map(|(key, relay)| chain.revives(key, relay));
        broken.chain(revived).collect()
    }

    pub(super) fn posted(&mut self, request: (usize, u64), bytes: &Bytes) {
        self.open.insert(request, bytes.clone());
    }

    /// Returns the upload, unless it has been answered before.
    pub(super) fn answered(&mut self, request: (usize, u64)) -> Option<Bytes> {
        self.open.remove(&request)
    }

    /// Takes a receipt, and judges the documents that it has come too late for.
    pub(super) fn acknowledge(
        &mut self,
        documents: &Documents,
        upload: Bytes,
        from: Period,
        time: Timestamp,
    ) -> Vec<Breach> {
        let upload = SignedDescriptor::parse(upload).expect("it has a receipt");
        let relay = self.relays.entry(upload.profile().identity).or_default();
        relay.acknowledge(upload.digest(), time);
        let breaks = |it| Chain::of(documents, it).breaks(relay, upload.profile(), from);
        let breaches = documents.since(from).filter_map(breaks).collect();
        self.receipts.push((upload, from));
        breaches
    }

    /// What the documents from the first void period on showed, or were to show, is owed from `next`.
    pub(super) fn void(&mut self, first: Period, next: Period) {
        for (_, from) in self.receipts.iter_mut().filter(|(_, from)| *from >= first) {
            *from = next;
        }
    }
}

/// A document, with its body and those of its ancestors.
struct Chain<'a> {
    document: &'a Document,
    bodies: Vec<&'a Body>,
}

impl<'a> Chain<'a> {
    fn of(documents: &'a Documents, document: &'a Document) -> Self {
        let bodies = documents.chain(document).map(|it| &**it.body()).collect();
        Self { document, bodies }
    }

    fn breaks(&self, relay: &Relay, own: &Profile, from: Period) -> Option<Breach> {
        let (identity, is_retirement) = (&own.identity, own.standing == Standing::Retired);
        let listed = last_entry(self.bodies.iter().copied(), identity).map(|it| &it.profile);
        let listed = listed.filter(|_| !is_retirement);
        if listed.is_some_and(|it| relay.is_honoured(own, it))
            || self.bodies[0].retired.contains_key(&identity.id())
        {
            return None;
        }
        // Its promise has ended if the list has dropped it, and then forgotten that.
        let mut drops = (self.bodies.windows(2)).filter_map(|it| {
            it[1]
                .entry(identity)
                .filter(|_| it[0].entry(identity).is_none())
        });
        if !is_retirement
            && self.may_forget(own)
            && drops.any(|it| relay.is_honoured(own, &it.profile))
        {
            return None;
        }
        let listed = listed.map(|it| it.revision);
        let check = match listed {
            Some(revision) if revision >= own.revision => Check::NoDisplacement,
            _ => Check::ReceiptHonoured,
        };
        let (name, revision, document) = (&own.nickname, own.revision, describe(self.document));
        let detail =
            format!("{name} {revision} is promised from {from}, and {listed:?} is in {document}");
        Some((check, detail))
    }

    fn revives(&self, identity: &PublicKey, relay: &Relay) -> Option<Breach> {
        let (body, earlier) = self.bodies.split_first()?;
        let is_new = earlier.first()?.entry(identity).is_none();
        let own = &body.entry(identity).filter(|_| is_new)?.profile;
        let dropped = &last_entry(earlier.iter().copied(), identity)?.profile;
        (relay.is_revived(dropped, own) && !self.may_forget(own)).then(|| {
            let (name, revisions) = (&own.nickname, [own.revision, dropped.revision]);
            let detail = format!("{name} {revisions:?} in {}", describe(self.document));
            (Check::NoRevival, detail)
        })
    }

    /// Without that memory, only a revision that some clock could have told keeps its place in time.
    fn may_forget(&self, profile: &Profile) -> bool {
        let latest = self.bodies[0].valid_after + revision::MAX_LEAD;
        revision::time_of(profile.revision).is_none_or(|it| it > latest)
            && (self.bodies.iter()).any(|it| it.merge_version < REMEMBERS_DROPS)
    }
}
