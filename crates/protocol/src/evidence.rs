//! Checking and merging a set of votes: what an authority does before it prepares, and what an
//! auditor repeats.

pub(crate) mod keeping;

use std::collections::{BTreeMap, BTreeSet};

use lanternway_format::{
    Body, Committee, Digest, EndorsementError, Epoch, Handover, HandoverError, Height, Period,
    Revoked, Seat, SignedDescriptor, Trust, UnverifiedDocument,
    binary::{self, BinaryError},
};
use lanternway_merge::{Ballot, Merges, UnknownVersion, Vote, VoteError};
use serde::{Deserialize, Serialize};

use crate::{
    CertificateError, Certified, Topic,
    certified::{Basis, LaterFormats},
    message::{Certificate, Date, MessageKind, SignedVote},
};

/// The votes and uploads behind one document.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    /// The document's period.
    pub period: Period,
    /// In order of seat.
    pub votes: Vec<SignedVote>,
    /// A certificate for every upload that a vote names.
    pub certificates: Vec<Certificate>,
}

/// What checked evidence comes to.
#[derive(Debug)]
pub struct Recomputed {
    /// The unsigned result of the merge.
    pub document: UnverifiedDocument,
    /// Each voter's vote.
    pub votes: Vec<(Seat, Vote)>,
    /// The uploads that the votes name, by digest.
    pub uploads: BTreeMap<Digest, SignedDescriptor>,
}

impl Evidence {
    /// Within so many lists an archive means to have fetched it: two days, at hourly periods. Release 0.5.1 keeps
    /// it no longer. An authority now keeps it for as long as its list, and the rest of that time is slack.
    pub const DUE_LISTS: usize = 48;

    /// Reads what [`binary::seal`] made of it, in memory of a few times its length.
    ///
    /// An empty slot has one byte and takes 32 once it is decoded. So each certificate is read from no more bytes than
    /// one can have, and must have the shape of one before the next is read.
    pub fn decode(bytes: &[u8]) -> Result<Self, BinaryError> {
        let (version, rest) = bytes.split_at(bytes.len().min(1));
        binary::open::<()>(version)?;
        let ((_, voters), _): ((Period, usize), _) = binary::take(rest)?;
        if voters > Committee::MAX_MEMBERS {
            return Err(BinaryError::Content);
        }
        let ((period, votes, count), mut rest): ((_, _, usize), _) = binary::take(rest)?;
        let mut certificates = Vec::new();
        for _ in 0..count {
            let window = &rest[..rest.len().min(MessageKind::Certificate.max_bytes())];
            let (certificate, after): (Certificate, _) = binary::take(window)?;
            let Certificate { batch, acceptances } = &certificate;
            // One slot more may hold hand-overs.
            if acceptances.is_empty()
                || batch.descriptors.len() > batch.header.descriptors.len() + 1
            {
                return Err(BinaryError::Content);
            }
            rest = &rest[window.len() - after.len()..];
            certificates.push(certificate);
        }
        binary::decode::<()>(rest)?;
        Ok(Self {
            period,
            votes,
            certificates,
        })
    }

    /// Checks every signature, and returns the certificates. It works for any merge version, since
    /// it doesn't read the votes. `trust` must know the document's epoch.
    pub fn check_signatures(
        &self,
        trust: &Trust,
        parent: Option<&UnverifiedDocument>,
    ) -> Result<Vec<Certified>, EvidenceError> {
        self.check_votes(trust, parent)?;
        self.certified(trust, parent, LaterFormats::Refuse)
            .collect()
    }

