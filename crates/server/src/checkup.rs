//! A server's account of itself, for its operator: whether it can be reached in every way that it
//! announces, and how much it serves.
//!
//! It asks its own addresses what a client would ask. That finds a wrong address, port or key, but
//! such packets may never meet the firewall, or a router may not loop them back. So it also watches
//! which ways real clients come by.

mod view;

use std::collections::VecDeque;
use std::convert::Infallible;
use std::error::Error;
use std::fmt;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures_util::future::join_all;
use http::StatusCode;
use lanternway_format::{PublicKey, Span};
use lanternway_net::datagram::{DATAGRAM_BYTES, Exchange, Progress};
use lanternway_net::http::{exchange, post};
use lanternway_net::seal::{Ask, Question};
use lanternway_net::{Endpoint, Tcp, wire};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use self::view::{Check, View, WrongKey};
use crate::Metrics;

const INTERVAL: Duration = Duration::from_secs(60);
const INTERVAL_WHILE_FAILING: Duration = Duration::from_secs(5);
const TIMEOUT: Duration = Duration::from_secs(3);
const DATAGRAM_TRIES: u32 = 3;
/// What is served is counted over this long, and logged this often.
const WINDOW: Duration = Duration::from_secs(3600);
/// Most clients try a datagram first, so this many on streams and none by datagram is no accident.
const TELLING_STREAMS: u64 = 100;

type Failure = Box<dyn Error + Send + Sync>;

/// One thing that a server has found out about itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding {
    /// Whether it needs no attention.
    pub is_good: bool,
    /// One line, which may quote other servers.
    pub text: String,
}

/// Checks a server's public port for as long as it [runs](Self::run).
pub struct Checkup {
    metrics: Arc<Metrics>,
    state: Mutex<State>,
}

struct State {
    ways: Vec<Finding>,
    is_proxied: bool,
    /// One from each check within the window, oldest first.
    tallies: VecDeque<Tally>,
    /// Its own questions, which must not pass for clients'.
    own_streams: u64,
    own_datagrams: u64,
}

#[derive(Clone, Copy)]
struct Tally {
    at: Instant,
    replies: u64,
    bytes: u64,
    shed: u64,
    streams: u64,
    datagrams: u64,
}

impl Finding {
    /// One that needs no attention.
    pub fn good(text: impl Into<String>) -> Self {
        let text = text.into().replace(char::is_control, " ");
        Self {
            is_good: true,
            text,
        }
    }

    /// One that does.
    pub fn bad(text: impl Into<String>) -> Self {
        Self {
            is_good: false,
            ..Self::good(text)
        }
    }

    /// Adds how long ago it was found.
    pub fn as_of(mut self, age: Duration) -> Self {
        self.text += &format!(" (as of {} ago)", Span::from(age));
        self
    }

    /// Writes it to the log, as a warning if it is bad.
    pub fn log(&self) {
        match self.is_good {
            true => tracing::info!("{}", self.text),
            false => tracing::warn!("{}", self.text),
        }
    }
}

/// A line of `/health`.
impl fmt::Display for Finding {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict = if self.is_good { "ok" } else { "problem" };
        write!(formatter, "{verdict}: {}", self.text)
    }
}

impl Checkup {
    /// For the server that has these metrics.
    pub fn new(metrics: Arc<Metrics>) -> Arc<Self> {
        let mut state = State {
            ways: Vec::new(),
            is_proxied: false,
            tallies: VecDeque::new(),
            own_streams: 0,
            own_datagrams: 0,
        };
        state.tallies.push_back(state.tally(&metrics));
        let state = Mutex::new(state);
        Arc::new(Self { metrics, state })
    }

    /// Only a proxy can reach it. That passes no datagrams, so none are missed while streams get through.
    pub fn expect_proxy(&self) {
        self.state().is_proxied = true;
    }

    /// How each announced address answered, over TCP and over UDP, and when. Empty until the first check.
    pub fn reach(&self) -> Vec<Finding> {
        let checked = self.state().tallies.back().expect("one from the start").at;
        let dated = |finding: Finding| finding.as_of(checked.elapsed());
        self.ways().into_iter().map(dated).collect()
    }

    fn ways(&self) -> Vec<Finding> {
        let recent = self.recent();
        let is_blocked =
            recent.streams >= TELLING_STREAMS && recent.datagrams == 0 && !self.state().is_proxied;
        let text = "clients come over TCP, and none over UDP; check that the firewall passes UDP";
        let blocked = is_blocked.then(|| Finding::bad(text));
        self.state().ways.iter().cloned().chain(blocked).collect()
    }

    /// How much it has served in the last hour, or since it started.
    pub fn served(&self) -> Finding {
        let recent = self.recent();
        Finding::good(format!(
            "{} download{} and {:.1} MB in the last {}, tests included; {} turned away as busy",
            recent.replies,
            if recent.replies == 1 { "" } else { "s" },
            recent.bytes as f64 / 1e6,
            Span::from(recent.at.elapsed()),
            recent.shed,
        ))
    }

