//! The real protocol code under a seeded scheduler, judged from outside at every step.
//!
//! A [`Family`] and a seed make a [`Plan`]: who lies and how, every fault, every upload.
//! [`Plan::run`] plays it in virtual time on one thread, so the same plan always does exactly the
//! same. A [`search`] makes plans of its own. `lab/simulator.md` describes the faults and the checks.
//!
//! The machines, and the invariants that every test holds, are those of [`lanternway_world`]. This crate adds what
//! work, lines and disks cost, and the checks that need the plan's truth.

mod agents;
mod check;
mod costs;
mod diary;
mod draw;
mod driver;
mod facts;
mod gauges;
mod host;
mod links;
mod operators;
mod plan;
mod population;
mod process;
mod relays;
mod report;
mod script;
mod scripted;
pub mod search;
mod simulation;
mod verdict;

pub use costs::Calibration;
pub use diary::{Diary, Told};
pub use draw::Family;
pub use gauges::{GOALS, Readings};
pub use lanternway_world::{Check, Disk, Hosts, Restart};
pub use plan::{
    ALL_HOSTS, Class, Content, Fault, LinkFault, Plan, Replaces, Trigger, Upload, schedule, time_of,
};
pub use report::{Counter, Counts, Failure, Outcome, Report};
