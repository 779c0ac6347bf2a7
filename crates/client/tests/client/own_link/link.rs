//! A client's own link, in virtual time. Behind it are a [`Stage`]'s servers, which here answer datagrams too.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use lanternway_net::datagram::{self, DATAGRAM_BYTES, Incoming, MAX_PARTS, question_id};
use lanternway_net::seal::{Answer, AnswerKind, QUESTION_BYTES};
use lanternway_net::{Connecting, Datagrams, Endpoint, Moving, Opening, Stream, Transport};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream, duplex, split};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{Instant, sleep, sleep_until};

use crate::mock::{Content, address};
use crate::scripted::{Call, SECOND, Stage, key};

const TOKEN: [u8; 8] = [1; 8];

/// What becomes of a packet that isn't let through.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Barrier {
    Drops,
    /// An ICMP error or a reset comes back at once.
    Rejects,
    /// A proxy accepts each connection, and hangs up.
    HangsUp,
    /// A proxy or a captive portal answers each request with this status and body.
    Answers(u16, &'static str),
}

#[derive(Clone, Debug, Default)]
pub struct Shape {
    /// Whether a modem accepts each connection at once, and then makes its own.
    pub splits_tcp: bool,
    /// Longer datagrams than these are dropped, on the way up and on the way down.
    pub mtus: Option<(usize, usize)>,
    pub against_datagrams: Option<Barrier>,
    pub against_streams: Option<Barrier>,
    /// Each holds up everything for its time.
    pub outages: Vec<(Range<Instant>, Barrier)>,
    /// These servers are out of reach, while the others aren't.
    pub cut_off: Option<(BTreeSet<u16>, Barrier)>,
}

#[derive(Clone)]
pub struct Link {
    stage: Stage,
    /// What the servers answer by datagram, and after how long a wait in their lines.
    pub served: Arc<Mutex<(Content, Duration)>>,
    pub shape: Arc<Mutex<Shape>>,
    /// The servers that a packet was sent to, whether or not it arrived.
    pub addressed: Arc<Mutex<BTreeSet<u16>>>,
}

impl Link {
    pub fn new(stage: &Stage, content: &Content, shape: Shape) -> Self {
        Self {
            stage: stage.clone(),
            served: Arc::new(Mutex::new((content.clone(), Duration::ZERO))),
            shape: Arc::new(Mutex::new(shape)),
            addressed: Arc::default(),
        }
    }

    fn address(&self, server: &Endpoint) -> u16 {
        let number = server.port - address(0).port();
        self.addressed.lock().unwrap().insert(number);
        number
    }

    fn barrier(&self, number: u16, is_stream: bool) -> Option<Barrier> {
        let shape = self.shape.lock().unwrap();
        let outage = (shape.outages.iter()).find(|it| it.0.contains(&Instant::now()));
        let cut = shape.cut_off.as_ref().filter(|it| it.0.contains(&number));
        let lasting = match is_stream {
            true => shape.against_streams,
            false => shape.against_datagrams,
        };
        // The nearest to the client comes first.
        outage.map(|it| it.1).or(lasting).or(cut.map(|it| it.1))
    }

    /// Waits as TCP does, with doubling pauses, until a packet isn't dropped.
    async fn retransmit(&self, number: u16, mut pause: Duration) -> Option<Barrier> {
        while self.barrier(number, true) == Some(Barrier::Drops) {
            sleep(pause).await;
            pause *= 2;
        }
        self.barrier(number, true)
    }

    async fn dial(&self, server: &Endpoint) -> io::Result<Box<dyn Stream>> {
        let (near, far) = duplex(64 * 1024);
        let number = self.address(server);
        match self.retransmit(number, SECOND).await {
            Some(Barrier::Answers(status, body)) => _ = tokio::spawn(reply(far, status, body)),
            Some(Barrier::HangsUp) => {}
            Some(_) => return Err(io::ErrorKind::ConnectionRefused.into()),
            None => {
                let (link, stream) = (self.clone(), self.stage.connect(server).await?);
                tokio::spawn(async move {
                    let ((from_near, to_near), (from_far, to_far)) = (split(far), split(stream));
                    tokio::select! {
                        _ = link.carry(number, from_near, to_far) => {}
                        _ = link.carry(number, from_far, to_near) => {}
                    }
                });
            }
        }
        Ok(Box::new(near))
    }

    async fn carry(
        &self,
        number: u16,
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let mut packet = [0; 1448];
        while let length @ 1.. = from.read(&mut packet).await?
            && self.retransmit(number, SECOND / 5).await.is_none()
        {
            to.write_all(&packet[..length]).await?;
        }
        Ok(())
    }
}

async fn reply(stream: DuplexStream, status: u16, body: &str) -> io::Result<()> {
    (Call::read(stream).await?.reply(status, "", body.as_bytes())).await
}

