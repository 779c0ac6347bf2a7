//! Caches that follow a script, on real sockets or on in-memory links with a round trip.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use lanternway_format::testing::TestNetwork;
use lanternway_format::{Digest, Form, Period, Timestamp, ToldTime};
use lanternway_net::seal::{Hint, Outline};
use lanternway_net::{Connecting, Endpoint, Stream, Transport, wire};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;
use tokio::time::{Instant, sleep};

pub const ROUND_TRIP: Duration = Duration::from_millis(200);

/// Given the period held: the newest period, and the update to it if that is newer.
pub type Content = Arc<dyn Fn(u64) -> (u64, Option<Bytes>) + Send + Sync>;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Conduct {
    Honest,
    Busy,
    /// Accepts connections and says nothing.
    Silent,
    Corrupt,
    Truncated,
    /// Sends 100 bytes every 100 ms.
    Trickling,
    /// Announces 2 MiB, and sends 26 KiB a second.
    Dawdling,
    /// Sends a head and no body.
    Stalling,
    /// Sends a body with no length and no end.
    Endless,
}

#[derive(Clone)]
pub struct Cache {
    pub content: Content,
    /// What it answers to a request for a map, if that differs.
    pub maps: Option<Content>,
    pub conduct: Conduct,
    pub hints: Vec<SocketAddr>,
    /// What it answers to a request for an annex, whichever that is.
    pub annex: Option<Bytes>,
    /// What it says of the time: how many seconds behind its `Date` is, and its `Age`.
    pub dated: Option<(u64, u64)>,
    /// Its answer to the head of a request for its testimony, if it is an authority.
    pub testimony: Option<Testify>,
    /// The head of each request, and when it came.
    pub requests: Arc<Mutex<Vec<(String, Instant)>>>,
}

impl Cache {
    pub fn new(content: &Content, conduct: Conduct) -> Self {
        Self {
            content: content.clone(),
            maps: None,
            conduct,
            hints: Vec::new(),
            annex: None,
            dated: None,
            testimony: None,
            requests: Arc::default(),
        }
    }

    pub fn hinting(self, hints: impl IntoIterator<Item = SocketAddr>) -> Self {
        Self {
            hints: hints.into_iter().collect(),
            ..self
        }
    }

    pub fn request_count(&self) -> usize {
        self.requests.lock().unwrap().len()
    }

    pub async fn listen(&self, address: &str) -> SocketAddr {
        let listener = TcpListener::bind(address).await.unwrap();
        let address = listener.local_addr().unwrap();
        self.clone().serve_on(listener);
        address
    }

