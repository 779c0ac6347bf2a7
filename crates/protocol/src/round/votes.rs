//! Casting this authority's vote, and completing the others'.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use lanternway_format::{
    Digest, DocumentId, Handover, KeyCertificate, Period, PublicKey, Seat, Standing,
    UnverifiedDocument,
};
use lanternway_merge::{Newcomer, Opinion, Settings, Vote, continues};

use super::Round;
use crate::{
    Certified, Evidence, EvidenceError, Message, Signed, Step, Subject, Topic,
    context::Context,
    effects::Effects,
    evidence,
    fetch::{Fetcher, MAX_FETCH_ITEMS},
    message::{Item, SignedVote},
    records::{ENTERED, ROUND, VOTE},
    uploads::Holdings,
};

/// What a vote carries on behalf of the operators.
pub(crate) struct Carried {
    pub revocations: Vec<(Seat, KeyCertificate)>,
    pub next_handover: Option<Handover>,
}

impl Round {
    /// Whether we have yet to vote on our newest document. Votes are merged only with others on
    /// the same parent, so an authority that learns of a newer one votes again.
    pub fn needs_vote(&self, cx: &Context) -> bool {
        !self.is_published(cx)
            && self.progress.decided.is_none()
            && self
                .vote
                .as_ref()
                .is_none_or(|vote| is_on_older_parent(cx, &vote.signed))
    }

    pub fn send_vote(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        held: &Holdings,
        carried: Carried,
    ) {
        let Some(vote) = self.make_vote(cx, effects, held, carried) else {
            return;
        };
        // All three are durable before the vote leaves. After a reboot, which loses the journal,
        // the first keeps us out of this round. After a crash, the other two make us repeat this
        // very vote.
        effects.store(ENTERED, &self.period());
        effects.store(ROUND, &self.progress);
        effects.store(VOTE, &vote);
        self.vote = Some(vote.clone());
        self.resend = cx.after(cx.timing.resend);
        effects.broadcast(&cx.committee, Message::Vote(vote));
    }

    fn make_vote(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        held: &Holdings,
        carried: Carried,
    ) -> Option<SignedVote> {
        let (certificate, seat) = cx
            .signer(self.period())
            .map(|(signer, seat)| (signer.certificate, seat))?;
        let parent = cx.newest().cloned();
        let body = parent.as_ref().map(|parent| &**parent.body());
        let entries = body.map_or(&[][..], |body| &body.entries);
        let mut subjects: Vec<_> = entries
            .iter()
            .map(|entry| Subject {
                profile: &entry.profile,
                listed: Some(entry),
            })
            .collect();
        let mut uploads = BTreeSet::new();
        // This is where our stamps are honoured (promise 3): the vote names every upload that we
        // hold and that the parent doesn't show, whatever we think of the relay.
        for (certified, descriptor) in held.unlisted(body) {
            let profile = descriptor.profile();
            uploads.insert(certified.id);
            // A retirement leaves the entry as it is listed, and gives an unlisted key none.
            if profile.standing == Standing::Retired {
                continue;
            }
            // A relay that has moved is judged anew, as what we measured was at its old address.
            match body.and_then(|body| body.index_of(&profile.identity)) {
                Some(index) if continues(&entries[index].profile, profile) => {
                    subjects[index].profile = profile
                }
                index => subjects.push(Subject {
                    profile,
                    listed: index.map(|index| &entries[index]),
                }),
            }
        }
        let mut listed = effects.judge.opinions(&subjects, cx.now);
        listed.resize(subjects.len(), Opinion::default());
        let newcomers = subjects[entries.len()..]
            .iter()
            .zip(listed.split_off(entries.len()));
        let newcomers = newcomers.map(|(Subject { profile, .. }, opinion)| Newcomer {
            identity: profile.identity,
            address: profile.address(),
            opinion,
        });
        let parent_epoch = body.map_or(0, |body| body.handovers.len());
        let vote = Vote {
            certificate,
            handover: cx
                .trust
                .handovers()
                .get(parent_epoch)
                .filter(|next| next.epoch == self.epoch())
                .cloned(),
            next_handover: carried.next_handover,
            revocations: carried.revocations,
            uploads: uploads.into_iter().collect(),
            listed,
            newcomers: newcomers.collect(),
            settings: Settings {
                merge: cx.merge_versions.offer(
                    cx.network().id(),
                    &cx.committee,
                    self.period(),
                    body,
                ),
                // Peers would refuse the whole vote for settings that are too large.
                ..Some(effects.judge.settings())
                    .filter(Settings::fit)
                    .unwrap_or_default()
            },
        };
        let (content, parent) = (
            vote.encode(entries),
            parent.as_ref().map(|parent| parent.id()),
        );
        let subject = SignedVote::subject(seat, self.period(), parent, &content);
        let signed = self.claim(
            cx,
            Topic::Vote {
                parent: cx.newest_period(),
            },
            subject,
        )?;
        Some(SignedVote {
            signed,
            parent,
            content: content.into(),
        })
    }

    /// The votes worth holding: the proposal's, and each authority's latest.
    pub(super) fn wanted_votes(&self) -> Vec<Wanted> {
        let proposed = self.proposal.iter().flat_map(|proposal| {
            proposal.votes.iter().map(|signed| Wanted {
                signed: *signed,
                leader: Some(proposal.signed.seat()),
            })
        });
        proposed
            .chain(self.claims.of(Step::Vote).map(|signed| Wanted {
                signed: *signed,
                leader: None,
            }))
            .collect()
    }
}

