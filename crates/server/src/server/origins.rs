//! Lets a web page of any origin download (CORS).
//!
//! That is all that it may read. A page could otherwise use its visitor's browser to read the health of a server
//! behind a firewall.

use bytes::Bytes;
use http::header::{
    ACCESS_CONTROL_ALLOW_HEADERS, ACCESS_CONTROL_ALLOW_ORIGIN, ACCESS_CONTROL_EXPOSE_HEADERS,
    CACHE_CONTROL, ORIGIN,
};
use http::request::Parts;
use http::{HeaderValue, Response, StatusCode};

use super::{NO_STORE, body::Paced};

const ANY: HeaderValue = HeaderValue::from_static("*");

/// The reply to `OPTIONS`, by which a browser asks whether it may send a header such as `lanternway-wait`.
pub(super) fn preflight() -> Response<Paced> {
    let mut reply = Response::new(Paced::at_once(Bytes::new()));
    *reply.status_mut() = StatusCode::NO_CONTENT;
    let headers = reply.headers_mut();
    headers.insert(ACCESS_CONTROL_ALLOW_HEADERS, ANY);
    headers.insert(CACHE_CONTROL, NO_STORE);
    reply
}

/// Other clients are spared the 66 bytes, unless a proxy may keep their reply and pass it to a page.
pub(super) fn allow(request: &Parts, mut reply: Response<Paced>) -> Response<Paced> {
    let headers = reply.headers_mut();
    let may_be_kept = headers.get(CACHE_CONTROL).is_some_and(|it| it != NO_STORE);
    if may_be_kept || request.headers.contains_key(ORIGIN) {
        headers.insert(ACCESS_CONTROL_ALLOW_ORIGIN, ANY);
        headers.insert(ACCESS_CONTROL_EXPOSE_HEADERS, ANY);
    }
    reply
}
