//! The latest outcome of each question to a key at an address.

use std::{
    collections::HashMap,
    hash::{BuildHasher, RandomState},
    net::SocketAddr,
    sync::{Mutex, MutexGuard},
    time::Duration,
};

use lanternway_format::PublicKey;
use tokio::time::Instant;

use super::Question;

pub type Asked = (PublicKey, SocketAddr, Question);

/// Each question is kept as a hash, which is a ninth of its size. The hash has a secret key, so
/// nobody can choose a question that shares another's finding.
#[derive(Default)]
pub struct Findings {
    hasher: RandomState,
    latest: Mutex<HashMap<u64, Finding>>,
}

#[derive(Clone, Copy)]
struct Finding {
    answered: bool,
    at: Instant,
}

impl Finding {
    fn is_fresh(&self, now: Instant, sweep: Duration) -> bool {
        now - self.at <= sweep * 5 / 2
    }
}

impl Findings {
    pub fn record(&self, asked: Asked, answered: bool) {
        let (key, at) = (self.hasher.hash_one(asked), Instant::now());
        self.lock().insert(key, Finding { answered, at });
    }

    /// Whether the key answered, and how long ago.
    pub fn latest(&self, asked: Asked) -> Option<(bool, Duration)> {
        let finding = *self.lock().get(&self.hasher.hash_one(asked))?;
        Some((finding.answered, finding.at.elapsed()))
    }

    /// The outcome of each of these questions, where there is one of the last two and a half sweeps.
    pub fn fresh(
        &self,
        sweep: Duration,
        questions: impl Iterator<Item = Option<Asked>>,
    ) -> Vec<Option<bool>> {
        // With the hashing done first, the lookups' waits for memory overlap.
        let keys = Vec::from_iter(questions.map(|asked| Some(self.hasher.hash_one(asked?))));
        let (latest, now) = (self.lock(), Instant::now());
        let outcome = |key: Option<u64>| {
            let finding = latest.get(&key?).filter(|it| it.is_fresh(now, sweep))?;
            Some(finding.answered)
        };
        keys.into_iter().map(outcome).collect()
    }

    pub fn forget_old(&self, sweep: Duration) {
        let now = Instant::now();
        self.lock()
            .retain(|_, finding| finding.is_fresh(now, sweep));
    }

    fn lock(&self) -> MutexGuard<'_, HashMap<u64, Finding>> {
        self.latest.lock().expect("no holder panics")
    }
}
