//! Servers that have the true server's key and replies, and spoil some of those at every layer.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use lanternway_format::{Form, PublicKey};
use lanternway_net::datagram::{self, DATAGRAM_BYTES, Incoming, MAX_PARTS, MAX_REPLY_BYTES};
use lanternway_net::pull::{Pull, Status, Verdict};
use lanternway_net::seal::{
    Agreement, Answer, AnswerKind, Ask, Blocks, Extent, Hint, Outline, QUESTION_BYTES, SealError,
};
use lanternway_net::{Connecting, Datagrams, Endpoint, Moving, Opening, Transport};
use tokio::io::{AsyncBufReadExt as _, AsyncReadExt as _, AsyncWriteExt as _};
use tokio::io::{BufReader, DuplexStream, duplex};
use tokio::sync::Mutex;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::sleep;

use crate::dice::Dice;
use crate::world::{NOW, Port, World, server_key};

const ONE_WAY: Duration = Duration::from_millis(15);

#[derive(Clone, Copy, PartialEq)]
pub enum Conduct {
    Honest,
    /// It spoils about this share of its replies.
    Spoils(f64),
    /// As a cache that restarts, it refuses a delta's pull, and asked for a range of it, describes the snapshot.
    ForgetsBase,
    /// It is honest, and the client panics once.
    MeetsBugInLink,
    MeetsBugInReceiver,
}

#[derive(Clone)]
pub struct Hostile {
    port: Arc<Port>,
    dice: Dice,
    conduct: Conduct,
    has_met_bug: Arc<AtomicBool>,
    forgotten_by_datagram: Arc<AtomicUsize>,
}

/// An HTTP request or reply.
struct Message {
    head: Vec<String>,
    body: Vec<u8>,
}

struct Socket(UnboundedSender<Vec<u8>>, Mutex<UnboundedReceiver<Vec<u8>>>);

impl Hostile {
    pub fn new(world: &World<'_>, dice: &Dice, conduct: Conduct) -> Self {
        Self {
            port: world.port.clone(),
            dice: dice.clone(),
            conduct,
            has_met_bug: Arc::default(),
            forgotten_by_datagram: Arc::default(),
        }
    }

    pub fn needs_several(&self) -> bool {
        !matches!(self.conduct, Conduct::Spoils(_))
    }

    pub fn meets_bug_in_receiver(&self) -> bool {
        self.conduct == Conduct::MeetsBugInReceiver
    }

    pub fn has_met_bug_in_link(&self) -> bool {
        self.has_met_bug.load(Relaxed)
    }

    pub fn forgotten_by_datagram(&self) -> usize {
        self.forgotten_by_datagram.load(Relaxed)
    }

    /// Whether to spoil a thing, of which a reply has this many.
    fn spoils(&self, one_of: u32) -> bool {
        matches!(self.conduct, Conduct::Spoils(it) if self.dice.chance(it / f64::from(one_of)))
    }

    fn forgets(&self, ask: &Ask) -> bool {
        let is_range = |it: &Extent| it.range != Extent::ALL && !it.range.is_empty();
        self.conduct == Conduct::ForgetsBase && ask.extent.as_ref().is_some_and(is_range)
    }

    async fn serve_stream(self, client: DuplexStream) -> io::Result<()> {
        let (mut client, dice) = (BufReader::new(client), &self.dice);
        loop {
            let request = Message::read(&mut client).await?;
            let question = request.body[..].try_into().ok();
            let mut reply = self.true_reply(&request).await?;
            if let Some(question) = question
                && let Some(sealed) = self.other_sealed_reply(question, None).await
            {
                reply = Message::new("HTTP/1.1 200 OK", sealed);
            } else if self.spoils(1) {
                self.spoil_plain(&mut reply);
            }
            let mut bytes = reply.to_bytes();
            if self.spoils(4) {
                dice.spoil(&mut bytes);
            }
            sleep(2 * ONE_WAY).await;
            let packets = bytes.chunks(dice.pick(&[700, 1400, 16_000]));
            let count = packets.len() as u32;
            for packet in packets {
                match self.spoils(count).then(|| dice.below(8)) {
                    Some(0) => return Ok(()),
                    Some(1) => std::future::pending().await,
                    Some(_) => sleep(dice.pause()).await,
                    None => {}
                }
                client.write_all(packet).await?;
            }
        }
    }

