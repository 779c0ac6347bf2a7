//! The judges. They see only what leaves an authority, and the truth about the faults.

mod budgets;
mod deadline;
mod documents;
mod operators;
mod receipts;
mod signatures;

use std::{ops::Range, sync::Arc, time::Duration};

use lanternway_format::{Document, Handover, Network, Period, Receipt, Trust};
use lanternway_protocol::{Event, Message, UploadError};

use crate::{
    Counter, Counts, Disk, Hosts, Plan, Restart,
    host::Host,
    plan::{QUORUM, SEATS},
    relays::Relays,
};

/// The most that an honest authority may store for nine relays, whatever the liars send.
const MAX_STORED_BYTES: u64 = 1 << 20;

/// What a run must satisfy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Check {
    /// With every signature ever sent, and the liars' on everything, at most one document a period
    /// has a quorum.
    OneDocument,
    /// The same for commit certificates, over all views and epochs.
    OneDecision,
    /// No honest authority signs two answers to one question, stamps for a period that it has voted
    /// in, or acts in a committee that it released.
    NoContradiction,
    /// An honest authority signs only a decided document, and not after voting in a later period.
    SignsInTurn,
    /// An honest authority doesn't vote well before the true cut.
    VotesInTime,
    /// An honest authority doesn't begin a new history while a cache has the old one.
    CatchesUp,
    /// Whatever an honest vote or proposal names, every honest authority on that parent accepts.
    VotesAreAccepted,
    /// Honest authorities confirm and release one hand-over an epoch, and none that was replaced in time.
    OneHandover,
    /// An honest authority's revocation is in the next document that is owed, and nobody else
    /// revokes its keys.
    Revokes,
    /// Every proof of equivocation verifies, and accuses a liar.
    NoFalseAccusation,
    /// What an honest authority publishes is newer than what it had, and a new client accepts it.
    ClientAccepts,
    /// Liars can't add, drop, revive, re-flag or re-weight a relay, or set a parameter.
    HonestList,
    /// An honest origin's receipt verifies, and names no period after the next that it votes in.
    TrueReceipt,
    /// A receipt's upload is in every document from the period that it names.
    ReceiptHonoured,
    /// Six connected honest authorities all serve the document by the deadline.
    OnTime,
    /// If six connect only later in the round, the document still follows.
    Recovers,
    /// An origin among six connected honest authorities gives a receipt.
    UploadSucceeds,
    /// A /24 adds no more to deltas than is promised, and an honest operator's relays get in.
    Budgets,
    /// No panic, busy loop, unreadable message, unanswered upload or unbounded storage.
    Robust,
}

pub(crate) type Verdict<T = ()> = Result<T, (Check, String)>;

/// Fails the check, with the formatted detail, unless the condition holds.
macro_rules! ensure {
    ($condition:expr, $check:ident, $($detail:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            return Err(($crate::Check::$check, format!($($detail)+)));
        }
    };
}
use ensure;

/// The truth about a run so far.
pub(crate) struct Facts<'a> {
    pub plan: &'a Plan,
    pub now: Duration,
    pub hosts: Vec<Host>,
    pub relays: Relays,
    /// Knows every hand-over that was approved and not replaced, and no revocation.
    pub trust: Trust,
    /// By epoch, the host in each seat.
    pub committees: Vec<[usize; SEATS]>,
}

