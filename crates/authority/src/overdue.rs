//! Says in the log when a period misses its deadline, and who had not been heard from.

use std::{sync::Arc, time::Duration};

use lanternway_format::{Period, Timestamp};
use lanternway_protocol::{Event, Step};
use tracing::warn;

use crate::{record::Record, state::State};

pub async fn watch(state: Arc<State>) {
    let schedule = *state.network.schedule();
    loop {
        let period = schedule.round_at(Timestamp::now()).next();
        // Bounded, because the clock may step.
        let wait = schedule.deadline(period).since(Timestamp::now());
        tokio::time::sleep(wait.min(schedule.length * 2) + Duration::from_millis(1)).await;
        let served = state
            .list
            .borrow()
            .as_ref()
            .map_or(Period(0), |body| body.period);
        if served < period && Timestamp::now() >= schedule.deadline(period) {
            let progress = progress(&state.record(), period);
            warn!(%period, "no document by the deadline, still trying: {progress}");
        }
    }
}

/// The first step that lacks a quorum, and who has not taken it.
fn progress(record: &Record, period: Period) -> String {
    let committee = record.trust.committee();
    let events = record
        .periods
        .get(&period)
        .map_or(&[][..], |round| &round.events);
    let steps = [
        (Step::Vote, "vote"),
        (Step::Prepare, "prepare"),
        (Step::Commit, "commit"),
        (Step::Sign, "signature"),
    ];
    for (wanted, noun) in steps {
        let took = |who| {
            events.iter().any(|(_, event)| matches!(event, Event::Step { seat, step, .. } if (*seat, *step) == (who, wanted)))
        };
        let missing = committee
            .seats()
            .zip(committee.members())
            .filter(|(seat, _)| !took(*seat));
        let names: Vec<_> = missing.map(|(_, member)| member.name.as_str()).collect();
        if committee.members().len() - names.len() < committee.quorum() {
            return format!("no {noun} from {}", names.join(", "));
        }
    }
    "a quorum has signed, and the document is not yet on this disk".into()
}

#[cfg(test)]
mod tests {
    use lanternway_format::{Seat, testing::TestNetwork};

    use super::*;

    #[test]
    fn the_first_step_without_a_quorum_is_named_with_who_is_missing() {
        let net = TestNetwork::new(Timestamp::from_secs(1_000_000), Duration::from_secs(60));
        let (mut record, period) = (Record::new(net.network, Default::default()), Period(7));
        for (step, seats) in [(Step::Vote, 0..6), (Step::Prepare, 1..6)] {
            for seat in seats.map(Seat) {
                record.add_event(Event::Step { period, seat, step }, Timestamp(0));
            }
        }
        assert_eq!(
            progress(&record, period),
            "no prepare from authority0, authority6, authority7, authority8"
        );
    }
}
