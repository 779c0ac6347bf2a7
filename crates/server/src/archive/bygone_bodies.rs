//! The [updates to lists that are out of use](super::bygone) which have been built, and the room for more.
//!
//! Of the time and of the memory, a range of addresses gets more only while it holds no more than is free. So one alone can
//! take half, and a few leave some for the next.

use std::{
    collections::{HashMap, VecDeque},
    net::IpAddr,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use lanternway_format::admission::{Prefix, Width};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::Instant,
};

use super::{Finished, Item};

/// Building may take one part in so many of the time.
const TIME_SHARE: u32 = 4;
/// It may use the share of this much time at once, which at 50,000 relays is enough for about ten clients.
const TIME_AHEAD: Duration = Duration::from_secs(32);
/// What these bodies may take, for as long as anyone is being sent them. It is 40 snapshots of 50,000 relays.
const ROOM_BYTES: usize = 128 << 20;

/// The bodies that have been built, and what is left for more.
pub(super) struct Bygone {
    pub built: HashMap<Item, Arc<Finished>>,
    /// A permit for each free byte.
    room: Arc<Semaphore>,
    /// One build waits for the archive's thread at a time, so that a new document is never behind more.
    pub turn: Arc<Semaphore>,
    /// Who has used up the share of time, from when and until when. The earliest is first.
    pub spent: VecDeque<(Asker, Instant, Instant)>,
    /// Who has had each body built that may still take room.
    holders: Vec<(Asker, Weak<OwnedSemaphorePermit>)>,
}

/// The range of addresses that is charged for a build. The default is the server itself.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Asker(Option<Prefix>);

impl From<IpAddr> for Asker {
    fn from(address: IpAddr) -> Self {
        Self(Some(Prefix::of(address.to_canonical(), Width::Wide)))
    }
}

/// Whether a body that is at hand will do.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Reuse {
    Allowed,
    /// The time of an answer would otherwise tell a stranger from which lists clients have asked.
    Hidden,
}

/// Gives its room back once the last reply that has any of it has ended.
struct Counted {
    bytes: Vec<u8>,
    _room: Arc<OwnedSemaphorePermit>,
}

impl Bygone {
    pub(super) fn clear(&mut self) {
        self.built.clear();
    }

    /// A snapshot shows no base, and goes in plain text.
    pub(super) fn known(&self, item: Item, reuse: Reuse) -> Option<Arc<Finished>> {
        let may_show = reuse == Reuse::Allowed || item.form.is_snapshot();
        self.built.get(&item).filter(|_| may_show).cloned()
    }

    /// Whether a build may begin.
    pub(super) fn has_time_for(&mut self, asker: Asker, now: Instant) -> bool {
        while self.spent.pop_front_if(|it| it.2 <= now).is_some() {}
        let left = |&(_, from, until): &(_, Instant, Instant)| until - from.max(now);
        let own = self.spent.iter().filter(|it| it.0 == asker);
        self.spent.iter().chain(own).map(left).sum::<Duration>() <= TIME_AHEAD
    }

    /// Charges for one that took this long.
    pub(super) fn spend(&mut self, asker: Asker, began: Instant, took: Duration) {
        let from = self.spent.back().map_or(began, |last| last.2.max(began));
        (self.spent).push_back((asker, from, from + took * TIME_SHARE));
    }

    /// Makes room if it must. `None` if replies that are under way have all that the asker may take.
    pub(super) fn count(&mut self, asker: Asker, mut bytes: Vec<u8>) -> Option<Bytes> {
        if self.room.available_permits() < bytes.len().max(self.held_bytes(asker)) {
            self.clear();
        }
        (self.held_bytes(asker) <= self.room.available_permits()).then_some(())?;
        let length = bytes.len().try_into().ok()?;
        let _room = Arc::new(self.room.clone().try_acquire_many_owned(length).ok()?);
        self.holders.retain(|(_, room)| room.strong_count() > 0);
        self.holders.push((asker, Arc::downgrade(&_room)));
        bytes.shrink_to_fit();
        Some(Bytes::from_owner(Counted { bytes, _room }))
    }

    fn held_bytes(&self, asker: Asker) -> usize {
        let own = self.holders.iter().filter(|it| it.0 == asker);
        let rooms = own.filter_map(|(_, room)| room.upgrade());
        rooms.map(|room| room.num_permits()).sum()
    }
}

impl Default for Bygone {
    fn default() -> Self {
        Self {
            built: HashMap::new(),
            room: Semaphore::new(ROOM_BYTES).into(),
            turn: Semaphore::new(1).into(),
            spent: VecDeque::new(),
            holders: Vec::new(),
        }
    }
}

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[cfg(test)]
mod tests {
    use lanternway_format::Period;

    use super::*;
    use crate::archive::Form;

    fn asker(range: u8, host: u8) -> Asker {
        IpAddr::from([10, range, host, 1]).into()
    }

    /// Whether a client gets a build once strangers in so many ranges have taken all that they can.
    fn is_time_left_by(ranges: u8) -> bool {
        let (mut bygone, now) = (Bygone::default(), Instant::now());
        for stranger in (0..=u8::MAX).flat_map(|host| (0..ranges).map(move |it| asker(it, host))) {
            if bygone.has_time_for(stranger, now) {
                bygone.spend(stranger, now, Duration::from_millis(200));
            }
        }
        bygone.has_time_for(asker(ranges, 0), now)
    }

    #[test]
    fn strangers_in_a_few_ranges_leave_time_for_a_client() {
        assert!([1, 4, 16].into_iter().all(is_time_left_by));
    }

    #[test]
    #[should_panic(expected = "they took it all")]
    fn strangers_in_a_hundred_ranges_leave_time_for_a_client() {
        assert!(is_time_left_by(100), "they took it all");
    }

    #[test]
    fn a_stranger_who_reads_no_replies_leaves_room_for_a_client() {
        let (mut bygone, snapshot) = (Bygone::default(), || vec![0; ROOM_BYTES / 40]);
        let unread =
            Vec::from_iter((0..50).filter_map(|it| bygone.count(asker(0, it), snapshot())));
        assert!(bygone.count(asker(1, 0), snapshot()).is_some());
        drop(unread);
        assert!(bygone.count(asker(0, 0), snapshot()).is_some());
    }

    #[test]
    fn a_body_has_its_room_for_as_long_as_any_of_it_is_being_sent() {
        let mut bygone = Bygone::default();
        let body = bygone.count(Asker::default(), vec![0; ROOM_BYTES]).unwrap();
        let (being_sent, target) = (body.slice(..1), Period(1));
        let form = Form::Snapshot;
        (bygone.built).insert(Item { target, form }, Finished::new(target, body));
        assert_eq!(bygone.count(Asker::default(), vec![0]), None);
        drop(being_sent);
        assert!(
            bygone
                .count(Asker::default(), vec![0; ROOM_BYTES])
                .is_some()
        );
    }
}
