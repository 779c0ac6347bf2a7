//! A [sealed](crate::seal) question and its reply in UDP datagrams: one round trip, and no sockets here.
//!
//! A source address can be forged, so no datagram may earn more than three times its own length.
//! A request is therefore padded, and names one *part* of the reply: three *fragments*. A client
//! that expects a longer reply sends up to five parts at once, and the rest once it knows of them.
//! Padding fills a popular server's inbound link, so the last pays only for the fragments expected.
//!
//! Only a proved address may wait long for a busy server. So that server makes an [`offer`] with a
//! [`Token`], and a client that has nowhere better to go [joins](Exchange::join) its line. A client that
//! expects an offer anyway [knocks](Exchange::knock) for it, which needs no padding.
//!
//! A client that was told "nothing newer" may [watch](Exchange::watch), and is then [called](call) when there is.
//!
//! A client drives an [`Exchange`]. A server reads each datagram as an [`Incoming`].

use std::time::Duration;

use bytes::Bytes;

use crate::pull::Token;
use crate::seal::{Answer, QUESTION_BYTES, Question};
use crate::wire::MAX_PROMISE;

/// The length of a question's datagram, and the most of any. Any IPv6 path carries it whole.
pub const DATAGRAM_BYTES: usize = 1216;
/// The most parts in a reply. Their 18,240 bytes hold twelve usual periods' changes, and are a
/// quarter more than one TCP connection sends before it first waits.
pub const MAX_PARTS: u8 = 5;
/// The longest line that a refusal on a stream counts for. Clients of release 0.6 believe in no longer one.
pub const MAX_LINE_WAIT: Duration = Duration::from_secs(30);
/// The longest that a proved address waits without having [joined](Exchange::join) a line.
pub const MAX_PROVED_WAIT: Duration = Duration::from_secs(2);
/// The longest that a client relies on one [watch](Exchange::watch), or on one request that is held in its place. Some
/// routers forget a port or a connection that has been idle for 30 s.
pub const WATCH_TERM: Duration = Duration::from_secs(25);
/// The longest that a server keeps a watch. Clients of release 0.6 rely on one for so long.
pub const WATCH_LEASE: Duration = Duration::from_secs(60);
/// How many times its own length a datagram from an unproved address may earn.
pub const AMPLIFICATION: usize = 3;
/// The longest sealed reply that goes in datagrams.
pub const MAX_REPLY_BYTES: usize = MAX_FRAGMENTS * FRAGMENT_BYTES;
/// How much of a sealed reply one part carries.
pub const PART_BYTES: usize = FRAGMENTS_PER_PART * FRAGMENT_BYTES;
/// The length of a [`probe`].
pub const PROBE_BYTES: usize = 16;

const FRAGMENTS_PER_PART: usize = AMPLIFICATION;
/// The length of a part that pays for one fragment.
const SHORTEST_PART_BYTES: usize = DATAGRAM_BYTES.div_ceil(AMPLIFICATION);
const MAX_FRAGMENTS: usize = MAX_PARTS as usize * FRAGMENTS_PER_PART;
/// The kind and the [`Id`].
const REPLY_HEAD_BYTES: usize = 9;
/// Then a fragment has its place and its edition.
const FRAGMENT_BYTES: usize = DATAGRAM_BYTES - REPLY_HEAD_BYTES - 2;
/// What sealing adds to a delta, at most.
const SEALING_BYTES: usize = 96;
/// Stands in a question for a token that the client would take. One that takes none has zeros there.
const NO_TOKEN_YET: Token = [0xff; 8];

// A datagram's first byte. No reply is a request, so two servers can't be set answering each other.
const QUESTION: u8 = 0x01;
const PROBE: u8 = 0x02;
pub(crate) const PULL: u8 = 0x03;
const JOIN: u8 = 0x04;
const WATCH: u8 = 0x05;
const FRAGMENT: u8 = 0x81;
const WAIT: u8 = 0x82;
const BUSY: u8 = 0x83;
const UNREADABLE: u8 = 0x84;
pub(crate) const PIECE: u8 = 0x85;
pub(crate) const STATUS: u8 = 0x86;
// Releases up to 0.5 send 0x87 to clients that read no offers.
const OFFER: u8 = 0x88;
const PLACED: u8 = 0x89;
const CALL: u8 = 0x8a;
/// The first bytes of the requests that follow an answer, and don't begin a visit.
pub const CONTINUING_KINDS: [u8; 2] = [JOIN, PULL];

