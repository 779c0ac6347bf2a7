//! The commands that need no running network.

mod audit;
mod explain;
mod fixtures;
mod founding;
mod handover;
mod merge_order;
mod saved;
#[path = "../support/mod.rs"]
mod support;
mod usage;
