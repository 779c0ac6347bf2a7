//! Well-formed, well-signed messages that no honest authority would send.

use std::collections::{BTreeMap, BTreeSet};

use lanternway_format::{
    BatchHeader, Digest, Endorsement, Handover, Period, Purpose, Seat, SignedDescriptor, Statement,
    UnverifiedDocument, binary,
};
use lanternway_merge::{Vote, VoteParts};
use lanternway_protocol::{
    Certified, Claim, Evidence, Message, Quorum, Signed, Topic, View,
    message::{Batch, Item, NewView, Proposal, Request, SignedVote, Told, ViewChange},
};
use rand::{Rng, seq::IndexedRandom as _};

use crate::{
    Lie,
    cabal::{Cabal, Letter},
};

impl Cabal {
    /// This liar's signature on anything.
    pub fn sign(&self, claim: Claim) -> Option<Signed> {
        Some(claim.sign(self.network(), &self.signer, self.seat(claim.epoch)?))
    }

    /// Every liar's signature on a claim.
    pub fn sign_by_all(&self, claim: Claim) -> Vec<Signed> {
        let sign = |(seat, signer)| claim.sign(self.network(), signer, seat);
        self.seated(claim.epoch).into_iter().map(sign).collect()
    }

    /// A claim about the open round.
    pub fn claim(&self, topic: Topic, subject: Digest) -> Claim {
        Claim {
            topic,
            epoch: self.epoch(),
            period: self.period,
            subject,
        }
    }

    /// The honest signatures heard on a claim, with the liars', if that makes a quorum.
    pub fn complete(&self, claim: Claim) -> Option<Quorum> {
        let heard = self
            .rounds
            .get(&claim.period)?
            .claims
            .iter()
            .filter(|signed| signed.claim == claim);
        let all = heard.copied().chain(self.sign_by_all(claim));
        let by_seat: BTreeMap<_, _> = all
            .map(|signed| (signed.seat(), signed.endorsement))
            .collect();
        (by_seat.len() >= self.quorum()).then(|| Quorum {
            claim,
            endorsements: by_seat.into_values().collect(),
        })
    }

    /// What passes for a quorum at a glance, though only liars signed: too few signatures, their own
    /// repeated, or their own under other seats.
    pub fn counterfeit(&mut self, statement: &Statement) -> Vec<Endorsement> {
        let kind = self.rng.random_range(0..3);
        let seated = self.seated(self.epoch());
        let mut own: Vec<_> = seated
            .iter()
            .map(|(seat, signer)| signer.endorse(*seat, statement))
            .collect();
        if kind > 0 {
            own = own.iter().cycle().take(self.quorum()).copied().collect();
        }
        if kind > 1 {
            own.iter_mut()
                .zip(0..)
                .for_each(|(endorsement, seat)| endorsement.seat = Seat(seat));
        }
        own.sort_by_key(|endorsement| endorsement.seat);
        own
    }

    pub fn counterfeit_quorum(&mut self, claim: Claim) -> Quorum {
        Quorum {
            claim,
            endorsements: self.counterfeit(&claim.statement(self.network())),
        }
    }

    pub fn random_digest(&mut self) -> Digest {
        Digest(self.rng.random())
    }

    /// Replaces this liar's vote in a letter, or its notice of it, with an edited one.
    pub fn rewrite_vote(
        &mut self,
        mut letter: Letter,
        (lie, variant): (Lie, u8),
        edit: impl FnOnce(&mut Self, &mut Vote),
    ) -> Letter {
        let (Message::Vote(SignedVote { signed, .. }) | Message::Claim(signed)) = letter.message
        else {
            return letter;
        };
        if signed.claim.purpose() != Purpose::Vote || !self.is_own(&signed) {
            return letter;
        }
        let round = self.round(signed.claim.period);
        // A forgery that was asked for by its digest must arrive as it is.
        let is_final = |((by, ..), vote): (&(Lie, Digest, u8), &SignedVote)| {
            *by >= lie && vote.signed == signed
        };
        if round.forged_votes.iter().any(is_final) {
            return letter;
        }
        let original = round.votes.get(&signed.claim.subject).cloned();
        if let Some(forged) = original.and_then(|vote| self.edit_vote(&vote, (lie, variant), edit))
        {
            letter.message = match letter.message {
                Message::Vote(_) => Message::Vote(forged),
                _ => Message::Claim(forged.signed),
            };
        }
        letter
    }

