//! How an authority of release 0.4 is asked, which signs no testimony: by requests that it takes for a client's.

use std::time::Duration;

use bytes::Bytes;
use lanternway_format::{Period, PublicKey, Sealing, Timestamp};
use lanternway_net::http::{self, Request, Response, StatusCode, header};
use lanternway_net::seal::{Answer, AnswerKind, Ask, MAX_ANSWER_BYTES, Question};
use lanternway_net::{Backoff, Endpoint, wire};
use tokio::time::sleep;

use super::{SECOND_TRY, Stance, Witness};
use crate::published::TIMEOUT;

/// No document follows this period, so the answer to a question that names it is only a head.
const LAST_PERIOD: u64 = u64::MAX;

/// How much of a document's end is read: its last signature, and failing that all of them.
const TAIL_BYTES: [usize; 2] = [128, 12 << 10];

/// A little longer than a server's queue of short replies.
const FIRST_BUSY_PAUSE: Duration = Duration::from_millis(60);

impl Witness<'_> {
    pub(super) async fn ask_as_client(&self, server: &Endpoint) -> Option<Stance> {
        let held = self.trust.newest_period();
        let (newest, clock) = self.newest_period(server).await?;
        let is_current = newest == held
            || newest == held.next() && self.period_in_use(server).await == Some(held);
        match is_current && (held == Period(0) || self.has_same_list(server).await?) {
            true => self.confirmation(clock),
            false => Some(Stance::Names(newest)),
        }
    }

    /// Also gives its clock, if that comes under seal.
    async fn newest_period(&self, server: &Endpoint) -> Option<(Period, Option<Timestamp>)> {
        match self.sealing {
            Sealing::To(key) => match self.sealed(server, &key, LAST_PERIOD).await? {
                Answer {
                    now_s,
                    kind: AnswerKind::Unchanged { newest },
                } => Some((Period(newest), Some(Timestamp::from_secs(now_s)))),
                _ => None,
            },
            Sealing::Plain => {
                let path = format!("{}?{}", wire::next_path(LAST_PERIOD), wire::NOW_QUERY);
                let reply = self.exchange(server, http::get(&path), 0).await?;
                let named = wire::number(reply.headers(), &wire::PERIOD).map(Period);
                // Or the path could take away the list that shows a revocation.
                Some((named.filter(|it| *it >= self.trust.newest_period())?, None))
            }
            Sealing::Unknown => None,
        }
    }

    /// The period of the snapshot that it offers to a new client.
    async fn period_in_use(&self, server: &Endpoint) -> Option<Period> {
        let Sealing::To(key) = self.sealing else {
            return None;
        };
        match self.sealed(server, &key, 0).await?.kind {
            AnswerKind::Outline(outline) => Some(Period(outline.period)),
            _ => None,
        }
    }

    /// Each question has a key pair of its own, so no earlier answer can be replayed.
    async fn sealed(&self, server: &Endpoint, key: &PublicKey, held: u64) -> Option<Answer> {
        let question = Question::new(key, &Ask::update(held)).ok()?;
        let request = http::post(wire::SEALED_PATH, question.bytes().to_vec().into());
        let reply = self.exchange(server, request, MAX_ANSWER_BYTES).await?;
        let mut reader = question.reader();
        reader.push(reply.body()).ok()?;
        reader.answer().cloned()
    }

    /// Whether its list of that period is ours, since those who can forge a whole receipt can sign a list too.
    ///
    /// Two copies of one list share an honest signature, and two lists share none. Plain text will do: on the
    /// path, such forgers could as well put their own sealing keys in their list.
    async fn has_same_list(&self, server: &Endpoint) -> Option<bool> {
        for bytes in TAIL_BYTES {
            let mut request = http::get(&wire::document_path(self.trust.newest_period().0));
            let range = format!("bytes=-{bytes}").try_into().expect("it is ASCII");
            request.headers_mut().insert(header::RANGE, range);
            let reply = self.exchange(server, request, wire::SMALL_BYTES).await;
            let reply = reply.filter(|it| it.status().is_success())?;
            let tail = String::from_utf8_lossy(reply.body());
            let mut ours = self.trust.newest_signatures().iter();
            if ours.any(|it| tail.contains(&it.signature.to_string())) {
                return Some(true);
            }
        }
        Some(false)
    }

    /// Repeats a request for as long as the server is busy, so the caller must set a time limit.
    ///
    /// These queue with clients' downloads, as an upload doesn't. If a refusal ended the poll, a receipt
    /// would need a dozen requests in a row to get through.
    async fn exchange(
        &self,
        server: &Endpoint,
        request: Request<Bytes>,
        limit_bytes: usize,
    ) -> Option<Response<Bytes>> {
        let mut backoff = Backoff::new(FIRST_BUSY_PAUSE, SECOND_TRY);
        loop {
            let reply = http::exchange(
                self.transport,
                server,
                request.clone(),
                limit_bytes,
                TIMEOUT,
            );
            let reply = reply.await.ok()?;
            if reply.status() != StatusCode::SERVICE_UNAVAILABLE {
                return Some(reply);
            }
            sleep(backoff.pause(rand::random())).await;
        }
    }
}
