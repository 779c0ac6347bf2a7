//! The tree of entries' keys, and the proof by which a relay shows a map client its own.

use crate::{
    Fingerprint, Hash256, LeanEntry, MAX_ENTRIES, PublicKey,
    extras::listed_key,
    limits::MAX_LINE_BYTES,
    merkle::{self, Tree},
};

/// What a relay proves of itself: all of its entry that the map lacks.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct EntryKeys {
    /// As listed.
    pub id: Fingerprint,
    /// As listed.
    pub onion_key: PublicKey,
    /// The lines that follow its own, each after a line feed. A later release can list further keys there, and
    /// the map won't grow by them.
    pub lines: Box<str>,
}

impl EntryKeys {
    pub(super) fn of(entry: &LeanEntry) -> Self {
        let (_, lines) = entry.extension.words_and_lines();
        Self {
            id: entry.id,
            onion_key: entry.onion_key,
            lines: lines.into(),
        }
    }

    pub(super) fn leaf(&self) -> [&[u8]; 3] {
        [&self.id.0, &self.onion_key.0, self.lines.as_bytes()]
    }

    /// As listed.
    pub fn second_key(&self) -> Option<PublicKey> {
        listed_key(&self.lines)
    }
}

/// An RFC 6962 tree with a leaf for each entry, in map order.
#[derive(Clone, Debug)]
pub struct KeyTree {
    keys: Vec<EntryKeys>,
    tree: Tree,
}

impl KeyTree {
    pub(super) fn new(keys: Vec<EntryKeys>) -> Self {
        let tree = Tree::new(keys.iter().map(|it| merkle::leaf(it.leaf())).collect());
        Self { keys, tree }
    }

    /// What a map client checks proofs against.
    pub fn root(&self) -> Hash256 {
        self.tree.root()
    }

    /// The entries' keys, by position.
    pub fn keys(&self) -> &[EntryKeys] {
        &self.keys
    }

    /// The proof of the entry with this id, if it is listed.
    pub fn prove(&self, id: Fingerprint) -> Option<KeyProof> {
        let position = self.keys.iter().position(|keys| keys.id == id)?;
        Some(KeyProof {
            keys: self.keys[position].clone(),
            path: self.tree.path(position),
        })
    }
}

/// An entry's keys, and their path to the root. Only [`verify`](Self::verify) gives the keys out.
///
/// It names no position. The client knows which entry it chose, and must not let the relay say.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyProof {
    keys: EntryKeys,
    path: Vec<Hash256>,
}

impl KeyProof {
    const MAX_PATH: usize = MAX_ENTRIES.next_power_of_two().ilog2() as usize;

    /// The keys, if they are those at this position in the tree that has this root and so many entries.
    pub fn verify(
        &self,
        root: Hash256,
        position: usize,
        entries: usize,
    ) -> Result<&EntryKeys, KeyProofError> {
        let leaf = merkle::leaf(self.keys.leaf());
        (merkle::climb(leaf, position, entries, &self.path) == Some(root))
            .then_some(&self.keys)
            .ok_or(KeyProofError::NotListed { position })
    }

    /// The id, the onion key, the length of the lines in two bytes, the lines, and the path.
    pub fn to_bytes(&self) -> Vec<u8> {
        let [id, onion_key, lines] = self.keys.leaf();
        let mut bytes = [id, onion_key, &(lines.len() as u16).to_be_bytes(), lines].concat();
        bytes.extend(self.path.iter().flat_map(|hash| hash.0));
        bytes
    }

    /// Reads what [`to_bytes`](Self::to_bytes) wrote.
    pub fn from_bytes(mut bytes: &[u8]) -> Result<Self, KeyProofError> {
        let mut read = || {
            let id = Fingerprint(bytes.split_off(..16)?.try_into().ok()?);
            let onion_key = PublicKey(bytes.split_off(..32)?.try_into().ok()?);
            let length = usize::from(u16::from_be_bytes(bytes.split_off(..2)?.try_into().ok()?));
            let lines = str::from_utf8(bytes.split_off(..length)?).ok()?;
            let (path, rest) = bytes.as_chunks();
            let fits = length <= MAX_LINE_BYTES && path.len() <= Self::MAX_PATH && rest.is_empty();
            fits.then(|| Self {
                keys: EntryKeys {
                    id,
                    onion_key,
                    lines: lines.into(),
                },
                path: path.iter().copied().map(Hash256).collect(),
            })
        };
        read().ok_or(KeyProofError::Malformed)
    }
}

/// Why a key proof is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message names its fields")]
pub enum KeyProofError {
    #[error("the key proof is cut short, too long or malformed")]
    Malformed,
    #[error("the key proof is not that of the entry at position {position} of this list")]
    NotListed { position: usize },
}
