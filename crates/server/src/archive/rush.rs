//! The seconds after a late list has come, in which all its clients ask at once.
//!
//! Nearly all of them want the one delta from the list before. Building the others ahead takes seconds of a core, which
//! a cache on one core would take from its answers. So until the rush ends, only what is asked for is built.

use std::time::Duration;

use lanternway_format::Period;
use tokio::time::Instant;

/// Those who wait for a late list have it within three seconds.
pub(super) const RUSH: Duration = Duration::from_secs(4);

pub(super) struct Rush {
    period: Period,
    ends: Instant,
    /// How many requests have waited for a build.
    waits: usize,
    longest_wait: Duration,
}

impl Rush {
    pub(super) fn begin(period: Period) -> Self {
        Self {
            period,
            ends: Instant::now() + RUSH,
            waits: 0,
            longest_wait: Duration::ZERO,
        }
    }

    pub(super) fn left(&self) -> Duration {
        self.ends.saturating_duration_since(Instant::now())
    }

    pub(super) fn note_wait(&mut self, wait: Duration) {
        self.waits += 1;
        self.longest_wait = self.longest_wait.max(wait);
    }

    pub(super) fn log_ready(&self) {
        let (period, took_ms) = (self.period.0, (RUSH - self.left()).as_millis());
        tracing::info!(period, took_ms, "the late list's first deltas are ready");
    }

    pub(super) fn log_end(&self) {
        let (period, waits) = (self.period.0, self.waits);
        let longest_wait_ms = self.longest_wait.as_millis();
        tracing::info!(
            period,
            waits,
            longest_wait_ms,
            "the late list's other deltas are now built ahead"
        );
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures_util::FutureExt as _;
    use lanternway_format::testing::{TestNetwork, entry, prove_keys};
    use lanternway_format::{Document, work::Work};
    use lanternway_net::Clock;
    use tempfile::TempDir;

    use super::super::{Archive, Form, Item, Worker, waiter::Waiter};
    use super::*;

    const NEW: Period = Period(9);

    /// A cache that has just been given [`NEW`], and whose disk hangs.
    struct Cache {
        archive: Archive,
        worker: Worker,
        new: Document,
        release: Option<mpsc::Sender<()>>,
        _folder: TempDir,
    }

    impl Cache {
        fn during(current: u32) -> Self {
            let (hour, folder) = (Duration::from_secs(3600), TempDir::new().unwrap());
            let test = TestNetwork::new(Clock::system().now() - hour * current + hour / 2, hour);
            let [reader, of_texts] = Default::default();
            let waiters = [reader, Waiter::spawn("hung").unwrap(), of_texts];
            let (archive, worker) =
                Archive::open_with(folder.path(), &test.network, Clock::system(), waiters).unwrap();
            archive.build_ahead();
            let list = |period: u64| {
                let entries = (0..period as u32).map(entry).collect();
                let mut body = test.body(Period(period), archive.newest().as_ref(), entries);
                prove_keys(&mut body);
                test.sign(body)
            };
            (1..NEW.0).for_each(|period| _ = archive.insert(list(period)).unwrap());
            worker.catch_up();

            let (new, (release, stall)) = (list(NEW.0), mpsc::channel());
            archive.shared.writer.begin(move || stall.recv());
            let mut insert = Box::pin(archive.insert_copy(new.clone()));
            assert_eq!((&mut insert).now_or_never(), None);
            worker.catch_up_while(|| false);
            drop(insert);
            Self {
                archive,
                worker,
                new,
                release: Some(release),
                _folder: folder,
            }
        }

        fn has(&self, form: Form) -> bool {
            (self.archive.shared.index().replies).is_built(Item { target: NEW, form })
        }

        fn count_builds(&self) -> usize {
            let mut count = 0;
            self.worker.catch_up_while(|| {
                count += 1;
                true
            });
            count
        }
    }

    impl Drop for Cache {
        fn drop(&mut self) {
            self.release = None;
            self.archive.shared.writer.run(Duration::MAX, || ());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_deltas_of_running_clients_come_before_any_snapshot_and_the_disk() {
        let cache = Cache::during(9);
        let base = NEW.previous();
        assert!(cache.has(Form::WholeFrom(Some(base))));
        assert!(cache.has(Form::DeltaFrom(base)) && cache.has(Form::MapDeltaFrom(base)));
        assert!(!cache.has(Form::Snapshot) && !cache.has(Form::MapSnapshot));
    }

    #[tokio::test(start_paused = true)]
    async fn in_a_rush_only_what_is_asked_for_is_built_and_afterwards_all() {
        let cache = Cache::during(9);
        assert_eq!(cache.count_builds(), 0);
        let (target, form) = (NEW, Form::MapDeltaFrom(Period(2)));
        let mut asked = Box::pin(cache.archive.finished(Item { target, form }));
        assert!((&mut asked).now_or_never().is_none());
        assert_eq!(cache.count_builds(), 1);
        assert!(asked.await.is_some());

        tokio::time::advance(RUSH - Duration::from_millis(1)).await;
        assert_eq!(cache.count_builds(), 0);
        tokio::time::advance(Duration::from_millis(1)).await;
        assert_eq!(cache.count_builds(), 15);
        assert_eq!(cache.archive.unbuilt_replies(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_list_that_is_on_time_has_no_rush() {
        let cache = Cache::during(8);
        assert_eq!(cache.count_builds(), 16);
    }

    #[tokio::test(start_paused = true)]
    async fn a_parts_line_that_a_map_has_shown_to_be_true_is_not_hashed_again() {
        let (cache, hashed) = (Cache::during(9), Work::HashedByte.done());
        assert_eq!(cache.archive.check_parts(&cache.new), Ok(()));
        assert_eq!(Work::HashedByte.done(), hashed);
    }
}
