//! Health and metrics, for each relay of a host.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode, header};
use hyper_util::rt::TokioIo;
use lanternway_format::{Flags, Period, Word};
use lanternway_net::{accept, system_time, wire};
use prometheus::{IntCounterVec, IntGaugeVec, Opts, Registry, TextEncoder};
use serde::Serialize;
use tokio::net::TcpListener;

use crate::condition::{Condition, Report};
use crate::documents::Documents;

const ROOM: accept::Room = accept::Room {
    max_connections: 64,
    patience: Duration::from_secs(10),
};
const NOT_FOUND: &str =
    "no such page or relay; try /health, /health/NAME, /metrics or /v1/status\n";

/// What the host knows of its relays.
pub(super) struct Board {
    documents: Arc<Documents>,
    content: Mutex<Content>,
}

#[derive(Default)]
pub(super) struct Content {
    /// Why the file as it is now isn't used.
    pub file_fault: Option<String>,
    pub rows: BTreeMap<Word, Row>,
}

#[derive(Default)]
pub(super) struct Row {
    pub condition: Condition,
    pub has_agent: bool,
    /// Why it has no agent that goes by its section.
    pub fault: Option<String>,
}

#[derive(Serialize)]
struct Status {
    /// That of the list which the relays are judged by.
    period: Option<Period>,
    /// Those of the host as a whole.
    problems: Vec<String>,
    relays: Vec<Report>,
}

impl Board {
    pub fn new(documents: Arc<Documents>) -> Self {
        let content = Mutex::default();
        Self { documents, content }
    }

    pub fn lock(&self) -> MutexGuard<'_, Content> {
        self.content.lock().expect("no holder panics")
    }

    fn status(&self) -> Status {
        let (list, now, content) = (self.documents.usable(), system_time(), self.lock());
        let blind = "the agent has no usable list, so it can't see what is listed";
        let blind = list.is_none().then(|| blind.to_owned());
        let report = |(name, row): (&Word, &Row)| {
            let mut report = row.condition.report(name.as_str(), list.as_ref(), now);
            report.problems.retain(|_| row.has_agent);
            report.problems.extend(row.fault.clone());
            report
        };
        Status {
            period: list.as_ref().map(|it| it.period()),
            problems: content.file_fault.iter().cloned().chain(blind).collect(),
            relays: content.rows.iter().map(report).collect(),
        }
    }
}

pub(super) async fn bind(address: &str) -> io::Result<TcpListener> {
    TcpListener::bind(accept::listen_address(address).await?).await
}

pub(super) async fn serve(listener: Option<TcpListener>, board: Arc<Board>) -> Infallible {
    let Some(listener) = listener else {
        return std::future::pending().await;
    };
    let mut http = http1::Builder::new();
    http.header_read_timeout(None).keep_alive(false);
    let serve = |stream, _, _| {
        let board = board.clone();
        let service = service_fn(move |request: Request<_>| {
            std::future::ready(reply(&board.status(), request.uri().path()))
        });
        let connection = http.serve_connection(TokioIo::new(stream), service);
        async { drop(connection.await) }
    };
    accept::run(ROOM, || listener.accept(), serve, |_| {}).await
}

fn reply(status: &Status, path: &str) -> hyper::http::Result<Response<String>> {
    let (kind, text) = match path {
        wire::METRICS_PATH => (
            prometheus::TEXT_FORMAT,
            encode(status).expect("valid names"),
        ),
        wire::STATUS_PATH => (
            "application/json",
            serde_json::to_string(status).expect("plain fields"),
        ),
        _ => {
            let (code, text) =
                health(status, path).unwrap_or((StatusCode::NOT_FOUND, NOT_FOUND.into()));
            let head = Response::builder().status(code);
            return head
                .header(header::CONTENT_TYPE, "text/plain; charset=utf-8")
                .body(text);
        }
    };
    Response::builder()
        .header(header::CONTENT_TYPE, kind)
        .body(text)
}

fn health(status: &Status, path: &str) -> Option<(StatusCode, String)> {
    let mut relays = status.relays.iter();
    Some(match path.strip_prefix(wire::HEALTH_PATH)? {
        "" => verdict((status.problems.iter().cloned()).chain(relays.flat_map(named_problems))),
        rest => {
            let name = rest.strip_prefix('/')?;
            verdict(named_problems(relays.find(|it| it.name == name)?))
        }
    })
}

fn named_problems(relay: &Report) -> impl Iterator<Item = String> {
    (relay.problems.iter()).map(|problem| format!("{}: {problem}", relay.name))
}

fn verdict(problems: impl Iterator<Item = String>) -> (StatusCode, String) {
    match String::from_iter(problems.map(|it| it + "\n")) {
        text if text.is_empty() => (StatusCode::OK, "ok\n".into()),
        text => (StatusCode::SERVICE_UNAVAILABLE, text),
    }
}

/// A name after `lanternway_relay_`, its help, and a relay's value if it has one.
type Metric = (&'static str, &'static str, fn(&Report) -> Option<u64>);

const GAUGES: [Metric; 5] = [
    ("healthy", "1 if the relay has no problem", |it| {
        Some(it.problems.is_empty().into())
    }),
    (
        "usable",
        "1 if the list in use has it as Running and Valid",
        |it| Some(it.usable.into()),
    ),
    ("weight", "Its weight in the list in use", |it| {
        Some(it.weight.into())
    }),
    (
        "signing_key_expiry_timestamp_seconds",
        "When its signing key expires",
        |it| Some(it.signing_key_expires?.as_secs()),
    ),
    (
        "signing_key_renewal_timestamp_seconds",
        "When the last third of its signing key's life begins",
        |it| Some(it.renew_from?.as_secs()),
    ),
];

const COUNTERS: [Metric; 2] = [
    ("receipts_total", "Its uploads that got a receipt", |it| {
        Some(it.receipts)
    }),
    (
        "failed_uploads_total",
        "Its tries in which no authority gave a receipt",
        |it| Some(it.failed_uploads),
    ),
];

/// Each request has its own registry, so a relay that is removed leaves no series behind.
fn encode(status: &Status) -> prometheus::Result<String> {
    let registry = Registry::new_custom(Some("lanternway_relay".into()), None)?;
    let gauge = |name: &str, help: &str, labels: &[&str]| {
        let gauge = IntGaugeVec::new(Opts::new(name, help), labels)?;
        registry.register(Box::new(gauge.clone())).map(|()| gauge)
    };
    let values = |value: fn(&Report) -> Option<u64>| {
        (status.relays.iter()).filter_map(move |relay| Some(([&relay.name], value(relay)?)))
    };
    for (name, help, value) in GAUGES {
        let gauge = gauge(name, help, &["relay"])?;
        values(value).for_each(|(name, it)| gauge.with_label_values(&name).set(it as i64));
    }
    for (name, help, value) in COUNTERS {
        let counter = IntCounterVec::new(Opts::new(name, help), &["relay"])?;
        values(value).for_each(|(name, it)| counter.with_label_values(&name).inc_by(it));
        registry.register(Box::new(counter))?;
    }
    let flags = gauge(
        "flag",
        "1 if the list in use gives it the flag",
        &["relay", "flag"],
    )?;
    for relay in &status.relays {
        for flag in Flags::NAMES {
            (flags.with_label_values(&[&relay.name, flag])).set(relay.flags.contains(&flag).into());
        }
    }
    let problems = gauge("host_problems", "Problems that are no one relay's", &[])?;
    (problems.with_label_values::<&str>(&[])).set(status.problems.len() as i64);
    TextEncoder::new().encode_to_string(&registry.gather())
}
