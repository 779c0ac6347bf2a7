//! The protocol's rules, one at a time, through the crate's public interface.
//!
//! Each test runs one real authority in virtual time, and plays its eight peers by hand.

mod acceptances;
mod admission;
mod agreement;
mod bounds;
mod briefs;
mod carried;
mod catch_up;
mod certificates;
mod charges;
mod clocks;
mod evidence;
mod fetching;
mod floods;
mod handovers;
mod messages;
mod offences;
mod pacing;
mod parts;
mod ready;
mod receipts;
mod restarts;
mod revocations;
mod rig;
mod senders;
mod shares;
mod signing;
mod spreading;
mod stale_keys;
mod useless_answers;
mod views;
mod votes;
