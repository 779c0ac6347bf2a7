//! An onion key that stays listed because its successor gets no receipt.

use lanternway_format::{Body, Flags, Height, Profile, Standing};

pub(crate) const OLD_KEY: &str = "the list has an old onion key, and the new one gets no receipt";

/// A relay accepts its old key for four periods, and it takes up to two more documents to lose `Running`.
const PATIENCE_DOCUMENTS: u64 = 2;

/// Documents are counted and not periods, so that an outage of the authorities costs no relay its uptime.
#[derive(Default)]
pub(crate) struct OldKey {
    /// The first document in which the agent saw it.
    since: Option<Height>,
    is_overdue: bool,
    /// The list has it without `Running`. That is all that a new agent knows of an earlier one's count.
    is_out_of_use: bool,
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
        let entry = body.entry(&own.identity);
        self.is_out_of_use = is_old && entry.is_some_and(|it| !it.flags.contains(Flags::RUNNING));
        let is_late = |since| body.height.since(since) >= PATIENCE_DOCUMENTS;
        let was_overdue = std::mem::replace(&mut self.is_overdue, self.since.is_some_and(is_late));
        self.is_overdue && !was_overdue
    }

    pub fn is_overdue(&self) -> bool {
        self.is_overdue
    }

    /// Whether probes must go unanswered. Patience keeps a relay in use, and never brings one back.
    pub fn bars_probes(&self) -> bool {
        self.is_overdue || self.is_out_of_use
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
