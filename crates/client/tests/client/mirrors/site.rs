//! Web servers in memory, which serve mirrors' files. Every other address is blocked.

use std::collections::HashMap;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll};
use std::time::Duration;

use lanternway_codec::mirror::{INDEX_PATH, Index, Publisher};
use lanternway_format::{Document, Period, Timestamp};
use lanternway_net::{Connecting, Endpoint, Stream, Transport};
use tokio::io::{
    AsyncBufReadExt, AsyncRead, AsyncWriteExt, BufReader, DuplexStream, ReadBuf, ReadHalf,
};
use tokio::time::sleep;

use crate::mock::{Links, ROUND_TRIP};

/// Where a list can name a cache that is the site `a.test`.
pub const A_BY_ADDRESS: &str = "127.0.0.1:80";

#[derive(Clone, Default)]
pub struct Site(Arc<Mutex<State>>);

type Headers = Box<dyn Fn(&str) -> String + Send>;

#[derive(Default)]
pub struct State {
    pub files: HashMap<String, Vec<u8>>,
    /// Each request's path in the folder, and the byte that it starts at.
    pub requests: Vec<(String, usize)>,
    pub connections: usize,
    /// No byte of a file is sent from this one on.
    pub breaks_at: Option<usize>,
    /// Each connection breaks after so much of a body.
    pub breaks_after: Option<usize>,
    pub cut: Option<Cut>,
    pub ignores_ranges: bool,
    /// How much longer than a round trip each reply takes.
    pub delay: Duration,
    /// How long each kilobyte of a reply takes.
    pub time_per_kb: Duration,
    /// If set, every URL is answered for ever as it was at first, as by a proxy.
    pub remembered: Option<HashMap<String, Option<Vec<u8>>>>,
    /// The status, headers and body that stand for a missing file, in place of a 404.
    pub for_missing: Option<(u16, &'static str, &'static str)>,
    /// Gives more headers for the reply to a URL.
    pub headers: Option<Headers>,
    /// Called on the client's own task, as it closes a connection.
    pub on_close: Option<Box<dyn Fn() + Send>>,
    publisher: Publisher,
    periods: Vec<Period>,
}

/// What the path does to each connection.
#[derive(Clone, Copy, Debug)]
pub struct Cut {
    /// So much passes, of all its replies together.
    pub after_bytes: usize,
    /// A reply goes in records of this length, as with TLS, and none can be read in part.
    pub record_bytes: usize,
    pub is_silent: bool,
}

impl Site {
    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }

    pub fn publish(&self, history: &[Document], start: u64, target: u64) {
        let load = |period| history.iter().find(|it| it.period() == period).cloned();
        let [start, target] = [start, target].map(|it| load(Period(it)).unwrap());
        let state = &mut *self.state();
        let files = state.publisher.files(&target, &start, load);
        state
            .files
            .extend(files.into_iter().map(|it| (it.path, it.bytes)));
        state.periods.push(target.period());
        let index = Index {
            network: target.body().network,
            periods: state.periods.clone(),
        };
        state
            .files
            .insert(INDEX_PATH.into(), index.to_text().into());
    }

    pub fn tell_time(&self, clock: impl Fn() -> Timestamp + Send + 'static, age_s: u64) {
        self.state().headers = Some(Box::new(move |url| {
            let age_s = if url.contains('?') { 0 } else { age_s };
            time_headers(clock(), age_s)
        }));
    }

    /// As a proxy does that has kept each reply for so long, unless its URL has a query.
    pub fn tell_time_of_copy(&self, clock: impl Fn() -> Timestamp + Send + 'static, age: Duration) {
        self.state().headers = Some(Box::new(move |url| {
            let age = age * u32::from(!url.contains('?'));
            time_headers(clock() - age, age.as_secs())
        }));
    }

    /// Replaces the index of the network that `list` is of.
    pub fn name_only(&self, list: &Document, periods: &[u64]) {
        let index = Index {
            network: list.body().network,
            periods: periods.iter().copied().map(Period).collect(),
        };
        (self.state().files).insert(INDEX_PATH.into(), index.to_text().into());
    }

    /// The paths asked for since the last call.
    pub fn take_paths(&self) -> Vec<String> {
        self.state().requests.drain(..).map(|it| it.0).collect()
    }

    async fn serve(self, stream: impl Stream) -> io::Result<()> {
        let mut stream = BufReader::new(stream);
        self.state().connections += 1;
        let mut sent_bytes = 0;
        loop {
            let mut head = String::new();
            while !head.ends_with("\r\n\r\n") {
                if stream.read_line(&mut head).await? == 0 {
                    return Ok(());
                }
            }
            let (mut reply, is_whole) = self.state().reply(&head);
            let cut = (self.state().cut).filter(|it| sent_bytes + reply.len() > it.after_bytes);
            if let Some(cut) = cut {
                reply
                    .truncate((cut.after_bytes - sent_bytes) / cut.record_bytes * cut.record_bytes);
            }
            sent_bytes += reply.len();
            let delay = self.state().delay;
            sleep(ROUND_TRIP + delay).await;
            let time_per_kb = self.state().time_per_kb;
            for kb in reply.chunks(1000) {
                stream.write_all(kb).await?;
                if !time_per_kb.is_zero() {
                    sleep(time_per_kb).await;
                }
            }
            if cut.is_some_and(|it| it.is_silent) {
                return tokio::io::copy(&mut stream, &mut tokio::io::sink())
                    .await
                    .map(drop);
            }
            if !is_whole || cut.is_some() {
                return Ok(());
            }
        }
    }
}

