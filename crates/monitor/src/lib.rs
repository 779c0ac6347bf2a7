//! What an authority shows of itself: its health page, status, metrics and evidence.
//!
//! The authority writes what happens into the record of an [`Observed`], and lends its links as [`Peers`].
//! A [`Monitor`] reads those, and answers requests. Its routes are public. Each has an allowance, and all run on one thread of their own, so
//! a flood of requests costs a bounded share of a core and of the link.

#![warn(missing_docs)]

pub mod absence;
mod alerts;
mod assessment;
mod cache_reading;
pub mod caches;
mod causes;
mod census;
mod check;
pub mod evidence;
mod explanation;
mod fallbacks;
mod gather;
mod health;
mod identities;
mod level;
mod lifetimes;
mod limits;
mod list_alerts;
mod list_metrics;
mod list_page;
pub mod look_alikes;
mod mesh;
mod metrics;
mod observed;
mod outlook;
pub mod overdue;
mod page;
mod participation;
mod plot;
mod recent_uploads;
pub mod record;
pub mod recovery;
pub mod reports;
mod results;
mod rounds;
mod search;
pub mod split;
mod status;
mod survey;
mod telling;
#[cfg(test)]
mod tests;
pub mod vigil;

use std::net::IpAddr;
use std::sync::Arc;

use bytes::Bytes;
use http::{HeaderValue, Response, StatusCode, Uri, header};
use lanternway_format::{Digest, Period, PublicKey, Span, Timestamp, binary};
use lanternway_net::wire::{
    ASSESSMENT_PREFIX, EVIDENCE_PREFIX, HEALTH_PATH, METRICS_PATH, PROOF_PREFIX, STATUS_PATH,
    STYLE_PATH, VOTES_PATH,
};
use lanternway_protocol::message::Report;
use lanternway_server::{Allowance, Archive, Finding, Metrics, text_reply};
use serde::Serialize;
use tokio::{runtime::Handle, sync::watch};

pub use assessment::Assessment;
pub use caches::newest_period;
pub use census::Census;
pub use check::{Check, NoPass};
use evidence::EvidenceFolder;
pub use evidence::MAX_EVIDENCE_BYTES;
pub use explanation::{Ballot, Explanation, FlagTally, Merged, WeightTally};
pub use level::Level;
use lifetimes::lifetime;
pub use observed::{Observed, PeerTraffic, Peers};
pub use outlook::{NextList, Outlook};
pub use participation::{Reboot, SittingOut};
use recent_uploads::RecentUploads;
pub use recent_uploads::{AcknowledgedUpload, RefusedUpload};
pub use search::{Match, named_key, search};
pub use status::*;
pub use survey::*;

const BINARY: &str = "application/octet-stream";
const POLICY: &str = "default-src 'none'; style-src 'self'; script-src 'self'; connect-src 'self'; \
                      img-src data:; form-action 'self'; base-uri 'none'; frame-ancestors 'none'";

/// A reply that needs the disk is refused after this long.
const DISK_PATIENCE: std::time::Duration = std::time::Duration::from_secs(10);

/// Answers the public port's requests about the authority.
pub struct Monitor {
    state: Arc<Observed>,
    links: Arc<dyn Peers>,
    archive: Archive,
    downloads: Arc<Metrics>,
    evidence_folder: Arc<EvidenceFolder>,
    runtime: Handle,
    disk_turn: Arc<tokio::sync::Mutex<()>>,
    allowances: Allowances,
    recent_uploads: RecentUploads,
    glance: watch::Sender<Option<Glance>>,
}

/// Apart, so that a flood of one kind of request leaves the others working.
#[derive(Default)]
struct Allowances {
    page: Allowance,
    status: Allowance,
    metrics: Allowance,
    audits: Allowance,
}

impl Monitor {
    /// One whose replies are made on `runtime`.
    pub fn new(
        state: Arc<Observed>,
        links: Arc<dyn Peers>,
        archive: Archive,
        downloads: Arc<Metrics>,
        evidence_folder: Arc<EvidenceFolder>,
        runtime: Handle,
    ) -> Arc<Self> {
        Arc::new(Self {
            state,
            links,
            archive,
            downloads,
            evidence_folder,
            runtime,
            disk_turn: Arc::default(),
            allowances: Default::default(),
            recent_uploads: Default::default(),
            glance: Default::default(),
        })
    }

    /// Remembers why an upload was refused, so that its relay's operator can look that up.
    pub fn note_refusal(&self, descriptor: &Bytes, cause: &Bytes) {
        (self.recent_uploads).add(descriptor, Some(cause), self.state.clock.now());
    }

