//! The client: what it holds, and which of that is in use.

mod errand;
mod settings;
mod turns;

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use lanternway_files::config::FileError;
use lanternway_format::{DocumentId, LeanDocument, Network, Period, Schedule, Timestamp, Trust};
use tokio::sync::{Notify, watch};

use crate::lists::Lists;
use crate::memory::{Base, Memory};
use crate::opening::Found;
use crate::path_guards::PathGuards;
use crate::time::Doubts;
use crate::{Directory, Reach, Unusable};
use crate::{
    kept_splits::Splits,
    known_mirrors::Mirrors,
    save_queue::Queue,
    saved::{Saved, extent_of},
};
pub(crate) use errand::{Carrier, Routed, Routing};
pub use errand::{Errand, ErrandError, ErrandGuard, Router};
use lanternway_download::{Caches, Prefix};
pub(crate) use settings::Settings;

/// Fetches, verifies and holds the list. Clones share one state.
#[derive(Clone)]
pub struct Client(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub settings: Settings,
    held: Mutex<Held>,
    /// Its lock is held throughout a save, and is taken before that of `held`.
    pub saved: Mutex<Saved>,
    /// Keeps downloads from overlapping.
    pub downloading: tokio::sync::Mutex<()>,
    pub gained: Notify,
    /// Told when the program gives the client something new to try.
    pub new_sources: Notify,
    /// Told when the program asks for the list, and there is none.
    pub missed: Notify,
    pub dormant: watch::Sender<bool>,
    /// Held for reading by whoever follows the list and may still ask for a save.
    pub following: tokio::sync::RwLock<()>,
}

pub(crate) struct Held {
    pub trust: Trust,
    /// What has been verified, and what downloads go on from.
    pub lists: Lists,
    /// The same as of the last save, unless that has stalled. Only these are given to the program.
    pub shown: Lists,
    /// The period that was in use as of the last save. A switch since then is still to be stored.
    pub saved_in_use: Option<Period>,
    /// The same for the latest list that was seen to have expired.
    pub saved_expiry: Option<Period>,
    /// Whether the program has asked for the list, or a download has ended. Until then it may still correct the
    /// clock, so nothing that can't be undone follows from that.
    pub is_asked: bool,
    pub saves: Queue,
    /// The document that requests name, while that is not the newest.
    pub earlier_base: Option<LeanDocument>,
    /// What a client of whole lists has in place of a list, if a client of maps has moved its folder on: that one's map,
    /// to know the servers by, and its own last base.
    others_map: Option<LeanDocument>,
    whole_base: Option<LeanDocument>,
    pub splits: Splits,
    pub has_split_to_tell: bool,
    pub memory: Memory,
    pub mirrors: Mirrors,
    /// The start of a download that was cut short.
    pub prefix: Option<Prefix>,
    /// The newest list that path guards have been drawn from.
    pub guarded: Option<Period>,
    pub reach: Reach,
    /// It comes into force with the next save, which draws guards for it.
    pub next_reach: Reach,
    pub doubts: Doubts,
    /// The latest period of which a list was given up.
    pub latest_forsaken: Option<Period>,
    /// The documents after this period have been given up, and their files are still to be removed.
    pub forsaken_after: Option<Period>,
    /// The base of a plain delta that broke off. That comes in one reply, which a link that cuts connections never passes.
    pub broken_base: Option<DocumentId>,
    /// The newest list whose parent the servers were asked for in vain.
    pub parent_sought_of: Option<Period>,
}

