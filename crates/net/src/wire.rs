//! The names in the public HTTP interface, shared by its clients and servers.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use http::{HeaderMap, HeaderName, StatusCode};
use lanternway_format::{Digest, Form, Height, PublicKey};

/// The document in use as text; with `/N`, that of period N.
pub const DOCUMENT_PATH: &str = "/v1/document";
/// Followed by a period: that document's annex as text.
pub const ANNEX_PREFIX: &str = "/v1/annex/";
/// Followed by a recent period, a slash, and the period whose annex is held, or 0: the first's annex
/// as a delta from the second's.
pub const ANNEX_UPDATE_PREFIX: &str = "/v1/annex-update/";
/// Followed by the period held, or 0: the document in use as a delta from it, else the next one.
pub const UPDATE_PREFIX: &str = "/v1/update/";
/// Followed by a period: that very list as a snapshot, for as long as it is usable.
pub const SNAPSHOT_PREFIX: &str = "/v1/snapshot/";
/// Followed by the period held, or 0: waits for a newer document, and gives the newest as a
/// delta with its annex.
pub const NEXT_PREFIX: &str = "/v1/next/";
/// Followed by a period: that document's parent, as a delta from it with its annex.
pub const BEFORE_PREFIX: &str = "/v1/before/";
/// The last twin that a server has replaced by the chain's document, as a snapshot with its annex.
pub const SPLIT_PATH: &str = "/v1/split";
/// The query that turns a long poll into a plain question.
pub const NOW_QUERY: &str = "now";
/// Followed by a period: the query by which release 0.4 asks for that period's snapshot.
pub const PERIOD_QUERY: &str = "period=";
/// The body of a 503 from a server that has what was asked for, and no room to send it.
pub const BUSY: &str = "busy";
/// Where a [sealed question](crate::seal::Question) is posted.
pub const SEALED_PATH: &str = "/v1/sealed";
/// Where such a question is posted to be held, for up to a [term](crate::datagram::WATCH_TERM). The reply is
/// [`CALL`] once the question has another answer than "nothing newer", and otherwise 204.
pub const WATCH_PATH: &str = "/v1/watch";
/// Tells a client whose request was held to ask now. No portal's page has this status.
pub const CALL: StatusCode = StatusCode::ACCEPTED;
/// The content type of a 400 to a sealed question, whose body is an [`Introduction`](lanternway_format::Introduction).
pub const INTRODUCTION_TYPE: &str = "application/x-lanternway-introduction";
/// The [outline](crate::seal::Outline) of the snapshot in use, for a client that has no key to seal to.
pub const OUTLINE_PATH: &str = "/v1/outline";
/// In place of `/v1`, this asks for an update, a snapshot or an outline as a map.
const MAP_ROOT: &str = "/v1/map";
const ROOT: &str = "/v1";
/// Where a relay posts its descriptor.
pub const UPLOAD_PATH: &str = "/v1/upload";
/// Followed by a nonce: an authority's [`Testimony`](lanternway_format::Testimony). With a slash and another
/// member's identity after that: that member's.
pub const TESTIMONY_PREFIX: &str = "/v1/testimony/";
/// Followed by an identity and a nonce: a [probe](crate::probe).
pub const PROBE_PREFIX: &str = "/v1/probe/";
/// Whether a server can serve clients: 200 or 503, and a line of text.
pub const HEALTH_PATH: &str = "/health";
/// A server's metrics, for Prometheus.
pub const METRICS_PATH: &str = "/metrics";
/// An authority's status, as JSON.
pub const STATUS_PATH: &str = "/v1/status";
/// What each authority voted for, as JSON.
pub const VOTES_PATH: &str = "/v1/votes";
/// Followed by a period: an authority's evidence for that period's document.
pub const EVIDENCE_PREFIX: &str = "/v1/evidence/";
/// Followed by [`CHECKPOINT`] or a tile's path: the present log, as <https://c2sp.org/tlog-tiles> has it.
pub const LOG_PREFIX: &str = "/v1/log/";
/// The name of a log's signed head.
pub const CHECKPOINT: &str = "checkpoint";
/// Followed by a size: the checkpoint, after the proof that a witness needs if it knows the log at that size.
pub const SINCE_PREFIX: &str = "since/";
/// Followed by a proof's id: the proof that an authority signed two things where it may sign one.
pub const PROOF_PREFIX: &str = "/v1/proof/";
/// Followed by a relay's identity: an authority's assessment of it, as JSON.
pub const ASSESSMENT_PREFIX: &str = "/v1/relay/";
/// The style sheet of an authority's page.
pub const STYLE_PATH: &str = "/style.css";