impl Facts<'_> {
    /// Takes this as the last hand-over, in place of any other for its epoch.
    pub fn expect(&mut self, handover: &Handover) {
        let epoch = handover.epoch.index();
        let chain = [
            &self.trust.handovers()[..epoch - 1],
            std::slice::from_ref(handover),
        ]
        .concat();
        self.trust = Trust::new(self.trust.network().clone())
            .extended(&chain)
            .expect("a quorum approved it");
        let mut committee = self.committees[epoch - 1];
        let is_successor = |host: &Host| host.signer.identity == handover.member.identity;
        committee[handover.seat.index()] = self
            .hosts
            .iter()
            .position(is_successor)
            .expect("it is one of the hosts");
        self.committees.truncate(epoch);
        self.committees.push(committee);
    }

    pub fn is_honest(&self, host: usize) -> bool {
        !self.plan.liars.contains(host)
    }

    /// Whose seat a host was given, unless it is a founder.
    fn predecessor(&self, host: usize) -> Option<usize> {
        let seats = self
            .committees
            .windows(2)
            .flat_map(|pair| pair[0].into_iter().zip(pair[1]));
        seats
            .filter(|(old, new)| *new == host && old != new)
            .map(|(old, _)| old)
            .next()
    }

    /// Whether these honest authorities and the liars make a quorum.
    fn is_quorum_with_liars(&self, honest: Hosts) -> bool {
        honest.count() + self.plan.liars.count() >= QUORUM
    }

    /// The candidates that, throughout a span, were among six honest ones, all well and connected.
    fn connected(&self, candidates: Hosts, during: &Range<Duration>) -> Hosts {
        let well =
            candidates.filter(|host| self.is_honest(host) && self.hosts[host].is_well(during));
        let reach: Vec<Hosts> = (0..self.hosts.len())
            .map(|a| well.filter(|b| a == b || self.plan.is_sound((a, b), during, |_| true)))
            .collect();
        let is_clique = |six: &Hosts| six.iter().all(|a| six.iter().all(|b| reach[a].contains(b)));
        well.subsets(QUORUM)
            .filter(is_clique)
            .flat_map(Hosts::iter)
            .collect()
    }
}

pub(crate) struct Checks {
    pub counts: Counts,
    pub messages: u64,
    pub documents: documents::Documents,
    pub receipts: receipts::Receipts,
    pub operators: operators::Operators,
    signatures: signatures::Signatures,
    deadline: deadline::Deadline,
    /// Those for whom a cache had a document when they last started.
    had_cache: Hosts,
}

impl Checks {
    pub fn new(network: &Arc<Network>) -> Self {
        Self {
            counts: Counts::default(),
            messages: 0,
            documents: documents::Documents::new(network),
            receipts: receipts::Receipts::default(),
            operators: operators::Operators::default(),
            signatures: signatures::Signatures::default(),
            deadline: deadline::Deadline::default(),
            had_cache: Hosts::default(),
        }
    }

    pub fn started(&mut self, facts: &Facts, host: usize, restart: Restart) {
        self.had_cache.set(
            host,
            facts.plan.has_caches && self.documents.newest().is_some(),
        );
        self.counts.add(Counter::Starts, 1);
        if restart.disk != Disk::Kept {
            self.counts.add(Counter::StartsWithLostDisk, 1);
            self.receipts.lost_disk(host);
        }
        self.receipts.started(host);
    }

    pub fn sent(&mut self, facts: &Facts, host: usize, message: &Message) -> Verdict {
        if let Message::Hold(certificate) = message {
            self.receipts.offered(facts, host, certificate);
        }
        if !facts.is_honest(host) {
            return Ok(());
        }
        let voted = self.signatures.voted(host);
        self.signatures.sent(facts, host, message)?;
        if let Message::Vote(vote) = message
            && facts.committees[vote.signed.claim.epoch.index()][vote.signed.seat().index()] == host
        {
            self.operators.voted(facts, &self.documents, host, vote)?;
        }
        if let Message::Propose(proposal) = message {
            operators::proposed(facts, &self.documents, host, proposal)?;
        }
        if let Message::Stamp { selection, stamp } = message {
            ensure!(
                stamp.from > voted,
                NoContradiction,
                "host {host} stamps for period {} after voting in {voted}",
                stamp.from
            );
            if self.receipts.stamped(facts, host, *selection, stamp.from) {
                self.receipts_are_honoured(facts)?;
            }
        }
        if let Message::Vote(vote) = message
            && self.signatures.voted(host) > voted
        {
            let starts_anew = vote.parent.is_none() && self.had_cache.contains(host);
            ensure!(
                !starts_anew,
                CatchesUp,
                "host {host} votes on no parent, though a cache had a document"
            );
        }
        match self.signatures.voted(host) {
            period if period > voted => self.receipts.voted(host, period),
            _ => Ok(()),
        }
    }