impl Client {
    pub(crate) fn new(
        mut settings: Settings,
        mut trust: Trust,
        found: Found,
        given: Option<LeanDocument>,
        reach: Reach,
    ) -> Self {
        let Found {
            store,
            mut memory,
            mut lists,
            earlier_base,
            prefix,
            bucket,
            expired,
            precedence,
            keeps_whole_base,
            whole_base,
            splits,
            is_routed,
        } = found;
        settings.errands.recall(is_routed);
        // A void list may have expired by a false time, and its note would bar all true ones before it.
        let true_expiry = expired.filter(|it| !settings.network.is_void(*it));
        settings.clock.note_expiry(true_expiry);
        settings.store = store;
        let is_base = |it: &LeanDocument| memory.base == Base::Earlier(Some(it.period()));
        let mut earlier_base = given.clone().filter(is_base).or(earlier_base);
        let mut saved = Saved {
            memory: memory.clone(),
            periods: Vec::new(),
            prefix: extent_of(prefix.as_ref()),
            bucket,
            expired,
            precedence: precedence.clone(),
            keeps_whole_base,
            whole_base: whole_base.as_ref().map(|it| it.id()),
        };
        for stored in lists.current.iter().chain(&lists.next) {
            (settings.clock).handle_verified(settings.network.schedule(), stored.period());
            trust.learn(stored);
            memory.path_guards.locate(stored.body());
            saved.periods.push(stored.period());
        }
        if let Some(stored) = lists.newest() {
            memory.path_guards.date(stored);
        }
        let newest = lists.newest().cloned();
        (settings.holding).keep_stored(&mut lists, &mut earlier_base, settings.clock.now());
        let others_map = newest.filter(|it| Some(it.period()) > lists.newest_period());
        let whole_base = whole_base.filter(|_| lists.newest().is_none());
        let given = given.and_then(|given| settings.holding.keep(given));
        if let Some(first) = &settings.first {
            memory.directory_guards.impose(first.clone());
        }
        let mut mirrors = Mirrors::new(std::mem::take(&mut settings.mirrors), precedence);
        mirrors.bucket = bucket;
        let held = Mutex::new(Held {
            mirrors,
            splits,
            has_split_to_tell: false,
            trust,
            lists,
            shown: Lists::default(),
            saved_in_use: None,
            saved_expiry: true_expiry,
            is_asked: false,
            saves: Queue::default(),
            earlier_base,
            others_map,
            whole_base,
            memory,
            prefix,
            guarded: None,
            next_reach: reach.clone(),
            reach,
            doubts: Doubts::default(),
            latest_forsaken: None,
            forsaken_after: None,
            broken_base: None,
            parent_sought_of: None,
        });
        let client = Self(Arc::new(Shared {
            settings,
            held,
            saved: Mutex::new(saved),
            downloading: tokio::sync::Mutex::new(()),
            gained: Notify::new(),
            new_sources: Notify::new(),
            missed: Notify::new(),
            dormant: watch::Sender::new(false),
            following: tokio::sync::RwLock::new(()),
        }));
        client.note_mirrors(&mut client.held_as_it_is());
        if let Some(given) = given {
            client.adopt(given);
            let now = client.now();
            client.held().lists.switch(client.schedule(), now);
        }
        // The first refresh reports it, if the fault lasts.
        client.save_blocking();
        client
    }

    /// The list in use at this instant. It is cheap, so call it for each path. The first call after
    /// a switch may wait for the state folder, for up to half a second.
    pub fn directory(&self) -> Result<Directory, Unusable> {
        (self.in_use()).inspect_err(|_| self.0.missed.notify_waiters())
    }

    /// The same, where it isn't the program that asks.
    pub(crate) fn in_use(&self) -> Result<Directory, Unusable> {
        self.held_as_it_is().is_asked = true;
        let (mut held, clock) = (self.held(), &self.0.settings.clock);
        while held.shown.current_period() != held.saved_in_use
            || clock.expired() > held.saved_expiry
        {
            let due = (held.shown.current_period(), clock.expired());
            drop(held);
            self.save_switch();
            held = self.held();
            (held.saved_in_use, held.saved_expiry) = due;
        }
        // Only when a clock that was ahead has been set right.
        if !held.saves.is_stalled && self.list_to_draw_from(&held.shown, held.guarded).is_some() {
            drop(held);
            self.save_blocking();
            held = self.held();
        }
        let judge = |document: &LeanDocument| {
            let directory = self.directory_of(document, &held.memory.path_guards, &held.reach);
            directory.document()?;
            Ok(directory)
        };
        let Lists { current, next, .. } = &held.shown;
        let current = current.as_ref().map_or(Err(Unusable::Missing), judge);
        current.or_else(|unusable| next.as_ref().map_or(Err(unusable), judge))
    }

    /// Changes what [`Builder::reach`](crate::Builder::reach) set, as when a phone moves to another network. It holds for
    /// each [`directory`](Self::directory) from now on, even if new guards could not be saved.
    pub async fn set_reach(&self, reach: Reach) -> Result<(), FileError> {
        self.held().next_reach = reach;
        self.driven(self.save()).await
    }

    /// Holds a verified document. It comes into use with the next save.
    pub(crate) fn adopt(&self, document: LeanDocument) {
        // It may have been verified before another download brought the news.
        if !self.held().trust.voids(document.body()) {
            self.hold(document);
        }
    }

    /// The same, whatever the newest list says of its period.
    pub(crate) fn hold(&self, document: LeanDocument) {
        let clock = &self.0.settings.clock;
        clock.handle_verified(self.schedule(), document.period());
        let mut held = self.held();
        held.compare_parent(&document);
        held.trust.learn(&document);
        (held.others_map).take_if(|it| it.period() <= document.period());
        held.whole_base = None;
        held.lists.take(document, self.now());
        self.note_mirrors(&mut held);
    }

