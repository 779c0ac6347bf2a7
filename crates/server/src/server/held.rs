//! Watches that come on streams: requests that are held until there is a newer list.
//!
//! All of a server's clients may wait so. Once its question is open, such a connection therefore leaves HTTP and the table
//! of connections. It has no task and no buffers, and takes no download's place.

use std::sync::Arc;

use bytes::Bytes;
use http::header::{ORIGIN, VIA};
use http::request::Parts;
use http::{Method, Response, StatusCode, Version};
use lanternway_net::seal::{Ask, SealingKey};
use lanternway_net::wire;
use tokio::sync::{Mutex, mpsc};

use super::body::Paced;
use super::downloads::Downloads;
use super::proxies::forwarded_for;
use super::scheduler::{Class, Party};
use super::socket::Socket;

/// Each costs the kernel about 4 kB. They hold twice a cache's usual clients, if none of those has datagrams.
const MAX_HELD: usize = 32_768;
/// How many may be on their way to the watchers.
const MAX_ARRIVING: usize = 1024;
/// A reply, and the packets that close its connection.
pub(super) const REPLY_BYTES: usize = 300;
/// What a client that is called so costs the link besides its delta: that reply, and a new connection with its own.
pub(super) const VISIT_BYTES: usize = 3 * REPLY_BYTES;

/// The way from the connections to the watchers.
pub(super) struct Arrivals {
    /// How many may be held.
    pub(super) room: usize,
    sender: mpsc::Sender<Held>,
    receiver: Mutex<mpsc::Receiver<Held>>,
}

/// Stands in a reply's extensions if the request is to be held, and the reply dropped.
#[derive(Clone)]
pub(super) struct Hold {
    pub(super) ask: Ask,
    pub(super) party: Party,
    is_from_page: bool,
}

pub(super) struct Held {
    pub(super) hold: Hold,
    socket: Box<Socket>,
}

impl Arrivals {
    /// They take up to half of the `spare_files`.
    pub(super) fn new(spare_files: usize) -> Self {
        let (sender, receiver) = mpsc::channel((spare_files / 8).clamp(1, MAX_ARRIVING));
        Self {
            room: (spare_files / 2).min(MAX_HELD),
            sender,
            receiver: receiver.into(),
        }
    }

    pub(super) fn add(&self, hold: Hold, mut socket: Socket) {
        socket.shrink();
        // Whatever else its peer has sent would lie in the kernel for the whole term.
        if !socket.is_quiet() {
            return;
        }
        let socket = Box::new(socket);
        if let Err(refused) = self.sender.try_send(Held { hold, socket }) {
            refused.into_inner().end(StatusCode::SERVICE_UNAVAILABLE);
        }
    }

    pub(super) async fn next(&self) -> Held {
        let held = self.receiver.lock().await.recv().await;
        held.expect("this has a sender")
    }
}

/// Opens the question of a `POST` to [`wire::WATCH_PATH`].
pub(super) async fn reply(
    downloads: &Downloads,
    key: &Arc<SealingKey>,
    party: Party,
    head: &Parts,
    question: &Bytes,
) -> Response<Paced> {
    if head.method != Method::POST {
        return downloads.refuse_method("a watch is posted", "POST");
    }
    // A proxy has few connections, and each held request would take two of them.
    let has_proxy = head.version == Version::HTTP_10
        || head.headers.contains_key(VIA)
        || forwarded_for(&head.headers).next().is_some();
    if has_proxy {
        return downloads.refuse(StatusCode::FORBIDDEN, "no request is held for a proxy");
    }
    let Ok(mut place) = downloads.uplink.admit(party, Class::Small) else {
        return downloads.shed(wire::BUSY, false);
    };
    place.turn_to_open().await;
    let (key, question) = (key.clone(), question.clone());
    match downloads.workers.run(move || key.open(&question)).await {
        Ok(opened) => {
            let mut reply = Response::new(Paced::at_once(Bytes::new()));
            reply.extensions_mut().insert(Hold {
                ask: opened.ask.clone(),
                party,
                is_from_page: head.headers.contains_key(ORIGIN),
            });
            reply
        }
        Err(error) => downloads.refuse(StatusCode::BAD_REQUEST, &error.to_string()),
    }
}

impl Held {
    pub(super) fn has_left(&mut self) -> bool {
        !self.socket.is_quiet()
    }

    /// Answers with a bare status, and closes the connection.
    pub(super) fn end(mut self, status: StatusCode) {
        let for_page = match self.hold.is_from_page {
            true => "access-control-allow-origin: *\r\n",
            false => "",
        };
        let reply = format!(
            "HTTP/1.1 {status}\r\ncache-control: no-store\r\nconnection: close\r\n{for_page}\r\n"
        );
        self.socket.write_last(reply.as_bytes());
    }
}
