//! One period's round: vote, agree, sign, publish.
//!
//! Authorities may receive different votes, since a liar can send each peer another. So before
//! anyone signs, they agree on one merged document, by single-shot PBFT (Castro and Liskov, 1999).
//! A *view* is one leader's turn. In it the leader *proposes* a document, each authority that has
//! checked it *prepares*, each that sees six prepares *commits*, and six commits *decide*.
//!
//! Unlike the paper, the quorum is the committee's and not `2f + 1`, a view is entered only on a
//! quorum's requests so that views can't run away in a partition, and a commit is not yet a
//! signature on the document.
//!
//! All that this authority says in a round is in its [`Progress`], which is journaled before it is
//! sent.

mod agreement;
mod claims;
mod inherited;
mod kept_evidence;
mod merging;
mod parents;
mod patience;
mod signing;
mod tally;
mod trials;
mod views;
mod votes;
mod vouches;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use lanternway_codec::DecodeError;
use lanternway_format::{
    Committee, Digest, Document, DocumentId, Epoch, Period, PublicKey, Seat, UnverifiedDocument,
};
use serde::{Deserialize, Serialize};

use self::kept_evidence::KeptEvidence;
use crate::{
    Checked, Claim, Message, Quorum, Signed, Step, Stored, Topic, View, Work, bodies,
    context::Context,
    effects::Effects,
    fetch::Fetcher,
    message::{Dated, Difference, NewView, Proposal, Ready, SignedVote, ViewChange},
    offence::{Offence, require},
    phase,
    records::{self, BODY, ROUND, Record, StartError, VOTE},
    uploads::{Proof, Uploads},
};
use claims::Claims;
pub(crate) use inherited::Inherited;
use tally::Votes;
pub(crate) use votes::Carried;

/// This much text is read on any peer's word. It takes a few hundredths of a second.
const LEAST_BODY_LIMIT_BYTES: usize = 4 << 20;

pub(crate) struct Round {
    progress: Progress,
    /// This authority takes part in the agreement once it has voted.
    vote: Option<SignedVote>,
    claims: Claims,
    votes: Votes,
    /// The current view's, until it is prepared or found wrong.
    proposal: Option<Proposal>,
    /// Each seat's request for the latest view that it wants.
    requests: BTreeMap<Seat, Checked<ViewChange>>,
    /// The latest view in which each seat has said that its time is up.
    impatient: BTreeMap<Seat, View>,
    /// Since when an honest peer's time in our view has been up.
    awaited_since: Option<Duration>,
    /// Bodies that we merged or fetched, with the votes behind those we merged.
    bodies: BTreeMap<Digest, (UnverifiedDocument, Option<tally::Set>)>,
    /// Each with the period of our newest document when it was written, which it is coded against.
    journaled_bodies: BTreeMap<Record, Period>,
    evidence: KeptEvidence,
    has_merged: bool,
    /// The length of the longest delta that we have journaled.
    change_bytes: usize,
    /// The votes on our newest document that we hold with all that they name.
    usable: BTreeMap<Seat, Signed>,
    /// What we hold, what we last told a leader of that, and what each seat has told us.
    own_ready: Option<Ready>,
    told_ready: Option<Ready>,
    ready: BTreeMap<Seat, Ready>,
    /// The last view in which we took a document that each seat had voted on.
    followed: BTreeMap<Seat, View>,
    /// When each seat last sent us a message of this round itself.
    heard: BTreeMap<Seat, Duration>,
    /// The peers whose answer for the decided or locked document was too long to read.
    answered_at_length: BTreeSet<PublicKey>,
    vouches: BTreeMap<Seat, Checked<Signed>>,
    /// The vouches that a leader has sent with its proposal. A liar can't displace these by signing others.
    gathered: Vec<Checked<Signed>>,
    trials: Vec<trials::Trial>,
    asked: trials::Asked,
    /// The last proposal that we prepared on others' word. It outlasts its view, since a later one may repeat it.
    unmerged: Option<Proposal>,
    votes_shared_since: Option<Duration>,
    votes_held_since: Option<Duration>,
    view_since: Option<Duration>,
    /// When the view would end on links that aren't thin.
    view_ends: Option<Duration>,
    /// Whether its messages to a quorum have queued for longer than the bound on a round allows.
    has_thin_links: bool,
    /// Whether every quorum has had a thin link, and not just a congested one.
    needs_thin_link: bool,
    /// When we first asked to leave the view that we are in, or when the round was decided.
    leaving_since: Option<Duration>,
    /// The view that we have asked for and that doesn't begin, and when we give it up.
    stalled: Option<(View, Duration)>,
    signatures_since: Option<Duration>,
    signature: Option<Signed>,
    inherited: Inherited,
    leavers_signature: Option<Checked<Signed>>,
    resend: Duration,
}

