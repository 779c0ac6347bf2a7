//! The commands that need no running network.

mod accounts;
mod archived;
mod audit;
mod check;
#[path = "../support/checks.rs"]
mod checks;
mod explain;
mod fixtures;
mod founding;
mod handover;
mod identity;
mod keys;
mod log;
mod merge_order;
mod named;
mod relay_keys;
mod responsible;
mod saved;
mod split;
mod stand_in;
#[path = "../support/mod.rs"]
mod support;
mod usage;
mod vacancies;
mod verdicts;
#[path = "../support/votes.rs"]
mod votes;