    /// Checks every signature, and that each of the `named` uploads has a certificate that [a merge](Self::recompute)
    /// would take. It holds one certificate at a time, and takes uploads of any format, so that an archive can keep them.
    pub fn check_uploads(
        &self,
        trust: &Trust,
        parent: Option<&UnverifiedDocument>,
        mut named: BTreeSet<Digest>,
    ) -> Result<(), EvidenceError> {
        self.check_votes(trust, parent)?;
        for certified in self.certified(trust, parent, LaterFormats::Carry) {
            let certified = certified?;
            if self.is_young(&certified, parent) {
                let batch = &certified.certificate().batch;
                for (slot, upload) in batch.descriptors.iter().zip(&batch.header.descriptors) {
                    if !slot.is_empty() {
                        named.remove(upload);
                    }
                }
            }
        }
        (named.first()).map_or(Ok(()), |it| Err(EvidenceError::Missing(*it)))
    }

    /// Comes after the votes are checked.
    fn is_young(&self, certified: &Certified, parent: Option<&UnverifiedDocument>) -> bool {
        let body = parent.map(|parent| &**parent.unverified_body());
        let oldest = Date::oldest_on(body, self.votes[0].signed.claim.epoch);
        Basis::of(body).count(certified.date).outlasts(oldest)
    }

    fn certified(
        &self,
        trust: &Trust,
        parent: Option<&UnverifiedDocument>,
        later: LaterFormats,
    ) -> impl Iterator<Item = Result<Certified, EvidenceError>> {
        let basis = Basis::of(parent.map(|parent| &**parent.unverified_body()));
        let check = move |certificate| {
            let certified = Certified::read(certificate, trust.committee().quorum(), later)?;
            certified.verify_on(trust, &basis)?;
            Ok(certified)
        };
        self.certificates.iter().map(check)
    }

    /// Checks that a quorum has signed these votes, without reading them.
    pub fn check_votes(
        &self,
        trust: &Trust,
        parent: Option<&UnverifiedDocument>,
    ) -> Result<(), EvidenceError> {
        let epoch = self
            .votes
            .first()
            .map_or(Epoch::FOUNDING, |vote| vote.signed.claim.epoch);
        let signed = self.votes.iter().map(|vote| {
            (
                vote.signed.claim.statement(trust.network()),
                &vote.signed.endorsement,
            )
        });
        // A vote counts if its key was good in the parent. A revocation that came later, even in
        // the document that these votes made, doesn't undo it.
        let height = parent.map_or(Height::ZERO, |parent| parent.unverified_body().height);
        trust.check_quorum(epoch, Revoked::ByHeight(height), signed)?;
        for vote in &self.votes {
            check_envelope(vote, epoch, self.period)?;
        }
        Ok(())
    }

    /// What the `votes` line of a document merged from these votes has.
    pub fn votes_digest(&self) -> Digest {
        let subjects = self.votes.iter().map(|vote| vote.signed.claim.subject);
        Digest::of_value(&subjects.collect::<Vec<_>>())
    }

    /// Each voter's vote. It checks no signature.
    pub fn open_votes(
        &self,
        trust: &Trust,
        parent: Option<&UnverifiedDocument>,
    ) -> Result<Vec<(Seat, Vote)>, EvidenceError> {
        let open = |vote: &SignedVote| Ok((vote.signed.seat(), vote.open(trust, parent)?));
        self.votes.iter().map(open).collect()
    }

    /// The uploads that its certificates carry. It checks no signature, so it is for an authority's own evidence.
    pub fn unchecked_uploads(&self, trust: &Trust) -> impl Iterator<Item = SignedDescriptor> {
        let quorum = trust.committee().quorum();
        let opened =
            (self.certificates.iter()).flat_map(move |it| Certified::unchecked(it, quorum));
        opened.flat_map(|certified| certified.descriptors)
    }