/// Where this authority stands in a round, and its latest message of each kind. After a crash it
/// repeats these, where it would otherwise answer the same questions anew, and perhaps differently.
#[derive(Default, Serialize, Deserialize)]
struct Progress {
    period: Period,
    epoch: Epoch,
    /// The view entered, and the certificate for it.
    view: View,
    new_view: Option<NewView>,
    proposal: Option<Proposal>,
    prepare: Option<Signed>,
    commit: Option<Signed>,
    /// The highest prepare certificate that we committed on.
    prepared: Option<Quorum>,
    request: Option<ViewChange>,
    decided: Option<Quorum>,
}

impl Round {
    pub fn new(period: Period, epoch: Epoch) -> Self {
        Self {
            progress: Progress {
                period,
                epoch,
                ..Progress::default()
            },
            vote: None,
            claims: Claims::default(),
            votes: Votes::default(),
            proposal: None,
            requests: BTreeMap::new(),
            impatient: BTreeMap::new(),
            awaited_since: None,
            bodies: BTreeMap::new(),
            journaled_bodies: BTreeMap::new(),
            has_merged: false,
            change_bytes: 0,
            usable: BTreeMap::new(),
            own_ready: None,
            told_ready: None,
            ready: BTreeMap::new(),
            followed: BTreeMap::new(),
            heard: BTreeMap::new(),
            answered_at_length: BTreeSet::new(),
            vouches: BTreeMap::new(),
            gathered: Vec::new(),
            trials: Vec::new(),
            asked: trials::Asked::default(),
            unmerged: None,
            evidence: KeptEvidence::default(),
            votes_shared_since: None,
            votes_held_since: None,
            view_since: None,
            view_ends: None,
            has_thin_links: false,
            needs_thin_link: false,
            leaving_since: None,
            stalled: None,
            signatures_since: None,
            signature: None,
            inherited: Inherited::default(),
            leavers_signature: None,
            resend: Duration::ZERO,
        }
    }

    /// The period of the round in the journal. It may have been opened, and never voted in.
    pub fn period_in(stored: &Stored) -> Result<Option<Period>, StartError> {
        Ok(records::read::<Progress>(stored, ROUND)?.map(|it| it.period))
    }

    /// The round in the journal, or an empty one for period zero.
    pub fn restore(
        cx: &Context,
        effects: &mut Effects,
        stored: &Stored,
    ) -> Result<Self, StartError> {
        let mut round = Self::new(Period(0), cx.committee.epoch());
        if let Some(progress) = records::read(stored, ROUND)? {
            round.progress = progress;
        }
        round.vote = records::read::<SignedVote>(stored, VOTE)?
            .filter(|vote| round.is_for(&vote.signed.claim));
        for (record, encoded) in records::read_all::<Bytes>(stored, BODY)? {
            // A body coded against a document that the disk has lost is fetched again.
            if let Ok(body) = bodies::decode(cx, &encoded, usize::MAX) {
                round.bodies.insert(body.digest(), (body, None));
            }
            round.journaled_bodies.insert(record, cx.newest_period());
        }
        round.evidence = KeptEvidence::restore(cx, effects, stored)?;
        round.forget_revoked(cx);
        // We count our own claims as we do a peer's, so we must hear them again.
        round.repeat(cx, effects, &[cx.identity], true);
        Ok(round)
    }

    /// Clears what the next round's records won't overwrite.
    pub fn close(self, effects: &mut Effects) {
        for record in self.journaled_bodies.into_keys() {
            effects.forget(record);
        }
        self.evidence.close(effects);
    }

    pub fn period(&self) -> Period {
        self.progress.period
    }

    pub fn epoch(&self) -> Epoch {
        self.progress.epoch
    }

    pub fn has_voted(&self) -> bool {
        self.vote.is_some()
    }

    /// Whether a commit of ours may help to decide this round, or it is decided.
    pub fn has_committed(&self) -> bool {
        self.progress.commit.is_some() || self.is_decided()
    }

    /// The prepares on which we last committed, or else the commits that have decided the round.
    pub fn committed_on(&self) -> Option<&Quorum> {
        (self.progress.prepared.as_ref()).or(self.progress.decided.as_ref())
    }

    pub fn is_decided(&self) -> bool {
        self.progress.decided.is_some()
    }

