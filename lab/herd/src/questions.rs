//! The questions that a shard's light clients share, so that the generator isn't the bottleneck.
//!
//! Each real client has a core of its own, and here thousands share one. So the same ask of the same
//! server is sealed only once. A server takes that from another address for a new question, and
//! makes the whole key agreement again. The time that a real client would have taken over its own
//! half is added to the light client's wait.

use std::sync::Arc;
use std::time::Duration;

use lanternway_net::seal::{Ask, Question, Repeats, SealingKey};
use rustix::time::{ClockId, clock_gettime};

/// How many agreements are timed.
const SAMPLES: u32 = 32;

pub(crate) struct Questions {
    pub repeats: Arc<Repeats>,
    /// The processor time of one agreement in the real client.
    pub work: Duration,
}

impl Questions {
    pub fn new() -> Self {
        let (key, began) = (SealingKey::generate().public(), processor_time());
        for _ in 0..SAMPLES {
            // This always takes the client's small libraries, and not the servers' faster ones.
            let question = Question::with_ephemeral_secret(&key, &Ask::update(0), rand::random());
            std::hint::black_box(question.is_ok());
        }
        Self {
            repeats: Arc::default(),
            work: (processor_time() - began) / SAMPLES,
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
    fn only_the_same_ask_of_the_same_server_is_repeated_and_each_counts_against_its_client() {
        let keys = [(); 2].map(|()| SealingKey::generate());
        let path = Medium::Direct.client(0).light(Questions::new().repeats);
        let ask = |key: &SealingKey, held| {
            let question = path.agree(&key.public()).unwrap().seal(&Ask::update(held));
            assert_eq!(key.open(question.bytes()).unwrap().ask.held, held);
            *question.bytes()
        };
        assert_eq!(ask(&keys[0], 7), ask(&keys[0], 7));
        assert_ne!(ask(&keys[0], 8), ask(&keys[1], 7));
        assert_eq!(path.agreements_skipped(), 4);
    }
}