    /// Checks every signature and repeats the merge.
    pub fn recompute(
        &self,
        trust: &Trust,
        parent: Option<&UnverifiedDocument>,
    ) -> Result<Recomputed, EvidenceError> {
        let certificates = self.check_signatures(trust, parent)?;
        let votes = self.open_votes(trust, parent)?;
        let opened: Vec<_> = self
            .votes
            .iter()
            .zip(&votes)
            .map(|(signed, (_, vote))| (signed, vote))
            .collect();
        let young = (certificates.iter()).filter(|it| self.is_young(it, parent));
        let proven: BTreeMap<_, _> = young
            .flat_map(|certified| &certified.descriptors)
            .map(|descriptor| (descriptor.digest(), descriptor))
            .collect();
        let mut uploads = BTreeMap::new();
        for digest in votes.iter().flat_map(|(_, vote)| &vote.uploads) {
            let descriptor = proven.get(digest).ok_or(EvidenceError::Missing(*digest))?;
            uploads
                .entry(*digest)
                .or_insert_with(|| (*descriptor).clone());
        }
        let named: Vec<_> = uploads.values().collect();
        let document = finish(merge_votes(
            &Merges::default(),
            trust,
            parent,
            &opened,
            &named,
        )?)?;
        Ok(Recomputed {
            document,
            votes,
            uploads,
        })
    }
}

/// Checks that a vote's claim is for this round and names this content.
pub(crate) fn check_envelope(
    vote: &SignedVote,
    epoch: Epoch,
    period: Period,
) -> Result<(), EvidenceError> {
    let (claim, parent) = (
        vote.signed.claim,
        vote.parent.map_or(Period(0), |parent| parent.period),
    );
    // The subject covers the seat, so one authority can't pass off another's vote as its own.
    let fits = (claim.topic, claim.epoch, claim.period) == (Topic::Vote { parent }, epoch, period)
        && parent < period
        && vote.content.len() <= Vote::MAX_BYTES
        && claim.subject
            == SignedVote::subject(vote.signed.seat(), period, vote.parent, &vote.content);
    fits.then_some(())
        .ok_or(EvidenceError::Envelope(vote.signed.seat()))
}

impl SignedVote {
    /// Decodes it on its parent, and checks all that it carries but the uploads that it names.
    pub fn open(
        &self,
        trust: &Trust,
        parent: Option<&UnverifiedDocument>,
    ) -> Result<Vote, EvidenceError> {
        let (seat, epoch) = (self.signed.seat(), self.signed.claim.epoch);
        if self.parent != parent.map(UnverifiedDocument::id) {
            return Err(EvidenceError::Parent(seat));
        }
        let parent = parent.map(|parent| parent.unverified_body());
        let vote = Vote::decode(&self.content, parent.map_or(&[], |parent| &parent.entries))?;
        let parent_epoch = parent.map_or(Epoch::FOUNDING, |parent| parent.epoch());
        // The first votes of a new committee carry the hand-over that seated it, which the document
        // then shows to clients. It must be the one that we confirmed, with a quorum's approvals.
        let known = trust
            .handovers()
            .get(parent_epoch.index())
            .map(Handover::digest);
        let follows = match (&vote.handover, trust.committee_at(parent_epoch)) {
            (None, _) => parent_epoch == epoch,
            (Some(handover), Some(before)) if known == Some(handover.digest()) => {
                Committee::after(before, handover, trust.network().id())?.epoch() == epoch
            }
            _ => false,
        };
        // The key that a vote lists must be the voter's, but needn't be the one that signed it. A liar
        // can sign one vote with two keys, and peers that got different copies must judge them alike.
        let voter = trust
            .committee_at(epoch)
            .and_then(|committee| committee.member(seat));
        let is_own_key = vote.certificate == self.signed.endorsement.certificate
            || voter.is_some_and(|voter| vote.certificate.is_from(&voter.identity));
        let allowed = vote.settings.clone().allowed_on(parent.map(|it| &**it));
        if !follows || !is_own_key || vote.settings != allowed {
            return Err(EvidenceError::Envelope(seat));
        }
        check_carried(&vote, self, trust)?;
        if let Some(order) = &vote.settings.merge.order {
            let committee = trust
                .committee_at(epoch)
                .filter(|_| order.covers(self.signed.claim.period));
            order.check(
                committee.ok_or(EvidenceError::LapsedOrder(seat))?,
                trust.network().id(),
            )?;
        }
        Ok(vote)
    }
}

