//! Votes, and the pure function that merges them into a document's body.
//!
//! With `m` votes a majority is more than `m / 2`: always more than the liars, and never more
//! than the honest voters. So liars can neither make a change nor, against the agreed honest
//! voters, prevent one.

#![warn(missing_docs)]

mod addresses;
mod ballot;
mod body;
pub mod budget;
mod contribution;

mod entries;
mod founding;
mod header;
mod hits;
mod keys;
mod left;
mod lifetimes;
mod merges;
mod opinion;
mod position;
mod quiet;
mod random;
mod retired;
mod tally;
mod tenure;
mod versions;
mod voidings;
mod vote;
mod weight;

pub use ballot::Ballot;
pub use body::{merge, merge_by};
pub use contribution::{Contribution, Elements};
pub use entries::{carried_flags, is_exit};
pub use lifetimes::{CERTIFICATE_DOCUMENTS, is_expired, outlasts_a_certificate};
pub use merges::{MergeFunction, Merges, UnknownVersion, plan_after};
pub use opinion::{Opinion, sanctions};
pub use position::{position_totals, position_weights};
pub use quiet::QuietVotes;
pub use random::Draw;
pub use tenure::record_tenure;
pub use versions::{MERGE_VERSION, MergeOffer, Version};
pub use voidings::{may_name_void, revision_lead, void_to_name};
pub use vote::{
    Newcomer, Place, Revisions, Settings, Vote, VoteError, VoteParts, continues, place,
};
pub use weight::round_weight;
