//! Key agreements made before the wave, so that the generator isn't the bottleneck.
//!
//! Each real client has a core of its own, and here thousands share one. Every question still has
//! an agreement of its own, which the cache must match. The time that a real client would have
//! taken over it is added to the wait of the light client that uses it.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use lanternway_format::{Period, PublicKey};
use lanternway_net::seal::{Agreement, Ask, Question, SealingKey};
use rustix::time::{ClockId, clock_gettime};

use crate::Setup;
use crate::library::Library;
use crate::path::Agreements;
use crate::visit::{FirstChoice, Visit};

/// Besides the first, each client is expected to ask this many questions, of any cache. A client
/// that finds none left makes its own.
const LATER_QUESTIONS: usize = 1;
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

    /// How many agreements with each key the clients of `period` are expected to use.
    pub fn needs(
        setup: &Setup,
        library: &Library,
        period: Period,
        visits: &[Visit],
    ) -> HashMap<PublicKey, usize> {
        let Some(held) = library.at_or_before(period.previous()) else {
            return HashMap::new();
        };
        let spread = (visits.len() * LATER_QUESTIONS).div_ceil(setup.caches.len());
        let mut needs: HashMap<_, _> = held.keys.values().map(|key| (*key, spread)).collect();
        for visit in visits {
            if let FirstChoice::Cache(index) = visit.first_choice
                && let Some(key) = held.keys.get(&setup.caches[index])
            {
                *needs.entry(*key).or_default() += 1;
            }
        }
        needs
    }

    /// Makes them. It blocks for about a tenth of a millisecond each.
    pub fn make(&self, needs: &HashMap<PublicKey, usize>) {
        for (key, count) in needs {
            let made = (0..*count)
                .map_while(|_| Agreement::new(key).ok())
                .collect();
            (self.agreements.lock().expect("no holder panics")).insert(*key, made);
        }
    }
}

/// The processor time that this thread has used.
pub(crate) fn processor_time() -> Duration {
    (clock_gettime(ClockId::ThreadCPUTime).try_into()).expect("it is never negative")
}
