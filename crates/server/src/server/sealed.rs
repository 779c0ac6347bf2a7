//! Answers sealed questions: what to say, whatever carries it, and how it goes on a stream.

use std::time::Duration;

use bytes::Bytes;
use http::{Method, Response, StatusCode};
use lanternway_format::Period;
use lanternway_net::datagram::{self, MAX_PARTS};
use lanternway_net::seal::{Answer, AnswerKind, Hint, Opened, SealingKey};

use super::body::Paced;
use super::downloads::Downloads;
use super::scheduler::{Class, Party};
use crate::Archive;
use crate::archive::Form;

/// What a server has for a question.
enum Offer {
    Delta {
        period: Period,
        bytes: Bytes,
    },
    /// Any other answer, which has no body.
    Word(AnswerKind),
}

/// The reply to a `POST` of `question`.
pub(super) async fn reply(
    downloads: &Downloads,
    key: &SealingKey,
    party: Party,
    method: &Method,
    question: &[u8],
) -> Response<Paced> {
    if method != Method::POST {
        return downloads.refuse_method("a sealed question is posted", "POST");
    }
    // Before the key agreement, which costs far more than all else in a refusal.
    if downloads.uplink.expected_wait(party, Class::Small).is_err() {
        return downloads.shed("busy", false);
    }
    let opened = match key.open(question) {
        Ok(opened) => opened,
        Err(error) => return downloads.refuse(StatusCode::BAD_REQUEST, &error.to_string()),
    };
    let sent_bytes = downloads.metrics.sent_bytes.clone();
    let reply = match offer(downloads, &opened).await {
        Offer::Delta { period, bytes } if Class::of_delta(bytes.len()) == Class::Small => {
            downloads.metrics.deltas.inc();
            opened.reply(
                &delta(&downloads.archive, period, &bytes, Duration::ZERO),
                &bytes,
            )
        }
        Offer::Delta { period, bytes } => match downloads.uplink.admit(party, Class::Medium) {
            Ok(transfer) => {
                downloads.metrics.deltas.inc();
                let start = opened.begin_reply(&delta(
                    &downloads.archive,
                    period,
                    &bytes,
                    transfer.ticket.expected_wait,
                ));
                return Response::new(Paced::new(bytes, Some(transfer), sent_bytes).sealed(start));
            }
            Err(_) => opened.reply(
                &answer(&downloads.archive, busy(downloads, Vec::new())),
                &[],
            ),
        },
        Offer::Word(kind) => opened.reply(&answer(&downloads.archive, kind), &[]),
    };
    let mut transfer = downloads.uplink.join(party, Class::Small);
    transfer.turn(reply.len()).await;
    Response::new(Paced::new(reply.into(), None, sent_bytes))
}

/// The sealed reply to a question that came in a datagram. It always fits in datagrams.
pub(super) async fn reply_for_datagrams(downloads: &Downloads, opened: &Opened) -> Vec<u8> {
    let kind = match offer(downloads, opened).await {
        Offer::Delta { period, bytes } if datagram::parts_for(bytes.len()) <= MAX_PARTS => {
            downloads.metrics.deltas.inc();
            return opened.reply(
                &delta(&downloads.archive, period, &bytes, Duration::ZERO),
                &bytes,
            );
        }
        Offer::Delta { period, bytes } => {
            let wait = downloads
                .uplink
                .expected_wait(Party::Unproved, Class::of_delta(bytes.len()));
            AnswerKind::TooLarge {
                period: period.0,
                length: bytes.len() as u32,
                wait_ms: wait.unwrap_or(datagram::NEVER).as_millis() as u32,
            }
        }
        Offer::Word(kind) => kind,
    };
    opened.reply(&answer(&downloads.archive, kind), &[])
}

async fn offer(downloads: &Downloads, opened: &Opened) -> Offer {
    let Downloads {
        archive, metrics, ..
    } = downloads;
    if !downloads.gate.is_open() {
        return Offer::Word(busy(downloads, downloads.hints()));
    }
    let held = Period(opened.ask.held);
    let item = match opened.ask.annex {
        0 => downloads.update(held, archive.now()),
        target => archive.annex(Period(target), held),
    };
    let Some(item) = item else {
        metrics.unchanged.inc();
        let newest = archive.newest_period().unwrap_or_default().0;
        return Offer::Word(AnswerKind::Unchanged { newest });
    };
    match archive.finished(item).await {
        Some(finished) if item.form == Form::Snapshot => Offer::Word(AnswerKind::Outline(
            downloads.outline(item.target, &finished),
        )),
        Some(finished) => Offer::Delta {
            period: item.target,
            bytes: finished.bytes.clone(),
        },
        None => Offer::Word(busy(downloads, Vec::new())),
    }
}

fn busy(downloads: &Downloads, hints: Vec<Hint>) -> AnswerKind {
    downloads.metrics.shed.inc();
    AnswerKind::Busy { hints }
}

fn delta(archive: &Archive, period: Period, bytes: &[u8], wait: Duration) -> Answer {
    answer(
        archive,
        AnswerKind::Body {
            period: period.0,
            length: bytes.len() as u32,
            wait_ms: wait.as_millis() as u32,
        },
    )
}

fn answer(archive: &Archive, kind: AnswerKind) -> Answer {
    let now_s = archive.now().as_secs();
    Answer { now_s, kind }
}
