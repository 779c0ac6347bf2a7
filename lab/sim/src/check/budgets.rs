//! What a crowd in one /24 costs clients, in the codec's own bytes, and how long it waits.

use lanternway_format::{Body, Period, UnverifiedDocument};

use crate::{
    Counter, Counts,
    facts::Facts,
    relays::is_in_crowd,
    verdict::{Verdict, ensure},
};

/// What a /24 may add to any delta, and to deltas on average.
const MOST_BYTES: u64 = 4000;
const MEAN_BYTES: u64 = 2000;

/// An honest operator's relays are listed within this many periods.
const PERIODS_TO_WAIT: u64 = 24;

/// Takes a new document. `added` is what the crowd has added to the deltas before it.
pub(super) fn are_kept(
    facts: &Facts,
    (parent, body): (&Body, &Body),
    added: &mut u64,
    counts: &mut Counts,
) -> Verdict {
    let period = body.period;
    let Some(crowd) = facts.plan.crowd.filter(|crowd| crowd.from <= period) else {
        return Ok(());
    };
    let without_crowd = |body: &Body| {
        let mut body = body.clone();
        body.entries.retain(|entry| !is_in_crowd(&entry.profile));
        body
    };
    let delta = |parent: Body, body: Body| {
        let [base, target] = [parent, body].map(|body| UnverifiedDocument::new(body, Vec::new()));
        lanternway_codec::encode_lean(Some(&base), &target).len() as u64
    };
    let bytes = delta(parent.clone(), body.clone())
        .saturating_sub(delta(without_crowd(parent), without_crowd(body)));
    *added += bytes;
    let periods = period.0 - crowd.from.0 + 1;
    let listed = body.entries.len() - without_crowd(body).entries.len();
    counts.raise(Counter::MostCrowdBytes, bytes);
    counts.raise(Counter::MostCrowdListed, listed as u64);
    ensure!(
        bytes <= MOST_BYTES && *added <= MOST_BYTES + (periods - 1) * MEAN_BYTES,
        Budgets,
        "a /24 adds {bytes} bytes to the delta of period {period}, and {added} to the last {periods}"
    );
    ensure!(
        period < Period(crowd.from.0 + PERIODS_TO_WAIT - 1)
            || listed >= crowd.honest_relays as usize,
        Budgets,
        "after {periods} periods, {listed} of an operator's {} relays are listed",
        crowd.honest_relays
    );
    Ok(())
}
