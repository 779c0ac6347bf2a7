//! What the liars know between them: their keys, and all that they have heard lately.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use lanternway_format::{
    Digest, DocumentId, Epoch, Height, Network, Period, PublicKey, RankedHandover, Schedule, Seat,
    SecretKey, SignedDescriptor, Signer, Trust, UnverifiedDocument,
};
use lanternway_protocol::{
    Action, Certified, Message, Now, Signed, Timing, View, leader,
    message::{Certificate, Date, Dated, Item, SignedVote, ViewChange},
};
use rand::SeedableRng as _;
use rand_chacha::ChaCha8Rng;
use serde::Serialize;

use crate::{Lie, withheld::Withheld};

/// Rounds are remembered for this many periods.
const ROUND_MEMORY: u64 = 3;
/// Certificates are remembered for this many periods: long enough to outlive a dropped relay.
const CERTIFICATE_MEMORY: u64 = 40;
/// So many descriptors are kept, which is more than a run without a flood signs.
const DESCRIPTOR_MEMORY: usize = 512;
/// Views past this one are an accomplice's flood, and not worth remembering.
const MAX_VIEW: View = View(64);

/// A message on its way out.
pub(crate) struct Letter {
    pub to: PublicKey,
    pub message: Message,
    pub delay: Duration,
    /// Sent in place of the message's encoding.
    pub garbled: Option<Bytes>,
}

impl Letter {
    pub fn new(to: PublicKey, message: Message) -> Self {
        Self {
            to,
            message,
            delay: Duration::ZERO,
            garbled: None,
        }
    }
}

/// What was said in one period, by anyone.
#[derive(Default)]
pub(crate) struct Round {
    pub votes: BTreeMap<Digest, SignedVote>,
    pub claims: Vec<Signed>,
    pub view_changes: Vec<ViewChange>,
    /// By the lie told, the vote that was rewritten and the variant.
    pub forged_votes: BTreeMap<(Lie, Digest, u8), SignedVote>,
    /// Answers to fetches that the honest node inside knows nothing of.
    pub forgeries: BTreeMap<Item, Message>,
}

pub(crate) struct Cabal {
    pub signer: Signer,
    pub accomplices: Vec<Signer>,
    /// Every liar's identity key.
    pub identities: Vec<SecretKey>,
    /// This liar's replaced signing keys, newest first.
    pub old_keys: Vec<Signer>,
    /// Those that it has made, and the node inside has yet to get.
    pub new_keys: Vec<Signer>,
    /// By their batches' digests.
    pub withheld: BTreeMap<Digest, Withheld>,
    pub trust: Trust,
    pub now: Now,
    /// The round that is open, or about to open.
    pub period: Period,
    /// For choices that accomplices need not share.
    pub rng: ChaCha8Rng,
    pub rounds: BTreeMap<Period, Round>,
    pub certificates: BTreeMap<Digest, Certificate>,
    /// What relays have signed, oldest first.
    pub descriptors: Vec<SignedDescriptor>,
    documents: BTreeMap<DocumentId, UnverifiedDocument>,
    /// Each that a quorum approved, replaced or not.
    pub handovers: Vec<RankedHandover>,
    /// The latest in which anyone has voted.
    epoch: Epoch,
    seed: u64,
    started: bool,
}

impl Cabal {
    pub fn new(
        network: Arc<Network>,
        signer: Signer,
        accomplices: Vec<Signer>,
        identities: Vec<SecretKey>,
        seed: u64,
    ) -> Self {
        Self {
            rng: ChaCha8Rng::from_seed(Digest::of_value(&(seed, signer.identity)).0),
            signer,
            accomplices,
            identities,
            old_keys: Vec::new(),
            new_keys: Vec::new(),
            withheld: BTreeMap::new(),
            trust: Trust::new(network),
            now: Now::default(),
            period: Period(0),
            rounds: BTreeMap::new(),
            certificates: BTreeMap::new(),
            descriptors: Vec::new(),
            documents: BTreeMap::new(),
            handovers: Vec::new(),
            epoch: Epoch(0),
            seed,
            started: false,
        }
    }