    pub fn serve_on(self, listener: TcpListener) -> Self {
        let cache = self.clone();
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(cache.clone().serve(stream, Duration::ZERO));
            }
        });
        self
    }

    /// The period in each request for an update.
    pub fn periods_named(&self) -> Vec<u64> {
        let requests = self.requests.lock().unwrap();
        let named = requests.iter().filter_map(|(head, _)| held(head));
        named.collect()
    }

    async fn serve(self, stream: impl Stream, round_trip: Duration) -> io::Result<()> {
        let (mut stream, mut request) = (BufReader::new(stream), String::new());
        while !request.ends_with("\r\n\r\n") && stream.read_line(&mut request).await? > 0 {}
        let annex = (self.annex.as_ref()).filter(|_| request.contains(wire::ANNEX_UPDATE_PREFIX));
        let testimony = self.testimony.as_ref().and_then(|it| it(&request));
        if let Some(body) = annex.map(|it| it.to_vec()).or(testimony) {
            let head = format!("HTTP/1.1 200 -\r\ncontent-length: {}\r\n\r\n", body.len());
            return stream.write_all(&[head.as_bytes(), &body].concat()).await;
        }
        let wants_outline = wants_outline(&request);
        let Some(held) = held(&request).or(wants_outline.then_some(0)) else {
            return Ok(());
        };
        self.requests
            .lock()
            .unwrap()
            .push((request.clone(), Instant::now()));
        sleep(round_trip).await;
        let maps = self.maps.as_ref().filter(|_| form(&request) == Form::Map);
        let (period, update) = maps.unwrap_or(&self.content)(held);
        let update = update.map(|update| match self.conduct {
            Conduct::Dawdling => vec![0; 2 << 20].into(),
            _ => update,
        });
        let outline = |snapshot: Bytes| {
            let hints = self.hints.iter().map(|&address| Hint {
                address,
                second: None,
                key: None,
            });
            Outline {
                hints: hints.collect(),
                ..Outline::of(period, &snapshot)
            }
            .to_bytes()
            .into()
        };
        let update = if wants_outline {
            update.map(outline)
        } else {
            update
        };
        let (status, headers, mut body) = self.reply(&request, update);
        let mut head = format!(
            "HTTP/1.1 {status} -\r\n{}: {period}\r\n{headers}",
            wire::PERIOD
        );
        head += &format!(
            "{}: {}\r\n",
            wire::CACHES,
            wire::format_hints(self.hints.clone())
        );
        if let Some((behind_s, age_s)) = self.dated {
            let date = httpdate::fmt_http_date(
                SystemTime::UNIX_EPOCH
                    + Duration::from_secs(lanternway_net::system_time().as_secs() - behind_s),
            );
            head += &format!("date: {date}\r\nage: {age_s}\r\n");
        }
        if self.conduct != Conduct::Silent {
            stream.write_all(format!("{head}\r\n").as_bytes()).await?;
        }
        match self.conduct {
            Conduct::Silent | Conduct::Stalling => return stream.read_u8().await.map(drop),
            Conduct::Corrupt if !body.is_empty() => {
                body.iter_mut().step_by(100).for_each(|byte| *byte ^= 1)
            }
            Conduct::Truncated => body.truncate(body.len() / 2),

            Conduct::Trickling | Conduct::Dawdling => {
                let chunk_bytes = if self.conduct == Conduct::Trickling {
                    100
                } else {
                    2662
                };
                for chunk in body.chunks(chunk_bytes) {
                    sleep(Duration::from_millis(100)).await;
                    stream.write_all(chunk).await?;
                }
                return Ok(());
            }
            Conduct::Endless => loop {
                stream.write_all(&[0; 65536]).await?;
            },
            _ => {}
        }
        stream.write_all(&body).await
    }

    fn reply(&self, request: &str, update: Option<Bytes>) -> (u16, String, Vec<u8>) {
        let update = match (self.conduct, update) {
            (Conduct::Busy, _) => return (503, "content-length: 0\r\n".into(), Vec::new()),
            (Conduct::Endless, _) => return (200, String::new(), Vec::new()),
            (_, None) => return (204, String::new(), Vec::new()),
            (_, Some(update)) => update,
        };
        let mut headers = format!("etag: \"{}\"\r\n", Digest::of(&update));
        let range = between(request, "range: bytes=", "\r");
        let (status, body) = match range.and_then(|range| range.split_once('-')) {
            None => (200, &update[..]),
            Some((first, last)) => {
                let (first, total) = (first.parse::<usize>().unwrap(), update.len());
                let last = last.parse::<usize>().unwrap().min(total - 1);
                if first > last {
                    return (416, "content-length: 0\r\n".into(), Vec::new());
                }
                headers += &format!("content-range: bytes {first}-{last}/{total}\r\n");
                (206, &update[first..=last])
            }
        };
        (
            status,
            format!("{headers}content-length: {}\r\n", body.len()),
            body.to_vec(),
        )
    }
}

fn between<'a>(text: &'a str, before: &str, after: &str) -> Option<&'a str> {
    Some(text.split_once(before)?.1.split_once(after)?.0)
}

/// A network in memory, where any other address refuses connections. It opens no socket.
#[derive(Clone, Default)]
pub struct Links {
    pub caches: Arc<Mutex<HashMap<Endpoint, Cache>>>,
    pub dialled: Arc<Mutex<Vec<Endpoint>>>,
    /// The client's own link, if it is slow: its bytes a second, and when its queue is empty.
    pub downlink: Option<(u32, Arc<Mutex<Instant>>)>,
}

