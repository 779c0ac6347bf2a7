//! Completing the votes of a round: fetching each, its parent, and a certificate for all that it names.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
};

use lanternway_format::{Digest, DocumentId, Fingerprint, Period, Seat, UnverifiedDocument};
use lanternway_merge::{Vote, VoteError};

use super::parents::is_on_older_parent;
use crate::{
    Evidence, EvidenceError, Signed, Work,
    certified::Basis,
    context::Context,
    effects::Effects,
    evidence,
    fetch::{Fetcher, MAX_FETCH_ITEMS},
    message::{Date, Dated, Item, SignedVote},
    uploads::{Bundle, Holdings, Lacking, Proof, Uploads},
};

pub(super) struct Wanted {
    pub signed: Signed,
    /// The leader that proposed it, and so should have it.
    pub leader: Option<Seat>,
    /// Whether its seat has told us of a vote itself. Until then the vote may be on its way.
    pub has_heard_voter: bool,
    /// Whether we [wouldn't take](super::parents) its parent now.
    pub is_parent_put_off: bool,
}

#[derive(Default)]
pub(super) struct Votes {
    held: BTreeMap<Digest, Held>,
    /// What proves the uploads that the votes name. The holdings may drop it in the meantime.
    proofs: BTreeMap<Dated, Arc<Proof>>,
}

struct Held {
    signed: SignedVote,
    state: State,
}

enum State {
    /// Its parent is not at hand.
    Sealed,
    Open(Open),
    Bad,
}

struct Open {
    vote: Vote,
    /// Of its parent.
    parent: Basis,
    /// The oldest certificate that counts on that parent.
    date: Date,
    missing: Lacking<Dated, { 2 * MAX_FETCH_ITEMS }>,
    /// Whose uploads have arrived, until all have.
    relays: BTreeSet<Fingerprint>,
}

impl Open {
    /// Finds what has arrived of the uploads that it names, and returns the next that are missing.
    fn complete(
        &mut self,
        cx: &Context,
        held: &Holdings,
        proofs: &mut BTreeMap<Dated, Arc<Proof>>,
    ) -> Result<&[Dated], VoteError> {
        let mut is_repeated = false;
        let missing = self.missing.next(|wanted| {
            let proof = held.prove(*wanted, &cx.trust, &self.parent);
            if let Some((proof, upload)) = proof.zip(held.get(&wanted.descriptor)) {
                proofs.insert(*wanted, proof.clone());
                // One relay can have any number of descriptors certified, and each would lengthen the merge.
                is_repeated |= !self.relays.insert(upload.relay);
            }
            proof.is_none()
        });
        if missing.is_empty() {
            self.relays.clear();
        }
        (!is_repeated).then_some(missing).ok_or(VoteError::Order)
    }
}

/// The votes and uploads behind one body.
pub(super) struct Set {
    votes: Vec<SignedVote>,
    uploads: Bundle,
}

impl Set {
    pub fn claims(&self) -> impl Iterator<Item = Signed> {
        self.votes.iter().map(|vote| vote.signed)
    }

    pub fn evidence(&self, period: Period) -> Evidence {
        Evidence {
            period,
            votes: self.votes.clone(),
            certificates: self.uploads.certificates().collect(),
        }
    }
}

impl Votes {
    pub fn insert(&mut self, signed: SignedVote, wanted: &[Wanted]) {
        let state = State::Sealed;
        self.held
            .entry(signed.signed.claim.subject)
            .or_insert(Held { signed, state });
        // Votes are large, and a liar can sign any number. We keep at most four for each seat.
        self.held.retain(|digest, _| {
            wanted
                .iter()
                .any(|wanted| wanted.signed.claim.subject == *digest)
        });
    }

