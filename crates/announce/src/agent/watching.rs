//! What the agent makes of each document.
//!
//! It goes by the document that it is given, whatever its period. After a voiding that is an earlier one
//! than before, so nothing here may wait for a period to be passed.

use std::ops::ControlFlow;

use lanternway_format::{
    Advice, DescriptorError, Document, Flags, Period, Role, STALE_PERIODS, SignedDescriptor, Trust,
};
use lanternway_net::system_time;
use tokio::time::Instant;

use super::Agent;
use crate::listing::Listing;
use crate::{Event, Unusable};

/// For how many periods after a receipt a document may come that the receipt doesn't cover. The next
/// period's may have been cut already, each is used for a while after its end, and one period is slack.
const UNCOVERED_PERIODS: u32 = 2 + STALE_PERIODS + 1;

/// The documents that a receipt covers.
#[derive(Clone, Copy)]
pub(super) struct Coverage {
    listed_from: Period,
    /// If documents below `listed_from` still come then, the receipt names a void period.
    all_count: Instant,
}

impl Coverage {
    pub fn includes(self, document: &Document) -> bool {
        document.period() >= self.listed_from || Instant::now() >= self.all_count
    }
}

impl Agent {
    /// For a receipt that has just come.
    pub(super) fn coverage(&self, listed_from: Period) -> Coverage {
        Coverage {
            listed_from,
            all_count: Instant::now() + self.trust.network().schedule().length * UNCOVERED_PERIODS,
        }
    }

    /// Takes the authorities and their revoked keys from a document that is not the last one seen. Each
    /// records all of that, so nothing is kept of earlier ones, which may have become void.
    pub(super) fn go_by(&mut self, document: &Document) {
        let is_new = self.seen.replace(document.period()) != self.seen;
        if is_new && !self.trust.doubts(document, system_time()) {
            self.trust = Trust::new(self.trust.network().clone());
            self.trust.learn(document);
            self.order.note_voidings(document);
        }
        let omitted = std::mem::replace(&mut self.omits_extras, !document.body().takes_extras());
        if self.omits_extras && !omitted && self.has_wrong_extras() {
            let cause = DescriptorError::NoExtras(document.body().merge_version);
            tracing::warn!("{cause}; they will be announced once it moves on");
        }
    }

    /// Whether it has signed others than those that should be listed now.
    pub(super) fn has_wrong_extras(&self) -> bool {
        let wanted = (!self.omits_extras).then(|| self.description.get().profile.extras);
        self.wanted.profile.extras != wanted.unwrap_or_default()
    }

    /// Watches the documents that follow a receipt, until another upload is needed.
    pub(super) async fn watch<T>(
        &mut self,
        signed: &SignedDescriptor,
        listed_from: Period,
        newest: &impl Fn() -> Option<Document>,
        report: &mut impl FnMut(Event<'_>) -> ControlFlow<T>,
    ) -> ControlFlow<T> {
        let (mut told_flags, mut told_advice) = (None::<Flags>, Vec::new());
        let (mut told_reason, mut displaced_here) = (None, None);
        let coverage = self.coverage(listed_from);
        loop {
            // Once each, or a void document that lacks the relay would ask for upload after upload.
            let fresh = newest().filter(|it| self.watched.replace(it.period()) != self.watched);
            let Some(document) = fresh.filter(|it| coverage.includes(it)) else {
                if self.changes_within(self.look_interval()).await {
                    return ControlFlow::Continue(());
                }
                continue;
            };
            self.heed(&document, newest, report).await?;
            self.go_by(&document);
            // Its clock stands still while a virtual machine is saved.
            if self.now() + self.trust.network().schedule().length < document.body().valid_after {
                let _asked_again_at_the_next_list = self.ask_time().await;
            }
            if self.has_wrong_extras() {
                return ControlFlow::Continue(());
            }
            let (period, own) = (document.period(), signed.profile());
            let body = document.body();
            let for_relay = (own.role == Role::Relay).then(|| body.relay_advice(&own.version));
            let advice: Vec<_> = for_relay
                .into_iter()
                .chain([body.release_advice()])
                .collect();
            for advice in advice
                .iter()
                .filter(|advice| !told_advice.contains(*advice))
            {
                if *advice != Advice::Recommended {
                    report(Event::Outdated(advice))?;
                }
            }
            told_advice = advice;
            match Listing::find(&document, signed) {
                Listing::Missing => return report(Event::Missing(period)),
                Listing::Retired => report(Event::Retired(period))?,
                // A copy that runs is more likely a move than a theft, and a thief would only
                // upload again. So the entry is taken back only when it is of no use as it is: it
                // isn't running, or only this agent's own answers keep it so.
                Listing::Foreign {
                    address,
                    is_running,
                    is_probed_here,
                } => {
                    told_flags = None;
                    displaced_here =
                        is_probed_here.then(|| displaced_here.unwrap_or_else(Instant::now));
                    let is_kept_by_us = displaced_here.is_some_and(|it| self.is_probed_since(it));
                    let takes_back = (!is_running || is_kept_by_us) && self.truce.end(period);
                    report(Event::Displaced {
                        period,
                        address,
                        takes_back,
                    })?;
                    if takes_back {
                        return ControlFlow::Continue(());
                    }
                }
                Listing::Own { flags, weight } => {
                    displaced_here = None;
                    if told_flags.replace(flags) != Some(flags) {
                        report(Event::Listed(period, flags, weight))?;
                    }
                    let (probes, transport) = (&self.probes, &*self.transport);
                    let reason =
                        Unusable::diagnose(own, flags, body, probes, &self.trust, transport).await;
                    let kind = reason.as_ref().map(std::mem::discriminant);
                    if let Some(reason) = reason.filter(|_| kind != told_reason) {
                        report(Event::Unusable(period, reason))?;
                    }
                    told_reason = kind;
                }
            }
        }
    }

    /// Whether probes may have come since the cut of the document that was seen at `displaced`. Earlier ones
    /// may be from before the address passed to another host. Those of one relay can all come at the same
    /// point of each period, so it can take the next document to show them.
    fn is_probed_since(&self, displaced: Instant) -> bool {
        let period = self.trust.network().schedule().length;
        let window = period / 2 + displaced.elapsed().min(period);
        !self.probes.is_passed_by(window, &self.trust)
    }
}