impl Links {
    /// Puts `cache` at [`address`]`(number)`, in place of any other.
    pub fn put(&self, number: u16, cache: Cache) -> Cache {
        self.caches
            .lock()
            .unwrap()
            .insert(address(number).into(), cache.clone());
        cache
    }
}

pub fn address(number: u16) -> SocketAddr {
    ([127, 0, 0, 1], 1000 + number).into()
}

impl Transport for Links {
    fn connect<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a> {
        Box::pin(async move {
            self.dialled.lock().unwrap().push(server.clone());
            sleep(ROUND_TRIP).await;
            let cache = self.caches.lock().unwrap().get(server).cloned();
            let cache = cache.ok_or(io::ErrorKind::ConnectionRefused)?;
            let (near, far) = tokio::io::duplex(16 * 1024);
            tokio::spawn(cache.serve(far, ROUND_TRIP));
            let Some((rate, free)) = self.downlink.clone() else {
                return Ok(Box::new(near) as Box<dyn Stream>);
            };
            let (nearer, near_end) = tokio::io::duplex(16 * 1024);
            tokio::spawn(throttle(near, near_end, rate, free));
            Ok(Box::new(nearer) as Box<dyn Stream>)
        })
    }
}

/// Passes on a request, and then its reply a window at a time through a queue that all share.
async fn throttle(
    mut cache: impl Stream,
    mut client: impl Stream,
    rate: u32,
    free: Arc<Mutex<Instant>>,
) -> io::Result<()> {
    let mut window = vec![0; 14_480];
    let length = client.read(&mut window).await?;
    cache.write_all(&window[..length]).await?;
    while let length @ 1.. = cache.read(&mut window).await? {
        let (start, time_for) = (Instant::now().max(*free.lock().unwrap()), |bytes: usize| {
            Duration::from_secs(bytes as u64) / rate
        });
        *free.lock().unwrap() = start + time_for(length);
        for (number, packet) in (1..).zip(window[..length].chunks(1448)) {
            tokio::time::sleep_until(start + time_for(length.min(number * 1448))).await;
            client.write_all(packet).await?;
        }
    }
    Ok(())
}

/// The period that a plain request for an update names as held.
pub fn held(head: &str) -> Option<u64> {
    if head.contains(&wire::in_form(wire::SNAPSHOT_PREFIX, form(head))) {
        return Some(0);
    }
    let (_, rest) = head.split_once(&wire::in_form(wire::UPDATE_PREFIX, form(head)))?;
    Some(rest.split([' ', '?']).next()?.parse().unwrap())
}

pub fn wants_outline(head: &str) -> bool {
    head.contains(&wire::in_form(wire::OUTLINE_PATH, form(head)))
}

/// What a plain request asks for.
pub fn form(head: &str) -> Form {
    (head.split(' ').nth(1).and_then(wire::list_path_of)).map_or(Form::List, |_| Form::Map)
}

pub type Testify = Arc<dyn Fn(&str) -> Option<Vec<u8>> + Send + Sync>;

/// The answer of the authority in `seat`, if this is the head of a request for the time.
pub fn signed_time(
    test: &TestNetwork,
    seat: usize,
    head: &str,
    time: Timestamp,
) -> Option<Vec<u8>> {
    let nonce = head.split_once(wire::TESTIMONY_PREFIX)?.1.get(..64)?;
    let told = ToldTime {
        time,
        lead_s: 0,
        in_use: Period(0),
    };
    Some(told.sign(&test.network, &test.signers[seat], &nonce.parse().ok()?))
}

/// The seat of the authority that a question for the time is to be passed on to.
pub fn named_seat(test: &TestNetwork, head: &str) -> Option<usize> {
    let path = head.split_once(wire::TESTIMONY_PREFIX)?.1;
    let named = path.split_once(' ')?.0.split_once('/')?.1;
    let named: lanternway_format::Digest = named.parse().unwrap();
    (test.identities.iter()).position(|it| it.public().0 == named.0)
}
