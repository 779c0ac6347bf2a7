//! Which body answers a question.

use std::ops::RangeInclusive;

use lanternway_format::Period;
use lanternway_net::seal::{Ask, MAX_DIRECT_LAG};

use super::Downloads;
use crate::archive::Item;

/// The bodies that `ask` is after, the best first. One to its goal may not get built, and then the usual one will do.
pub(in crate::server) fn items(downloads: &Downloads, ask: &Ask) -> Vec<Item> {
    let (archive, Some(usual)) = (&downloads.archive, usual(downloads, ask)) else {
        return Vec::new();
    };
    let is_served = |goal: &Period| {
        archive.serves_bygone(*goal) || ask.held == 0 && downloads.other_snapshot(*goal).is_some()
    };
    let goal = ask
        .goal_before(usual.target.0)
        .map(Period)
        .filter(is_served);
    let to_goal = goal.and_then(|goal| {
        for_bucket(downloads, ask, |held| {
            Some(archive.update_to(goal, held, ask.form))
        })
    });
    to_goal.into_iter().chain([usual]).collect()
}

/// The body for one who has no goal, if there is one.
pub(in crate::server) fn usual(downloads: &Downloads, ask: &Ask) -> Option<Item> {
    for_bucket(downloads, ask, |held| match ask.annex {
        0 => downloads.update(held, ask.form),
        target => downloads.archive.annex(Period(target), held),
    })
}

/// The path sees whether a body is a delta, and can replay the question until it no longer is. So all
/// in one bucket of lags get a delta, or none does.
fn for_bucket(
    downloads: &Downloads,
    ask: &Ask,
    body_for: impl Fn(Period) -> Option<Item>,
) -> Option<Item> {
    let (archive, held) = (&downloads.archive, Period(ask.held));
    let mut item = body_for(held)?;
    if ask.takes_steps && ask.annex == 0 && lag(ask) > MAX_DIRECT_LAG {
        item = archive.in_steps(item.target, held, ask.form);
    }
    if ask.held == 0 || archive.serves_all(item, bucket(ask)) {
        return Some(item);
    }
    // The next document is sent only as a delta, and only to a client that has the one in use.
    (body_for(Period(0)).filter(|whole| whole.target == item.target)).or(Some(item))
}

/// The periods that the client may hold. The bucket in which single deltas end is divided there,
/// or nobody in it would get a delta.
fn bucket(ask: &Ask) -> RangeInclusive<Period> {
    let (first, last) = ask.bases().into_inner();
    let oldest = ask
        .held
        .saturating_add(lag(ask))
        .saturating_sub(MAX_DIRECT_LAG);
    match ask.held < oldest {
        true => Period(first)..=Period(last.min(oldest - 1)),
        false => Period(first.max(oldest))..=Period(last),
    }
}

fn lag(ask: &Ask) -> u64 {
    ask.extent.as_ref().map_or(0, |extent| extent.lag.into())
}