    /// Whether it needs our link to itself: that is thin, or we have yet to fetch the decided document.
    pub fn needs_whole_link(&self, cx: &Context) -> bool {
        let lacks = |it: &Quorum| !self.bodies.contains_key(&it.claim.subject);
        !self.is_published(cx)
            && (self.has_thin_links || self.progress.decided.as_ref().is_some_and(lacks))
    }

    /// The seats whose votes we have heard of.
    pub fn voters(&self) -> Vec<Seat> {
        self.claims.of(Step::Vote).map(Signed::seat).collect()
    }

    pub fn is_for(&self, claim: &Claim) -> bool {
        (claim.period, claim.epoch) == (self.period(), self.epoch())
    }

    pub fn is_published(&self, cx: &Context) -> bool {
        cx.newest_period() >= self.period()
    }

    /// Takes a message for which [`Self::is_for`] holds.
    pub fn handle(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        from: PublicKey,
        message: Message,
    ) -> Result<(), Offence> {
        (self.heard).extend(cx.committee.seat_of(&from).zip(Some(cx.now.monotonic)));
        match message {
            Message::Claim(vouch) if matches!(vouch.claim.topic, Topic::Vouch(_)) => {
                self.handle_vouch(cx, vouch)?
            }
            Message::Claim(signed) => {
                let is_new = self.claims.record(cx, effects, from, &signed)?;
                if is_new && matches!(signed.claim.topic, Topic::Prepare(_)) {
                    self.compare_proposals(cx, effects, from, &signed.claim);
                }
            }
            Message::Vote(vote) => {
                crate::evidence::check_envelope(&vote, self.epoch(), self.period())?;
                self.claims.record(cx, effects, from, &vote.signed)?;
                self.votes.insert(vote, &self.wanted_votes(cx));
            }
            // Once the document is out, only claims and votes are of use: they may expose a liar.
            _ if self.is_published(cx) => {}
            Message::Propose(proposal) => self.handle_proposal(cx, effects, from, proposal)?,
            Message::Trial(trial) => self.handle_trial(cx, from, &trial),
            Message::Impatient(claim) => self.handle_impatient(cx, from, &claim),
            Message::Vouches(vouches) => self.handle_vouches(cx, from, vouches)?,
            Message::Ready(ready) => self.handle_ready(cx, from, ready),
            Message::ViewChange(change) => self.handle_view_change(cx, effects, from, change)?,
            Message::NewView(new_view) if self.awaits_new_view(new_view.view()) => {
                let new_view = self.check_new_view(cx, new_view)?;
                self.enter_view(cx, effects, new_view);
            }
            // Six commits settle the round, so we may sign without having taken part in it. Six
            // prepares would not do: a later view can still choose another document.
            Message::Decided(quorum) if self.progress.decided.is_none() => {
                require(
                    matches!(quorum.claim.topic, Topic::Commit(_)),
                    Offence::NotACommitCertificate(quorum.claim.purpose()),
                )?;
                self.decide(cx, effects, quorum.check(&cx.trust)?);
            }
            _ => {}
        }
        Ok(())
    }

    /// Fetches and checks the votes.
    pub fn read_votes(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        uploads: &Uploads,
        fetcher: &mut Fetcher,
    ) {
        self.journal_bodies_again(cx, effects);
        if !self.want_votes_of_long_change(cx, effects, fetcher) && self.is_decided() {
            return;
        }
        let (wanted, bodies) = (self.wanted_votes(cx), &self.bodies);
        let body = |digest| bodies.get(&digest).map(|(body, _)| body);
        effects.timed(self.progress.period, Work::Check, |effects| {
            self.votes
                .tick(cx, effects, uploads, fetcher, &wanted, body)
        });
        self.note_usable(cx);
    }

    /// Takes our own steps towards a decision. One that isn't ready may have a journal that another host has
    /// outrun, or lack a document that revokes the keys which it counts.
    pub fn agree(&mut self, cx: &Context, effects: &mut Effects, _: &phase::Ready) {
        if self.progress.decided.is_some() {
            return self.merge_late(cx, effects);
        }
        self.renew_vote(cx, effects);
        self.follow_views(cx, effects);
        if self.has_voted() {
            // Voting is what records on disk that we entered the round. A prepare or a commit
            // before it could be forgotten in a reboot, and then contradicted.
            self.time_view(cx, effects);
            if self.send_ready(cx, effects) {
                effects.send_first();
            } else {
                self.merge_ahead(cx, effects);
                self.propose(cx, effects);
                self.prepare(cx, effects);
                self.answer_trial(cx, effects);
            }
            self.commit(cx, effects);
            self.merge_late(cx, effects);
        }
    }