/// Checks the revocations and the next hand-over in a vote. The merge takes them on trust.
fn check_carried(vote: &Vote, signed: &SignedVote, trust: &Trust) -> Result<(), EvidenceError> {
    let (voter, claim) = (signed.signed.seat(), signed.signed.claim);
    let committee =
        (trust.committee_at(claim.epoch)).ok_or(EndorsementError::UnknownEpoch(claim.epoch))?;
    // Any vote may carry any seat's revocation, so only the identity key's signature keeps a liar
    // from revoking an honest authority's keys.
    for (seat, certificate) in &vote.revocations {
        if !(committee.member(*seat)).is_some_and(|member| certificate.is_from(&member.identity)) {
            return Err(EvidenceError::ForgedRevocation(voter));
        }
    }
    if let Some(next) = &vote.next_handover {
        // Naming a hand-over early would end the time in which operators can replace it.
        if !next.may_be_named_in(claim.period) {
            return Err(EvidenceError::EarlyHandover(voter));
        }
        committee.after(next, trust.network().id())?;
    }
    Ok(())
}

/// Merges opened votes of one round on their parent, with every upload that any of them names. That
/// is what lets a single honest holder among the six keep promise 3.
pub(crate) fn merge_votes(
    merges: &Merges,
    trust: &Trust,
    parent: Option<&UnverifiedDocument>,
    votes: &[(&SignedVote, &Vote)],
    uploads: &[&SignedDescriptor],
) -> Result<Body, EvidenceError> {
    let claim = votes
        .first()
        .ok_or(EndorsementError::NoQuorum(trust.committee().quorum()))?
        .0
        .signed
        .claim;
    let ballots: Vec<_> = votes
        .iter()
        .map(|(vote, opened)| Ballot {
            seat: vote.signed.seat(),
            digest: vote.signed.claim.subject,
            vote: opened,
        })
        .collect();
    Ok(merges.merge(trust.network(), claim.period, parent, &ballots, uploads)?)
}

/// Hashes what a merge made, if every reader can take it.
pub(crate) fn finish(body: Body) -> Result<UnverifiedDocument, EvidenceError> {
    let document = UnverifiedDocument::new(body, Vec::new());
    // This release's merge can't fail here, but another version's might. A signed list that nobody
    // can read is the parent of every later one, whereas without it operators can order a way back.
    document.check_limits()?;
    Ok(document)
}

/// Why votes can't be merged.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message names its fields")]
pub enum EvidenceError {
    #[error("the vote of seat {0} is not for this round, or its content is not what was signed")]
    Envelope(Seat),
    #[error("the vote of seat {0} is on another parent")]
    Parent(Seat),
    #[error("a vote names upload {0}, and no certificate proves it on that parent")]
    Missing(Digest),
    #[error("the votes' signatures are not good: {0}")]
    Signature(#[from] EndorsementError),
    #[error("a vote's merge order is not valid: {0}")]
    MergeOrder(#[from] lanternway_format::ApprovalError),
    #[error(transparent)]
    LossyOrder(#[from] lanternway_format::OrderError),
    #[error("the vote of seat {0} carries a merge order for other periods")]
    LapsedOrder(Seat),
    #[error(transparent)]
    MergeVersion(#[from] UnknownVersion),
    #[error("the votes merge into a document that can't be published: {0}")]
    Unreadable(#[from] lanternway_format::limits::PastLimit),
    #[error(transparent)]
    Vote(#[from] VoteError),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error("the vote of seat {0} carries a revocation that its identity key didn't sign")]
    ForgedRevocation(Seat),
    #[error("the vote of seat {0} names a hand-over whose start is too far off")]
    EarlyHandover(Seat),
    #[error("a vote's hand-over is not valid: {0}")]
    Handover(#[from] HandoverError),
}