    /// Takes the time, and says whether another period's lies are due.
    pub fn advance(&mut self, now: Now) -> bool {
        self.now = now;
        let period = self
            .schedule()
            .round_at(now.wall + 2 * self.schedule().skew());
        if self.started && period == self.period {
            return false;
        }
        (self.started, self.period) = (true, period);
        let recent = |then: Period, memory: u64| then.0.saturating_add(memory) >= period.0;
        self.rounds.retain(|then, _| recent(*then, ROUND_MEMORY));
        self.certificates
            .retain(|_, held| recent(held.batch.header.period, CERTIFICATE_MEMORY));
        self.withheld
            .retain(|_, withheld| recent(withheld.due, ROUND_MEMORY));
        true
    }

    /// Takes what the honest node inside has found out.
    pub fn learn(&mut self, action: &Action) {
        match action {
            Action::Peers { trust, epoch } => {
                self.trust = trust.clone();
                self.epoch = self.epoch.max(*epoch).min(trust.committee().epoch());
                self.replace_revoked_keys();
            }
            Action::Publish(document) => self.remember_document(document),
            _ => {}
        }
    }

    pub fn remember_document(&mut self, document: &UnverifiedDocument) {
        self.documents.insert(document.id(), document.clone());
        if self.documents.len() as u64 > ROUND_MEMORY {
            self.documents.pop_first();
        }
    }

    /// Remembers a message, whoever sent it.
    pub fn note(&mut self, message: &Message) {
        match message {
            Message::Hold(certificate) | Message::Certificate(certificate) => {
                self.note_certificate(certificate)
            }
            Message::Admit(batch) => batch.descriptors.iter().for_each(|it| self.note_upload(it)),
            Message::Approved(ranked) => {
                let before = self.trust.committee_at(ranked.handover.epoch.previous());
                if !self
                    .handovers
                    .iter()
                    .any(|known| known.handover.digest() == ranked.handover.digest())
                    && before
                        .is_some_and(|before| ranked.check(before, self.network().id()).is_ok())
                {
                    self.handovers.push(ranked.clone());
                }
            }
            Message::Handover { handover, .. } => {
                if let Ok(trust) = self.trust.extended(std::slice::from_ref(handover)) {
                    self.trust = trust;
                }
            }
            _ => self.note_round(message),
        }
    }

    /// Keeps an upload, if there is room.
    pub fn note_upload(&mut self, bytes: &Bytes) {
        if self.descriptors.len() < DESCRIPTOR_MEMORY
            && self.descriptors.iter().all(|it| it.bytes() != bytes)
        {
            (self.descriptors).extend(SignedDescriptor::parse(bytes.clone()));
        }
    }

    fn note_certificate(&mut self, certificate: &Certificate) {
        if !self.certificates.values().any(|held| held == certificate)
            && let Ok(certified) = Certified::check(certificate, &self.trust)
        {
            // A fetched one may carry only some of its batch's descriptors.
            (self.certificates).insert(
                Digest::of_value(certified.certificate()),
                certificate.clone(),
            );
        }
    }

    fn note_round(&mut self, message: &Message) {
        let Some(claim) = message.round_claim().filter(|claim| {
            claim.period.0.abs_diff(self.period.0) <= 1 && claim.view() <= MAX_VIEW
        }) else {
            return;
        };
        if matches!(message, Message::Vote(_)) && self.trust.committee_at(claim.epoch).is_some() {
            self.epoch = self.epoch.max(claim.epoch);
        }
        let round = self.rounds.entry(claim.period).or_default();
        match message {
            Message::Vote(vote) => drop(round.votes.insert(claim.subject, vote.clone())),
            Message::Claim(signed) if !round.claims.contains(signed) => round.claims.push(*signed),
            Message::ViewChange(change) if !round.view_changes.contains(change) => {
                round.view_changes.push(change.clone());
            }
            _ => {}
        }
    }