    /// Signs what six have committed on, which needs no memory. Returns the document once it is to be published.
    pub fn conclude(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        fetcher: &mut Fetcher,
        signed: &mut Option<DocumentId>,
    ) -> Option<UnverifiedDocument> {
        if self.progress.decided.is_none() {
            // Six have prepared it, so it is likely to be decided.
            if let Some(locked) = self.locked() {
                self.has_body(cx, effects, fetcher, locked);
            }
            if let Some(quorum) = self.claims.quorum(cx, Step::Commit, |_| true) {
                self.decide(cx, effects, quorum);
            }
        }
        self.sign(cx, effects, signed);
        // Messages may be lost. Repeating them lets a round finish once a partition heals.
        if effects.every(&mut self.resend, cx.timing.resend) {
            self.repeat(cx, effects, &self.peers_and_leaver(cx), false);
            self.pass_on_view(cx, effects);
        }
        self.assemble(cx, effects, fetcher)
    }

    /// Sends our latest messages again. The vote itself is large, so it is usually only named.
    pub fn repeat(
        &self,
        cx: &Context,
        effects: &mut Effects,
        receivers: &[PublicKey],
        whole_vote: bool,
    ) {
        let progress = &self.progress;
        let messages = match (&progress.decided, &self.vote) {
            _ if self.is_published(cx) => return,
            (Some(decided), _) => vec![
                Some(Message::Decided(decided.clone())),
                self.signature.map(Message::Claim),
            ],
            (None, None) => return,
            (None, Some(vote)) => vec![
                Some(if whole_vote {
                    Message::Vote(vote.clone())
                } else {
                    Message::Claim(vote.signed)
                }),
                progress
                    .proposal
                    .clone()
                    .filter(|proposal| proposal.signed.claim.view() == progress.view)
                    .map(Message::Propose),
                self.gathered_to_repeat(cx),
                progress.prepare.map(Message::Claim),
                progress.commit.map(Message::Claim),
                self.impatience_to_repeat(cx),
                progress
                    .request
                    .clone()
                    .filter(|change| self.awaits_new_view(change.request.signed.claim.view()))
                    .map(Message::ViewChange),
            ],
        };
        let passed_on = self.vouches_to_repeat(cx).map(Message::Claim);
        (messages.into_iter().flatten().chain(passed_on))
            .for_each(|message| effects.send_to(receivers, message));
        for receiver in receivers.iter().filter(|_| progress.decided.is_none()) {
            if let Some(ready) = self.ready_for(cx, receiver) {
                effects.send(*receiver, Message::Ready(ready.clone()));
            }
        }
    }

    /// Whether a certificate or the proposal's votes name this body. Keeping only those bounds
    /// what a liar can make us hold.
    pub fn awaits_body(&self, digest: Digest) -> bool {
        let first_vote = self
            .proposal
            .as_ref()
            .and_then(|proposal| proposal.votes.first());
        let proposed = first_vote
            .and_then(|vote| Some(self.votes.signed(&vote.claim.subject)?.parent?.digest));
        self.is_agreed(digest) || proposed == Some(digest)
    }

    /// Reads a peer's answer for a body.
    pub fn read_body(
        &mut self,
        cx: &Context,
        (digest, from): (Digest, PublicKey),
        encoded: &[u8],
    ) -> Result<UnverifiedDocument, DecodeError> {
        if let Some(body) = self.body(&digest) {
            return Ok(body.clone());
        }
        let body = bodies::decode(cx, encoded, self.most_body_bytes(cx, digest, from));
        if matches!(body, Err(DecodeError::DocumentTooLarge)) && self.is_agreed(digest) {
            self.answered_at_length.insert(from);
        }
        body
    }

    /// How much new text we expand for a fetched body. A short delta can describe the longest list, and
    /// reading that takes much of a view. So until our document's successor is overdue, and while the round
    /// can finish on our document, we read no more than that document's length.
    ///
    /// A quorum's word is for a digest, and not for a length. We read more of its document only as far as
    /// three vouch for, once three peers have given long answers, or once the deadline has passed.
    fn most_body_bytes(&self, cx: &Context, digest: Digest, from: PublicKey) -> usize {
        let is_needless = if self.is_agreed(digest) {
            let others = self.answered_at_length.iter().filter(|it| **it != from);
            cx.is_round_running() && others.count() < cx.committee.liars()
        } else {
            cx.now.wall < (cx.network().schedule()).deadline(cx.newest_period().next())
                || cx.is_round_running() && self.usable.len() >= cx.committee.quorum()
        };
        match cx.newest().filter(|_| is_needless) {
            Some(newest) => {
                let vouched = self.vouched_limit_bytes(cx, digest);
                (newest.body_bytes()).max(vouched.unwrap_or(LEAST_BODY_LIMIT_BYTES))
            }
            None => usize::MAX,
        }
    }