    /// Opens the votes whose parent is at hand, and asks for all that is missing.
    pub fn tick<'a>(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        uploads: &Uploads,
        fetcher: &mut Fetcher,
        wanted: &[Wanted],
        body: impl Fn(Digest) -> Option<&'a UnverifiedDocument>,
    ) {
        let mut has_asked_leader = false;
        for vote @ Wanted { signed, leader, .. } in wanted {
            // A vote on an older parent is of use only to a leader that is still on that parent.
            if leader.is_none() && is_on_older_parent(cx, signed) {
                continue;
            }
            let source = cx.identity_of(leader.unwrap_or(signed.seat()));
            let Some(held) = self.held.get_mut(&signed.claim.subject) else {
                // Most votes that we lack are still on their way from their voters. Copies of those
                // would hold up the one that isn't, so the leader is asked for one at a time.
                if leader.map_or(vote.has_heard_voter, |_| {
                    !mem::replace(&mut has_asked_leader, true)
                }) {
                    fetcher.want(cx, effects, Item::Vote(signed.claim.subject), source);
                }
                continue;
            };
            // Whoever passes a vote on may not have opened it, so only its voter answers for it.
            let voter = cx.identity_of(held.signed.signed.seat());
            if let State::Sealed = held.state {
                let opened = match find_parent(cx, held.signed.parent, &body) {
                    // Auditors would refuse this copy. A liar may have signed the same vote with a good key
                    // for the leader, so we drop the copy and don't condemn the vote.
                    Ok(Some(parent)) if revokes_key_of(cx, &parent, &held.signed.signed) => {
                        self.held.remove(&signed.claim.subject);
                        continue;
                    }
                    Ok(parent) => {
                        let vote = held.signed.open(&cx.trust, parent.as_ref());
                        (vote.and_then(|vote| without_lossy_order(vote, parent.as_ref())))
                            .map(|vote| (vote, parent))
                    }
                    Err(_) if vote.is_parent_put_off && leader.is_none() => continue,
                    Err(digest) => {
                        fetcher.want(cx, effects, Item::Body(digest), source);
                        continue;
                    }
                };
                held.state = match opened {
                    Ok((vote, parent)) => {
                        effects.emit(crate::Event::MergeVersions {
                            seat: signed.seat(),
                            versions: vote.settings.merge.versions.clone(),
                        });
                        let body = parent.as_ref().map(|parent| &**parent.unverified_body());
                        let date = Date::oldest_on(body, signed.claim.epoch);
                        let named = uploads.in_order_of_certificate(voter, &vote.uploads);
                        let mut missing = Lacking::default();
                        missing.extend(named.map(|descriptor| Dated { descriptor, date }));
                        State::Open(Open {
                            parent: Basis::of(body),
                            date,
                            missing,
                            relays: BTreeSet::new(),
                            vote,
                        })
                    }
                    Err(error) => {
                        effects.refuse(Some(voter), error);
                        State::Bad
                    }
                };
            }
            if let State::Open(open) = &mut held.state {
                let missing = match open.complete(cx, uploads.held(), &mut self.proofs) {
                    Ok(missing) => missing,
                    Err(error) => {
                        effects.refuse(Some(voter), EvidenceError::from(error));
                        held.state = State::Bad;
                        continue;
                    }
                };
                // Our own vote lacks a certificate only if the journal survived and the disk
                // didn't. Then any peer may have it.
                let sources = if source == cx.identity && !missing.is_empty() {
                    cx.peers()
                } else {
                    vec![source]
                };
                for upload in missing {
                    for source in &sources {
                        fetcher.want(cx, effects, Item::Descriptor(*upload), *source);
                    }
                }
            }
        }
    }

    /// Whether the vote is on our newest document, and we hold all that it names.
    pub fn is_usable(&self, cx: &Context, signed: &Signed) -> bool {
        let parent = cx.newest().map(|document| document.id());
        (self.complete(signed)).is_some_and(|(vote, _)| vote.parent == parent)
    }

    /// The merge version that a complete vote carries an order for.
    pub fn ordered_version(&self, signed: &Signed) -> Option<u32> {
        let (_, open) = self.complete(signed)?;
        Some(open.vote.settings.merge.order.as_ref()?.version)
    }

    /// Whether a complete vote is for a first document, and doesn't offer the newest merge version.
    pub fn would_found_on_old_rules(&self, signed: &Signed) -> bool {
        self.complete(signed).is_some_and(|(vote, open)| {
            let offered = &open.vote.settings.merge.versions;
            vote.parent.is_none() && !offered.contains(&lanternway_merge::MERGE_VERSION)
        })
    }

    fn complete(&self, signed: &Signed) -> Option<(&SignedVote, &Open)> {
        self.open(signed)
            .filter(|(_, open)| open.missing.len() == 0)
    }

    fn open(&self, signed: &Signed) -> Option<(&SignedVote, &Open)> {
        let held = self.held.get(&signed.claim.subject)?;
        let own = &held.signed.signed;
        match &held.state {
            State::Open(open) if (own.seat(), own.claim) == (signed.seat(), signed.claim) => {
                Some((&held.signed, open))
            }
            _ => None,
        }
    }

    /// Merges these votes, once all are complete.
    pub fn merge<'a>(
        &self,
        cx: &Context,
        effects: &mut Effects,
        claims: &[Signed],
        body: impl Fn(Digest) -> Option<&'a UnverifiedDocument>,
    ) -> Option<Result<(UnverifiedDocument, Set), EvidenceError>> {
        let votes: Vec<_> = claims
            .iter()
            .map(|signed| self.complete(signed))
            .collect::<Option<_>>()?;
        let parent = votes.first()?.0.parent;
        // Each vote leaves out the uploads that its own parent shows. Merged on any other parent,
        // it could lose an acknowledged upload.
        if let Some((other, _)) = votes.iter().find(|(vote, _)| vote.parent != parent) {
            return Some(Err(EvidenceError::Parent(other.signed.seat())));
        }
        let parent = find_parent(cx, parent, body).ok()?;
        let (date, period) = (votes[0].1.date, votes[0].0.signed.claim.period);
        let votes: Vec<_> =
            (votes.into_iter().map(|(signed, open)| (signed, &open.vote))).collect();
        let (merged, set) = effects.timed(period, Work::Merge, |_| {
            let proven = |&descriptor| (descriptor, &self.proofs[&Dated { descriptor, date }]);
            let named: BTreeSet<_> = votes.iter().flat_map(|(_, vote)| &vote.uploads).collect();
            let set = Set {
                votes: votes.iter().map(|(signed, _)| (*signed).clone()).collect(),
                uploads: named.into_iter().map(proven).collect(),
            };
            let uploads: Vec<_> = set.uploads.descriptors(cx).map(|(_, each)| each).collect();
            let uploads: Vec<_> = uploads.iter().collect();
            let merges = &cx.merge_versions.merges;
            (
                evidence::merge_votes(merges, &cx.trust, parent.as_ref(), &votes, &uploads),
                set,
            )
        });
        let document = effects.timed(period, Work::Digest, |_| evidence::finish(merged?));
        Some(document.map(|document| (document, set)))
    }

    pub fn signed(&self, digest: &Digest) -> Option<&SignedVote> {
        self.held.get(digest).map(|held| &held.signed)
    }

    /// The same, if it is good and we hold all that it names.
    pub fn completed(&self, digest: &Digest) -> Option<&SignedVote> {
        Some(self.complete(&self.signed(digest)?.signed)?.0)
    }

    pub fn proof(&self, upload: Dated) -> Option<&Arc<Proof>> {
        self.proofs.get(&upload)
    }
}

