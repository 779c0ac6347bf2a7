//! A second try at guards that failed without a word of their own.
//!
//! Silence, a reset and a portal's page may all come from the client's own link, and **nobody is blamed while the link
//! isn't known to work**. That a witness has delivered shows only that it worked at that moment. So the guards are asked
//! again while that witness is, and another is drawn only if it keeps answering and they don't.

use lanternway_download::{self as download, Caches, Guards, Job, Offence, Report};
use lanternway_net::Endpoint;
use lanternway_net::time::{Instant, sleep};

use crate::annex::next_to_end;
use crate::{
    Client,
    doubts::{LAST_PERIOD, Nothing},
};

/// The witness must answer this often, a patience apart. That gives the guards five of its round trips, and time to
/// repeat a lost handshake.
const PROOFS_OF_THE_LINK: usize = 5;

impl Client {
    /// Draws one more guard if those that the download didn't hear are out of reach. The next save stores it.
    pub(crate) async fn retry_unheard_guards(&self, report: &Report) {
        let guards = &report.unheard_guards;
        let Some(witness) = report.source.as_ref().filter(|_| !guards.is_empty()) else {
            return;
        };
        // The list mustn't wait for this. The next save reports any failure.
        let _ = self.save().await;
        let Some(newest) = self.held().lists.newest().cloned() else {
            return;
        };
        let caches = self.caches(Some(&newest));
        let mut tries = Vec::from_iter(guards.iter().map(|it| Box::pin(self.reach(&caches, it))));
        let are_out_of_reach = tokio::select! {
            biased;
            _ = next_to_end(&mut tries) => false,
            works = Box::pin(self.link_keeps_working(&caches, witness)) => works,
        };
        drop(tries);
        if are_out_of_reach {
            self.held().saves.draws.push(Box::new(move |guards| {
                guards.handle_betrayal(&caches, newest.period(), &mut crate::random::rng());
            }));
        }
    }

    /// Ends when `guard` answers, if only that it is busy.
    async fn reach(&self, caches: &Caches, guard: &Endpoint) {
        loop {
            let report = self.greet(caches, guard).await;
            let is_busy = (report.faults.iter()).any(|it| matches!(it.offence, Offence::Busy));
            if report.way.is_some() || is_busy {
                return;
            }
            sleep(self.0.settings.policy.patience).await;
        }
    }

    /// An answer that took much longer than the others may have waited out an outage.
    async fn link_keeps_working(&self, caches: &Caches, witness: &Endpoint) -> bool {
        let (patience, mut times) = (self.0.settings.policy.patience, Vec::new());
        loop {
            let asked = Instant::now();
            let is_answered = self.greet(caches, witness).await.way.is_some();
            let took = asked.elapsed();
            if !is_answered || times.iter().any(|it| took.abs_diff(*it) > patience) {
                return false;
            }
            times.push(took);
            if times.len() == PROOFS_OF_THE_LINK {
                return true;
            }
            sleep(patience).await;
        }
    }

    /// The report has a `way` if the server has answered.
    async fn greet(&self, caches: &Caches, server: &Endpoint) -> Report {
        let (settings, only) = (&self.0.settings, caches.only(server));
        let job = Job {
            policy: &settings.policy,
            ..Job::new(&only, Some(LAST_PERIOD), LAST_PERIOD)
        };
        let guards = &mut Guards::default();
        download::run(job, guards, &*settings.transport, &mut Nothing).await
    }
}
