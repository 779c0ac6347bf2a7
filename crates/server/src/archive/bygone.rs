//! Updates to lists that are out of use, for clients that began them in an earlier period.
//!
//! There are far too many to build ahead, and a stranger can ask for any. So they are built on request, within a share
//! of the processor and of the memory. Past either, a client gets the update to the list in use, and begins again.

use std::sync::Arc;

use lanternway_format::{Form as Asked, Period};
use tokio::time::Instant;

use super::{Archive, Asker, Finished, Form, Item, bygone_bodies::Reuse, shared::Shared};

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

    pub(super) async fn bygone(
        &self,
        item: Item,
        reuse: Reuse,
        asker: Asker,
    ) -> Option<Arc<Finished>> {
        let turn = {
            let bygone = &self.shared.index().bygone;
            if let Some(finished) = bygone.known(item, reuse) {
                return Some(finished);
            }
            bygone.turn.clone()
        };
        let turn = turn.acquire_owned().await.ok()?;
        if !(self.shared.index().bygone).has_time_for(asker, Instant::now()) {
            return None;
        }
        // The job is charged even if the asker has hung up.
        self.work(move |archive| {
            let (_turn, began) = (turn, Instant::now());
            let finished = archive.shared.build_bygone(item, reuse, asker);
            (archive.shared.index().bygone).spend(asker, began, began.elapsed());
            finished
        })
        .await
    }
}

impl Shared {
    pub(super) fn build_bygone(
        self: &Arc<Self>,
        item: Item,
        reuse: Reuse,
        asker: Asker,
    ) -> Option<Arc<Finished>> {
        if let Some(finished) = self.index().bygone.known(item, reuse) {
            return Some(finished);
        }
        let fresh = match item.form {
            Form::Steps(base, asked) => self.build_steps(base, item.target, asked, |last| {
                self.build_bygone(last, reuse, asker)
            })?,
            form => {
                let target = self.old_target(item.target)?;
                let asked = match form {
                    Form::MapSnapshot | Form::MapDeltaFrom(_) if !target.proves_keys() => {
                        return None;
                    }
                    Form::MapSnapshot | Form::MapDeltaFrom(_) => Asked::Map,
                    _ => Asked::List,
                };
                let base = match form.clients_base() {
                    Some(base) => Some(self.read_lean(base)?),
                    None => None,
                };
                let base = base.as_ref().map(|(body, digest)| (&**body, *digest));
                let bytes = target.delta_from(base, asked)?;
                let bytes = self.index().bygone.count(asker, bytes)?;
                Finished::update(item.target, bytes, base.map(|it| it.1))
            }
        };
        let built = &mut self.index().bygone.built;
        Some(built.entry(item).or_insert(fresh).clone())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use lanternway_format::testing::{TestNetwork, entry};
    use lanternway_net::Clock;

    use super::*;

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
        let bygone = || archive.shared.index();
        for item in [snapshot, delta, delta] {
            assert!(archive.finished(item).await.is_some());
            assert!(!std::mem::take(&mut bygone().bygone.spent).is_empty());
        }
        (bygone().bygone).spend(Asker::default(), Instant::now(), hour);
        assert!(archive.finished(delta).await.is_none());
        assert!(archive.finished(snapshot).await.is_some());
    }
}