pub(super) struct Wanted {
    signed: Signed,
    /// The leader that proposed it, and so should have it.
    leader: Option<Seat>,
}

#[derive(Default)]
pub(super) struct Votes {
    held: BTreeMap<Digest, Held>,
    /// Those that the votes name.
    certificates: BTreeMap<Digest, Arc<Certified>>,
}

struct Held {
    signed: SignedVote,
    from: PublicKey,
    state: State,
}

enum State {
    /// Its parent is not at hand.
    Sealed,
    Open {
        vote: Vote,
        missing: BTreeSet<Digest>,
    },
    Bad,
}

/// The votes and uploads behind one body.
pub(super) struct Set {
    votes: Vec<SignedVote>,
    certificates: Vec<Arc<Certified>>,
}

impl Set {
    pub fn evidence(&self, period: Period) -> Evidence {
        let certificates = self
            .certificates
            .iter()
            .map(|certified| certified.certificate())
            .collect();
        Evidence {
            period,
            votes: self.votes.clone(),
            certificates,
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
        // Votes are large, and a liar can sign any number. We keep at most two for each seat.
        self.held.retain(|digest, _| {
            wanted
                .iter()
                .any(|wanted| wanted.signed.claim.subject == *digest)
        });
    }

    pub fn handle_certificate(&mut self, certified: &Arc<Certified>) {
        for held in self.held.values_mut() {
            if let State::Open { missing, .. } = &mut held.state
                && missing.remove(&certified.id)
            {
                self.certificates.insert(certified.id, certified.clone());
            }
        }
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
        for Wanted { signed, leader } in wanted {
            // A vote on an older parent is of use only to a leader that is still on that parent.
            if leader.is_none() && is_on_older_parent(cx, signed) {
                continue;
            }
            let source = cx.identity_of(leader.unwrap_or(signed.seat()));
            let Some(held) = self.held.get_mut(&signed.claim.subject) else {
                fetcher.want(cx, effects, Item::Vote(signed.claim.subject), source);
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
                    Ok(parent) => held.signed.open(&cx.trust, parent.as_ref()),
                    Err(digest) => {
                        fetcher.want(cx, effects, Item::Body(digest), source);
                        continue;
                    }
                };
                held.state = match opened {
                    Ok(vote) => {
                        effects.emit(crate::Event::MergeVersions {
                            seat: signed.seat(),
                            versions: vote.settings.merge.versions.clone(),
                        });
                        let found = vote.uploads.iter().filter_map(|id| holdings.get(id));
                        self.certificates
                            .extend(found.map(|certified| (certified.id, certified.clone())));
                        let missing = vote
                            .uploads
                            .iter()
                            .filter(|id| !self.certificates.contains_key(id))
                            .copied()
                            .collect();
                        State::Open { vote, missing }
                    }
                    Err(error) => {
                        effects.refuse(Some(held.from), error);
                        State::Bad
                    }
                };
            }
            if let State::Open { missing, .. } = &held.state {
                // Our own vote lacks a certificate only if the journal survived and the disk
                // didn't. Then any peer may have it.
                let sources = if source == cx.identity && !missing.is_empty() {
                    cx.peers()
                } else {
                    vec![source]
                };
                for id in missing.iter().take(2 * MAX_FETCH_ITEMS) {
                    for source in &sources {
                        fetcher.want(cx, effects, Item::Certificate(*id), *source);
                    }
                }
            }
        }
    }

    /// Whether the vote is checked, and all that it names is held.
    pub fn is_complete(&self, signed: &Signed) -> bool {
        self.complete(signed).is_some()
    }

    /// Whether the vote carries an order for a merge version that this authority can't run.
    pub fn orders_unknown_merge(&self, cx: &Context, signed: &Signed) -> bool {
        let order = self
            .complete(signed)
            .and_then(|(_, vote)| vote.settings.merge.order.as_ref());
        order.is_some_and(|order| !cx.merge_versions.merges.can_run(order.version))
    }

    fn complete(&self, signed: &Signed) -> Option<(&SignedVote, &Vote)> {
        let held = self
            .held
            .get(&signed.claim.subject)
            .filter(|held| held.signed.signed.seat() == signed.seat())?;
        match &held.state {
            State::Open { vote, missing }
                if missing.is_empty() && held.signed.signed.claim == signed.claim =>
            {
                Some((&held.signed, vote))
            }
            _ => None,
        }
    }

    /// Merges these votes, once all are complete.
    pub fn merge<'a>(
        &self,
        cx: &Context,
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
        let named: BTreeSet<_> = votes.iter().flat_map(|(_, vote)| &vote.uploads).collect();
        let set = Set {
            votes: votes.iter().map(|(signed, _)| (*signed).clone()).collect(),
            certificates: named
                .into_iter()
                .filter_map(|id| self.certificates.get(id))
                .cloned()
                .collect(),
        };
        Some(
            evidence::merge_votes(
                &cx.merge_versions.merges,
                &cx.trust,
                parent.as_ref(),
                &votes,
                |id| self.certificates.get(id),
            )
            .map(|merged| (merged, set)),
        )
    }

    pub fn signed(&self, digest: &Digest) -> Option<&SignedVote> {
        self.held.get(digest).map(|held| &held.signed)
    }

    pub fn certificate(&self, id: &Digest) -> Option<&Arc<Certified>> {
        self.certificates.get(id)
    }
}

fn is_on_older_parent(cx: &Context, vote: &Signed) -> bool {
    matches!(vote.claim.topic, Topic::Vote { parent } if parent < cx.newest_period())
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
