//! What peers say in a round, and what the authority has said.

use std::ops::RangeInclusive;

use lanternway_format::{Digest, Document, Period, Seat, Signer, UnverifiedDocument};
use lanternway_merge::{Opinion, Vote};
use lanternway_protocol::{
    Claim, Evidence, Message, Quorum, Signed, Topic, View, leader,
    message::{Encoded, Item, NewView, Proposal, Ready, Request, SignedVote, ViewChange},
};

use super::{Rig, find};

pub const PREPARE: Topic = Topic::Prepare(View::FIRST);
pub const COMMIT: Topic = Topic::Commit(View::FIRST);

impl Rig {
    /// The latest round whose cut has truly passed.
    pub fn round(&self) -> Period {
        self.schedule().round_at(self.time())
    }

    pub fn leader(&self, view: u64) -> u8 {
        leader(self.trust.committee(), self.round(), View(view)).0
    }

    pub fn claim(&self, topic: Topic, subject: Digest) -> Claim {
        Claim {
            topic,
            epoch: self.epoch(),
            period: self.round(),
            subject,
        }
    }

    pub fn sign(&self, seat: u8, claim: Claim) -> Signed {
        self.sign_with(&self.net.signers[usize::from(seat)], seat, claim)
    }

    pub fn sign_with(&self, signer: &Signer, seat: u8, claim: Claim) -> Signed {
        claim.sign(&self.net.network, signer, Seat(seat))
    }

    /// The peers in these seats each send this claim.
    pub fn hear_claims(&mut self, seats: RangeInclusive<u8>, topic: Topic, subject: Digest) {
        for seat in seats {
            let signed = self.sign(seat, self.claim(topic, subject));
            self.hear(seat, Message::Claim(signed)).unwrap();
        }
    }

    pub fn quorum(&self, seats: RangeInclusive<u8>, claim: Claim) -> Quorum {
        let endorsements = seats.map(|seat| self.sign(seat, claim).endorsement);
        Quorum {
            claim,
            endorsements: endorsements.collect(),
        }
    }

    /// A commit certificate of the first view, by seats 1 to 6.
    pub fn decided(&self, subject: Digest) -> Message {
        Message::Decided(self.quorum(1..=6, self.claim(COMMIT, subject)))
    }

    /// A peer's vote on the newest document. Unless edited, it abstains on everything.
    pub fn vote(&self, seat: u8, edit: impl FnOnce(&mut Vote)) -> SignedVote {
        self.vote_on(self.newest.as_ref(), seat, edit)
    }

    pub fn vote_on(
        &self,
        parent: Option<&Document>,
        seat: u8,
        edit: impl FnOnce(&mut Vote),
    ) -> SignedVote {
        let entries = parent.map_or(&[][..], |parent| &parent.body().entries);
        let mut vote = Vote::new(self.net.signers[usize::from(seat)].certificate);
        vote.listed = vec![Opinion::default(); entries.len()];
        if parent.is_none() {
            vote.settings.merge.versions = lanternway_merge::Merges::default().versions();
        }
        edit(&mut vote);
        self.envelope(parent, seat, vote.encode(entries))
    }

    /// Any bytes, signed as a vote.
    pub fn envelope(&self, parent: Option<&Document>, seat: u8, content: Vec<u8>) -> SignedVote {
        let parent = parent.map(|parent| parent.id());
        let topic = Topic::Vote {
            parent: parent.map_or(Period(0), |parent| parent.period),
        };
        let subject = SignedVote::subject(Seat(seat), self.round(), parent, &content);
        SignedVote {
            signed: self.sign(seat, self.claim(topic, subject)),
            parent,
            content: content.into(),
        }
    }

    /// The peers in these seats each send a vote that abstains.
    pub fn hear_votes(&mut self, seats: RangeInclusive<u8>) -> Vec<SignedVote> {
        let votes: Vec<_> = seats.map(|seat| self.vote(seat, |_| {})).collect();
        votes.iter().for_each(|vote| self.hear_vote(vote));
        votes
    }

    pub fn hear_vote(&mut self, vote: &SignedVote) {
        self.hear(vote.signed.seat().0, Message::Vote(vote.clone()))
            .unwrap();
        self.note_vote(vote);
        self.hear_all_ready(0);
    }

    pub(super) fn note_vote(&mut self, vote: &SignedVote) {
        let Signed { claim, endorsement } = vote.signed;
        let key = (claim.period, claim.epoch, endorsement.seat);
        let known = self.votes.entry(key).or_insert(claim);
        if known.topic < claim.topic {
            *known = claim;
        }
    }

    /// If it leads this view, its peers tell it that they hold every vote so far.
    pub fn hear_all_ready(&mut self, view: u64) {
        let of_round = self
            .votes
            .values()
            .filter(|it| it.period == self.round() && it.epoch == self.epoch());
        let (view, votes) = (View(view), Vec::from_iter(of_round.copied()));
        if self.leader(view.0) == 0 && !votes.is_empty() {
            let ready = Message::Ready(Ready { view, votes });
            let seats = (1..9).filter(|seat| self.peers[usize::from(*seat)].is_ready);
            self.give_all(Vec::from_iter(seats.map(|seat| self.message(seat, &ready))));
        }
    }

    /// The peers in these seats tell it that they hold just these votes.
    pub fn hear_ready(
        &mut self,
        seats: impl IntoIterator<Item = u8>,
        view: u64,
        votes: &[SignedVote],
    ) {
        let (view, votes) = (View(view), votes.iter().map(|it| it.signed.claim).collect());
        let ready = Message::Ready(Ready { view, votes });
        (seats.into_iter()).for_each(|seat| self.hear(seat, ready.clone()).unwrap());
    }