    async fn true_reply(&self, request: &Message) -> io::Result<Message> {
        let mut server = BufReader::new(self.port.connect(new_address()));
        server.write_all(&request.to_bytes()).await?;
        Message::read(&mut server).await
    }

    /// Another reply than the true one, if that is this server's conduct. Its body keeps to `most_bytes`.
    async fn other_sealed_reply(
        &self,
        question: &[u8; QUESTION_BYTES],
        most_bytes: Option<u32>,
    ) -> Option<Vec<u8>> {
        let (opened, dice) = (server_key().open(question).ok()?, &self.dice);
        let mut ask = opened.ask.clone();
        let forgets = self.forgets(&ask);
        if forgets {
            ask.held = 0;
            (self.forgotten_by_datagram).fetch_add(most_bytes.is_some().into(), Relaxed);
        } else if !self.spoils(2) {
            return None;
        } else if dice.chance(0.3) {
            ask.held = dice.pick(&[0, 1, NOW - 1, NOW]);
        }
        if let Some(Extent { range, parts, .. }) = &mut ask.extent {
            *parts = 0;
            let most_bytes = most_bytes.unwrap_or(u32::MAX);
            range.end = range.end.min(range.start.saturating_add(most_bytes));
        }
        let own = self.agreement(&server_key().public()).seal(&ask);
        let request = Message::new("POST /v1/sealed HTTP/1.1", own.bytes().into());
        let mut reader = own.reader();
        (reader.push(&self.true_reply(&request).await.ok()?.body)).ok()?;
        let (mut answer, mut body) = (reader.answer()?.clone(), reader.take_body().to_vec());
        if !forgets {
            self.spoil_answer(&mut answer);
            body.resize(answer.body_bytes().min(300_000), 0);
            if dice.chance(0.2) {
                dice.spoil(&mut body);
            }
        }
        Some(opened.reply(&answer, &body))
    }

    fn spoil_answer(&self, answer: &mut Answer) {
        let dice = &self.dice;
        let (period, length, wait_ms) = (dice.near(NOW), dice.near_u32(3000), dice.near_u32(100));
        answer.now_s = dice.near(answer.now_s);
        match (&mut answer.kind, dice.below(10)) {
            (kind, 0) => *kind = AnswerKind::Unchanged { newest: period },
            (kind, 1) => {
                *kind = AnswerKind::Body {
                    period,
                    length,
                    wait_ms,
                }
            }
            (kind, 2) => {
                *kind = AnswerKind::TooLarge {
                    period,
                    length,
                    wait_ms,
                }
            }
            (kind, 3) => {
                *kind = AnswerKind::Busy {
                    hints: self.hints(),
                }
            }
            (AnswerKind::Outline(outline), 4) => {
                let (outline, token, range) = (outline.clone(), dice.bytes(), 0..length);
                answer.kind = AnswerKind::Blocks(Blocks {
                    outline,
                    wait_ms,
                    token,
                    range,
                    base: None,
                });
            }
            (AnswerKind::Outline(outline), _) => self.spoil_outline(outline),
            (AnswerKind::Blocks(blocks), 4 | 5) => {
                let range = &mut blocks.range;
                *range = dice.near_u32(range.start)..dice.near_u32(range.end);
            }
            (AnswerKind::Blocks(blocks), _) => {
                self.spoil_outline(&mut blocks.outline);
                blocks.range.end = blocks.range.end.min(blocks.outline.length);
                blocks.wait_ms = wait_ms;
            }
            _ => {}
        }
    }

    /// It stays well formed, or no reader would go on.
    fn spoil_outline(&self, outline: &mut Outline) {
        let dice = &self.dice;
        match dice.below(7) {
            0 => outline.period = dice.near(outline.period),
            1 => outline.padding = dice.near_u32(outline.padding).min(outline.length),
            2 => outline.hints = self.hints(),
            3 => dice.spoil(&mut outline.tail),
            4 => outline.form = dice.pick(&[Form::List, Form::Map]),
            5 => outline.blocks[0] = dice.bytes(),
            _ => {
                outline.length = dice.near_u32(outline.length).clamp(1, 96 << 20);
                outline.padding = outline.padding.min(outline.length);
                outline.block_bytes = Outline::block_bytes_for(outline.length as usize) as u32;
                let count = outline.length.div_ceil(outline.block_bytes);
                outline.blocks.resize(count as usize, [0; 8]);
            }
        }
    }

