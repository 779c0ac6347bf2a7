//! A middlebox in front of a cache, on loopback. It records all that passes, and can meddle.

use std::collections::hash_map::{Entry, HashMap};
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use lanternway_net::datagram::{self, Incoming};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UdpSocket};

#[derive(Clone, Copy, Debug, Default)]
pub enum OnDatagrams {
    #[default]
    Pass,
    Drop,
    SayBusy,
    SayUnreadable,
}

#[derive(Clone, Copy, Debug, Default)]
pub enum OnStreams {
    #[default]
    Pass,
    Hold,
    /// Answers with this status, and no body.
    Say(u16),
}

/// One datagram from the client, or one connection's request and reply.
#[derive(Clone, Debug, PartialEq)]
pub enum Seen {
    Datagram { port: u16, bytes: Vec<u8> },
    Stream { request: Vec<u8>, reply: Vec<u8> },
}

#[derive(Clone, Default)]
pub struct Tap {
    conduct: Arc<Mutex<(OnDatagrams, OnStreams)>>,
    seen: Arc<Mutex<Vec<Seen>>>,
}

impl Tap {
    /// Returns the address that stands for `cache`. It needs a runtime.
    pub async fn start(&self, cache: SocketAddr) -> SocketAddr {
        loop {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let address = listener.local_addr().unwrap();
            if let Ok(socket) = UdpSocket::bind(address).await {
                tokio::spawn(self.clone().accept(listener, cache));
                tokio::spawn(self.clone().receive(socket.into(), cache));
                return address;
            }
        }
    }

    pub fn set(&self, datagrams: OnDatagrams, streams: OnStreams) {
        *self.conduct.lock().unwrap() = (datagrams, streams);
    }

    /// What it has seen since the last call.
    pub fn take(&self) -> Vec<Seen> {
        std::mem::take(&mut self.seen.lock().unwrap())
    }

    async fn accept(self, listener: TcpListener, cache: SocketAddr) {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(self.clone().carry_stream(client, cache));
        }
    }

    async fn carry_stream(self, mut client: TcpStream, cache: SocketAddr) -> io::Result<()> {
        let (mut request, mut reply) = (Vec::new(), Vec::new());
        while !is_whole(&request) {
            if client.read_buf(&mut request).await? == 0 {
                return Ok(());
            }
        }
        let conduct = self.conduct.lock().unwrap().1;
        match conduct {
            OnStreams::Pass => {
                let mut cache = TcpStream::connect(cache).await?;
                cache.write_all(&request).await?;
                while !is_whole(&reply) && cache.read_buf(&mut reply).await? > 0 {}
            }
            OnStreams::Hold => return client.read_u8().await.map(drop),
            OnStreams::Say(status) => {
                reply = format!("HTTP/1.1 {status} -\r\ncontent-length: 0\r\n\r\n").into();
            }
        }
        self.seen.lock().unwrap().push(Seen::Stream {
            request,
            reply: reply.clone(),
        });
        client.write_all(&reply).await
    }

    async fn receive(self, front: Arc<UdpSocket>, cache: SocketAddr) -> io::Result<()> {
        let (mut buffer, mut backs) = ([0; 2048], HashMap::new());
        loop {
            let (length, client) = front.recv_from(&mut buffer).await?;
            let (port, bytes) = (client.port(), buffer[..length].to_vec());
            let conduct = self.conduct.lock().unwrap().0;
            let seen = Seen::Datagram {
                port,
                bytes: bytes.clone(),
            };
            self.seen.lock().unwrap().push(seen);
            let forged = match (conduct, Incoming::parse(&bytes)) {
                (OnDatagrams::SayBusy, Some(Incoming::Question { question, .. })) => {
                    datagram::busy(question)
                }
                (OnDatagrams::SayUnreadable, Some(Incoming::Question { question, .. })) => {
                    datagram::unreadable(question)
                }
                (OnDatagrams::Pass, _) => {
                    // A cache's token is for one port, so each client keeps its own.
                    if let Entry::Vacant(place) = backs.entry(client) {
                        let back = Arc::new(UdpSocket::bind("127.0.0.1:0").await?);
                        tokio::spawn(carry_replies(back.clone(), front.clone(), client));
                        place.insert(back);
                    }
                    backs[&client].send_to(&bytes, cache).await?;
                    continue;
                }
                _ => continue,
            };
            front.send_to(&forged, client).await?;
        }
    }
}

async fn carry_replies(
    back: Arc<UdpSocket>,
    front: Arc<UdpSocket>,
    client: SocketAddr,
) -> io::Result<()> {
    let mut buffer = [0; 2048];
    loop {
        let length = back.recv(&mut buffer).await?;
        front.send_to(&buffer[..length], client).await?;
    }
}

/// An HTTP message's head, and its body.
pub fn split(message: &[u8]) -> Option<(&str, &[u8])> {
    let end = message.windows(4).position(|four| four == b"\r\n\r\n")?;
    Some((str::from_utf8(&message[..end]).ok()?, &message[end + 4..]))
}

fn is_whole(message: &[u8]) -> bool {
    split(message).is_some_and(|(head, body)| {
        let mut lines = head.lines();
        let length = lines.find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
        body.len() >= length.unwrap_or(0)
    })
}
