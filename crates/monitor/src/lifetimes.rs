//! How long a peer's report, and its answer, are believed.

use std::time::Duration;

use lanternway_format::Schedule;
use lanternway_protocol::Timing;

/// A link whose answer to a ping is later than this is broken, or may be too slow for votes.
const SLOWEST_ANSWER: Duration = Duration::from_secs(3);

/// How long whatever comes with each ping stands for the present. Three in a row may be lost or late.
pub(crate) fn lifetime(schedule: &Schedule) -> Duration {
    Timing::new(schedule).ping * 4
}

/// How long a peer's answer shows that the link to it works.
pub(crate) fn answer_lifetime(schedule: &Schedule) -> Duration {
    lifetime(schedule).min(Timing::new(schedule).ping + SLOWEST_ANSWER)
}

/// How long a link can be broken before every report shows it.
pub(crate) fn blind_time(schedule: &Schedule) -> Duration {
    answer_lifetime(schedule) + Timing::new(schedule).resend
}
