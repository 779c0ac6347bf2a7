//! Says in the log when a period misses its deadline, and who had not been heard from.

use std::{sync::Arc, time::Duration};

use tracing::warn;

use crate::{Observed, rounds};

/// Runs until it is dropped.
pub async fn watch(state: Arc<Observed>) {
    let schedule = *state.network.schedule();
    loop {
        let period = schedule.round_at(state.clock.now()).next();
        // Bounded, because the clock may step.
        let wait = schedule.deadline(period).since(state.clock.now());
        tokio::time::sleep(wait.min(schedule.length * 2) + Duration::from_millis(1)).await;
        let served = state.newest_period();
        if served < period
            && !state.network.is_void(period)
            && state.clock.now() >= schedule.deadline(period)
        {
            let round = rounds::round(&state.record(), period, state.clock.now());
            warn!(%period, "no document by the deadline{}", round.hindrance());
        }
    }
}