/// The period of the document that a reply rebuilds; on a 204, the newest that the server has.
pub const PERIOD: HeaderName = HeaderName::from_static("lanternway-period");
/// Other caches to try, as socket addresses with commas between them.
pub const CACHES: HeaderName = HeaderName::from_static("lanternway-caches");
/// How many milliseconds the server expects to pass before it starts on this reply's body.
/// On a sealed request, how many the client will wait.
pub const WAIT: HeaderName = HeaderName::from_static("lanternway-wait");
/// On a request for [`NEXT_PREFIX`] from nothing: where the asker listens, or `none`. The asker takes bytes that nobody has
/// checked, deltas after the snapshot, and a referral to other [`CACHES`] in place of either.
pub const STARTER: HeaderName = HeaderName::from_static("lanternway-starter");
/// On a reply to that, the lengths of the snapshot and of each delta, with commas between them.
pub const PARTS: HeaderName = HeaderName::from_static("lanternway-parts");
/// On the same, the length of the list's body, of its annex or of their snapshot, whichever is longest.
/// That bounds what a stranger may send in its place.
pub const LIST_BYTES: HeaderName = HeaderName::from_static("lanternway-list-bytes");
/// On a 409 to an upload, the revision that the next descriptor must exceed.
pub const REVISION: HeaderName = HeaderName::from_static("lanternway-revision");
/// On a probe or a test download, the name of the authority that sends it.
pub const PROBER: HeaderName = HeaderName::from_static("lanternway-prober");
/// Beside that, for a cache: the [`Pass`](lanternway_format::Pass) that proves it.
pub const PASS: HeaderName = HeaderName::from_static("lanternway-pass");
/// On a probe, the onion key that the authority would send clients to.
pub const ONION_KEY: HeaderName = HeaderName::from_static("lanternway-onion-key");

/// The most addresses that are read from one [`CACHES`] header.
pub const MAX_HINTS: usize = 16;
/// The longest delta or snapshot that a client reads.
pub const MAX_UPDATE_BYTES: usize = lanternway_codec::MAX_DELTA_BYTES;
/// The longest delta that counts as small, and goes ahead of longer replies. About this much
/// arrives before TCP first waits.
pub const SMALL_BYTES: usize = 16 * 1024;
/// On a stream, a longer delta has blocks. It may have to be fetched in ranges, since a censor cuts flows at 16 kB.
pub const WHOLE_BYTES: usize = 12 * 1024;
/// More of a snapshot or a text queues as a large reply, so that cold clients can't crowd out deltas.
pub const MAX_SMALL_RANGE_BYTES: usize = 12 * 1024;
/// The longest that a server holds a request for [`NEXT_PREFIX`] before it answers 204.
pub const LONG_POLL: Duration = Duration::from_secs(20);
/// How long a server refers [starters](STARTER) to one that it has fed, and how long a starter lets itself be referred.
pub const REFERRAL_TIME: Duration = Duration::from_secs(30);
/// The longest wait that a server promises a large reply, and that a client believes. A client
/// that is refused keeps asking and keeps no place, so a queue is better even at this length.
pub const MAX_PROMISE: Duration = Duration::from_secs(60);

/// The path that asks for an update from period `held`, or from nothing if it is 0.
pub fn update_path(held: u64) -> String {
    format!("{UPDATE_PREFIX}{held}")
}

