//! Whose signatures count, as far as the documents seen so far tell.

use std::{
    borrow::Cow,
    collections::HashSet,
    sync::{Arc, Mutex, PoisonError},
};

use crate::{
    AnyDocument, Body, Committee, Digest, Document, DocumentId, Endorsement, Epoch, Format,
    Handover, HandoverError, Height, KeyCertificate, Member, Network, Period, PublicKey, Purpose,
    Revoked, Seat, Signature, Statement, Timestamp, Verified, Voidings, Word,
    keys::verify_all_by_zip_215, revocation::Revocations,
};

/// Signatures remembered as good. A key's certificate comes with all that it signs, and a whole
/// batch of relays gets one receipt.
const MAX_REMEMBERED_SIGNATURES: usize = 256;

/// A network, with the hand-overs, revocations and voidings learned since its founding.
///
/// [`verify`](Self::verify) each new document, then [`learn`](Self::learn) from it.
#[derive(Clone, Debug)]
pub struct Trust {
    network: Arc<Network>,
    handovers: Vec<Handover>,
    /// By epoch; one more than `handovers`.
    committees: Vec<Arc<Committee>>,
    revocations: Revocations,
    voidings: Arc<Voidings>,
    heeds_voidings: bool,
    newest: Period,
    digest: Option<Digest>,
    height: Height,
    /// Those of that period's document.
    signatures: Arc<[Endorsement]>,
    good_signatures: Arc<Mutex<HashSet<(PublicKey, Statement, Signature)>>>,
}

impl Trust {
    /// What the network file alone says.
    pub fn new(network: impl Into<Arc<Network>>) -> Self {
        let network = network.into();
        Self {
            committees: vec![Arc::new(network.founders().clone())],
            network,
            handovers: Vec::new(),
            revocations: Revocations::default(),
            voidings: Arc::default(),
            heeds_voidings: true,
            newest: Period(0),
            digest: None,
            height: Height::ZERO,
            signatures: Arc::default(),
            good_signatures: Arc::default(),
        }
    }

    /// The same for a server, to which only the network file says what is void.
    ///
    /// Its operator is given each new file. If a list could overrule that, a server that has missed the undoing of a
    /// voiding would refuse every true list until the periods were over.
    pub fn of_server(network: impl Into<Arc<Network>>) -> Self {
        Self {
            heeds_voidings: false,
            ..Self::new(network)
        }
    }

    /// Checks a document's network, times, hand-overs and signatures, but not its age.
    ///
    /// One bad signature line refuses the file, since it is then not what its source published.
    /// A good signature by a revoked key is merely not counted.
    pub fn verify<D: AnyDocument>(&self, document: D) -> Result<Verified<D>, VerifyError> {
        let period = document.unverified_body().period;
        self.against(period).check_document(&document)?;
        Ok(Verified(document))
    }

