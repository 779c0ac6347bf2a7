//! Keeps one relay or cache listed.

mod command;
mod scribe;
mod signing;
mod tries;
mod watching;
mod withdrawal;

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use lanternway_format::{
    Descriptor, Document, Network, Period, Schedule, SignedDescriptor, Timestamp, Trust, Word,
};
use lanternway_net::{Tcp, Transport, system_time};
use tokio::sync::watch;
use tokio::time::Instant;

pub use self::command::Command;
use self::command::Memory;
use self::scribe::Scribe;
use self::signing::Order;
use self::tries::Failure;
use self::watching::Coverage;
use crate::listing::Truce;
use crate::probe::Responder;
use crate::upload::NoteFailure;
use crate::{
    Acknowledgement, Description, Event, Identity, Key, Margin, ProbeLog, ToldClock, UploadError,
    old_key, testimony,
};

const FIRST_RETRY: Duration = Duration::from_millis(250);
const MAX_LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// How long it first stays away when told to. That doubles up to a period, since nobody signs such a word.
const FIRST_WAIT: Duration = Duration::from_secs(60);

type Preference = dyn Fn() -> Option<Word> + Send + Sync;
type NoteReceipt = dyn Fn(&SignedDescriptor, &Acknowledgement) + Send + Sync;

/// Uploads a descriptor until it has a receipt, and again when it changes or a document lacks it.
///
/// A listing lasts for as long as the probes are answered, so nothing is uploaded on a timer.
///
/// Making an agent is a command of the operator, which outranks all earlier ones, even a farewell. So keep one for the
/// life of the process, and change its [`Description`] and its [`Key`] in place.
pub struct Agent {
    trust: Trust,
    /// The period of the last document that it has gone by.
    seen: Option<Period>,
    /// That of the last one in which it could have looked for its listing.
    watched: Option<Period>,
    owners_trust: Option<Box<dyn Fn() -> Trust + Send + Sync>>,
    key: Key,
    description: Description,
    changes: watch::Receiver<Descriptor>,
    /// What is to be listed, but for its revision and date.
    wanted: Descriptor,
    /// That, once it is signed.
    signed: Option<SignedDescriptor>,
    order: Order,
    clock: ToldClock,
    /// Those that sent no reply to the last question for the time.
    unreached: BTreeSet<Word>,
    margin: Margin,
    /// That of its first receipt. A farewell in another document is from before it was started.
    first_coverage: Option<Coverage>,
    command: Command,
    first_choice: Box<Preference>,
    transport: Arc<dyn Transport>,
    probes: Arc<ProbeLog>,
    truce: Truce,
    /// How many tries since the last receipt met a conflict that may have been a lie.
    doubtful_conflicts: u32,
    scribe: Scribe,
    note_revision: Option<Arc<dyn Fn(u32) + Send + Sync>>,
    note_receipt: Option<Arc<NoteReceipt>>,
    note_failure: Box<NoteFailure>,
    /// The last descriptor that got a receipt, in this run or an earlier one.
    promised: Option<Descriptor>,
    /// The document on which an onion key was last uploaded alone in vain.
    key_alone_failed: Option<Period>,
    /// A revision that the authorities have, and the period by which a document shows it if it has a receipt.
    unseen: Option<(u32, Period)>,
    /// While the network takes no capabilities or second key, the relay is listed without them.
    omits_extras: bool,
}

impl Agent {
    /// An agent for a descriptor whose identity must be `key`'s.
    ///
    /// Its first revision is the authorities' time as of now, unless the descriptor's own is higher.
    pub fn new(
        network: Arc<Network>,
        key: impl Identity,
        description: impl Into<Description>,
    ) -> Self {
        let description = description.into();
        Self {
            changes: description.changes(),
            wanted: description.get(),
            signed: None,
            order: Order::default(),
            clock: ToldClock::default(),
            unreached: BTreeSet::new(),
            margin: Margin::default(),
            trust: Trust::new(network),
            seen: None,
            watched: None,
            owners_trust: None,
            key: Key::new(Arc::new(key)),
            description,
            first_coverage: None,
            command: Command::default(),
            first_choice: Box::new(|| None),
            transport: Arc::new(Tcp),
            probes: Arc::default(),
            truce: Truce::default(),
            doubtful_conflicts: 0,
            scribe: Scribe::default(),
            note_revision: None,
            note_receipt: None,
            note_failure: Box::new(|_, _| {}),
            promised: None,
            key_alone_failed: None,
            unseen: None,
            omits_extras: false,
        }
    }

    /// Tries this authority before the others, which are tried in [`upload_order`](crate::upload_order).
    #[must_use]
    pub fn prefer(self, authority: Option<Word>) -> Self {
        self.preferring(move || authority.clone())
    }

    /// As [`prefer`](Self::prefer), for a choice that may change.
    #[must_use]
    pub fn preferring(self, authority: impl Fn() -> Option<Word> + Send + Sync + 'static) -> Self {
        Self {
            first_choice: Box::new(authority),
            ..self
        }
    }