    pub fn replied(
        &mut self,
        facts: &Facts,
        host: usize,
        ticket: u64,
        result: Result<Receipt, UploadError>,
    ) -> Verdict {
        if let Some(refusal) =
            self.receipts
                .replied(facts, host, ticket, result, &mut self.counts)?
        {
            return self.deadline.refused(facts, &self.documents, &refusal);
        }
        self.receipts_are_honoured(facts)
    }

    fn receipts_are_honoured(&self, facts: &Facts) -> Verdict {
        self.documents
            .all()
            .try_for_each(|document| self.receipts.honoured(facts, document))
    }

    pub fn published(&mut self, facts: &Facts, host: usize, document: &Document) -> Verdict {
        self.signatures.published(facts, document)?;
        operators::published(facts, document)?;
        self.deadline.published(facts, host, document.period());
        if self
            .documents
            .published(facts, host, document, &mut self.counts)?
        {
            self.receipts.honoured(facts, document)?;
        }
        Ok(())
    }

    pub fn event(&mut self, facts: &Facts, host: usize, event: &Event) -> Verdict {
        match event {
            _ if !facts.is_honest(host) => {}
            Event::CaughtUp => self.receipts.caught_up(facts, host),
            Event::Handover { handover, from } => {
                self.deadline.pledged(facts, host, handover.epoch, *from)
            }
            Event::Evidence(evidence) => {
                self.operators
                    .showed(facts, &self.documents, host, evidence)?
            }
            Event::Decided { view, .. } => self.counts.raise(Counter::HighestView, view.0),
            Event::Equivocation(proof) => {
                let accused = proof
                    .verify(&facts.trust)
                    .map(|seat| facts.committees[proof.first.claim.epoch.index()][seat.index()]);
                ensure!(
                    accused
                        .as_ref()
                        .is_ok_and(|accused| !facts.is_honest(*accused)),
                    NoFalseAccusation,
                    "host {host} accuses {accused:?} with {:?}",
                    proof.first.claim
                );
                self.counts.add(Counter::ProofsOfEquivocation, 1);
            }
            _ => {}
        }
        Ok(())
    }

    pub fn at_deadline(&mut self, facts: &Facts, period: Period) -> Verdict {
        self.counts.add(Counter::Periods, 1);
        for (host, machine) in facts
            .hosts
            .iter()
            .enumerate()
            .filter(|(host, _)| facts.is_honest(*host))
        {
            let bytes = machine.storage.bytes();
            self.counts.raise(Counter::MostBytesStored, bytes);
            ensure!(
                bytes <= MAX_STORED_BYTES,
                Robust,
                "host {host} stores {bytes} bytes"
            );
        }
        self.deadline
            .on_time(facts, &self.documents, period, &mut self.counts)
    }

    pub fn at_end_of_round(&mut self, facts: &Facts, period: Period) -> Verdict {
        self.receipts.all_answered(facts)?;
        self.deadline
            .recovered(facts, &self.documents, period, &mut self.counts)
    }

    pub fn finish(&mut self, facts: &Facts) {
        self.counts.add(Counter::Runs, 1);
        self.counts.add(Counter::Messages, self.messages);
        self.counts.add(
            Counter::HandoversApproved,
            facts.committees.len() as u64 - 1,
        );
        self.counts
            .add(Counter::HandoversCompleted, self.documents.epoch() as u64);
        self.counts
            .add(Counter::ReceiptsExcused, self.receipts.excused());
    }
}
