//! The commands that need no running network.

mod founding;
mod handover;
#[path = "../support/mod.rs"]
mod support;
mod usage;
