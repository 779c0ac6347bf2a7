//! Preconditions and ranges, in the order of section 13.2.2 of RFC 9110.

use std::ops::Range;

use headers::{ETag, Header, IfMatch, IfNoneMatch};
use http::header::{IF_RANGE, RANGE};
use http::request::Parts;
use http::{HeaderMap, HeaderValue, Method};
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
    if let Some(condition) = tag_list::<IfMatch>(headers)
        && !condition.precondition_passes(&tag())
    {
        return Selection::NoMatch;
    }
    if let Some(condition) = tag_list::<IfNoneMatch>(headers)
        && !condition.precondition_passes(&tag())
    {
        return Selection::NotModified;
    }
    let is_same_body = headers.get(IF_RANGE).is_none_or(|held| held == etag);
    headers
        .get(RANGE)
        .filter(|_| request.method == Method::GET && is_same_body && total_bytes > 0)
        .and_then(|range| one_range(range, total_bytes))
        .unwrap_or(Selection::Whole)
}

/// Reads a list of entity tags. One with a blank inside matches nothing, and is left out because
/// the library asserts that there is none. So is one with an open quote, which would take in the blank after it.
fn tag_list<H: Header>(headers: &HeaderMap) -> Option<H> {
    headers.get(H::name())?;
    let tags: Vec<_> = (headers.get_all(H::name()).iter())
        .flat_map(|line| line.as_bytes().split(|byte| *byte == b','))
        .map(<[u8]>::trim_ascii)
        .filter(|tag| !tag.iter().any(u8::is_ascii_whitespace))
        .filter(|tag| tag.iter().filter(|byte| **byte == b'"').count() % 2 == 0)
        .filter_map(|tag| HeaderValue::from_bytes(tag).ok())
        .collect();
    H::decode(&mut tags.iter()).ok()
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