    /// Whether six have committed on this document, or prepared it for the view that we are in.
    fn is_agreed(&self, digest: Digest) -> bool {
        let decided = (self.progress.decided.as_ref()).map(|decided| decided.claim.subject);
        [decided, self.locked()].contains(&Some(digest))
    }

    pub fn handle_body(&mut self, body: UnverifiedDocument) {
        self.bodies.entry(body.digest()).or_insert((body, None));
    }

    /// Reports what is known of the round's document, and lets go of what is large.
    pub fn handle_published(&mut self, cx: &Context, effects: &mut Effects, document: &Document) {
        self.keep_evidence(effects, document.digest());
        self.evidence.report(effects, document.digest());
        // Peers have compared the merged votes with the ones that they were sent. A liar whose vote
        // was left out would escape that, so we show them what it sent us.
        let voters = &document.body().voters;
        let left_out: Vec<_> = self
            .claims
            .of(Step::Vote)
            .filter(|vote| !voters.contains(&vote.seat()))
            .copied()
            .collect();
        left_out
            .into_iter()
            .for_each(|vote| effects.send_to(&cx.peers(), Message::Claim(vote)));
        (self.votes, self.bodies) = Default::default();
    }

    /// Each seat's latest, which is checked.
    pub fn vote_claims(&self) -> impl Iterator<Item = &Signed> {
        self.claims.of(Step::Vote)
    }

    pub fn vote(&self, digest: &Digest) -> Option<&SignedVote> {
        self.votes.signed(digest)
    }

    /// A vote as it differs from this peer's own, if that is much shorter.
    ///
    /// The work grows with what both name, so we must hold all of that. A liar's could name 750,000 that don't exist.
    pub fn difference(&self, cx: &Context, peer: &PublicKey, vote: &Digest) -> Option<Difference> {
        let theirs = self.claims.get(Step::Vote, cx.committee.seat_of(peer)?)?;
        let [vote, base] = [vote, &theirs.claim.subject].map(|it| self.votes.completed(it));
        Difference::of(vote?, base?)
    }

    /// The whole vote, if we still hold the one that it differs from.
    pub fn vote_from(&self, difference: &Difference) -> Option<SignedVote> {
        difference.apply(self.votes.completed(&difference.base)?)
    }

    pub fn proof(&self, upload: Dated) -> Option<&Arc<Proof>> {
        self.votes.proof(upload)
    }

    pub fn body(&self, digest: &Digest) -> Option<&UnverifiedDocument> {
        self.bodies.get(digest).map(|(body, _)| body)
    }

    /// The document that this view must repeat.
    fn locked(&self) -> Option<Digest> {
        self.progress.new_view.as_ref().and_then(NewView::locked)
    }

    /// Signs a claim in this round, unless no key is good for it.
    fn claim(&self, cx: &Context, topic: Topic, subject: Digest) -> Option<Signed> {
        let (signer, seat) = cx.signer(self.period())?;
        Some((self.unsigned(topic, subject)).sign(cx.network(), signer, seat))
    }

    fn unsigned(&self, topic: Topic, subject: Digest) -> Claim {
        Claim {
            topic,
            epoch: self.epoch(),
            period: self.period(),
            subject,
        }
    }

    /// Journals our progress, and only then sends the message. The other way round, a crash between
    /// the two would let us give a second answer to a question that peers have heard us answer.
    fn say(&mut self, cx: &Context, effects: &mut Effects, message: Message) {
        effects.store(ROUND, &self.progress);
        effects.broadcast(&cx.committee, message);
    }

    fn leader(&self, cx: &Context, view: View) -> Seat {
        leader(&cx.committee, self.period(), view)
    }
}

/// Who proposes in a view. The seat moves on by one with each period and with each view, so with
/// three seats lying or down, one of the first four views has a good leader.
pub fn leader(committee: &Committee, period: Period, view: View) -> Seat {
    let seats = committee.members().len() as u64;
    Seat(((period.0 % seats + view.0 % seats) % seats) as u8)
}
