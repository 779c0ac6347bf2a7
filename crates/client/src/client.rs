//! The client: what it holds, and how it refreshes.

use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use lanternway_files::config::FileError;
use lanternway_format::{AgeError, LeanDocument, Network, Period, Schedule, Timestamp, Trust};
use serde::Serialize;
use tokio::sync::Notify;

use crate::assembler::Assembler;
use crate::builder::{Builder, Settings};
use crate::download::{self, Caches, Fault, Job, Offence, Policy, Report};
use crate::{Directory, NoList, RefreshError, Unusable, WrongClock};
use lanternway_net::Endpoint;

/// How many caches that sent wrong bytes are remembered and avoided.
const MAX_AVOIDED: usize = 32;
/// A document that a cache already has in use is waited for, if it is valid as soon as this.
const MAX_WAIT_FOR_VALIDITY: Duration = Duration::from_secs(5);

/// Fetches, verifies and holds the list. Clones share one state.
#[derive(Clone)]
pub struct Client(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub settings: Settings,
    held: Mutex<Held>,
    /// The newest period on disk. Its lock also keeps downloads from overlapping.
    saved: tokio::sync::Mutex<Option<Period>>,
    pub gained: Notify,
}

struct Held {
    trust: Trust,
    /// The newest document whose period has begun. It is kept when expired, as a base for deltas.
    current: Option<LeanDocument>,
    /// A newer one, whose period hasn't.
    next: Option<LeanDocument>,
    avoid: Vec<Endpoint>,
}

/// What a refresh that left a usable list did.
#[derive(Debug)]
pub struct Refresh {
    /// The list now in use. It is the same as before if nothing newer was to be had.
    pub directory: Directory,
    /// How the newest document came.
    pub via: Via,
    /// Evidence against this machine's clock.
    pub clock: Option<WrongClock>,
    /// The requests made, and what went wrong with them.
    pub report: Report,
}

/// How a document reached the client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Via {
    /// Nothing new came.
    Unchanged,
    /// As changes to a document that was held.
    Delta,
    /// Whole, or as a whole one and then changes to it.
    Snapshot,
}

impl Client {
    /// Starts to set up a client of this network.
    pub fn builder(network: impl Into<Arc<Network>>) -> Builder {
        Builder::new(network.into())
    }

    pub(crate) fn new(
        settings: Settings,
        trust: Trust,
        stored: Vec<LeanDocument>,
        given: Option<LeanDocument>,
    ) -> Self {
        let saved = tokio::sync::Mutex::new(stored.last().map(|document| document.period()));
        let held = Mutex::new(Held {
            trust,
            current: None,
            next: None,
            avoid: Vec::new(),
        });
        let client = Self(Arc::new(Shared {
            settings,
            held,
            saved,
            gained: Notify::new(),
        }));
        stored
            .into_iter()
            .chain(given)
            .for_each(|document| client.adopt(document));
        client
    }

    /// The list in use at this instant. It is cheap, so call it for each path.
    pub fn directory(&self) -> Result<Directory, Unusable> {
        let held = self.held();
        let judge = |document: &LeanDocument| {
            let Settings { network, clock, .. } = &self.0.settings;
            let directory = Directory {
                document: document.clone(),
                network: network.clone(),
                clock: clock.clone(),
            };
            directory.document()?;
            Ok(directory)
        };
        let current = held.current.as_ref().map_or(Err(Unusable::Missing), judge);
        current.or_else(|unusable| held.next.as_ref().map_or(Err(unusable), judge))
    }

    /// Brings the client up to the current period, once.
    ///
    /// It succeeds whenever a usable list is held afterwards, even a stale one.
    pub async fn refresh(&self) -> Result<Refresh, RefreshError> {
        self.download(
            self.schedule().period_at(self.now()),
            &self.0.settings.policy,
        )
        .await
    }