    /// The forgeries among the things that a peer asks for.
    pub fn forgeries(&self, items: &[Item]) -> Vec<Message> {
        let forged = |item: &Item| {
            let item = &match item {
                Item::Descriptor(wanted) => any_certificate(wanted.descriptor),
                other => *other,
            };
            self.rounds
                .values()
                .find_map(|round| round.forgeries.get(item))
        };
        items.iter().filter_map(forged).cloned().collect()
    }

    pub fn round(&mut self, period: Period) -> &mut Round {
        self.rounds.entry(period).or_default()
    }

    /// The document that a vote builds on: `Some(None)` for a vote on none.
    pub fn parent(&self, id: Option<DocumentId>) -> Option<Option<UnverifiedDocument>> {
        id.map_or(Some(None), |id| self.documents.get(&id).cloned().map(Some))
    }

    pub fn newest(&self) -> Option<&UnverifiedDocument> {
        self.documents.values().next_back()
    }

    pub fn height(&self) -> Height {
        self.newest()
            .map_or(Height::ZERO, |document| document.unverified_body().height)
    }

    /// Random numbers that every accomplice draws alike for this topic, and anew each period.
    pub fn agreed(&self, topic: impl Serialize) -> ChaCha8Rng {
        ChaCha8Rng::from_seed(Digest::of_value(&(self.seed, self.period, topic)).0)
    }

    pub fn is_accomplice(&self, identity: &PublicKey) -> bool {
        self.accomplices
            .iter()
            .any(|signer| signer.identity == *identity)
    }

    /// The honest members of the newest committee.
    pub fn victims(&self) -> Vec<PublicKey> {
        let identities = self
            .trust
            .committee()
            .members()
            .iter()
            .map(|member| member.identity);
        identities
            .filter(|identity| *identity != self.signer.identity && !self.is_accomplice(identity))
            .collect()
    }

    /// A copy of each message for each of [`Self::victims`].
    pub fn to_victims(&self, messages: impl IntoIterator<Item = Message>) -> Vec<Letter> {
        let victims = self.victims();
        let copies = |message: Message| {
            victims
                .iter()
                .map(move |to| Letter::new(*to, message.clone()))
        };
        messages.into_iter().flat_map(copies).collect()
    }

    /// The seats and keys of the liars in an epoch, this one's first.
    pub fn seated(&self, epoch: Epoch) -> Vec<(Seat, &Signer)> {
        let committee = self.trust.committee_at(epoch);
        let signers = std::iter::once(&self.signer).chain(&self.accomplices);
        signers
            .filter_map(|signer| Some((committee?.seat_of(&signer.identity)?, signer)))
            .collect()
    }

    pub fn seat(&self, epoch: Epoch) -> Option<Seat> {
        self.trust
            .committee_at(epoch)?
            .seat_of(&self.signer.identity)
    }

    /// Whether this liar leads this view of the open round.
    pub fn leads(&self, view: View) -> bool {
        (self.trust.committee_at(self.epoch()))
            .is_some_and(|it| self.seat(self.epoch()) == Some(leader(it, self.period, view)))
    }

    pub fn is_own(&self, signed: &Signed) -> bool {
        self.seat(signed.claim.epoch) == Some(signed.seat())
    }

    pub fn is_by_liar(&self, signed: &Signed) -> bool {
        self.seated(signed.claim.epoch)
            .iter()
            .any(|(seat, _)| *seat == signed.seat())
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub fn quorum(&self) -> usize {
        self.trust.committee().quorum()
    }

    pub fn network(&self) -> &Network {
        self.trust.network()
    }

    pub fn schedule(&self) -> &Schedule {
        self.network().schedule()
    }

    pub fn timing(&self) -> Timing {
        Timing::new(self.schedule())
    }
}

/// Asks for a descriptor in a certificate of any age. Forged answers are kept under this.
pub(crate) fn any_certificate(descriptor: Digest) -> Item {
    let date = Date::default();
    Item::Descriptor(Dated { descriptor, date })
}
