//! Real authorities in virtual time, and the invariants that they must keep.
//!
//! A [`World`] starts authorities on their [`Machine`]s, steps them, keeps what they store and delivers what they
//! send. It shows all of that to the [`Checker`], so every test holds every invariant, whatever else it asserts.
//! A test adds a [`Stage`], which says where each message goes.
//!
//! In a world, work takes no time. The simulator charges for it, and so orders the turns itself. It has the same
//! machines, [`Restart`]s and checker. `lab/simulator.md` describes both.

#![warn(missing_docs)]

mod check;
mod checker;
mod hosts;
mod machine;
mod operator;
mod stage;
mod world;

pub use check::{Breach, Check};
pub use checker::{Checker, Documents, Uploads, describe};
pub use hosts::Hosts;
pub use machine::{Backup, Disk, Machine, Restart};
pub use operator::{Desk, Operator};
pub use stage::Stage;
pub use world::{Host, World};