    pub(crate) async fn download(
        &self,
        wanted: Period,
        policy: &Policy,
    ) -> Result<Refresh, RefreshError> {
        let settings = &self.0.settings;
        let mut saved = self.0.saved.lock().await;
        let (trust, base, avoid) = {
            let held = self.held();
            (
                held.trust.clone(),
                held.newest().cloned(),
                held.avoid.clone(),
            )
        };
        let caches = match &settings.only {
            Some(server) => Caches::only(server.clone()),
            None => Caches::new(&settings.network, base.as_ref().map(|base| &**base.body())),
        };
        let job = Job::new(&caches, base.as_ref().map(|base| base.period()), wanted);
        let job = Job {
            first: settings.first.clone(),
            avoid: &avoid,
            policy,
            ..job
        };
        let mut assembler = Assembler::new(trust, base, |document| self.adopt(document));
        let mut report = download::run(job, &*settings.transport, &mut assembler).await;

        let (via, liars) = assembler.finish();
        report.faults.extend(liars.into_iter().map(|cache| Fault {
            cache,
            offence: Offence::FalseRange,
        }));
        self.remember_liars(&report.faults);
        let directory = self.directory_soon().await;
        self.save(&mut saved).await?;
        let clock = settings.clock.diagnose(&report.dates);
        match directory {
            Ok(directory) => Ok(Refresh {
                directory,
                via,
                clock,
                report,
            }),
            Err(held) => Err(RefreshError::NoList(Box::new(NoList {
                held,
                clock,
                clock_checked: !report.dates.is_empty(),
                faults: report.faults,
                from_network_file: settings.only.is_none(),
                network_starts: Some(self.schedule().genesis).filter(|start| *start > self.now()),
            }))),
        }
    }

    /// A clock that is a moment slow at the top of the period should cost that moment, not a refusal.
    async fn directory_soon(&self) -> Result<Directory, Unusable> {
        if let Err(Unusable::Age(AgeError::NotYetValid { from, now, .. })) = self.directory()
            && from.since(now) <= MAX_WAIT_FOR_VALIDITY
        {
            tokio::time::sleep(from.since(now) + Duration::from_millis(2)).await;
        }
        self.directory()
    }

    fn adopt(&self, document: LeanDocument) {
        self.0
            .settings
            .clock
            .handle_verified(self.schedule(), document.period());
        let mut held = self.held();
        if held
            .newest()
            .is_none_or(|newest| newest.period() < document.period())
        {
            held.trust.learn(&document);
            held.next = Some(document);
            self.0.gained.notify_waiters();
        }
    }

    fn remember_liars(&self, faults: &[Fault]) {
        let lied =
            |fault: &&Fault| matches!(fault.offence, Offence::Wrong(_) | Offence::FalseRange);
        let avoid = &mut self.held().avoid;
        avoid.extend(faults.iter().filter(lied).map(|fault| fault.cache.clone()));
        avoid.drain(..avoid.len().saturating_sub(MAX_AVOIDED));
    }

    /// Makes the state folder show what is held, after a switch of lists.
    pub(crate) async fn tidy(&self) -> Result<(), FileError> {
        self.save(&mut *self.0.saved.lock().await).await
    }

    async fn save(&self, saved: &mut Option<Period>) -> Result<(), FileError> {
        let Some(store) = self.0.settings.store.clone() else {
            return Ok(());
        };
        let (current, next) = {
            let held = self.held();
            (held.current.clone(), held.next.clone())
        };
        let (before, newest) = (
            *saved,
            next.as_ref()
                .or(current.as_ref())
                .map(|document| document.period()),
        );
        let write = move || {
            let mut unsaved = current
                .iter()
                .chain(&next)
                .filter(|document| Some(document.period()) > before);
            unsaved.try_for_each(|document| store.save(document))?;
            current.map_or(Ok(()), |current| store.forget_before(current.period()))
        };
        match tokio::task::spawn_blocking(write).await {
            Ok(written) => written?,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            Err(_) => return std::future::pending().await, // The runtime is shutting down.
        }
        *saved = newest;
        Ok(())
    }

    /// What is held, with the switch to the next document made if it is due. There is no way back.
    fn held(&self) -> MutexGuard<'_, Held> {
        let mut held = self.0.held.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(next) = held
            .next
            .take_if(|next| next.body().valid_after <= self.now())
        {
            held.current = Some(next);
        }
        held
    }

    /// The newest period held, whether it is in use, still to come or expired.
    pub fn newest_period(&self) -> Option<Period> {
        self.held().newest().map(|document| document.period())
    }

    pub(crate) fn schedule(&self) -> &Schedule {
        self.0.settings.network.schedule()
    }

    pub(crate) fn now(&self) -> Timestamp {
        self.0.settings.clock.now()
    }
}

impl Held {
    fn newest(&self) -> Option<&LeanDocument> {
        self.next.as_ref().or(self.current.as_ref())
    }
}

impl fmt::Display for Via {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Unchanged => "unchanged",
            Self::Delta => "delta",
            Self::Snapshot => "snapshot",
        })
    }
}