    /// Checks every address of each endpoint that `announced` gives, with the sealing key that
    /// clients are given for it. Logs whatever changes.
    pub async fn run(&self, announced: impl Fn() -> Vec<(Endpoint, PublicKey)>) -> Infallible {
        let (mut told, mut told_served) = (Vec::new(), Instant::now());
        let mut views = [
            View::new("TCP", &self.metrics.stream_callers),
            View::new("UDP", &self.metrics.datagram_callers),
        ];
        loop {
            let checks = announced().into_iter().map(|each| self.check(each));
            let (mut ways, mut checked) = (Vec::new(), (Vec::new(), Vec::new()));
            for outcome in join_all(checks).await {
                match outcome {
                    Ok(addresses) => checked.extend(addresses),
                    Err(finding) => ways.push(finding),
                }
            }
            ways.extend(views[0].judge(&checked.0));
            if !(self.state().is_proxied && ways.iter().all(|it| it.is_good)) {
                ways.extend(views[1].judge(&checked.1));
            }
            ways.sort_by(|one, other| one.text.cmp(&other.text));
            ways.dedup();
            {
                let mut state = self.state();
                let tally = state.tally(&self.metrics);
                state.ways = ways;
                state.tallies.retain(|old| tally.at - old.at < WINDOW);
                state.tallies.push_back(tally);
            }
            let reach = self.ways();
            let news = reach.iter().filter(|finding| !told.contains(*finding));
            news.for_each(Finding::log);
            let failing = reach.iter().filter(|finding| !finding.is_good).count();
            self.metrics.unreachable.set(failing as i64);
            told = reach;
            if told_served.elapsed() >= WINDOW {
                told_served = Instant::now();
                self.served().log();
            }
            sleep(if failing == 0 {
                INTERVAL
            } else {
                INTERVAL_WHILE_FAILING
            })
            .await;
        }
    }

    /// For each address, how it answers over TCP and over UDP.
    async fn check(
        &self,
        (endpoint, key): (Endpoint, PublicKey),
    ) -> Result<Vec<(Check, Check)>, Finding> {
        let nameless = |error| Finding::bad(format!("{endpoint} has no address: {error}"));
        let mut checks = Vec::new();
        for address in endpoint.look_up().await.map_err(nameless)? {
            let check = |outcome| Check { address, outcome };
            let by_stream = check(self.ask_by_stream(address, &key).await);
            checks.push((by_stream, check(self.ask_by_datagram(address, &key).await)));
        }
        Ok(checks)
    }

    async fn ask_by_stream(&self, address: SocketAddr, key: &PublicKey) -> Result<(), Failure> {
        let question = question(key)?;
        let request = post(wire::SEALED_PATH, question.bytes().to_vec().into());
        let reply = exchange(&Tcp, &address.into(), request, wire::SMALL_BYTES, TIMEOUT).await?;
        // One that was opened has been counted among the checks of the key.
        self.state().own_streams += u64::from(reply.status() != StatusCode::OK);
        match reply.status() {
            StatusCode::OK => Ok(question.reader().push(reply.body())?),
            // A full link is the scheduler's business, and the request did arrive.
            StatusCode::SERVICE_UNAVAILABLE if reply.body() == "busy" => Ok(()),
            StatusCode::BAD_REQUEST => Err(WrongKey(*key).into()),
            status => Err(format!("something else is there, and answers {status}").into()),
        }
    }

    async fn ask_by_datagram(&self, address: SocketAddr, key: &PublicKey) -> Result<(), Failure> {
        let socket = Tcp::datagram_socket_from(None, address).await?;
        let (mut exchange, mut buffer) = (Exchange::new(question(key)?), [0; DATAGRAM_BYTES]);
        for _ in 0..DATAGRAM_TRIES {
            socket.send(&exchange.request(0)).await?;
            let Ok(length) = timeout(TIMEOUT / DATAGRAM_TRIES, socket.recv(&mut buffer)).await
            else {
                continue;
            };
            match exchange.handle(&buffer[..length?]) {
                Progress::Ignored => continue,
                // The stream's answer tells whether the key is to blame.
                Progress::Busy
                | Progress::Offered { .. }
                | Progress::Placed(_)
                | Progress::Unreadable => {}
                _ => self.state().own_datagrams += 1,
            }
            return Ok(());
        }
        Err("no answer".into())
    }

    /// What has been counted since the oldest tally, with the time of that.
    fn recent(&self) -> Tally {
        let state = self.state();
        let (old, new) = (state.tallies[0], state.tally(&self.metrics));
        Tally {
            at: old.at,
            replies: new.replies - old.replies,
            bytes: new.bytes - old.bytes,
            shed: new.shed - old.shed,
            streams: new.streams.saturating_sub(old.streams),
            datagrams: new.datagrams.saturating_sub(old.datagrams),
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no panic under the lock")
    }
}

impl State {
    fn tally(&self, metrics: &Metrics) -> Tally {
        let replies = [
            &metrics.deltas,
            &metrics.snapshots,
            &metrics.outlines,
            &metrics.texts,
        ];
        Tally {
            at: Instant::now(),
            replies: replies.iter().map(|count| count.get()).sum(),
            bytes: metrics.sent_bytes.get(),
            shed: metrics.shed.get(),
            streams: (metrics.sealed_streams.get())
                .saturating_sub(self.own_streams + metrics.key_checks.get()),
            datagrams: (metrics.datagrams_opened.get()).saturating_sub(self.own_datagrams),
        }
    }
}

fn question(key: &PublicKey) -> Result<Question, Failure> {
    Ok(Question::new(key, &Ask::nothing())?)
}