/// Follows the token in a question. No server reads it.
const RESERVED: u8 = 1;
/// Where a question then says how many fragments its last part doesn't pay for.
const SPARE_OFFSET: usize = 2 + QUESTION_BYTES + size_of::<Token>() + 1;
/// Follows the id of a probe that asks for an offer.
const KNOCK: u8 = 2;

/// Ties a reply to its request: random bytes that someone off the path can't guess.
pub type Id = [u8; 8];

/// How many parts to send for a delta of this length. Past [`MAX_PARTS`], the rest is pulled.
pub fn parts_for(body_bytes: usize) -> u8 {
    let parts = (body_bytes.saturating_add(SEALING_BYTES)).div_ceil(PART_BYTES);
    parts.try_into().unwrap_or(u8::MAX)
}

/// How many fragments of the last of those parts such a delta leaves unused. The first part is always
/// paid for in full, as servers ignore a short one.
fn spare_fragments(body_bytes: usize) -> usize {
    let fragments = (body_bytes.saturating_add(SEALING_BYTES)).div_ceil(FRAGMENT_BYTES);
    let fragments = fragments.clamp(FRAGMENTS_PER_PART, MAX_FRAGMENTS);
    fragments.next_multiple_of(FRAGMENTS_PER_PART) - fragments
}

/// The request that a server's datagram belongs to, for a client with several on one socket.
pub fn reply_id(datagram: &[u8]) -> Option<Id> {
    split_reply(datagram).map(|(_, id, _)| id)
}

/// Asks how long a large reply would wait. It isn't sealed, so the answer is only a hint.
pub fn probe(id: Id) -> [u8; PROBE_BYTES] {
    let mut datagram = [0; PROBE_BYTES];
    datagram[0] = PROBE;
    datagram[1..REPLY_HEAD_BYTES].copy_from_slice(&id);
    datagram
}

/// Reads the answer to a [`probe`]. A server that would refuse says [`NEVER`].
pub fn read_wait(datagram: &[u8]) -> Option<(Id, Duration)> {
    let (WAIT, id, &[high, low]) = split_reply(datagram)? else {
        return None;
    };
    let wait_ms = u16::from_be_bytes([high, low]);
    Some((id, Duration::from_millis(wait_ms.into())))
}

/// The longest wait that the answer to a probe can state.
pub const NEVER: Duration = Duration::from_millis(u16::MAX as u64);

/// A client's side of one exchange. It has no timer: the caller decides when to send again.
#[derive(Clone, Debug)]
pub struct Exchange {
    question: Question,
    token: Token,
    /// Whether the server has made an [`offer`].
    has_line: bool,
    /// Tells apart two replies to one question, whose fragments don't fit together.
    edition: u8,
    /// Empty until a fragment says how many there are.
    fragments: Vec<Option<Vec<u8>>>,
}

/// What a datagram meant to an [`Exchange`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Progress {
    /// It is malformed, repeated, forged or for another exchange.
    Ignored,
    /// It is a new fragment, and [some are missing](Exchange::missing_parts).
    Partial,
    /// The server has no room. Anyone on the path could say so, and the true reply may yet come.
    Busy,
    /// The same, but the client may [join](Exchange::join) its line.
    Offered {
        /// How long that is.
        wait: Duration,
        /// The number of the [knock](Exchange::knock) that drew this, or 0.
        knock: u8,
    },
    /// The client has a place, and this long to wait.
    Placed(Duration),
    /// The server has what was [watched](Exchange::watch) for, and this proves the address. It may be forged.
    Called(Token),
    /// The server has another key, or is flooded with datagrams: a stream may still work.
    /// Anyone on the path could say so too.
    Unreadable,
    /// The authenticated answer, and its body.
    Done(Answer, Bytes),
}

impl Exchange {
    /// Starts an exchange, of which nothing has been sent.
    pub fn new(question: Question) -> Self {
        Self {
            question,
            token: NO_TOKEN_YET,
            has_line: false,
            edition: 0,
            fragments: Vec::new(),
        }
    }

    /// The same, from an address and port that `token` proves. It can [join](Self::join) at once.
    pub fn proved(question: Question, token: Token) -> Self {
        Self {
            token,
            has_line: true,
            ..Self::new(question)
        }
    }

