//! Whole networks of real processes, on loopback.
//!
//! These tests say what happens, not how soon: each wait has one generous limit.

mod admission;
mod archive;
#[path = "../support/checks.rs"]
mod checks;
mod clocks;
mod damage;
mod embedding;
mod faults;
mod first_release;
mod hosts;
mod inspect;
mod keys;
mod merge_order;
mod names;
mod net;
mod one_key;
mod real_relay;
mod relay_host;
mod relays;
mod rival_chain;
mod router;
mod scan;
mod sealing_keys;
mod signals;
#[path = "../commands/stand_in.rs"]
mod stand_in;
#[path = "../support/mod.rs"]
mod support;
mod unread_logs;
mod up;
mod volumes;
#[path = "../support/votes.rs"]
mod votes;