    fn check_document(&self, document: &impl AnyDocument) -> Result<(), VerifyError> {
        let body = document.unverified_body();
        let (period, schedule) = (body.period, self.network.schedule());
        if body.network != self.network.id() {
            return Err(VerifyError::OtherNetwork {
                got: body.network,
                expected: self.network.id(),
            });
        }
        if (body.valid_after, body.valid_until)
            != (schedule.valid_after(period), schedule.valid_until(period))
        {
            return Err(VerifyError::Times(period));
        }
        if self.network.is_void(period) {
            return Err(VerifyError::Void(period));
        }
        if self.voids(body) {
            return Err(VerifyError::Voided {
                period,
                by: self.newest,
            });
        }
        let (epoch, is_newer) = (body.epoch(), period > self.newest);
        if is_newer && epoch < self.committee().epoch() {
            return Err(VerifyError::RetiredEpoch {
                got: epoch,
                known: self.committee().epoch(),
            });
        }
        if let Some(first) = body
            .handovers
            .first()
            .filter(|first| first.epoch != Epoch(1))
        {
            return Err(HandoverError::Epoch {
                expected: Epoch(1),
                got: first.epoch,
            }
            .into());
        }
        let extended = self.extended_as_recorded(&body.handovers)?;
        let committee = &extended.committees[epoch.index()];
        if period < committee.from() {
            return Err(VerifyError::EarlyEpoch { epoch, period });
        }
        let signatures = document.signatures();
        if !signatures.is_sorted_by(|a, b| a.seat < b.seat) {
            return Err(VerifyError::Order);
        }
        let statement = self
            .network
            .statement(Purpose::Document, period, document.digest());
        self.check_signatures(
            committee,
            body.format,
            signatures.iter().map(|signature| (statement, signature)),
        )?;
        // A document that passes over our newest was signed by authorities who didn't know that
        // one's revocations. We must take it as they did, or we would part ways with them. Only of
        // our newest's child can we tell that it doesn't.
        let may_pass_over = (body.parent).map_or(body.height == Height::FIRST, |parent| {
            parent.period != self.newest
        });
        let known = match (is_newer, may_pass_over) {
            (false, _) => Revoked::Ignored,
            (true, true) => Revoked::ForGood,
            (true, false) => Revoked::ByNow,
        };
        let counts = |Endorsement {
                          seat, certificate, ..
                      }: &&Endorsement| {
            let identity = &committee.members()[seat.index()].identity;
            let revoked_here = body
                .keys
                .iter()
                .any(|key| key.seat == *seat && certificate.serial < key.revoked_below);
            !(revoked_here || self.is_revoked(identity, certificate, known))
        };
        let (got, quorum) = (signatures.iter().filter(counts).count(), committee.quorum());
        if got < quorum {
            return Err(VerifyError::TooFewSignatures {
                got,
                quorum,
                revoked: signatures.len() - got,
            });
        }
        Ok(())
    }

    /// Whether the network file declares this period void, or the newest document says that of a later one.
    ///
    /// A reader's file may be older than the voiding. A document that [has lapsed](Self::has_lapsed) has no say, as it
    /// could shut out all true ones.
    pub fn is_void(&self, period: Period) -> bool {
        let mut runs = self.voidings.0.keys();
        self.network.is_void(period)
            || self.heeds_voidings
                && period > self.newest
                && runs.any(|it| (it.first..=it.last).contains(&period))
                && !self.has_lapsed(&self.signatures, period)
    }

    /// Whether this document is void. Operators may undo a voiding, so one that was surely signed since then is not:
    /// the newest's child, or one that is higher than any of its period from before the voiding can be.
    pub fn voids<E>(&self, body: &Body<E>) -> bool {
        let is_later = || {
            let so_far = self.voidings.until(body.period);
            body.parent.is_some() && body.parent == self.newest()
                || body.height > self.height
                    && so_far.counted_height(body.period, body.height) == body.height
        };
        self.network.is_void(body.period) || self.is_void(body.period) && !is_later()
    }

    /// Checks that a document revokes only keys below one that the seat's identity key has certified.
    pub fn check_revocations<D: AnyDocument>(
        &self,
        document: &Verified<D>,
    ) -> Result<(), VerifyError> {
        let body = document.0.unverified_body();
        let extended = self.extended_as_recorded(&body.handovers)?;
        let committee = &extended.committees[body.handovers.len()];
        let invented = Revocations::of(body, committee, &self.revocations).remove_invented();
        invented.map_or(Ok(()), |seat| Err(VerifyError::InventedRevocation(seat)))
    }

    /// Whether so many of a document's signing keys have expired by this period that only liars may be left.
    /// Whoever has found the others could then have made it.
    pub fn has_lapsed(&self, signatures: &[Endorsement], period: Period) -> bool {
        let schedule = self.network.schedule();
        let is_live = |it: &&Endorsement| !it.certificate.has_expired_by(schedule, period);
        signatures.iter().filter(is_live).count() <= self.committee().liars()
    }

    /// Whether this document has lapsed by this period, but for its last newcomer's key. If that hand-over
    /// was withdrawn, the newcomer never had a seat, and could be a third liar.
    pub fn may_be_forged<D: AnyDocument>(&self, document: &Verified<D>, period: Period) -> bool {
        let handed = (document.0.unverified_body().handovers.last()).map(|it| it.seat);
        let mut signatures = document.0.signatures().to_vec();
        signatures.retain(|it| Some(it.seat) != handed);
        self.has_lapsed(&signatures, period)
    }

