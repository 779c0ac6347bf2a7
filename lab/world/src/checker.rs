//! The invariants that hold in every run, judged only from what authorities are given, send and store.
//!
//! An honest authority keeps some by itself, whatever its peers do. The others are *joint*: they are owed only while
//! no more seats lie than the network file allows. So a test that plays eight peers by hand gets only the first kind.

mod claims;
mod deletions;
mod documents;
mod parties;
mod uploads;

use std::{collections::BTreeMap, fmt::Display, sync::Arc};

use bytes::Bytes;
use lanternway_format::{Digest, Document, Epoch, Network, Period, PublicKey, Receipt, Timestamp};
use lanternway_protocol::{Event, Input, Message, UploadError};

use crate::{Breach, Machine, check::require};
use claims::Claims;
use deletions::Stamped;
pub use documents::{Documents, describe};
use parties::Parties;
pub use uploads::Uploads;

/// Follows a run, and notes each breach of an invariant.
pub struct Checker {
    /// Every document that got a quorum of signatures, even if only a liar has it.
    pub documents: Documents,
    /// The relays' commands, and their receipts.
    pub uploads: Uploads,
    network: Arc<Network>,
    parties: Parties,
    claims: Claims,
    /// By host.
    stamped: BTreeMap<usize, Stamped>,
    /// By the epoch that it starts, the hand-over that honest authorities confirm.
    confirmed: BTreeMap<Epoch, Digest>,
    breaches: Vec<Breach>,
}

impl Checker {
    /// One that has seen nothing, and takes everybody for honest.
    pub fn new(network: Arc<Network>) -> Self {
        Self {
            documents: Documents::default(),
            uploads: Uploads::default(),
            parties: Parties::new(network.file()),
            claims: Claims::default(),
            stamped: BTreeMap::new(),
            confirmed: BTreeMap::new(),
            breaches: Vec::new(),
            network,
        }
    }

    /// From now on this authority may do anything, and may have signed anything in secret.
    pub fn add_liar(&mut self, identity: PublicKey) {
        self.parties.add_liar(identity);
    }

    /// This host runs on an honest authority's stolen key, and may do anything. It makes no further liar.
    pub fn add_thief(&mut self, host: usize) {
        self.parties.add_thief(host);
    }

    /// The breaches since the last call, oldest first.
    pub fn take_breaches(&mut self) -> Vec<Breach> {
        std::mem::take(&mut self.breaches)
    }

    /// The latest period that an honest host's seat has sent a vote for.
    pub fn voted(&self, host: usize) -> Period {
        (self.parties.honest(host)).map_or(Period(0), |it| self.claims.voted(it))
    }

    /// Whether an honest authority has confirmed a hand-over that starts this epoch.
    pub fn has_confirmed(&self, epoch: Epoch) -> bool {
        self.confirmed.contains_key(&epoch)
    }

    /// Takes the network file that a host starts with. What was said in periods that it voids binds nobody.
    pub(crate) fn read_network(&mut self, network: &Arc<Network>, time: Timestamp) {
        let known = std::mem::replace(&mut self.network, network.clone());
        let news = (network.file().void.iter()).filter(|it| !known.file().void.contains(it));
        for void in news {
            let periods = void.first..=void.last;
            self.claims.void(&periods);
            self.documents.void(&periods);
            (self.uploads).void(void.first, network.schedule().round_at(time).next());
            self.confirmed.clear();
        }
    }

    /// Takes the start of a host's process.
    pub fn started(&mut self, host: usize, machine: &Machine) {
        self.parties.started(host, &machine.signer);
        self.stamped
            .insert(host, Stamped::in_store(&machine.stored));
        if let Some(document) = machine.newest() {
            self.know(document);
        }
    }

    /// Takes an input of a host.
    pub fn given(&mut self, host: usize, input: &Input) {
        match input {
            Input::NewKey(signer) => self.parties.add_key(signer),
            Input::Upload { ticket, bytes, .. } => self.uploads.posted((host, *ticket), bytes),
            _ => {}
        }
    }

