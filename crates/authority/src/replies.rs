//! What the public port's routes have in common.

use bytes::Bytes;
use http::{HeaderValue, Response, header};

pub fn binary_reply(body: impl Into<Bytes>) -> Response<Bytes> {
    let mut reply = Response::new(body.into());
    let binary = HeaderValue::from_static("application/octet-stream");
    reply.headers_mut().insert(header::CONTENT_TYPE, binary);
    reply
}