    /// An edited copy of anyone's vote, as this liar's own. It is made once, and served to whoever asks.
    pub fn edit_vote(
        &mut self,
        original: &SignedVote,
        (lie, variant): (Lie, u8),
        edit: impl FnOnce(&mut Self, &mut Vote),
    ) -> Option<SignedVote> {
        let claim = original.signed.claim;
        let key = (lie, claim.subject, variant);
        if let Some(forged) = self.round(claim.period).forged_votes.get(&key) {
            return Some(forged.clone());
        }
        let parent = self.parent(original.parent)?;
        let entries = parent
            .as_ref()
            .map_or(&[][..], |parent| &parent.unverified_body().entries);
        let mut vote = Vote::decode(&original.content, entries).ok()?;
        vote.certificate = self.signer.certificate;
        edit(self, &mut vote);
        vote.uploads.sort_unstable();
        vote.uploads.dedup();
        vote.newcomers.sort_by_key(|newcomer| newcomer.upload);
        vote.newcomers.dedup_by_key(|newcomer| newcomer.upload);
        let mut content = vote.encode(entries);
        if lie == Lie::BulkyVote {
            content = padded(&content, entries.len())?;
        }
        let forged = self.sign_vote(SignedVote {
            content: content.into(),
            ..original.clone()
        })?;
        let (round, subject) = (self.round(claim.period), forged.signed.claim.subject);
        round.votes.insert(subject, forged.clone());
        round
            .forgeries
            .insert(Item::Vote(subject), Message::Vote(forged.clone()));
        round.forged_votes.insert(key, forged.clone());
        Some(forged)
    }

    /// Signs a vote's parent and content, whatever they are.
    pub fn sign_vote(&self, vote: SignedVote) -> Option<SignedVote> {
        let claim = vote.signed.claim;
        let subject = SignedVote::subject(
            self.seat(claim.epoch)?,
            claim.period,
            vote.parent,
            &vote.content,
        );
        let parent = vote.parent.map(|parent| parent.period).unwrap_or_default();
        Some(SignedVote {
            signed: self.sign(Claim {
                subject,
                topic: Topic::Vote { parent },
                ..claim
            })?,
            ..vote
        })
    }

    /// One vote for each seat, on the newest parent that has a quorum. Of a liar's, a forged one.
    pub fn candidates(&self, proposal: &Claim) -> Option<Vec<SignedVote>> {
        let round = self.rounds.get(&proposal.period)?;
        let mut by_parent = BTreeMap::<_, BTreeMap<_, _>>::new();
        for vote in round.votes.values().chain(round.forged_votes.values()) {
            if vote.signed.claim.epoch == proposal.epoch {
                by_parent
                    .entry(vote.parent)
                    .or_default()
                    .insert(vote.signed.seat(), vote);
            }
        }
        let votes = by_parent
            .into_values()
            .rfind(|votes| votes.len() >= self.quorum())?;
        Some(votes.into_values().cloned().collect())
    }

    /// The descriptors that a vote names.
    pub fn uploads_of(&self, vote: &SignedVote) -> Option<Vec<Digest>> {
        let parent = self.parent(vote.parent)?;
        let entries = parent
            .as_ref()
            .map_or(&[][..], |parent| &parent.unverified_body().entries);
        Some(Vote::decode(&vote.content, entries).ok()?.uploads)
    }

    /// The true merge of these votes, which are in order of seat.
    pub fn merge(&self, votes: &[SignedVote]) -> Option<UnverifiedDocument> {
        let first = votes.first()?;
        let named: BTreeSet<Digest> = votes
            .iter()
            .filter_map(|vote| self.uploads_of(vote))
            .flatten()
            .collect();
        let certificates = (self.certificates.values())
            .filter(|each| {
                each.batch
                    .header
                    .descriptors
                    .iter()
                    .any(|it| named.contains(it))
            })
            .filter(|each| Certified::check(each, &self.trust).is_ok())
            .cloned()
            .collect();
        let evidence = Evidence {
            period: first.signed.claim.period,
            votes: votes.to_vec(),
            certificates,
        };
        Some(
            evidence
                .recompute(&self.trust, self.parent(first.parent)?.as_ref())
                .ok()?
                .document,
        )
    }

    /// A fresh proposal of these votes in place of the honest one, whatever may have been prepared.
    pub fn propose(
        &mut self,
        honest: &Proposal,
        votes: &[SignedVote],
        document: Digest,
    ) -> Option<Proposal> {
        let claim = Claim {
            subject: document,
            ..honest.signed.claim
        };
        Some(Proposal {
            signed: self.sign(claim)?,
            votes: votes.iter().map(|vote| vote.signed).collect(),
            justification: honest
                .justification
                .as_ref()
                .map(|honest| self.hide_locks(&claim, honest)),
        })
    }

