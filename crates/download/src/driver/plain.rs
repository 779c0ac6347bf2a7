//! Plain HTTP: ranges of a snapshot, and all that is asked of a server whose key isn't known.

use std::time::{Duration, SystemTime};

use http::header::{AGE, DATE, RANGE};
use http::{HeaderMap, StatusCode};
use lanternway_format::{Form, Period};
use lanternway_net::http::{self as client};
use lanternway_net::seal::{Hint, MAX_ANSWER_BYTES, Outline};
use lanternway_net::{Endpoint, Stream, wire};

use super::{News, Outbox, portal};
use crate::Offence;
use crate::machine::{Answer, Event, Head, Request, Subject};

/// `connect` is awaited if the request has to be made again under another name. Returns what an outline was of.
pub(super) async fn exchange(
    stream: Box<dyn Stream>,
    connect: impl Future<Output = Result<Box<dyn Stream>, Offence>>,
    server: &Endpoint,
    request: Request,
    outbox: Outbox<'_>,
) -> Result<Option<Subject>, Offence> {
    let (path, form) = match request {
        Request::Outline => (wire::OUTLINE_PATH.to_owned(), outbox.mailbox.form_from(0)),
        Request::Plain(held) => (wire::update_path(held), outbox.mailbox.form_from(held)),
        // Another period may have begun since the outline was given.
        Request::Range(period, _, form) => (wire::snapshot_path(period), form),
        _ => (wire::update_path(0), outbox.mailbox.form_from(0)),
    };
    let result = get(
        stream,
        server,
        &wire::in_form(&path, form),
        &request,
        outbox,
    )
    .await;
    // Some stores of files answer 403 for a path that they lack.
    let is_unknown = |status| status == 404 || form == Form::Map && (400..500).contains(&status);
    if !matches!(result, Err(Offence::Status(status)) if is_unknown(status)) {
        return result;
    }
    // Caches upgrade in their own time, and a mirror may keep no maps.
    let older_path = match (&request, form) {
        (Request::Range(period, ..), Form::List) => wire::snapshot_query(*period),
        (Request::Range(..), Form::Map) => {
            outbox.tell(Event::Answer(Answer::Unchanged(None)));
            return Ok(None);
        }
        (_, Form::List) => return result,
        (_, Form::Map) => path,
    };
    outbox.tell(Event::Connected);
    get(connect.await?, server, &older_path, &request, outbox).await
}

async fn get(
    stream: Box<dyn Stream>,
    server: &Endpoint,
    path: &str,
    request: &Request,
    outbox: Outbox<'_>,
) -> Result<Option<Subject>, Offence> {
    let mut get = client::get(path);
    if let Request::Range(_, range, _) = request {
        let value = format!("bytes={}-{}", range.start, range.end - 1);
        get.headers_mut()
            .insert(RANGE, value.try_into().expect("plain ASCII"));
    }
    let (reply, mut body) = client::send_on(stream, server, get).await?.into_parts();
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
        StatusCode::OK if *request == Request::Outline => {
            let bytes = body.collect(MAX_ANSWER_BYTES).await?;
            portal::check_start(&bytes)?;
            let outline = Outline::from_bytes(&bytes)?;
            let (period, form) = (outline.period, outline.form);
            outbox.tell(Event::Answer(Answer::Outline(outline)));
            return Ok(Some(Subject::Snapshot { period, form }));
        }
        StatusCode::OK => Answer::Body(head),
        StatusCode::PARTIAL_CONTENT => {
            let (sent, total) = wire::content_range(&reply.headers).ok_or(Offence::WrongRange)?;
            Answer::Range(
                Head {
                    length: Some(total),
                    ..head
                },
                sent,
            )
        }
        status => return Err(Offence::Status(status.as_u16())),
    };
    let has_body = matches!(answer, Answer::Body(_) | Answer::Range(..));
    let mut is_start = matches!(answer, Answer::Body(_));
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
