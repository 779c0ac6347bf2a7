//! Who is honest, and whose each key is.

use std::collections::{BTreeMap, BTreeSet};

use lanternway_format::{KeyCertificate, NetworkFile, PublicKey, Signer};

/// An honest authority, by the number of its first host. All hosts of one identity answer for each other.
pub(super) type Party = usize;

pub(super) struct Parties {
    /// These are the file's own figures, so that a mistake in the product's counting shows.
    quorum: usize,
    most_liars: usize,
    /// By host.
    identities: BTreeMap<usize, PublicKey>,
    /// By identity.
    parties: BTreeMap<PublicKey, Party>,
    /// By signing key, the identity.
    owners: BTreeMap<PublicKey, PublicKey>,
    liars: BTreeSet<PublicKey>,
    thieves: BTreeSet<usize>,
}

impl Parties {
    pub fn new(file: &NetworkFile) -> Self {
        Self {
            quorum: file.quorum,
            most_liars: file.liars,
            identities: BTreeMap::new(),
            parties: BTreeMap::new(),
            owners: BTreeMap::new(),
            liars: BTreeSet::new(),
            thieves: BTreeSet::new(),
        }
    }

    pub fn add_liar(&mut self, identity: PublicKey) {
        self.liars.insert(identity);
    }

    pub fn add_thief(&mut self, host: usize) {
        self.thieves.insert(host);
    }

    pub fn started(&mut self, host: usize, signer: &Signer) {
        self.identities.insert(host, signer.identity);
        self.parties.entry(signer.identity).or_insert(host);
        self.add_key(signer);
    }

    pub fn add_key(&mut self, signer: &Signer) {
        self.owners.insert(signer.certificate.key, signer.identity);
    }

    /// The authority that a host runs for, unless the host may lie.
    pub fn honest(&self, host: usize) -> Option<Party> {
        let identity = (self.identities.get(&host)).filter(|_| !self.thieves.contains(&host))?;
        self.party(identity)
    }

    /// The honest authority that alone can have signed with this key.
    pub fn sole_holder(&self, certificate: &KeyCertificate) -> Option<Party> {
        let identity = self.owners.get(&certificate.key)?;
        self.party(identity)
            .filter(|it| self.robbed().all(|other| other != *it))
    }

    /// The same for a key that no host need have held, which takes a check of the certificate.
    pub fn sole_issuer(&self, certificate: &KeyCertificate) -> Option<Party> {
        let mut honest = self.parties.keys().filter(|it| self.party(it).is_some());
        let identity = honest.find(|it| certificate.is_from(it))?;
        self.party(identity)
            .filter(|it| self.robbed().all(|other| other != *it))
    }

    /// Those on whose keys a thief has started.
    pub fn robbed(&self) -> impl Iterator<Item = Party> {
        (self.thieves.iter()).filter_map(|thief| self.party(self.identities.get(thief)?))
    }

    pub fn has_too_many_liars(&self) -> bool {
        self.liars.len() > self.most_liars
    }

    /// Whether these and the liars make a quorum.
    pub fn is_quorum_with_liars(&self, parties: &BTreeSet<Party>) -> bool {
        // One may have turned liar since it signed.
        let honest = parties.iter().filter(|it| self.honest(**it).is_some());
        honest.count() + self.liars.len() >= self.quorum
    }

    fn party(&self, identity: &PublicKey) -> Option<Party> {
        (self.parties.get(identity).copied()).filter(|_| !self.liars.contains(identity))
    }
}
