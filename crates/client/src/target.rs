//! A hop as a router needs it: where to extend a circuit to, and the check of the key that answers there.

use std::net::SocketAddr;

use lanternway_format::parts::{EntryKeys, KeyProof, KeyProofError};
use lanternway_format::{AgeError, Fingerprint, Hash256, LeanEntry, Period};
use serde::{Deserialize, Serialize};

use crate::path_guards::is_alias;
use crate::{Client, Directory, Hop, Path};

/// One hop of a path. [`Client::keys_of`] gives its key.
///
/// Tell the relay before it only an address, and the relay itself only the period. Then no hop can tell a client
/// that holds the map from one that holds every key. It serializes for a router in another language, and must
/// not leave the machine, since it shows which relay is a guard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Target {
    addresses: Vec<SocketAddr>,
    period: Period,
    expected: Expected,
    /// The ids or aliases of the guards that it stands for. Only a first hop has any: a client that refused a
    /// later hop for its id would show that relay where its guard had been.
    guards: Vec<Fingerprint>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Expected {
    Listed(EntryKeys),
    Proved {
        root: [u8; 32],
        position: usize,
        entries: usize,
    },
    Nothing,
}

impl Target {
    /// Where it listens, IPv4 first.
    pub fn addresses(&self) -> &[SocketAddr] {
        &self.addresses
    }

    /// The period of the list that it was chosen from, and whose proof it must give.
    pub fn period(&self) -> Period {
        self.period
    }

    /// Whether to ask it for a proof. That is the same for every hop and every client in a period.
    pub fn needs_proof(&self) -> bool {
        !matches!(self.expected, Expected::Listed(_))
    }
}

/// Why a hop has no key. Treat it as a failed connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum ProofError {
    /// The list that it was chosen from may no longer be used.
    #[error(transparent)]
    Age(#[from] AgeError),
    /// The proof is empty.
    #[error("the relay gave no key proof for period {0}")]
    Missing(Period),
    /// The proof is false.
    #[error(transparent)]
    False(#[from] KeyProofError),
    /// The proof is good, and shows another relay than the guard that had this address.
    #[error("relay {0} has taken this guard's address")]
    OtherGuard(Fingerprint),
    /// The relay is from another list, or this list's `parts` line is false.
    #[error("the list of period {0} commits to no key of this relay")]
    Unlisted(Period),
}

impl Directory {
    /// The hops of a path from this list, the guard first.
    pub fn targets(&self, path: Path<'_>) -> [Target; 3] {
        let later = |relay| self.target(Hop::Middle, relay);
        [
            self.target(Hop::Guard, path.guard),
            later(path.middle),
            later(path.exit),
        ]
    }

    /// The same for one relay, such as [`choose`](Self::choose) gives.
    pub fn target(&self, hop: Hop, relay: &LeanEntry) -> Target {
        let listed = self.listed(relay);
        let expect = |relay: &LeanEntry| match self.map() {
            Some(map) => Some(Expected::Proved {
                root: self.derived.keys_root(&self.document)?.0,
                position: map.position(relay.id)?,
                entries: map.entries().len(),
            }),
            None => {
                (!self.proves_keys()).then(|| Expected::Listed(self.document.body().keys_of(relay)))
            }
        };
        let first_hop = listed.filter(|_| hop == Hop::Guard);
        Target {
            addresses: listed.unwrap_or(relay).addresses().collect(),
            period: self.period(),
            expected: listed.and_then(expect).unwrap_or(Expected::Nothing),
            guards: first_hop.map_or(Vec::new(), |it| self.guards.names_of(self, it)),
        }
    }
}

impl Client {
    /// The id and the key that a hop must authenticate with, given the proof that it sent.
    ///
    /// If the hop [needs no proof](Target::needs_proof), they are the list's, and `proof` is ignored. Otherwise use
    /// them for one handshake only. A guard's first proof pins its id, and waits up to four seconds until that is
    /// stored. If it isn't by then, [`unsaved`](Self::unsaved) says so.
    pub fn keys_of(&self, target: &Target, proof: &[u8]) -> Result<EntryKeys, ProofError> {
        (self.0.settings.clock).check_usable(self.schedule(), target.period)?;
        match target.expected {
            Expected::Listed(ref keys) => Ok(keys.clone()),
            Expected::Nothing => Err(ProofError::Unlisted(target.period)),
            Expected::Proved { .. } if proof.is_empty() => Err(ProofError::Missing(target.period)),
            Expected::Proved {
                root,
                position,
                entries,
            } => {
                let proof = KeyProof::from_bytes(proof)?;
                let keys = proof.verify(Hash256(root), position, entries)?;
                self.check_guard(&target.guards, keys.id)?;
                Ok(keys.clone())
            }
        }
    }

    fn check_guard(&self, names: &[Fingerprint], id: Fingerprint) -> Result<(), ProofError> {
        let mut pins = self.0.settings.pins.lock();
        if names.is_empty()
            || names
                .iter()
                .any(|name| *pins.get(name).unwrap_or(name) == id)
        {
            return Ok(());
        }
        let unpinned = (names.iter()).find(|name| is_alias(**name) && !pins.contains_key(name));
        let name = *unpinned.ok_or(ProofError::OtherGuard(id))?;
        pins.insert(name, id);
        drop(pins);
        self.save_blocking();
        // The save may have found that another client had pinned this guard.
        match self.0.settings.pins.id_of(name) == Some(id) {
            true => Ok(()),
            false => Err(ProofError::OtherGuard(id)),
        }
    }
}