    fn note_mirrors(&self, held: &mut Held) {
        if self.0.settings.only.is_none() {
            let newest = held.guide().map(|it| &**it.body());
            (held.mirrors).set_spare(self.network().mirrors_with(newest));
        }
    }

    /// Gives up the documents after `last`, and all that was learnt from them.
    pub(crate) fn forsake_after(&self, last: Period) {
        let network = &self.0.settings.network;
        let held = &mut *self.held();
        held.name_newest();
        held.latest_forsaken = held.latest_forsaken.max(held.lists.newest_period());
        held.lists.forsake_after(last);
        held.others_map.take_if(|it| it.period() > last);
        (held.trust, held.forsaken_after) = (Trust::new(network.clone()), Some(last));
        for kept in held.lists.current.iter().chain(&held.lists.next) {
            held.trust.learn(kept);
        }
        self.note_mirrors(held);
    }

    pub(crate) fn directory_of(
        &self,
        document: &LeanDocument,
        guards: &PathGuards,
        reach: &Reach,
    ) -> Directory {
        let Settings {
            network,
            clock,
            derived,
            pins,
            ..
        } = &self.0.settings;
        Directory {
            derived: derived.of(document),
            pins: pins.clone(),
            document: document.clone(),
            network: network.clone(),
            clock: clock.clone(),
            guards: guards.clone(),
            reach: reach.clone(),
        }
    }

    pub(crate) fn caches(&self, newest: Option<&LeanDocument>) -> Caches {
        let Settings { network, only, .. } = &self.0.settings;
        let present = (self.schedule()).period_at(self.0.settings.clock.machine_time());
        let caches = Caches::new(network, newest.map(|it| &**it.body())).by_clock_in(present);
        only.as_ref()
            .map(|servers| caches.only_these(servers))
            .unwrap_or(caches)
    }

    /// What is held, with the switch to the next document made if it is due, and any expiry noted. No clock undoes those.
    pub(crate) fn held(&self) -> MutexGuard<'_, Held> {
        let mut held = self.held_as_it_is();
        let now = self.now();
        if held.is_asked || !held.lists.is_next_unused {
            held.lists.switch(self.schedule(), now);
            held.shown.switch(self.schedule(), now);
        }
        if held.is_asked {
            (self.0.settings.clock).note_expiry(held.lists.last_expired(self.schedule(), now));
        }
        held
    }

    /// The same without a reading of the clock, which is the program's code, and may panic.
    pub(crate) fn held_as_it_is(&self) -> MutexGuard<'_, Held> {
        self.0.held.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The newest period held, whether it is in use, still to come or expired.
    pub fn newest_period(&self) -> Option<Period> {
        self.held().shown.newest_period()
    }

    /// The hand-overs and revoked keys that the newest list held records, even if it has expired.
    pub fn trust(&self) -> Trust {
        self.held().trust.clone()
    }

    /// Whether any path guards have been drawn, or read from the state folder.
    #[doc(hidden)]
    pub fn has_path_guards(&self) -> bool {
        !self.held().memory.path_guards.is_empty()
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
    /// The newest document that names the servers.
    pub fn guide(&self) -> Option<&LeanDocument> {
        self.others_map.as_ref().or(self.lists.newest())
    }

    pub fn base(&self) -> Option<&LeanDocument> {
        let base = match self.memory.base {
            Base::Newest => self.lists.newest(),
            Base::Earlier(_) => self.earlier_base.as_ref(),
        };
        let apart = (self.whole_base.as_ref()).filter(|it| self.memory.base.may_name(it.period()));
        let base = base.or(apart);
        base.filter(|base| !self.splits.bars(base.id()))
    }

    /// Goes on naming the present base, though a newer document is about to be held.
    pub fn keep_base(&mut self) {
        self.earlier_base = self.base().cloned();
        self.memory.base = Base::Earlier(self.earlier_base.as_ref().map(|base| base.period()));
    }

    pub fn name_newest(&mut self) {
        (self.memory.base, self.earlier_base) = (Base::Newest, None);
    }

    /// Whether the list of period `in_use` has taken the place of that of `other`. The program may
    /// still have any list that came before one which was given up.
    pub fn succeeds(&self, in_use: Period, other: Option<Period>) -> bool {
        Some(in_use) > other || Some(in_use) < other && other <= self.latest_forsaken
    }
}