fn time_headers(date: Timestamp, age_s: u64) -> String {
    let date = std::time::UNIX_EPOCH + Duration::from_secs(date.as_secs());
    format!(
        "date: {}\r\nage: {age_s}\r\n",
        httpdate::fmt_http_date(date)
    )
}

impl State {
    fn reply(&mut self, head: &str) -> (Vec<u8>, bool) {
        let url = head.split(' ').nth(1).unwrap();
        let url = url.strip_prefix("/lists/").unwrap_or(&url[1..]);
        let path = url.split('?').next().unwrap();
        let range = head
            .split_once("range: bytes=")
            .filter(|_| !self.ignores_ranges);
        let from = range.map_or(0, |it| it.1.split('-').next().unwrap().parse().unwrap());
        let last = range.and_then(|it| it.1.split(['-', '\r']).nth(1)?.parse::<usize>().ok());
        self.requests.push((path.into(), from));
        let mut file = self.files.get(path).cloned();
        if let Some(remembered) = &mut self.remembered {
            file = remembered.entry(url.into()).or_insert(file).clone();
        }
        let mut headers = self.headers.as_ref().map_or(String::new(), |it| it(url));
        let (status, file) = match file {
            Some(file) if range.is_some() && from >= file.len() => (416, "<html>".into()),
            Some(file) => {
                let end = last.map_or(file.len(), |it| file.len().min(it + 1));
                (
                    if range.is_some() { 206 } else { 200 },
                    file[from..end].to_vec(),
                )
            }
            None => {
                let usual = (404, "", "<html>Not found</html>");
                let (status, more, body) = self.for_missing.unwrap_or(usual);
                headers += more;
                (status, body.into())
            }
        };
        let limits = [
            self.breaks_at.map(|at| at.saturating_sub(from)),
            self.breaks_after,
        ];
        let sent = limits.into_iter().flatten().fold(file.len(), usize::min);
        let head = format!(
            "HTTP/1.1 {status} -\r\n{headers}content-length: {}\r\n\r\n",
            file.len()
        );
        (
            [head.as_bytes(), &file[..sent]].concat(),
            sent == file.len(),
        )
    }
}

/// The sites `a.test` and `b.test`, and whatever caches are put in `links`.
#[derive(Clone, Default)]
pub struct Censored {
    pub a: Site,
    pub b: Site,
    pub links: Links,
    /// Whether the censor refuses connections, in place of dropping their packets.
    pub refuses: bool,
    /// How much longer a connection to a cache takes.
    pub cache_delay: Duration,
}

impl Transport for Censored {
    fn connect<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a> {
        let site = match &*server.to_string() {
            "a.test:80" | A_BY_ADDRESS => self.a.clone(),
            "b.test:80" => self.b.clone(),
            _ if self.refuses || self.links.caches.lock().unwrap().contains_key(server) => {
                return Box::pin(async {
                    sleep(self.cache_delay).await;
                    self.links.connect(server).await
                });
            }
            _ => {
                self.links.dialled.lock().unwrap().push(server.clone());
                return Box::pin(std::future::pending());
            }
        };
        Box::pin(async {
            sleep(ROUND_TRIP).await;
            let (near, far) = tokio::io::duplex(4096);
            tokio::spawn(site.clone().serve(far));
            let (reading, writing) = tokio::io::split(near);
            Ok(Box::new(tokio::io::join(Watched(reading, site), writing)) as _)
        })
    }
}

struct Watched(ReadHalf<DuplexStream>, Site);

impl AsyncRead for Watched {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(context, into)
    }
}

impl Drop for Watched {
    fn drop(&mut self) {
        self.1.state().on_close.iter().for_each(|tell| tell());
    }
}
