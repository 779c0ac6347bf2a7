//! Fetching the annex, for a program that wants nicknames, revisions or whole identity keys.

use std::time::Duration;

use http::StatusCode;
use lanternway_format::{Document, LeanDocument, limits::MAX_ANNEX_BYTES};
use lanternway_net::http::{HttpError, exchange, get};
use lanternway_net::{Endpoint, wire};

use crate::{Client, Directory};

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
    Decode(#[from] lanternway_codec::DecodeError),
    #[error(transparent)]
    Verify(#[from] lanternway_format::VerifyError),
}

impl Client {
    /// The list joined with its annex, which has what no path needs.
    ///
    /// The annex comes whole, so that no server learns which relay is of interest. With the result of
    /// an earlier call as `base`, only what has changed is fetched.
    pub async fn with_annex(
        &self,
        directory: &Directory,
        base: Option<&Document>,
    ) -> Result<Document, AnnexError> {
        let document = &directory.document;
        if let Some(base) = base.filter(|base| base.id() == document.id()) {
            return Ok(base.clone());
        }
        let caches = self.caches(Some(document));
        let servers = self.held().memory.directory_guards.servers(
            &caches,
            document.period(),
            &mut crate::random::rng(),
        );
        let mut faults = Vec::new();
        for server in servers {
            match self.ask_for_annex(&server, document, base).await {
                Ok(whole) => return Ok(whole),
                Err(fault) => faults.push(format!("{server}: {fault}")),
            }
        }
        Err(AnnexError { faults })
    }

    async fn ask_for_annex(
        &self,
        server: &Endpoint,
        document: &LeanDocument,
        base: Option<&Document>,
    ) -> Result<Document, Fault> {
        let settings = &self.0.settings;
        let held = base.map_or(0, |base| base.period().0);
        let request = get(&wire::annex_update_path(document.period().0, held));
        let reply = exchange(
            &*settings.transport,
            server,
            request,
            MAX_ANNEX_BYTES,
            PATIENCE,
        )
        .await?;
        if reply.status() != StatusCode::OK {
            return Err(Fault::Status(reply.status()));
        }
        let base = base.map(|base| &**base.body());
        let whole = lanternway_codec::decode_annex(document, base, reply.body())?;
        Ok(lanternway_format::Trust::new(settings.network.clone()).verify(whole)?)
    }
}
