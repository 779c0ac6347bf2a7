//! A sealed reply: the server's nonce, then the answer and the body in records of their own.
//!
//! Records let a client believe the answer before a long body starts, and a server seal only what
//! it is about to send. The answer states the body's length, so a reply can't be cut short unseen.

use bytes::{Buf as _, Bytes, BytesMut};

use super::{Answer, AnswerKind, KEY_BYTES, SealError, TAG_BYTES, suite};

/// How much of a body each record but the last holds.
pub const RECORD_BYTES: usize = 16 * 1024;
/// The longest encoded [`Answer`].
pub const MAX_ANSWER_BYTES: usize = u16::MAX as usize;

/// The server's nonce, and the answer's length.
const PREFIX_BYTES: usize = KEY_BYTES + 2;

/// What both sides know once a question is opened.
#[derive(Clone)]
pub(super) struct ReplySecret {
    pub(super) ephemeral: [u8; KEY_BYTES],
    pub(super) exported: [u8; KEY_BYTES],
}

/// The key of one reply, and the number of its next record.
struct Records {
    key: [u8; KEY_BYTES],
    first_nonce: [u8; 12],
    count: u32,
}

impl Records {
    fn new(secret: &ReplySecret, server_nonce: &[u8]) -> Self {
        let salt = [&secret.ephemeral, server_nonce].concat();
        let (key, first_nonce) = suite::derive(&salt, &secret.exported);
        Self {
            key,
            first_nonce,
            count: 0,
        }
    }

    /// Each record has a nonce of its own, so none can be moved, repeated or left out.
    fn next_nonce(&mut self) -> [u8; 12] {
        let mut nonce = self.first_nonce;
        for (byte, count) in nonce[8..].iter_mut().zip(self.count.to_be_bytes()) {
            *byte ^= count;
        }
        self.count += 1;
        nonce
    }

    fn seal(&mut self, plain: &[u8], out: &mut Vec<u8>) {
        let (start, nonce) = (out.len(), self.next_nonce());
        out.extend_from_slice(plain);
        let tag = suite::seal_record(&self.key, nonce, &mut out[start..]);
        out.extend_from_slice(&tag);
    }

    fn open(&mut self, mut record: BytesMut) -> Result<BytesMut, SealError> {
        let tag = record.split_off(record.len() - TAG_BYTES);
        let nonce = self.next_nonce();
        let is_true = suite::open_record(&self.key, nonce, tag.as_chunks().0[0], &mut record);
        is_true.then_some(record).ok_or(SealError::Forged)
    }
}

/// Seals a reply's body, a record at a time.
pub struct ReplyWriter(Records);

impl ReplyWriter {
    pub(super) fn begin(
        secret: &ReplySecret,
        server_nonce: [u8; KEY_BYTES],
        answer: &Answer,
    ) -> (Vec<u8>, Self) {
        let encoded = answer.to_bytes();
        let length = u16::try_from(encoded.len()).expect("an answer's parts are bounded");
        let mut start = [&server_nonce[..], &length.to_be_bytes()].concat();
        let mut records = Records::new(secret, &server_nonce);
        records.seal(&encoded, &mut start);
        (start, Self(records))
    }

    /// How long a body of this length is once sealed.
    pub fn sealed_bytes(body_bytes: usize) -> usize {
        body_bytes + body_bytes.div_ceil(RECORD_BYTES) * TAG_BYTES
    }

    /// How much of a body fits after `answer` in a reply of this length.
    pub fn room_after(answer: &Answer, reply_bytes: usize) -> usize {
        let head_bytes = PREFIX_BYTES + answer.to_bytes().len() + TAG_BYTES;
        let sealed_bytes = reply_bytes.saturating_sub(head_bytes);
        sealed_bytes.saturating_sub(sealed_bytes.div_ceil(RECORD_BYTES + TAG_BYTES) * TAG_BYTES)
    }

    /// Seals the body's next bytes onto `out`: a multiple of [`RECORD_BYTES`], or all the rest.
    pub fn append(&mut self, body: &[u8], out: &mut Vec<u8>) {
        out.reserve(Self::sealed_bytes(body.len()));
        for record in body.chunks(RECORD_BYTES) {
            self.0.seal(record, out);
        }
    }
}

/// Reads one reply, in pieces of any size. It gives out nothing that isn't authenticated.
pub struct ReplyReader {
    secret: ReplySecret,
    records: Option<Records>,
    answer: Option<Answer>,
    /// What the next record holds, without its tag.
    next_bytes: usize,
    left_bytes: usize,
    unopened: BytesMut,
    body: BytesMut,
    failure: Option<SealError>,
}

impl ReplyReader {
    pub(super) fn new(secret: ReplySecret) -> Self {
        Self {
            secret,
            records: None,
            answer: None,
            next_bytes: 0,
            left_bytes: 0,
            unopened: BytesMut::new(),
            body: BytesMut::new(),
            failure: None,
        }
    }

    /// Takes the reply's next bytes. After an error, every later call fails too.
    pub fn push(&mut self, bytes: &[u8]) -> Result<(), SealError> {
        if self.failure.is_none() {
            self.unopened.extend_from_slice(bytes);
            self.failure = self.open_records().err();
        }
        self.failure.map_or(Ok(()), Err)
    }

    /// The answer, once it has come.
    pub fn answer(&self) -> Option<&Answer> {
        self.answer.as_ref()
    }

    /// The bytes of the body that have come since the last call.
    pub fn take_body(&mut self) -> Bytes {
        self.body.split().freeze()
    }

    /// The whole delta of a complete reply that has one, without any padding.
    pub fn take_delta(&mut self) -> Option<Bytes> {
        let body = self.take_body();
        match &self.answer.as_ref().filter(|_| self.is_complete())?.kind {
            AnswerKind::Body { .. } => Some(body),
            AnswerKind::Blocks(blocks) => blocks.whole(&body),
            _ => None,
        }
    }

    /// Whether the answer and all of its body have come.
    pub fn is_complete(&self) -> bool {
        self.answer.is_some() && self.left_bytes == 0
    }

    fn open_records(&mut self) -> Result<(), SealError> {
        if self.records.is_none() && self.unopened.len() >= PREFIX_BYTES {
            let server_nonce = self.unopened.split_to(KEY_BYTES);
            self.records = Some(Records::new(&self.secret, &server_nonce));
            self.next_bytes = self.unopened.get_u16().into();
        }
        while !self.is_complete()
            && self.unopened.len() >= self.next_bytes + TAG_BYTES
            && let Some(records) = &mut self.records
        {
            let plain = records.open(self.unopened.split_to(self.next_bytes + TAG_BYTES))?;
            if self.answer.is_some() {
                self.left_bytes -= plain.len();
                self.body.unsplit(plain);
            } else {
                let answer = Answer::from_bytes(&plain);
                self.left_bytes = answer.as_ref().ok_or(SealError::Malformed)?.body_bytes();
                self.answer = answer;
            }
            self.next_bytes = self.left_bytes.min(RECORD_BYTES);
        }
        if self.is_complete() && !self.unopened.is_empty() {
            return Err(SealError::Forged);
        }
        Ok(())
    }
}