    /// A justification that shows no lock: a true one if enough authorities hold none.
    fn hide_locks(&mut self, proposal: &Claim, honest: &NewView) -> NewView {
        let unlocked = view_change(*proposal, proposal.view(), None);
        let heard = self
            .round(proposal.period)
            .view_changes
            .iter()
            .map(|change| change.request.signed);
        let mut all: Vec<Signed> = heard.filter(|signed| signed.claim == unlocked).collect();
        all.extend(self.sign_by_all(unlocked));
        let request = |signed: Signed| {
            (
                signed.seat(),
                Request {
                    signed,
                    prepared: None,
                },
            )
        };
        let mut requests: BTreeMap<_, _> = all.into_iter().map(request).collect();
        if requests.len() >= self.quorum() {
            return NewView {
                requests: requests.into_values().collect(),
                prepared: None,
            };
        }
        let blanked = |request: &Request| Request {
            prepared: None,
            ..*request
        };
        let too_few = requests.values().copied().collect();
        for request in &honest.requests {
            requests.entry(request.signed.seat()).or_insert(*request);
        }
        let cheats = [
            honest.clone(),
            NewView {
                requests: too_few,
                prepared: None,
            },
            NewView {
                requests: requests.values().copied().collect(),
                prepared: None,
            },
            NewView {
                requests: requests.values().map(blanked).collect(),
                prepared: None,
            },
        ];
        cheats.choose(&mut self.rng).unwrap_or(honest).clone()
    }

    /// This liar's request for a view of the round that `round` belongs to.
    pub fn request_view(
        &self,
        round: Claim,
        view: View,
        prepared: Option<Quorum>,
    ) -> Option<Message> {
        let lock = prepared
            .as_ref()
            .map(|quorum| (quorum.claim.view(), quorum.claim.subject));
        let request = Request {
            signed: self.sign(view_change(round, view, lock))?,
            prepared: lock,
        };
        Some(Message::ViewChange(ViewChange { request, prepared }))
    }

    /// Every liar's confirmation and release of a hand-over, whatever has become of it.
    pub fn release(&self, handover: &Handover) -> Message {
        let sign = |topic| {
            self.sign_by_all(Claim {
                topic,
                epoch: handover.epoch.previous(),
                period: handover.from,
                subject: handover.digest(),
            })
        };
        Message::Handover {
            handover: handover.clone(),
            confirmations: sign(Topic::Confirmation),
            releases: sign(Topic::Release),
        }
    }

    /// A batch of this liar's own.
    pub fn batch(&self, descriptors: &[SignedDescriptor]) -> Option<Batch> {
        let header = BatchHeader {
            epoch: self.epoch(),
            origin: self.seat(self.epoch())?,
            period: self.period.next(),
            height: self.height(),
            descriptors: descriptors.iter().map(SignedDescriptor::digest).collect(),
        };
        Some(Batch {
            header,
            descriptors: descriptors
                .iter()
                .map(|each| each.bytes().clone())
                .collect(),
        })
    }
}

/// Word that the sender has stamped these. It is dated so that peers take it whatever document they
/// have, and placed so that it takes back nothing.
pub(crate) fn told(stamped: Vec<Digest>) -> Message {
    Message::Told(Told {
        parent: Period(u64::MAX),
        first: 1,
        stamped,
    })
}

fn view_change(round: Claim, view: View, lock: Option<(View, Digest)>) -> Claim {
    Claim {
        topic: Topic::ViewChange(view),
        subject: Digest::of_value(&lock),
        ..round
    }
}

/// Forged proposals, each made once so that a repeat is not yet another one.
#[derive(Default)]
pub(crate) struct Proposals(BTreeMap<(View, u8), Option<Proposal>>);

impl Proposals {
    /// Replaces a proposal in a letter with this variant of it, if that can be made.
    pub fn rewrite(
        &mut self,
        mut letter: Letter,
        variant: u8,
        make: impl FnOnce(&Proposal) -> Option<Proposal>,
    ) -> Letter {
        if let Message::Propose(honest) = &letter.message
            && let Some(forged) = self
                .0
                .entry((honest.signed.claim.view(), variant))
                .or_insert_with(|| make(honest))
        {
            letter.message = Message::Propose(forged.clone());
        }
        letter
    }
}

/// The same vote, with each column as long as it may be. A decoder passes over the padding.
fn padded(content: &[u8], entries: usize) -> Option<Vec<u8>> {
    const SKIPPABLE_FRAME: u32 = 0x184D_2A50;
    let mut parts: VoteParts = binary::open(content).ok()?;
    let most = Vote::most_column_bytes(entries + parts.uploads.len());
    for column in &mut parts.columns {
        let room = most.checked_sub(column.len() + 8)?;
        let header = [SKIPPABLE_FRAME, room as u32].map(u32::to_le_bytes);
        *column = [column, header.as_flattened(), &vec![0; room]]
            .concat()
            .into();
    }
    Some(binary::seal(&parts))
}
