//! Pools every claim that an honest authority ever sent.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use lanternway_format::{Digest, Document, Epoch, Period, Purpose};
use lanternway_protocol::{Claim, Message, Signed, Topic, View};

use super::parties::{Parties, Party};
use crate::{Breach, check::require};

/// For each subject, who has claimed it.
type Answers = BTreeMap<Digest, BTreeSet<Party>>;

#[derive(Default)]
pub(super) struct Claims {
    rounds: BTreeMap<Period, Round>,
    /// The periods that each has voted in.
    votes: BTreeSet<(Party, Period)>,
    /// By party and epoch, the last period acted in, and the first released.
    acted: BTreeMap<(Party, Epoch), Period>,
    released: BTreeMap<(Party, Epoch), Period>,
}

#[derive(Default)]
struct Round {
    answers: BTreeMap<(Topic, Epoch), Answers>,
    decided: Option<Digest>,
    /// The first that an honest authority signed, or that anyone published.
    document: Option<Digest>,
}

impl Claims {
    pub fn voted(&self, party: Party) -> Period {
        let mut votes = self.votes.range((party, Period(0))..(party + 1, Period(0)));
        votes.next_back().map_or(Period(0), |(_, period)| *period)
    }

    /// A voiding takes back all that was said of its periods, and any pledge, since void documents may have led to it.
    pub fn void(&mut self, periods: &RangeInclusive<Period>) {
        self.rounds.retain(|period, _| !periods.contains(period));
        self.votes.retain(|(_, period)| !periods.contains(period));
        self.acted.retain(|_, period| *period < *periods.start());
        self.released.clear();
    }

    pub fn sent(
        &mut self,
        parties: &Parties,
        sender: Party,
        message: &Message,
        breaches: &mut Vec<Breach>,
    ) {
        if let Message::Stamp { stamp, .. } = message {
            let (from, voted) = (stamp.from, self.voted(sender));
            require!(
                breaches,
                from > voted,
                NoContradiction,
                "host {sender} stamps for period {from} after voting in {voted}"
            );
        }
        // What is passed on under a stolen key may be the thief's.
        let is_own = |it: &Signed| parties.sole_holder(&it.endorsement.certificate) == Some(sender);
        let others = may_be_passed_on(message).into_iter().filter(is_own);
        for signed in others.chain(never_passed_on(message)) {
            self.said(parties, sender, signed.claim, breaches);
        }
    }

    /// The signatures of a document that anyone serves count as sent.
    pub fn published(
        &mut self,
        parties: &Parties,
        document: &Document,
        breaches: &mut Vec<Breach>,
    ) {
        let (period, subject) = (document.period(), document.digest());
        self.has_document(period, subject, breaches);
        let claim = Claim {
            topic: Topic::Document,
            epoch: document.body().epoch(),
            period,
            subject,
        };
        let signatures = document.signatures().iter();
        for signer in signatures.filter_map(|it| parties.sole_holder(&it.certificate)) {
            self.pool(parties, signer, claim, breaches);
        }
    }

    /// Takes a signature on a document, which may never be sent.
    pub fn signed(
        &mut self,
        parties: &Parties,
        (period, digest): (Period, Digest),
        breaches: &mut Vec<Breach>,
    ) {
        if !parties.has_too_many_liars() {
            self.has_document(period, digest, breaches);
        }
    }

    fn has_document(&mut self, period: Period, digest: Digest, breaches: &mut Vec<Breach>) {
        let round = self.rounds.entry(period).or_default();
        let first = *round.document.get_or_insert(digest);
        require!(
            breaches,
            first == digest,
            OneDocument,
            "period {period} has {first} and {digest}"
        );
    }

