//! A bad cache's datagrams: passed to and from the real cache, or answered falsely.

mod pulls;

use std::collections::HashMap;
use std::convert::Infallible;
use std::future::poll_fn;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use lanternway_net::Transport as _;
use lanternway_net::datagram::{
    self, DATAGRAM_BYTES, Incoming, MAX_PARTS, PART_BYTES, question_id,
};
use lanternway_net::pull::{LEASE, Pull};
use lanternway_net::seal::{AnswerKind, QUESTION_BYTES, ReplyWriter};
use lanternway_server::Carrier;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::kind::{BadCache, Misconduct};
use super::upstream::Upstream;
use super::{Conduct, sealed};
use pulls::Transfer;

/// A client's port is forgotten after this much silence both ways.
const IDLE: Duration = LEASE.saturating_mul(2);
/// Which of the full datagrams to a client that pulls a snapshot is false. It is past the first flight.
const FALSE_PIECE: usize = 8;
/// Short enough that no other line seems worth joining.
const FALSE_PROMISE: Duration = Duration::from_millis(200);

/// All that passes between the cache and one port of one client.
pub(super) struct Session {
    public: Arc<dyn Carrier>,
    pub upstream: Arc<Upstream>,
    pub client: SocketAddr,
    requests: mpsc::UnboundedReceiver<Vec<u8>>,
}

pub(super) async fn serve(
    public: Arc<dyn Carrier>,
    upstream: Arc<Upstream>,
    conduct: Conduct,
) -> Infallible {
    let (mut sessions, mut tasks) = (
        HashMap::<_, mpsc::UnboundedSender<_>>::new(),
        JoinSet::new(),
    );
    let mut buffer = [0; DATAGRAM_BYTES];
    loop {
        let (length, client) = poll_fn(|context| public.poll_receive(context, &mut buffer)).await;
        while let Some(Ok(ended)) = tasks.try_join_next() {
            sessions.remove(&ended);
        }
        let open = || {
            let (sender, requests) = mpsc::unbounded_channel();
            let session = Session {
                public: public.clone(),
                upstream: upstream.clone(),
                client,
                requests,
            };
            tasks.spawn(session.run(conduct.borrow().clone()));
            sender
        };
        let _lost = (sessions.entry(client).or_insert_with(open)).send(buffer[..length].to_vec());
        tokio::task::coop::consume_budget().await;
    }
}

impl Session {
    /// Returns the client's address, once it has gone.
    async fn run(mut self, conduct: Option<Arc<Misconduct>>) -> SocketAddr {
        // After an error the client hears nothing, as if its datagrams were lost.
        let _ = match conduct {
            Some(conduct) if conduct.how == BadCache::Silent => Ok(()),
            Some(conduct) if !conduct.how.serves_deltas() => self.lie(&conduct).await,
            conduct => {
                (self.pass_on(conduct.is_some_and(|it| it.how == BadCache::FalseRange))).await
            }
        };
        self.client
    }

    /// Sends datagrams that lie end to end.
    pub fn send(&self, datagrams: &[u8]) {
        for datagram in datagrams.chunks(DATAGRAM_BYTES) {
            self.public.send(self.client, datagram);
        }
    }

    /// The real cache tells clients apart by address and port, so each gets a socket of its own.
    async fn pass_on(&mut self, spoils_snapshot: bool) -> anyhow::Result<()> {
        let path = (self.upstream.medium).from(Some(stand_in(self.client.ip())));
        let inner = path.datagrams(&self.upstream.cache.into()).await?;
        let (mut reply, mut is_spoiling, mut full_count) = ([0; DATAGRAM_BYTES], false, 0);
        loop {
            tokio::select! {
                biased;
                Some(request) = self.requests.recv() => {
                    is_spoiling |= spoils_snapshot && Pull::parse(&request).is_some_and(|pull| pull.question.is_empty());
                    inner.send(&request).await?;
                }
                length = inner.recv(&mut reply) => {
                    let length = length?;
                    if is_spoiling && length == DATAGRAM_BYTES {
                        full_count += 1;
                        reply[length - 1] ^= u8::from(full_count == FALSE_PIECE);
                    }
                    self.send(&reply[..length]);
                }
                () = tokio::time::sleep(IDLE) => return Ok(()),
            }
        }
    }

