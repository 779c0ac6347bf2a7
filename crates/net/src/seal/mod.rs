//! Sealed requests: only the server can read the question, and only it can write the reply.
//!
//! The construction is that of Oblivious HTTP (RFC 9458) without its relay: the question is one
//! HPKE message (RFC 9180) to the server's key, and the reply is encrypted under a secret exported
//! from it. Each question has a key pair of its own, so nothing in two of them is alike.
//!
//! A client makes a [`Question`] from an [`Ask`], and reads the reply with a [`ReplyReader`]. A
//! server opens it with its [`SealingKey`], and replies through the [`Opened`] question. Nothing
//! here touches a socket: the same bytes go in a `POST` or in [datagrams](crate::datagram).

mod message;
mod outline;
mod pieces;
#[cfg(feature = "testing")]
mod repeats;
mod reply;
mod suite;
#[cfg(feature = "testing")]
mod unsealed;

use std::fmt;

use lanternway_format::PublicKey;

use message::ASK_BYTES;
pub use message::{Answer, AnswerKind, Ask, Blocks, Extent, MAX_DIRECT_LAG, lags};
pub use outline::{Hint, Outline};
pub use pieces::PieceKey;
#[cfg(feature = "testing")]
pub use repeats::Repeats;
use reply::ReplySecret;
pub use reply::{MAX_ANSWER_BYTES, RECORD_BYTES, ReplyReader, ReplyWriter};

/// The length of every question, whatever it asks.
pub const QUESTION_BYTES: usize = KEY_BYTES + ASK_BYTES + TAG_BYTES;

const KEY_BYTES: usize = 32;
pub(crate) const TAG_BYTES: usize = 16;

/// Why a question can't be made or opened, or a reply can't be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SealError {
    /// The key is one that anyone could read questions to, such as all zeros.
    #[error("the server's sealing key is not a usable key")]
    WeakKey,
    /// The question has the wrong length, was sealed to another key, or was changed.
    #[error("the question was not sealed to this server's key")]
    Unreadable,
    /// The reply is not from the server that was asked, or was changed on the way.
    #[error("the reply is not sealed by the server that was asked")]
    Forged,
    /// The server itself wrote something that this release can't read.
    #[error("the server's sealed reply is malformed")]
    Malformed,
}

/// A server's secret X25519 key. Its `Debug` form shows only the public half.
pub struct SealingKey {
    public: PublicKey,
    open: suite::Opener,
    /// Tried in turn when this one doesn't open a question.
    retired: Vec<SealingKey>,
}

impl SealingKey {
    /// The key with this RFC 7748 secret.
    pub fn from_secret(secret: [u8; KEY_BYTES]) -> Self {
        let public = PublicKey(suite::public_key(&secret));
        Self {
            public,
            open: suite::opener(&secret),
            retired: Vec::new(),
        }
    }

    /// The same key, which also opens what was sealed to the keys with these secrets.
    #[must_use]
    pub fn with_retired(self, secrets: impl IntoIterator<Item = [u8; KEY_BYTES]>) -> Self {
        let retired = secrets.into_iter().map(Self::from_secret).collect();
        Self { retired, ..self }
    }

    /// How many key agreements a question costs if it can't be opened.
    pub fn tries(&self) -> usize {
        1 + self.retired.len()
    }

    /// A new key from the operating system's randomness.
    pub fn generate() -> Self {
        Self::from_secret(random_bytes())
    }

    /// What clients seal their questions to.
    pub fn public(&self) -> PublicKey {
        self.public
    }

    /// Reads a question. This is the key agreement, and most of what a sealed reply costs.
    pub fn open(&self, question: &[u8]) -> Result<Opened, SealError> {
        let question = question.try_into().map_err(|_| SealError::Unreadable)?;
        let mut keys = std::iter::once(self).chain(&self.retired);
        let opened = keys.find_map(|key| (key.open)(question));
        let (ask, exported) = opened.ok_or(SealError::Unreadable)?;
        Ok(Opened {
            ask: Ask::from_bytes(&ask),
            secret: reply_secret(question, exported),
        })
    }
}

impl fmt::Debug for SealingKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SealingKey(for {})", self.public)
    }
}

/// The key agreement of one [`Question`]. It is most of the cost, and doesn't depend on the ask.
pub struct Agreement(suite::Sealer);

impl Agreement {
    /// With the server that has this key.
    pub fn new(server: &PublicKey) -> Result<Self, SealError> {
        suite::agree(&server.0).map(Self).ok_or(SealError::WeakKey)
    }

    /// Seals `ask` to that server.
    pub fn seal(self, ask: &Ask) -> Question {
        let (bytes, exported) = self.0(&ask.to_bytes());
        let secret = reply_secret(&bytes, exported);
        Question { bytes, secret }
    }
}

/// An [`Ask`] sealed to one server. Make a new one for each visit: sending it twice links the two.
#[derive(Clone)]
pub struct Question {
    bytes: [u8; QUESTION_BYTES],
    secret: ReplySecret,
}

impl Question {
    /// Seals `ask` to the server with this key.
    pub fn new(server: &PublicKey, ask: &Ask) -> Result<Self, SealError> {
        Ok(Agreement::new(server)?.seal(ask))
    }

    /// For test vectors and simulations. Whoever can guess `secret` reads and forges everything.
    pub fn with_ephemeral_secret(
        server: &PublicKey,
        ask: &Ask,
        secret: [u8; KEY_BYTES],
    ) -> Result<Self, SealError> {
        let sealer = suite::agree_with(&server.0, secret).ok_or(SealError::WeakKey)?;
        Ok(Agreement(sealer).seal(ask))
    }

    /// What is sent: the body of a `POST` to [`SEALED_PATH`](crate::wire::SEALED_PATH).
    pub fn bytes(&self) -> &[u8; QUESTION_BYTES] {
        &self.bytes
    }

    /// A reader for one reply to it.
    pub fn reader(&self) -> ReplyReader {
        ReplyReader::new(self.secret.clone())
    }

    /// The key of the pieces that are pulled of the delta with this outline.
    pub fn piece_key(&self, outline: &Outline) -> PieceKey {
        PieceKey::new(&self.secret, outline)
    }
}

impl fmt::Debug for Question {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Question").finish_non_exhaustive()
    }
}

/// A question that a server has read.
pub struct Opened {
    /// What the client wants.
    pub ask: Ask,
    secret: ReplySecret,
}

impl Opened {
    /// The start of a reply, and the writer of its body.
    pub fn begin_reply(&self, answer: &Answer) -> (Vec<u8>, ReplyWriter) {
        // A question can be replayed, so the server's own randomness keeps two replies' keys apart.
        ReplyWriter::begin(&self.secret, random_bytes(), answer)
    }

    /// A whole reply. `body` must have the length that `answer` states.
    pub fn reply(&self, answer: &Answer, body: &[u8]) -> Vec<u8> {
        let (mut reply, mut writer) = self.begin_reply(answer);
        writer.append(body, &mut reply);
        reply
    }

    /// The key of the pieces that are pulled of the delta with this outline.
    pub fn piece_key(&self, outline: &Outline) -> PieceKey {
        PieceKey::new(&self.secret, outline)
    }
}

fn reply_secret(question: &[u8; QUESTION_BYTES], exported: [u8; KEY_BYTES]) -> ReplySecret {
    ReplySecret {
        ephemeral: question.as_chunks().0[0],
        exported,
    }
}

pub(crate) fn random_bytes() -> [u8; KEY_BYTES] {
    let mut bytes = [0; KEY_BYTES];
    getrandom::fill(&mut bytes).expect("the system has randomness");
    bytes
}
