//! The [updates to lists that are out of use](super::bygone) which have been built, and the room for more.

use std::{collections::HashMap, sync::Arc};

use bytes::Bytes;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::Instant,
};

use super::{Finished, Item};

/// What these bodies may take, for as long as anyone is being sent them. It is 40 snapshots of 50,000 relays.
const ROOM_BYTES: usize = 128 << 20;

/// The bodies that have been built, and what is left for more.
pub(super) struct Bygone {
    pub built: HashMap<Item, Arc<Finished>>,
    /// A permit for each free byte.
    room: Arc<Semaphore>,
    /// One build waits for the archive's thread at a time, so that a new document is never behind more.
    pub turn: Arc<Semaphore>,
    /// The share of time is used up until then.
    pub spent_until: Option<Instant>,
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
    _room: OwnedSemaphorePermit,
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

    /// Makes room if it must. `None` if replies that are under way have it all.
    pub(super) fn count(&mut self, mut bytes: Vec<u8>) -> Option<Bytes> {
        if self.room.available_permits() < bytes.len() {
            self.clear();
        }
        let length = bytes.len().try_into().ok()?;
        let _room = self.room.clone().try_acquire_many_owned(length).ok()?;
        bytes.shrink_to_fit();
        Some(Bytes::from_owner(Counted { bytes, _room }))
    }
}

impl Default for Bygone {
    fn default() -> Self {
        Self {
            built: HashMap::new(),
            room: Semaphore::new(ROOM_BYTES).into(),
            turn: Semaphore::new(1).into(),
            spent_until: None,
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

    #[test]
    fn a_body_has_its_room_for_as_long_as_any_of_it_is_being_sent() {
        let mut bygone = Bygone::default();
        let body = bygone.count(vec![0; ROOM_BYTES]).unwrap();
        let (being_sent, target) = (body.slice(..1), Period(1));
        let form = Form::Snapshot;
        (bygone.built).insert(Item { target, form }, Finished::new(target, body));
        assert_eq!(bygone.count(vec![0]), None);
        drop(being_sent);
        assert!(bygone.count(vec![0; ROOM_BYTES]).is_some());
    }
}