    fn said(&mut self, parties: &Parties, party: Party, claim: Claim, breaches: &mut Vec<Breach>) {
        let (purpose, epoch, period) = (claim.purpose(), claim.epoch, claim.period);
        if purpose == Purpose::Release {
            let released = self.released.entry((party, epoch)).or_insert(period);
            *released = period.min(*released);
        } else if !self.pool(parties, party, claim, breaches) {
            return;
        } else if purpose == Purpose::Document {
            self.signed(parties, (period, claim.subject), breaches);
            self.judge_signature(parties, party, claim, breaches);
        } else {
            let partings =
                (self.rounds[&period].answers).get(&(Topic::ViewChange(View::FIRST), epoch));
            let has_parted = partings.is_some_and(|it| it.values().any(|it| it.contains(&party)));
            require!(
                breaches,
                purpose != Purpose::Commit || !has_parted,
                NoContradiction,
                "host {party} commits in period {period} after parting from it"
            );
            // It may release a round in which it has not committed, but then says no more in it.
            let released = self.released.get(&(party, epoch));
            if purpose == Purpose::Commit || released.is_some_and(|from| *from <= period) {
                let acted = self.acted.entry((party, epoch)).or_default();
                *acted = period.max(*acted);
            }
        }
        if purpose == Purpose::Vote {
            self.votes.insert((party, period));
        }
        let [acted, released] = [&self.acted, &self.released].map(|it| it.get(&(party, epoch)));
        if let Some((acted, released)) = acted.zip(released) {
            require!(
                breaches,
                acted < released,
                NoContradiction,
                "host {party} released epoch {epoch} from period {released}, and acted in it in {acted}"
            );
        }
    }

    fn judge_signature(
        &self,
        parties: &Parties,
        party: Party,
        claim: Claim,
        breaches: &mut Vec<Breach>,
    ) {
        let (period, subject, voted) = (claim.period, claim.subject, self.voted(party));
        let all = self.rounds[&period].answers.iter();
        let commits = all.filter(|((topic, _), _)| matches!(topic, Topic::Commit(_)));
        // Its own commit may have died with it, unsent, and it may not know that a key is stolen.
        let unseen = BTreeSet::from_iter(parties.robbed().chain([party]));
        let is_decided = (commits.filter_map(|(_, answers)| answers.get(&subject)))
            .any(|others| parties.is_quorum_with_liars(&(others | &unseen)));
        require!(
            breaches,
            is_decided || parties.has_too_many_liars(),
            SignsInTurn,
            "host {party} signs {subject} of period {period}, which no quorum committed"
        );
        require!(
            breaches,
            voted <= period,
            SignsInTurn,
            "host {party} signs period {period} after voting in {voted}"
        );
    }

    /// Returns whether the claim is news.
    fn pool(
        &mut self,
        parties: &Parties,
        party: Party,
        claim: Claim,
        breaches: &mut Vec<Breach>,
    ) -> bool {
        let (period, subject) = (claim.period, claim.subject);
        let round = self.rounds.entry(period).or_default();
        let answers = round.answers.entry((claim.topic, claim.epoch)).or_default();
        if !answers.entry(subject).or_default().insert(party) {
            return false;
        }
        let other =
            (answers.iter()).find(|(other, all)| **other != subject && all.contains(&party));
        require!(
            breaches,
            other.is_none(),
            NoContradiction,
            "host {party} says {claim:?}, and has said {other:?}"
        );
        if claim.purpose() == Purpose::Commit
            && !parties.has_too_many_liars()
            && parties.is_quorum_with_liars(&answers[&subject])
        {
            let first = *round.decided.get_or_insert(subject);
            require!(
                breaches,
                first == subject,
                OneDecision,
                "period {period} decides {first} and {subject}"
            );
        }
        true
    }
}

/// The claim of a message that only its signer sends.
fn never_passed_on(message: &Message) -> Option<Signed> {
    match message {
        Message::Propose(proposal) => Some(proposal.signed),
        Message::ViewChange(change) => Some(change.request.signed),
        Message::Claim(it) if matches!(it.claim.topic, Topic::Prepare(_) | Topic::Commit(_)) => {
            Some(*it)
        }
        _ => None,
    }
}

/// The claims of a message that may be anybody's.
fn may_be_passed_on(message: &Message) -> Vec<Signed> {
    match message {
        Message::Vote(vote) => vec![vote.signed],
        Message::VoteInBrief(brief) => vec![brief.vote.signed],
        Message::Claim(signed) => vec![*signed],
        Message::Propose(proposal) => proposal.votes.clone(),
        Message::NewView(new_view) => new_view.requests.iter().map(|it| it.signed).collect(),
        Message::Decided(quorum) => {
            let claim = quorum.claim;
            let signed = |&endorsement| Signed { claim, endorsement };
            quorum.endorsements.iter().map(signed).collect()
        }
        Message::Handover { releases, .. } => releases.clone(),
        Message::Partings(list) => list.iter().map(|it| it.signed).collect(),
        _ => Vec::new(),
    }
}
