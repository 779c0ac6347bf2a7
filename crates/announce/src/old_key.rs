//! An onion key that stays listed because its successor gets no receipt.

use lanternway_format::{Body, Height, Profile, Standing};

pub(crate) const OLD_KEY: &str = "the list has an old onion key, and the new one gets no receipt";

/// A relay accepts its old key for four periods, and it takes up to two more documents to lose `Running`.
const PATIENCE_DOCUMENTS: u64 = 2;

/// Documents are counted and not periods, so that an outage of the authorities costs no relay its uptime.
#[derive(Default)]
pub(crate) struct OldKey {
    /// The first document in which the agent saw it.
    since: Option<Height>,
    is_overdue: bool,
}

impl OldKey {
    /// Takes the newest document while `own` has no receipt, and says whether that ends our patience.
    /// `promised` is the last profile that has one.
    pub fn becomes_overdue(
        &mut self,
        body: &Body,
        own: &Profile,
        promised: Option<&Profile>,
    ) -> bool {
        let last = last_known(body, own, promised);
        let is_old = last.is_some_and(|last| is_rekeyed(last, own));
        self.since = is_old.then(|| self.since.unwrap_or(body.height));
        let is_late = |since| body.height.since(since) >= PATIENCE_DOCUMENTS;
        let was_overdue = std::mem::replace(&mut self.is_overdue, self.since.is_some_and(is_late));
        self.is_overdue && !was_overdue
    }

    pub fn is_overdue(&self) -> bool {
        self.is_overdue
    }
}

/// What the next documents show of a listed relay. A document lags the receipts.
pub(crate) fn last_known<'a>(
    body: &'a Body,
    own: &Profile,
    promised: Option<&'a Profile>,
) -> Option<&'a Profile> {
    let listed = &body.entry(&own.identity)?.profile;
    Some(
        promised
            .filter(|it| it.revision > listed.revision)
            .unwrap_or(listed),
    )
}

/// Whether clients would come to `own` with a key that it has replaced.
pub(crate) fn is_rekeyed(last: &Profile, own: &Profile) -> bool {
    last.onion_key != own.onion_key
        && (last.address(), own.standing) == (own.address(), Standing::Active)
}
