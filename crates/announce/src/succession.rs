//! Learns of a new committee before its first document is in use.
//!
//! It gives receipts from its first cut on. A client shows its document only once that period starts, and
//! until then the agent would take a good receipt for a bad one.

use std::error::Error;
use std::time::Duration;

use lanternway_format::{
    LeanDocument, MAX_DOCUMENT_BYTES, Member, Period, Trust, UnverifiedLean, Word,
};
use lanternway_net::{Transport, http, wire};

use crate::{NoReceipt, UploadError};

const TIMEOUT: Duration = Duration::from_secs(15);

/// Fetches the new committee's document, if more authorities than can lie gave receipts of one that `trust`
/// doesn't know. Returns whether `trust` has learned of it.
pub(crate) async fn learn(transport: &dyn Transport, trust: &mut Trust, error: &NoReceipt) -> bool {
    let claim = |(name, error): &(Word, UploadError)| match error {
        UploadError::NewCommittee { newest } => {
            let mut members = trust.committee().members().iter();
            Some((members.find(|it| it.name == *name)?.clone(), *newest))
        }
        _ => None,
    };
    let claims: Vec<_> = error.failures.iter().filter_map(claim).collect();
    let known = trust.committee().epoch();
    let Some(one_is_honest) = claims.get(..=trust.committee().liars()) else {
        return false;
    };
    for (authority, period) in one_is_honest {
        match fetch(transport, trust, authority, *period).await {
            Ok(document) => trust.learn(&document),
            Err(error) => tracing::debug!(authority = %authority.name, %error, "no document"),
        }
        if trust.committee().epoch() > known {
            return true;
        }
    }
    false
}

async fn fetch(
    transport: &dyn Transport,
    trust: &Trust,
    authority: &Member,
    period: Period,
) -> Result<LeanDocument, Box<dyn Error + Send + Sync>> {
    let (server, request) = (
        authority.url.parse()?,
        http::get(&wire::document_path(period.0)),
    );
    let reply = http::exchange(transport, &server, request, MAX_DOCUMENT_BYTES, TIMEOUT).await?;
    if !reply.status().is_success() {
        return Err(format!("it answered {}", reply.status()).into());
    }
    Ok(trust.verify(UnverifiedLean::parse(reply.body())?)?)
}