    /// The same for a receipt.
    pub fn note_receipt(&self, descriptor: &Bytes) {
        (self.recent_uploads).add(descriptor, None, self.state.clock.now());
    }

    /// The reply to a `GET`, or `None` if the path is not one of these routes.
    pub async fn reply(self: &Arc<Self>, uri: &Uri, asker: IpAddr) -> Option<Response<Bytes>> {
        if uri.path() == HEALTH_PATH {
            return Some(self.health());
        }
        let route = Route::of(uri)?;
        let busy = || text_reply(StatusCode::SERVICE_UNAVAILABLE, "busy");
        if !self.allowance(&route).admit(asker) {
            return Some(busy());
        }
        let (monitor, needs_disk) = (self.clone(), route.needs_disk());
        let work = move || (monitor.allowance(&route)).charge(asker, || monitor.answer(&route));
        let reply = match needs_disk {
            true => tokio::time::timeout(DISK_PATIENCE, self.with_disk(work))
                .await
                .ok()
                .flatten(),
            false => self.runtime.spawn(async move { work() }).await.ok(),
        };
        Some(reply.flatten().unwrap_or_else(busy))
    }

    /// One at a time, and apart from the monitor's own thread. The status is needed most when a disk hangs.
    async fn with_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let turn = self.disk_turn.clone().lock_owned().await;
        let done = self.runtime.spawn_blocking(move || (work(), turn).0);
        done.await.ok()
    }

    /// The same for the private port, which no allowance limits. The work is done on the caller's thread.
    pub fn reply_privately(&self, uri: &Uri) -> Option<Response<Bytes>> {
        match uri.path() {
            HEALTH_PATH => Some(self.health()),
            // Votes are sent from their files, which only the public port does.
            path if path.starts_with(EVIDENCE_PREFIX) => None,
            _ => Some(self.answer(&Route::of(uri)?)),
        }
    }

    fn allowance(&self, route: &Route) -> &Allowance {
        match route {
            Route::Page(..) | Route::Style | Route::Script => &self.allowances.page,
            Route::Status | Route::Votes => &self.allowances.status,
            Route::Metrics => &self.allowances.metrics,
            Route::Evidence(_) | Route::Proof(_) | Route::Assessment(_) => &self.allowances.audits,
        }
    }

    fn answer(&self, route: &Route) -> Response<Bytes> {
        match route {
            Route::Style => reply("text/css", include_str!("style.css")),
            Route::Script => reply("text/javascript", include_str!("live.js")),
            Route::Page(query, number) => {
                let results = (!query.is_empty()).then(|| self.results(query, *number));
                let refresh = self.state.network.schedule().length / 2;
                let survey = self.state.record().survey.clone();
                let page = page::render(&self.status(), survey.as_deref(), query, results, refresh);
                reply("text/html; charset=utf-8", page.into_string())
            }
            Route::Status => json(&self.status()),
            Route::Votes => {
                let survey = self.state.record().survey.clone();
                let none = || text_reply(StatusCode::NOT_FOUND, "no votes here yet");
                survey.as_deref().map_or_else(none, json)
            }
            Route::Metrics => reply(
                Metrics::CONTENT_TYPE,
                metrics::render(&self.status(), &self.state, &*self.links)
                    + &self.downloads.render(),
            ),
            Route::Evidence(period) => {
                match self
                    .evidence_folder
                    .offer(&self.state, &self.archive, *period)
                {
                    Some(evidence) => {
                        let mut reply = reply(BINARY, Bytes::new());
                        reply.extensions_mut().insert(evidence);
                        reply
                    }
                    None => text_reply(StatusCode::NOT_FOUND, "no evidence for that period here"),
                }
            }
            Route::Proof(id) => {
                let proofs = self.state.record().equivocations.clone();
                match proofs.iter().find(|proof| Digest::of_value(proof) == *id) {
                    Some(proof) => reply(BINARY, binary::seal(proof)),
                    None => text_reply(StatusCode::NOT_FOUND, "no such proof here"),
                }
            }
            Route::Assessment(identity) => {
                json(&assessment::of(&self.state, &self.recent_uploads, identity))
            }
        }
    }

    fn status(&self) -> Status {
        let now = self.state.clock.now();
        gather::status(&self.state, &self.report(now), now)
    }

    fn recent_glance(&self, now: Timestamp) -> Option<Glance> {
        let lifetime = lifetime(self.state.network.schedule());
        let glance = self.glance.borrow().clone();
        glance.filter(|it| now.since(it.outlook.now) < lifetime)
    }

    fn report(&self, now: Timestamp) -> Report {
        // It has been paused, and has asked its peers nothing. So their silence is no sign of a closed port.
        if self.recent_glance(now).is_none() {
            self.state.record().speaks_since = tokio::time::Instant::now();
        }
        self.state.record().is_refused_as_revoked = self.links.is_refused_as_revoked();
        self.state.record().is_outranked = self.links.is_outranked();
        reports::own(&self.state, &self.links.linked(), now)
    }

    fn results(&self, query: &str, page: usize) -> maud::Markup {
        let list = self.state.list.borrow().clone();
        let merged = list.as_ref().and_then(|list| {
            self.evidence_folder
                .merged(&self.state, &self.archive, list.period)
        });
        let (uploads, network) = (&self.recent_uploads, &self.state.network);
        let news_of = |it: &PublicKey| uploads.of(network, list.as_deref(), it.id());
        let refused = uploads.search(network, query, results::PAGE_RESULTS);
        let cause_of =
            |entry: &_, flag| causes::of(&self.state, entry, flag, self.state.clock.now());
        results::render(
            list.as_deref(),
            merged.as_deref(),
            query,
            page,
            &refused,
            news_of,
            cause_of,
        )
    }

    fn health(&self) -> Response<Bytes> {
        let (now, newest) = (self.state.clock.now(), self.state.newest_period());
        let (code, verdict) = match health::health(&self.state, &self.links.linked(), now) {
            Ok(serving) => (StatusCode::OK, serving),
            Err(cause) => (StatusCode::SERVICE_UNAVAILABLE, cause),
        };
        let reboot = Reboot::of(&self.state.record(), newest, now);
        let glance = self.recent_glance(now);
        let unfit_file = participation::unfit_file(&self.state.record());
        let outlook = glance.as_ref().map(|it| &it.outlook);
        let clock_jumped = self.state.record().clock_jump_ms.is_some();
        let reboot = match reboot.advice(outlook, unfit_file, clock_jumped) {
            // On a line of its own, so that the advice ends with its time.
            Ok(advice) => [Some(advice), outlook.map(|it| it.blind_spot(now))]
                .into_iter()
                .flatten()
                .collect::<Vec<_>>()
                .join("\n"),
            Err(no_pass) => no_pass.to_string(),
        };
        let mut findings = self.state.port_findings();
        findings.extend(
            glance
                .into_iter()
                .flat_map(|it| it.link_faults)
                .map(Finding::bad),
        );
        findings.extend(health::troubled_files(&self.state.record()));
        let port: String = findings.iter().map(|line| format!("\n{line}")).collect();
        text_reply(code, format!("{verdict}\n{reboot}{port}"))
    }
}

