//! What a shard's clients share: the documents that they hold, and the replies already verified.
//!
//! Each distinct reply is rebuilt and verified once, exactly as the real client does it. A light
//! client then compares every byte that it receives with such a reply.

use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use lanternway_codec::{DecodeError, decode_held_within, peek, split_steps};
use lanternway_download::Caches;
use lanternway_format::{
    Digest, Form, LeanDocument, Network, Period, PublicKey, Trust, UnverifiedLean,
};

use crate::questions::processor_time;
use crate::{Holding, Via};

pub(crate) struct Library {
    pub network: Arc<Network>,
    /// What its clients hold.
    pub form: Form,
    /// What a client without a document knows of caches.
    pub fallbacks: Caches,
    contents: Mutex<Contents>,
}

#[derive(Default)]
struct Contents {
    documents: BTreeMap<Period, Arc<Held>>,
    updates: Vec<Arc<Update>>,
    /// Why each reply was refused, by the period held and the reply's digest.
    refused: HashMap<(Option<Period>, Digest), String>,
}

/// A document that clients hold, and the caches that it lets them choose from.
pub(crate) struct Held {
    pub document: LeanDocument,
    pub caches: Caches,
    /// The caches that it lists as usable, with their sealing keys.
    pub keys: HashMap<SocketAddr, PublicKey>,
}

/// A reply that rebuilds a verified document.
pub(crate) struct Update {
    pub bytes: Bytes,
    base: Option<Period>,
    pub target: Arc<Held>,
    pub held: Holding,
    /// The processor time that rebuilding and verifying it took.
    pub work: Duration,
}

impl Library {
    pub fn new(network: Arc<Network>, form: Form) -> Self {
        Self {
            fallbacks: Caches::new(&network, None),
            network,
            form,
            contents: Mutex::default(),
        }
    }

    /// Verifies a document and keeps it, unless one of its period is kept already.
    pub fn add(&self, document: UnverifiedLean) -> anyhow::Result<Arc<Held>> {
        let document = Trust::new(self.network.clone()).verify(document)?;
        let mut contents = self.contents();
        let held = contents
            .documents
            .entry(document.period())
            .or_insert_with(|| {
                let caches = Caches::new(&self.network, Some(document.body()));
                let usable = document.body().caches().filter(|cache| cache.is_usable());
                let keys = usable
                    .filter_map(|cache| Some((cache.addresses().next()?, cache.onion_key)))
                    .collect();
                Arc::new(Held {
                    document,
                    caches,
                    keys,
                })
            });
        Ok(held.clone())
    }

    /// Keeps the map of each of these lists that it lacks.
    pub fn add_maps_of(&self, lists: &Self) -> anyhow::Result<()> {
        let mut missing = lists.contents().documents.clone();
        missing.retain(|period, _| !self.contents().documents.contains_key(period));
        let mut maps = missing.values().filter_map(|list| list.document.to_map());
        maps.try_for_each(|map| self.add(UnverifiedLean::clone(&map)).map(drop))
    }

    /// The length of a relay's key proof for its newest list.
    pub fn key_proof_bytes(&self) -> Option<u64> {
        let tree = self.newest()?.document.body().key_tree();
        // No leaf is deeper than the first.
        Some(tree.prove(tree.keys().first()?.id)?.to_bytes().len() as u64)
    }

    /// The newest document of `period` or before.
    pub fn at_or_before(&self, period: Period) -> Option<Arc<Held>> {
        let contents = self.contents();
        let newest = contents.documents.range(..=period).next_back();
        newest.map(|(_, held)| held.clone())
    }

    pub fn newest(&self) -> Option<Arc<Held>> {
        self.at_or_before(Period(u64::MAX))
    }

    pub fn oldest(&self) -> Option<Arc<Held>> {
        self.contents().documents.values().next().cloned()
    }

    /// Forgets the documents that no client of `oldest` or later holds, and replies before `wanted`.
    pub fn forget(&self, oldest: Period, wanted: Period) {
        let oldest = self.at_or_before(oldest).map(|held| held.period());
        let mut contents = self.contents();
        contents
            .documents
            .retain(|period, _| Some(*period) >= oldest);
        contents
            .updates
            .retain(|update| update.target.period() >= wanted);
        contents.refused.clear();
    }

    /// A verified reply that a client holding `held` can use, and that `fits`.
    pub fn find(
        &self,
        held: Option<Period>,
        fits: impl Fn(&Update) -> bool,
    ) -> Option<Arc<Update>> {
        let contents = self.contents();
        let usable = |update: &&Arc<Update>| update.base.is_none() || update.base == held;
        let mut updates = contents.updates.iter().filter(usable);
        updates.find(|update| fits(update)).cloned()
    }

    /// Rebuilds and verifies the reply to a client that holds `base`, or recalls having done so.
    pub fn verify(&self, base: Option<&Held>, bytes: Bytes) -> Result<Arc<Update>, String> {
        let held = base.map(Held::period);
        if let Some(update) = self.find(held, |update| update.bytes == bytes) {
            return Ok(update);
        }
        let key = (held, Digest::of(&bytes));
        if let Some(cause) = self.contents().refused.get(&key) {
            return Err(cause.clone());
        }
        let update = self.rebuild(base, bytes).map_err(|error| error.to_string());
        match &update {
            Ok(update) => self.contents().updates.push(update.clone()),
            Err(cause) => drop(self.contents().refused.insert(key, cause.clone())),
        }
        update
    }

    fn rebuild(&self, base: Option<&Held>, bytes: Bytes) -> anyhow::Result<Arc<Update>> {
        let from = match split_steps(&bytes)? {
            Some([first, _]) => peek(&first)?.base,
            None => peek(&bytes)?.base,
        };
        let began = processor_time();
        let document = Held::apply(base, &bytes)?;
        let target = self.add(document.clone())?;
        let work = processor_time() - began;
        Ok(Arc::new(Update {
            bytes,
            base: from,
            held: Holding::of(&document),
            target,
            work,
        }))
    }

    fn contents(&self) -> MutexGuard<'_, Contents> {
        self.contents.lock().expect("no holder panics")
    }
}

impl Held {
    pub fn apply(base: Option<&Self>, update: &[u8]) -> Result<UnverifiedLean, DecodeError> {
        let base = base.map(|base| &*base.document);
        let Some([first, last]) = split_steps(update)? else {
            return decode_held_within(base, update, usize::MAX);
        };
        let between = decode_held_within(base, &first, usize::MAX)?;
        decode_held_within(Some(&between), &last, usize::MAX)
    }

    pub fn period(&self) -> Period {
        self.document.period()
    }
}

impl Update {
    pub fn via(&self) -> Via {
        self.base.map_or(Via::Snapshot, |_| Via::Delta)
    }
}
