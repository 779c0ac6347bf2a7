//! What an authority shows of itself and of the network: its status, alerts, health page, metrics and evidence.
//!
//! The authority writes what happens into the [`Record`] of an [`Observed`], and lends its links as [`Peers`].
//! A [`Monitor`] reads those, and answers the public port's requests. All that it gives the protocol is a
//! report for the peers. Commands read the same [`Status`] as JSON.

#![warn(missing_docs)]

mod alerts;
mod assessment;
mod cache_reading;
mod caches;
mod causes;
mod census;
mod evidence;
mod explanation;
mod gather;
mod health;
mod limits;
mod list_alerts;
mod list_metrics;
mod list_page;
mod mesh;
mod metrics;
mod observed;
mod outlook;
mod overdue;
mod page;
mod participation;
mod plot;
mod recall;
pub mod record;
mod reports;
mod results;
mod rounds;
mod routes;
mod search;
mod status;
mod survey;
#[cfg(test)]
mod tests;
mod vigil;

use lanternway_format::Span;

pub use assessment::{Assessment, RefusedUpload};
pub use caches::{newest_period, watch_caches};
pub use census::Census;
pub use evidence::{EvidenceFolder, MAX_EVIDENCE_BYTES};
pub use explanation::{Ballot, Explanation, FlagTally, Merged, WeightTally};
pub use mesh::{Link, LinkFaults};
pub use observed::{Observed, PeerTraffic, Peers};
pub use outlook::{NextList, Outlook};
pub use overdue::watch_deadlines;
pub use participation::{Reboot, SittingOut};
pub use recall::{RoundsFile, recall_absences};
pub use record::Record;
pub use routes::Monitor;
pub use search::{Match, named_key, search};
pub use status::*;
pub use survey::*;