enum Route {
    /// With a search, and the number of a page of its results.
    Page(String, usize),
    Style,
    Script,
    Status,
    Votes,
    Metrics,
    Evidence(Period),
    Proof(Digest),
    Assessment(lanternway_format::PublicKey),
}

impl Route {
    fn needs_disk(&self) -> bool {
        match self {
            Self::Page(query, _) => !query.is_empty(),
            route => matches!(route, Self::Evidence(_)),
        }
    }

    fn of(uri: &Uri) -> Option<Self> {
        let path = uri.path();
        Some(match path {
            STYLE_PATH => Self::Style,
            page::SCRIPT_PATH => Self::Script,
            "/" => Self::Page(page::query(uri), page::number(uri)),
            METRICS_PATH => Self::Metrics,
            STATUS_PATH => Self::Status,
            VOTES_PATH => Self::Votes,
            _ => match path.split_at(path.match_indices('/').nth(2)?.0 + 1) {
                (EVIDENCE_PREFIX, period) => Self::Evidence(Period(period.parse().ok()?)),
                (PROOF_PREFIX, id) => Self::Proof(id.parse().ok()?),
                (ASSESSMENT_PREFIX, identity) => Self::Assessment(identity.parse().ok()?),
                _ => return None,
            },
        })
    }
}

fn json(value: &impl Serialize) -> Response<Bytes> {
    let text = serde_json::to_vec(value).expect("every key is a string");
    reply("application/json", text)
}

fn reply(content_type: &'static str, body: impl Into<Bytes>) -> Response<Bytes> {
    let mut reply = Response::new(body.into());
    for (name, value) in [
        (header::CONTENT_TYPE, content_type),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::CACHE_CONTROL, "no-store"),
    ] {
        let value = HeaderValue::from_static(value);
        reply.headers_mut().insert(name, value);
    }
    reply
}

/// What the status said a moment ago. `/health` has no limit on its rate, so it can't work that out itself.
#[derive(Clone)]
pub(crate) struct Glance {
    pub outlook: Outlook,
    /// What is wrong with its peer port, and with the links between all authorities.
    pub link_faults: Vec<String>,
}