    /// These votes as evidence, with no uploads.
    pub fn evidence(&self, votes: &[SignedVote]) -> Evidence {
        Evidence {
            period: self.round(),
            votes: votes.to_vec(),
            certificates: Vec::new(),
        }
    }

    pub fn merge(&self, votes: &[SignedVote]) -> UnverifiedDocument {
        let recomputed = (self.evidence(votes)).recompute(&self.trust, self.newest.as_deref());
        recomputed.unwrap().document
    }

    /// What a view's leader signs, with no justification.
    pub fn proposal(&self, view: u64, subject: Digest, votes: &[SignedVote]) -> Proposal {
        let claim = self.claim(Topic::Proposal(View(view)), subject);
        Proposal {
            signed: self.sign(self.leader(view), claim),
            votes: votes.iter().map(|vote| vote.signed).collect(),
            justification: None,
        }
    }

    pub fn hear_proposal(&mut self, proposal: &Proposal) -> Result<(), super::Offence> {
        self.hear(proposal.signed.seat().0, Message::Propose(proposal.clone()))
    }

    /// Seats 1 to 6 vote and the first leader proposes their merge, which this returns.
    pub fn hear_good_proposal(&mut self) -> UnverifiedDocument {
        let votes = self.hear_votes(1..=6);
        let document = self.merge(&votes);
        (self.hear_proposal(&self.proposal(0, document.digest(), &votes))).unwrap();
        document
    }

    /// A peer's request for a view, which reports this prepare certificate.
    pub fn view_change(&self, seat: u8, view: u64, prepared: Option<&Quorum>) -> ViewChange {
        let report = prepared.map(|quorum| (quorum.claim.view(), quorum.claim.subject));
        let claim = self.claim(Topic::ViewChange(View(view)), Digest::of_value(&report));
        ViewChange {
            request: Request {
                signed: self.sign(seat, claim),
                prepared: report,
            },
            prepared: prepared.cloned(),
        }
    }

    /// The peers in these seats each ask for a view, and have prepared nothing.
    pub fn hear_requests(&mut self, seats: RangeInclusive<u8>, view: u64) {
        self.hear_all_ready(view);
        for seat in seats {
            let change = self.view_change(seat, view, None);
            self.hear(seat, Message::ViewChange(change)).unwrap();
        }
    }

    /// The requests of seats 1 to 6, of which the first reports this prepare certificate.
    pub fn new_view(&self, view: u64, prepared: Option<&Quorum>) -> NewView {
        let request = |seat| (self.view_change(seat, view, prepared.filter(|_| seat == 1))).request;
        NewView {
            requests: (1..=6).map(request).collect(),
            prepared: prepared.cloned(),
        }
    }

    /// The subject of its own first claim on a topic, as its peers heard it.
    pub fn said(&self, topic: Topic) -> Option<Digest> {
        let signed = |message| match message {
            Message::Claim(signed) | Message::Propose(Proposal { signed, .. }) => Some(signed),
            Message::ViewChange(change) => Some(change.request.signed),
            _ => None,
        };
        let mut all = self.sent(1).into_iter().filter_map(signed);
        let own = all.find(|signed| signed.seat() == Seat(0) && signed.claim.topic == topic);
        own.map(|signed| signed.claim.subject)
    }

    pub fn has_asked_for_view(&self, view: u64) -> bool {
        self.said(Topic::ViewChange(View(view))).is_some()
    }

    /// The last vote that it sent.
    pub fn own_vote(&self) -> Option<SignedVote> {
        (self.sent(1).into_iter().rev()).find_map(|message| match message {
            Message::Vote(vote) if vote.signed.seat() == Seat(0) => Some(vote),
            Message::VoteInBrief(brief) => self.roll.expand(&brief),
            _ => None,
        })
    }

    pub fn has_voted(&self) -> bool {
        self.own_vote().is_some()
    }

    /// What the last vote that it sent says. It must be one that peers take.
    pub fn opened_vote(&self) -> Vote {
        let vote = self.own_vote().expect("it has voted");
        vote.open(&self.trust, self.newest.as_deref()).unwrap()
    }

    /// Seat 1 asks for these. Returns its answers.
    pub fn fetch(
        &mut self,
        items: impl IntoIterator<Item = Item>,
    ) -> Result<Vec<Message>, super::Offence> {
        self.forget();
        let (items, base) = (Vec::from_iter(items), None);
        self.hear(1, Message::Fetch { items, base })?;
        Ok(self.sent(1))
    }

    /// What it has asked the peer in this seat for.
    pub fn fetched(&self, seat: u8) -> Vec<Item> {
        let items = |message| find!([message], Message::Fetch { items, .. } => items);
        (self.sent(seat).into_iter().filter_map(items).flatten()).collect()
    }
}

/// A document as the answer to a fetch.
pub fn body_message(document: &UnverifiedDocument) -> Message {
    let encoded = lanternway_codec::encode(None, document).into();
    answer(document, Encoded::Whole(encoded))
}

/// An answer that gives these bytes or parts for a document.
pub fn answer(document: &UnverifiedDocument, encoded: Encoded) -> Message {
    Message::Body {
        digest: document.digest(),
        signatures: document.signatures().to_vec(),
        encoded,
    }
}
