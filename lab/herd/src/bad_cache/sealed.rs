//! What a bad cache says to a sealed question, and how it sends that on a stream.

use std::ops::Range;

use bytes::Bytes;
use futures_util::stream;
use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use lanternway_net::http::header::CONTENT_LENGTH;
use lanternway_net::http::{Request, Response};
use lanternway_net::pull::Token;
use lanternway_net::seal::{
    Answer, AnswerKind, Ask, Blocks, Extent, Outline, QUESTION_BYTES, RECORD_BYTES,
};

use super::body::{self, Body};
use super::kind::{BadCache, Misconduct};
use super::upstream::Upstream;

/// A range that has every byte and isn't [`Extent::ALL`], so that even a short delta comes as blocks.
pub(super) const ALL_AS_BLOCKS: Range<u32> = Extent::ALL.start..Extent::ALL.end - 1;

/// The answer and its body, as they would go on a stream.
pub(super) async fn answer(
    upstream: &Upstream,
    conduct: &Misconduct,
    ask: &Ask,
) -> anyhow::Result<(Answer, Bytes)> {
    let hints = upstream.hints(conduct);
    let (mut kind, mut bytes) = match (
        conduct.how,
        upstream.forged(conduct, ask.held, ask.form).await?,
    ) {
        (BadCache::FalseHints | BadCache::AlwaysBusy | BadCache::FalsePromises, _) => {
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
            let kind = match ask.extent {
                Some(_) => AnswerKind::Blocks(Blocks {
                    outline: forged.outline.clone(),
                    wait_ms: 0,
                    token: Token::default(),
                    range: 0..length,
                    base: None,
                }),
                None => AnswerKind::Body {
                    period,
                    length,
                    wait_ms: 0,
                },
            };
            (kind, forged.snapshot.clone())
        }
        (_, Some(forged)) => (
            AnswerKind::Outline(Outline {
                hints,
                ..forged.outline.clone()
            }),
            Bytes::new(),
        ),
        (how, None) => {
            let mut whole = ask.clone();
            if let Some(extent) = &mut whole.extent {
                extent.parts = 0;
                if extent.range != Extent::ALL || how.is_slow_or_endless() {
                    extent.range = ALL_AS_BLOCKS;
                }
            }
            let (answer, bytes) = upstream.true_answer(&whole).await?;
            match how {
                BadCache::Corrupt => (answer.kind, body::corrupt_throughout(&bytes)),
                _ => (answer.kind, bytes),
            }
        }
    };
    if let (AnswerKind::Blocks(blocks), Some(extent)) = (&mut kind, &ask.extent) {
        let end = extent.range.end.min(blocks.range.end);
        blocks.range = extent.range.start.min(end)..end;
        bytes = bytes.slice(blocks.range.start as usize..end as usize);
    }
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
        return Ok(Response::new(body::paced(
            stream::iter(records),
            conduct.how,
        )));
    }
    let (reply, mut head) = (opened.reply(&answer, &bytes), Response::builder());
    if conduct.how != BadCache::Expanding {
        head = head.header(CONTENT_LENGTH, reply.len());
    }
    Ok(head.body(body::deliver(reply.into(), conduct.how))?)
}