/// Whether a vote's parent revokes the key that signed it.
fn revokes_key_of(cx: &Context, parent: &UnverifiedDocument, vote: &Signed) -> bool {
    let (parent, seat) = (parent.unverified_body(), vote.seat());
    // The parent's record of a seat says nothing of a newcomer that has taken it since.
    let holder = |epoch| Some(cx.trust.committee_at(epoch)?.member(seat)?.identity);
    holder(parent.epoch()) == holder(vote.claim.epoch)
        && (parent.keys.iter())
            .any(|key| key.seat == seat && vote.endorsement.certificate.serial < key.revoked_below)
}

/// A vote's parent, or the digest to fetch. It needs no signatures: a quorum of votes name it, and
/// honest authorities vote only on signed documents.
fn find_parent<'a>(
    cx: &Context,
    parent: Option<DocumentId>,
    body: impl Fn(Digest) -> Option<&'a UnverifiedDocument>,
) -> Result<Option<UnverifiedDocument>, Digest> {
    let find = |DocumentId { digest, .. }| {
        let published = cx
            .document(digest)
            .map(|document| UnverifiedDocument::clone(document));
        published.or_else(|| body(digest).cloned()).ok_or(digest)
    };
    parent.map(find).transpose()
}

/// Refuses a vote whose order would drop relays' data. No honest authority carries one, but a liar may have kept it
/// from release 0.5.1. Audits must still open such votes, and so the merge can't ignore the order.
fn without_lossy_order(
    vote: Vote,
    parent: Option<&UnverifiedDocument>,
) -> Result<Vote, EvidenceError> {
    let plan = lanternway_merge::plan_after(parent.map(|it| &**it.unverified_body()));
    let order = vote.settings.merge.order.as_ref();
    if let Some(order) = order.filter(|it| Some(it.version) == plan.before) {
        plan.check_return(order.version)?;
    }
    Ok(vote)
}