    /// What it asks.
    pub fn question(&self) -> &Question {
        &self.question
    }

    /// What [`reply_id`] gives for its replies.
    pub fn id(&self) -> Id {
        question_id(self.question.bytes())
    }

    /// The datagram that asks for a part, counted from 0.
    pub fn request(&self, part: u8) -> [u8; DATAGRAM_BYTES] {
        let mut datagram = [0; DATAGRAM_BYTES];
        let head = [
            &[QUESTION, part][..],
            self.question.bytes(),
            &self.token,
            &[RESERVED],
        ]
        .concat();
        datagram[..head.len()].copy_from_slice(&head);
        datagram
    }

    /// The datagrams that begin the exchange, padded for a delta of this length.
    pub fn first_requests(&self, body_bytes: usize) -> Vec<Vec<u8>> {
        let (parts, spare) = (
            parts_for(body_bytes).min(MAX_PARTS),
            spare_fragments(body_bytes),
        );
        Vec::from_iter((0..parts).map(|part| {
            let mut datagram = self.request(part).to_vec();
            datagram[SPARE_OFFSET] = spare as u8;
            if part + 1 == parts {
                datagram.truncate((FRAGMENTS_PER_PART - spare) * SHORTEST_PART_BYTES);
            }
            datagram
        }))
    }

    /// The datagram that asks only for an offer. Knocks have numbers, so that each can be timed.
    pub fn knock(&self, number: u8) -> [u8; PROBE_BYTES] {
        let mut id = self.id();
        id[0] ^= number;
        let mut datagram = probe(id);
        datagram[REPLY_HEAD_BYTES] = KNOCK;
        datagram
    }

    /// The datagrams that ask for these parts. After an offer that is a single short one, which takes
    /// a place in the line, or with no parts leaves it.
    pub fn join(&self, parts: impl IntoIterator<Item = u8>) -> Vec<Vec<u8>> {
        let parts = parts.into_iter();
        if !self.has_line {
            return parts.map(|part| self.request(part).into()).collect();
        }
        let mask = parts.fold(0, |mask, part| mask | 1 << part);
        let (question, longest_s) = (self.question.bytes(), MAX_PROMISE.as_secs() as u8);
        vec![[&[JOIN, mask][..], question, &self.token, &[longest_s]].concat()]
    }

    /// The datagram that asks for a [`call`] once the question has another answer than "nothing newer".
    /// It draws an offer until it has a good token, and then a confirmation. A join with no parts ends it.
    pub fn watch(&self) -> Vec<u8> {
        [&[WATCH][..], self.question.bytes(), &self.token].concat()
    }

    /// Whether the server will say that a [`join`](Self::join) has a place.
    pub fn confirms_places(&self) -> bool {
        self.has_line
    }

    /// The parts that lack a fragment. Until one has come, that is the first alone.
    pub fn missing_parts(&self) -> impl Iterator<Item = u8> {
        let parts = (0..).zip(self.fragments.chunks(FRAGMENTS_PER_PART));
        let missing = parts.filter(|(_, part)| part.contains(&None));
        let first = self.fragments.is_empty().then_some(0);
        first.into_iter().chain(missing.map(|(number, _)| number))
    }

    /// Whether the end of the reply has come, whatever is missing before it.
    pub fn has_last_fragment(&self) -> bool {
        self.fragments.last().is_some_and(Option::is_some)
    }

    /// The authenticated answer of a reply that isn't whole, if its first fragments have come.
    pub fn answer_so_far(&self) -> Option<Answer> {
        let mut reader = self.question.reader();
        let mut start = self.fragments.iter().map_while(Option::as_ref);
        start.try_for_each(|bytes| reader.push(bytes)).ok()?;
        reader.answer().cloned()
    }