    fn hints(&self) -> Vec<Hint> {
        let dice = &self.dice;
        let hint = |_| Hint {
            address: ([127, dice.below(9) as u8, 0, 1], dice.near(80) as u16).into(),
            second: dice.chance(0.3).then(|| "[::1]:80".parse().unwrap()),
            key: dice.pick(&[None, Some(server_key().public()), Some(PublicKey([0; 32]))]),
        };
        (0..dice.pick(&[0, 1, 16])).map(hint).collect()
    }

    fn spoil_plain(&self, reply: &mut Message) {
        let dice = &self.dice;
        match (Outline::from_bytes(&reply.body), dice.below(6)) {
            (Ok(mut outline), 0..3) => {
                self.spoil_outline(&mut outline);
                *reply = Message::new(&reply.head[0], outline.to_bytes());
            }
            (_, 0 | 3) => {
                let status = dice.pick(&[100, 200, 204, 206, 304, 400, 403, 404, 404, 416, 503]);
                reply.head[0] = format!("HTTP/1.{} {status} -", dice.pick(&[0, 1, 1]));
            }
            (_, 1) => dice.spoil(&mut reply.body),
            (_, 2) => _ = reply.head.remove(dice.below(reply.head.len())),
            _ => {
                let [a, b, c] = [0, 14_335, 200_000].map(|it| dice.near(it));
                let (name, value) = match dice.below(7) {
                    0 => ("lanternway-period", dice.near(NOW).to_string()),
                    1 => ("lanternway-wait", dice.near(100).to_string()),
                    2 => (
                        "content-length",
                        dice.near(reply.body.len() as u64).to_string(),
                    ),
                    3 => ("content-range", format!("bytes {a}-{b}/{c}")),
                    4 => ("age", a.to_string()),
                    5 => ("date", "Fri, 31 Dec 9999 23:59:59 GMT".into()),
                    _ => ("connection", "close".into()),
                };
                reply.head.retain(|line| !line.starts_with(name));
                reply.head.push(format!("{name}: {value}"));
            }
        }
    }

    async fn serve_datagrams(
        self,
        mut requests: UnboundedReceiver<Vec<u8>>,
        to_client: UnboundedSender<Vec<u8>>,
    ) {
        let (own, dice) = (new_address(), &self.dice);
        let mut replies = self.port.bind(own);
        let send = |datagram: Vec<u8>, delay| {
            let to_client = to_client.clone();
            tokio::spawn(async move {
                sleep(2 * ONE_WAY + delay).await;
                let _gone = to_client.send(datagram);
            });
        };
        loop {
            let datagrams = tokio::select! {
                biased;
                request = requests.recv() => match request {
                    Some(request) => self.handle_request(own, request).await,
                    None => return,
                },
                Some(reply) = replies.recv() => vec![reply],
            };
            for mut datagram in datagrams {
                let status = Status::parse(&datagram);
                let is_spoilt = self.spoils(if datagram.len() < 100 { 1 } else { 8 });
                match (is_spoilt.then(|| dice.below(5)), status) {
                    (None, _) => {}
                    (Some(0), _) => continue,
                    (Some(1), _) => send(datagram.clone(), dice.pause()),
                    (_, Some(mut status)) => {
                        let wait = Verdict::Wait(dice.near(100) as u16);
                        status.verdict =
                            dice.pick(&[wait, wait, wait, Verdict::Busy, Verdict::Lacks]);
                        status.sent_below = dice.near_u32(status.sent_below);
                        status.token = dice.pick(&[status.token, [0; 8], dice.bytes()]);
                        datagram = status.to_bytes();
                    }
                    _ => dice.spoil(&mut datagram),
                }
                send(datagram, Duration::ZERO);
            }
        }
    }

