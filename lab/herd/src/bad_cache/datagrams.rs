//! A bad cache's datagrams: passed to and from the real cache, or answered falsely.

use std::collections::HashMap;
use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use lanternway_net::Transport as _;
use lanternway_net::datagram::{self, DATAGRAM_BYTES, Id, Incoming, MAX_PARTS};
use lanternway_net::seal::{Answer, AnswerKind, QUESTION_BYTES};
use lanternway_server::Carrier;
use tokio::sync::OnceCell;

use super::kind::{BadCache, Misconduct};
use super::sealed;
use super::upstream::Upstream;

/// Exchanges are forgotten once twice this many have come after them.
const REMEMBERED: usize = 16_384;

/// Who asked, and the sealed reply, which every part of an exchange must come from.
struct Exchange {
    client: SocketAddr,
    reply: OnceCell<Vec<u8>>,
}

pub(super) async fn serve(
    public: Arc<dyn Carrier>,
    upstream: Arc<Upstream>,
    conduct: super::Conduct,
) -> io::Result<Infallible> {
    let inner = upstream.path.datagrams(&upstream.cache.into()).await?;
    let (mut recent, mut older) = (HashMap::<Id, Arc<Exchange>>::new(), HashMap::new());
    let (mut request, mut reply) = ([0; DATAGRAM_BYTES], [0; DATAGRAM_BYTES]);
    // A datagram that can't be sent is one more that was lost.
    loop {
        let (length, client) = tokio::select! {
            biased;
            received = inner.recv(&mut reply) => {
                // An error says that the real cache is down for now.
                let reply = &reply[..received.unwrap_or(0)];
                if let Some(id) = datagram::reply_id(reply)
                    && let Some(exchange) = recent.get(&id).or(older.get(&id))
                {
                    public.send(exchange.client, reply);
                }
                continue;
            }
            received = poll_fn(|context| public.poll_receive(context, &mut request)) => received,
        };
        let Some(incoming) = Incoming::parse(&request[..length]) else {
            continue;
        };
        let id = match incoming {
            Incoming::Question { question, .. } => question.as_chunks().0[0],
            Incoming::Probe(id) => id,
        };
        if recent.len() >= REMEMBERED {
            older = std::mem::take(&mut recent);
        }
        let new = || {
            Arc::new(Exchange {
                client,
                reply: OnceCell::new(),
            })
        };
        let exchange = recent.entry(id).or_insert_with(new).clone();
        let conduct = conduct.borrow().clone();
        let lies = |conduct: &Arc<Misconduct>| !conduct.how.serves_deltas();
        match (conduct.filter(lies), incoming) {
            (None, _) => drop(inner.send(&request[..length]).await),
            (Some(conduct), _) if conduct.how == BadCache::Silent => {}
            // An empty queue draws clients.
            (Some(_), Incoming::Probe(id)) => {
                public.send(client, &datagram::wait(id, Duration::ZERO))
            }
            (Some(conduct), Incoming::Question { question, part }) => {
                let (public, upstream, question) = (public.clone(), upstream.clone(), *question);
                tokio::spawn(async move {
                    let seal = || seal(&upstream, &conduct, &question);
                    let reply = exchange.reply.get_or_try_init(seal).await?;
                    for fragment in
                        datagram::reply_part(&question, reply, part).chunks(DATAGRAM_BYTES)
                    {
                        public.send(client, fragment);
                    }
                    anyhow::Ok(())
                });
            }
        }
    }
}

async fn seal(
    upstream: &Upstream,
    conduct: &Misconduct,
    question: &[u8; QUESTION_BYTES],
) -> anyhow::Result<Vec<u8>> {
    let opened = upstream.key.open(question)?;
    let (answer, bytes) = sealed::answer(upstream, conduct, &opened.ask).await?;
    // Only a stream can be slow or endless, so such a cache sends its clients to one.
    let wants_stream = matches!(conduct.how, BadCache::Trickling | BadCache::Expanding);
    if let AnswerKind::Body {
        period,
        length,
        wait_ms,
    } = answer.kind
        && (wants_stream || datagram::parts_for(bytes.len()) > MAX_PARTS)
    {
        let kind = AnswerKind::TooLarge {
            period,
            length,
            wait_ms,
        };
        return Ok(opened.reply(&Answer { kind, ..answer }, &[]));
    }
    let mut reply = opened.reply(&answer, &bytes);
    if conduct.how == BadCache::Truncated {
        reply.truncate(reply.len() / 2);
    }
    Ok(reply)
}