    /// Takes a datagram from the server. They may come in any order.
    pub fn handle(&mut self, datagram: &[u8]) -> Progress {
        let own = self.id();
        let Some((kind, id, rest)) = split_reply(datagram).filter(|it| it.1[1..] == own[1..])
        else {
            return Progress::Ignored;
        };
        let knock = id[0] ^ own[0];
        let wait = |high, low| Duration::from_millis(u16::from_be_bytes([high, low]).into());
        match (kind, knock, rest) {
            (BUSY, _, []) => Progress::Busy,
            (OFFER, _, &[high, low, ref token @ ..]) if token.len() == self.token.len() => {
                self.token.copy_from_slice(token);
                self.has_line = true;
                let wait = wait(high, low).min(MAX_PROMISE);
                Progress::Offered { wait, knock }
            }
            (PLACED, 0, &[high, low]) => Progress::Placed(wait(high, low).min(MAX_PROMISE)),
            (CALL, 0, token) => token.try_into().map_or(Progress::Ignored, Progress::Called),
            (UNREADABLE, 0, []) => Progress::Unreadable,
            (FRAGMENT, 0, [place, edition, bytes @ ..]) => {
                self.add((place >> 4).into(), (place & 15).into(), *edition, bytes)
            }
            _ => Progress::Ignored,
        }
    }

    fn add(&mut self, index: usize, count: usize, edition: u8, bytes: &[u8]) -> Progress {
        if index >= count || count > MAX_FRAGMENTS || bytes.len() > FRAGMENT_BYTES {
            return Progress::Ignored;
        }
        if (edition, count) != (self.edition, self.fragments.len()) {
            self.edition = edition;
            self.fragments = vec![None; count];
        }
        if self.fragments[index].is_some() {
            return Progress::Ignored;
        }
        self.fragments[index] = Some(bytes.to_vec());
        if self.fragments.contains(&None) {
            return Progress::Partial;
        }
        // If they are forged, the exchange starts afresh, so the true reply still counts.
        let mut reader = self.question.reader();
        let fragments = std::mem::take(&mut self.fragments);
        let pushed = fragments
            .iter()
            .flatten()
            .try_for_each(|bytes| reader.push(bytes));
        match reader.answer().cloned() {
            Some(answer) if pushed.is_ok() && reader.is_complete() => {
                Progress::Done(answer, reader.take_body())
            }
            _ => Progress::Ignored,
        }
    }
}

/// A request, as a server sees it before any key agreement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Incoming<'a> {
    /// Asks for one part of the reply to a question.
    Question {
        /// For [`SealingKey::open`](crate::seal::SealingKey::open).
        question: &'a [u8; QUESTION_BYTES],
        /// Below [`MAX_PARTS`].
        part: u8,
        /// What may prove its address. `None` from a client that takes no token.
        token: Option<Token>,
        /// How much of the sealed reply's last part its client doesn't pay for.
        spare_bytes: usize,
    },
    /// Asks for a place in the line.
    Join {
        /// As above.
        question: &'a [u8; QUESTION_BYTES],
        /// Bit `p` asks for part `p`. With none, the client leaves the line.
        parts: u8,
        /// What may prove its address.
        token: Token,
        /// Its client takes any longer wait for this long.
        longest_wait: Duration,
    },
    /// Asks for a [`call`].
    Watch {
        /// As above.
        question: &'a [u8; QUESTION_BYTES],
        /// What may prove its address.
        token: Token,
    },
    /// Asks for an [`offer`].
    Knock(Id),
    /// Asks how long a large reply would wait.
    Probe(Id),
}

impl<'a> Incoming<'a> {
    /// `None` for anything else: a [pull](crate::pull::Pull::parse), or what gets no reply.
    pub fn parse(datagram: &'a [u8]) -> Option<Self> {
        match (datagram, datagram.len()) {
            (
                [QUESTION, part @ ..MAX_PARTS, rest @ ..],
                length @ SHORTEST_PART_BYTES..=DATAGRAM_BYTES,
            ) if *part > 0 || length == DATAGRAM_BYTES => {
                let spare = usize::from(datagram[SPARE_OFFSET]).min(FRAGMENTS_PER_PART - 1);
                let (question, rest) = rest.split_first_chunk()?;
                Some(Self::Question {
                    question,
                    part: *part,
                    token: Some(*rest.first_chunk()?).filter(|token| *token != Token::default()),
                    spare_bytes: spare * FRAGMENT_BYTES,
                })
            }
            ([JOIN, parts, rest @ ..], _) if parts >> MAX_PARTS == 0 => {
                let (question, rest) = rest.split_first_chunk()?;
                let (token, rest) = rest.split_first_chunk()?;
                let longest_wait = rest.first().map(|it| Duration::from_secs((*it).into()));
                Some(Self::Join {
                    question,
                    parts: *parts,
                    token: *token,
                    longest_wait: longest_wait.unwrap_or(MAX_LINE_WAIT),
                })
            }
            ([WATCH, rest @ ..], _) => {
                let (question, rest) = rest.split_first_chunk()?;
                let token = *rest.first_chunk()?;
                Some(Self::Watch { question, token })
            }
            ([PROBE, rest @ ..], PROBE_BYTES) => match datagram[REPLY_HEAD_BYTES] {
                KNOCK => Some(Self::Knock(*rest.first_chunk()?)),
                _ => Some(Self::Probe(*rest.first_chunk()?)),
            },
            _ => None,
        }
    }
}

