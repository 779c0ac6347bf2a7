//! The signed heads of <https://c2sp.org/tlog-checkpoint>.

use std::collections::BTreeSet;
use std::fmt;

use base64_simd::STANDARD as BASE64;
use lanternway_format::{Digest, Hash256, Height, Log, Network, Period, PublicKey, SecretKey};
use signed_note::{Note, StandardSigner, StandardVerifier, VerifierList};
use tlog_tiles::{Checkpoint, Hash};

/// The first byte of a key in <https://c2sp.org/signed-note>.
const ED25519: u8 = 1;

/// The name under which one authority signs one log. A witness refuses all that follows a fork, so under a shared
/// name one liar could jam it for all.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Origin(String);

/// Why bytes are not an authority's checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each has its message")]
pub enum CheckpointError {
    #[error("it is not a signed checkpoint")]
    Malformed,
    #[error("its origin is {found:?}, and this network file gives {expected:?}")]
    Origin { found: String, expected: String },
    #[error("the key that the annex lists didn't sign it")]
    Signature,
}

impl Origin {
    /// For the log that begins at height `first`. It names the void periods, since a voiding may take leaves back.
    pub fn new(network: &Network, authority: &PublicKey, first: Height) -> Self {
        // Only the ends of whole runs count, so that how the file spells them doesn't.
        let ends = network
            .file()
            .void
            .iter()
            .flat_map(|run| [Period(run.first.0 - 1), run.last]);
        let is_edge = |it: &Period| network.is_void(*it) != network.is_void(it.next());
        let void = match BTreeSet::from_iter(ends.filter(is_edge)) {
            edges if edges.is_empty() => "0".into(),
            edges => format!("{:.16}", Digest::of_value(&edges)),
        };
        let (network, authority) = (network.id(), Digest(authority.0));
        Self(format!(
            "lanternway/{network:.16}/{authority:.16}/{first}/{void}"
        ))
    }

    /// The same for a key that has replaced the authority's first. A witness keeps one head for each origin, whatever
    /// the key, and a thief of the former key may have given it a false one.
    #[must_use]
    pub fn for_later_key(&self, key: &PublicKey) -> Self {
        Self(format!("{self}/{:.16}", Digest(key.0)))
    }

    /// A checkpoint, as a signed note.
    pub fn sign(&self, head: Log, key: &SecretKey) -> Vec<u8> {
        let secret = format!(
            "PRIVATE+KEY+{}",
            self.spell(&key.public(), key.expose_seed())
        );
        let signer = StandardSigner::new(&secret).expect("spelled as the library reads it");
        let text = Checkpoint::new(&self.0, head.size, Hash(head.root.0), "");
        let text = text.expect("an origin is one line").to_bytes();
        let mut note = Note::new(&text, &[]).expect("a checkpoint is text");
        note.add_sigs(&[&signer])
            .expect("an origin is a valid name");
        note.to_bytes()
    }

    /// The head in a checkpoint that has this origin and this key's signature.
    pub fn open(&self, note: &[u8], key: &PublicKey) -> Result<Log, CheckpointError> {
        let note = Note::from_bytes(note).map_err(|_| CheckpointError::Malformed)?;
        let text = Checkpoint::from_bytes(note.text()).map_err(|_| CheckpointError::Malformed)?;
        if text.origin() != self.0 {
            return Err(CheckpointError::Origin {
                found: text.origin().into(),
                expected: self.0.clone(),
            });
        }
        let verifier = StandardVerifier::new(&self.verifier_key(key)).ok();
        let verifiers = verifier.map(|it| VerifierList::new(vec![Box::new(it)]));
        (verifiers.and_then(|it| note.verify(&it).ok())).ok_or(CheckpointError::Signature)?;
        Ok(Log {
            size: text.size(),
            root: Hash256(text.hash().0),
        })
    }

    /// The key as witnesses and other tools take it: `ORIGIN+ID+KEY`.
    pub fn verifier_key(&self, key: &PublicKey) -> String {
        self.spell(key, key.0)
    }

    fn spell(&self, public: &PublicKey, either_half: [u8; 32]) -> String {
        let tagged = |key: [u8; 32]| [&[ED25519][..], &key].concat();
        let id = signed_note::key_id(&self.0, &tagged(public.0));
        let key = BASE64.encode_to_string(tagged(either_half));
        format!("{}+{id:08x}+{key}", self.0)
    }
}

impl fmt::Display for Origin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}
