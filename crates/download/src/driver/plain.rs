//! Plain HTTP, for a server whose key isn't known.

use std::time::{Duration, SystemTime};

use http::header::{AGE, DATE};
use http::{HeaderMap, StatusCode};
use lanternway_format::{Form, Period};
use lanternway_net::http::{self as client};
use lanternway_net::seal::{Hint, MAX_ANSWER_BYTES, Outline};
use lanternway_net::{Endpoint, Stream, wire};

use super::{News, Outbox, portal};
use crate::Offence;
use crate::machine::{Answer, Event, Head, Subject};

/// Asks for the update from `held`, or else for the outline, and then returns what that is of.
/// `connect` is awaited if the request has to be made again under another name.
pub(super) async fn exchange(
    stream: Box<dyn Stream>,
    connect: impl Future<Output = Result<Box<dyn Stream>, Offence>>,
    server: &Endpoint,
    held: Option<u64>,
    outbox: Outbox<'_>,
) -> Result<Option<Subject>, Offence> {
    let path = held.map_or(wire::outline_path(outbox.mailbox.goal), wire::update_path);
    let (form, is_outline) = (outbox.mailbox.form_from(held.unwrap_or(0)), held.is_none());
    let result = get(
        stream,
        server,
        &wire::in_form(&path, form),
        is_outline,
        outbox,
    )
    .await;
    // A web server may keep no maps, and some stores of files answer 403 for a path that they lack.
    if form == Form::List || !matches!(result, Err(Offence::Status(400..500))) {
        return result;
    }
    outbox.tell(Event::Connected);
    get(connect.await?, server, &path, is_outline, outbox).await
}

async fn get(
    stream: Box<dyn Stream>,
    server: &Endpoint,
    path: &str,
    is_outline: bool,
    outbox: Outbox<'_>,
) -> Result<Option<Subject>, Offence> {
    let reply = client::send_on(stream, server, client::get(path)).await?;
    let (reply, mut body) = reply.into_parts();
    portal::check_head(reply.status, &reply.headers)?;
    if let Some(time) = server_time(&reply.headers) {
        outbox.post(News::Time(time));
    }
    let head = Head {
        period: wire::number(&reply.headers, &wire::PERIOD)
            .filter(|&period| period > 0)
            .map(Period),
        length: body.remaining_bytes(),
        wait: Duration::from_millis(wire::number(&reply.headers, &wire::WAIT).unwrap_or(0)),
    };
    let answer = match reply.status {
        StatusCode::NO_CONTENT => Answer::Unchanged(head.period),
        StatusCode::SERVICE_UNAVAILABLE => {
            let hints = wire::hints(&reply.headers).map(|address| Hint {
                address,
                second: None,
                key: None,
            });
            Answer::Busy(hints.collect())
        }
        StatusCode::OK if is_outline => {
            let bytes = body.collect(MAX_ANSWER_BYTES).await?;
            portal::check_start(&bytes)?;
            let outline = Outline::from_bytes(&bytes)?;
            let (period, form) = (outline.period, outline.form);
            outbox.tell(Event::Answer(Answer::Outline(outline)));
            return Ok(Some(Subject::Snapshot { period, form }));
        }
        StatusCode::OK => Answer::Body(head),
        status => return Err(Offence::Status(status.as_u16())),
    };
    let has_body = matches!(answer, Answer::Body(_));
    let mut is_start = true;
    outbox.tell(Event::Answer(answer));
    if has_body {
        while let Some(body) = body.chunk().await? {
            if std::mem::take(&mut is_start) {
                portal::check_start(&body)?;
            }
            let wire_bytes = body.len();
            outbox.tell(Event::Bytes { body, wire_bytes });
        }
        outbox.tell(Event::End);
    }
    Ok(None)
}

/// A caching proxy repeats the origin's `Date`, and says in `Age` how long ago that was.
pub(super) fn server_time(headers: &HeaderMap) -> Option<SystemTime> {
    let date = httpdate::parse_http_date(headers.get(DATE)?.to_str().ok()?).ok()?;
    date.checked_add(Duration::from_secs(
        wire::number(headers, &AGE).unwrap_or(0),
    ))
}
