//! The public ports of nine authorities that a test plays.

use std::future::poll_fn;
use std::task::Poll;

use lanternway_format::testing::TestNetwork;
use lanternway_format::{Digest, NetworkFile, Period, SignedDescriptor, ToldTime};
use lanternway_net::{Clock, wire};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

pub struct Seats(Vec<TcpListener>);

/// A request that has yet to be answered.
pub struct Request {
    pub seat: usize,
    pub path: String,
    body: Vec<u8>,
    stream: TcpStream,
}

impl Seats {
    pub async fn bind() -> Self {
        let mut listeners = Vec::new();
        for _ in 0..9 {
            listeners.push(TcpListener::bind("127.0.0.1:0").await.unwrap());
        }
        Self(listeners)
    }

    pub fn put_in(&self, file: &mut NetworkFile) {
        for (member, listener) in file.authorities.iter_mut().zip(&self.0) {
            member.url = format!("http://{}", listener.local_addr().unwrap());
        }
    }

    pub async fn next(&self) -> Request {
        loop {
            let accepted = poll_fn(|cx| {
                let mut polled = self.0.iter().map(|it| it.poll_accept(cx)).enumerate();
                let ready = polled.find(|(_, it)| it.is_ready());
                ready.map_or(Poll::Pending, |(seat, it)| {
                    it.map(|it| (seat, it.unwrap().0))
                })
            });
            let (seat, stream) = accepted.await;
            if let Some(request) = Request::read(seat, stream).await {
                return request;
            }
        }
    }

    /// Tells the time, and hangs up on all else, until an upload comes.
    #[allow(dead_code, reason = "some tests answer uploads")]
    pub async fn first_upload(&self, net: &TestNetwork) -> SignedDescriptor {
        loop {
            let request = self.next().await;
            if let Some(upload) = request.upload() {
                return upload;
            }
            if let Some(answer) = request.time(net, None) {
                request.answer(200, "", &answer).await;
            }
        }
    }
}

impl Request {
    async fn read(seat: usize, stream: TcpStream) -> Option<Self> {
        let (mut stream, mut head) = (BufReader::new(stream), String::new());
        while stream.read_line(&mut head).await.ok()? > 2 {}
        let length = (head.lines()).find_map(|it| it.strip_prefix("content-length: "));
        let mut body = vec![0; length.map_or(0, |it| it.parse().unwrap())];
        stream.read_exact(&mut body).await.ok()?;
        let (path, stream) = (head.split(' ').nth(1)?.into(), stream.into_inner());
        Some(Self {
            seat,
            path,
            body,
            stream,
        })
    }

    pub fn upload(&self) -> Option<SignedDescriptor> {
        SignedDescriptor::parse(self.body.clone().into()).ok()
    }

    /// That of a question for a testimony or for the time.
    pub fn nonce(&self) -> Option<Digest> {
        self.path.strip_prefix(wire::TESTIMONY_PREFIX)?.parse().ok()
    }

    /// The answer, if it asks for the time. Its lead makes that this revision, if there is one.
    pub fn time(&self, net: &TestNetwork, revision: Option<u32>) -> Option<Vec<u8>> {
        let (nonce, time) = (
            self.nonce().filter(ToldTime::is_asked_by)?,
            Clock::system().now(),
        );
        let told = ToldTime {
            time,
            lead_s: revision.map_or(0, |it| it - time.as_secs() as u32),
            in_use: Period(0),
        };
        Some(told.sign(&net.network, &net.signers[self.seat], &nonce))
    }

    pub async fn answer(mut self, status: u16, headers: &str, body: &[u8]) {
        let length = body.len();
        let head = format!("HTTP/1.1 {status} -\r\n{headers}content-length: {length}\r\n\r\n");
        let _hung_up = self
            .stream
            .write_all(&[head.as_bytes(), body].concat())
            .await;
    }
}
