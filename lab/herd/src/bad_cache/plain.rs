//! A bad cache's replies to plain requests, the ranges of a snapshot among them.

use std::net::IpAddr;
use std::ops::Range;

use bytes::Bytes;
use hyper::body::Incoming;
use lanternway_format::Form;
use lanternway_net::http::header::{CONTENT_LENGTH, CONTENT_RANGE, RANGE};
use lanternway_net::http::{self, Request, Response, StatusCode};
use lanternway_net::wire;

use super::body::{self, Body};
use super::kind::{BadCache, Misconduct};
use super::upstream::{Forged, Upstream};

pub(super) async fn reply(
    upstream: &Upstream,
    conduct: &Misconduct,
    request: Request<Incoming>,
    client: IpAddr,
) -> anyhow::Result<Response<Body>> {
    let (path, how) = (request.uri().path(), conduct.how);
    let (path, form) =
        wire::list_path_of(path).map_or((path.into(), Form::List), |it| (it, Form::Map));
    let held = [wire::UPDATE_PREFIX, wire::NEXT_PREFIX]
        .iter()
        .find_map(|prefix| path.strip_prefix(prefix)?.parse::<u64>().ok())
        .or(path.starts_with(wire::SNAPSHOT_PREFIX).then_some(0));
    let range = request
        .headers()
        .get(RANGE)
        .filter(|_| how != BadCache::Expanding);
    if let Some(held) = held {
        let hints = upstream.hints(conduct).into_iter().map(|hint| hint.address);
        let head = Response::builder().header(wire::CACHES, wire::format_hints(hints));
        if matches!(
            how,
            BadCache::FalseHints | BadCache::AlwaysBusy | BadCache::FalsePromises
        ) {
            return Ok(head
                .status(StatusCode::SERVICE_UNAVAILABLE)
                .body(body::whole(Bytes::new()))?);
        }
        if let Some(forged) = upstream.forged(conduct, held, form).await? {
            let range =
                range.and_then(|range| parse_range(range.to_str().ok()?, forged.snapshot.len()));
            return forged_reply(head, &forged, how, held, range);
        }
    }

    let mut forward = http::get(&request.uri().to_string());
    forward
        .headers_mut()
        .extend(range.map(|range| (RANGE, range.clone())));
    let (mut head, mut bytes) = upstream.ask(forward).await?.into_parts();
    let is_download = held.is_some() || path.starts_with(wire::DOCUMENT_PATH);
    if !is_download || !head.status.is_success() || bytes.is_empty() {
        return Ok(Response::from_parts(head, body::whole(bytes)));
    }
    let is_long_range =
        held == Some(0) && range.is_some() && bytes.len() > wire::MAX_SMALL_RANGE_BYTES;
    match how {
        BadCache::Corrupt => bytes = body::corrupt_throughout(&bytes),
        BadCache::FalseRange if is_long_range && upstream.takes_false_range(client).await => {
            bytes = body::corrupt(&bytes)
        }
        BadCache::Expanding => drop(head.headers.remove(CONTENT_LENGTH)),
        _ => {}
    }
    Ok(Response::from_parts(head, body::deliver(bytes, how)))
}

fn forged_reply(
    head: hyper::http::response::Builder,
    forged: &Forged,
    how: BadCache,
    held: u64,
    range: Option<Range<usize>>,
) -> anyhow::Result<Response<Body>> {
    let (period, total) = (forged.outline.period, forged.snapshot.len());
    let mut head = head.header(wire::PERIOD, period);
    if period <= held {
        return Ok(head
            .status(StatusCode::NO_CONTENT)
            .body(body::whole(Bytes::new()))?);
    }
    if let Some(Range { start, end }) = range {
        let span = format!("bytes {start}-{}/{total}", end - 1);
        head = head
            .status(StatusCode::PARTIAL_CONTENT)
            .header(CONTENT_RANGE, span);
    }
    let bytes = forged.snapshot.slice(range.unwrap_or(0..total));
    Ok(head
        .header(CONTENT_LENGTH, bytes.len())
        .body(body::deliver(bytes, how))?)
}

/// The part of `total` bytes that `bytes=FIRST-LAST` or `bytes=FIRST-` names, unless it is empty.
fn parse_range(header: &str, total: usize) -> Option<Range<usize>> {
    let (first, last) = header.strip_prefix("bytes=")?.split_once('-')?;
    let end = last
        .parse()
        .map_or(total, |last: usize| last.saturating_add(1));
    Some(first.parse().ok()?..end.min(total)).filter(|range| !range.is_empty())
}
