//! Completing the votes of a round: fetching each, its parent, and a certificate for all that it names.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use lanternway_format::{
    Digest, DocumentId, Fingerprint, Height, Period, PublicKey, Seat, UnverifiedDocument,
    admission::params::Rules,
};
use lanternway_merge::{Vote, place};

use super::votes::is_on_older_parent;
use crate::{
    Evidence, EvidenceError, Signed, Work,
    context::Context,
    effects::Effects,
    evidence,
    fetch::{Fetcher, MAX_FETCH_ITEMS},
    message::{Date, Dated, Item, SignedVote},
    records::Record,
    uploads::{
        Bundle, Holdings, Proof, Upload, is_shown, most_unspread_bytes, most_unstamped_newcomers,
    },
};

/// The least that a descriptor takes in a certificate.
const LEAST_DESCRIPTOR_BYTES: usize = 80;

/// How many views after the cut a heavy vote may be proposed. Six honest votes are complete by then.
const VIEWS_BEFORE_HEAVY_VOTES: u32 = 2;

pub(super) struct Wanted {
    pub signed: Signed,
    /// The leader that proposed it, and so should have it.
    pub leader: Option<Seat>,
    /// Whether we have seen its seat contradict itself.
    pub is_two_faced: bool,
    /// Whether its seat has told us of a vote itself. Until then the vote may be on its way.
    pub has_heard_voter: bool,
}

#[derive(Default)]
pub(super) struct Votes {
    held: BTreeMap<Digest, Held>,
    /// What proves the uploads that the votes name. The holdings may drop it in the meantime.
    proofs: BTreeMap<Dated, Arc<Proof>>,
}

struct Held {
    signed: SignedVote,
    from: PublicKey,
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
    parent: Option<UnverifiedDocument>,
    /// The oldest certificate that counts on that parent.
    date: Date,
    missing: Vec<Digest>,
    /// The relays whose entries its uploads would change.
    changed: BTreeSet<Fingerprint>,
    /// Those of them that are new or have moved.
    newcomers: BTreeSet<Fingerprint>,
    /// How many more unlisted relays it may name that we haven't stamped, before they count as weight.
    room_for_unstamped: usize,
    untold: Untold,
    /// When to see again how much of that we have told of since.
    next_weighing: Duration,
    /// The vote's own length.
    bytes: usize,
}

/// The uploads of a vote that our peers may lack, and what they would take to send.
#[derive(Default)]
struct Untold {
    descriptors: Vec<Digest>,
    certificates: BTreeSet<Record>,
    bytes: usize,
}

impl Untold {
    fn count(&mut self, descriptor: Digest, upload: &Upload, proof: &Proof, is_shown: bool) {
        // Peers are not told of what is listed, and those who only fetched it have dropped it.
        if !upload.is_told || is_shown {
            let is_another = self.certificates.insert(proof.record().clone());
            self.bytes += upload.bytes + usize::from(is_another) * proof.overhead_bytes;
            self.descriptors.push(descriptor);
        }
    }
}

impl Open {
    fn new(
        cx: &Context,
        signed: &SignedVote,
        vote: Vote,
        parent: Option<UnverifiedDocument>,
    ) -> Self {
        let body = parent.as_ref().map(|parent| &**parent.unverified_body());
        Self {
            date: Date::oldest_on(body, signed.signed.claim.epoch),
            missing: vote.uploads.clone(),
            changed: BTreeSet::new(),
            newcomers: BTreeSet::new(),
            room_for_unstamped: most_unstamped_newcomers(cx, &Rules::after(cx.network(), body)),
            untold: Untold::default(),
            next_weighing: Duration::ZERO,
            bytes: signed.content.len(),
            vote,
            parent,
        }
    }

