//! The bodies that a wave's clients need, by how many periods they are behind.

use std::collections::{BTreeMap, BTreeSet};

use lanternway_format::{Period, UnverifiedLean};
use lanternway_net::seal::lags;

use crate::Via;
use crate::library::Library;

/// What brings one client up to date.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Body {
    pub bytes: u64,
    /// A delta is as long on the wire as the longest of its bucket.
    pub padded_bytes: u64,
    pub is_snapshot: bool,
}

impl Body {
    pub fn via(&self) -> Via {
        match self.is_snapshot {
            true => Via::Snapshot,
            false => Via::Delta,
        }
    }
}

/// From the sizes that [`measure`] gave.
pub(crate) fn by_lag(sizes: &[(Option<u64>, u64)]) -> BTreeMap<Option<u64>, Body> {
    let snapshot = sizes.iter().find(|(lag, _)| lag.is_none()).map(|it| it.1);
    let is_delta = |bytes: u64| snapshot.is_none_or(|it| bytes != it);
    let body = |&(lag, bytes): &(Option<u64>, u64)| {
        let bucket = lag.filter(|_| is_delta(bytes)).map(lags);
        let is_alike = |it: &&(Option<u64>, u64)| {
            is_delta(it.1)
                && (bucket.as_ref().zip(it.0)).is_some_and(|(all, lag)| all.contains(&lag))
        };
        let longest = sizes.iter().filter(is_alike).map(|it| it.1).max();
        let body = Body {
            bytes,
            padded_bytes: longest.unwrap_or(bytes),
            is_snapshot: bucket.is_none(),
        };
        (lag, body)
    };
    sizes.iter().map(body).collect()
}

/// The size of the body that brings a client with each of these lags to `period`, if that has a
/// document. It is the snapshot's where caches keep no such base, unless a delta came all the same.
pub(crate) fn measure(
    library: &Library,
    period: Period,
    lags: BTreeSet<u64>,
) -> Vec<(Option<u64>, u64)> {
    let Some(target) = (library.at_or_before(period)).filter(|held| held.period() == period) else {
        return Vec::new();
    };
    let known = |base, via| {
        let found = library.find(base, |it| it.target.period() == period && it.via() == via);
        found.map(|update| update.bytes.len())
    };
    let encode =
        |base: Option<&UnverifiedLean>| lanternway_codec::encode_lean(base, &target.document).len();
    let snapshot = known(None, Via::Snapshot).unwrap_or_else(|| encode(None));
    let delta = |lag: u64| {
        let base = library.at_or_before(Period(period.0.saturating_sub(lag)));
        let base = base.or_else(|| library.oldest())?;
        let is_kept = lag < lanternway_server::LONG_HISTORY_DOCUMENTS as u64;
        known(Some(base.period()), Via::Delta)
            .or_else(|| is_kept.then(|| encode(Some(&*base.document))))
    };
    let deltas = lags
        .into_iter()
        .map(|lag| (Some(lag), delta(lag).unwrap_or(snapshot) as u64));
    [(None, snapshot as u64)]
        .into_iter()
        .chain(deltas)
        .collect()
}

#[test]
fn a_delta_is_padded_to_the_longest_of_its_bucket_and_a_snapshot_is_not() {
    let sizes = [(1, 10), (2, 20), (3, 30), (4, 40), (100, 700), (180, 900)];
    let sizes = Vec::from_iter(
        sizes
            .map(|(lag, bytes)| (Some(lag), bytes))
            .into_iter()
            .chain([(None, 900)]),
    );
    let bodies = by_lag(&sizes);
    let padded = Vec::from_iter(bodies.values().map(|it| it.padded_bytes));
    assert_eq!(padded, [900, 10, 30, 30, 40, 700, 900]);
    assert!(bodies[&Some(180)].is_snapshot && !bodies[&Some(100)].is_snapshot);
}