/// The path of one period's snapshot.
pub fn snapshot_path(period: u64) -> String {
    format!("{SNAPSHOT_PREFIX}{period}")
}

/// The path of a list's update, snapshot or outline, as one asks for it in this form.
pub fn in_form(path: &str, form: Form) -> String {
    match form {
        Form::List => path.into(),
        Form::Map => path.replacen(ROOT, MAP_ROOT, 1),
    }
}

/// If this path asks for a map, the same path for the list.
pub fn list_path_of(map_path: &str) -> Option<String> {
    Some([ROOT, map_path.strip_prefix(MAP_ROOT)?].concat())
}

/// How to ask for a list's snapshot where its own path is unknown, as it is to release 0.4. A file
/// server or a proxy may ignore the query, and send the snapshot in use.
pub fn snapshot_query(period: u64) -> String {
    format!("{}?{PERIOD_QUERY}{period}", update_path(0))
}

/// The path of the outline of the snapshot in use, or if the server still has it, of that of `period`.
pub fn outline_path(period: Option<u64>) -> String {
    period.map_or(OUTLINE_PATH.into(), |it| {
        format!("{OUTLINE_PATH}?{PERIOD_QUERY}{it}")
    })
}

/// The path that waits for a document after period `held`, or for any if it is 0.
pub fn next_path(held: u64) -> String {
    format!("{NEXT_PREFIX}{held}")
}

/// The path of one period's document as text.
pub fn document_path(period: u64) -> String {
    format!("{DOCUMENT_PATH}/{period}")
}

/// The path of one period's annex as text.
pub fn annex_path(period: u64) -> String {
    format!("{ANNEX_PREFIX}{period}")
}

/// The path of a period's annex as a delta from that of period `held`, or from nothing if it is 0.
pub fn annex_update_path(period: u64, held: u64) -> String {
    format!("{ANNEX_UPDATE_PREFIX}{period}/{held}")
}

/// The path of a tile or the checkpoint of the log that begins at height `first`, be that the present one or not.
pub fn log_path(first: Height, file: &str) -> String {
    format!("{LOG_PREFIX}{first}/{file}")
}

/// The path that asks an authority for its testimony, or for that of another `member`.
pub fn testimony_path(nonce: &Digest, member: Option<&PublicKey>) -> String {
    let member = member.map(|it| format!("/{}", hex::encode(it.0)));
    format!("{TESTIMONY_PREFIX}{nonce}{}", member.unwrap_or_default())
}

/// The value of a header that holds one number, such as [`PERIOD`], [`WAIT`] or [`REVISION`].
pub fn number(headers: &HeaderMap, name: &HeaderName) -> Option<u64> {
    headers.get(name)?.to_str().ok()?.parse().ok()
}

/// The value for a [`CACHES`] header.
pub fn format_hints(caches: impl IntoIterator<Item = SocketAddr>) -> String {
    let caches = caches.into_iter().take(MAX_HINTS);
    caches
        .map(|cache| cache.to_string())
        .collect::<Vec<_>>()
        .join(",")
}

/// The well-formed addresses among the first [`MAX_HINTS`] of a [`CACHES`] header.
pub fn hints(headers: &HeaderMap) -> impl Iterator<Item = SocketAddr> {
    let value = headers
        .get(CACHES)
        .and_then(|value| value.to_str().ok())
        .unwrap_or("");
    value
        .split(',')
        .take(MAX_HINTS)
        .filter_map(|hint| hint.trim().parse().ok())
}

/// The bytes that a 206 reply carries, and the length of the whole.
pub fn content_range(headers: &HeaderMap) -> Option<(Range<u64>, u64)> {
    let value = headers.get(http::header::CONTENT_RANGE)?.to_str().ok()?;
    let (span, total) = value.strip_prefix("bytes ")?.split_once('/')?;
    let (first, last) = span.split_once('-')?;
    let (first, last, total) = (
        first.parse().ok()?,
        last.parse::<u64>().ok()?,
        total.parse().ok()?,
    );
    (first <= last && last < total).then(|| (first..last + 1, total))
}
