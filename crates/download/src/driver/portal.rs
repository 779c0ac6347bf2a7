//! Tells a web page, such as a hotel's sign-in page, from a directory server's reply.

use http::header::CONTENT_TYPE;
use http::{HeaderMap, StatusCode};

use crate::Offence;

/// A proxy in front of a real server has error pages too, so those count as their status.
pub(super) fn check_head(status: StatusCode, headers: &HeaderMap) -> Result<(), Offence> {
    let is_html = headers
        .get(CONTENT_TYPE)
        .is_some_and(|kind| starts_with(kind.as_bytes(), b"text/html"));
    let refusals = [StatusCode::FORBIDDEN, StatusCode::METHOD_NOT_ALLOWED];
    let is_portal = status == StatusCode::NETWORK_AUTHENTICATION_REQUIRED
        || status.is_redirection()
        || status == StatusCode::UNAUTHORIZED
        || is_html && (status.is_success() || refusals.contains(&status));
    if is_portal {
        Err(Offence::WebPage)
    } else {
        Ok(())
    }
}

/// For a page that doesn't declare its type. `start` is the first bytes of a whole reply.
pub(super) fn check_start(start: &[u8]) -> Result<(), Offence> {
    let text = start
        .strip_prefix("\u{feff}".as_bytes())
        .unwrap_or(start)
        .trim_ascii_start();
    let tags: [&[u8]; 6] = [
        b"<!doctype",
        b"<html",
        b"<head>",
        b"<meta ",
        b"<?xml ",
        b"<script",
    ];
    if tags.iter().any(|tag| starts_with(text, tag)) {
        Err(Offence::WebPage)
    } else {
        Ok(())
    }
}

fn starts_with(text: &[u8], prefix: &[u8]) -> bool {
    text.get(..prefix.len())
        .is_some_and(|start| start.eq_ignore_ascii_case(prefix))
}
