//! Relays and caches whose uploads are certified, at an address or a probe port that no list shows yet.
//!
//! The next vote judges them, and it may be far off: before genesis, or during an outage. By then
//! the probe that admitted them is too old, or was lost in a restart, so the sweep takes them too.

use std::{
    collections::BTreeMap,
    ops::Bound::{Excluded, Unbounded},
    sync::{Mutex, MutexGuard},
};

use lanternway_format::{Body, Entry, Profile, PublicKey};

use super::Target;

/// A certified upload is in the next list, or in the one after it if it came after the cut.
const LISTS_TO_SHOW_AN_UPLOAD: u64 = 2;

/// The certified relays that wait to be listed.
#[derive(Default)]
pub struct Unlisted(Mutex<BTreeMap<PublicKey, Waiting>>);

struct Waiting {
    target: Target,
    revision: u32,
    /// How many lists have come without it.
    lists: u64,
    /// Whether the list has it there anyway. It is kept, since an earlier upload may be listed first.
    is_swept: bool,
}

fn is_swept(target: Target, list: &Body) -> bool {
    let listed = list.entry(&target.identity);
    let listed = listed.and_then(|entry| Target::of(&entry.profile));
    listed.is_some_and(|it| (it.address, it.probe_port) == (target.address, target.probe_port))
}

impl Unlisted {
    /// Returns whether its revision is above all that are listed or wait.
    pub fn add(&self, profile: &Profile, list: Option<&Body>) -> bool {
        let Some(target) = Target::of(profile) else {
            return false;
        };
        let (revision, mut all) = (profile.revision, self.lock());
        let listed = list.and_then(|it| Some(it.entry(&target.identity)?.profile.revision));
        let known = all.get(&target.identity).map(|it| it.revision);
        // A certificate may come after the list has passed its revision. The relay has left that probe port.
        if listed < Some(revision) && known <= Some(revision) {
            let waiting = Waiting {
                target,
                revision,
                lists: 0,
                is_swept: list.is_some_and(|list| is_swept(target, list)),
            };
            all.insert(target.identity, waiting);
        }
        known.max(listed) < Some(revision)
    }

    /// Call once for each list. An upload that none has shown for long has expired.
    pub fn settle(&self, list: &Body) {
        self.lock().retain(|identity, waiting| {
            waiting.lists += 1;
            waiting.is_swept = is_swept(waiting.target, list);
            let listed = list.entry(identity).map(|entry| entry.profile.revision);
            listed < Some(waiting.revision) && waiting.lists <= Entry::IDLE_DOCUMENTS
        });
    }

    /// Where a listed key answers now. The next vote judges its upload, and its agent has left the old
    /// probe port. It is asked about [the onion key](Self::next_onion_key) of the next list.
    pub fn newest(&self, listed: Target) -> Target {
        let waiting = self.lock().get(&listed.identity).map(|it| it.target);
        let newest = (waiting.filter(|it| it.address == listed.address)).unwrap_or(listed);
        Target {
            probe_port: newest.probe_port,
            onion_key: self.next_onion_key(listed),
            ..listed
        }
    }

    /// The onion key that the next list will show at a target's address: its upload's, unless that has gone
    /// unlisted, and otherwise the target's own.
    pub fn next_onion_key(&self, listed: Target) -> Option<PublicKey> {
        let all = self.lock();
        let is_due = |it: &&Waiting| {
            it.target.address == listed.address && it.lists < LISTS_TO_SHOW_AN_UPLOAD
        };
        let due = all.get(&listed.identity).filter(is_due);
        due.map_or(listed.onion_key, |it| it.target.onion_key)
    }

    /// How many wait.
    pub fn count(&self) -> usize {
        self.lock().values().filter(|it| !it.is_swept).count()
    }

    /// The next `count` after `cursor`, going round.
    pub fn after(&self, cursor: PublicKey, count: usize) -> Vec<Target> {
        let all = self.lock();
        let round = all.range((Excluded(cursor), Unbounded)).chain(&*all);
        let unswept = round.filter(|(_, it)| !it.is_swept);
        unswept.take(count).map(|(_, it)| it.target).collect()
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<PublicKey, Waiting>> {
        self.0.lock().expect("no holder panics")
    }
}
