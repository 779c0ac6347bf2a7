//! Preconditions and ranges, in the order of section 13.2.2 of RFC 9110.

use std::ops::Range;

use headers::{ETag, Header, HeaderMapExt as _, IfMatch, IfNoneMatch};
use http::header::{IF_RANGE, RANGE};
use http::request::Parts;
use http::{HeaderValue, Method};
use http_range_header::{StartPosition, parse_range_header};

/// What a request's headers leave of a body.
pub(super) enum Selection {
    Whole,
    Range(Range<usize>),
    NotModified,
    NoMatch,
    PastTheEnd,
}

/// Applies `request` to a body with this entity tag and length.
pub(super) fn select(request: &Parts, etag: &HeaderValue, total_bytes: usize) -> Selection {
    let headers = &request.headers;
    let tag = || ETag::decode(&mut [etag].into_iter()).expect("our own tags are well formed");
    if let Some(condition) = headers.typed_get::<IfMatch>()
        && !condition.precondition_passes(&tag())
    {
        return Selection::NoMatch;
    }
    if let Some(condition) = headers.typed_get::<IfNoneMatch>()
        && !condition.precondition_passes(&tag())
    {
        return Selection::NotModified;
    }
    let is_same_body = headers.get(IF_RANGE).is_none_or(|held| held == etag);
    headers
        .get(RANGE)
        .filter(|_| request.method == Method::GET && is_same_body)
        .and_then(|range| one_range(range, total_bytes))
        .unwrap_or(Selection::Whole)
}

/// HTTP lets a server ignore several ranges, or one that it can't read.
fn one_range(header: &HeaderValue, total_bytes: usize) -> Option<Selection> {
    let parsed = parse_range_header(&header.to_str().ok()?.to_ascii_lowercase()).ok()?;
    let [range] = &parsed.ranges[..] else {
        return None;
    };
    if matches!(range.start, StartPosition::FromLast(bytes) if bytes >= total_bytes as u64) {
        return Some(Selection::Range(0..total_bytes));
    }
    Some(match parsed.validate(total_bytes as u64).as_deref() {
        Ok([range]) if !range.is_empty() => {
            Selection::Range(*range.start() as usize..*range.end() as usize + 1)
        }
        _ => Selection::PastTheEnd,
    })
}
