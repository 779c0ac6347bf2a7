//! Keeps one relay or cache listed.

mod scribe;
mod signing;
mod watching;

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use lanternway_format::{
    Descriptor, Document, Network, Period, Schedule, SignedDescriptor, Standing, Timestamp, Trust,
    Word,
};
use lanternway_net::{Tcp, Transport, system_time};
use tokio::sync::watch;
use tokio::time::Instant;

use self::scribe::Scribe;
use self::signing::Told;
use self::watching::Coverage;
use crate::listing::{self, Truce};
use crate::upload::{NoteFailure, upload_noting};
use crate::{
    Acknowledgement, Description, Event, Identity, Margin, NoReceipt, ProbeLog, UploadError,
    old_key, published, succession, upload, upload_order, vouching,
};
use crate::{PATIENCE, probe::Responder};

const FIRST_RETRY: Duration = Duration::from_millis(250);
const MAX_LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// The longest that it stays away when told to, since the reason may end sooner.
const MAX_WAIT_PERIODS: u32 = 24;

type Outcome = Result<(SignedDescriptor, Acknowledgement), NoReceipt>;
type NoteReceipt = dyn Fn(&SignedDescriptor, &Acknowledgement) + Send + Sync;

/// Uploads a descriptor until it has a receipt, and again when it changes or a document lacks it.
///
/// A listing lasts for as long as the probes are answered, so nothing is uploaded on a timer.
pub struct Agent {
    trust: Trust,
    /// The period of the last document that it has gone by.
    seen: Option<Period>,
    /// That of the last one in which it could have looked for its listing.
    watched: Option<Period>,
    owners_trust: Option<Box<dyn Fn() -> Trust + Send + Sync>>,
    key: Arc<dyn Identity>,
    description: Description,
    changes: watch::Receiver<Descriptor>,
    /// What is to be listed, but for its revision and date.
    wanted: Descriptor,
    /// That, once it is signed.
    signed: Option<SignedDescriptor>,
    /// Above each revision that its key is known to have signed.
    least_revision: u32,
    told: Option<Told>,
    /// Those that sent no reply to the last question for the time.
    unreached: BTreeSet<Word>,
    margin: Margin,
    /// The last revision for which this agent got a receipt.
    acknowledged: Option<u32>,
    /// That of its first receipt. A farewell in another document is from before it was started.
    first_coverage: Option<Coverage>,
    first_choice: Option<Word>,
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
    /// The first time that it was told.
    started: Option<Timestamp>,
    /// While the network takes no capabilities or second key, the relay is listed without them.
    omits_extras: bool,
}

