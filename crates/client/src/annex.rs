//! Fetching the annex, for a program that wants nicknames, revisions or whole identity keys.

use std::time::Duration;

use bytes::Bytes;
use http::{Request, StatusCode};
use lanternway_codec::DecodeError;
use lanternway_format::{Document, LeanDocument};
use lanternway_net::http::{HttpError, exchange, get, post};
use lanternway_net::seal::{Ask, MAX_ANSWER_BYTES, Question, ReplyWriter, SealError};
use lanternway_net::wire;

use crate::{Client, Directory};
use lanternway_download::{Server, SizeLimit};

/// For one server's whole reply: about 330 kB at 8,000 relays.
const PATIENCE: Duration = Duration::from_secs(20);

/// No server gave the annex that the document names.
#[derive(Debug, thiserror::Error)]
#[error("no server gave the annex: {}", .faults.join("; "))]
pub struct AnnexError {
    /// What went wrong with each.
    pub faults: Vec<String>,
}

#[derive(Debug, thiserror::Error)]
enum Fault {
    #[error(transparent)]
    Http(#[from] HttpError),
    #[error("it answered {0}")]
    Status(StatusCode),
    #[error(transparent)]
    Seal(#[from] SealError),
    #[error("it is busy, or lacks that annex")]
    Declined,
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Verify(#[from] lanternway_format::VerifyError),
}

impl Client {
    /// The list joined with its annex, which has what no path needs.
    ///
    /// The annex comes whole, so that no server learns which relay is of interest. With the result of
    /// an earlier call as `base`, only what has changed is fetched. The request is sealed as a
    /// refresh's is. It names the list's period, so none is made for a stale list on one cache's word.
    pub async fn with_annex(
        &self,
        directory: &Directory,
        base: Option<&Document>,
    ) -> Result<Document, AnnexError> {
        let document = &directory.document;
        if let Some(base) = base.filter(|base| base.id() == document.id()) {
            return Ok(base.clone());
        }
        if directory.is_stale() && !self.held().memory.base.may_name(document.period()) {
            let fault = "none was asked, as one cache may have chosen this stale list";
            let faults = vec![fault.into()];
            return Err(AnnexError { faults });
        }
        let caches = self.caches(Some(document));
        let servers = {
            // As in a download, guards are stored before they are used.
            let _downloading = self.0.downloading.lock().await;
            let (listed, period) = (caches.clone(), document.period());
            let choose = move |guards: &mut lanternway_download::Guards| {
                guards.servers(&listed, period, &mut crate::random::rng())
            };
            let draw = choose.clone();
            let _ = self.save_with(move |guards| drop(draw(guards))).await;
            choose(&mut self.held().memory.directory_guards)
        };
        let mut faults = Vec::new();
        let mut limit = SizeLimit::new(&caches, document.text().len());
        for server in servers {
            let mut answer = self.ask_for_annex(&server, document, base, &limit).await;
            if let Err(
                Fault::Http(HttpError::TooLarge { .. })
                | Fault::Decode(DecodeError::DocumentTooLarge),
            ) = answer
            {
                let before = limit.text_bytes();
                limit.handle_claim(&caches, &server.endpoint, u64::MAX);
                if limit.text_bytes() > before {
                    answer = self.ask_for_annex(&server, document, base, &limit).await;
                }
            }
            match answer {
                Ok(whole) => return Ok(whole),
                Err(fault) => faults.push(format!("{}: {fault}", server.endpoint)),
            }
        }
        Err(AnnexError { faults })
    }

    async fn ask_for_annex(
        &self,
        server: &Server,
        document: &LeanDocument,
        base: Option<&Document>,
        limit: &SizeLimit,
    ) -> Result<Document, Fault> {
        let settings = &self.0.settings;
        let ask = Ask::annex(document.period().0, base.map_or(0, |base| base.period().0));
        let update = match server.key.filter(|_| settings.policy.sealed) {
            Some(key) => {
                let question = Question::new(&key, &ask)?;
                let request = post(wire::SEALED_PATH, question.bytes().to_vec().into());
                open(&question, &self.fetch(server, request, limit).await?)?
            }
            None => {
                let request = get(&wire::annex_update_path(ask.annex, ask.held));
                self.fetch(server, request, limit).await?
            }
        };
        let base = base.map(|base| &**base.body());
        let whole =
            lanternway_codec::decode_annex_within(document, base, &update, limit.text_bytes())?;
        Ok(lanternway_format::Trust::new(settings.network.clone()).verify(whole)?)
    }

    async fn fetch(
        &self,
        server: &Server,
        request: Request<Bytes>,
        limit: &SizeLimit,
    ) -> Result<Bytes, Fault> {
        let (transport, server) = (&*self.0.settings.transport, &server.endpoint);
        let limit_bytes = MAX_ANSWER_BYTES + ReplyWriter::sealed_bytes(limit.wire_bytes());
        let reply = exchange(transport, server, request, limit_bytes, PATIENCE).await?;
        match reply.status() {
            StatusCode::OK => Ok(reply.into_body()),
            status => Err(Fault::Status(status)),
        }
    }
}

fn open(question: &Question, reply: &[u8]) -> Result<Bytes, Fault> {
    let mut reader = question.reader();
    reader.push(reply)?;
    match reader.is_complete() {
        true => reader.take_delta().ok_or(Fault::Declined),
        false => Err(SealError::Forged.into()),
    }
}