    /// Whether a reader must not learn from a document that comes now. It has expired, it records a hand-over
    /// that is new to us, and it [may be forged](Self::may_be_forged).
    ///
    /// A reader never drops a hand-over, so one that was withdrawn would make it refuse every true document.
    /// The next document that is in use records a true one again.
    pub fn doubts<D: AnyDocument>(&self, document: &Verified<D>, now: Timestamp) -> bool {
        let (body, schedule) = (document.0.unverified_body(), self.network.schedule());
        body.epoch() > self.committee().epoch()
            && now > schedule.usable_until(body.period)
            && self.may_be_forged(document, schedule.period_at(now))
    }

    /// What we hold against a document of this period.
    ///
    /// A reader with no recent document takes one of any age. If it [has lapsed](Self::has_lapsed), it must
    /// not shut out the true ones by revoking every key. Its hand-overs stand, since we didn't [doubt](Self::doubts) it.
    fn against(&self, period: Period) -> Cow<'_, Self> {
        let mut trust = Cow::Borrowed(self);
        if self.newest > Period(0) && self.has_lapsed(&self.signatures, period) {
            trust.to_mut().revocations.remove_invented();
        }
        trust
    }

    /// What the votes behind `document` are checked against.
    pub fn behind(
        network: Arc<Network>,
        document: &Document,
        parent: Option<&Document>,
    ) -> Result<Self, HandoverError> {
        let mut trust = Self::new(network);
        parent.into_iter().for_each(|parent| trust.learn(parent));
        trust.extended_as_recorded(&document.body().handovers)
    }

    /// Takes up the hand-overs, revocations and voidings of a document, if it is the newest so far.
    pub fn learn<D: AnyDocument>(&mut self, document: &Verified<D>) {
        let body = document.0.unverified_body();
        if body.period <= self.newest {
            return;
        }
        let Ok(extended) = self.extended_as_recorded(&body.handovers) else {
            return;
        };
        let committee = &extended.committees[body.handovers.len()];
        *self = Self {
            revocations: Revocations::of(body, committee, &self.revocations),
            voidings: Arc::new(body.voidings.clone()),
            newest: body.period,
            digest: Some(document.0.digest()),
            height: body.height,
            signatures: document.0.signatures().into(),
            ..extended
        };
    }

    /// This trust, less the hand-overs after an epoch.
    #[must_use]
    pub fn until(&self, epoch: Epoch) -> Self {
        let mut trust = self.clone();
        trust.handovers.truncate(epoch.index());
        trust.committees.truncate(trust.handovers.len() + 1);
        trust
    }

    /// As [`learn`](Self::learn), unless we [doubt](Self::doubts) the document now.
    pub fn learn_at<D: AnyDocument>(&mut self, document: &Verified<D>, now: Timestamp) {
        if !self.doubts(document, now) {
            self.learn(document);
        }
    }

    /// This trust, and the hand-overs of `chain` that it lacks. The chain may start at any known
    /// epoch, or the next.
    pub fn extended(&self, chain: &[Handover]) -> Result<Self, HandoverError> {
        self.extended_by(chain, Committee::after)
    }

    /// The same for hand-overs that documents record, some of which release 0.1 may have taken
    /// under its looser rule for signatures. A new hand-over must never be judged by this.
    pub fn extended_as_recorded(&self, chain: &[Handover]) -> Result<Self, HandoverError> {
        self.extended_by(chain, Committee::after_recorded)
    }

    fn extended_by(
        &self,
        chain: &[Handover],
        after: impl Fn(&Committee, &Handover, Digest) -> Result<Committee, HandoverError>,
    ) -> Result<Self, HandoverError> {
        let mut trust = self.clone();
        for (handover, epoch) in chain
            .iter()
            .zip(chain.first().map_or(1, |first| first.epoch.index())..)
        {
            match epoch
                .checked_sub(1)
                .and_then(|index| trust.handovers.get(index))
            {
                Some(known) if known.digest() == handover.digest() => {}
                Some(known) => return Err(HandoverError::Contradicts(known.epoch)),
                None if epoch > Handover::MAX_EPOCH => return Err(HandoverError::TooMany),
                None => {
                    let next = after(trust.committee(), handover, self.network.id())?;
                    trust.committees.push(Arc::new(next));
                    trust.handovers.push(handover.clone());
                }
            }
        }
        Ok(trust)
    }

    /// Checks signatures by members of `epoch`, none of whose keys may be `revoked`.
    pub fn check<'a>(
        &self,
        epoch: Epoch,
        revoked: Revoked,
        signed: impl IntoIterator<Item = (Statement, &'a Endorsement)> + Clone,
    ) -> Result<(), EndorsementError> {
        self.check_as(Format::V2, epoch, revoked, signed)
    }

    fn check_as<'a>(
        &self,
        format: Format,
        epoch: Epoch,
        revoked: Revoked,
        signed: impl IntoIterator<Item = (Statement, &'a Endorsement)> + Clone,
    ) -> Result<(), EndorsementError> {
        let committee = self
            .committee_at(epoch)
            .ok_or(EndorsementError::UnknownEpoch(epoch))?;
        for (
            _,
            Endorsement {
                seat, certificate, ..
            },
        ) in signed.clone()
        {
            let member = committee
                .member(*seat)
                .ok_or(EndorsementError::NoSuchSeat(*seat))?;
            if self.is_revoked(&member.identity, certificate, revoked) {
                return Err(EndorsementError::Revoked(member.name.clone()));
            }
        }
        self.check_signatures(committee, format, signed)
    }

    /// As [`check`](Self::check), and the signatures must be a quorum's, in order of seat.
    pub fn check_quorum<'a>(
        &self,
        epoch: Epoch,
        revoked: Revoked,
        signed: impl IntoIterator<Item = (Statement, &'a Endorsement)> + Clone,
    ) -> Result<(), EndorsementError> {
        self.check_quorum_as(Format::V2, epoch, revoked, signed)
    }

    /// As [`check_quorum`](Self::check_quorum), by the rule for signatures of this format's time.
    pub fn check_quorum_as<'a>(
        &self,
        format: Format,
        epoch: Epoch,
        revoked: Revoked,
        signed: impl IntoIterator<Item = (Statement, &'a Endorsement)> + Clone,
    ) -> Result<(), EndorsementError> {
        let seats: Vec<Seat> = signed
            .clone()
            .into_iter()
            .map(|(_, signature)| signature.seat)
            .collect();
        let quorum = self.committee().quorum();
        if seats.len() < quorum || !seats.is_sorted_by(|a, b| a < b) {
            return Err(EndorsementError::NoQuorum(quorum));
        }
        self.check_as(format, epoch, revoked, signed)
    }

    /// Whether the documents have revoked this key of this authority.
    pub fn is_revoked(&self, identity: &PublicKey, key: &KeyCertificate, when: Revoked) -> bool {
        self.revocations.has(identity, key, when)
    }

    /// The lowest serial of this authority's that the documents have not revoked.
    pub fn revoked_below(&self, identity: &PublicKey) -> u32 {
        self.revocations.below(identity)
    }

    fn check_signatures<'a>(
        &self,
        committee: &Committee,
        format: Format,
        signed: impl IntoIterator<Item = (Statement, &'a Endorsement)>,
    ) -> Result<(), EndorsementError> {
        let remembered = || {
            self.good_signatures
                .lock()
                .unwrap_or_else(PoisonError::into_inner)
        };
        let (mut items, mut owners) = (Vec::new(), Vec::new());
        for (
            statement,
            Endorsement {
                seat,
                certificate,
                signature,
            },
        ) in signed
        {
            let member = committee
                .member(*seat)
                .ok_or(EndorsementError::NoSuchSeat(*seat))?;
            if !certificate.covers(self.network.schedule(), statement.period) {
                return Err(EndorsementError::Expired {
                    name: member.name.clone(),
                    period: statement.period,
                });
            }
            let both = [
                (
                    member.identity,
                    certificate.statement(),
                    certificate.signature,
                ),
                (certificate.key, statement, *signature),
            ];
            items.extend(both.into_iter().filter(|it| !remembered().contains(it)));
            owners.resize(items.len(), member);
        }
        // A stored document keeps the rule that it was signed under, or a liar's odd signature on
        // the last one of format 1 would cut the chain.
        if format == Format::V1 && verify_all_by_zip_215(&items) {
            return Ok(());
        }
        let is_bad =
            |(key, statement, signature): &(PublicKey, _, _)| !key.verify(statement, signature);
        if let Some(bad) = items.iter().position(is_bad) {
            return Err(EndorsementError::Bad(owners[bad].name.clone()));
        }
        let mut remembered = remembered();
        if remembered.len() > MAX_REMEMBERED_SIGNATURES {
            remembered.clear();
        }
        remembered.extend(items);
        Ok(())
    }

    /// The network.
    pub fn network(&self) -> &Arc<Network> {
        &self.network
    }

    /// The period of the newest document that it has learned from, or zero.
    pub fn newest_period(&self) -> Period {
        self.newest
    }

    /// That document's name.
    pub fn newest(&self) -> Option<DocumentId> {
        let period = self.newest;
        self.digest.map(|digest| DocumentId { period, digest })
    }

    /// That document's height, or zero.
    pub fn newest_height(&self) -> Height {
        self.height
    }

    /// The newest committee known.
    pub fn committee(&self) -> &Arc<Committee> {
        self.committees
            .last()
            .expect("the founders are always there")
    }

    /// The committee of an epoch.
    pub fn committee_at(&self, epoch: Epoch) -> Option<&Arc<Committee>> {
        self.committees.get(epoch.index())
    }

    /// Whom an authority keeps links to, some of them repeated: the newest committee, that of `epoch`, and
    /// the two after that. `epoch` may be the one before the committee that signs, and the next to sign may
    /// not be the newest, if hand-overs are lined up.
    pub fn members_to_link(&self, epoch: Epoch) -> impl Iterator<Item = &Member> {
        let near = self.committees.iter().skip(epoch.index()).take(3);
        let committees = [self.committee()].into_iter().chain(near);
        committees.flat_map(|committee| committee.holders())
    }

    /// Every hand-over known, oldest first.
    pub fn handovers(&self) -> &[Handover] {
        &self.handovers
    }
}

