//! The log of all documents, in the formats of [C2SP](https://c2sp.org/tlog-tiles). It does no I/O.
//!
//! A document's `log` line is the only thing that is trusted. [`Leaves`] may come from anywhere, and mean something
//! once they are [checked](Leaves::check) against that line.

#![warn(missing_docs)]

mod checkpoint;
mod leaves;
mod tiles;

pub use checkpoint::{CheckpointError, Origin};
pub use leaves::{FalseLeaves, Leaves, Verdict};
pub use tiles::Bundle;