    /// Takes a record that a host writes or deletes. Returns how many deletions of stamped uploads it has judged.
    pub fn stored(&mut self, host: usize, key: &str, value: Option<&Bytes>) -> usize {
        if self.parties.honest(host).is_none() {
            return 0;
        }
        require!(
            self.breaches,
            !value.is_some_and(|it| Stamped::is_unreadable(key, it)),
            StampsAreKept,
            "host {host} writes {key}, which can't be read"
        );
        let stamped = self.stamped.entry(host).or_default();
        let deleted = stamped.write(key, value);
        for upload in &deleted {
            stamped.judge_deletion(&self.documents, host, *upload, &mut self.breaches);
        }
        deleted.len()
    }

    /// Takes the news that no disk and no cache has a document after this period, so that none of those can stay.
    pub fn lost_documents_after(&mut self, period: Period) {
        self.documents.lose_after(period);
    }

    /// Takes the news that a host has sent what can't be decoded.
    pub fn sent_unreadable(&mut self, host: usize, error: &impl Display) {
        require!(
            self.breaches,
            self.parties.honest(host).is_none(),
            Robust,
            "host {host} sends what no peer can read: {error}"
        );
    }

    /// Takes a message that a host sends.
    pub fn sent(&mut self, host: usize, message: &Message) {
        let Some(sender) = self.parties.honest(host) else {
            return;
        };
        if let Message::Handover { handover, .. } = message {
            let (epoch, digest) = (handover.epoch, handover.digest());
            let first = *self.confirmed.entry(epoch).or_insert(digest);
            require!(
                self.breaches,
                first == digest || self.parties.has_too_many_liars(),
                OneHandover,
                "host {host} commits to {digest} for epoch {epoch}, and another to {first}"
            );
        }
        (self.claims).sent(&self.parties, sender, message, &mut self.breaches);
    }

    /// Takes a document that a host publishes, and the period of the one that it served before.
    pub fn published(&mut self, host: usize, served: Period, document: &Document) {
        let period = document.period();
        require!(
            self.breaches,
            period >= served || self.parties.honest(host).is_none(),
            ClientAccepts,
            "host {host} goes back from period {served} to {period}"
        );
        if self.documents.is_newly_served(document) {
            documents::judge_as_a_client(&self.network, host, document, &mut self.breaches);
        }
        self.know(document);
    }

    /// Takes a document that has a quorum of signatures, wherever it is.
    pub fn know(&mut self, document: &Document) {
        if self.network.is_void(document.period()) || self.documents.is_relic(document) {
            return;
        }
        let is_new = self.documents.add(document);
        if self.parties.has_too_many_liars() {
            return;
        }
        (self.claims).published(&self.parties, document, &mut self.breaches);
        if is_new {
            self.documents.judge_finality(document, &mut self.breaches);
            (self.breaches).extend(self.uploads.judge(&self.documents, document));
        }
    }

    /// Takes the answer to an upload, and the true time.
    pub(crate) fn replied(
        &mut self,
        host: usize,
        ticket: u64,
        result: &Result<Receipt, UploadError>,
        time: Timestamp,
    ) {
        let Some(upload) = self.uploads.answered((host, ticket)) else {
            require!(
                self.breaches,
                self.parties.honest(host).is_none(),
                Answers,
                "host {host} answers upload {ticket} twice"
            );
            return;
        };
        if let Ok(receipt) = result
            && !self.parties.has_too_many_liars()
        {
            let from = receipt.listed_from();
            (self.breaches).extend(
                self.uploads
                    .acknowledge(&self.documents, upload, from, time),
            );
        }
    }

    /// Takes an event of a host.
    pub fn event(&mut self, host: usize, event: &Event) {
        match event {
            Event::Signed { period, digest, .. } if self.parties.honest(host).is_some() => {
                (self.claims).signed(&self.parties, (*period, *digest), &mut self.breaches);
            }
            Event::Equivocation(proof) => {
                let accused = self
                    .parties
                    .sole_issuer(&proof.first.endorsement.certificate);
                require!(
                    self.breaches,
                    accused.is_none(),
                    NoFalseAccusation,
                    "host {host} accuses {accused:?} with {:?}",
                    proof.first.claim
                );
            }
            _ => {}
        }
    }
}
