//! Where queries about relays are answered, and how one is refused.

use http::StatusCode;

use crate::{
    Found, Query,
    follow::{Shared, Want},
};

pub const RELAYS_PATH: &str = "/v1/relays";

pub const TOTALS_TABLE_PATH: &str = "/v1/totals.csv";

pub const RELAYS_TABLE_PATH: &str = "/v1/relays.csv";

/// A status, and its cause for the asker.
pub type Refusal = (StatusCode, String);

pub fn find(shared: &Shared, query: Result<Query, String>) -> Result<Found, Refusal> {
    let query = query.map_err(|cause| (StatusCode::BAD_REQUEST, cause))?;
    let mut found = (shared.index.find(&query))
        .map_err(|error| (StatusCode::SERVICE_UNAVAILABLE, error.to_string()))?;
    let progress = shared.progress();
    let mut holes = found.after_holes.iter().copied().map(Want::ParentOf);
    found.complete &= holes.all(|hole| progress.is_out_of_reach(hole));
    Ok(found)
}