    /// What to answer in the true server's place. Otherwise that gets the request.
    async fn handle_request(&self, own: SocketAddr, request: Vec<u8>) -> Vec<Vec<u8>> {
        let dice = &self.dice;
        if let Some(Incoming::Question { question, .. } | Incoming::Join { question, .. }) =
            Incoming::parse(&request)
        {
            let (id, wait) = (datagram::question_id(question), dice.pause());
            if self.spoils(4) {
                return vec![match dice.below(5) {
                    0 => datagram::busy(question),
                    1 => datagram::unreadable(question),
                    2 => datagram::placed(id, wait),
                    _ => datagram::offer(id, wait * dice.pick(&[0, 1, 9]), dice.bytes()),
                }];
            }
            let most_bytes = dice.below(MAX_REPLY_BYTES) as u32;
            if let Some(reply) = self.other_sealed_reply(question, Some(most_bytes)).await {
                let parts =
                    (0..MAX_PARTS).flat_map(|it| datagram::reply_part(question, &reply, it));
                return Vec::from_iter(parts)
                    .chunks(DATAGRAM_BYTES)
                    .map(Vec::from)
                    .collect();
            }
        }
        if let (Some(pull), Conduct::ForgetsBase) = (Pull::parse(&request), self.conduct)
            && !pull.question.is_empty()
        {
            let refusal = Status {
                id: pull.id,
                token: pull.token,
                sent_below: 0,
                verdict: Verdict::Busy,
            };
            return vec![refusal.to_bytes()];
        }
        self.port.post(own, request);
        Vec::new()
    }

    fn agreement(&self, server: &PublicKey) -> Agreement {
        Agreement::dangerously_unsealed(server, self.dice.bytes())
    }
}

fn new_address() -> SocketAddr {
    static PORTS: AtomicU16 = AtomicU16::new(0);
    ([127, 99, 0, 1], PORTS.fetch_add(1, Relaxed)).into()
}

impl Transport for Hostile {
    fn connect<'a>(&'a self, _server: &'a Endpoint) -> Connecting<'a> {
        Box::pin(async {
            sleep(2 * ONE_WAY).await;
            if self.spoils(4) {
                return Err(io::ErrorKind::ConnectionRefused.into());
            }
            let (near, far) = duplex(16_384);
            tokio::spawn(self.clone().serve_stream(far));
            Ok(Box::new(near) as _)
        })
    }

    fn carries_datagrams(&self) -> bool {
        true
    }

    fn datagrams<'a>(&'a self, _server: &'a Endpoint) -> Opening<'a> {
        let ((requests, from_client), (to_client, replies)) =
            (unbounded_channel(), unbounded_channel());
        tokio::spawn(self.clone().serve_datagrams(from_client, to_client));
        Box::pin(async { Ok(Box::new(Socket(requests, replies.into())) as _) })
    }

    fn agree(&self, server: &PublicKey) -> Result<Agreement, SealError> {
        let has_bug = self.conduct == Conduct::MeetsBugInLink;
        assert!(!has_bug || self.has_met_bug.swap(true, Relaxed), "a bug");
        Ok(self.agreement(server))
    }
}

impl Datagrams for Socket {
    fn send<'a>(&'a self, datagram: &'a [u8]) -> Moving<'a> {
        let _gone = self.0.send(datagram.into());
        Box::pin(async { Ok(datagram.len()) })
    }

    fn recv<'a>(&'a self, buffer: &'a mut [u8]) -> Moving<'a> {
        Box::pin(async {
            let datagram = self.1.lock().await.recv().await;
            let datagram = datagram.ok_or(io::ErrorKind::ConnectionRefused)?;
            let length = datagram.len().min(buffer.len());
            buffer[..length].copy_from_slice(&datagram[..length]);
            Ok(length)
        })
    }
}

impl Message {
    fn new(first_line: &str, body: Vec<u8>) -> Self {
        let head = vec![first_line.into(), format!("content-length: {}", body.len())];
        Self { head, body }
    }

    async fn read(stream: &mut BufReader<DuplexStream>) -> io::Result<Self> {
        let (mut head, mut body) = (Vec::new(), Vec::new());
        loop {
            let line = (&mut *stream).lines().next_line().await?;
            let line = line.ok_or(io::ErrorKind::UnexpectedEof)?;
            if line.is_empty() {
                stream.read_exact(&mut body).await?;
                return Ok(Self { head, body });
            }
            if let Some(length) = line.strip_prefix("content-length: ") {
                body = vec![0; length.parse().unwrap()];
            }
            head.push(line);
        }
    }

    fn to_bytes(&self) -> Vec<u8> {
        [self.head.join("\r\n").as_bytes(), b"\r\n\r\n", &self.body].concat()
    }
}
