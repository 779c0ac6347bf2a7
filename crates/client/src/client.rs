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
use crate::download::{self, Caches, Job, Offence, Report};
use crate::memory::{Base, Memory};
use crate::pace::{Miss, Try};
use crate::{Directory, NoList, RefreshError, Unusable, WrongClock};

/// A document that a cache already has in use is waited for, if it is valid as soon as this.
const MAX_WAIT_FOR_VALIDITY: Duration = Duration::from_secs(5);

/// Fetches, verifies and holds the list. Clones share one state.
#[derive(Clone)]
pub struct Client(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub settings: Settings,
    held: Mutex<Held>,
    /// Its lock also keeps downloads from overlapping.
    saved: tokio::sync::Mutex<Saved>,
    pub gained: Notify,
}

/// What is on disk.
struct Saved {
    newest: Option<Period>,
    memory: Memory,
}

pub(crate) struct Held {
    trust: Trust,
    /// The newest document whose period has begun. It is kept when expired, as a base for deltas.
    current: Option<LeanDocument>,
    /// A newer one, whose period hasn't.
    next: Option<LeanDocument>,
    /// The document that requests name, while that is not the newest.
    earlier_base: Option<LeanDocument>,
    pub memory: Memory,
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
    /// Whole.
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
        given: Option<LeanDocument>,
    ) -> Result<Self, FileError> {
        let (mut stored, mut memory, mut earlier_base) = (Vec::new(), Memory::default(), None);
        if let Some(store) = &settings.store {
            stored = store.load(&trust, settings.clock.now())?;
            memory = store.load_memory().unwrap_or_default();
            if let Base::Earlier(Some(period)) = memory.base {
                let given = given.clone().filter(|given| given.period() == period);
                earlier_base = given.map_or_else(
                    || store.load_period(period, &trust),
                    |given| Ok(Some(given)),
                )?;
            }
        }
        let newest = stored.last().map(|document| document.period());
        let saved = tokio::sync::Mutex::new(Saved {
            newest,
            memory: memory.clone(),
        });
        if let Some(first) = &settings.first {
            memory.directory_guards.impose(first.clone());
        }
        let held = Mutex::new(Held {
            trust,
            current: None,
            next: None,
            earlier_base,
            memory,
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
        Ok(client)
    }

    /// The list in use at this instant. It is cheap, so call it for each path.
    pub fn directory(&self) -> Result<Directory, Unusable> {
        let held = self.held();
        let judge = |document: &LeanDocument| {
            let directory = self.directory_of(document, &held);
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
        let wanted = self.schedule().period_at(self.now());
        self.download(Try {
            wanted,
            thorough: true,
        })
        .await
        .0
    }

    /// Also returns what the download found out about the wanted list.
    pub(crate) async fn download(&self, attempt: Try) -> (Result<Refresh, RefreshError>, Miss) {
        let mut saved = self.0.saved.lock().await;
        let (via, report) = self.run_download(attempt, &mut saved).await;
        let miss = Miss::of(&report);
        (self.conclude(via, report, &mut saved).await, miss)
    }

    async fn run_download(&self, attempt: Try, saved: &mut Saved) -> (Via, Report) {
        let settings = &self.0.settings;
        let (caches, mut guards, trust, base, newest) = {
            let held = &mut *self.held();
            let newest = held.newest().map(|newest| newest.period());
            if newest >= Some(self.schedule().period_at(self.now())) {
                held.name_newest();
            }
            let caches = self.caches(held.newest());
            held.memory
                .directory_guards
                .active(&caches, newest, &mut rand::rng());
            (
                caches,
                held.memory.directory_guards.clone(),
                held.trust.clone(),
                held.base().cloned(),
                newest,
            )
        };
        // Guards are stored before they are used, or a client that is killed each time would wander.
        // If that fails the download still goes ahead, and the next save reports it.
        let _ = self.save(saved).await;
        let job = Job {
            newest,
            thorough: attempt.thorough,
            policy: &settings.policy,
            ..Job::new(
                &caches,
                base.as_ref().map(|base| base.period()),
                attempt.wanted,
            )
        };
        let adopt = |document: LeanDocument| {
            if document.period() < attempt.wanted {
                self.held().keep_base();
            }
            self.adopt(document);
        };
        let mut assembler = Assembler {
            trust,
            base,
            newest,
            adopt,
            via: Via::Unchanged,
        };
        let report = download::run(job, &mut guards, &*settings.transport, &mut assembler).await;
        let mut held = self.held();
        held.memory.directory_guards = guards;
        if report.corroborated {
            held.name_newest();
        }
        (assembler.via, report)
    }

    async fn conclude(
        &self,
        via: Via,
        report: Report,
        saved: &mut Saved,
    ) -> Result<Refresh, RefreshError> {
        let settings = &self.0.settings;
        let directory = self.directory_soon().await;
        self.save(saved).await?;
        let named = report
            .faults
            .iter()
            .filter_map(|fault| match fault.offence {
                Offence::Stale { newest } => newest,
                _ => None,
            });
        let newest_named = named.max().filter(|named| Some(*named) > report.held);
        let clock =
            settings
                .clock
                .diagnose(&report.times, self.schedule(), report.held.or(newest_named));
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
                clock_checked: !report.times.is_empty(),
                elsewhere: newest_named
                    .and_then(|period| self.schedule().check_usable(period, self.now()).err()),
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
            if self.now() <= self.schedule().usable_until(document.period()) {
                let directory = self.directory_of(&document, &held);
                held.memory
                    .path_guards
                    .replenish(&directory, &mut rand::rng());
            }
            held.next = Some(document);
            self.0.gained.notify_waiters();
        }
    }

    fn directory_of(&self, document: &LeanDocument, held: &Held) -> Directory {
        let Settings { network, clock, .. } = &self.0.settings;
        Directory {
            document: document.clone(),
            network: network.clone(),
            clock: clock.clone(),
            guards: held.memory.path_guards.clone(),
        }
    }

    pub(crate) fn caches(&self, newest: Option<&LeanDocument>) -> Caches {
        let Settings { network, only, .. } = &self.0.settings;
        let caches = Caches::new(network, newest.map(|newest| &**newest.body()));
        only.as_ref()
            .map(|server| caches.only(server))
            .unwrap_or(caches)
    }

    /// Makes the state folder show what is held, after a switch of lists.
    pub(crate) async fn tidy(&self) -> Result<(), FileError> {
        self.save(&mut *self.0.saved.lock().await).await
    }

    async fn save(&self, saved: &mut Saved) -> Result<(), FileError> {
        let Some(store) = self.0.settings.store.clone() else {
            return Ok(());
        };
        let (current, next, memory) = {
            let held = self.held();
            (held.current.clone(), held.next.clone(), held.memory.clone())
        };
        let (before, newest) = (
            saved.newest,
            next.as_ref()
                .or(current.as_ref())
                .map(|document| document.period()),
        );
        let changed = (memory != saved.memory).then(|| memory.clone());
        let base = match memory.base {
            Base::Newest => None,
            Base::Earlier(period) => period,
        };
        let write = move || {
            // First, so that no stale document is ever on disk without the mark against naming it.
            changed.map_or(Ok(()), |memory| store.save_memory(&memory))?;
            let mut unsaved = current
                .iter()
                .chain(&next)
                .filter(|document| Some(document.period()) > before);
            unsaved.try_for_each(|document| store.save(document))?;
            current.map_or(Ok(()), |current| {
                store.forget_before(current.period(), base)
            })
        };
        match tokio::task::spawn_blocking(write).await {
            Ok(written) => written?,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            Err(_) => return std::future::pending().await, // The runtime is shutting down.
        }
        *saved = Saved { newest, memory };
        Ok(())
    }

    /// What is held, with the switch to the next document made if it is due. There is no way back.
    pub(crate) fn held(&self) -> MutexGuard<'_, Held> {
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

    /// The network file.
    pub fn network(&self) -> &Network {
        &self.0.settings.network
    }

    /// The time that lists are judged by: the clock's, or a later one that a signed list proves.
    pub fn now(&self) -> Timestamp {
        self.0.settings.clock.now()
    }
}

impl Held {
    fn base(&self) -> Option<&LeanDocument> {
        match self.memory.base {
            Base::Newest => self.newest(),
            Base::Earlier(_) => self.earlier_base.as_ref(),
        }
    }

    /// Goes on naming the present base, though a newer document is about to be held.
    fn keep_base(&mut self) {
        self.earlier_base = self.base().cloned();
        self.memory.base = Base::Earlier(self.earlier_base.as_ref().map(|base| base.period()));
    }

    fn name_newest(&mut self) {
        (self.memory.base, self.earlier_base) = (Base::Newest, None);
    }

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