    /// Finds what has arrived of the uploads that it names, and returns the next that are missing.
    fn complete(
        &mut self,
        cx: &Context,
        held: &Holdings,
        proofs: &mut BTreeMap<Dated, Arc<Proof>>,
    ) -> Vec<Dated> {
        let parent = self.parent.as_ref().map(|it| &**it.unverified_body());
        let height = parent.map_or(Height::ZERO, |parent| parent.height);
        let mut lacking = Vec::new();
        while lacking.len() < 2 * MAX_FETCH_ITEMS
            && let Some(descriptor) = self.missing.pop()
        {
            let (date, upload) = (self.date, held.get(&descriptor));
            let wanted = Dated { descriptor, date };
            let Some((upload, proof)) = upload.zip(held.prove(wanted, &cx.trust, height)) else {
                lacking.push(wanted);
                continue;
            };
            proofs.insert(wanted, proof.clone());
            let listed = parent.and_then(|parent| parent.find(upload.relay));
            let is_stranger = listed.is_none() && !held.has_stamped(wanted);
            let is_shown = is_shown(parent, upload);
            if !is_shown && (!is_stranger || self.room_for_unstamped > 0) {
                self.room_for_unstamped -= usize::from(is_stranger);
                self.changed.insert(upload.relay);
                if listed.is_none_or(|entry| place(&entry.profile) != upload.place) {
                    self.newcomers.insert(upload.relay);
                }
            }
            self.untold.count(descriptor, upload, proof, is_shown);
        }
        (self.missing).extend(lacking.iter().rev().map(|wanted| wanted.descriptor));
        lacking
    }

    /// Counts the untold uploads again. An honest voter's are told on in time, with its own
    /// certificates, even if a liar gave us dearer ones first.
    fn weigh_again(
        &mut self,
        cx: &Context,
        held: &Holdings,
        proofs: &mut BTreeMap<Dated, Arc<Proof>>,
    ) {
        let parent = self.parent.as_ref().map(|it| &**it.unverified_body());
        let height = parent.map_or(Height::ZERO, |parent| parent.height);
        for descriptor in std::mem::take(&mut self.untold).descriptors {
            let (date, upload) = (self.date, held.get(&descriptor));
            let wanted = Dated { descriptor, date };
            if let Some((upload, proof)) = upload.zip(held.prove(wanted, &cx.trust, height)) {
                proofs.insert(wanted, proof.clone());
                self.untold
                    .count(descriptor, upload, proof, is_shown(parent, upload));
            }
        }
    }

    /// The bytes that followers may have to fetch from a leader that proposes this vote, beyond those
    /// of an honest vote for the same relays.
    fn weight(&self) -> usize {
        let relays = self.changed.len() + self.missing.len();
        let newcomers = (self.vote.newcomers.len()).min(self.newcomers.len() + self.missing.len());
        let needed = Vote::most_bytes(self.vote.listed.len(), relays, newcomers);
        self.untold.bytes
            + self.missing.len() * LEAST_DESCRIPTOR_BYTES
            + self.bytes.saturating_sub(needed)
    }

    fn is_light(&self, cx: &Context) -> bool {
        self.weight() <= most_unspread_bytes(cx)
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
    pub fn insert(&mut self, from: PublicKey, signed: SignedVote, wanted: &[Wanted]) {
        let state = State::Sealed;
        self.held
            .entry(signed.signed.claim.subject)
            .or_insert(Held {
                signed,
                from,
                state,
            });
        // Votes are large, and a liar can sign any number. We keep at most three for each seat.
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
        holdings: &Holdings,
        fetcher: &mut Fetcher,
        wanted: &[Wanted],
        body: impl Fn(Digest) -> Option<&'a UnverifiedDocument>,
    ) {
        let is_good = |it: &&Wanted| {
            (it.leader.is_none() && self.may_propose(cx, it))
                && (self.open(&it.signed)).is_some_and(|(_, open)| open.is_light(cx))
        };
        let has_enough = wanted.iter().filter(is_good).count() >= cx.committee.quorum();
        let mut asked_leaders = BTreeSet::new();
        for vote @ Wanted { signed, leader, .. } in wanted {
            // A vote on an older parent is of use only to a leader that is still on that parent.
            if leader.is_none() && is_on_older_parent(cx, signed) {
                continue;
            }
            let source = cx.identity_of(leader.unwrap_or(signed.seat()));
            let Some(held) = self.held.get_mut(&signed.claim.subject) else {
                // Most votes that we lack are still on their way from their voters. Copies of those
                // would hold up the one that isn't, so a leader is asked for one at a time.
                if leader.map_or(vote.has_heard_voter, |leader| asked_leaders.insert(leader)) {
                    fetcher.want(cx, effects, Item::Vote(signed.claim.subject), source);
                }
                continue;
            };
            if let State::Sealed = held.state {
                let opened = match find_parent(cx, held.signed.parent, &body) {
                    // Auditors would refuse this copy. A liar may have signed the same vote with a good key
                    // for the leader, so we drop the copy and don't condemn the vote.
                    Ok(Some(parent)) if revokes_key_of(cx, &parent, &held.signed.signed) => {
                        self.held.remove(&signed.claim.subject);
                        continue;
                    }
                    Ok(parent) => {
                        (held.signed.open(&cx.trust, parent.as_ref())).map(|vote| (vote, parent))
                    }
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
                        State::Open(Open::new(cx, &held.signed, vote, parent))
                    }
                    Err(error) => {
                        effects.refuse(Some(held.from), error);
                        State::Bad
                    }
                };
            }
            if let State::Open(open) = &mut held.state {
                let missing = open.complete(cx, holdings, &mut self.proofs);
                if open.untold.bytes > 0
                    && !open.is_light(cx)
                    && effects.every(&mut open.next_weighing, cx.timing.grace / 2)
                {
                    open.weigh_again(cx, holdings, &mut self.proofs);
                }
                // No honest leader will propose this vote, so its uploads aren't worth fetching.
                if leader.is_none() && has_enough && !open.is_light(cx) {
                    continue;
                }
                // Our own vote lacks a certificate only if the journal survived and the disk
                // didn't. Then any peer may have it.
                let sources = if source == cx.identity && !missing.is_empty() {
                    cx.peers()
                } else {
                    vec![source]
                };
                for upload in missing {
                    for source in &sources {
                        fetcher.want(cx, effects, Item::Descriptor(upload), *source);
                    }
                }
            }
        }
    }

