//! Probes the relays that ask to be listed.

use std::{
    collections::HashMap,
    hash::Hash,
    sync::{Arc, Mutex},
};

use lanternway_protocol::{MAX_PROBES_OF_AN_ORIGIN, Timing};
use tokio::{sync::Semaphore, time::timeout};

use super::{Outcome, Prober, Question, Target, is_true};

/// Keeps origins apart, so that one that names silent addresses holds up only its own uploads.
pub struct Newcomers<Origin> {
    prober: Arc<Prober>,
    shares: Mutex<HashMap<Origin, Arc<Semaphore>>>,
}

impl<Origin: Eq + Hash> Newcomers<Origin> {
    /// With no probe under way.
    pub fn new(prober: Arc<Prober>) -> Arc<Self> {
        let shares = Mutex::default();
        Arc::new(Self { prober, shares })
    }

    /// Whether a relay that asks to be listed answers. The protocol bounds how many wait here.
    pub async fn admit(&self, origin: Origin, target: Target) -> bool {
        let fresh = || Arc::new(Semaphore::new(MAX_PROBES_OF_AN_ORIGIN));
        let share = self
            .shares
            .lock()
            .expect("no holder panics")
            .entry(origin)
            .or_insert_with(fresh)
            .clone();
        let queued = async {
            let _open = share.acquire().await;
            self.prober.probe(target, target.address).await
        };
        let outcome = timeout(Timing::new(self.prober.network.schedule()).probe, queued).await;
        let asked = (target.identity, target.address, Question::First);
        match outcome {
            Ok(Outcome::Answered(answer)) if is_true(&answer) => {
                self.prober.findings.record(asked, true)
            }
            Ok(Outcome::Disowned(key)) => self.prober.findings.record_disowning(asked, key),
            _ => return false,
        }
        true
    }
}
