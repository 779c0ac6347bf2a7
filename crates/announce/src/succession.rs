//! Learns of a new committee before the owner's client has.
//!
//! It gives receipts from its first cut on. A client shows its document only once that period starts, and
//! until then the agent would take a good receipt for a bad one. And an old network file may name too few of
//! those who tell the time.

use lanternway_format::{Trust, Word};
use lanternway_net::{Transport, system_time};

use crate::{NoReceipt, UploadError, published};

/// Fetches a later document, if more authorities than can lie have pointed to one in their failures. Returns whether
/// `trust` has learned of a new committee.
pub(crate) async fn learn(transport: &dyn Transport, trust: &mut Trust, error: &NoReceipt) -> bool {
    let claim = |(name, error): &(Word, UploadError)| {
        let mut members = trust.committee().members().iter();
        let period = error.later_list(trust)?;
        Some((members.find(|it| it.name == *name)?.clone(), period))
    };
    let claims: Vec<_> = error.failures.iter().filter_map(claim).collect();
    let (known, held) = (trust.committee().epoch(), trust.newest_period());
    let Some(one_is_honest) = claims.get(..=trust.committee().liars()) else {
        return false;
    };
    for (authority, period) in one_is_honest {
        if trust.newest_period() > held && trust.newest_period() >= *period {
            continue;
        }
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