    /// Asks `trust` before each upload who the authorities are. A client knows that from a list that has
    /// expired or lacks its annex, which [`run`](Self::run) is never given.
    #[must_use]
    pub fn trusting(self, trust: impl Fn() -> Trust + Send + Sync + 'static) -> Self {
        Self {
            owners_trust: Some(Box::new(trust)),
            ..self
        }
    }

    /// Ranks it as this command, and not as one of its own. Any earlier agent of that must have ended.
    #[must_use]
    pub fn continuing(self, command: Command) -> Self {
        Self { command, ..self }
    }

    fn memory(&self) -> Memory {
        self.command.recall(self.wanted.profile.identity)
    }

    fn remember(&self, edit: impl FnOnce(&mut Memory)) {
        self.command.remember(self.wanted.profile.identity, edit);
    }

    /// Opens connections with `transport` instead of directly.
    #[must_use]
    pub fn through(self, transport: Arc<dyn Transport>) -> Self {
        Self { transport, ..self }
    }

    /// Keeps `margin` up to date, for an owner that may drop the future of [`run`](Self::run), as on a signal.
    #[must_use]
    pub fn keeping(self, margin: Margin) -> Self {
        Self { margin, ..self }
    }

    /// Tells `note` of each revision before it is first sent, so that a later run can start above it.
    ///
    /// That matters after a kill within the [`Margin`], and for a key whose revisions are ahead of the time.
    /// Notes of revisions and receipts are called in order on another thread. The agent waits up to 10 s for each.
    #[must_use]
    pub fn noting_revisions(self, note: impl Fn(u32) + Send + Sync + 'static) -> Self {
        Self {
            note_revision: Some(Arc::new(note)),
            ..self
        }
    }

    /// Tells `note` of each receipt, also of one for an onion key that went ahead of other changes, which
    /// is no [`Event`]. `last` is the last descriptor that an earlier run was told of.
    #[must_use]
    pub fn noting_receipts(
        self,
        last: Option<Descriptor>,
        note: impl Fn(&SignedDescriptor, &Acknowledgement) + Send + Sync + 'static,
    ) -> Self {
        Self {
            promised: last,
            note_receipt: Some(Arc::new(note)),
            ..self
        }
    }

    /// Tells `note` of each authority's failure as it comes. [`Event::Failed`] waits for all of them, which may
    /// take longer than an owner does.
    #[must_use]
    pub fn noting_failures(
        self,
        note: impl Fn(&Word, &UploadError) + Send + Sync + 'static,
    ) -> Self {
        Self {
            note_failure: Box::new(note),
            ..self
        }
    }

    /// Where to note each probe that comes, so that a loss of `Running` can be explained, and so that
    /// the agent knows when its address has passed to another host.
    pub fn probe_log(&self) -> Arc<ProbeLog> {
        self.probes.keep();
        self.probes.clone()
    }

    /// Where to put a renewed signing key.
    pub fn key(&self) -> Key {
        self.key.clone()
    }

    /// The time by which to judge such a key.
    pub fn clock(&self) -> ToldClock {
        self.clock.clone()
    }

    /// What answers this relay's probes, and notes them in the [log](Self::probe_log).
    pub fn responder(&self) -> Responder {
        Responder {
            network: self.trust.network().clone(),
            key: self.key.clone(),
            description: self.description.clone(),
            log: self.probe_log(),
        }
    }

