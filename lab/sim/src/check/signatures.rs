//! Pools every claim that an honest authority ever sent.

use std::collections::BTreeMap;

use lanternway_format::{Digest, Document, Epoch, Period, Purpose};
use lanternway_protocol::{Claim, Message, Signed, Topic, View};

use super::facts::Facts;
use crate::{
    Hosts,
    plan::HOSTS,
    verdict::{Verdict, ensure},
};

/// A claim without its subject: period, topic and epoch.
type Question = (Period, Topic, Epoch);

const FIRST_TOPIC: Topic = Topic::Vote { parent: Period(0) };

#[derive(Default)]
pub(crate) struct Signatures {
    answers: BTreeMap<Question, BTreeMap<Digest, Hosts>>,
    decided: BTreeMap<Period, Digest>,
    complete: BTreeMap<Period, Digest>,
    /// By host and epoch, the last period acted in, and the first released.
    acted: BTreeMap<(usize, Epoch), Period>,
    released: BTreeMap<(usize, Epoch), Period>,
    voted: [Period; HOSTS],
}

impl Signatures {
    /// The latest period that a host has sent a vote for.
    pub fn voted(&self, host: usize) -> Period {
        self.voted[host]
    }

    pub fn sent(&mut self, facts: &Facts, host: usize, message: &Message) -> Verdict {
        let claims: Vec<Signed> = match message {
            Message::Vote(vote) => vec![vote.signed],
            Message::Claim(signed) => vec![*signed],
            Message::Propose(proposal) => proposal
                .votes
                .iter()
                .chain([&proposal.signed])
                .copied()
                .collect(),
            Message::ViewChange(change) => vec![change.request.signed],
            Message::NewView(new_view) => new_view
                .requests
                .iter()
                .map(|request| request.signed)
                .collect(),
            Message::Decided(quorum) => quorum
                .endorsements
                .iter()
                .map(|&endorsement| Signed {
                    claim: quorum.claim,
                    endorsement,
                })
                .collect(),
            Message::Handover { releases, .. } => releases.clone(),
            Message::Partings(list) => list.iter().map(|it| it.signed).collect(),
            _ => return Ok(()),
        };
        let is_own = |signed: &&Signed| {
            facts.committees[signed.claim.epoch.index()][signed.seat().index()] == host
        };
        claims
            .iter()
            .filter(is_own)
            .try_for_each(|signed| self.said(facts, host, signed.claim))
    }

    /// A document that anyone serves counts as complete, and so do its signatures as sent.
    pub fn published(&mut self, facts: &Facts, document: &Document) -> Verdict {
        let (period, digest) = (document.period(), document.digest());
        let first = *self.complete.entry(period).or_insert(digest);
        ensure!(
            first == digest,
            OneDocument,
            "period {period} has {first} and {digest}"
        );
        let epoch = document.body().handovers.len();
        let claim = Claim {
            topic: Topic::Document,
            epoch: Epoch(epoch as u32),
            period,

            subject: digest,
        };
        let signers = document
            .signatures()
            .iter()
            .map(|signature| facts.committees[epoch][signature.seat.index()]);
        signers
            .filter(|host| facts.is_honest(*host))
            .try_for_each(|host| self.pool(facts, host, claim))
    }

    fn said(&mut self, facts: &Facts, host: usize, claim: Claim) -> Verdict {
        let purpose = claim.purpose();
        let Claim {
            epoch,
            period,
            subject,
            ..
        } = claim;
        if self.signers(&claim).contains(host) {
            return Ok(());
        }
        if purpose == Purpose::Release {
            let released = self.released.entry((host, epoch)).or_insert(period);
            *released = period.min(*released);
        } else {
            self.pool(facts, host, claim)?;
        }
        match purpose {
            Purpose::Release => {}
            Purpose::Document => {
                let is_decided = self
                    .answers
                    .range(
                        (period, FIRST_TOPIC, Epoch::FOUNDING)
                            ..(period.next(), FIRST_TOPIC, Epoch::FOUNDING),
                    )
                    .any(|(question, answers)| {
                        // Its own commit may have died with it, unsent.
                        let with_own = |hosts: &Hosts| hosts.iter().chain([host]).collect();
                        matches!(question.1, Topic::Commit(_))
                            && answers
                                .get(&subject)
                                .is_some_and(|hosts| facts.is_quorum_with_liars(with_own(hosts)))
                    });
                ensure!(
                    is_decided,
                    SignsInTurn,
                    "host {host} signs {subject} of period {period}, which no quorum committed"
                );
                let voted = self.voted[host];
                ensure!(
                    voted <= period,
                    SignsInTurn,
                    "host {host} signs period {period} after voting in {voted}"
                );
            }
            _ => {
                let parted = (self.answers).get(&(period, Topic::ViewChange(View::FIRST), epoch));
                let has_parted = parted.is_some_and(|it| it.values().any(|it| it.contains(host)));
                ensure!(
                    purpose != Purpose::Commit || !has_parted,
                    NoContradiction,
                    "host {host} commits in period {period} after parting from it"
                );
                // It may release a round in which it has not committed, but then says no more in it.
                let released = self.released.get(&(host, epoch));
                if purpose == Purpose::Commit || released.is_some_and(|from| *from <= period) {
                    let acted = self.acted.entry((host, epoch)).or_default();
                    *acted = period.max(*acted);
                }
            }
        }
        if purpose == Purpose::Vote {
            let early = facts.plan.cut(period).saturating_sub(facts.now);
            ensure!(
                early <= facts.plan.settle(),
                VotesInTime,
                "host {host} votes {early:?} before the cut of period {period}"
            );
            self.voted[host] = self.voted[host].max(period);
        }
        if let (Some(acted), Some(released)) = (
            self.acted.get(&(host, epoch)),
            self.released.get(&(host, epoch)),
        ) {
            ensure!(
                acted < released,
                NoContradiction,
                "host {host} released epoch {epoch} from period {released}, and acted in it in {acted}"
            );
        }
        Ok(())
    }

    fn pool(&mut self, facts: &Facts, host: usize, claim: Claim) -> Verdict {
        let purpose = claim.purpose();
        let Claim {
            period, subject, ..
        } = claim;
        let answers = self.answers.entry(question(&claim)).or_default();
        let other = answers
            .iter()
            .find(|(other, hosts)| **other != subject && hosts.contains(host));
        ensure!(
            other.is_none(),
            NoContradiction,
            "host {host} says {claim:?}, and has said {other:?}"
        );
        let signers = answers.entry(subject).or_default();
        signers.set(host, true);
        if facts.is_quorum_with_liars(*signers) && purpose == Purpose::Commit {
            let first = *self.decided.entry(period).or_insert(subject);
            ensure!(
                first == subject,
                OneDecision,
                "period {period} decides {first} and {subject}"
            );
        }
        if facts.is_quorum_with_liars(*signers) && purpose == Purpose::Document {
            let first = *self.complete.entry(period).or_insert(subject);
            ensure!(
                first == subject,
                OneDocument,
                "period {period} has {first} and {subject}"
            );
        }
        Ok(())
    }

    fn signers(&self, claim: &Claim) -> Hosts {
        self.answers
            .get(&question(claim))
            .and_then(|answers| answers.get(&claim.subject))
            .copied()
            .unwrap_or_default()
    }
}

fn question(claim: &Claim) -> Question {
    (claim.period, claim.topic, claim.epoch)
}
