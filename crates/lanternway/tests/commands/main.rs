//! The commands that need no running network.

mod explain;
mod fixtures;
mod founding;
mod handover;
#[path = "../support/mod.rs"]
mod support;
mod usage;