/// The datagrams of one part of a sealed reply, end to end: all but the last have [`DATAGRAM_BYTES`].
/// There are none past the reply's end, or if it is longer than [`MAX_REPLY_BYTES`].
pub fn reply_part(question: &[u8; QUESTION_BYTES], reply: &[u8], part: u8) -> Vec<u8> {
    let count = reply.len().div_ceil(FRAGMENT_BYTES);
    if count > MAX_FRAGMENTS {
        return Vec::new();
    }
    let fragments = reply.chunks(FRAGMENT_BYTES).enumerate();
    let mut datagrams = Vec::with_capacity(count.min(FRAGMENTS_PER_PART) * DATAGRAM_BYTES);
    for (index, bytes) in fragments
        .skip(usize::from(part) * FRAGMENTS_PER_PART)
        .take(FRAGMENTS_PER_PART)
    {
        datagrams.extend(reply_head(FRAGMENT, question_id(question)));
        // The reply starts with the server's random nonce, which serves as its edition.
        datagrams.extend([(index << 4 | count) as u8, reply[0]]);
        datagrams.extend_from_slice(bytes);
    }
    datagrams
}

/// How many bytes of these datagrams, which lie end to end, may be sent if `most_bytes` have been paid for.
pub fn earned(datagrams: &[u8], most_bytes: usize) -> usize {
    match datagrams.len() <= most_bytes {
        true => datagrams.len(),
        false => most_bytes - most_bytes % DATAGRAM_BYTES,
    }
}

/// The datagram that turns a question away unread.
pub fn busy(question: &[u8; QUESTION_BYTES]) -> Vec<u8> {
    full(question_id(question))
}

/// The same, in place of an [`offer`].
pub fn full(id: Id) -> Vec<u8> {
    reply_head(BUSY, id).to_vec()
}

/// The datagram that offers a place with this `wait` to whoever joins with `token`.
pub fn offer(id: Id, wait: Duration, token: Token) -> Vec<u8> {
    [&reply_head(OFFER, id)[..], &millis(wait), &token].concat()
}

/// The datagram that confirms a place.
pub fn placed(id: Id, wait: Duration) -> Vec<u8> {
    [&reply_head(PLACED, id)[..], &millis(wait)].concat()
}

/// The datagram that tells a watching client to ask now, with `token`.
pub fn call(id: Id, token: Token) -> Vec<u8> {
    [&reply_head(CALL, id)[..], &token].concat()
}

/// The datagram that says that a question was not read, and is better sent over a stream.
pub fn unreadable(question: &[u8; QUESTION_BYTES]) -> Vec<u8> {
    reply_head(UNREADABLE, question_id(question)).to_vec()
}

/// The answer to a probe.
pub fn wait(id: Id, wait: Duration) -> Vec<u8> {
    [&reply_head(WAIT, id)[..], &millis(wait)].concat()
}

fn millis(wait: Duration) -> [u8; 2] {
    (wait.min(NEVER).as_millis() as u16).to_be_bytes()
}

/// What ties replies to this question.
pub fn question_id(question: &[u8; QUESTION_BYTES]) -> Id {
    question.as_chunks().0[0]
}

fn reply_head(kind: u8, id: Id) -> [u8; REPLY_HEAD_BYTES] {
    let mut head = [kind; REPLY_HEAD_BYTES];
    head[1..].copy_from_slice(&id);
    head
}

fn split_reply(datagram: &[u8]) -> Option<(u8, Id, &[u8])> {
    let (kind, rest) = datagram.split_first()?;
    let (id, rest) = rest.split_first_chunk()?;
    Some((*kind, *id, rest))
}
