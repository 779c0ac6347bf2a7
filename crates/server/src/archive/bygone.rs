//! Updates to lists that are out of use, for clients that began them in an earlier period.
//!
//! There are far too many to build ahead, and a stranger can ask for any. So they are built on request, within a share
//! of the processor and of the memory. Past either, a client gets the update to the list in use, and begins again.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lanternway_format::{Form as Asked, Period};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use super::{Archive, Finished, Form, Item};

/// What these bodies may take, for as long as anyone is being sent them. It is 40 snapshots of 50,000 relays.
const ROOM_BYTES: usize = 128 << 20;
/// Building may take one part in so many of the time.
const TIME_SHARE: u32 = 4;
/// It may use the share of this much time at once, which at 50,000 relays is enough for about five clients.
const TIME_AHEAD: Duration = Duration::from_secs(16);

/// The bodies that have been built, and what is left for more.
pub(super) struct Bygone {
    pub built: HashMap<Item, Arc<Finished>>,
    /// A permit for each free byte.
    room: Arc<Semaphore>,
    /// One build waits for the archive's thread at a time, so that a new document is never behind more.
    turn: Arc<Semaphore>,
    /// The share of time is used up until then.
    spent_until: Option<Instant>,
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

impl Archive {
    /// Whether it builds updates to this list, though a later one is in use. Only a cache does.
    pub(crate) fn serves_bygone(&self, target: Period) -> bool {
        let index = self.shared.index();
        index.has_long_history && index.base(target).is_some() && target >= index.week_start()
    }

    /// What a client that holds `held` is sent to reach `target`, which is held.
    pub(crate) fn update_to(&self, target: Period, held: Period, asked: Asked) -> Item {
        let form = (self.shared.index().base(held)).map_or(Form::Snapshot, Form::DeltaFrom);
        self.in_form(Item { target, form }, asked)
    }

    /// Whether this is a client's update to such a list. The few snapshots that are still usable are no part of the share.
    pub(super) fn is_bygone(&self, item: Item) -> bool {
        let (schedule, now) = (self.schedule(), self.now());
        let is_such = match item.form.is_snapshot() {
            true => now > schedule.usable_until(item.target),
            false => item.form.clients_base().is_some(),
        };
        is_such && Some(item.target) < self.in_use(schedule.period_at(now))
    }

    pub(super) async fn bygone(&self, item: Item, reuse: Reuse) -> Option<Arc<Finished>> {
        let turn = {
            let bygone = &self.shared.index().bygone;
            if let Some(finished) = bygone.known(item, reuse) {
                return Some(finished);
            }
            bygone.turn.clone()
        };
        let turn = turn.acquire_owned().await.ok()?;
        let spent_until = self.shared.index().bygone.spent_until;
        if spent_until > Some(Instant::now() + TIME_AHEAD) {
            return None;
        }
        // The job is charged even if the asker has hung up.
        self.work(move |archive| {
            let (_turn, began) = (turn, Instant::now());
            let finished = archive.shared.build_bygone(item, reuse);
            let spent_until = &mut archive.shared.index().bygone.spent_until;
            *spent_until =
                Some(spent_until.unwrap_or(began).max(began) + began.elapsed() * TIME_SHARE);
            finished
        })
        .await
    }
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
    use lanternway_format::testing::{TestNetwork, entry};
    use lanternway_net::Clock;

    use super::*;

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

    #[tokio::test]
    async fn each_question_for_a_delta_is_charged_a_build_and_none_is_made_past_the_share() {
        let hour = Duration::from_secs(3600);
        let test = TestNetwork::new(Clock::system().now() - hour * 9, hour);
        let folder = tempfile::tempdir().unwrap();
        let archive = Archive::open(folder.path(), &test.network, Clock::system()).unwrap();
        for period in [1, 2, 10] {
            let list = test.sign(test.body(Period(period), None, vec![entry(0)]));
            archive.insert(list).unwrap();
        }
        let [delta, snapshot] = [Form::DeltaFrom(Period(1)), Form::Snapshot].map(|form| Item {
            target: Period(2),
            form,
        });
        let spend_until =
            |time| std::mem::replace(&mut archive.shared.index().bygone.spent_until, time);
        for item in [snapshot, delta, delta] {
            assert!(archive.finished(item).await.is_some());
            assert!(spend_until(None).is_some());
        }
        spend_until(Some(Instant::now() + hour));
        assert!(archive.finished(delta).await.is_none());
        assert!(archive.finished(snapshot).await.is_some());
    }
}