impl Agent {
    /// An agent for a descriptor whose identity must be `key`'s.
    ///
    /// It signs the authorities' time as the revision, unless the descriptor's own is higher.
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
            least_revision: description.get().profile.revision,
            told: None,
            unreached: BTreeSet::new(),
            margin: Margin::default(),
            trust: Trust::new(network),
            seen: None,
            watched: None,
            owners_trust: None,
            key: Arc::new(key),
            description,
            acknowledged: None,
            first_coverage: None,
            first_choice: None,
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
            started: None,
            omits_extras: false,
        }
    }

    /// Tries this authority before the others, which are tried in [`upload_order`].
    #[must_use]
    pub fn prefer(self, authority: Option<Word>) -> Self {
        Self {
            first_choice: authority,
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
        loop {
            if let Some(document) = newest() {
                self.go_by(&document);
                if self.has_wrong_extras() {
                    self.revise();
                }
                let own = &self.wanted.profile;
                if own.standing != Standing::Retired
                    && listing::is_retired(&document, &own.identity)
                {
                    match self.stand_down(Event::Retired, newest, report).await? {}
                }
                if self.is_withdrawn(&document) {
                    match self.stand_down(Event::Withdrawn, newest, report).await? {}
                }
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
                Err(error) => error,
            };
            if error.is_retirement(&self.trust) {
                let period = self.trust.network().schedule().period_at(self.now());
                report(Event::Retired(period))?;
                match self.stand_down(Event::Retired, newest, report).await? {}
            }
            if self.seen.is_none()
                && !self.wanted.profile.extras.is_empty()
                && published::is_none(&*self.transport, &self.trust).await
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
                pause += told.min(period_length * MAX_WAIT_PERIODS);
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
            let has_changed = match wait {
                Some(_) => self.wait_for_room(pause, newest).await,
                None => self.changes_within(pause).await,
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

    /// Tries every authority, and once more if they ask for a higher revision.
    async fn upload(&mut self, newest: &impl Fn() -> Option<Document>) -> Outcome {
        let error = match self.try_for_vouched(newest).await {
            Ok(acknowledged) => return Ok(acknowledged),
            Err(error) => error,
        };
        let conflicts = error.conflicts();
        if conflicts.is_empty() {
            return Err(error);
        }
        // Only a figure that an honest authority reaches is believed. But with three down one conflict leaves no
        // quorum, so after any other it signs a later second. It does so ever less often, because each revision
        // takes one of the places that the key has until the next document.
        let vouched = conflicts.get(self.trust.committee().liars()).copied();
        if let Some(revision) = vouched.filter(|it| self.pass(*it, newest())) {
            let round = self.trust.network().schedule().round_at(self.now());
            self.unseen = Some((revision, round.next()));
        } else {
            self.doubtful_conflicts = self.doubtful_conflicts.saturating_add(1);
            if !self.doubtful_conflicts.is_power_of_two() {
                return Err(error);
            }
        }
        self.revise();
        self.try_for_vouched(newest).await
    }

    /// Uploads a new onion key or address with what else stands, while the other changes must wait for room.
    /// Clients would go on using the old one meanwhile, and that change alone needs no room.
    async fn upload_key_alone(&mut self, newest: &impl Fn() -> Option<Document>) {
        let Some(document) = newest().filter(|it| Some(it.period()) != self.key_alone_failed)
        else {
            return;
        };
        if self.may_lag_a_receipt(&document) {
            return;
        }
        let whole = self.wanted.clone();
        let alone = old_key::replaced_alone(document.body(), &whole, self.promised.as_ref());
        let Some(alone) = alone.filter(|_| !self.is_withdrawn(&document)) else {
            return;
        };
        self.want(alone);
        match self.try_for_vouched(newest).await {
            Ok((_, Acknowledgement { listed_at, .. })) => tracing::info!(
                "the new onion key or address is listed from {listed_at}, and the other changes wait"
            ),
            // Each try takes a revision, and only a new document refills a budget.
            Err(_) => self.key_alone_failed = Some(document.period()),
        }
        self.want(whole);
    }

    /// Whether another host may have a receipt that withdraws what the document still shows.
    fn may_lag_a_receipt(&self, document: &Document) -> bool {
        let promised = self.promised.as_ref();
        let Some(known) = old_key::last_known(document.body(), &self.wanted.profile, promised)
        else {
            return false;
        };
        let is_ours = promised.is_some_and(|it| it.profile.revision >= known.revision);
        let cut = self.trust.network().schedule().cut(document.period());
        let predates_us = self.started.is_none_or(|it| cut < it);
        let is_unseen =
            |(revision, shown_by)| known.revision < revision && document.period() < shown_by;
        predates_us && !is_ours || self.unseen.is_some_and(is_unseen)
    }

    /// Tries every authority for a receipt that a current list vouches for. No other is noted or reported.
    async fn try_for_vouched(&mut self, newest: &impl Fn() -> Option<Document>) -> Outcome {
        let signed = self.descriptor_to_send().await?;
        // A liar's receipt may fail only by the confirmed list, so others get their turn.
        let mut failures = Vec::new();
        while failures.len() <= self.trust.committee().liars() {
            let acknowledgement = match self.try_each_committee(&signed, &failures).await {
                Ok(acknowledgement) => acknowledgement,
                Err(error) => {
                    failures.extend(error.failures);
                    break;
                }
            };
            if let Err(error) = self.vouch_for(&signed, &acknowledgement, newest).await {
                (self.note_failure)(&acknowledgement.authority, &error);
                failures.push((acknowledgement.authority, error));
                continue;
            }
            self.margin.end_by_receipt();
            self.acknowledged = Some(signed.profile().revision);
            let coverage = self.coverage(acknowledgement.listed_from);
            self.first_coverage.get_or_insert(coverage);
            self.promised = Some(signed.descriptor().clone());
            if let Some(note) = self.note_receipt.clone() {
                let (signed, given) = (signed.clone(), acknowledgement.clone());
                self.scribe.write(move || note(&signed, &given)).await;
            }
            return Ok((signed, acknowledgement));
        }
        Err(NoReceipt { failures })
    }

    /// Checks a receipt again, by a list that the authorities confirm.
    async fn vouch_for(
        &mut self,
        signed: &SignedDescriptor,
        Acknowledgement {
            authority, receipt, ..
        }: &Acknowledgement,
        newest: &impl Fn() -> Option<Document>,
    ) -> Result<Period, UploadError> {
        let committee = self.trust.committee().clone();
        let origin = (committee.members().iter().find(|it| it.name == *authority))
            .expect("only members are asked");
        let learn_from_owner = |trust: &mut Trust| {
            let owners = self.owners_trust.as_ref().map(|get| get());
            if let Some(owners) = owners.filter(|it| it.newest_period() > trust.newest_period()) {
                *trust = owners;
            }
            if let Some(document) = newest() {
                trust.learn_at(&document, system_time());
            }
        };
        let transport = &*self.transport;
        match vouching::catch_up(
            transport,
            &mut self.trust,
            receipt,
            origin,
            learn_from_owner,
        )
        .await
        {
            true => upload::check(&self.trust, receipt, signed),
            false => Err(UploadError::Unchecked),
        }
    }

    /// Tries every authority that has not `failed`, and once more if their receipts are from a committee that
    /// is new to us.
    async fn try_each_committee(
        &mut self,
        signed: &SignedDescriptor,
        failed: &[(Word, UploadError)],
    ) -> Result<Acknowledgement, NoReceipt> {
        match self.try_each_authority(signed, failed).await {
            Err(error) if succession::learn(&*self.transport, &mut self.trust, &error).await => {
                self.try_each_authority(signed, failed).await
            }
            outcome => outcome,
        }
    }

    async fn try_each_authority(
        &self,
        signed: &SignedDescriptor,
        failed: &[(Word, UploadError)],
    ) -> Result<Acknowledgement, NoReceipt> {
        let mut authorities = upload_order(&self.trust, &self.wanted.profile);
        authorities.retain(|authority| failed.iter().all(|(name, _)| *name != authority.name));
        let is_preferred = |it: &Word| Some(it) == self.first_choice.as_ref();
        authorities.sort_by_key(|it| (self.unreached.contains(&it.name), !is_preferred(&it.name)));
        upload_noting(
            &self.own_transport(),
            &self.trust,
            &authorities,
            signed,
            PATIENCE,
            &*self.note_failure,
        )
        .await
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
