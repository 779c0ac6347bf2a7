//! Measures relays through the network's router, and writes the bandwidth file that an authority reads.
//!
//! A [`Scanner`] decides whom to measure and what the results mean. A [`Hook`] carries the traffic.
//! `journal/design/the-bandwidth-scanner.md` has the reasons.

#![warn(missing_docs)]

mod file;
mod hook;
mod results;
mod scanner;
mod trial;

pub use hook::{Hook, HookError, Relay};
pub use results::Coverage;
pub use scanner::{Pace, Scanner};