impl Transport for Link {
    fn connect<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a> {
        if !self.shape.lock().unwrap().splits_tcp {
            return Box::pin(self.dial(server));
        }
        let ((near, mut modem), link, server) = (duplex(64 * 1024), self.clone(), server.clone());
        tokio::spawn(async move {
            tokio::io::copy_bidirectional(&mut modem, &mut link.dial(&server).await?).await
        });
        Box::pin(async { Ok(Box::new(near) as Box<dyn Stream>) })
    }

    fn carries_datagrams(&self) -> bool {
        true
    }

    fn datagrams<'a>(&'a self, server: &'a Endpoint) -> Opening<'a> {
        let (replies, incoming) = unbounded_channel();
        let socket = Socket {
            link: self.clone(),
            number: self.address(server),
            replies,
            incoming: incoming.into(),
            sealed: Mutex::default(),
        };
        Box::pin(async { Ok(Box::new(socket) as _) })
    }
}

/// The client's socket, and the server at its other end.
struct Socket {
    link: Link,
    number: u16,
    replies: UnboundedSender<Vec<u8>>,
    incoming: tokio::sync::Mutex<UnboundedReceiver<Vec<u8>>>,
    /// The reply to its one question, and when its turn comes.
    sealed: Mutex<Option<(Vec<u8>, Instant)>>,
}

impl Socket {
    fn serve(&self, request: &[u8]) {
        let (now, wait) = (Instant::now(), self.link.served.lock().unwrap().1);
        match Incoming::parse(request) {
            Some(Incoming::Question { question, part, .. }) if wait.is_zero() => {
                self.answer(question, 1 << part);
            }
            Some(Incoming::Question { question, .. }) => {
                self.reply(now, datagram::offer(question_id(question), wait, TOKEN));
            }
            Some(Incoming::Knock(id)) => self.reply(now, datagram::offer(id, wait, TOKEN)),
            Some(Incoming::Join {
                question,
                parts: parts @ 1..,
                ..
            }) => {
                let wait = self.answer(question, parts) - now;
                if !wait.is_zero() {
                    self.reply(now, datagram::placed(question_id(question), wait));
                }
            }
            _ => {}
        }
    }

    /// Returns when these parts are sent.
    fn answer(&self, question: &[u8; QUESTION_BYTES], parts: u8) -> Instant {
        let mut sealed = self.sealed.lock().unwrap();
        let (reply, turn) = sealed.get_or_insert_with(|| {
            let opened = key(self.number).open(question).unwrap();
            let (content, wait) = self.link.served.lock().unwrap().clone();
            let (kind, body) = match content(opened.ask.held) {
                (newest, None) => (AnswerKind::Unchanged { newest }, Bytes::new()),
                (period, Some(update)) => {
                    let (length, wait_ms) = (update.len() as u32, 0);
                    let kind = AnswerKind::Body {
                        period,
                        length,
                        wait_ms,
                    };
                    (kind, update)
                }
            };
            let now_s = self.link.stage.now().as_secs();
            let reply = opened.reply(&Answer { now_s, kind }, &body);
            (reply, Instant::now() + wait)
        });
        let turn = Instant::now().max(*turn);
        for part in (0..MAX_PARTS).filter(|part| parts >> part & 1 == 1) {
            for fragment in datagram::reply_part(question, reply, part).chunks(DATAGRAM_BYTES) {
                self.reply(turn, fragment.to_vec());
            }
        }
        turn
    }

    fn reply(&self, at: Instant, datagram: Vec<u8>) {
        let (link, number, replies) = (self.link.clone(), self.number, self.replies.clone());
        tokio::spawn(async move {
            sleep_until(at + link.stage.round_trip).await;
            let mtus = link.shape.lock().unwrap().mtus;
            if link.barrier(number, false).is_none() && mtus.is_none_or(|it| datagram.len() <= it.1)
            {
                let _closed = replies.send(datagram);
            }
        });
    }
}

impl Datagrams for Socket {
    fn send<'a>(&'a self, datagram: &'a [u8]) -> Moving<'a> {
        let mtus = self.link.shape.lock().unwrap().mtus;
        Box::pin(async move {
            match self.link.barrier(self.number, false) {
                Some(Barrier::Rejects) => return Err(io::ErrorKind::ConnectionRefused.into()),
                None if mtus.is_none_or(|it| datagram.len() <= it.0) => self.serve(datagram),
                _ => {}
            }
            Ok(datagram.len())
        })
    }

    fn recv<'a>(&'a self, buffer: &'a mut [u8]) -> Moving<'a> {
        Box::pin(async {
            let datagram = self.incoming.lock().await.recv().await.unwrap();
            buffer[..datagram.len()].copy_from_slice(&datagram);
            Ok(datagram.len())
        })
    }
}
