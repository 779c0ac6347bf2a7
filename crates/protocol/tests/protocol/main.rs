//! The protocol's rules, one at a time, through the crate's public interface.
//!
//! Each test runs one real authority in virtual time, and plays its eight peers by hand.

mod agreement;
mod carried;
mod evidence;
mod messages;
#[allow(dead_code, reason = "the tests of uploads use the rest")]
mod rig;
mod signing;
mod views;
mod votes;