    async fn lie(&mut self, conduct: &Misconduct) -> anyhow::Result<()> {
        // Every part of a question must come from one sealed reply.
        let mut last: Option<([u8; QUESTION_BYTES], Vec<u8>)> = None;
        let (mut transfer, mut heard) = (None::<Transfer>, Instant::now());
        loop {
            let due = transfer.as_ref().and_then(Transfer::due);
            let request = tokio::select! {
                biased;
                Some(request) = self.requests.recv() => request,
                () = sleep_until(heard + IDLE) => return Ok(()),
                () = sleep_until(due.unwrap_or(heard)), if due.is_some() => {
                    transfer.iter_mut().for_each(|transfer| transfer.send_next(self));
                    continue;
                }
            };
            heard = Instant::now();
            let promises = conduct.how == BadCache::FalsePromises;
            // An empty queue draws clients.
            let offer = |id| self.send(&datagram::offer(id, Duration::ZERO, pulls::TOKEN));
            let mut asked = None;
            match (Incoming::parse(&request), Pull::parse(&request)) {
                (Some(Incoming::Probe(id)), _) => self.send(&datagram::wait(id, Duration::ZERO)),
                (Some(Incoming::Knock(id)), _) => offer(id),
                (Some(Incoming::Question { question, .. }), _) if promises => {
                    offer(question_id(question))
                }
                (Some(Incoming::Question { question, part, .. }), _) => {
                    asked = Some((question, 1 << part))
                }
                // It will never call, so that its clients wait for as long as they can be made to.
                (Some(Incoming::Watch { question, .. }), _) => {
                    self.send(&datagram::placed(question_id(question), Duration::ZERO))
                }
                (None, None) | (Some(Incoming::Join { parts: 0, .. }), _) => {}
                (Some(Incoming::Join { question, .. }), _) if promises => {
                    self.send(&datagram::placed(question_id(question), FALSE_PROMISE))
                }
                (
                    Some(Incoming::Join {
                        question, parts, ..
                    }),
                    _,
                ) => asked = Some((question, parts)),
                (None, Some(pull)) => {
                    pulls::handle(self, conduct, &mut transfer, pull, request.len()).await?
                }
            }
            if let Some((question, parts)) = asked {
                let reply = match last.take() {
                    Some((known, reply)) if known == *question => reply,
                    _ => self.seal(conduct, question).await?,
                };
                for part in (0..MAX_PARTS).filter(|part| parts & 1 << part != 0) {
                    self.send(&datagram::reply_part(question, &reply, part));
                }
                last = Some((*question, reply));
            }
        }
    }

    async fn seal(
        &self,
        conduct: &Misconduct,
        question: &[u8; QUESTION_BYTES],
    ) -> anyhow::Result<Vec<u8>> {
        let opened = self.upstream.key.open(question)?;
        let (mut answer, mut bytes) = sealed::answer(&self.upstream, conduct, &opened.ask).await?;
        let parts = (opened.ask.extent.as_ref())
            .map_or(MAX_PARTS, |extent| extent.parts.clamp(1, MAX_PARTS));
        if let AnswerKind::Blocks(blocks) = &mut answer.kind {
            blocks.token = pulls::TOKEN;
        }
        let room_bytes = match conduct.how.is_slow_or_endless() {
            true => 0,
            false => ReplyWriter::room_after(&answer, usize::from(parts) * PART_BYTES),
        };
        match answer.kind {
            AnswerKind::Blocks(ref mut blocks) => {
                bytes.truncate(room_bytes);
                blocks.range.end = blocks.range.start + bytes.len() as u32;
            }
            // Such a client can't pull, so it is sent to a stream.
            AnswerKind::Body {
                period,
                length,
                wait_ms,
            } if bytes.len() > room_bytes => {
                answer.kind = AnswerKind::TooLarge {
                    period,
                    length,
                    wait_ms,
                };
                bytes.clear();
            }
            _ => {}
        }
        let mut reply = opened.reply(&answer, &bytes);
        if conduct.how == BadCache::Truncated {
            reply.truncate(reply.len() / 2);
        }
        Ok(reply)
    }
}

/// A loopback address that isn't shaped, and keeps clients of different ranges apart.
pub(super) fn stand_in(client: IpAddr) -> Ipv4Addr {
    match client {
        IpAddr::V4(client) => {
            let [_, wide, narrow, host] = client.octets();
            Ipv4Addr::new(127, 1 + wide % 63, narrow, host)
        }
        IpAddr::V6(_) => Ipv4Addr::LOCALHOST,
    }
}
