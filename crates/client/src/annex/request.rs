//! Asking one server for an annex.

use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use http::{Request, StatusCode};
use lanternway_codec::DecodeError;
use lanternway_download::Server;
use lanternway_format::{Document, LeanDocument, Period, Trust, VerifyError};
use lanternway_net::http::{HttpError, get, post, send};
use lanternway_net::seal::{AnswerKind, Ask, MAX_ANSWER_BYTES, Question, ReplyWriter, SealError};
use lanternway_net::time::timeout;
use lanternway_net::wire;
use tokio::sync::Notify;

use crate::Client;

pub(super) struct AnnexRequest {
    pub client: Client,
    pub server: Server,
    pub document: LeanDocument,
    pub base: Option<Document>,
    /// The limits on the reply, and on what it expands to.
    pub wire_bytes: usize,
    pub text_bytes: usize,
    /// Told whenever bytes come.
    pub heard: Arc<Notify>,
}

#[derive(Debug, thiserror::Error)]
pub(super) enum Fault {
    #[error(transparent)]
    Http(#[from] HttpError),
    #[error("it answered {0}")]
    Status(StatusCode),
    #[error(transparent)]
    Seal(#[from] SealError),
    #[error("it is busy")]
    Busy,
    #[error("it lacks that annex, and its newest list is of period {newest}")]
    Lacking { newest: Period },
    #[error(transparent)]
    Decode(#[from] DecodeError),
    /// The same, for a delta from the base's period.
    #[error(transparent)]
    Misfit(DecodeError),
    #[error(transparent)]
    Verify(#[from] VerifyError),
}

impl AnnexRequest {
    pub async fn run(self) -> (Self, Result<Document, Fault>) {
        let limit = self.client.0.settings.policy.time_limit;
        let whole = timeout(limit, self.ask()).await;
        (self, whole.unwrap_or(Err(HttpError::Timeout(limit).into())))
    }

    async fn ask(&self) -> Result<Document, Fault> {
        let settings = &self.client.0.settings;
        let held = self.base.as_ref().map_or(0, |base| base.period().0);
        let ask = Ask::annex(self.document.period().0, held);
        let update = match self.server.key.filter(|_| settings.policy.sealed) {
            Some(key) => {
                let question = Question::new(&key, &ask)?;
                let request = post(wire::SEALED_PATH, question.bytes().to_vec().into());
                open(&question, &self.fetch(request).await?)?
            }
            None => {
                let request = get(&wire::annex_update_path(ask.annex, ask.held));
                self.fetch(request).await?
            }
        };
        let base = self.base.as_ref().map(|base| &**base.body());
        let whole =
            lanternway_codec::decode_annex_within(&self.document, base, &update, self.text_bytes);
        let whole =
            match base.is_some() && lanternway_codec::peek(&update)?.base == Some(Period(held)) {
                true => whole.map_err(Fault::Misfit)?,
                false => whole?,
            };
        Ok(Trust::new(settings.network.clone()).verify(whole)?)
    }

    async fn fetch(&self, request: Request<Bytes>) -> Result<Bytes, Fault> {
        let transport = &*self.client.0.settings.transport;
        let first = send(transport, &self.server.endpoint, request.clone());
        let reply = match (self.unless_silent(first).await, self.server.second) {
            (Err(HttpError::Connect(_) | HttpError::Timeout(_)), Some(second)) => {
                (self.unless_silent(send(transport, &second.into(), request))).await?
            }
            (reply, _) => reply?,
        };
        if reply.status() != StatusCode::OK {
            return Err(Fault::Status(reply.status()));
        }
        let limit_bytes = MAX_ANSWER_BYTES + ReplyWriter::sealed_bytes(self.wire_bytes);
        let (mut body, mut whole) = (reply.into_body(), BytesMut::new());
        while (self.unless_silent(body.read_into(&mut whole, limit_bytes))).await? {}
        Ok(whole.freeze())
    }

    async fn unless_silent<T>(
        &self,
        step: impl Future<Output = Result<T, HttpError>>,
    ) -> Result<T, HttpError> {
        // Twice as long as in a download, since the wait that a busy server promises is not read here.
        let limit = 2 * self.client.0.settings.policy.silence_limit;
        let heard = (timeout(limit, step).await).unwrap_or(Err(HttpError::Timeout(limit)));
        heard.inspect(|_| self.heard.notify_one())
    }
}

impl Fault {
    pub fn is_outsized(&self) -> bool {
        matches!(
            self,
            Self::Http(HttpError::TooLarge { .. })
                | Self::Decode(DecodeError::DocumentTooLarge)
                | Self::Misfit(DecodeError::DocumentTooLarge)
        )
    }
}

fn open(question: &Question, reply: &[u8]) -> Result<Bytes, Fault> {
    let mut reader = question.reader();
    reader.push(reply)?;
    match reader.answer().map(|answer| &answer.kind) {
        _ if !reader.is_complete() => Err(SealError::Forged.into()),
        Some(&AnswerKind::Unchanged { newest }) => Err(Fault::Lacking {
            newest: Period(newest),
        }),
        _ => reader.take_delta().ok_or(Fault::Busy),
    }
}
