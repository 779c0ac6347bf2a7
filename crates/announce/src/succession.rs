//! Learns of a new committee before its first document is in use.
//!
//! It gives receipts from its first cut on. A client shows its document only once that period starts, and
//! until then the agent would take a good receipt for a bad one.

use lanternway_format::{Trust, Word};
use lanternway_net::{Transport, system_time};

use crate::{NoReceipt, UploadError, published};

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
        match published::lean(transport, trust, authority, *period).await {
            Ok(document) => trust.learn_at(&document, system_time()),
            Err(error) => tracing::debug!(authority = %authority.name, %error, "no document"),
        }
        if trust.committee().epoch() > known {
            return true;
        }
    }
    false
}
