//! What a bad cache says to a sealed question, and how it sends that on a stream.

use bytes::Bytes;
use futures_util::stream;
use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use lanternway_net::http::header::CONTENT_LENGTH;
use lanternway_net::http::{Request, Response};
use lanternway_net::seal::{Answer, AnswerKind, Ask, Outline, QUESTION_BYTES, RECORD_BYTES};

use super::body::{self, Body};
use super::kind::{BadCache, Misconduct};
use super::upstream::Upstream;

/// The answer and its body.
pub(super) async fn answer(
    upstream: &Upstream,
    conduct: &Misconduct,
    ask: &Ask,
) -> anyhow::Result<(Answer, Bytes)> {
    let hints = upstream.hints(conduct);
    let (kind, bytes) = match (conduct.how, upstream.forged(conduct, ask.held).await?) {
        (BadCache::FalseHints | BadCache::AlwaysBusy, _) => {
            (AnswerKind::Busy { hints }, Bytes::new())
        }
        (_, Some(forged)) if forged.outline.period <= ask.held => (
            AnswerKind::Unchanged {
                newest: forged.outline.period,
            },
            Bytes::new(),
        ),
        (BadCache::Dawdling, Some(forged)) if ask.held > 0 => {
            let (period, length) = (forged.outline.period, forged.snapshot.len() as u32);
            (
                AnswerKind::Body {
                    period,
                    length,
                    wait_ms: 0,
                },
                forged.snapshot.clone(),
            )
        }
        (_, Some(forged)) => (
            AnswerKind::Outline(Outline {
                hints,
                ..forged.outline.clone()
            }),
            Bytes::new(),
        ),
        (how, None) => {
            let (answer, bytes) = upstream.true_answer(ask).await?;
            (
                answer.kind,
                if how == BadCache::Corrupt {
                    body::corrupt(&bytes)
                } else {
                    bytes
                },
            )
        }
    };
    let now_s = upstream.clock.now().as_secs();
    Ok((Answer { now_s, kind }, bytes))
}

pub(super) async fn reply_on_stream(
    upstream: &Upstream,
    conduct: &Misconduct,
    request: Request<Incoming>,
) -> anyhow::Result<Response<Body>> {
    let question = Limited::new(request.into_body(), QUESTION_BYTES)
        .collect()
        .await;
    let opened = upstream
        .key
        .open(&question.map_err(anyhow::Error::msg)?.to_bytes())?;
    let (answer, bytes) = answer(upstream, conduct, &opened.ask).await?;
    if conduct.how == BadCache::Dawdling {
        // Sealed as it goes, since thousands of these are open at once.
        let (start, mut writer) = opened.begin_reply(&answer);
        let records = (0..bytes.len()).step_by(RECORD_BYTES).map(move |from| {
            let mut record = Vec::new();
            writer.append(
                &bytes[from..bytes.len().min(from + RECORD_BYTES)],
                &mut record,
            );
            record
        });
        let records = std::iter::once(start).chain(records).map(Bytes::from);
        return Ok(Response::new(body::dawdle(stream::iter(records))));
    }
    let (reply, mut head) = (opened.reply(&answer, &bytes), Response::builder());
    if conduct.how != BadCache::Expanding {
        head = head.header(CONTENT_LENGTH, reply.len());
    }
    Ok(head.body(body::deliver(reply.into(), conduct.how))?)
}