    /// Whether the vote is on our newest document, and we hold all that it names. We must be able to
    /// give the followers whatever we propose, so a liar's dangling reference only keeps its own
    /// vote out.
    pub fn is_usable(&self, cx: &Context, signed: &Signed) -> bool {
        let parent = cx.newest().map(|document| document.id());
        (self.complete(signed)).is_some_and(|(vote, _)| vote.parent == parent)
    }

    /// Whether we would propose this vote, leaving aside whether it is heavy. A vote that fails this must not
    /// count as a replacement for a heavy one, or we could be left with fewer than six.
    pub fn may_propose(&self, cx: &Context, vote: &Wanted) -> bool {
        // A liar with a vote for each leader would make followers fetch anew in every view. And one
        // vote with an order that too few can follow must not stop every view.
        self.is_usable(cx, &vote.signed)
            && !vote.is_two_faced
            && !self.orders_unknown_merge(cx, &vote.signed)
    }

    /// These complete votes, less those that would hold up the followers of whoever proposed them.
    ///
    /// An honest vote names little that we have not told our peers of. A liar can give us any amount
    /// in private, and we would have to pass all of it on within one view. After a partition honest
    /// votes may be heavy too, so in the end the lightest make up a quorum.
    pub fn without_heavy(&self, cx: &Context, mut votes: Vec<Signed>) -> Vec<Signed> {
        let weight = |signed: &Signed| self.open(signed).map_or(usize::MAX, |(_, it)| it.weight());
        let is_late = |signed: &Signed| {
            let cut = cx.network().schedule().cut(signed.claim.period);
            cx.now.wall >= cut + cx.timing.view * VIEWS_BEFORE_HEAVY_VOTES
        };
        votes.sort_by_key(weight);
        let mut places = 0..;
        votes.retain(|vote| {
            let is_needed = places.next() < Some(cx.committee.quorum()) && is_late(vote);
            is_needed || weight(vote) <= most_unspread_bytes(cx)
        });
        votes.sort_by_key(Signed::seat);
        votes
    }

    /// What a follower that lacks the vote would have to fetch.
    pub fn bytes_to_send(&self, signed: &Signed) -> usize {
        (self.open(signed)).map_or(usize::MAX, |(_, open)| open.bytes + open.untold.bytes)
    }

    /// Whether the vote carries an order for a merge version that this authority can't run.
    fn orders_unknown_merge(&self, cx: &Context, signed: &Signed) -> bool {
        let order = self
            .complete(signed)
            .and_then(|(_, open)| open.vote.settings.merge.order.as_ref());
        order.is_some_and(|order| !cx.merge_versions.merges.can_run(order.version))
    }

    fn complete(&self, signed: &Signed) -> Option<(&SignedVote, &Open)> {
        self.open(signed)
            .filter(|(_, open)| open.missing.is_empty())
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