/// Why a document is not the authorities'.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message names its fields")]
pub enum VerifyError {
    #[error("it belongs to network {got}, and the network file describes {expected}")]
    OtherNetwork { got: Digest, expected: Digest },
    #[error("its validity times are not those of period {0}")]
    Times(Period),
    #[error("the network file declares period {0} void")]
    Void(Period),
    #[error("the list of period {by} declares period {period} void")]
    Voided { period: Period, by: Period },
    #[error(
        "it is signed by the authorities of epoch {got}, who have handed over to epoch {known}"
    )]
    RetiredEpoch { got: Epoch, known: Epoch },
    #[error(
        "the authorities of epoch {epoch} can't sign for period {period}, which is before their hand-over"
    )]
    EarlyEpoch { epoch: Epoch, period: Period },
    #[error("a hand-over in it is not valid: {0}")]
    Handover(#[from] HandoverError),
    #[error("it revokes keys of seat {0} that no certificate of that seat is above")]
    InventedRevocation(Seat),
    #[error("its signatures repeat an authority or are not in order of seat")]
    Order,
    #[error(transparent)]
    Signature(#[from] EndorsementError),
    #[error("it has {got} signatures and needs {quorum}{}", if *revoked > 0 { format!(" ({revoked} more are by revoked keys)") } else { String::new() })]
    TooFewSignatures {
        got: usize,
        quorum: usize,
        revoked: usize,
    },
}

/// Why an authority's signature doesn't count.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message names its fields")]
pub enum EndorsementError {
    #[error("the authorities of epoch {0} are not known yet")]
    UnknownEpoch(Epoch),
    #[error("a signature names seat {0}, which doesn't exist")]
    NoSuchSeat(Seat),
    #[error("the signing key of {name} is not certified for period {period}")]
    Expired { name: Word, period: Period },
    #[error("the signing key of {0} is revoked")]
    Revoked(Word),
    #[error("the signature of {0} does not verify")]
    Bad(Word),
    #[error("it needs signatures of {0} different authorities, in order of seat")]
    NoQuorum(usize),
}
