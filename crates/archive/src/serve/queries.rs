//! Where queries about relays are answered, and how one is refused.

use std::ops::RangeInclusive;

use http::StatusCode;
use lanternway_format::Period;
use lanternway_net::system_time;

use crate::{
    Found, Hole, Query, Store,
    follow::{Shared, Want},
};

pub const RELAYS_PATH: &str = "/v1/relays";

pub const TOTALS_TABLE_PATH: &str = "/v1/totals.csv";

pub const RELAYS_TABLE_PATH: &str = "/v1/relays.csv";

/// A status, and its cause for the asker.
pub type Refusal = (StatusCode, String);

pub fn find(shared: &Shared, query: Result<Query, String>) -> Result<Found, Refusal> {
    let query = query.map_err(|cause| (StatusCode::BAD_REQUEST, cause))?;
    let has_heard = unheard(shared, onward(Period(0))).is_ok();
    let mut found = shared.index.find(&query).map_err(unavailable)?;
    let progress = shared.progress();
    let is_final = |hole: &Hole| {
        !progress.is_searching(Want::ParentOf(hole.child))
            && !shared.store.doubts(hole.first..=hole.last)
    };
    found.complete &=
        has_heard && found.holes.iter().all(is_final) && !shared.store.doubts(onward(found.period));
    Ok(found)
}

/// How many of these periods, after the newest list's, may have had a list that no source gives. It refuses while one
/// may yet give it. Ask this before reading the lists, or one that comes in between would be in neither.
pub fn unheard(shared: &Shared, periods: RangeInclusive<Period>) -> Result<u64, Refusal> {
    let count = shared.progress().unheard(periods, system_time());
    count.ok_or_else(|| unavailable("this archive is still asking for newer lists; ask again"))
}

/// For what may be answered later.
pub fn unavailable(cause: impl ToString) -> Refusal {
    (StatusCode::SERVICE_UNAVAILABLE, cause.to_string())
}

/// This period and all later ones.
pub fn onward(first: Period) -> RangeInclusive<Period> {
    first..=Period(u64::MAX)
}

/// Refuses while the store can't tell what it has of these periods.
pub fn ensure_known(store: &Store, periods: RangeInclusive<Period>) -> Result<(), Refusal> {
    match store.doubts(periods) {
        true => Err(unavailable(
            "some of this archive's files can't be read now; ask again",
        )),
        false => Ok(()),
    }
}
