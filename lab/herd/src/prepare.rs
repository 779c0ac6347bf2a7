//! Key agreements made before the wave, so that the generator isn't the bottleneck.
//!
//! Each real client has a core of its own, and here thousands share one. Every question still has
//! an agreement of its own, which the cache must match. The time that a real client would have
//! taken over it is added to the wait of the light client that uses it.

use std::sync::Arc;
use std::time::Duration;

use lanternway_format::{Period, PublicKey};
use lanternway_net::seal::{Agreement, Ask, Question, SealingKey};
use rustix::time::{ClockId, clock_gettime};
use tokio::time::Instant;

use crate::Setup;
use crate::library::Library;
use crate::path::Agreements;
use crate::visit::{FirstChoice, Visit};

/// If time allows, this many later questions are prepared for each client, to any cache. A client
/// that finds no agreement left makes its own.
const LATER_QUESTIONS: usize = 6;
/// Preparing stops this long before the first client, so as not to take its core.
const MARGIN: Duration = Duration::from_millis(300);
const LOWEST_PRIORITY: i32 = 19;
/// How many agreements are timed.
const SAMPLES: u32 = 32;

pub(crate) struct Prepared {
    pub agreements: Arc<Agreements>,
    /// The processor time of one agreement in the real client.
    pub work: Duration,
}

impl Prepared {
    pub fn new() -> Self {
        let (key, began) = (SealingKey::generate().public(), processor_time());
        for _ in 0..SAMPLES {
            // This always takes the client's small libraries, and not the servers' faster ones.
            let question = Question::with_ephemeral_secret(&key, &Ask::update(0), rand::random());
            std::hint::black_box(question.is_ok());
        }
        Self {
            agreements: Arc::default(),
            work: (processor_time() - began) / SAMPLES,
        }
    }

    /// The keys that the clients of `period` are expected to seal to: each one's first guard's, and
    /// then all in turn.
    pub fn needs(
        setup: &Setup,
        library: &Library,
        period: Period,
        visits: &[Visit],
    ) -> Vec<PublicKey> {
        let held = library.at_or_before(period.previous());
        let key = |cache| held.as_ref()?.keys.get(cache).copied();
        let first = visits.iter().filter_map(|visit| match visit.first_choice {
            FirstChoice::Cache(index) => key(&setup.caches[index]),
            FirstChoice::Authority => None,
        });
        let all: Vec<_> = setup.caches.iter().filter_map(key).collect();
        let later = all.into_iter().cycle().take(visits.len() * LATER_QUESTIONS);
        first.chain(later).collect()
    }

    /// Makes one for each key, until the wave `starts`. Give it a thread of its own: it lowers that
    /// thread's priority, so that caches on the same machine get ready first.
    pub fn make(&self, needs: &[PublicKey], starts: Instant) {
        let _at_worst_unchanged = rustix::process::nice(LOWEST_PRIORITY);
        for key in needs
            .iter()
            .take_while(|_| Instant::now() + MARGIN < starts)
        {
            let made = Agreement::new(key);
            let mut agreements = self.agreements.lock().expect("no holder panics");
            agreements.entry(*key).or_default().extend(made);
        }
    }
}

/// The processor time that this thread has used.
pub(crate) fn processor_time() -> Duration {
    (clock_gettime(ClockId::ThreadCPUTime).try_into()).expect("it is never negative")
}

#[cfg(test)]
mod tests {
    use lanternway_net::Transport as _;

    use super::*;
    use crate::Medium;

    #[test]
    fn each_prepared_agreement_is_used_once_and_counted_against_its_client() {
        let (prepared, key) = (Prepared::new(), SealingKey::generate());
        prepared.make(
            &[key.public(); 2],
            Instant::now() + Duration::from_secs(3600),
        );
        let path = Medium::Direct.client(0).with_prepared(prepared.agreements);
        let ask = |_| {
            *path
                .agree(&key.public())
                .unwrap()
                .seal(&Ask::update(7))
                .bytes()
        };
        let questions: std::collections::HashSet<_> = (0..3).map(ask).collect();
        assert!(
            questions
                .iter()
                .all(|question| key.open(question).unwrap().ask.held == 7)
        );
        assert_eq!((questions.len(), path.agreements_taken()), (3, 2));
        assert!(prepared.work > Duration::ZERO);
    }
}