    /// Runs until `report` breaks, and then waits out the [`Margin`].
    ///
    /// `newest` gives the newest verified document, if there is one yet. From it the agent
    /// learns of its listing, and of authorities that replaced those in the network file. It may go back
    /// to an earlier period, when later ones have become void.
    ///
    /// A receipt is reported only if its stamps count by a list that a quorum of authorities then confirms. If
    /// neither `newest` nor [`trusting`](Self::trusting) gives that list, the agent fetches it from them.
    pub async fn run<T>(
        self,
        newest: impl Fn() -> Option<Document>,
        report: impl FnMut(Event<'_>) -> ControlFlow<T>,
    ) -> T {
        let margin = self.margin.clone();
        let result = self.keep_listed(newest, report).await;
        margin.wait().await;
        result
    }

    async fn keep_listed<T>(
        mut self,
        newest: impl Fn() -> Option<Document>,
        mut report: impl FnMut(Event<'_>) -> ControlFlow<T>,
    ) -> T {
        if let ControlFlow::Break(result) = self.stay_down(&newest, &mut report).await {
            return result;
        }
        loop {
            let outcome = match self.get_receipt(&newest, &mut report).await {
                ControlFlow::Continue((own, from)) => {
                    self.watch(&own, from, &newest, &mut report).await
                }
                ControlFlow::Break(result) => return result,
            };
            if let ControlFlow::Break(result) = outcome {
                return result;
            }
            self.revise();
        }
    }

    /// Uploads until there is a receipt, and returns what it is for, and the first period that it covers.
    async fn get_receipt<T>(
        &mut self,
        newest: &impl Fn() -> Option<Document>,
        report: &mut impl FnMut(Event<'_>) -> ControlFlow<T>,
    ) -> ControlFlow<T, (SignedDescriptor, Period)> {
        let period_length = self.trust.network().schedule().length;
        let mut retry = lanternway_net::Backoff::new(FIRST_RETRY, period_length / 4);
        let (mut longest_wait, mut told_fault) = (FIRST_WAIT, None);
        loop {
            let mut renewals = self.key.changes();
            if let Some(document) = newest() {
                self.go_by(&document);
                if self.has_wrong_extras() {
                    self.revise();
                }
                self.heed(&document, newest, report).await?;
            }
            if let Some(trust) = &self.owners_trust {
                self.trust = trust();
            }
            let error = match self.upload(newest).await {
                Ok((signed, acknowledgement)) => {
                    self.doubtful_conflicts = 0;
                    report(Event::Acknowledged(&signed, &acknowledgement))?;
                    return ControlFlow::Continue((signed, acknowledgement.listed_from));
                }
                Err(Failure::Authorities(error)) => error,
                Err(Failure::Key(cause)) => {
                    if told_fault.replace(cause) != Some(cause) {
                        report(Event::CannotSign(cause))?;
                    }
                    tokio::select! {
                        _ = self.changes_within(period_length) => {}
                        _ = renewals.changed() => {}
                    }
                    self.revise();
                    continue;
                }
            };
            told_fault = None;
            let round = self.trust.network().schedule().round_at(self.now());
            if self.seen.is_none()
                && !self.wanted.profile.extras.is_empty()
                && testimony::is_no_list(&*self.transport, &self.trust, round).await
            {
                tracing::warn!(
                    "a network with no list takes no capabilities or second key; they will be announced once it has one"
                );
                self.omits_extras = true;
                self.revise();
                continue;
            }
            let mut pause = retry.pause(rand::random());
            let wait = error.wait(&self.trust);
            if let Some(told) = wait {
                self.upload_key_alone(newest).await;
                longest_wait = longest_wait.min(period_length);
                pause += told.min(longest_wait);
                longest_wait *= 2;
                let later = past_round(self.trust.network().schedule(), self.now() + pause);
                if !later.is_zero() {
                    pause += later + (period_length / 4).mul_f64(rand::random());
                }
            }
            report(Event::Failed {
                error: &error,
                is_refusal: error.is_refusal(&self.trust),
                retry_at: Timestamp::from_secs((system_time() + pause).0.div_ceil(1000)),
            })?;
            let (own, promised) = (&self.wanted.profile, self.promised.as_ref());
            if newest().is_some_and(|it| old_key::stays_listed(it.body(), own, promised)) {
                tracing::error!(
                    "the list has an old onion key, so the relay loses Running until the new one gets a receipt"
                );
            }
            let has_later_rival = self.note_rivals(&error);
            let has_changed = match wait {
                Some(_) => self.wait_for_room(pause, newest).await,
                None => tokio::select! {
                    has_changed = self.changes_within(pause), if !has_later_rival => has_changed,
                    () = tokio::time::sleep(pause), if has_later_rival => false,
                    _ = renewals.changed() => false,
                },
            };
            if has_changed {
                self.revise();
            }
        }
    }

    /// Waits for `time`, or until the description changes, and says whether it has. The document that shows an
    /// onion key to be new may come meanwhile, as it does after a start.
    async fn wait_for_room(
        &mut self,
        time: Duration,
        newest: &impl Fn() -> Option<Document>,
    ) -> bool {
        let end = Instant::now() + time;
        while Instant::now() < end {
            let look = self.look_interval().min(end - Instant::now());
            if self.changes_within(look).await {
                return true;
            }
            self.upload_key_alone(newest).await;
        }
        false
    }

    fn look_interval(&self) -> Duration {
        (self.trust.network().schedule().length / 20).min(MAX_LOOK_INTERVAL)
    }

    async fn changes_within(&mut self, time: Duration) -> bool {
        tokio::time::timeout(time, self.changes.changed())
            .await
            .is_ok()
    }
}

/// How much later than `time` to return, so as not to ask while a round runs or is about to.
///
/// A new document refills the budgets, and reaches some authorities before others. Neighbours that
/// asked just then would be taken by different ones, and could all miss a quorum.
fn past_round(schedule: &Schedule, time: Timestamp) -> Duration {
    let margin = schedule.length / 8;
    let round = schedule.round_at(time + margin);
    (schedule.deadline(round) + margin).since(time)
}

#[cfg(test)]
mod tests {
    use lanternway_format::testing::TestNetwork;

    use super::*;

    #[test]
    fn a_postponed_relay_returns_between_rounds() {
        let seconds = Duration::from_secs;
        let network = TestNetwork::with(system_time(), seconds(80), |_| {}).network;
        let schedule = network.schedule();
        let (cut, deadline) = (schedule.cut(Period(9)), schedule.deadline(Period(9)));
        let moved = |time| time + past_round(schedule, time);
        for time in [cut - seconds(10), cut, deadline] {
            assert_eq!(moved(time), deadline + seconds(10));
        }
        for time in [cut - seconds(11), deadline + seconds(11)] {
            assert_eq!(moved(time), time);
        }
    }
}
