//! The questions that a shard's light clients share, so that the generator isn't the bottleneck.
//!
//! Each real client has a core of its own, and here thousands share one. So the same ask of the same
//! server is sealed only once. A server takes that from another address for a new question, and
//! makes the whole key agreement again. The time that a real client would have taken over its own
//! half is added to the light client's wait.
//!
//! From the same port a server takes it for a repeat, and may send its last reply again. A client that is called asks
//! on the port of a denial, so it takes its questions for each server from several sets in turn.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use lanternway_format::PublicKey;
use lanternway_net::seal::{Agreement, Ask, Question, Repeats, SealError, SealingKey};
use rustix::time::{ClockId, clock_gettime};

/// How many agreements are timed.
const SAMPLES: u32 = 32;
/// A client may have polled a server again, in vain, since the denial on whose port it is called.
const SETS: usize = 4;

pub(crate) struct Questions {
    sets: [Arc<Repeats>; SETS],
    /// The processor time of one agreement in the real client.
    pub work: Duration,
}

/// One light client's use of them.
pub(crate) struct Turns {
    sets: [Arc<Repeats>; SETS],
    /// How many it has asked of each server.
    asked: Mutex<HashMap<PublicKey, u32>>,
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
            sets: Default::default(),
            work: (processor_time() - began) / SAMPLES,
        }
    }

    pub fn turns(&self) -> Turns {
        Turns {
            sets: self.sets.clone(),
            asked: Mutex::default(),
        }
    }
}

impl Turns {
    pub fn agree(&self, server: &PublicKey) -> Result<Agreement, SealError> {
        let mut asked = self.asked();
        let count = asked.entry(*server).or_default();
        let set = self.sets[*count as usize % SETS].clone();
        *count += 1;
        set.dangerously_agree(*server)
    }

    pub fn count(&self) -> u32 {
        self.asked().values().sum()
    }

    fn asked(&self) -> MutexGuard<'_, HashMap<PublicKey, u32>> {
        self.asked.lock().expect("no holder panics")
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
    use crate::path::Path;

    fn ask(path: &Path, key: &SealingKey, held: u64) -> Vec<u8> {
        let question = path.agree(&key.public()).unwrap().seal(&Ask::update(held));
        assert_eq!(key.open(question.bytes()).unwrap().ask.held, held);
        question.bytes().to_vec()
    }

    #[test]
    fn only_the_same_ask_of_the_same_server_is_repeated_and_each_counts_against_its_client() {
        let (keys, questions) = ([(); 2].map(|()| SealingKey::generate()), Questions::new());
        let [one, other] = [0, 1].map(|it| Medium::Direct.client(it).light(questions.turns()));
        assert_eq!(ask(&one, &keys[0], 7), ask(&other, &keys[0], 7));
        assert_ne!(ask(&one, &keys[0], 8), ask(&other, &keys[0], 7));
        assert_ne!(ask(&one, &keys[0], 7), ask(&one, &keys[1], 7));
        assert_eq!(one.agreements_skipped(), 4);
    }

    #[test]
    fn a_clients_next_question_to_a_server_is_another_whomever_it_asks_between() {
        let keys = [(); 2].map(|()| SealingKey::generate());
        let path = Medium::Direct.client(0).light(Questions::new().turns());
        for between in 0..2 * SETS {
            let denied = ask(&path, &keys[0], 7);
            (0..between).for_each(|_| drop(ask(&path, &keys[1], 7)));
            assert_ne!(ask(&path, &keys[0], 7), denied);
        }
    }
}
