//! The client: what it holds, in memory and on disk.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use lanternway_files::config::FileError;
use lanternway_format::{LeanDocument, Network, Period, Schedule, Timestamp, Trust};
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use crate::builder::{Builder, Settings};
use crate::memory::{Base, Memory};
use crate::store::Store;
use crate::{Directory, Reach, Unusable};
use lanternway_download::{Caches, Prefix};

/// Fetches, verifies and holds the list. Clones share one state.
#[derive(Clone)]
pub struct Client(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub settings: Settings,
    held: Mutex<Held>,
    /// Its lock also keeps downloads from overlapping.
    pub saved: tokio::sync::Mutex<Saved>,
    pub gained: Notify,
    pub dormant: watch::Sender<bool>,
}

/// What is on disk.
pub(crate) struct Saved {
    newest: Option<Period>,
    memory: Memory,
    /// The documents after this period have been given up, and their files are still to be removed.
    forsaken_after: Option<Period>,
}

pub(crate) struct Held {
    pub trust: Trust,
    /// The newest document whose period has begun. It is kept when expired, as a base for deltas.
    current: Option<LeanDocument>,
    /// A newer one, whose period hasn't.
    next: Option<LeanDocument>,
    /// The document that requests name, while that is not the newest.
    earlier_base: Option<LeanDocument>,
    pub memory: Memory,
    /// The start of a download that was cut short.
    pub prefix: Option<Prefix>,
    /// The newest list that path guards have been drawn from.
    guarded: Option<Period>,
    reach: Reach,
    /// Until then the witnesses aren't asked again about a list of the far future.
    pub next_doubt: Option<Instant>,
    /// The periods of such lists that were given up.
    forsaken: Vec<Period>,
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
        reach: Reach,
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
            forsaken_after: None,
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
            prefix: settings.store.as_ref().and_then(Store::load_prefix),
            guarded: None,
            reach,
            next_doubt: None,
            forsaken: Vec::new(),
        });
        let client = Self(Arc::new(Shared {
            settings,
            held,
            saved,
            gained: Notify::new(),
            dormant: watch::Sender::new(false),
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

    /// Changes what [`Builder::reach`] set, as when a phone moves to another network. It holds for
    /// each [`directory`](Self::directory) from now on, even if new guards could not be saved.
    pub async fn set_reach(&self, reach: Reach) -> Result<(), FileError> {
        {
            let mut held = self.held();
            (held.reach, held.guarded) = (reach, None);
        }
        self.tidy().await
    }

    pub(crate) fn adopt(&self, document: LeanDocument) {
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
            self.draw_path_guards(&mut held);
            self.0.gained.notify_waiters();
        }
    }

    /// Gives up the documents after `last`, and all that was learnt from them.
    pub(crate) fn forsake_after(&self, last: Period, saved: &mut Saved) {
        let Settings { network, clock, .. } = &self.0.settings;
        let held = &mut *self.held();
        held.name_newest();
        clock.forget_proven_time();
        (held.trust, held.guarded) = (Trust::new(network.clone()), None);
        for place in [&mut held.current, &mut held.next] {
            let forsaken = place.take_if(|document| document.period() > last);
            held.forsaken.extend(forsaken.map(|it| it.period()));
            if let Some(kept) = place {
                held.trust.learn(kept);
            }
        }
        (saved.newest, saved.forsaken_after) = (None, Some(last));
    }

    /// An expired list is passed over, as a cache may have picked it for the guards that it lists.
    /// It gets its turn if the clock was ahead, and is set right.
    fn draw_path_guards(&self, held: &mut Held) {
        let is_due = |newest: &&LeanDocument| {
            held.guarded != Some(newest.period())
                && self.now() <= self.schedule().usable_until(newest.period())
        };
        if let Some(newest) = held.newest().filter(is_due) {
            let directory = self.directory_of(newest, held);
            let guards = &mut held.memory.path_guards;
            guards.replenish(&directory, &mut crate::random::rng());
            held.guarded = Some(directory.period());
        }
    }

    fn directory_of(&self, document: &LeanDocument, held: &Held) -> Directory {
        let Settings { network, clock, .. } = &self.0.settings;
        Directory {
            document: document.clone(),
            network: network.clone(),
            clock: clock.clone(),
            guards: held.memory.path_guards.clone(),
            reach: held.reach.clone(),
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

    pub(crate) async fn save(&self, saved: &mut Saved) -> Result<(), FileError> {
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
        let forsaken_after = saved.forsaken_after;
        let write = move || {
            forsaken_after.map_or(Ok(()), |last| store.forget(|period| period > last))?;
            // The memory says which stale document a request must not name, so it is saved before the
            // documents.
            changed.map_or(Ok(()), |memory| store.save_memory(&memory))?;
            let mut unsaved = current
                .iter()
                .chain(&next)
                .filter(|document| Some(document.period()) > before);
            unsaved.try_for_each(|document| store.save(document))?;
            current.map_or(Ok(()), |current| {
                store.forget(|period| period < current.period() && Some(period) != base)
            })
        };
        match tokio::task::spawn_blocking(write).await {
            Ok(written) => written?,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            Err(_) => return std::future::pending().await, // The runtime is shutting down.
        }
        *saved = Saved {
            newest,
            memory,
            forsaken_after: None,
        };
        Ok(())
    }

    /// What is held, with the switch to the next document made if it is due. No clock undoes that.
    pub(crate) fn held(&self) -> MutexGuard<'_, Held> {
        let mut held = self.0.held.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(next) = held
            .next
            .take_if(|next| next.body().valid_after <= self.now())
        {
            held.current = Some(next);
        }
        self.draw_path_guards(&mut held);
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
    pub fn base(&self) -> Option<&LeanDocument> {
        match self.memory.base {
            Base::Newest => self.newest(),
            Base::Earlier(_) => self.earlier_base.as_ref(),
        }
    }

    /// Goes on naming the present base, though a newer document is about to be held.
    pub fn keep_base(&mut self) {
        self.earlier_base = self.base().cloned();
        self.memory.base = Base::Earlier(self.earlier_base.as_ref().map(|base| base.period()));
    }

    pub fn name_newest(&mut self) {
        (self.memory.base, self.earlier_base) = (Base::Newest, None);
    }

    /// Whether the list of period `in_use` has taken the place of that of `other`.
    pub fn succeeds(&self, in_use: Period, other: Option<Period>) -> bool {
        other.is_none_or(|other| in_use > other || in_use < other && self.forsaken.contains(&other))
    }

    pub fn newest(&self) -> Option<&LeanDocument> {
        self.next.as_ref().or(self.current.as_ref())
    }
}
